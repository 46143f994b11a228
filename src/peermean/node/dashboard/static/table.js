// A sortable table. Only the current page is in the DOM, so rendering does not depend on the row count.

import { createDefinitionList, createElement, createToolbar, formatInteger, replaceChildren } from "./dom.js";
import { describeInexactMatches, searchRows } from "./search.js";

const collator = new Intl.Collator(undefined, { numeric: true });

function getCellClass({ isText, isOptional }) {
  return `${isText ? "text" : "number"}${isOptional ? " optional" : ""}`;
}

/** A touch screen shows no tooltip, so the descriptions are also listed below the table. */
function createLegend(columns) {
  const entries = columns
    .filter(({ description }) => description)
    .map(({ title, description }) => [title, description]);
  const summary = createElement("summary", {}, "What the columns mean");
  return entries.length > 0 && createElement("details", {}, summary, createDefinitionList(entries));
}

export class PagedTable {
  #columns;
  #page = createElement("div");
  #legend = createElement("div");
  #searchHint = createElement("p", { class: "muted search-hint", hidden: true });
  #searchInput = null;
  #pageSize;
  #unsortedRows = [];
  #rows = [];
  #pageIndex = 0;
  #sortColumn = null;
  #sortDirection = 1;

  /**
   * A column has `title` and `key`, and optionally `format(value, row)`, `isText`, `description` and
   * `isOptional`, which hides it on a phone. A table of several pages has a search over its text columns.
   */
  constructor(columns, rows, pageSize = 15, { hasSearch = true } = {}) {
    const oninput = () => this.setRows(this.#unsortedRows);
    if (hasSearch)
      this.#searchInput = createElement("input", { type: "search", placeholder: "Search", oninput });
    this.element = createElement("div", {}, this.#searchInput, this.#searchHint, this.#page, this.#legend);
    this.#pageSize = pageSize;
    this.setColumns(columns);
    this.setRows(rows);
  }

  /** Call `setRows` afterwards. The rows keep their order, even by a column that is no longer shown. */
  setColumns(columns) {
    this.#columns = columns;
    this.#sortColumn = columns.find(({ key }) => key === this.#sortColumn?.key) ?? this.#sortColumn;
    replaceChildren(this.#legend, createLegend(columns));
  }

  /** For rows that the caller has searched, `searchHint` is the result of `describeInexactMatches`. */
  setRows(rows, searchHint = "") {
    this.#unsortedRows = rows;
    this.#searchInput?.toggleAttribute("hidden", rows.length <= this.#pageSize && !this.#searchInput.value);
    this.#searchRows();
    this.#searchHint.textContent = searchHint || describeInexactMatches(this.#rows, this.#searchInput?.value);
    this.#searchHint.hidden = this.#searchHint.textContent === "";
    this.#sortRows();
    this.#showPage(0);
  }

  #searchRows() {
    const keys = this.#columns.filter(({ isText }) => isText).map(({ key }) => key);
    this.#rows = searchRows(this.#unsortedRows, this.#searchInput?.value, (row) =>
      keys.map((key) => row[key]),
    );
  }

  /** Sort stably, with missing values last in both directions. */
  #sortRows() {
    if (this.#sortColumn === null) return;
    const { key, isText } = this.#sortColumn;
    const compareValues = isText ? collator.compare : (first, second) => first - second;
    const sortedRows = this.#rows.filter((row) => row[key] != null);
    sortedRows.sort((first, second) => this.#sortDirection * compareValues(first[key], second[key]));
    this.#rows = sortedRows.concat(this.#rows.filter((row) => row[key] == null));
  }

  #toggleSort(column) {
    this.#sortDirection = column === this.#sortColumn ? -this.#sortDirection : 1;
    this.#sortColumn = column;
    this.setRows(this.#unsortedRows, this.#searchHint.textContent);
    this.element.querySelector("th[aria-sort] button").focus();
  }

  #showPage(pageIndex) {
    this.#pageIndex = pageIndex;
    const start = pageIndex * this.#pageSize;
    const pageRows = this.#rows.slice(start, start + this.#pageSize);
    const header = createElement(
      "tr",
      {},
      this.#columns.map((column) => this.#createHeaderCell(column)),
    );
    const body = createElement(
      "tbody",
      {},
      pageRows.map((row) => this.#createRow(row)),
    );
    const table = createElement("table", {}, createElement("thead", {}, header), body);
    const hasPager = this.#rows.length === 0 || this.#rows.length > this.#pageSize;
    replaceChildren(
      this.#page,
      createElement("div", { class: "table-viewport" }, table),
      hasPager && this.#createPager(start, start + pageRows.length),
    );
  }

  #createHeaderCell(column) {
    const order = this.#sortDirection > 0 ? "ascending" : "descending";
    return createElement(
      "th",
      { class: getCellClass(column), "aria-sort": column === this.#sortColumn && order },
      createElement(
        "button",
        { title: column.description, onclick: () => this.#toggleSort(column) },
        column.title,
      ),
    );
  }

  #createRow(row) {
    const cells = this.#columns.map((column) => {
      const { key, format = (value) => value } = column;
      return createElement("td", { class: getCellClass(column) }, format(row[key], row));
    });
    return createElement("tr", {}, cells);
  }

  #createPager(start, end) {
    const rowCount = this.#rows.length;
    const range = `${formatInteger(start + 1)}–${formatInteger(end)} of ${formatInteger(rowCount)}`;
    const createPageButton = (label, offset, disabled) => {
      const onclick = () => {
        this.#showPage(this.#pageIndex + offset);
        this.element.querySelector(`button[name=${label}]`).focus();
      };
      return createElement("button", { name: label, disabled, onclick }, label);
    };
    return createToolbar(
      createElement("span", { class: "muted spacer" }, rowCount > 0 ? range : "No rows"),
      createPageButton("Previous", -1, start === 0),
      createPageButton("Next", 1, end === rowCount),
    );
  }
}
