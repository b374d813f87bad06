import { createElement, formatTime, getElement } from "./elements.js";

const HEIGHT = 130;
const MARGIN = { left: 52, right: 8, top: 8, bottom: 20 };
const MAX_GAP_MILLIS = 30_000;
const MINUTE_MILLIS = 60_000;

// A latency of 0 stands for an interval without requests.
const toMillis = (micros) => (micros > 0 ? micros / 1000 : null);
const formatNumber = (value) => value?.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 }) ?? "–";
const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

const PLOTS = [
  { id: "rate", series: [(point) => point.rate], label: "Mean", aggregate: (values) => computeSum(values) / values.length },
  { id: "latency", series: [(point) => toMillis(point.p99_us), (point) => toMillis(point.p50_us)], label: "Highest p99", aggregate: (values) => Math.max(...values) },
  { id: "late", series: [(point) => point.late], label: "Total", aggregate: computeSum },
];

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function computeAxisLimit(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(maxValue, 1)));
  return [2, 4, 6, 10].map((factor) => factor * magnitude).find((limit) => limit >= maxValue);
}

function describeTrend({ series: [getValue], label, aggregate }, points, nowMillis) {
  const [last, previous] = [0, 1].map((minute) => {
    const values = points
      .filter((point) => Math.floor((nowMillis - point.time_ms) / MINUTE_MILLIS) === minute)
      .map(getValue)
      .filter((value) => value != null);
    return formatNumber(values.length > 0 ? aggregate(values) : null);
  });
  return `${label}: ${last} in the last minute, ${previous} in the one before`;
}

function renderPlot(plot, points, nowMillis) {
  const svg = getElement(`${plot.id}-plot`);
  const right = svg.clientWidth - MARGIN.right;
  const bottom = HEIGHT - MARGIN.bottom;
  const startMillis = Math.min(points[0]?.time_ms ?? nowMillis, nowMillis - MINUTE_MILLIS);
  const limit = computeAxisLimit(Math.max(0, ...plot.series.flatMap((getValue) => points.map(getValue))));
  const toX = (millis) => MARGIN.left + ((right - MARGIN.left) * (millis - startMillis)) / (nowMillis - startMillis);
  const toY = (value) => bottom - ((bottom - MARGIN.top) * value) / limit;
  const formatPath = (getValue) => points.map((point, index) => {
    if (getValue(point) == null) return "";
    const previous = points[index - 1];
    const isContinuous = previous && getValue(previous) != null && point.time_ms - previous.time_ms < MAX_GAP_MILLIS;
    return `${isContinuous ? "L" : "M"}${toX(point.time_ms).toFixed(1)},${toY(getValue(point)).toFixed(1)}h0`;
  }).join("");
  svg.replaceChildren(
    ...[0, limit / 2, limit].flatMap((value) => [
      createShape("line", { x1: MARGIN.left, x2: right, y1: toY(value), y2: toY(value) }),
      createShape("text", { x: MARGIN.left - 6, y: toY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
    ]),
    createShape("text", { x: MARGIN.left, y: HEIGHT - 4 }, formatTime(startMillis)),
    createShape("text", { x: right, y: HEIGHT - 4, "text-anchor": "end" }, formatTime(nowMillis)),
    ...plot.series.map((getValue, index) => createShape("path", { class: `series-${index}`, d: formatPath(getValue) })),
  );
  getElement(`${plot.id}-trend`).textContent = describeTrend(plot, points, nowMillis);
}

export function renderPlots({ traffic, time_ms: nowMillis }) {
  PLOTS.forEach((plot) => renderPlot(plot, traffic, nowMillis));
}
