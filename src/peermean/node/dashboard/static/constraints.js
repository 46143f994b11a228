// The card that lists the organizer's constraints and couplings of a session's prices.

import { createCard, createElement, createNote, formatCount } from "./dom.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 10;
const MAX_PREVIEW_LENGTH = 160;
const numberFormat = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 15 });

function formatSum(terms) {
  const formatTerm = ([lane, coefficient]) => {
    const factor = Math.abs(coefficient) === 1 ? "" : `${numberFormat.format(Math.abs(coefficient))} × `;
    return `${coefficient < 0 ? "−" : "+"} ${factor}${lane}`;
  };
  return Object.entries(terms).map(formatTerm).join(" ").replace(/^\+ /, "");
}

function formatLimits({ min, max }) {
  if (min === max) return `equals ${numberFormat.format(min)}`;
  const limits = Object.entries({ "at least": min, "at most": max }).filter(([, value]) => value != null);
  return limits.map(([label, value]) => `${label} ${numberFormat.format(value)}`).join(" and ");
}

/** A budget can have thousands of terms, which are shown on request. */
function createSumElement(sum) {
  if (sum.length <= MAX_PREVIEW_LENGTH) return sum;
  return createElement("details", {}, createElement("summary", {}, `${sum.slice(0, MAX_PREVIEW_LENGTH)}…`), sum);
}

/** Return null if `spec` has neither constraints nor couplings. `unappliedNames` are from its result. */
export function createConstraintsCard({ objective }, unappliedNames = []) {
  const { constraints = [], couplings = [] } = objective ?? {};
  const createRow = (name, terms, rule) => ({
    sum: formatSum(terms),
    rule: unappliedNames.includes(name) ? `${rule} (${name}: not applied)` : rule,
  });
  const rows = [
    ...constraints.map((item, index) => createRow(`constraints[${index}]`, item.terms, formatLimits(item))),
    ...couplings.map(({ lane, terms }, index) => createRow(`couplings[${index}]`, terms, `is the price of ${lane}`)),
  ];
  if (rows.length === 0) return null;
  const columns = [
    { title: "Sum of prices", key: "sum", isText: true, format: createSumElement },
    { title: "Rule", key: "rule", isText: true },
  ];
  const note = createNote(`The organizer has set ${formatCount(rows.length, "rule")} for the joint prices.`);
  return createCard("Price constraints", note, new PagedTable(columns, rows, PAGE_SIZE).element);
}
