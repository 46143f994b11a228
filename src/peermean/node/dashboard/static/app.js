// The entry point: sign-in, polling, navigation and routing by URL fragment.
//
// A view is `{element, update(state)}`, where the state is `{node, sessions}` from the latest poll.

import { clearToken, hasToken, requestJson, setToken } from "./api.js";
import { createBadge, createElement, createMessage, createNote, replaceChildren } from "./dom.js";
import { createMembersView } from "./members.js";
import { createAnnouncementView } from "./announcement.js";
import { createSessionView } from "./session.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const SESSION_ROUTE = "#/sessions/";

const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
const alerts = document.querySelector("#alerts");

let state = null;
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
  replaceChildren(
    document.querySelector("nav"),
    createElement("h2", {}, "Sessions"),
    createElement("div", { class: "session-list" }, sessions.map(createSessionLink).reverse()),
    node.is_organizer && createLink("#/announce", "+ Announce a session"),
    createElement("h2", {}, "Neighbors"),
    createElement("div", { class: "neighbor-list" }, Object.entries(node.neighbors).map(createNeighborLink)),
    createLink("#/members", "Participation report"),
  );
}

function describeNode(node) {
  const roster = node.rosters.at(-1);
  const rosterSummary = roster ? `roster ${roster.version}, ${roster.member_count} members` : "no roster";
  return [
    createElement("b", {}, node.name),
    ` · ${rosterSummary} `,
    createBadge(node.ready ? "ready" : "not ready"),
  ];
}

function renderPage() {
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  document.querySelector("#workspace").hidden = state === null;
  if (state === null) return;
  const { node } = state;
  replaceChildren(document.querySelector("#node-summary"), describeNode(node));
  replaceChildren(
    alerts,
    node.storage_error && createMessage("error", `Storage failure: ${node.storage_error}`),
    node.warnings.map((warning) => createMessage("warning", warning)),
  );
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
  try {
    const [node, { sessions }] = await Promise.all([requestJson("/node"), requestJson("/sessions")]);
    const isChanged = JSON.stringify({ node, sessions }) !== JSON.stringify(state);
    if (!hasToken() || !(isChanged || alerts.querySelector(".connection"))) return;
    state = { node, sessions };
    renderPage();
  } catch (error) {
    if (error.status === 401) signOut();
    alerts.replaceChildren(createMessage("error connection", error.message));
  }
}

async function pollState() {
  if (!document.hidden) await refreshState();
  setTimeout(pollState, POLL_INTERVAL_MILLISECONDS);
}

function signOut() {
  clearToken();
  state = view = null;
  for (const element of document.querySelectorAll("#node-summary, #alerts, nav, main"))
    element.replaceChildren();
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
window.addEventListener("hashchange", handleRouteChange);
handleRouteChange();
pollState();
