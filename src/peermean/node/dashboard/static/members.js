// The view of the neighbors' health, and of the members that were absent or accused in recent sessions.

import { requestJson } from "./api.js";
import { createBadge, createCard, createElement, createNote, formatCount } from "./dom.js";
import { PagedTable } from "./table.js";

const REPORT_TTL_MILLISECONDS = 60_000;
const ADVICE = "Only a persistent absence needs action: too many nodes that stay off delay every session.";

const HEALTH_DESCRIPTIONS = {
  up: "Reachable.",
  late: "Its answer is overdue, or its link is being opened.",
  down: "Unreachable. Run peermean doctor for the cause.",
};

const NEIGHBOR_COLUMNS = [
  { title: "Member", key: "name", isText: true },
  { title: "Health", key: "health", isText: true, format: createBadge },
  { title: "Meaning", key: "description", isText: true },
];

function formatAbsences(absentCount, member) {
  return [
    member.is_persistently_absent && createBadge("persistent"),
    ` ${absentCount} of ${member.session_count}`,
  ];
}

function formatDelays(delays) {
  return Object.entries(delays)
    .map(([role, count]) => `${formatCount(count, "time")} as ${role}`)
    .join("; ");
}

const REPORT_COLUMNS = [
  { title: "Member", key: "name", isText: true },
  { title: "Absent", key: "absent_count", format: formatAbsences },
  { title: "Slow", key: "delays", isText: true, format: formatDelays },
  { title: "Certified accusations", key: "accusations", isText: true, format: (texts) => texts.join("; ") },
  { title: "Seen by this node only", key: "observations", isText: true, format: (texts) => texts.join("; ") },
];

/** Return the element, and `refresh(sessions)` for every poll. An unchanged report keeps its page. */
function createReport() {
  const [summary, table] = [createNote("Loading…"), new PagedTable(REPORT_COLUMNS, [])];
  table.element.hidden = true;
  let [requestedKey, requestedAt, isLoading, shownText] = [null, -Infinity, false, null];

  function showReport({ session_count: sessionCount, members }) {
    const scope = `in the last ${formatCount(sessionCount, "finished session")}`;
    summary.textContent =
      members.length === 0
        ? `No member was absent, slow or accused ${scope}.`
        : `Members that were absent, slow or accused ${scope}. ${ADVICE}`;
    table.element.hidden = members.length === 0;
    if (JSON.stringify(members) !== shownText) table.setRows(members);
    shownText = JSON.stringify(members);
  }

  /** A search can hide a newly finished session from `sessions`, so the report also expires. */
  async function refresh(sessions) {
    const key = sessions.map(({ finished_at }) => finished_at).join();
    if (isLoading || (key === requestedKey && performance.now() - requestedAt < REPORT_TTL_MILLISECONDS)) return;
    [requestedKey, requestedAt, isLoading] = [key, performance.now(), true];
    try {
      showReport(await requestJson("/report"));
    } catch (error) {
      summary.textContent = error.message;
      if (error.status === 0 || error.status === 503) requestedKey = null;
    } finally {
      isLoading = false;
    }
  }

  return { element: createCard("Participation report", summary, table.element), refresh };
}

export function createMembersView() {
  const neighborTable = new PagedTable(NEIGHBOR_COLUMNS, []);
  const report = createReport();
  let sessions = [];
  const element = createElement(
    "div",
    { class: "stack" },
    createCard("Neighbors", neighborTable.element),
    report.element,
  );
  const createRow = ([name, health]) => ({ name, health, description: HEALTH_DESCRIPTIONS[health] });
  function update({ node, page }) {
    neighborTable.setRows(Object.entries(node.neighbors).map(createRow));
    report.refresh((sessions = page.sessions));
  }
  return { element, update, poll: () => report.refresh(sessions) };
}
