// A line chart by period. A point has `period`, and optionally `value`, its `margin`, and `ownCost`.

import { createSvgElement } from "./dom.js";

const MAX_PERIOD_LABELS = 3;
const MAX_PERIOD_LABEL_LENGTH = 10;
const CHARACTER_WIDTH = 7.2; // At least that of a digit in the chart's font.
const CHART = { width: 300, height: 170, right: 290, top: 10, bottom: 144 };
const tickFormat = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 14 });

/** Return round axis values that enclose `values`. */
function computeTicks(values) {
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
  const span = maximum - minimum || Math.abs(maximum) / 10 || 1;
  const magnitude = 10 ** Math.floor(Math.log10(span / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((candidate) => candidate >= span / 4);
  const firstIndex = Math.floor(minimum / step);
  const tickCount = Math.max(2, Math.ceil(maximum / step) - firstIndex + 1);
  return Array.from({ length: tickCount }, (_, index) => (firstIndex + index) * step);
}

/** A period without a value interrupts the line. */
function createSeries(points, key, { getX, getY }) {
  const commands = [];
  const markers = [];
  points.forEach((point, index) => {
    if (point[key] == null) return;
    const [cx, cy] = [getX(index), getY(point[key])];
    commands.push(`${points[index - 1]?.[key] == null ? "M" : "L"}${cx},${cy}`);
    markers.push(createSvgElement("circle", { cx, cy, r: 4 }));
  });
  return createSvgElement(
    "g",
    { "data-series": key },
    createSvgElement("path", { d: commands.join("") }),
    markers,
  );
}

function createMarginBars(points, { getX, getY }) {
  const createBar = ({ value, margin }, index) =>
    margin > 0 ? `M${getX(index)},${getY(value - margin)}V${getY(value + margin)}` : "";
  return createSvgElement("path", { class: "margin", d: points.map(createBar).join("") });
}

function listPlottedValues({ value, margin, ownCost }) {
  const intervalEnds = margin > 0 ? [value - margin, value + margin] : [];
  return [value, ownCost, ...intervalEnds].filter((number) => number != null);
}

/** Call `selectIndex` with the period that is nearest to a pointer, or that an arrow key moves to. */
function addSelectionListeners(chart, xCoordinates, selectIndex) {
  function selectNearest({ clientX }) {
    const { left, width } = chart.getBoundingClientRect();
    const distances = xCoordinates.map((x) => Math.abs(left + (x * width) / CHART.width - clientX));
    selectIndex(distances.indexOf(Math.min(...distances)));
  }
  chart.addEventListener("pointerdown", selectNearest);
  chart.addEventListener("pointermove", selectNearest);
  chart.addEventListener("keydown", ({ key }) => {
    const index = Number(chart.dataset.selectedIndex) + { ArrowLeft: -1, ArrowRight: 1 }[key];
    if (index in xCoordinates) selectIndex(index);
  });
}

/** `onSelect(point)` is called for `points[initialIndex]`, and for each point that the user selects. */
export function createChart(points, initialIndex, onSelect) {
  const ticks = computeTicks(points.flatMap(listPlottedValues));
  const { width, height, right, top, bottom } = CHART;
  const left = 10 + CHARACTER_WIDTH * Math.max(...ticks.map((tick) => tickFormat.format(tick).length));
  const getX = (index) => left + (right - left) * (points.length > 1 ? index / (points.length - 1) : 0.5);
  const getY = (value) => bottom - ((bottom - top) * (value - ticks[0])) / (ticks.at(-1) - ticks[0]);
  const labelInterval = Math.ceil(points.length / MAX_PERIOD_LABELS);
  const createTick = (tick) => [
    createSvgElement("line", { x1: left, x2: right, y1: getY(tick), y2: getY(tick) }),
    createSvgElement(
      "text",
      { x: left - 8, y: getY(tick) + 4, "text-anchor": "end" },
      tickFormat.format(tick),
    ),
  ];
  const createPeriodLabel = ({ period }, index) => {
    if ((points.length - 1 - index) % labelInterval !== 0) return null;
    const text =
      period.length > MAX_PERIOD_LABEL_LENGTH ? `${period.slice(0, MAX_PERIOD_LABEL_LENGTH - 1)}…` : period;
    const margin = (CHARACTER_WIDTH * (text.length + 1)) / 2;
    const x = Math.min(Math.max(getX(index), margin), width - margin);
    return createSvgElement("text", { x, y: height - 6, "text-anchor": "middle" }, text);
  };
  const cursor = createSvgElement("path", { class: "cursor" });
  const chart = createSvgElement(
    "svg",
    {
      class: "chart",
      viewBox: `0 0 ${width} ${height}`,
      role: "img",
      tabindex: 0,
      "aria-label": "Cost by period",
    },
    ticks.map(createTick),
    points.map(createPeriodLabel),
    cursor,
    createMarginBars(points, { getX, getY }),
    ["value", "ownCost"].map((key) => createSeries(points, key, { getX, getY })),
  );

  function selectIndex(index) {
    chart.dataset.selectedIndex = index;
    cursor.setAttribute("d", `M${getX(index)},${top}V${bottom}`);
    onSelect(points[index]);
  }

  addSelectionListeners(chart, [...points.keys()].map(getX), selectIndex);
  selectIndex(initialIndex);
  return chart;
}
