import { createElement, formatTime, getElement, updateChildren } from "./elements.js";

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
  { id: "latency", series: [(point) => toMillis(point.p99_us), (point) => toMillis(point.p50_us)], label: "Highest p99", aggregate: (values) => Math.max(...values), isLatency: true },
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

function createLinearAxis(values) {
  const limit = computeAxisLimit(Math.max(0, ...values));
  return { ticks: [0, limit / 2, limit], toFraction: (value) => value / limit };
}

// On a linear axis, one stall would flatten all other latencies.
function createLogarithmicAxis(values) {
  const minExponent = Math.floor(Math.log10(Math.max(0.1, Math.min(1, ...values))));
  const maxExponent = Math.ceil(Math.log10(Math.max(10, ...values)));
  const decadeCount = maxExponent - minExponent;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (minExponent + index)),
    toFraction: (value) => Math.max(0, Math.log10(value) - minExponent) / decadeCount,
  };
}

function describeTrend({ series: [getValue], label, aggregate, isLatency }, points, nowMillis) {
  const [last, previous] = [0, 1].map((minute) => {
    const selected = points.filter((point) => Math.floor((nowMillis - point.time_ms) / MINUTE_MILLIS) === minute);
    const values = selected.map(getValue).filter((value) => value != null);
    const text = formatNumber(values.length > 0 ? aggregate(values) : null);
    // Only an answered message has a latency, so an outage would read as an improvement.
    return isLatency && selected.some((point) => point.outage) ? `${values.length > 0 ? `at least ${text}` : "unknown"} (outage)` : text;
  });
  const trend = `${label}: ${last} in the last minute, ${previous} in the one before`;
  const peak = points.reduce((highest, point) => (getValue(point) > getValue(highest) ? point : highest), points[0]);
  return isLatency && peak && getValue(peak) != null ? `${trend}; peak ${formatNumber(getValue(peak))} at ${formatTime(peak.time_ms)}` : trend;
}

function renderPlot(plot, points, nowMillis) {
  const svg = getElement(`${plot.id}-plot`);
  const right = svg.clientWidth - MARGIN.right;
  const bottom = HEIGHT - MARGIN.bottom;
  const startMillis = Math.min(points[0]?.time_ms ?? nowMillis, nowMillis - MINUTE_MILLIS);
  const values = plot.series.flatMap((getValue) => points.map(getValue)).filter((value) => value != null);
  const axis = plot.isLatency ? createLogarithmicAxis(values) : createLinearAxis(values);
  const toX = (millis) => MARGIN.left + ((right - MARGIN.left) * (millis - startMillis)) / (nowMillis - startMillis);
  const toY = (value) => bottom - (bottom - MARGIN.top) * axis.toFraction(value);
  const formatPath = (getValue) => points.map((point, index) => {
    if (getValue(point) == null) return "";
    const previous = points[index - 1];
    const isContinuous = previous && getValue(previous) != null && point.time_ms - previous.time_ms < MAX_GAP_MILLIS;
    return `${isContinuous ? "L" : "M"}${toX(point.time_ms).toFixed(1)},${toY(getValue(point)).toFixed(1)}h0`;
  }).join("");
  updateChildren(
    svg,
    ...axis.ticks.flatMap((value) => [
      createShape("line", { x1: MARGIN.left, x2: right, y1: toY(value), y2: toY(value) }),
      createShape("text", { x: MARGIN.left - 6, y: toY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
    ]),
    createShape("text", { x: MARGIN.left, y: HEIGHT - 4 }, formatTime(startMillis)),
    createShape("text", { x: right, y: HEIGHT - 4, "text-anchor": "end" }, formatTime(nowMillis)),
    ...plot.series.map((getValue, index) => createShape("path", { class: `series-${index}`, d: formatPath(getValue) })),
  );
  updateChildren(getElement(`${plot.id}-trend`), describeTrend(plot, points, nowMillis));
}

export function renderPlots({ traffic, time_ms: nowMillis }) {
  PLOTS.forEach((plot) => renderPlot(plot, traffic, nowMillis));
}
