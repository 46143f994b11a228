// The view in which an organizer announces a session from a spreadsheet, a document or an earlier session.

import { createAnnouncementForm } from "./announcement-form.js";
import { announceSession, findActiveSession, getSpec, requestJson } from "./api.js";
import { formatStatistics, listAttributeNames } from "./catalog.js";
import {
  createActionButton,
  createAsyncContainer,
  createCard,
  createElement,
  createMessage,
  createNote,
  createToolbar,
  formatCount,
  replaceChildren,
  showNotice,
} from "./dom.js";
import { formatSessionLabel } from "./guidance.js";
import { showAnnouncedSession } from "./organizing.js";
import { suggestNextPeriod } from "./periods.js";
import { COPY_ROUTE, SESSION_ROUTE } from "./routes.js";

const EXAMPLE = "lane,min,max,miles,equipment\nCHI-ATL,400,6000,716,dry van";

async function readSelectedFile(fileInput) {
  if (fileInput.files.length === 0) throw new Error("Choose a file first.");
  try {
    return await fileInput.files[0].arrayBuffer();
  } catch {
    fileInput.value = "";
    throw new Error("The file has changed or cannot be read. Choose it again.");
  }
}

function createIntroduction(sourceSpec) {
  if (sourceSpec)
    return createNote(
      `The ${formatCount(sourceSpec.lanes.length, "lane")}, ranges and all settings are copied from ` +
        `${formatSessionLabel(sourceSpec)}. Choose a CSV or xlsx file only to replace the lanes.`,
    );
  return [
    createNote(
      "Choose a CSV or xlsx file with each lane's range of costs, or a JSON session document. All members " +
        "will see the lanes, the ranges and the attributes, but no other column.",
    ),
    createElement("pre", {}, EXAMPLE),
  ];
}

/** Return a message that offers to copy the latest session of `topic`, or null if it has none. */
async function createCopyOffer(topic) {
  const [latest] = (await requestJson("/sessions", { query: { topic, limit: 1 } })).sessions;
  if (!latest) return null;
  return createMessage(
    "info",
    `${formatSessionLabel(latest)} asked for the ${formatStatistics(await getSpec(latest))}. `,
    createElement("a", { href: COPY_ROUTE + latest.id }, "Copy its lanes and settings."),
  );
}

async function createAnnouncementCard(sourceId) {
  const sourceSpec = sourceId && (await getSpec({ id: sourceId }));
  const form = createAnnouncementForm();
  const copyOffer = createElement("div");
  const output = createElement("div", { role: "status" });
  const fileInput = createElement("input", {
    type: "file",
    "aria-label": "Session file",
    onchange: () => (formUpdate = loadDocument()),
  });
  const attributesInput = form.element.elements.attributes;
  let formUpdate = null;
  let filledAttributes = "";

  /** List the attributes that `lanes` would publish, unless the organizer has already edited the list. */
  function fillAttributes(lanes) {
    const isEdited = attributesInput.value !== filledAttributes;
    filledAttributes = listAttributeNames(lanes).join(", ");
    if (!isEdited) attributesInput.value = filledAttributes;
    attributesInput.dataset.defaults ??= attributesInput.placeholder;
    attributesInput.placeholder = filledAttributes ? "none" : attributesInput.dataset.defaults;
  }

  /** Show the fields of a session document, so that the organizer sees and can change them. */
  async function loadDocument() {
    output.replaceChildren();
    const [file] = fileInput.files;
    try {
      const spec = JSON.parse(await file.text());
      if (sourceId || file !== fileInput.files[0]) return;
      form.fillFields(spec);
      fillAttributes(spec.lanes);
    } catch {
      // A spreadsheet has no fields, and the node reports what is wrong with any other file.
      if (!sourceId && file === fileInput.files[0]) fillAttributes([]);
    }
  }

  async function offerCopy({ target }) {
    const topic = target.value.trim();
    // The page's header reports a node that does not answer.
    const offer = await createCopyOffer(topic).catch(() => null);
    if (topic === target.value.trim()) replaceChildren(copyOffer, offer);
  }

  async function submitForm() {
    await formUpdate;
    const query = { ...form.readQuery(), ...(sourceId && { copy_from: sourceId }) };
    if (filledAttributes) query.attributes ??= ""; // The organizer has removed all of them.
    const body = sourceId && fileInput.files.length === 0 ? "" : await readSelectedFile(fileInput);
    // The node takes an empty body for the request to keep the copied lanes.
    if (body.byteLength === 0) throw new Error("The file is empty. Choose one that lists the lanes.");
    const existing = await findActiveSession(query);
    if (existing) {
      const link = createElement("a", { href: SESSION_ROUTE + existing.id }, formatSessionLabel(existing));
      const text = ` was already announced and is ${existing.status}. Enter a new “Period”.`;
      if (!output.isConnected) return showNotice("error", link, text);
      return output.replaceChildren(createMessage("error", link, text));
    }
    showAnnouncedSession(output, await announceSession(query, body), formatSessionLabel(query));
  }

  if (sourceSpec) {
    form.fillFields({ ...sourceSpec, period: suggestNextPeriod(sourceSpec.period), closes_at: null });
    fillAttributes(sourceSpec.lanes);
  } else form.element.elements.topic.addEventListener("change", offerCopy);
  const buttonAttributes = { class: "primary", subject: "a new session" };
  return createCard(
    sourceSpec ? "Announce the next period" : "Announce a session",
    createIntroduction(sourceSpec),
    createToolbar(fileInput),
    form.element,
    createToolbar(createActionButton("Announce", output, submitForm, buttonAttributes)),
    copyOffer,
    output,
  );
}

/** `sourceId` is the session to copy, or null. */
export function createAnnouncementView(sourceId) {
  const element = createElement("div", {}, createNote("An announcement needs the admin token of an organizer."));
  let hasForm = false;
  function update({ node }) {
    if (hasForm || !node.canAnnounce) return;
    hasForm = true;
    element.replaceChildren(createAsyncContainer(() => createAnnouncementCard(sourceId)));
  }
  return { element, update };
}
