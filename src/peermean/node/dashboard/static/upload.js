// The cards of an open session: template, read options, dry run, submission and close.

import { downloadFile, getImmutableJson, getOwnLanes, getSpec, requestJson } from "./api.js";
import {
  createActionButton,
  createAsyncContainer,
  createCard,
  createElement,
  createMessage,
  createNote,
  createNumberFormatter,
  createToolbar,
  formatIdentifier,
  formatCount,
  formatInteger,
} from "./dom.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 10;

export async function readSelectedFile(fileInput) {
  if (fileInput.files.length === 0) throw new Error("Choose a file first.");
  try {
    return await fileInput.files[0].arrayBuffer();
  } catch {
    fileInput.value = "";
    throw new Error("The file has changed or cannot be read. Choose it again.");
  }
}

function createLaneTable(spec, lanes) {
  const columns = [
    { title: "Lane", key: "lane", isText: true },
    { title: "Cost", key: "cost", format: createNumberFormatter(spec.decimals) },
  ];
  if (lanes[0]?.volume != null) columns.push({ title: "Volume", key: "volume", format: formatInteger });
  return new PagedTable(columns, lanes, PAGE_SIZE).element;
}

export function createOwnInputCard(session) {
  const content = createAsyncContainer(async () =>
    session.has_input
      ? createLaneTable(await getSpec(session), await getOwnLanes(session))
      : createNote("You have submitted nothing."),
  );
  return createCard("Your submission", content);
}

/** Create the form field of one query parameter in the OpenAPI description. */
function createOptionField({ name, schema }) {
  const choices = schema.enum ?? schema.anyOf?.find((alternative) => alternative.enum)?.enum;
  const createOption = (value) => createElement("option", { selected: value === schema.default }, value);
  const input = choices
    ? createElement(
        "select",
        { name },
        schema.default === null && createOption(""),
        choices.map(createOption),
      )
    : createElement("input", { name, placeholder: schema.default });
  return createElement(
    "label",
    {},
    formatIdentifier(name),
    input,
    createElement("small", {}, schema.description),
  );
}

async function createOptionsForm() {
  const description = await getImmutableJson("/openapi.json");
  const { parameters } = description.paths["/v1/sessions/{id}/preview"].post;
  const fields = parameters.filter((parameter) => parameter.in === "query").map(createOptionField);
  return createElement("form", { class: "options" }, fields);
}

function describePreview(preview) {
  const counts = [preview.skipped_row_count, preview.merged_row_count, preview.rounded_value_count];
  const [skipped, merged, rounded] = counts.map(formatInteger);
  return (
    `Dry run: ${formatCount(preview.lanes.length, "lane")} from ${formatCount(preview.row_count, "row")} ` +
    `(${skipped} skipped, ${merged} merged, ${rounded} rounded). Nothing was submitted.`
  );
}

function createCloseButton(session, output) {
  return createActionButton("Close the session", output, async () => {
    if (confirm("End the submission window for all members? This cannot be undone.")) {
      await requestJson(`/sessions/${session.id}/close`, { method: "POST" });
    }
  });
}

export async function createUploadCard(session, spec, isOrganizer, onSubmit) {
  const fileInput = createElement("input", {
    type: "file",
    accept: ".csv,.tsv,.txt,.xlsx",
    "aria-label": "Cost file",
  });
  const repeatCheckbox = createElement("input", { type: "checkbox" });
  const repeatLabel = createElement(
    "label",
    { hidden: true },
    repeatCheckbox,
    " Allow repeated data (can reveal it)",
  );
  const output = createElement("div", { role: "status" });
  const optionsForm = await createOptionsForm();

  async function sendFile(method, resource, extraQuery) {
    const options = [...new FormData(optionsForm)].filter(([, value]) => value !== "");
    const query = { ...Object.fromEntries(options), ...extraQuery };
    return requestJson(`/sessions/${session.id}/${resource}`, {
      method,
      query,
      body: await readSelectedFile(fileInput),
    });
  }

  async function previewFile() {
    const preview = await sendFile("POST", "preview");
    output.replaceChildren(
      createMessage("info", describePreview(preview)),
      createLaneTable(spec, preview.lanes),
    );
  }

  async function submitFile() {
    const receipt = await sendFile("PUT", "input", { allow_repeat: repeatCheckbox.checked }).catch(
      (error) => {
        repeatLabel.hidden &&= !error.message.includes("allow_repeat");
        throw error;
      },
    );
    const message = `Submitted ${formatCount(receipt.lane_count, "lane")}.`;
    output.replaceChildren(createMessage("success", message));
    onSubmit();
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
      isOrganizer && createCloseButton(session, output),
    ),
    createElement(
      "details",
      {},
      createElement("summary", {}, "Column mapping and read options"),
      optionsForm,
    ),
    output,
  );
}
