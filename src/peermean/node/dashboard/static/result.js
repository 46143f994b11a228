// The cards of a finished session: summary, lanes, one lane's history and the evidence.

import { getImmutableJson, requestJson } from "./api.js";
import { listStatistics } from "./catalog.js";
import {
  computeMedian,
  createAsyncContainer,
  createCard,
  createElement,
  createMessage,
  formatCount,
  formatIdentifier,
  formatInteger,
  formatPercent,
  replaceChildren,
} from "./dom.js";
import { createEvidenceCard } from "./evidence.js";
import { createParticipationGuidance } from "./guidance.js";
import { createLaneHistory, createPositionHistory } from "./history.js";
import { formatBenchmarkName } from "./lane-columns.js";
import { createLanesCard } from "./lanes.js";
import { createAppliedLimitsCard } from "./limits.js";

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
  const createMedianTile = (label, values) =>
    createTile(label, formatPercent(computeMedian(values)), `median of ${formatCount(values.length, "lane")}`);
  const [ownLaneCount, differences] = [listValues("own_cost").length, listValues("difference_percent")];
  const countLanes = (isSelected) => formatInteger(differences.filter(isSelected).length);
  const distribution = `${countLanes((value) => value > 0)} above, ${countLanes((value) => value < 0)} below`;
  const previousPeriod = periods[0].previous_period;
  return [
    ownLaneCount > 0 && [
      createMedianTile(`You against the ${formatBenchmarkName(statistic).toLowerCase()}`, differences),
      createTile("Your lanes", formatInteger(ownLaneCount), isCounted ? distribution : "not counted"),
    ],
    previousPeriod && createMedianTile(`Change since ${previousPeriod}`, listValues("change_percent")),
    createTile("Lanes published", formatInteger(listValues("benchmark").length), `of ${formatInteger(lanes.length)}`),
    createTile(
      "Members counted",
      formatInteger(result.counted.length),
      `${Object.keys(result.excluded).length} excluded`,
    ),
  ];
}

function describeCosts({ currency, cost_includes: costIncludes }) {
  const parts = [currency && `All costs are in ${currency}.`, costIncludes && `They include: ${costIncludes}`];
  return parts.filter(Boolean).join(" ");
}

export async function createResultCards(session, spec, { name: memberName, canSubmit }) {
  const getComparison = (statistic) => requestJson(`/sessions/${session.id}/comparison`, { query: { statistic } });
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
  const [historyContainer, positionContainer, output] = Array.from({ length: 3 }, () => createElement("div"));
  const lanesCard = createLanesCard(session, spec, result, statisticSelect, revealLane, canSubmit);
  const ownLanes = firstComparison.lanes.filter((lane) => lane.own_cost != null);
  let selectedLane = (ownLanes.find((lane) => lane.benchmark != null) ?? ownLanes[0] ?? result.lanes[0]).lane;
  let shownStatistic;

  function showHistory(onLoad) {
    const [lane, statistic] = [selectedLane, shownStatistic];
    const history = createAsyncContainer(() => createLaneHistory(session, lane, statistic, spec.decimals), onLoad);
    historyContainer.replaceChildren(createCard(`History of ${lane}`, history));
  }

  function revealLane(lane) {
    selectedLane = lane;
    showHistory(() => historyContainer.scrollIntoView({ block: "nearest" }));
  }

  function showComparison(comparison) {
    shownStatistic = comparison.statistic;
    replaceChildren(summary, createSummary(result, comparison, result.counted.includes(memberName)));
    lanesCard.showComparison(comparison);
    showHistory();
    if (ownLanes.length === 0) return;
    const position = createAsyncContainer(() =>
      createPositionHistory(session, comparison.statistic, ownLanes.length),
    );
    positionContainer.replaceChildren(createCard("Your position", position));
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
  const notes = [describeCosts(spec), ...firstComparison.periods[0].notes].filter(Boolean);
  const sidebar = createElement("div", { class: "stack" }, historyContainer, positionContainer);
  return [
    createParticipationGuidance(result, memberName, ownLanes.length > 0 || !canSubmit),
    output,
    summary,
    createElement("div", { class: "columns" }, lanesCard.element, sidebar),
    notes.length > 0 && createMessage("info", notes.join("\n")),
    result.protections?.has_bands && result.counted.includes(memberName) && createAppliedLimitsCard(session, spec),
    createEvidenceCard(session, result.excluded),
  ];
}
