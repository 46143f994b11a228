// How the node read a file: the saved options that applied, and the rows that do not count as they stand.

import {
  createMessage,
  createNote,
  createNumberFormatter,
  formatCount,
  formatIdentifier,
  formatInteger,
} from "./dom.js";
import { createLimitTable } from "./limits.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 5;

function createRowList(title, rows, count, columns) {
  if (count === 0) return [];
  const locationColumns = [
    rows.some(({ sheet }) => sheet) && { title: "Sheet", key: "sheet", isText: true },
    { title: "Row", key: "row" },
  ].filter(Boolean);
  return [
    createMessage("warning", title, count > rows.length && ` The first ${rows.length} are listed.`),
    new PagedTable([...locationColumns, ...columns], rows, PAGE_SIZE).element,
  ];
}

export function describeRows(report) {
  const counts = {
    skipped: report.skipped_row_count,
    "filtered out": report.filtered_row_count,
    "without a cost": report.empty_row_count,
    merged: report.merged_row_count,
    rounded: report.rounded_value_count,
  };
  const details = Object.entries(counts)
    .filter(([, count]) => count > 0)
    .map(([label, count]) => `${formatInteger(count)} ${label}`);
  return `from ${formatCount(report.row_count, "row")}${details.length > 0 ? ` (${details.join(", ")})` : ""}`;
}

/** Return the elements that say which saved options applied, and which rows were skipped or stand out. */
export function createReadReport(spec, report) {
  const formatCost = createNumberFormatter(spec.decimals);
  const savedOptions = Object.entries(report.saved_options).map(
    ([name, value]) => `${formatIdentifier(name)}: ${[value].flat().join(", ")}`,
  );
  const { skipped_row_count: skippedCount, outlier_count: outlierCount } = report;
  const limitMessage =
    `${formatCount(report.limits.length, "value")} outside this session's limits will count as shown. ` +
    "Check them for typos; a correct value needs no action.";
  return [
    report.limits.length > 0 && [
      createMessage("warning", limitMessage),
      createLimitTable(spec, report.limits),
    ],
    report.lane_count_without_band > 0 &&
      createNote(
        `${formatCount(report.lane_count_without_band, "lane")} without history may be limited too, `,
        "if your cost is far from the others. This page shows that after the result.",
      ),
    report.exposure != null &&
      createNote(
        `Exposure budget: ${formatInteger(report.exposure.remaining_count)} of `,
        `${formatCount(report.exposure.budget, "session")} a year remain for nearly the same costs.`,
      ),
    savedOptions.length > 0 &&
      createNote(`Read with this topic's saved options. ${savedOptions.join("; ")}.`),
    createRowList(`Skipped ${formatCount(skippedCount, "row")}.`, report.skipped_rows, skippedCount, [
      { title: "Content", key: "text", isText: true },
      { title: "Reason", key: "reason", isText: true },
    ]),
    createRowList(
      `${formatCount(outlierCount, "row")} far from your other rows.`,
      report.outliers,
      outlierCount,
      [
        { title: "Lane", key: "lane", isText: true },
        { title: "Cost", key: "cost", format: formatCost },
        { title: "Your median", key: "median", format: formatCost },
        { title: "Counted", key: "is_counted", format: (isCounted) => (isCounted ? "yes" : "no") },
      ],
    ),
  ].flat();
}
