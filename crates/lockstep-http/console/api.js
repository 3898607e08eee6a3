// Requests to the node or load balancer that served the console.

import { getElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 8000;
/** After this time without an answer, what is on screen can no longer be called current. */
const OUTDATED_TIMEOUT_MS = 2500;

export class AuthorizationError extends Error {}
export class ConnectionError extends Error {}

/** Emits `delay` when a request is overdue. */
export const requestEvents = new EventTarget();

/** @type {() => string} */
export const getApiKey = () => getElement("api-key", HTMLInputElement).value.trim();

/** @typedef {Record<string, string>} HeaderValues */

/**
 * The error's `cause` is the API's error code, if there is one.
 * @type {(path: string, signal: AbortSignal, body?: object, headers?: HeaderValues) => Promise<Response>}
 */
export async function sendRequest(path, signal, body, headers) {
  // A header value is a string of bytes, and the node reads it as UTF-8.
  const key = String.fromCharCode(...new TextEncoder().encode(getApiKey()));
  const reportDelay = () => requestEvents.dispatchEvent(new Event("delay"));
  const timer = setTimeout(reportDelay, OUTDATED_TIMEOUT_MS);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: {
      "content-type": "application/json",
      "lockstep-analytics": "false",
      ...(key && { authorization: `Bearer ${key}` }),
      ...headers,
    },
    body: body && JSON.stringify(body),
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  })
    .catch(() => {
      throw new ConnectionError(
        `${location.host} does not answer. Every node serves this console.`,
      );
    })
    .finally(() => clearTimeout(timer));
  if (response.ok) return response;
  if (response.status === 401) throw new Error("Enter an API key to continue.");
  if (response.status === 403)
    throw new AuthorizationError("The API key is invalid, or does not allow this request.");
  // A load balancer's errors are not JSON.
  const error = await response.json().catch(() => ({}));
  const message = error.message ?? `${location.host} answers with status ${response.status}.`;
  throw new Error(message, { cause: error.code });
}

/**
 * Keeps the digits of an integer that a `number` would round.
 * @type {(key: string, value: unknown, context?: {source?: string}) => unknown}
 */
const reviveInteger = (_, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;

/** @type {<T>(path: string, signal: AbortSignal, body?: object, headers?: HeaderValues) => Promise<T>} */
export const fetchJson = async (path, signal, body, headers) =>
  JSON.parse(await (await sendRequest(path, signal, body, headers)).text(), reviveInteger);

/**
 * Returns `undefined` if the API key does not allow `request`.
 * @type {<T>(request: Promise<T>) => Promise<T | undefined>}
 */
export const ignoreForbidden = (request) =>
  request.catch((error) => {
    if (error instanceof AuthorizationError) return undefined;
    throw error;
  });
