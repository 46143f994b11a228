// The card with a final session's exclusions, this node's own observations and the certified outcome.

import { downloadFile } from "./api.js";
import { createActionButton, createCard, createElement, createNote, createToolbar } from "./dom.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 5;

function createMemberTable(title, rows) {
  const columns = [
    {
      title: "Member",
      key: "member",
      isText: true,
      format: (name) => createElement("span", { class: "nowrap" }, name),
    },
    { title, key: "description", isText: true },
  ];
  return new PagedTable(columns, rows, PAGE_SIZE).element;
}

export function createEvidenceCard(session, exclusions) {
  const rows = Object.entries(exclusions).map(([member, description]) => ({ member, description }));
  const output = createElement("div");
  return createCard(
    "Exclusions and evidence",
    rows.length > 0 && createMemberTable("Certified reason", rows),
    rows.length === 0 && session.status === "done" && createNote("Every member was counted."),
    session.observations.length > 0 && createMemberTable("Seen by this node only", session.observations),
    createToolbar(
      createActionButton("Download certificates", output, () => downloadFile(session, "outcome", "bin")),
      createElement("small", {}, "For ", createElement("code", {}, "peermean verify")),
    ),
    output,
  );
}
