// One lane's statistic and the member's own cost over the latest periods of a topic.

import { requestJson } from "./api.js";
import { createChart } from "./chart.js";
import { createElement, createNote, formatIdentifier, replaceChildren } from "./dom.js";

function describeFigure({ isInCatalog, value, margin }, formatCost) {
  if (value == null) return isInCatalog ? "not published" : "not in the catalog";
  return formatCost(value) + (margin > 0 ? ` ± ${formatCost(margin)}` : "");
}

/** The period of `session` is selected at first. */
export async function createLaneHistory(session, lane, statistic, formatCost) {
  const history = await requestJson("/history", { query: { topic: session.topic, lane, statistic } });
  const points = history.periods.map(({ period }) => {
    const row = history.lanes.find((candidate) => candidate.period === period);
    return {
      period,
      isInCatalog: row !== undefined,
      value: row?.benchmark,
      margin: row?.margin,
      ownCost: row?.own_cost,
    };
  });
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
  return [createChart(points, sessionIndex < 0 ? points.length - 1 : sessionIndex, showPoint), legend];
}
