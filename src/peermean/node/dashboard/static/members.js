// The view of the neighbors' health, and of the members that were absent or accused in recent sessions.

import { requestJson } from "./api.js";
import {
  createAsyncContainer,
  createBadge,
  createCard,
  createElement,
  createNote,
  formatCount,
} from "./dom.js";
import { PagedTable } from "./table.js";

const HEALTH_DESCRIPTIONS = {
  up: "Reachable.",
  late: "Answered late recently; this node recomputes its messages instead of waiting.",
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

const REPORT_COLUMNS = [
  { title: "Member", key: "name", isText: true },
  { title: "Absent", key: "absent_count", format: formatAbsences },
  { title: "Certified accusations", key: "accusations", isText: true, format: (texts) => texts.join("; ") },
  { title: "Seen by this node only", key: "observations", isText: true, format: (texts) => texts.join("; ") },
];

async function createReport() {
  const report = await requestJson("/report");
  const scope = `in the last ${formatCount(report.session_count, "finished session")}`;
  if (report.members.length === 0) return createNote(`No member was absent or accused ${scope}.`);
  return [
    createNote(`Members that were absent or accused ${scope}. Too many absent nodes delay a session.`),
    new PagedTable(REPORT_COLUMNS, report.members).element,
  ];
}

export function createMembersView() {
  const neighborTable = new PagedTable(NEIGHBOR_COLUMNS, []);
  const element = createElement(
    "div",
    { class: "stack" },
    createCard("Neighbors", neighborTable.element),
    createCard("Participation report", createAsyncContainer(createReport)),
  );
  const createRow = ([name, health]) => ({ name, health, description: HEALTH_DESCRIPTIONS[health] });
  return {
    element,
    update: ({ node }) => neighborTable.setRows(Object.entries(node.neighbors).map(createRow)),
  };
}
