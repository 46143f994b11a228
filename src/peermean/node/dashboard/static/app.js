// The entry point: sign-in, polling, navigation and routing by URL fragment.
//
// A view is `{element, update(state)}`, where the state is `{node, sessions}` from the latest poll.
// `update` follows each change of the state. A view may also have `poll()`, which follows every poll.

import { clearToken, hasToken, requestJson, setToken } from "./api.js";
import { createBadge, createElement, createMessage, createNote, replaceChildren } from "./dom.js";
import {
  createConnectionGuidance,
  formatSessionLabel,
  registerSessions,
  translateError,
} from "./guidance.js";
import { createMembersView } from "./members.js";
import { createAnnouncementView } from "./announcement.js";
import { createSessionView } from "./session.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const POLL_TIMEOUT_MILLISECONDS = 5000;
const MAX_SESSIONS_WITHOUT_SEARCH = 8;
const SESSION_ROUTE = "#/sessions/";

const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
const alerts = document.querySelector("#alerts");
const menuButton = document.querySelector("#menu");
const sessionSearch = document.querySelector("#session-search");

let state = null;
let pollError = null;
let lastContactTime = null;
let view = null;

function createView() {
  if (location.hash === "#/members") return createMembersView();
  if (location.hash === "#/announce") return createAnnouncementView();
  if (location.hash.startsWith(SESSION_ROUTE))
    return createSessionView(location.hash.slice(SESSION_ROUTE.length));
  const element = createNote("No session has been announced yet.");
  const update = ({ sessions }) =>
    sessions.length > 0 && location.replace(SESSION_ROUTE + sessions.at(-1).id);
  return { element, update };
}

function createLink(href, ...children) {
  return createElement("a", { href, "aria-current": location.hash === href && "page" }, ...children);
}

function createSessionLink(session) {
  const needsInput = session.status === "open" && !session.has_input;
  const details = createElement("small", {}, session.period, needsInput && " · not submitted");
  const label = createElement("span", {}, session.topic, details);
  return createLink(SESSION_ROUTE + session.id, label, createBadge(session.status));
}

function renderNavigation({ node, sessions }) {
  const createNeighborLink = ([name, health]) =>
    createElement("a", { href: "#/members" }, createElement("span", {}, name), createBadge(health));
  const text = sessionSearch.value.trim().toLowerCase();
  const matches = sessions.filter((session) =>
    `${formatSessionLabel(session)} ${session.status}`.toLowerCase().includes(text),
  );
  sessionSearch.hidden = sessions.length <= MAX_SESSIONS_WITHOUT_SEARCH;
  replaceChildren(
    document.querySelector("#links"),
    node.is_organizer && createLink("#/announce", "+ Announce a session"),
    createElement("div", { class: "session-list" }, matches.map(createSessionLink).reverse()),
    createElement("h2", {}, "Neighbors"),
    createElement("div", { class: "neighbor-list" }, Object.entries(node.neighbors).map(createNeighborLink)),
    createLink("#/members", "Participation report"),
  );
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
  const workspace = document.querySelector("#workspace");
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  workspace.hidden = menuButton.hidden = state === null;
  document.body.classList.toggle("stale", pollError !== null);
  replaceChildren(alerts, createAlerts());
  if (state === null) return;
  replaceChildren(document.querySelector("#node-summary"), describeNode(state.node));
  renderNavigation(state);
  if (view === null) {
    view = createView();
    document.querySelector("main").replaceChildren(view.element);
  }
  view.update(state);
}

/** Fetch the state. The page is rendered only after a change, which preserves focus and selection. */
async function refreshState() {
  if (!hasToken()) return;
  const describeState = () => JSON.stringify([state, pollError?.message]);
  const previousDescription = describeState();
  try {
    const options = { timeoutMilliseconds: POLL_TIMEOUT_MILLISECONDS };
    const [node, { sessions }] = await Promise.all([
      requestJson("/node", options),
      requestJson("/sessions", options),
    ]);
    if (!hasToken()) return;
    [state, pollError, lastContactTime] = [{ node, sessions }, null, new Date()];
    registerSessions(sessions);
    view?.poll?.();
  } catch (error) {
    if (error.status === 401) signOut();
    pollError = error;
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
  for (const element of document.querySelectorAll("#node-summary, #links, main")) element.replaceChildren();
  renderPage();
}

function handleRouteChange() {
  if (location.hash.startsWith("#token=")) {
    setToken(location.hash.slice("#token=".length));
    history.replaceState(null, "", "#/"); // Keeps the token out of the address bar and bookmarks.
  }
  view = null;
  renderPage();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(signInForm.elements.token.value);
  signInForm.reset();
  refreshState();
});
signOutButton.addEventListener("click", signOut);
menuButton.addEventListener("click", () =>
  menuButton.setAttribute("aria-expanded", menuButton.getAttribute("aria-expanded") !== "true"),
);
document
  .querySelector("#links")
  .addEventListener("click", () => menuButton.setAttribute("aria-expanded", false));
sessionSearch.addEventListener("input", () => renderNavigation(state));
window.addEventListener("hashchange", handleRouteChange);
handleRouteChange();
pollState();
