// The cards of a finished session: summary, the lanes with their bounds and the member's own costs.

import { downloadFile, getOwnLanes, getResult } from "./api.js";
import {
  createActionButton,
  createAsyncContainer,
  createCard,
  createElement,
  createNumberFormatter,
  createToolbar,
  formatCount,
  formatIdentifier,
  formatInteger,
  formatPercent,
} from "./dom.js";
import { createEvidenceCard } from "./evidence.js";
import { createLaneHistory } from "./history.js";
import { PagedTable } from "./table.js";

const FULL_BAR_DEVIATION = 0.4;

/** Return the result's lane fields that hold a statistic of `spec`. */
function listStatistics(spec) {
  const fields = spec.statistics.flatMap((name) =>
    name === "quartiles" ? ["first_quartile", "third_quartile"] : name,
  );
  return spec.objective ? ["price", ...fields] : fields;
}

function buildRows(result, ownCosts, statistic) {
  const prefix = statistic === "mean" ? "" : `${statistic}_`;
  return result.lanes.map((lane) => {
    const value = lane[statistic];
    const ownCost = ownCosts.get(lane.lane);
    return {
      lane: lane.lane,
      searchText: lane.lane.toLowerCase(),
      count: lane.count,
      value,
      tolerance: lane[`${prefix}tolerance`],
      influence: lane[`${prefix}influence`],
      lower: lane[`${prefix}lower`],
      upper: lane[`${prefix}upper`],
      ownCost,
      deviation: value && ownCost != null ? (ownCost - value) / Math.abs(value) : null,
    };
  });
}

function createDeviationBar(deviation) {
  if (deviation === null) return "–";
  const bar = createElement("i", { class: deviation > 0 ? "above" : "below" });
  bar.style.width = `${50 * Math.min(1, Math.abs(deviation) / FULL_BAR_DEVIATION)}%`;
  return [formatPercent(deviation), createElement("span", { class: "deviation-bar" }, bar)];
}

function createColumns(statistic, hasTolerance, formatCost, selectLane) {
  const createLaneButton = (lane) =>
    createElement("button", { class: "link", onclick: () => selectLane(lane) }, lane);
  const formatValue = (value) =>
    value === null ? createElement("span", { class: "muted" }, "withheld") : formatCost(value);
  const createCostColumn = (title, key, description) => ({ title, key, description, format: formatCost });
  return [
    { title: "Lane", key: "lane", isText: true, format: createLaneButton },
    { title: "Members", key: "count", format: formatInteger },
    { title: formatIdentifier(statistic), key: "value", format: formatValue },
    hasTolerance && createCostColumn("Tolerance", "tolerance", "The largest numerical error"),
    createCostColumn("Influence", "influence", "The most that one member can have moved the figure"),
    createCostColumn(
      "Lower",
      "lower",
      "The honest members' figure is at least this, with the most liars tolerated",
    ),
    createCostColumn(
      "Upper",
      "upper",
      "The honest members' figure is at most this, with the most liars tolerated",
    ),
    createCostColumn("Your cost", "ownCost"),
    { title: "Difference", key: "deviation", format: createDeviationBar },
  ].filter(Boolean);
}

function computeMedian(values) {
  const sorted = Float64Array.from(values).sort();
  return sorted.length === 0 ? null : (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

function createSummary(result, rows, statistic, memberName) {
  const createTile = (label, value, detail) =>
    createElement(
      "div",
      { class: "card tile" },
      label,
      createElement("b", {}, value),
      createElement("small", {}, detail),
    );
  const countRows = (key) => formatInteger(rows.filter((row) => row[key] != null).length);
  const deviations = rows.map((row) => row.deviation).filter((deviation) => deviation !== null);
  const ownStatus = result.counted.includes(memberName)
    ? "counted"
    : `not counted: ${result.excluded[memberName]}`;
  return [
    createTile(
      "Members counted",
      formatInteger(result.counted.length),
      `${Object.keys(result.excluded).length} excluded`,
    ),
    createTile(
      "Lanes published",
      countRows("value"),
      `of ${formatInteger(rows.length)}; thin lanes are withheld`,
    ),
    createTile("Your lanes", countRows("ownCost"), ownStatus),
    createTile(
      `Your costs against the ${statistic.replaceAll("_", " ")}`,
      formatPercent(computeMedian(deviations)),
      `median difference over ${formatCount(deviations.length, "lane")}`,
    ),
  ];
}

export async function createResultCards(session, spec, getState) {
  const [result, ownLanes] = await Promise.all([getResult(session), getOwnLanes(session)]);
  const ownCosts = new Map(ownLanes.map(({ lane, cost }) => [lane, cost]));
  const formatCost = createNumberFormatter(spec.decimals);
  const statistics = listStatistics(spec).map((name) =>
    createElement("option", { value: name }, formatIdentifier(name)),
  );
  const statisticSelect = createElement(
    "select",
    { "aria-label": "Statistic", onchange: showStatistic },
    statistics,
  );
  const searchInput = createElement("input", {
    type: "search",
    placeholder: "Search lanes",
    oninput: applyFilters,
  });
  const ownLanesCheckbox = createElement("input", { type: "checkbox", onchange: applyFilters });
  const summary = createElement("div", { class: "tiles" });
  const [tableContainer, historyContainer, output] = Array.from({ length: 3 }, () => createElement("div"));
  let rows, table;
  let selectedLane = (ownLanes[0] ?? result.lanes[0]).lane;

  function applyFilters() {
    const text = searchInput.value.trim().toLowerCase();
    const includesAllLanes = !ownLanesCheckbox.checked;
    table.setRows(
      rows.filter((row) => row.searchText.includes(text) && (includesAllLanes || row.ownCost != null)),
    );
  }

  function selectLane(lane) {
    selectedLane = lane;
    const history = createAsyncContainer(() =>
      createLaneHistory(session.topic, lane, statisticSelect.value, formatCost),
    );
    historyContainer.replaceChildren(createCard(`History of ${lane}`, history));
  }

  function revealLane(lane) {
    selectLane(lane);
    historyContainer.scrollIntoView({ block: "nearest" });
  }

  function showStatistic() {
    const statistic = statisticSelect.value;
    rows = buildRows(result, ownCosts, statistic);
    table = new PagedTable(
      createColumns(statistic, rows[0].tolerance !== undefined, formatCost, revealLane),
      [],
    );
    tableContainer.replaceChildren(table.element);
    summary.replaceChildren(...createSummary(result, rows, statistic, getState().node.name));
    applyFilters();
    selectLane(selectedLane);
  }

  showStatistic();
  const createExportButton = (format) =>
    createActionButton(format, output, () => downloadFile(session, "result", format, { format }), {
      "aria-label": `Download ${format}`,
    });
  const toolbar = createToolbar(
    searchInput,
    statistics.length > 1 && statisticSelect,
    createElement("label", { class: "spacer" }, ownLanesCheckbox, " Only my lanes"),
    createElement("span", { class: "muted" }, "Download"),
    ["xlsx", "csv", "json"].map(createExportButton),
  );
  const sidebar = createElement(
    "div",
    { class: "stack" },
    historyContainer,
    createEvidenceCard(session, result.excluded),
  );
  return [
    summary,
    createElement("div", { class: "columns" }, createCard("Lanes", toolbar, output, tableContainer), sidebar),
  ];
}
