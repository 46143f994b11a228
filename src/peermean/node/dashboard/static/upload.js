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
 * Return the element, and `clearOutput()` for when the stored submission changes. `onSubmit(failure)` follows
 * each attempt with `{fileName, error}` or null, and resolves to whether the node then holds a submission.
 */
export async function createUploadCard(session, spec, onSubmit) {
  const fileInput = createElement("input", {
    type: "file",
    "aria-label": "Cost file",
    onchange: resetConsent,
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

  /** The consent to repeat data holds for one submission of one file. */
  function resetConsent() {
    repeatCheckbox.checked = false;
    repeatLabel.hidden = true;
    output.replaceChildren();
  }

  async function sendFile(method, resource) {
    const query = [...readOptions.listOptions(), ...(repeatCheckbox.checked ? [["allow_repeat", true]] : [])];
    const body = await readSelectedFile(fileInput);
    try {
      return await requestJson(`/sessions/${session.id}/${resource}`, { method, query, body });
    } catch (error) {
      repeatLabel.hidden &&= !error.message.includes("Allow repeated data");
      throw error;
    }
  }

  async function previewFile() {
    const preview = await sendFile("POST", "preview");
    const lanes = formatCount(preview.lanes.length, "lane");
    replaceChildren(
      output,
      createMessage("info", `Dry run: ${lanes} ${describeRows(preview)}. Nothing was submitted.`),
      createReadReport(spec, preview),
      createLaneTable(spec, preview.lanes),
    );
  }

  async function submitFile() {
    const fileName = fileInput.files[0]?.name;
    try {
      const receipt = await sendFile("PUT", "input");
      await onSubmit(null);
      resetConsent();
      const message = `Submitted ${formatCount(receipt.lane_count, "lane")} ${describeRows(receipt)}.`;
      replaceChildren(output, createMessage("success", message), createReadReport(spec, receipt));
    } catch (error) {
      if (fileName === undefined) throw error;
      const failure = { fileName, error };
      replaceChildren(output, createRejectionGuidance(failure, await onSubmit(failure)));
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
      `A new file replaces it until ${spec.closes_at ? formatTime(spec.closes_at) : "the organizer closes the session"}. `,
      "Your node must be running then.",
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
  return { element, clearOutput: () => output.replaceChildren() };
}
