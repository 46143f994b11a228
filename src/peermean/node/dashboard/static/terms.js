// The card in which a member compares a session's terms with its last submission's, and approves them.

import { requestJson } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createMessage,
  createNote,
  createToolbar,
  formatCount,
  replaceChildren,
} from "./dom.js";
import { searchRows } from "./search.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 8;
const ZIP_PREFIX_LENGTH = 3;

function createValueColumns({ previous_period: previousPeriod }, period) {
  const createFormatter = (tag) => (value, row) => {
    const text = value ?? "not listed";
    return previousPeriod !== null && row.old !== row.new ? createElement(tag, {}, text) : text;
  };
  return [
    previousPeriod !== null && { title: `Before (${previousPeriod})`, key: "old", format: createFormatter("del") },
    { title: `Now (${period})`, key: "new", format: createFormatter("ins") },
  ]
    .filter(Boolean)
    .map((column) => ({ ...column, isText: true }));
}

function createChangeTable({ changes }, valueColumns) {
  const columns = [
    { title: "Term", key: "term", isText: true },
    { title: "Lane", key: "lane", isText: true, format: (lane) => lane ?? "All lanes" },
    ...valueColumns,
  ];
  return new PagedTable(columns, changes, PAGE_SIZE).element;
}

function formatLocation(location) {
  return /^\d{3}$/.test(location) ? `${location}xx` : location;
}

/** A location of three digits stands for every ZIP code that starts with them. */
function searchMarkets(markets, query) {
  const matches = searchRows(markets, query, (row) => [row.location, row.old, row.new]);
  const prefix = /^\d{5}\b/.test(query.trim()) && query.trim().slice(0, ZIP_PREFIX_LENGTH);
  return matches.length > 0 ? matches : markets.filter(({ location }) => location === prefix);
}

function createMarketTable({ markets, previous_period: previousPeriod }, valueColumns) {
  const columns = [
    { title: "ZIP code or town", key: "location", isText: true, format: formatLocation },
    ...valueColumns,
  ];
  const table = new PagedTable(columns, markets, PAGE_SIZE, { hasSearch: false });
  const oninput = ({ target }) => table.setRows(searchMarkets(markets, target.value));
  const changeCount = markets.filter((row) => row.old !== row.new).length;
  return createElement(
    "section",
    { "aria-label": "Markets" },
    createElement("h3", {}, "Markets"),
    createNote(
      "This table decides which lane each of your loads belongs to. Check that the places you serve are in ",
      "their own markets. ",
      previousPeriod !== null && `${formatCount(changeCount, "location")} changed.`,
    ),
    createElement("input", { type: "search", placeholder: "Search ZIP codes, towns, markets", oninput }),
    table.element,
  );
}

function describeReview({ previous_period: previousPeriod, changes, markets }) {
  const hasChanges = changes.length > 0 || markets.some((row) => row.old !== row.new);
  if (previousPeriod === null || !hasChanges)
    return "Check what the organizer has set, before your costs are read under it.";
  const subject = changes.length > 0 ? formatCount(changes.length, "term") : "the markets";
  return `The organizer has changed ${subject} since you submitted for ${previousPeriod}.`;
}

/**
 * Return the element, which is empty while nothing needs a review, and `show(reason)` for a file that needs
 * an approval anyway. `onApprove` follows the approval. The session's ID is a digest of its terms, so the
 * approval covers exactly those that the card has shown.
 */
export async function createTermsCard(session, onApprove) {
  const path = `/sessions/${session.id}/terms`;
  let review = await requestJson(path);
  const [element, reasonContainer, output] = Array.from({ length: 3 }, () => createElement("div"));

  async function approveTerms() {
    await requestJson(`${path}/approve`, { method: "POST" });
    replaceChildren(element, createNote("You have approved this session's terms."));
    onApprove();
  }

  function createReview() {
    const valueColumns = createValueColumns(review, session.period);
    const changeTable = review.changes.length > 0 && createChangeTable(review, valueColumns);
    const marketTable = review.markets.length > 0 && createMarketTable(review, valueColumns);
    const isOnlyForMarkets = review.previous_period === null && !review.are_markets_approved;
    const card = createCard(
      "Review the terms",
      createElement("p", {}, describeReview(review)),
      reasonContainer,
      isOnlyForMarkets
        ? [marketTable, createElement("details", {}, createElement("summary", {}, "All other terms"), changeTable)]
        : [changeTable, marketTable],
      createToolbar(
        createActionButton("Approve these terms", output, approveTerms, { class: "primary" }),
        review.previous_period !== null && createActionButton("Show all terms", output, showAllTerms),
        createElement("small", {}, "An organizer that changes terms again and again can narrow down your costs."),
      ),
      output,
    );
    card.classList.add("attention");
    return card;
  }

  async function showAllTerms() {
    review = await requestJson(path, { query: { all: true } });
    element.replaceChildren(createReview());
  }

  /** The refused limits can differ from those of another topic, and then every term is listed. */
  async function show(reason) {
    replaceChildren(reasonContainer, createMessage("warning", reason));
    if (!element.contains(reasonContainer)) await showAllTerms();
    element.scrollIntoView({ block: "nearest" });
  }

  if (review.needs_review) element.append(createReview());
  return { element, show };
}
