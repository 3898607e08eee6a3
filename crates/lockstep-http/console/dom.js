// DOM construction. Strings always become text nodes, so document content is never parsed as HTML.

/** @typedef {Node | string} Content */

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`#${id} is not an ${type.name}`);
  return element;
}

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** @type {<T extends Element>(element: T, attributes: Record<string, string | number | boolean>) => T} */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes))
    if (value !== false) element.setAttribute(name, value === true ? "" : String(value));
  return element;
}

/** @type {(current: Node, next: Node) => void} */
function patchNode(current, next) {
  if (current instanceof Element && next instanceof Element) {
    for (const name of current.getAttributeNames())
      if (!next.hasAttribute(name)) current.removeAttribute(name);
    for (const { name, value } of next.attributes)
      if (current.getAttribute(name) !== value) current.setAttribute(name, value);
    patchChildren(current, next);
  } else if (current.nodeValue !== next.nodeValue) {
    current.nodeValue = next.nodeValue;
  }
}

/** @type {(parent: Node, source: Node) => void} */
function patchChildren(parent, source) {
  const nodes = [...source.childNodes];
  for (const [index, next] of nodes.entries()) {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(next);
    else if (current.nodeName === next.nodeName) patchNode(current, next);
    else current.replaceWith(next);
  }
  while (parent.childNodes.length > nodes.length) parent.lastChild?.remove();
}

/**
 * Changes only what differs, so that a refresh keeps the focus and the selected text.
 * @type {(id: string, ...children: Content[]) => void}
 */
export const setContent = (id, ...children) =>
  patchChildren(getElement(id, HTMLElement), createElement("div", "", ...children));

/** @type {(severity: "success" | "warning" | "failure" | "accent", text: string) => HTMLElement} */
export const createBadge = (severity, text) => createElement("span", `badge ${severity}`, text);

/** @type {(isStale: boolean) => HTMLElement} */
export const createFreshnessBadge = (isStale) =>
  isStale ? createBadge("warning", "stale") : createBadge("success", "fresh");

/** @type {(title: string, ...children: Content[]) => HTMLElement} */
export const createCard = (title, ...children) =>
  createElement("div", "card", ...(title ? [createElement("h2", "", title)] : []), ...children);

/**
 * Creates a button that sets the URL parameter `name`. It is disabled if `value` is `undefined`.
 * @type {(label: string, name: string, value: string | number | undefined) => HTMLElement}
 */
export const createPageButton = (label, name, value) =>
  setAttributes(createElement("button", "", label), {
    name,
    value: value ?? "",
    disabled: value === undefined,
  });

/**
 * On a narrow screen, each row becomes a list that is labelled by `data-label`.
 * @type {(headings: string[], rows: Content[][]) => HTMLElement}
 */
export function createTable(headings, rows) {
  /** @type {(cell: Content, index: number) => HTMLElement} */
  const createCell = (cell, index) =>
    setAttributes(createElement("td", "", cell), { "data-label": headings[index] });
  return createElement(
    "table",
    "",
    createElement("tr", "", ...headings.map((heading) => createElement("th", "", heading))),
    ...rows.map((row) => createElement("tr", "", ...row.map(createCell))),
  );
}
