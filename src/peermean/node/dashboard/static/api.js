// The client of the node's HTTP API. The token stays in this tab's session storage.

import { describeSilence, listSessionIds, registerSessions, translateError } from "./guidance.js";
import { encryptRequest, verifyResponse } from "./page-encryption.js";

// Longer than the node waits for its disk.
const DEFAULT_TIMEOUT_MILLISECONDS = 150_000;
const TOKEN_KEY = "peermean-token";
const MAX_CACHED_DOCUMENTS = 64;
const documentCache = new Map();

/** `status` is the HTTP status, or 0 if the node did not answer. */
export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function setToken(token) {
  // fetch throws on a non-ASCII header; with the replacement, the node rejects the token instead.
  sessionStorage.setItem(TOKEN_KEY, token.trim().replace(/[^ -~]/g, "?"));
}

export function clearToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  documentCache.clear();
}

async function sendRequest(path, { method = "GET", query = {}, body, headers = {}, timeoutMilliseconds } = {}) {
  const signal = AbortSignal.timeout(timeoutMilliseconds ?? DEFAULT_TIMEOUT_MILLISECONDS);
  const token = sessionStorage.getItem(TOKEN_KEY);
  let response, content;
  try {
    const request = await encryptRequest(token, { query: new URLSearchParams(query), headers, body });
    const allHeaders = { ...request.headers, Authorization: `Bearer ${token}` };
    response = await fetch(`/v1${path}?${request.query}`, { method, headers: allHeaders, body: request.body, signal });
    content = await response.blob();
  } catch {
    const advice = method === "GET" ? "" : " The request may not have taken effect; it is safe to repeat.";
    throw new ApiError(0, describeSilence() + advice);
  }
  if (!verifyResponse(token, response)) throw new ApiError(401, "peermean has ended. Start it again.");
  if (response.status >= 400) {
    const document = await parseJson(content).catch(() => ({}));
    const message = document.error ?? `HTTP status ${response.status}`;
    if (method !== "GET") await loadSessionLabels(message);
    throw new ApiError(response.status, translateError(message));
  }
  return { status: response.status, etag: response.headers.get("ETag"), content };
}

/** An error can name a session that is not on the polled page. */
async function loadSessionLabels(message) {
  const lookups = await Promise.allSettled(listSessionIds(message).map((id) => findSession(id)));
  registerSessions(lookups.map(({ value }) => value));
}

async function parseJson(content) {
  return JSON.parse(await content.text());
}

/** `options.query` is an object, or a list of pairs if a parameter is repeated. */
export async function requestJson(path, options) {
  return parseJson((await sendRequest(path, options)).content);
}

/** Return `{etag, document}`, or null if the document still has `knownEtag`. */
export async function requestChangedJson(path, knownEtag) {
  const headers = knownEtag ? { "If-None-Match": knownEtag } : {};
  const { status, etag, content } = await sendRequest(path, { headers });
  return status === 304 ? null : { etag, document: await parseJson(content) };
}

/** Fetch a document that never changes, such as a result, at most once. */
export function getImmutableJson(path) {
  if (!documentCache.has(path)) {
    const promise = requestJson(path);
    promise.catch(() => documentCache.delete(path));
    documentCache.set(path, promise);
    if (documentCache.size > MAX_CACHED_DOCUMENTS) documentCache.delete(documentCache.keys().next().value);
  }
  return documentCache.get(path);
}

export function getSpec(session) {
  return getImmutableJson(`/sessions/${session.id}/spec`);
}

/** Return the session's status, or null if the node does not know it. */
export async function findSession(sessionId, options) {
  try {
    return await requestJson(`/sessions/${sessionId}`, options);
  } catch (error) {
    if (error.status === 404) return null;
    throw error;
  }
}

/** Return the session of `topic` and `period`, in any spelling, that has or can still get a result. */
export async function findActiveSession({ topic, period }) {
  const { sessions } = await requestJson("/sessions", { query: { topic, period, normalize: true } });
  return sessions.findLast(({ status }) => status !== "refused");
}

/** Resolve once the submission or withdrawal is stored. The session's status reports its progress. */
export function sendInputRequest(session, options, fileName) {
  const headers = {
    Prefer: "wait=0",
    ...(fileName && { "Peermean-File-Name": encodeURIComponent(fileName.toWellFormed()) }),
  };
  return requestJson(`/sessions/${session.id}/input`, { ...options, headers });
}

/** Return the ID of the announced session. */
export async function announceSession(query, body) {
  return (await requestJson("/sessions", { method: "POST", query, body })).id;
}

async function saveResponse(path, query, fileName) {
  const { content } = await sendRequest(path, { query });
  const link = document.createElement("a");
  link.href = URL.createObjectURL(content);
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}

export function downloadFile(session, resource, extension, query) {
  const name = ["comparison", "position"].includes(resource) ? `${resource}-confidential` : resource;
  const fileName = `${session.topic}-${session.period}-${name}.${extension}`;
  return saveResponse(`/sessions/${session.id}/${resource}`, query, fileName);
}

export function downloadHistory(topic, query) {
  return saveResponse("/history", { topic, ...query }, `${topic}-history-confidential.${query.format}`);
}
