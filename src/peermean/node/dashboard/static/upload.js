// The card in which a member checks and submits a file.

import { downloadFile, requestJson } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createMessage,
  createNote,
  createToolbar,
  formatCount,
  formatTime,
  replaceChildren,
} from "./dom.js";
import { createRejectionGuidance } from "./guidance.js";
import { createLimitTable } from "./limits.js";
import { createReadOptions } from "./options.js";
import { createReadReport, describeRows } from "./read-report.js";
import { createLaneTable } from "./submission.js";

export async function readSelectedFile(fileInput) {
  if (fileInput.files.length === 0) throw new Error("Choose a file first.");
  try {
    return await fileInput.files[0].arrayBuffer();
  } catch {
    fileInput.value = "";
    throw new Error("The file has changed or cannot be read. Choose it again.");
  }
}

/**
 * Return the element, `handleSubmissionChange()` for when the stored submission changes, and
 * `showLateCommit(failure)`. `onSubmit(failure)` follows each attempt with `{fileName, error, isStored()}` or
 * null, and resolves to the session's status after it.
 */
export async function createUploadCard(session, spec, onSubmit) {
  const fileInput = createElement("input", {
    type: "file",
    "aria-label": "Cost file",
    onchange: handleFileChange,
  });
  const repeatCheckbox = createElement("input", { type: "checkbox" });
  const repeatLabel = createElement(
    "label",
    { hidden: true },
    repeatCheckbox,
    " Allow repeated data (can reveal it)",
  );
  const output = createElement("div", { role: "status" });
  const readOptions = await createReadOptions();
  let previewNumber = 0; // A dry run is shown only while its number is the latest.
  let changeCount = 0;

  /** The consent to repeat data holds for one submission of one file. */
  function resetConsent() {
    repeatCheckbox.checked = false;
    repeatLabel.hidden = true;
  }

  function handleFileChange() {
    previewNumber++;
    resetConsent();
    output.replaceChildren();
  }

  function handleSubmissionChange() {
    changeCount++;
    output.replaceChildren();
  }

  function showLateCommit({ fileName }) {
    const text = `${fileName} was not confirmed in time. “Your submission” shows what has been committed since.`;
    replaceChildren(output, createMessage("warning", text));
  }

  async function sendFile(method, resource) {
    const query = [...readOptions.listOptions(), ...(repeatCheckbox.checked ? [["allow_repeat", true]] : [])];
    const [file] = fileInput.files;
    const body = await readSelectedFile(fileInput);
    try {
      return await requestJson(`/sessions/${session.id}/${resource}`, { method, query, body });
    } catch (error) {
      if (file === fileInput.files[0]) repeatLabel.hidden &&= !error.message.includes("Allow repeated data");
      throw error;
    }
  }

  async function previewFile() {
    const [number, fileName] = [++previewNumber, fileInput.files[0]?.name];
    const [{ value: preview, reason: error }] = await Promise.allSettled([sendFile("POST", "preview")]);
    if (number !== previewNumber) return;
    if (error) throw error;
    const summary = `${formatCount(preview.lanes.length, "lane")} ${describeRows(preview)} of ${fileName}`;
    replaceChildren(
      output,
      createMessage("info", `Dry run: ${summary}. Nothing was submitted.`),
      createReadReport(spec, preview),
      createLaneTable(spec, preview.lanes),
    );
  }

  /** The file itself accounts for at most one change of the stored submission while the request waited. */
  function createConfirmation(fileName, receipt, hasInput, concurrentChangeCount) {
    if (!hasInput) return createMessage("warning", `${fileName} was stored, but has been withdrawn since.`);
    if (concurrentChangeCount > 1) {
      const text = `${fileName} was stored, but so was another change. Check “Your submission”.`;
      return createMessage("warning", text);
    }
    const summary = `${formatCount(receipt.lane_count, "lane")} ${describeRows(receipt)} of ${fileName}`;
    return [createMessage("success", `Submitted ${summary}.`), createReadReport(spec, receipt)];
  }

  async function submitFile() {
    const [[file], initialChangeCount] = [fileInput.files, changeCount];
    previewNumber++;
    try {
      const receipt = await sendFile("PUT", "input");
      const { has_input: hasInput } = await onSubmit(null);
      if (file === fileInput.files[0]) resetConsent();
      const confirmation = createConfirmation(file.name, receipt, hasInput, changeCount - initialChangeCount);
      replaceChildren(output, confirmation);
    } catch (error) {
      if (file === undefined) throw error;
      const isStored = () => error.status >= 500 && changeCount > initialChangeCount;
      const failure = { fileName: file.name, error, isStored };
      const latestSession = await onSubmit(failure);
      if (!latestSession.isSettled) replaceChildren(output, createRejectionGuidance(failure, latestSession));
    } finally {
      previewNumber++;
    }
  }

  const createTemplateButton = (format) =>
    createActionButton(`Template (${format})`, output, () =>
      downloadFile(session, "template", format, { format }),
    );
  const element = createCard(
    "Submit your costs",
    createNote(
      "Choose your own CSV or Excel file, or fill in a template. The file goes only to your own node. ",
      `A new file replaces it until ${spec.closes_at ? formatTime(spec.closes_at) : "the organizer closes the session"}.`,
    ),
    createToolbar(["xlsx", "csv"].map(createTemplateButton)),
    createToolbar(
      fileInput,
      createActionButton("Dry run", output, previewFile),
      createActionButton("Submit", output, submitFile, { class: "primary" }),
      repeatLabel,
    ),
    output,
    readOptions.element,
  );
  return { element, handleSubmissionChange, showLateCommit };
}
