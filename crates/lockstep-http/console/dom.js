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

/** @type {(id: string, ...children: Content[]) => void} */
export const setContent = (id, ...children) =>
  getElement(id, HTMLElement).replaceChildren(...children);

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {(severity: "success" | "warning" | "failure" | "accent", text: string) => HTMLElement} */
export const createBadge = (severity, text) => createElement("span", `badge ${severity}`, text);

/** @type {(isStale: boolean) => HTMLElement} */
export const createFreshnessBadge = (isStale) =>
  isStale ? createBadge("warning", "stale") : createBadge("success", "fresh");

/** @type {(headings: string[], rows: Content[][]) => HTMLElement} */
export function createTable(headings, rows) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement(
    "table",
    "",
    createRow("th", headings),
    ...rows.map((row) => createRow("td", row)),
  );
}

/** @type {(byteCount: number) => string} */
export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}
