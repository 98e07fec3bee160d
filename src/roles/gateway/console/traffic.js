// Charts of rates and latency, from the differences between samples of /metrics.

import { createElement, createNote, formatNumber, setContent } from "./view.js";

const WINDOW_S = 60;
// Maps each chart's element ID to its series, and each series to its color.
const CHARTS = {
  "search-chart": { answered: "cold", partial: "warning", refused: "bad" },
  "latency-chart": { p50: "good", p99: "hot" },
  "upload-chart": { images: "hot" },
};

let previousSample = null;
let points = [];

function sumMetric(metrics, name) {
  return metrics.reduce((sum, metric) => sum + (metric.name === name ? metric.value : 0), 0);
}

// Maps each upper bound in milliseconds, ascending, to the searches between the samples within it.
function subtractBuckets(metrics, previousMetrics) {
  const buckets = new Map();
  for (const [sample, sign] of [[metrics, 1], [previousMetrics, -1]]) {
    for (const { name, labels, value } of sample) {
      if (name !== "search_duration_seconds_bucket") continue;
      const bound = 1000 * Number(labels.match(/le="(.*?)"/)[1].replace("Inf", "Infinity"));
      buckets.set(bound, (buckets.get(bound) ?? 0) + sign * value);
    }
  }
  return buckets;
}

function estimateQuantile(buckets, quantile) {
  const rank = quantile * buckets.get(Infinity);
  let [lowerBound, lowerCount] = [0, 0];
  for (const [bound, count] of buckets) {
    if (rank <= 0 || bound === Infinity) break;
    if (count >= rank) {
      return lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
    }
    [lowerBound, lowerCount] = [bound, count];
  }
  return lowerBound;
}

function computePoint({ time, metrics }, previous) {
  const computeRate = (name) =>
    Math.max(sumMetric(metrics, name) - sumMetric(previous.metrics, name), 0) / (time - previous.time);
  const buckets = subtractBuckets(metrics, previous.metrics);
  return {
    time,
    answered: computeRate("search_duration_seconds_count"),
    partial: computeRate("partial_searches_total"),
    refused: computeRate("refused_reads_total"),
    images: computeRate("uploaded_images_total"),
    p50: estimateQuantile(buckets, 0.5),
    p99: estimateQuantile(buckets, 0.99),
  };
}

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

function renderChart(id, series, now) {
  const values = points.flatMap((point) => Object.keys(series).map((name) => point[name]));
  const scale = Number((1.2 * Math.max(1, ...values)).toPrecision(2));
  const legend = createElement("div", "legend");
  const chart = createSvgElement("svg", {
    viewBox: `${-WINDOW_S} -100 ${WINDOW_S} 100`,
    preserveAspectRatio: "none",
  });
  for (const [name, color] of Object.entries(series)) {
    const value = createElement("strong", color, points.length ? formatNumber(points.at(-1)[name]) : "–");
    legend.append(createElement("span", "", value, createNote(` ${name}`)));
    if (!points.some((point) => point[name] > 0)) continue;
    const line = points.map((point) => `${point.time - now},${(-100 * point[name]) / scale}`).join(" ");
    chart.append(
      createSvgElement("polygon", { class: color, points: `${points[0].time - now},0 ${line} 0,0` }),
      createSvgElement("polyline", { class: color, points: line }),
    );
  }
  legend.append(createElement("small", "muted", formatNumber(scale)));
  setContent(id, legend, chart);
}

export function renderTraffic(metrics) {
  const sample = { time: performance.now() / 1000, metrics };
  if (previousSample) points.push(computePoint(sample, previousSample));
  previousSample = sample;
  points = points.filter((point) => sample.time - point.time <= WINDOW_S + 1);
  for (const [id, series] of Object.entries(CHARTS)) renderChart(id, series, sample.time);
}
