// One lane's statistic and the member's own cost over the periods of a topic.

import { getImmutableJson, requestJson } from "./api.js";
import { createChart } from "./chart.js";
import { createElement, createNote, createNumberFormatter, formatIdentifier, replaceChildren } from "./dom.js";

function describeFigure({ isInCatalog, value, margin }, formatCost) {
  if (value == null) return isInCatalog ? "not published" : "not in the catalog";
  return formatCost(value) + (margin > 0 ? ` ± ${formatCost(margin)}` : "");
}

/** Return the latest periods if they include `session`, and otherwise those that end with it. */
async function requestHistory(session, lane, statistic) {
  const query = { topic: session.topic, lane, statistic };
  try {
    const history = await requestJson("/history", { query });
    if (history.periods.some(({ id }) => id === session.id)) return history;
  } catch (error) {
    if (error.status !== 400) throw error; // The latest periods lack `statistic`.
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
  const formatCost = createNumberFormatter(decimals);
  const history = await requestHistory(session, lane, statistic);
  async function createPoint({ id, period }) {
    const row = history.lanes.find((candidate) => candidate.period === period);
    const figures = await readFigures(id, row, statistic, decimals);
    return { period, isInCatalog: row !== undefined, ownCost: row?.own_cost, ...figures };
  }
  const points = await Promise.all(history.periods.map(createPoint));
  if (points.every(({ value, ownCost }) => value == null && ownCost == null))
    return createNote("The lane was withheld in every period.");
  const legend = createElement("div", { class: "legend", "aria-live": "polite" });
  const showPoint = (point) =>
    replaceChildren(
      legend,
      createElement("b", {}, point.period),
      createElement(
        "span",
        { "data-series": "value" },
        `${formatIdentifier(statistic)} ${describeFigure(point, formatCost)}`,
      ),
      createElement("span", { "data-series": "ownCost" }, `Your cost ${formatCost(point.ownCost)}`),
    );
  const sessionIndex = history.periods.findIndex(({ id }) => id === session.id);
  return [createChart(points, sessionIndex, showPoint), legend];
}
