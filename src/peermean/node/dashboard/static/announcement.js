// The view in which an organizer announces a session from a spreadsheet of lanes or a session document.

import { requestJson } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createMessage,
  createNote,
  createToolbar,
  formatIdentifier,
} from "./dom.js";
import { formatSessionLabel, registerControl } from "./guidance.js";
import { findActiveSession } from "./session.js";
import { readSelectedFile } from "./upload.js";

const STATISTICS = ["mean", "weighted_mean", "trimmed_mean", "median", "quartiles"];
const EXAMPLE = "lane,min,max,miles,equipment\nCHI-ATL,400,6000,716,dry van";

function createField(name, description, attributes = {}) {
  const label = registerControl(name);
  const input = createElement("input", { name, "aria-label": label, ...attributes });
  return createElement("div", {}, label, input, createElement("small", {}, description));
}

function createForm() {
  const createCheckbox = (value) =>
    createElement(
      "label",
      {},
      createElement("input", { type: "checkbox", name: "statistics", value, checked: value === "mean" }),
      ` ${formatIdentifier(value)}`,
    );
  return createElement(
    "form",
    { class: "options" },
    createField("topic", "The same in every period, such as dry-van."),
    createField("period", "Such as 2027-01."),
    createField("closes_at", "Local time. If empty, you close the session.", {
      type: "datetime-local",
      step: 1,
    }),
    createField("decimals", "Decimal places of a cost.", { type: "number", placeholder: 2 }),
    createField("max_volume", "The cap on a volume, for the weighted mean.", { type: "number" }),
    createField("attributes", "Columns to publish, with commas.", { placeholder: "miles, km, equipment" }),
    createField("sheet", "Only if several worksheets list lanes."),
    createField("decimal_separator", "Only if the numbers are ambiguous."),
    createElement("div", {}, "Statistics", STATISTICS.map(createCheckbox)),
  );
}

/** Return `closes_at` of a session document as the value of a datetime-local input. */
function formatLocalTime(closesAt) {
  const time = new Date(typeof closesAt === "number" ? 1000 * closesAt : closesAt);
  return new Date(time - 60_000 * time.getTimezoneOffset()).toJSON()?.slice(0, 19) ?? "";
}

function fillForm({ elements }, spec) {
  for (const name of ["topic", "period", "decimals", "max_volume"]) elements[name].value = spec[name] ?? "";
  elements.closes_at.value = spec.closes_at ? formatLocalTime(spec.closes_at) : "";
  for (const input of elements.statistics)
    input.checked = (spec.statistics ?? ["mean"]).includes(input.value);
}

function readForm(form) {
  const data = new FormData(form);
  const fields = [...data]
    .filter(([, value]) => value.trim() !== "")
    .map(([name, value]) => [name, value.trim()]);
  return {
    ...Object.fromEntries(fields),
    statistics: data.getAll("statistics").join(),
    closes_at: data.get("closes_at") && new Date(data.get("closes_at")).toISOString(),
  };
}

export function createAnnouncementView() {
  const form = createForm();
  const output = createElement("div", { role: "status" });
  const fileInput = createElement("input", {
    type: "file",
    accept: ".csv,.tsv,.txt,.xlsx,.json",
    "aria-label": "Session file",
    onchange: () => (formUpdate = loadDocument()),
  });
  let sessions = [];
  let formUpdate = null;

  /** Show the fields of a session document, so that the organizer sees and can change them. */
  async function loadDocument() {
    output.replaceChildren();
    try {
      fillForm(form, JSON.parse(await fileInput.files[0].text()));
    } catch {
      // A spreadsheet has no fields, and the node reports what is wrong with any other file.
    }
  }

  async function announceSession() {
    const body = await readSelectedFile(fileInput);
    await formUpdate;
    const query = readForm(form);
    const existing = findActiveSession(sessions, query);
    if (existing) {
      const link = createElement("a", { href: `#/sessions/${existing.id}` }, formatSessionLabel(existing));
      const text = ` was already announced and is ${existing.status}. Enter a new “Period”.`;
      return output.replaceChildren(createMessage("error", link, text));
    }
    location.hash = `#/sessions/${(await requestJson("/sessions", { method: "POST", query, body })).id}`;
  }

  const element = createCard(
    "Announce a session",
    createNote(
      "Choose a CSV or xlsx file with each lane's range of costs, or a JSON session document. All members " +
        "will see the lanes, the ranges and the attributes, but no other column.",
    ),
    createElement("pre", {}, EXAMPLE),
    createToolbar(fileInput),
    form,
    createToolbar(createActionButton("Announce", output, announceSession, { class: "primary" })),
    output,
  );
  return { element, update: (state) => (sessions = state.sessions) };
}
