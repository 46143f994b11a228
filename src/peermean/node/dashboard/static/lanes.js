// The card with a result's lanes: filters, the comparison with the own costs, the bounds and the downloads.

import { downloadFile, downloadHistory } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createNumberFormatter,
  createToolbar,
  formatIdentifier,
  formatInteger,
  formatPercent,
} from "./dom.js";
import { PagedTable } from "./table.js";

const FULL_BAR_PERCENT = 40;
const MAX_FILTER_CHOICES = 60;
const BOUND_DESCRIPTIONS = {
  tolerance: "The largest numerical error",
  influence: "The most that one member can have moved the figure",
  lower: "The honest members' figure is at least this: a worst case, with the most liars tolerated",
  upper: "The honest members' figure is at most this: a worst case, with the most liars tolerated",
};

function buildRows(result, { statistic, lanes }) {
  const prefix = statistic === "mean" ? "" : `${statistic}_`;
  return lanes.map((lane, index) => {
    const row = { attributes: {}, ...lane, benchmark: result.lanes[index][statistic] };
    for (const name of Object.keys(BOUND_DESCRIPTIONS)) row[name] = result.lanes[index][prefix + name];
    row.searchText = [row.lane, ...Object.values(row.attributes)].join("\n").toLowerCase();
    return row;
  });
}

function createDifferenceBar(percent) {
  if (percent == null) return "–";
  const bar = createElement("i", { class: percent > 0 ? "above" : "below" });
  bar.style.width = `${50 * Math.min(1, Math.abs(percent) / FULL_BAR_PERCENT)}%`;
  return [formatPercent(percent), createElement("span", { class: "deviation-bar optional" }, bar)];
}

function describeAttributes(attributes) {
  const describe = ([name, value]) =>
    typeof value === "number" ? `${value.toLocaleString()} ${name}` : value;
  return Object.entries(attributes).map(describe).join(" · ");
}

function createColumns(comparison, firstRow, showsBounds, decimals, selectLane) {
  const format = createNumberFormatter(decimals);
  const formatLane = (lane, { attributes }) => [
    createElement("button", { class: "link", onclick: () => selectLane(lane) }, lane),
    createElement("small", {}, describeAttributes(attributes)),
  ];
  const formatBenchmark = (value) =>
    value == null ? createElement("span", { class: "muted" }, "withheld") : format(value);
  const previousPeriod = comparison.periods[0].previous_period;
  const formatRate = createNumberFormatter(Math.max(2, decimals));
  const boundColumns = Object.entries(BOUND_DESCRIPTIONS)
    .filter(([key]) => firstRow[key] !== undefined)
    .map(([key, description]) => ({ title: formatIdentifier(key), key, description, format }));
  const comparisonColumns = [
    comparison.per && {
      title: `Per ${comparison.per.replace(/s$/, "")}`,
      key: "benchmark_per_unit",
      isOptional: true,
      format: formatRate,
    },
    previousPeriod && {
      title: "Change",
      key: "change_percent",
      description: `Since ${previousPeriod}`,
      isOptional: true,
      format: formatPercent,
    },
    { title: "Your cost", key: "own_cost", format },
    { title: "Difference", key: "difference_percent", format: createDifferenceBar },
  ];
  return [
    { title: "Lane", key: "lane", isText: true, format: formatLane },
    { title: "Members", key: "count", isOptional: true, format: formatInteger },
    { title: formatIdentifier(comparison.statistic), key: "benchmark", format: formatBenchmark },
    ...(showsBounds ? boundColumns : comparisonColumns.filter(Boolean)),
  ];
}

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

function createDownloads(session, getStatistic) {
  const output = createElement("div");
  const createButton = (label, name, download) =>
    createActionButton(label, output, download, { "aria-label": `Download ${name}` });
  const createResultButton = (format) =>
    createButton(format, format, () => downloadFile(session, "result", format, { format }));
  const getQuery = () => ({ format: "xlsx", statistic: getStatistic() });
  return [
    createToolbar(
      createElement("span", { class: "muted" }, "Result, without your costs"),
      ["xlsx", "csv", "json"].map(createResultButton),
    ),
    createToolbar(
      createElement("span", { class: "muted" }, "Confidential, with your costs"),
      createButton("This period", "comparison", () =>
        downloadFile(session, "comparison", "xlsx", getQuery()),
      ),
      createButton("Last 12 periods", "history", () => downloadHistory(session.topic, getQuery())),
    ),
    output,
  ];
}

/** Return the element, and a function that shows the comparison of one statistic. */
export function createLanesCard(session, spec, result, statisticSelect, selectLane) {
  const searchInput = createElement("input", {
    type: "search",
    placeholder: "Search lanes",
    oninput: applyFilters,
  });
  const ownLanesCheckbox = createElement("input", { type: "checkbox", onchange: applyFilters });
  const boundsCheckbox = createElement("input", { type: "checkbox", onchange: renderTable });
  const attributeFilters = createAttributeFilters(spec.lanes, applyFilters);
  const tableContainer = createElement("div");
  let comparison, rows, table;

  function applyFilters() {
    const text = searchInput.value.trim().toLowerCase();
    const activeFilters = attributeFilters.filter(({ value }) => value !== "");
    const isSelected = (row) =>
      row.searchText.includes(text) &&
      (!ownLanesCheckbox.checked || row.own_cost != null) &&
      activeFilters.every(({ name, value }) => row.attributes[name] === value);
    table.setRows(rows.filter(isSelected));
  }

  function renderTable() {
    const columns = createColumns(comparison, rows[0], boundsCheckbox.checked, spec.decimals, selectLane);
    table = new PagedTable(columns, [], 15, { hasSearch: false });
    tableContainer.replaceChildren(table.element);
    applyFilters();
  }

  function showComparison(newComparison) {
    comparison = newComparison;
    rows = buildRows(result, comparison);
    renderTable();
  }

  const toolbar = createToolbar(
    searchInput,
    statisticSelect.length > 1 && statisticSelect,
    attributeFilters,
    createElement("label", {}, ownLanesCheckbox, " Only my lanes"),
    createElement("label", {}, boundsCheckbox, " Show bounds"),
  );
  const downloads = createDownloads(session, () => comparison.statistic);
  return { element: createCard("Lanes", toolbar, tableContainer, downloads), showComparison };
}
