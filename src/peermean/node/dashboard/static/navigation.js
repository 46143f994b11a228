// The sidebar: one page of the session list with its search, and the neighbors.

import { createBadge, createElement, createNote, createToolbar, replaceChildren, updateChildren } from "./dom.js";
import { createSessionBadge, describeParticipation, formatSessionLabel, hasSubmitted } from "./guidance.js";
import { ANNOUNCEMENT_ROUTE, MEMBERS_ROUTE, SESSION_ROUTE } from "./routes.js";

const PAGE_SIZE = 50;
const MAX_SESSIONS_WITHOUT_SEARCH = 8;

function createLink(href, ...children) {
  return createElement("a", { href, "aria-current": location.hash === href && "page" }, ...children);
}

function createSessionLink(session) {
  const participation = describeParticipation(session);
  const details = createElement("small", {}, session.period, participation && ` · ${participation}`);
  const label = createElement("span", {}, session.topic, details);
  return createLink(SESSION_ROUTE + session.id, label, createSessionBadge(session));
}

function createNeighborLink([name, health]) {
  return createElement("a", { href: MEMBERS_ROUTE }, createElement("span", {}, name), createBadge(health));
}

/** A phone hides the list, so its header links to the newest session that awaits a submission. */
function showOpenSession(sessions) {
  const element = document.querySelector("#open-session");
  const session = sessions.findLast((item) => item.status === "open" && !hasSubmitted(item));
  const href = SESSION_ROUTE + session?.id;
  element.hidden = !session || location.hash === href;
  if (session) replaceChildren(element, createLink(href, `${formatSessionLabel(session)} awaits your costs`));
}

/** `onQueryChange` follows each change of `getQuery()`, the parameters of the page to request. */
export function createNavigation(onQueryChange) {
  const menuButton = document.querySelector("#menu");
  const searchInput = document.querySelector("#session-search");
  const links = document.querySelector("#links");
  const sessionList = createElement("div", { class: "session-list" });
  const neighborList = createElement("div", { class: "neighbor-list" });
  let cursors = [];
  let [shownCursors, nextCursor] = [[], null];

  function selectPage(newCursors) {
    cursors = newCursors;
    sessionList.scrollTop = 0;
    onQueryChange();
  }

  function getQuery() {
    return {
      limit: PAGE_SIZE,
      search: searchInput.value,
      ...(cursors.length > 0 && { cursor: cursors.at(-1) }),
    };
  }

  function createPager() {
    const createButton = (label, getCursors, disabled) =>
      createElement("button", { disabled, onclick: () => selectPage(getCursors()) }, label);
    return createToolbar(
      createButton("Newer", () => shownCursors.slice(0, -1), cursors.length === 0),
      createButton("Older", () => [...shownCursors, nextCursor], nextCursor === null),
    );
  }

  function update({ node, page }) {
    const { sessions } = page;
    [shownCursors, nextCursor] = [cursors, page.next_cursor];
    const isPaged = nextCursor !== null || cursors.length > 0;
    const isSearching = searchInput.value !== "";
    const focusedHash = links.contains(document.activeElement) && document.activeElement.hash;
    searchInput.hidden &&= sessions.length <= MAX_SESSIONS_WITHOUT_SEARCH;
    updateChildren(
      sessionList,
      sessions.map(createSessionLink).reverse(),
      isSearching && sessions.length === 0 && createNote("No session matches."),
    );
    updateChildren(neighborList, Object.entries(node.neighbors).map(createNeighborLink));
    updateChildren(
      links,
      node.canAnnounce && createLink(ANNOUNCEMENT_ROUTE, "+ Announce a session"),
      sessionList,
      isPaged && createPager(),
      !node.is_light && [
        createElement("h2", {}, "Neighbors"),
        neighborList,
        createLink(MEMBERS_ROUTE, "Participation report"),
      ],
    );
    if (focusedHash && !links.contains(document.activeElement))
      [...links.querySelectorAll("a")].find(({ hash }) => hash === focusedHash)?.focus({ preventScroll: true });
    showOpenSession(node.canSubmit ? sessions : []);
  }

  menuButton.addEventListener("click", () =>
    menuButton.setAttribute("aria-expanded", menuButton.getAttribute("aria-expanded") !== "true"),
  );
  document.querySelector("#navigation").addEventListener("click", ({ target }) => {
    if (target.closest("a")) menuButton.setAttribute("aria-expanded", false);
  });
  searchInput.addEventListener("input", () => selectPage([]));
  return { getQuery, update, resetCursor: () => (cursors = []) };
}
