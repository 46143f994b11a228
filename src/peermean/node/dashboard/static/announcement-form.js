// The form with a session's parameters. Its field names are the query parameters of an announcement.

import { createElement, formatIdentifier } from "./dom.js";
import { registerControl } from "./guidance.js";

const STATISTICS = ["mean", "weighted_mean", "trimmed_mean", "median", "quartiles"];
const OBJECTIVES = {
  none: "None",
  quadratic: "From costs and volumes",
  curve: "From cost curves",
  profit: "For the highest summed profit",
};
const OBJECTIVE_PARAMETERS = { quadratic: "below_cost_penalty", curve: "max_slope" };
const MODES = { protected: "Protected", exact: "Exact" };
const DECIMAL_INPUT = { type: "number", step: "any" };
const CLEARABLE_NAMES = ["currency", "cost_includes"]; // An empty parameter removes these.
const DEFAULT_VALUES = {
  topic: "",
  period: "",
  closes_at: "",
  max_volume: "",
  objective: "none",
  below_cost_penalty: "",
  max_slope: "",
  decimals: "",
  mode: "protected",
  grace_seconds: "",
  currency: "",
  cost_includes: "",
};

function createField(control, description, label) {
  control.ariaLabel = registerControl(control.name, label);
  return createElement("div", {}, control.ariaLabel, control, createElement("small", {}, description));
}

function createInputField(name, description, attributes = {}) {
  return createField(createElement("input", { name, ...attributes }), description);
}

function createSelect(name, labelsByValue) {
  const createOption = ([value, label]) => createElement("option", { value }, label);
  return createElement("select", { name }, Object.entries(labelsByValue).map(createOption));
}

function createStatisticCheckboxes(selectedNames) {
  const createCheckbox = (value) =>
    createElement(
      "label",
      {},
      createElement("input", {
        type: "checkbox",
        name: "statistics",
        value,
        checked: selectedNames.includes(value),
      }),
      ` ${formatIdentifier(value)}`,
    );
  // A document's order selects its default statistic. An unknown name stays, so that the node reports it.
  return [...new Set([...selectedNames, ...STATISTICS])].map(createCheckbox);
}

function createMainFields(statisticsField) {
  const required = { required: true, autocapitalize: "none" };
  return createElement(
    "div",
    { class: "options" },
    createInputField("topic", "The same in every period, such as dry-van.", required),
    createInputField("period", "Such as 2027-01.", required),
    createInputField("closes_at", "Local time. If empty, you close the session.", {
      type: "datetime-local",
      step: 1,
    }),
    createInputField("max_volume", "The cap on a volume. Weights the weighted mean and the prices.", {
      type: "number",
      placeholder: 1,
    }),
    statisticsField,
    createField(
      createSelect("objective", OBJECTIVES),
      "One price per lane that suits the members' private costs best.",
      "Joint prices",
    ),
    createInputField(
      "below_cost_penalty",
      "How much worse a price below a member's cost is than one above.",
      {
        ...DECIMAL_INPUT,
        placeholder: 1,
      },
    ),
    createInputField("max_slope", "The cap on the slope of a curve.", { ...DECIMAL_INPUT, required: true }),
  );
}

function createRareFields() {
  const fields = createElement(
    "div",
    { class: "options" },
    createInputField("currency", "The ISO 4217 code of all costs, such as USD."),
    createInputField("cost_includes", "What a cost must contain, such as linehaul and fuel."),
    createInputField("decimals", "Decimal places of a cost.", { type: "number", placeholder: 2 }),
    createField(createSelect("mode", MODES), "Exact figures can reveal costs, so a policy may forbid them."),
    createInputField("grace_seconds", "How long the close waits for pending submissions, at most 20 s.", {
      ...DECIMAL_INPUT,
      placeholder: 0,
    }),
    createInputField("attributes", "Columns to publish, with commas.", {
      placeholder: "miles, km, equipment",
    }),
    createInputField("sheet", "Only if several worksheets list lanes."),
    createInputField("decimal_separator", "Only if the numbers are ambiguous."),
  );
  return createElement("details", {}, createElement("summary", {}, "More options"), fields);
}

/** Return `closes_at` of a session document as the value of a datetime-local input. */
function formatLocalTime(closesAt) {
  const time = new Date(typeof closesAt === "number" ? 1000 * closesAt : closesAt);
  return new Date(time - 60_000 * time.getTimezoneOffset()).toJSON()?.slice(0, 19) ?? "";
}

/** Throw an error that names each invalid field, and focus the first. */
function validateFields(form) {
  const inputs = [...form.querySelectorAll("input:enabled")];
  for (const input of inputs) {
    if (input.type === "text") input.value = input.value.trim();
    input.ariaInvalid = !input.validity.valid;
  }
  const invalidInputs = inputs.filter(({ validity }) => !validity.valid);
  if (invalidInputs.length === 0) return;
  invalidInputs[0].closest("details")?.setAttribute("open", "");
  invalidInputs[0].focus();
  const describeError = ({ ariaLabel, validity, validationMessage }) =>
    validity.valueMissing ? `“${ariaLabel}” is required.` : `“${ariaLabel}”: ${validationMessage}`;
  throw new Error(invalidInputs.map(describeError).join("\n"));
}

/** Return the element, `fillFields(spec)` for a session document, and `readQuery()`, which validates. */
export function createAnnouncementForm() {
  const statisticsField = createElement("div");
  const form = createElement("form", {}, createMainFields(statisticsField), createRareFields());
  const { elements } = form;
  const editedNames = new Set();
  const filledNames = new Set(); // Those that the session document has.

  function showObjectiveParameters() {
    for (const [type, name] of Object.entries(OBJECTIVE_PARAMETERS))
      elements[name].disabled = elements[name].parentElement.hidden = elements.objective.value !== type;
  }

  /** A field that `spec` lacks keeps what the organizer has entered, and otherwise gets its default. */
  function fillFields(spec) {
    const { type, ...parameters } = spec.objective ?? {};
    const closesAt = spec.closes_at && formatLocalTime(spec.closes_at);
    const values = { ...spec, ...parameters, objective: type, closes_at: closesAt };
    filledNames.clear();
    for (const [name, defaultValue] of Object.entries(DEFAULT_VALUES)) {
      if (values[name] == null && editedNames.has(name)) continue;
      editedNames.delete(name);
      elements[name].value = values[name] ?? defaultValue;
      if (values[name] != null) filledNames.add(name);
    }
    if (spec.statistics != null) editedNames.delete("statistics");
    if (!editedNames.has("statistics"))
      statisticsField.replaceChildren("Statistics", ...createStatisticCheckboxes(spec.statistics ?? ["mean"]));
    showObjectiveParameters();
  }

  /** Without a parameter, the node would take the value of the document instead of the shown default. */
  function getSentValue(name, value) {
    return value === "" && filledNames.has(name) ? (elements[name].placeholder ?? "") : value;
  }

  function readQuery() {
    validateFields(form);
    const data = new FormData(form);
    const entries = [...data].map(([name, value]) => [name, getSentValue(name, value)]);
    const isSent = ([name, value]) => value !== "" || (CLEARABLE_NAMES.includes(name) && filledNames.has(name));
    return {
      ...Object.fromEntries(entries.filter(isSent)),
      statistics: data.getAll("statistics").join(),
      closes_at: data.get("closes_at") && new Date(data.get("closes_at")).toISOString(),
    };
  }

  elements.objective.addEventListener("change", showObjectiveParameters);
  form.addEventListener("input", ({ target }) => editedNames.add(target.name));
  fillFields({});
  return { element: form, fillFields, readQuery };
}
