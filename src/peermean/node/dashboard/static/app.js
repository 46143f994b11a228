// The entry point: sign-in, polling and routing by URL fragment.
//
// The state is `{node, page, sessionId, session}` from the latest poll. `page` is one page of the session
// list. `session` is that of the URL's `sessionId`, or null if the node does not know it. A view has an
// `element`, and optionally `update(state)` for each change of the state and `poll()` for every poll.

import { createAnnouncementView } from "./announcement.js";
import { clearToken, findSession, hasToken, requestJson, setToken } from "./api.js";
import { createBadge, createElement, createMessage, createNote, replaceChildren } from "./dom.js";
import { createConnectionGuidance, registerSessions, translateError } from "./guidance.js";
import { createMembersView } from "./members.js";
import { createNavigation } from "./navigation.js";
import { ANNOUNCEMENT_ROUTE, COPY_ROUTE, getRouteSessionId, MEMBERS_ROUTE, SESSION_ROUTE } from "./routes.js";
import { fetchSessionPage } from "./session-search.js";
import { createSessionView } from "./session.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const POLL_OPTIONS = { timeoutMilliseconds: 5000 };

const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
const alerts = document.querySelector("#alerts");
const navigation = createNavigation(refreshState);

let state = null;
let pollError = null;
let lastContactTime = null;
let latestRequestNumber = 0;
let view = null;

function createStartView() {
  const element = createNote();
  function update({ node, page: { sessions } }) {
    if (sessions.length > 0) return location.replace(SESSION_ROUTE + sessions.at(-1).id);
    if (navigation.getQuery().search) return replaceChildren(element, "No session matches the search.");
    const nextStep = node.canAnnounce
      ? createElement("a", { href: ANNOUNCEMENT_ROUTE }, "Announce the first one.")
      : "When an organizer announces one, it appears here and you can submit your costs.";
    replaceChildren(element, "No session has been announced yet. ", nextStep);
  }
  return { element, update };
}

function createView() {
  const [sessionId, sourceId] = [SESSION_ROUTE, COPY_ROUTE].map(getRouteSessionId);
  if (sessionId) return createSessionView(sessionId);
  if (sourceId || location.hash === ANNOUNCEMENT_ROUTE) return createAnnouncementView(sourceId);
  return location.hash === MEMBERS_ROUTE ? createMembersView() : createStartView();
}

function describeNode(node) {
  const roster = node.rosters.at(-1);
  const rosterSummary = roster ? `roster ${roster.version}, ${roster.member_count} members` : "no roster";
  const status = node.ready && !pollError ? "ready" : "not ready";
  return [
    createElement("b", {}, node.name),
    createElement("span", { class: "optional" }, ` · ${rosterSummary}`),
    " ",
    createBadge(pollError?.status === 0 ? "down" : status),
  ];
}

function createAlerts() {
  if (pollError?.status === 0) return createConnectionGuidance(lastContactTime);
  if (pollError) return createMessage(pollError.status === 503 ? "warning" : "error", pollError.message);
  if (state === null) return [];
  const { storage_error: storageError, warnings } = state.node;
  return [
    storageError &&
      createMessage("error", `Your node cannot save data. Free or repair its disk. (${storageError})`),
    warnings.map((warning) => createMessage("warning", translateError(warning))),
  ];
}

function renderPage() {
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  for (const element of document.querySelectorAll("#workspace, #menu")) element.hidden = state === null;
  document.body.classList.toggle("stale", pollError !== null);
  replaceChildren(alerts, createAlerts());
  if (state === null) return;
  replaceChildren(document.querySelector("#node-summary"), describeNode(state.node));
  navigation.update(state);
  if (view === null) {
    view = createView();
    document.querySelector("main").replaceChildren(view.element);
  }
  view.update?.(state);
}

/**
 * Return the node with what the token may do: `canSubmit`, `isAdmin` and `canAnnounce`. Only a token that can
 * submit may read the costs that a warning quotes, so the first request learns its role.
 */
async function fetchNode(mayReadCosts = state?.node.canSubmit ?? false) {
  const node = await requestJson("/node", { ...POLL_OPTIONS, query: { own_costs: mayReadCosts } });
  const isAdmin = node.token_role === "admin";
  const canSubmit = isAdmin || node.token_role === "submitter";
  if (canSubmit && !mayReadCosts) return fetchNode(true);
  return { ...node, canSubmit, isAdmin, canAnnounce: isAdmin && node.is_organizer };
}

async function fetchState() {
  const sessionId = getRouteSessionId(SESSION_ROUTE);
  const [node, page, session] = await Promise.all([
    fetchNode(),
    fetchSessionPage(navigation.getQuery(), POLL_OPTIONS),
    sessionId && findSession(sessionId, POLL_OPTIONS),
  ]);
  registerSessions([...page.sessions, session]);
  return { node, page, sessionId, session };
}

/** Fetch the state. The page is rendered only after a change, which preserves focus and selection. */
async function refreshState() {
  if (!hasToken()) return;
  const requestNumber = ++latestRequestNumber;
  const [{ value: newState, reason: error }] = await Promise.allSettled([fetchState()]);
  if (!hasToken() || requestNumber !== latestRequestNumber) return;
  const describeState = () => JSON.stringify([state, pollError?.message]);
  const previousDescription = describeState();
  if (error) {
    if (error.status === 401 || error.status === 403) signOut();
    if (error.status === 400) navigation.resetCursor(); // A node that lost its disk rejects a cursor.
    pollError = error;
  } else {
    [state, pollError, lastContactTime] = [newState, null, new Date()];
    view?.poll?.();
  }
  if (describeState() !== previousDescription || !hasToken()) renderPage();
}

async function pollState() {
  if (!document.hidden) await refreshState();
  setTimeout(pollState, POLL_INTERVAL_MILLISECONDS);
}

function signOut() {
  clearToken();
  state = view = pollError = lastContactTime = null;
  for (const element of document.querySelectorAll("#node-summary, #open-session, #notices, #links, main"))
    element.replaceChildren();
  renderPage();
}

function handleRouteChange() {
  if (location.hash.startsWith("#token=")) {
    signOut(); // The new token may have another role.
    setToken(location.hash.slice("#token=".length));
    history.replaceState(null, "", "#/"); // Keeps the token out of the address bar and bookmarks.
  }
  view = null;
  renderPage();
  scrollTo(0, 0);
  refreshState();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(signInForm.elements.token.value);
  signInForm.reset();
  refreshState();
});
signOutButton.addEventListener("click", signOut);
window.addEventListener("hashchange", handleRouteChange);
handleRouteChange();
setTimeout(pollState, POLL_INTERVAL_MILLISECONDS);
