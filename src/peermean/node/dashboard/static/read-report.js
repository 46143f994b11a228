// How a file was read: the rows and values that do not count as they stand.

import { createCostFormatter, createMessage, createNote, formatCount, formatInteger } from "./dom.js";
import { createLimitTable } from "./limits.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 5;

function createRowTable(rows, columns) {
  const locationColumns = [
    rows.some(({ sheet }) => sheet) && { title: "Sheet", key: "sheet", isText: true },
    { title: "Row", key: "row" },
  ].filter(Boolean);
  return new PagedTable([...locationColumns, ...columns], rows, PAGE_SIZE).element;
}

export function createSkippedRowTable(rows) {
  return createRowTable(rows, [
    { title: "Content", key: "text", isText: true },
    { title: "Reason", key: "reason", isText: true },
  ]);
}

function createRowWarning(text, rows, count) {
  return createMessage("warning", text, count > rows.length && ` The first ${rows.length} are listed.`);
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

/** Return the elements that say which values are limited, and which rows were skipped or stand out. */
export function createReadReport(spec, report) {
  const formatCost = createCostFormatter(spec);
  const { skipped_row_count: skippedCount, outlier_count: outlierCount } = report;
  const limitMessage =
    `${formatCount(report.limits.length, "value")} outside this session's limits will count as shown. ` +
    "Check them for typos; a correct value needs no action.";
  return [
    report.limits.length > 0 && [createMessage("warning", limitMessage), createLimitTable(spec, report.limits)],
    skippedCount > 0 && [
      createRowWarning(`Skipped ${formatCount(skippedCount, "row")}.`, report.skipped_rows, skippedCount),
      createSkippedRowTable(report.skipped_rows),
    ],
    outlierCount > 0 && [
      createRowWarning(
        `${formatCount(outlierCount, "row")} far from your other rows.`,
        report.outliers,
        outlierCount,
      ),
      createRowTable(report.outliers, [
        { title: "Lane", key: "lane", isText: true },
        { title: "Cost", key: "cost", format: formatCost },
        { title: "Your median", key: "median", format: formatCost },
        { title: "Counted", key: "is_counted", format: (isCounted) => (isCounted ? "yes" : "no") },
      ]),
    ],
    report.lane_count_without_band > 0 &&
      createNote(
        `${formatCount(report.lane_count_without_band, "lane")} without history may be limited `,
        "if your cost is far from the others. This page shows that after the result.",
      ),
    report.exposure != null &&
      createNote(
        `Exposure budget: ${formatInteger(report.exposure.remaining_count)} of `,
        `${formatCount(report.exposure.budget, "session")} a year remain for nearly the same costs.`,
      ),
  ].flat();
}
