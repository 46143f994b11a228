// The cards of a finished session: summary, lanes, one lane's history and the evidence.

import { getImmutableJson, requestJson } from "./api.js";
import { listStatistics } from "./catalog.js";
import {
  createAsyncContainer,
  createCard,
  createElement,
  createMessage,
  formatCount,
  formatIdentifier,
  formatInteger,
  formatPercent,
} from "./dom.js";
import { createEvidenceCard } from "./evidence.js";
import { createParticipationGuidance } from "./guidance.js";
import { createLaneHistory } from "./history.js";
import { createLanesCard } from "./lanes.js";
import { createAppliedLimitsCard } from "./limits.js";

function computeMedian(values) {
  const sorted = Float64Array.from(values).sort();
  return sorted.length === 0 ? null : (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

function createTile(label, value, detail) {
  return createElement(
    "div",
    { class: "card tile" },
    label,
    createElement("b", {}, value),
    createElement("small", {}, detail),
  );
}

function createSummary(result, { statistic, periods, lanes }, isCounted) {
  const listValues = (key) => lanes.map((lane) => lane[key]).filter((value) => value != null);
  const createMedianTile = (label, key) => {
    const values = listValues(key);
    return createTile(
      label,
      formatPercent(computeMedian(values)),
      `median of ${formatCount(values.length, "lane")}`,
    );
  };
  const ownLaneCount = listValues("own_cost").length;
  const previousPeriod = periods[0].previous_period;
  return [
    createTile(
      "Members counted",
      formatInteger(result.counted.length),
      `${Object.keys(result.excluded).length} excluded`,
    ),
    createTile(
      "Lanes published",
      formatInteger(listValues("benchmark").length),
      `of ${formatInteger(lanes.length)}`,
    ),
    previousPeriod && createMedianTile(`Change since ${previousPeriod}`, "change_percent"),
    ownLaneCount > 0 &&
      createTile("Your lanes", formatInteger(ownLaneCount), isCounted ? "counted" : "not counted"),
    ownLaneCount > 0 &&
      createMedianTile(`You against the ${statistic.replaceAll("_", " ")}`, "difference_percent"),
  ].filter(Boolean);
}

export async function createResultCards(session, spec, { name: memberName, canSubmit }) {
  const getComparison = (statistic) =>
    requestJson(`/sessions/${session.id}/comparison`, { query: { statistic } });
  const [result, firstComparison] = await Promise.all([
    getImmutableJson(`/sessions/${session.id}/result`),
    getComparison(listStatistics(spec)[0]),
  ]);
  const statistics = listStatistics(spec, result.lanes);
  const statisticSelect = createElement(
    "select",
    { "aria-label": "Statistic", onchange: changeStatistic },
    statistics.map((name) => createElement("option", { value: name }, formatIdentifier(name))),
  );
  const summary = createElement("div", { class: "tiles" });
  const [historyContainer, output] = [createElement("div"), createElement("div")];
  const lanesCard = createLanesCard(session, spec, result, statisticSelect, revealLane, canSubmit);
  const ownLanes = firstComparison.lanes.filter((lane) => lane.own_cost != null);
  let selectedLane = (ownLanes.find((lane) => lane.benchmark != null) ?? ownLanes[0] ?? result.lanes[0]).lane;
  let shownStatistic;

  function showHistory(onLoad) {
    const [lane, statistic] = [selectedLane, shownStatistic];
    const history = createAsyncContainer(
      () => createLaneHistory(session, lane, statistic, spec.decimals),
      onLoad,
    );
    historyContainer.replaceChildren(createCard(`History of ${lane}`, history));
  }

  function revealLane(lane) {
    selectedLane = lane;
    showHistory(() => historyContainer.scrollIntoView({ block: "nearest" }));
  }

  function showComparison(comparison) {
    shownStatistic = comparison.statistic;
    summary.replaceChildren(...createSummary(result, comparison, result.counted.includes(memberName)));
    lanesCard.showComparison(comparison);
    showHistory();
  }

  async function changeStatistic() {
    output.replaceChildren();
    try {
      const comparison = await getComparison(statisticSelect.value);
      if (comparison.statistic === statisticSelect.value) showComparison(comparison);
    } catch (error) {
      statisticSelect.value = shownStatistic;
      output.replaceChildren(createMessage("error", error.message));
    }
  }

  showComparison(firstComparison);
  const { notes } = firstComparison.periods[0];
  const sidebar = createElement(
    "div",
    { class: "stack" },
    historyContainer,
    createEvidenceCard(session, result.excluded),
  );
  return [
    createParticipationGuidance(result, memberName, ownLanes.length > 0 || !canSubmit),
    notes.length > 0 && createMessage("info", notes.join(" ")),
    output,
    summary,
    createElement("div", { class: "columns" }, lanesCard.element, sidebar),
    result.protections?.has_bands &&
      result.counted.includes(memberName) &&
      createAppliedLimitsCard(session, spec),
  ];
}
