// Sizes, durations and JSON values as people read them.

import { createElement } from "./dom.js";

/** @import { Content } from "./dom.js" */

// A Unicode noncharacter delimits matches, so highlighting needs no HTML parsing.
export const MATCH_DELIMITER = "\uFDD0";

const MAX_TEXT_LENGTH = 240;

/** @type {[string, number][]} */
const DURATION_UNITS = [
  ["days", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
  ["s", 1000],
];

/** @type {(byteCount: number) => string} */
export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @type {(durationMs: number) => string} */
export function formatDuration(durationMs) {
  const [unit, unitMs] = DURATION_UNITS.find(([, unitMs]) => durationMs >= unitMs) ?? ["ms", 1];
  return `${(durationMs / unitMs).toLocaleString("en", { maximumSignificantDigits: 3 })} ${unit}`;
}

/** @type {(count: number, singular: string, plural?: string) => string} */
export const formatCount = (count, singular, plural = `${singular}s`) =>
  `${count.toLocaleString("en")} ${count === 1 ? singular : plural}`;

/** @type {(timestamp: string) => string} */
export const formatTime = (timestamp) => new Date(timestamp).toLocaleString();

/** @type {(value: unknown) => value is object} */
const isContainer = (value) => typeof value === "object" && value !== null;

/** @type {(value: unknown) => Content[]} */
const highlightText = (value) =>
  String(value)
    .split(MATCH_DELIMITER)
    .map((text, index) => (index % 2 ? createElement("mark", "", text) : text));

/**
 * Keeps the words around the first match of a long text.
 * @type {(text: string) => string}
 */
function cropText(text) {
  if (text.length <= MAX_TEXT_LENGTH) return text;
  const matchOffset = text.indexOf(MATCH_DELIMITER);
  const start = Math.max(0, matchOffset - MAX_TEXT_LENGTH / 4);
  const end = start + MAX_TEXT_LENGTH;
  return `${start ? "…" : ""}${text.slice(start, end)}${end < text.length ? "…" : ""}`;
}

/** @type {(value: unknown) => boolean} */
const hasMatch = (value) =>
  isContainer(value)
    ? Object.values(value).some(hasMatch)
    : String(value).includes(MATCH_DELIMITER);

/**
 * Shows an object as a list of fields. With `maxLength`, crops long texts, and shows that many
 * elements of an array, preferring those with a match.
 * @type {(value: unknown, maxLength?: number) => HTMLElement}
 */
export function createValue(value, maxLength = Infinity) {
  if (!isContainer(value)) {
    const text = maxLength === Infinity ? value : cropText(String(value));
    return createElement("span", "", ...highlightText(text));
  }
  if (!Object.keys(value).length) return createElement("span", "muted", "none");
  if (!Array.isArray(value)) {
    const fields = Object.entries(value).map(([name, field]) =>
      createElement(
        "div",
        "",
        createElement("dt", "", name),
        createElement("dd", "", createValue(field, maxLength)),
      ),
    );
    return createElement("dl", "", ...fields);
  }
  const ordered =
    value.length > maxLength
      ? [...value.filter(hasMatch), ...value.filter((element) => !hasMatch(element))]
      : value;
  const elements = ordered.slice(0, maxLength).map((element) => createValue(element, maxLength));
  if (value.length > maxLength)
    elements.push(createElement("span", "muted", `and ${value.length - maxLength} more`));
  return createElement("div", value.some(isContainer) ? "records" : "values", ...elements);
}
