// The card that says what an open session needs and publishes, and lists its lanes.

import {
  createCard,
  createDefinitionList,
  createElement,
  createNumberFormatter,
  formatCount,
  formatTime,
} from "./dom.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 10;
const listFormat = new Intl.ListFormat("en");

/**
 * Return the result's lane fields that hold a statistic of `spec`, the requested ones first. A protected session
 * also publishes the mean, and one with quartiles the median. The lanes of an earlier result may lack those.
 */
export function listStatistics(spec, resultLanes) {
  const fields = spec.statistics.flatMap((name) =>
    name === "quartiles" ? ["first_quartile", "third_quartile"] : name,
  );
  const implied = [spec.mode === "protected" && "mean", spec.statistics.includes("quartiles") && "median"];
  const isPublished = (name) => name && (resultLanes?.some((lane) => lane[name] != null) ?? true);
  return [...new Set([...(spec.objective ? ["price"] : []), ...fields, ...implied.filter(isPublished)])];
}

export function listAttributeNames(lanes) {
  return [...new Set(lanes.flatMap(({ attributes = {} }) => Object.keys(attributes)))];
}

/** Return the columns for the attributes of `lanes`. A row has the attribute NAME under `attribute:NAME`. */
function createAttributeColumns(lanes) {
  return listAttributeNames(lanes).map((name) => ({
    title: name,
    key: `attribute:${name}`,
    isText: lanes.some(({ attributes }) => typeof attributes?.[name] === "string"),
  }));
}

function createCatalogTable(spec) {
  const format = createNumberFormatter(spec.decimals);
  const columns = [
    { title: "Lane", key: "lane", isText: true },
    ...createAttributeColumns(spec.lanes),
    { title: "Lowest cost", key: "min", format },
    { title: "Highest cost", key: "max", format },
  ];
  const formatOptional = (price) => (price === undefined ? "" : format(price));
  if (spec.lanes.some((lane) => "default_price" in lane))
    columns.push({ title: "Default price", key: "default_price", format: formatOptional });
  const rows = spec.lanes.map(({ attributes = {}, ...lane }) => ({
    ...lane,
    ...Object.fromEntries(Object.entries(attributes).map(([name, value]) => [`attribute:${name}`, value])),
  }));
  return new PagedTable(columns, rows, PAGE_SIZE).element;
}

function describeInput({ objective, statistics, decimals, max_volume }) {
  if (objective?.type === "curve") return "A cost curve for each lane that you serve: rows of lane, price and cost.";
  if (objective?.type === "profit")
    return "Your lanes as rows of lane, cost, volume, price and elasticity, and any rows capacity and balance.";
  const isWeighted = max_volume > 1 && (objective || statistics.includes("weighted_mean"));
  const volume = isWeighted ? ` and your volume (1 to ${max_volume.toLocaleString()})` : "";
  return `Your cost (at most ${formatCount(decimals, "decimal")})${volume} on each lane that you serve.`;
}

export function formatStatistics(spec) {
  const names = listStatistics(spec).map((name) => (name === "price" ? "joint price" : name.replaceAll("_", " ")));
  return listFormat.format(names);
}

function describeOutput(spec) {
  return (
    `The ${formatStatistics(spec)} of each lane, its number of members, and who was counted. ` +
    "A lane with too few members is withheld."
  );
}

function describeProtection({ mode, noise }) {
  const text =
    mode === "exact"
      ? "Exact figures. Comparing two results over unchanged costs can reveal yours."
      : "Extreme costs are limited and each member adds secret noise, so figures are estimates.";
  return noise
    ? `${text} Each member adds noise of up to ${+(100 * noise).toPrecision(6)}% of a lane's range.`
    : text;
}

function describePrices({ type, below_cost_penalty: penalty = 1, max_slope: maxSlope, constraints = [] }) {
  if (type === "profit")
    return "They maximize the summed profit. Further passes are answered automatically, each from your exposure budget.";
  const parameter = type === "curve" ? `Max slope ${maxSlope}.` : `Below cost penalty ${penalty}.`;
  if (constraints.length === 0) return parameter;
  return `${parameter} Subject to ${formatCount(constraints.length, "constraint")} of the organizer.`;
}

export function createCatalogCard(spec) {
  const facts = {
    Needs: describeInput(spec),
    ...(spec.currency && { Currency: spec.currency }),
    ...(spec.cost_includes && { "Costs include": spec.cost_includes }),
    Publishes: describeOutput(spec),
    Protection: describeProtection(spec),
    ...(spec.objective && { Prices: describePrices(spec.objective) }),
    Closes: spec.closes_at ? formatTime(spec.closes_at) : "When the organizer closes it.",
    ...(spec.grace_seconds > 0 && {
      Grace: `The close waits up to ${Math.min(spec.grace_seconds, 20)} s for pending submissions.`,
    }),
  };
  const summary = createElement("summary", {}, `Ranges of ${formatCount(spec.lanes.length, "lane")}`);
  const details = createElement("details", {}, summary);
  details.addEventListener("toggle", () => details.append(createCatalogTable(spec)), { once: true });
  return createCard("About this session", createDefinitionList(Object.entries(facts)), details);
}
