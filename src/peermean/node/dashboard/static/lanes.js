// The card with a result's lanes: the filters, the table and the downloads.

import { downloadFile, downloadHistory } from "./api.js";
import { createActionButton, createCard, createElement, createToolbar } from "./dom.js";
import { buildRows, createColumns } from "./lane-columns.js";
import { describeInexactMatches, searchRows } from "./search.js";
import { PagedTable } from "./table.js";

const MAX_FILTER_CHOICES = 60;

/** Return a menu for each text attribute that has few values. */
function createAttributeFilters(lanes, onchange) {
  const valuesByName = new Map();
  for (const [name, value] of lanes.flatMap(({ attributes = {} }) => Object.entries(attributes))) {
    if (typeof value === "string") valuesByName.set(name, (valuesByName.get(name) ?? new Set()).add(value));
  }
  return [...valuesByName]
    .filter(([, values]) => values.size > 1 && values.size <= MAX_FILTER_CHOICES)
    .map(([name, values]) =>
      createElement(
        "select",
        { name, "aria-label": `Filter by ${name}`, onchange },
        createElement("option", { value: "" }, `Any ${name}`),
        [...values].sort().map((value) => createElement("option", { value }, value)),
      ),
    );
}

/** `getQuery()` returns the parameters of the workbook for the table as it is shown. */
function createExportButton(session, getQuery, showsOwnCosts, output) {
  const title = showsOwnCosts && "Confidential: the workbook has your costs";
  const downloadWorkbook = () => downloadFile(session, "position", "xlsx", getQuery());
  return createActionButton("Export to Excel", output, downloadWorkbook, { class: "primary trailing", title });
}

function createDownloads(session, getQuery, showsOwnCosts) {
  const output = createElement("div");
  const createButton = (label, name, download) =>
    createActionButton(label, output, download, { "aria-label": `Download ${name}` });
  const createResultButton = (format) =>
    createButton(format, format, () => downloadFile(session, "result", format, { format }));
  const getReportQuery = () => ({ format: "xlsx", statistic: getQuery().statistic });
  const createCaption = (text) => createElement("span", { class: "muted caption" }, text);
  return [
    createElement(
      "details",
      {},
      createElement("summary", {}, "Downloads with every column"),
      createToolbar(createCaption("Result, without your costs"), ["xlsx", "csv", "json"].map(createResultButton)),
      createToolbar(
        createCaption(showsOwnCosts ? "Confidential, with your costs" : "With changes, without your costs"),
        createButton("This period", "comparison", () =>
          downloadFile(session, "comparison", "xlsx", getReportQuery()),
        ),
        createButton("Last 12 periods", "history", () => downloadHistory(session.topic, getReportQuery())),
      ),
    ),
    output,
  ];
}

/** Return the element, and a function that shows the comparison of one statistic. */
export function createLanesCard(session, spec, result, statisticSelect, selectLane, showsOwnCosts) {
  const searchInput = createElement("input", {
    type: "search",
    placeholder: "Search lanes",
    oninput: applyFilters,
  });
  const ownLanesCheckbox = createElement("input", { type: "checkbox", onchange: applyFilters });
  const boundsCheckbox = createElement("input", { type: "checkbox", name: "bounds", onchange: renderTable });
  const attributeFilters = createAttributeFilters(spec.lanes, applyFilters);
  const table = new PagedTable([], [], 15, { hasSearch: false });
  let comparison, rows;

  function applyFilters() {
    const activeFilters = attributeFilters.filter(({ value }) => value !== "");
    const isSelected = (row) =>
      (!ownLanesCheckbox.checked || row.own_cost != null) &&
      activeFilters.every(({ name, value }) => row.attributes[name] === value);
    const listTexts = ({ lane, attributes }) => [lane, ...Object.values(attributes)];
    const matches = searchRows(rows, searchInput.value, listTexts).filter(isSelected);
    table.setRows(matches, describeInexactMatches(matches, searchInput.value));
  }

  function renderTable() {
    table.setColumns(createColumns(spec, comparison, rows, boundsCheckbox.checked, selectLane));
    applyFilters();
  }

  function showComparison(newComparison) {
    comparison = newComparison;
    rows = buildRows(spec, result, comparison);
    renderTable();
  }

  const getQuery = () => ({ statistic: comparison.statistic, bounds: boundsCheckbox.checked });
  const output = createElement("div");
  const toolbar = createToolbar(
    searchInput,
    statisticSelect.length > 1 && statisticSelect,
    attributeFilters,
    showsOwnCosts && createElement("label", {}, ownLanesCheckbox, " Only my lanes"),
    createElement("label", {}, boundsCheckbox, " Show bounds"),
    createExportButton(session, getQuery, showsOwnCosts, output),
  );
  const downloads = createDownloads(session, getQuery, showsOwnCosts);
  return { element: createCard("Lanes", toolbar, output, table.element, downloads), showComparison };
}
