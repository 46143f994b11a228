// The editor of a file's layout: its open questions, its rows with a menu for each column, and its settings.
//
// It knows no read option. Every menu entry and answer is a choice with the `changes` that select it.

import { createElement, createMessage, createNote, createToolbar, formatCount } from "./dom.js";
import { translateError } from "./guidance.js";
import { createSkippedRowTable } from "./read-report.js";

/** Return the query parameters for `options`, which has a list of values for each name. */
export function listOptionPairs(options) {
  return Object.entries(options).flatMap(([name, values]) => values.map((value) => [name, value]));
}

function createMenu(label, choices, onChoose) {
  const createOption = (choice, index) =>
    createElement("option", { value: index, selected: choice.is_selected }, choice.label);
  return createElement(
    "select",
    { "aria-label": label, onchange: ({ target }) => onChoose(choices[target.value]) },
    !choices.some((choice) => choice.is_selected) &&
      createElement("option", { selected: true, disabled: true }, "Choose…"),
    choices.map(createOption),
  );
}

function createQuestion({ text, answers, is_optional: isOptional }, onChoose) {
  const createButton = (choice) =>
    createElement("button", { type: "button", onclick: () => onChoose(choice) }, choice.label);
  const severity = isOptional ? "info" : answers.length > 0 ? "warning" : "error";
  const toolbar = answers.length > 0 && createToolbar(answers.map(createButton));
  return createMessage(`${severity} question`, translateError(text), toolbar);
}

/** Return the required questions, or with `isOptional` those that submitting the file dismisses. */
export function createQuestions({ questions }, isOptional, onChoose) {
  const selected = questions.filter((question) => question.is_optional === isOptional);
  return selected.map((question) => createQuestion(question, onChoose));
}

function createSampleTable({ columns, rows, questions }, onChoose) {
  const getCellAttributes = (index) => ({
    "data-role": columns[index].role,
    class: questions.some(({ column }) => column === index) && "questioned",
  });
  const createHeaderCell = ({ name, choices }, index) =>
    createElement(
      "th",
      getCellAttributes(index),
      createElement("div", {}, name),
      createMenu(`Column ${name}`, choices, onChoose),
    );
  const hasOmissions = rows.some((row) => row.omission_reason);
  const createRow = ({ row, cells, omission_reason: reason }) =>
    createElement(
      "tr",
      { class: reason && "omitted" },
      createElement("td", { class: "row-number" }, row),
      columns.map((_, index) => createElement("td", getCellAttributes(index), cells[index])),
      hasOmissions && createElement("td", { class: "omission", title: reason }, reason),
    );
  const header = createElement(
    "tr",
    {},
    createElement("th", {}, "Row"),
    columns.map(createHeaderCell),
    hasOmissions && createElement("th", { class: "omission" }, "Left out"),
  );
  return createElement(
    "div",
    { class: "sample", tabindex: 0, role: "group", "aria-label": "Rows of the file" },
    createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, rows.map(createRow))),
  );
}

function createSettings(settings, onChoose) {
  const createField = ({ label, choices }) => createElement("label", {}, label, createMenu(label, choices, onChoose));
  return settings.length > 0 && createElement("div", { class: "options" }, settings.map(createField));
}

function createOmittedRows({ omitted_row_count: count, omitted_rows: rows }) {
  if (rows.length === 0) return null;
  const summary = createElement("summary", {}, `${formatCount(count, "row")} left out`);
  return createElement("details", {}, summary, createSkippedRowTable(rows));
}

/** Return null for a file that has nothing to choose. A saved layout without questions starts collapsed. */
export function createColumnEditor(layout, onChoose) {
  const { sheets, columns, settings } = layout;
  if (columns.length + settings.length === 0 && sheets.length < 2) return null;
  const isSettled = layout.source === "saved" && layout.questions.length === 0;
  const title = isSettled ? "The columns are read as you confirmed before" : "Check what each column holds";
  return createElement(
    "details",
    { class: "step", open: !isSettled },
    createElement("summary", {}, title),
    sheets.length > 1 && createSettings([{ label: "Worksheet", choices: sheets }], onChoose),
    columns.length > 0 && [
      createNote("Some rows of your file. If a menu is wrong, change it."),
      createSampleTable(layout, onChoose),
    ],
    createSettings(settings, onChoose),
    createOmittedRows(layout),
  );
}
