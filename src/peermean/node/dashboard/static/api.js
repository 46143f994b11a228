// The client of the node's HTTP API. The token stays in this tab's session storage.

const TOKEN_KEY = "peermean-token";
const MAX_CACHED_DOCUMENTS = 64;
const documentCache = new Map();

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

async function sendRequest(path, { method = "GET", query = {}, body } = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  let response;
  try {
    response = await fetch(`/v1${path}?${new URLSearchParams(query)}`, { method, headers, body });
  } catch {
    throw new ApiError(0, "The node is unreachable.");
  }
  if (!response.ok) {
    const document = await response.json().catch(() => ({}));
    throw new ApiError(response.status, document.error ?? `HTTP status ${response.status}`);
  }
  return response;
}

export async function requestJson(path, options) {
  return (await sendRequest(path, options)).json();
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

export function getResult(session) {
  return getImmutableJson(`/sessions/${session.id}/result`);
}

/** Return the lanes that this member submitted to `session`. */
export async function getOwnLanes(session) {
  if (!session.has_input) return [];
  const getJson = session.status === "done" ? getImmutableJson : requestJson;
  try {
    return (await getJson(`/sessions/${session.id}/input`)).lanes;
  } catch (error) {
    if (error.status === 404) return []; // A node restores results from its peers, but not its inputs.
    throw error;
  }
}

export async function downloadFile(session, resource, extension, query) {
  const response = await sendRequest(`/sessions/${session.id}/${resource}`, { query });
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await response.blob());
  link.download = `${session.topic}-${session.period}-${resource}.${extension}`;
  link.click();
  URL.revokeObjectURL(link.href);
}
