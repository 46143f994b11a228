// The tab's side of app/page_encryption.py. A node sends no key, so its requests stay as they are.

const KEY_HEADER = "Peermean-Page-Key";
const PARAMETERS_HEADER = "Peermean-Encrypted-Parameters";
const NONCE_SIZE = 12;

function getStorageKey(token) {
  return `peermean-page-key ${token}`;
}

/** Return whether `response` is from the server that has sent the first key for `token`. */
export function verifyResponse(token, response) {
  const [knownKey, key] = [sessionStorage.getItem(getStorageKey(token)), response.headers.get(KEY_HEADER)];
  if (knownKey === null && key !== null) sessionStorage.setItem(getStorageKey(token), key);
  return knownKey === null || key === knownKey;
}

async function encryptMessage(key, content) {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_SIZE));
  const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, await new Blob([content]).arrayBuffer());
  return new Blob([iv, ciphertext]);
}

/** Return the `{query, headers, body}` to send for those of `request`. `query` is a URLSearchParams. */
export async function encryptRequest(token, request) {
  const encodedKey = sessionStorage.getItem(getStorageKey(token));
  if (encodedKey === null) return request;
  const keyBytes = Uint8Array.from(atob(encodedKey), (character) => character.charCodeAt(0));
  const key = await crypto.subtle.importKey("raw", keyBytes, "AES-GCM", false, ["encrypt"]);
  const parameters = await encryptMessage(key, JSON.stringify({ query: [...request.query], headers: request.headers }));
  return {
    query: new URLSearchParams(),
    headers: { [PARAMETERS_HEADER]: btoa(String.fromCharCode(...new Uint8Array(await parameters.arrayBuffer()))) },
    body: request.body === undefined ? undefined : await encryptMessage(key, request.body),
  };
}
