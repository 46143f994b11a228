// Suggests the label of the period after a given one.

const LAST_WEEK_OF_EVERY_YEAR = 52;

function formatDate(year, month, day) {
  return new Date(Date.UTC(year, month - 1, day)).toISOString().slice(0, "YYYY-MM-DD".length);
}

const SUCCESSORS = [
  [/^(\d{4})-(\d\d)-(\d\d)$/, (year, month, day) => formatDate(year, month, day + 1)],
  [/^(\d{4})-(0[1-9]|1[0-2])$/, (year, month) => formatDate(year, month + 1, 1).slice(0, "YYYY-MM".length)],
  [/^(\d{4})-Q([1-4])$/, (year, quarter) => (quarter < 4 ? `${year}-Q${quarter + 1}` : `${year + 1}-Q1`)],
  [
    /^(\d{4})-W(\d\d)$/,
    (year, week) => (week < LAST_WEEK_OF_EVERY_YEAR ? `${year}-W${String(week + 1).padStart(2, "0")}` : ""),
  ],
  [/^([1-9]\d{0,3})$/, (number) => String(number + 1)],
];

/** Return an empty string if `period` has no obvious successor. */
export function suggestNextPeriod(period) {
  const [pattern, formatSuccessor] = SUCCESSORS.find(([candidate]) => candidate.test(period)) ?? [];
  return pattern ? formatSuccessor(...period.match(pattern).slice(1).map(Number)) : "";
}
