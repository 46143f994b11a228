// The sidebar: one page of the session list with its search, and the neighbors.

import { createBadge, createElement, createNote, createToolbar, replaceChildren } from "./dom.js";
import { createSessionBadge, describeParticipation, formatSessionLabel } from "./guidance.js";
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
  const session = sessions.findLast(({ status, has_input }) => status === "open" && !has_input);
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
  let cursors = [];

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

  function createPager(nextCursor) {
    const createButton = (label, newCursors, disabled) =>
      createElement("button", { disabled, onclick: () => selectPage(newCursors) }, label);
    return createToolbar(
      createButton("Newer", cursors.slice(0, -1), cursors.length === 0),
      createButton("Older", [...cursors, nextCursor], nextCursor === null),
    );
  }

  function update({ node, page: { sessions, next_cursor: nextCursor } }) {
    const isPaged = nextCursor !== null || cursors.length > 0;
    const isSearching = searchInput.value !== "";
    const { scrollTop } = sessionList;
    searchInput.hidden &&= sessions.length <= MAX_SESSIONS_WITHOUT_SEARCH;
    replaceChildren(
      sessionList,
      sessions.map(createSessionLink).reverse(),
      isSearching && sessions.length === 0 && createNote("No session matches."),
    );
    replaceChildren(
      links,
      node.canAnnounce && createLink(ANNOUNCEMENT_ROUTE, "+ Announce a session"),
      sessionList,
      isPaged && createPager(nextCursor),
      createElement("h2", {}, "Neighbors"),
      createElement(
        "div",
        { class: "neighbor-list" },
        Object.entries(node.neighbors).map(createNeighborLink),
      ),
      createLink(MEMBERS_ROUTE, "Participation report"),
    );
    sessionList.scrollTop = scrollTop;
    showOpenSession(node.canSubmit ? sessions : []);
  }

  menuButton.addEventListener("click", () =>
    menuButton.setAttribute("aria-expanded", menuButton.getAttribute("aria-expanded") !== "true"),
  );
  links.addEventListener("click", ({ target }) => {
    if (target.closest("a")) menuButton.setAttribute("aria-expanded", false);
  });
  searchInput.addEventListener("input", () => selectPage([]));
  return { getQuery, update, resetCursor: () => (cursors = []) };
}
