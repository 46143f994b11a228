// The first view: the open sessions with their deadlines, and the latest result of each topic.

import { requestJson } from "./api.js";
import {
  createActionButton,
  createBadge,
  createCard,
  createElement,
  createNote,
  formatCount,
  formatInteger,
  formatTime,
  updateChildren,
} from "./dom.js";
import { createSessionBadge, describeParticipation, formatSessionLabel, hasSubmitted } from "./guidance.js";
import { ANNOUNCEMENT_ROUTE, SESSION_ROUTE } from "./routes.js";

const MAX_OPEN_SESSION_COUNT = 200;
const MAX_RESULT_COUNT = 10;
const URGENT_SECONDS = 2 * 86_400;
const TIME_UNITS = [
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
];
const relativeTimeFormat = new Intl.RelativeTimeFormat("en");

/** Return the closing time in Unix seconds, or Infinity. */
function getDeadline({ closes_at: closesAt }) {
  return closesAt ? Date.parse(closesAt) / 1000 : Infinity;
}

/** The remaining time is rounded down, so that nobody counts on time that it does not have. */
export function describeDeadline(session) {
  const deadline = getDeadline(session);
  if (deadline === Infinity) return "Closes when the organizer decides";
  const seconds = deadline - Date.now() / 1000;
  const [unit, unitSeconds] = TIME_UNITS.find(([, length]) => seconds >= length) ?? [];
  const remainder = unit ? relativeTimeFormat.format(Math.floor(seconds / unitSeconds), unit) : "now";
  return `Closes ${remainder}, on ${formatTime(deadline)}`;
}

function createSessionRow(session, detail, badge, action, { isUrgent = false, isPrimary = false } = {}) {
  return createElement(
    "a",
    { class: "session-row", href: SESSION_ROUTE + session.id },
    createElement(
      "span",
      { class: "spacer" },
      createElement("b", {}, formatSessionLabel(session)),
      createElement("small", { class: isUrgent && "urgent" }, detail),
    ),
    badge,
    createElement("span", { class: isPrimary ? "button primary" : "button" }, action),
  );
}

function createOpenRow(session, canSubmit) {
  const isDue = canSubmit && !hasSubmitted(session);
  const isUrgent = isDue && getDeadline(session) - Date.now() / 1000 < URGENT_SECONDS;
  const [badge, action] = [createBadge(describeParticipation(session)), isDue ? "Submit your costs" : "Open"];
  return createSessionRow(session, describeDeadline(session), badge, action, { isUrgent, isPrimary: isDue });
}

function createClosedRow(session) {
  const isFinal = session.finished_at !== null;
  const detail = isFinal ? `Finished ${formatTime(session.finished_at)}` : "The result is being computed";
  return createSessionRow(
    session,
    detail,
    createSessionBadge(session),
    session.status === "done" ? "See the result" : "Open",
  );
}

function createEmptyNote(canAnnounce) {
  const nextStep = canAnnounce
    ? createElement("a", { href: ANNOUNCEMENT_ROUTE }, "Announce one.")
    : "When an organizer announces one, it appears here and you can submit your costs.";
  return createNote("No session is open. ", nextStep);
}

function createEarlierResultsButton(output) {
  async function fetchResults() {
    const counts = await requestJson("/earlier-results", { method: "POST" });
    const remainder =
      counts.unavailable_count > 0 &&
      ` ${formatInteger(counts.unavailable_count)} could not be fetched; try again later.`;
    output.replaceChildren(createNote(`Fetched ${formatCount(counts.fetched_count, "result")}.`, remainder));
  }
  return createActionButton("Fetch the results from before you joined", output, fetchResults, { class: "link" });
}

export function createOverview() {
  const [openList, resultList, output] = Array.from({ length: 3 }, () => createElement("div"));
  const earlierResultsButton = createEarlierResultsButton(output);
  const resultCard = createCard("Latest results", resultList, earlierResultsButton, output);
  let [node, isLoading] = [null, false];

  /** An open session can be older than the sidebar's page. */
  async function poll() {
    if (isLoading || node === null) return;
    isLoading = true;
    const query = { search: "open", limit: MAX_OPEN_SESSION_COUNT };
    const page = await requestJson("/sessions", { query }).catch(() => null); // The header reports an error.
    isLoading = false;
    if (page === null) return;
    const sessions = page.sessions.filter((item) => item.status === "open" && !item.is_cancellation_pending);
    sessions.sort((first, second) => getDeadline(first) - getDeadline(second) || 0);
    const rows = sessions.map((session) => createOpenRow(session, node.canSubmit));
    updateChildren(openList, rows.length > 0 ? rows : createEmptyNote(node.canAnnounce));
  }

  function update(state) {
    node = state.node;
    const closedSessions = state.page.sessions.filter(({ status }) => status !== "open").reverse();
    const isLatest = (session) => closedSessions.find(({ topic }) => topic === session.topic) === session;
    updateChildren(resultList, closedSessions.filter(isLatest).slice(0, MAX_RESULT_COUNT).map(createClosedRow));
    earlierResultsButton.hidden = !node.isAdmin || !(node.rosters.at(-1)?.version > 1);
    resultCard.hidden = closedSessions.length === 0 && earlierResultsButton.hidden;
    poll();
  }

  const heading = createElement("h1", {}, "Overview");
  const element = createElement(
    "div",
    { class: "stack" },
    heading,
    createCard("Open sessions", openList),
    resultCard,
  );
  return { element, update, poll };
}
