// The entry point: sign-in, polling and routing by URL fragment.
//
// Until `peermean app` has joined an alliance, `app` has its setup document and there is no state.
// The state is `{node, page, sessionId, session}` from the latest poll. `page` is one page of the session
// list. `session` is that of the URL's `sessionId`, or null if the node does not know it. A view has an
// `element`, and optionally `update(state)` for each change of the state and `poll()` for every poll.

import { createAnnouncementView } from "./announcement.js";
import { clearToken, findSession, hasToken, requestJson, setToken } from "./api.js";
import { createBadge, createElement, createMessage, replaceChildren, showNotice, updateChildren } from "./dom.js";
import {
  createConnectionGuidance,
  createGuidance,
  isLightMember,
  registerSessions,
  setLightMember,
  translateError,
} from "./guidance.js";
import { createMembersView } from "./members.js";
import { createNavigation } from "./navigation.js";
import { createOverview } from "./overview.js";
import { ANNOUNCEMENT_ROUTE, COPY_ROUTE, getRouteSessionId, MEMBERS_ROUTE, SESSION_ROUTE } from "./routes.js";
import { fetchSessionPage } from "./session-search.js";
import { createSessionView } from "./session.js";
import { createSetupView, findApp } from "./setup.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const POLL_OPTIONS = { timeoutMilliseconds: 5000 };

const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
const quitButton = document.querySelector("#quit");
const alerts = document.querySelector("#alerts");
const navigation = createNavigation(refreshState);
const showSetup = createSetupView(document.querySelector("#setup"), refreshState);

let app = null;
let state = null;
let pollError = null;
let lastContactTime = null;
let [latestRequestNumber, appliedRequestNumber] = [0, 0];
let view = null;

function createView() {
  const [sessionId, sourceId] = [SESSION_ROUTE, COPY_ROUTE].map(getRouteSessionId);
  if (sessionId) return createSessionView(sessionId, refreshState);
  if (sourceId || location.hash === ANNOUNCEMENT_ROUTE) return createAnnouncementView(sourceId);
  return location.hash === MEMBERS_ROUTE && !isLightMember() ? createMembersView() : createOverview();
}

function describeNode(node) {
  const roster = node.rosters.at(-1);
  const rosterSummary = roster ? `roster ${roster.version}, ${roster.member_count} members` : "no roster";
  const status = node.ready && !pollError ? "ready" : "not ready";
  return [
    createElement("b", {}, node.name),
    !isLightMember() && createElement("span", { class: "optional" }, ` · ${rosterSummary}`),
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
    storageError && createGuidance("error", "Data cannot be saved.", `Free or repair the disk. (${storageError})`),
    warnings.map((warning) => createGuidance("warning", "Needs attention.", translateError(warning))),
  ];
}

function renderPage() {
  signInForm.hidden = hasToken() || isLightMember();
  document.querySelector("#closed").hidden = hasToken() || !isLightMember();
  signOutButton.hidden = !hasToken() || isLightMember();
  quitButton.hidden = !hasToken() || !isLightMember();
  showSetup(app);
  for (const element of document.querySelectorAll("#workspace, #menu")) element.hidden = state === null;
  document.body.classList.toggle("stale", pollError !== null);
  updateChildren(alerts, createAlerts());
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
  setLightMember(node.is_light === true);
  const isAdmin = node.token_role === "admin";
  const canSubmit = isAdmin || node.token_role === "submitter";
  if (canSubmit && !mayReadCosts) return fetchNode(true);
  return { ...node, canSubmit, isAdmin, canAnnounce: isAdmin && node.is_organizer };
}

/** The node is fetched last, so that its pending inputs are not older than the session's status. */
async function fetchState() {
  const sessionId = getRouteSessionId(SESSION_ROUTE);
  const [page, session] = await Promise.all([
    fetchSessionPage(navigation.getQuery(), POLL_OPTIONS),
    sessionId && findSession(sessionId, POLL_OPTIONS),
  ]);
  registerSessions([...page.sessions, session]);
  return { node: await fetchNode(), page, sessionId, session };
}

/** Fetch the state. The page is rendered only after a change, which preserves focus and selection. */
async function refreshState() {
  if (!hasToken()) return;
  const requestNumber = ++latestRequestNumber;
  const [{ value: newState, reason: error }] = await Promise.allSettled([fetchState()]);
  const newApp = [0, 503].includes(error?.status) && state === null ? await findApp(POLL_OPTIONS) : null;
  if (!hasToken() || requestNumber < appliedRequestNumber) return;
  const describeState = () => JSON.stringify([state, app, pollError?.message]);
  const previousDescription = describeState();
  [app, appliedRequestNumber] = [newApp?.state === "running" ? null : newApp, requestNumber];
  if (app) {
    setLightMember(true);
    pollError = null;
  } else if (error) {
    if (error.status === 401 || (error.status === 403 && !isLightMember())) signOut();
    if (error.status === 400) navigation.resetCursor(); // A node that lost its disk rejects a cursor.
    pollError = hasToken() || !isLightMember() ? error : null;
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
  app = state = view = pollError = lastContactTime = null;
  appliedRequestNumber = latestRequestNumber + 1;
  for (const element of document.querySelectorAll("#node-summary, #open-session, #notices, #links, main"))
    element.replaceChildren();
  renderPage();
}

async function quitApp() {
  const warning = "Your costs are still being sent, or more is due. They may not count if you quit now. Quit anyway?";
  if (state?.node.pending_inputs.length > 0 && !confirm(warning)) return;
  await requestJson("/app/quit", { method: "POST" }).then(signOut, (error) => showNotice("error", error.message));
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
quitButton.addEventListener("click", quitApp);
window.addEventListener("hashchange", handleRouteChange);
handleRouteChange();
setTimeout(pollState, POLL_INTERVAL_MILLISECONDS);
