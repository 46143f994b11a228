// The URL fragments of the views.

export const MEMBERS_ROUTE = "#/members";
export const ANNOUNCEMENT_ROUTE = "#/announce";
// A session's ID follows these two.
export const SESSION_ROUTE = "#/sessions/";
export const COPY_ROUTE = "#/announce/";

/** Return the session ID that follows `route` in the current URL, or null. */
export function getRouteSessionId(route) {
  const sessionId = location.hash.slice(route.length);
  return location.hash.startsWith(route) && /^\w+$/.test(sessionId) ? sessionId : null;
}
