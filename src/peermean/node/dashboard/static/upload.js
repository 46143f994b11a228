// The card in which a member checks and submits a file, and the organizer closes the session.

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
  replaceChildren,
} from "./dom.js";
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
  const limitMessage = `${formatCount(report.limits.length, "value")} outside this session's limits will count as shown.`;
  return [
    report.limits.length > 0 && [createMessage("warning", limitMessage), createLimitTable(spec, report.limits)],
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

function createTurnoutButton(session, output) {
  return createActionButton("Count submissions", output, async () => {
    const turnout = await requestJson(`/sessions/${session.id}/turnout`);
    const text =
      `About ${turnout.submitted_count} of ${turnout.member_count} members have submitted, and about ` +
      `${turnout.unreachable_count} did not answer.`;
    output.replaceChildren(createNote(text));
  });
}

function createCloseButton(session, output) {
  return createActionButton("Close the session", output, async () => {
    if (confirm("End the submission window for all members? This cannot be undone.")) {
      await requestJson(`/sessions/${session.id}/close`, { method: "POST" });
    }
  });
}

/** `onSubmit(fileName, error)` follows each attempt to submit; `error` is null if it succeeded. */
export async function createUploadCard(session, spec, isOrganizer, onSubmit) {
  const fileInput = createElement("input", {
    type: "file",
    accept: ".csv,.tsv,.txt,.xlsx",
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
    const receipt = await sendFile("PUT", "input").catch((error) => {
      if (fileName) onSubmit(fileName, error);
      throw error;
    });
    resetConsent();
    const message = `Submitted ${formatCount(receipt.lane_count, "lane")} ${describeRows(receipt)}.`;
    replaceChildren(output, createMessage("success", message), createReadReport(spec, receipt));
    onSubmit(fileName, null);
  }

  const createTemplateButton = (format) =>
    createActionButton(`Template (${format})`, output, () =>
      downloadFile(session, "template", format, { format }),
    );
  return createCard(
    "Submit your costs",
    createNote(
      "CSV, TSV or xlsx. The file goes only to your own node. Until the close, a new file replaces it.",
    ),
    createToolbar(
      fileInput,
      createActionButton("Dry run", output, previewFile),
      createActionButton("Submit", output, submitFile, { class: "primary" }),
      createElement("span", { class: "spacer" }, repeatLabel),
      ["xlsx", "csv"].map(createTemplateButton),
      isOrganizer && createTurnoutButton(session, output),
      isOrganizer && createCloseButton(session, output),
    ),
    output,
    readOptions.element,
  );
}
