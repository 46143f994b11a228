// A sortable table. Only the current page is in the DOM, so rendering does not depend on the row count.

import { createElement, createToolbar, formatInteger, replaceChildren } from "./dom.js";

const collator = new Intl.Collator(undefined, { numeric: true });

export class PagedTable {
  #columns;
  #pageSize;
  #unsortedRows = [];
  #rows = [];
  #pageIndex = 0;
  #sortColumn = null;
  #sortDirection = 1;

  /** A column has `title` and `key`, and optionally `format(value, row)`, `isText` and `description`. */
  constructor(columns, rows, pageSize = 15) {
    this.element = createElement("div");
    this.#columns = columns;
    this.#pageSize = pageSize;
    this.setRows(rows);
  }

  setRows(rows) {
    this.#unsortedRows = rows;
    this.#sortRows();
    this.#showPage(0);
  }

  /** Sort stably, with missing values last in both directions. */
  #sortRows() {
    this.#rows = this.#unsortedRows;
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
    this.setRows(this.#unsortedRows);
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
      this.element,
      createElement("div", { class: "table-viewport" }, table),
      hasPager && this.#createPager(start, start + pageRows.length),
    );
  }

  #createHeaderCell(column) {
    const order = this.#sortDirection > 0 ? "ascending" : "descending";
    return createElement(
      "th",
      { class: !column.isText && "number", "aria-sort": column === this.#sortColumn && order },
      createElement(
        "button",
        { title: column.description, onclick: () => this.#toggleSort(column) },
        column.title,
      ),
    );
  }

  #createRow(row) {
    const cells = this.#columns.map(({ key, isText, format = (value) => value }) =>
      createElement("td", { class: !isText && "number" }, format(row[key], row)),
    );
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
