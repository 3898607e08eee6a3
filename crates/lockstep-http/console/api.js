// Requests to the node or load balancer that served the console.

import { getElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 8000;

export class AuthorizationError extends Error {}

/** @type {() => string} */
export const getApiKey = () => getElement("api-key", HTMLInputElement).value.trim();

/** @type {(path: string, signal: AbortSignal, body?: object) => Promise<Response>} */
export async function sendRequest(path, signal, body) {
  // A header value is a string of bytes, and the node reads it as UTF-8.
  const key = String.fromCharCode(...new TextEncoder().encode(getApiKey()));
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { "content-type": "application/json", ...(key && { authorization: `Bearer ${key}` }) },
    body: body && JSON.stringify(body),
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  }).catch((cause) => {
    throw new Error(`${location.host} does not answer. Every node serves this console.`, { cause });
  });
  if (response.ok) return response;
  if (response.status === 401) throw new Error("Enter an API key to continue.");
  if (response.status === 403)
    throw new AuthorizationError("The API key is invalid, or does not allow this request.");
  // A load balancer's errors are not JSON.
  const error = await response.json().catch(() => ({}));
  throw new Error(error.message ?? `${location.host} answers with status ${response.status}.`);
}

/** @type {<T>(path: string, signal: AbortSignal, body?: object) => Promise<T>} */
export const fetchJson = async (path, signal, body) =>
  (await sendRequest(path, signal, body)).json();

/**
 * Returns `undefined` if the API key does not allow `request`.
 * @type {<T>(request: Promise<T>) => Promise<T | undefined>}
 */
export const ignoreForbidden = (request) =>
  request.catch((error) => {
    if (error instanceof AuthorizationError) return undefined;
    throw error;
  });
