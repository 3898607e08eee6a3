// Requests to the node that served the console.

import { getElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 8000;

/** @type {(path: string, signal: AbortSignal, body?: object) => Promise<Response>} */
export async function sendRequest(path, signal, body) {
  const key = getElement("api-key", HTMLInputElement).value.trim();
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { "content-type": "application/json", ...(key && { authorization: `Bearer ${key}` }) },
    body: body && JSON.stringify(body),
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  }).catch((cause) => {
    throw new Error("This node does not answer. Every node serves the console at its own URL.", {
      cause,
    });
  });
  if (response.status === 401) throw new Error("Enter an API key to continue.");
  if (!response.ok) throw new Error((await response.json()).message);
  return response;
}

/** @type {<T>(path: string, signal: AbortSignal, body?: object) => Promise<T>} */
export const fetchJson = async (path, signal, body) =>
  (await sendRequest(path, signal, body)).json();
