// The view in which an organizer announces a session from a JSON file.

import { requestJson } from "./api.js";
import { createActionButton, createCard, createElement, createNote, createToolbar } from "./dom.js";
import { readSelectedFile } from "./upload.js";

const EXAMPLE = `{"topic": "dry-van", "period": "2027-01", "decimals": 2, "statistics": ["mean"],
 "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}]}`;

export function createAnnouncementView() {
  const fileInput = createElement("input", { type: "file", accept: ".json", "aria-label": "Session file" });
  const output = createElement("div", { role: "status" });
  async function announceSession() {
    const { id } = await requestJson("/sessions", {
      method: "POST",
      body: await readSelectedFile(fileInput),
    });
    location.hash = `#/sessions/${id}`;
  }
  const element = createCard(
    "Announce a session",
    createNote("Choose a JSON file with the topic, the period, the statistics and each lane's public range."),
    createElement("pre", {}, EXAMPLE),
    createToolbar(fileInput, createActionButton("Announce", output, announceSession, { class: "primary" })),
    output,
  );
  return { element, update() {} };
}
