// The card in which a member checks and submits a file.

import { downloadFile, requestJson } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createMessage,
  createNote,
  createNumberFormatter,
  createToolbar,
  formatCount,
  formatIdentifier,
  formatInteger,
  formatTime,
  replaceChildren,
} from "./dom.js";
import { createRejectionGuidance } from "./guidance.js";
import { createLimitTable } from "./limits.js";
import { createReadOptions } from "./options.js";
import { createLaneTable } from "./submission.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 5;

export async function readSelectedFile(fileInput) {
  if (fileInput.files.length === 0) throw new Error("Choose a file first.");
  try {
    return await fileInput.files[0].arrayBuffer();
  } catch {
    fileInput.value = "";
    throw new Error("The file has changed or cannot be read. Choose it again.");
  }
}

function describeRows(report) {
  const counts = {
    skipped: report.skipped_row_count,
    "filtered out": report.filtered_row_count,
    "without a cost": report.empty_row_count,
    merged: report.merged_row_count,
    rounded: report.rounded_value_count,
  };
  const details = Object.entries(counts)
    .filter(([, count]) => count > 0)
    .map(([label, count]) => `${formatInteger(count)} ${label}`);
  return `from ${formatCount(report.row_count, "row")}${details.length > 0 ? ` (${details.join(", ")})` : ""}`;
}

/** Return the elements that say which saved options applied, and which rows were skipped or stand out. */
function createReadReport(spec, report) {
  const formatCost = createNumberFormatter(spec.decimals);
  const savedOptions = Object.entries(report.saved_options).map(
    ([name, value]) => `${formatIdentifier(name)}: ${[value].flat().join(", ")}`,
  );
  const createRowList = (title, rows, count, columns) =>
    count > 0 && [
      createMessage("warning", title, count > rows.length && ` The first ${rows.length} are listed.`),
      new PagedTable(columns, rows, PAGE_SIZE).element,
    ];
  const { skipped_row_count: skippedCount, outlier_count: outlierCount } = report;
  const limitMessage =
    `${formatCount(report.limits.length, "value")} outside this session's limits will count as shown. ` +
    "Check them for typos; a correct value needs no action.";
  return [
    report.limits.length > 0 && [
      createMessage("warning", limitMessage),
      createLimitTable(spec, report.limits),
    ],
    report.lane_count_without_band > 0 &&
      createNote(
        `${formatCount(report.lane_count_without_band, "lane")} without history may be limited to a band `,
        "that the session finds. This page shows that after the result.",
      ),
    savedOptions.length > 0 &&
      createNote(`Read with this topic's saved options. ${savedOptions.join("; ")}.`),
    createRowList(`Skipped ${formatCount(skippedCount, "row")}.`, report.skipped_rows, skippedCount, [
      { title: "Row", key: "row" },
      { title: "Content", key: "text", isText: true },
      { title: "Reason", key: "reason", isText: true },
    ]),
    createRowList(
      `${formatCount(outlierCount, "row")} far from your other rows.`,
      report.outliers,
      outlierCount,
      [
        { title: "Row", key: "row" },
        { title: "Lane", key: "lane", isText: true },
        { title: "Cost", key: "cost", format: formatCost },
        { title: "Your median", key: "median", format: formatCost },
        { title: "Counted", key: "is_counted", format: (isCounted) => (isCounted ? "yes" : "no") },
      ],
    ),
  ].flat();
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
