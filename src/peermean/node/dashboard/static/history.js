// The periods of a topic: one lane's market and own cost, and the member's position on all its lanes.

import { getImmutableJson, requestJson } from "./api.js";
import { createChart } from "./chart.js";
import {
  computeMedian,
  createCostFormatter,
  createElement,
  createNote,
  formatCount,
  formatPercent,
  replaceChildren,
} from "./dom.js";
import { createDeviationBar, formatBenchmarkName } from "./lane-columns.js";
import { SESSION_ROUTE } from "./routes.js";

const MIN_FULL_BAR_PERCENT = 10;
const MAX_PERIOD_COUNT = 12;
const MAX_HISTORY_ROW_COUNT = 100_000; // A member with many lanes gets fewer periods.

function describeFigure({ isInCatalog, value }, formatCost) {
  if (value == null) return isInCatalog ? "not published" : "not in the catalog";
  return formatCost(value);
}

/** Return the latest periods if they include `session`, and otherwise those that end with it. */
async function requestHistory(session, parameters) {
  const query = { topic: session.topic, ...parameters };
  try {
    const history = await requestJson("/history", { query });
    if (history.periods.some(({ id }) => id === session.id)) return history;
  } catch (error) {
    if (error.status !== 400) throw error; // The latest periods lack the statistic.
  }
  return requestJson("/history", { query: { ...query, last_session: session.id } });
}

/** A report's figures are rounded. Rounding one again can differ from the result's table only at a tie. */
async function readFigures(sessionId, row, statistic, decimals) {
  const isTie = (figure) => figure != null && Math.abs((Math.abs(figure * 10 ** decimals) % 1) - 0.5) < 0.005;
  if (!isTie(row?.benchmark) && !isTie(row?.margin)) return { value: row?.benchmark, margin: row?.margin };
  const { lanes } = await getImmutableJson(`/sessions/${sessionId}/result`);
  const figures = lanes.find(({ lane }) => lane === row.lane);
  const margin = figures[statistic === "mean" ? "margin" : `${statistic}_margin`];
  return { value: figures[statistic], margin: row.margin && margin };
}

/** The period of `session` is selected at first. */
export async function createLaneHistory(session, lane, statistic, decimals) {
  const history = await requestHistory(session, { lane, statistic });
  async function createPoint({ id, period, currency }) {
    const row = history.lanes.find((candidate) => candidate.period === period);
    const figures = await readFigures(id, row, statistic, decimals);
    return { period, currency, isInCatalog: row !== undefined, ownCost: row?.own_cost, ...figures };
  }
  const points = await Promise.all(history.periods.map(createPoint));
  if (points.every(({ value, ownCost }) => value == null && ownCost == null))
    return createNote("The lane was withheld in every period.");
  const legend = createElement("div", { class: "legend", "aria-live": "polite" });
  function showPoint(point) {
    const formatCost = createCostFormatter({ decimals, currency: point.currency });
    const createEntry = (series, text) => createElement("span", { "data-series": series }, text);
    const subject = statistic === "price" ? "optimum" : "mean";
    replaceChildren(
      legend,
      createElement("b", {}, point.period),
      createEntry("value", `${formatBenchmarkName(statistic)} ${describeFigure(point, formatCost)}`),
      createEntry("ownCost", `Your cost ${formatCost(point.ownCost)}`),
      point.margin > 0 && createEntry("margin", `Contributors' true ${subject}: ± ${formatCost(point.margin)}`),
    );
  }
  const sessionIndex = history.periods.findIndex(({ id }) => id === session.id);
  return [createChart(points, sessionIndex, showPoint), legend];
}

/** Return the median difference of the own lanes in each period, the newest first. */
export async function createPositionHistory(session, statistic, ownLaneCount) {
  const periodCount = Math.min(MAX_PERIOD_COUNT, Math.ceil(MAX_HISTORY_ROW_COUNT / ownLaneCount));
  const { periods, lanes } = await requestHistory(session, { own_lanes: true, statistic, periods: periodCount });
  const rows = periods.map(({ id, period }) => {
    const percents = lanes.flatMap((lane) => (lane.period === period ? (lane.difference_percent ?? []) : []));
    return { id, period, laneCount: percents.length, percent: computeMedian(percents) };
  });
  const fullPercent = Math.max(MIN_FULL_BAR_PERCENT, ...rows.map(({ percent }) => Math.abs(percent)));
  const createRow = ({ id, period, laneCount, percent }) =>
    createElement(
      "tr",
      { "aria-current": id === session.id && "true" },
      createElement("td", { class: "text" }, createElement("a", { href: SESSION_ROUTE + id }, period)),
      createElement("td", { class: "number muted" }, formatCount(laneCount, "lane")),
      createElement("td", {}, createDeviationBar(percent, fullPercent)),
      createElement("td", { class: "number" }, formatPercent(percent)),
    );
  return [
    createElement("table", { class: "position" }, createElement("tbody", {}, rows.reverse().map(createRow))),
    createElement("small", {}, "How far your typical lane was above (+) or below (−) the market."),
  ];
}
