// Renders /v1/status: health, the tier timeline, builds and nodes.

import { renderRecall } from "./recall.js";
import {
  createBadge, createElement, createMeter, createNote, createTable,
  formatBytes, formatCount, formatInteger, formatNumber, formatTime, setContent,
} from "./view.js";

const cpuSamples = new Map();

function createTierBar(name, status) {
  const tier = status.tiers[name];
  const details = [formatCount(status.partitions[name], "partition")];
  if (tier.capacity_rows) details.push(`${Math.round((100 * tier.rows) / tier.capacity_rows)}% full`);
  if (tier.missing_replicas) details.push(formatCount(tier.missing_replicas, "missing replica"));
  const bar = createElement(
    "div",
    `tier ${name}`,
    createElement("div", "", name === "hot" ? "Hot · in memory" : "Cold · on disk"),
    createElement("strong", "", formatNumber(tier.rows)),
    " images",
    createElement("div", "muted", details.join(" · ")),
  );
  bar.style.flex = Math.max(Date.parse(tier.to_time) - Date.parse(tier.from_time), 1);
  return bar;
}

function renderTimeline(status) {
  const { hot, cold } = status.tiers;
  const marker = createElement("div", "marker", createElement("span", "", formatTime(hot.from_time)));
  const [watermark, commit] = [status.watermark, status.commit_position].map(formatInteger);
  setContent("watermark", `watermark at position ${watermark} of ${commit}`);
  setContent("timeline", createTierBar("cold", status), marker, createTierBar("hot", status));
  setContent(
    "timeline-axis",
    createNote(formatTime(cold.from_time)),
    createNote(`${formatTime(hot.to_time)} UTC`),
  );
}

function createBuildRow(build) {
  return createElement(
    "div",
    "build",
    createElement("b", "", build.kind),
    createNote(`${build.finished_tasks}/${build.tasks} tasks · since ${formatTime(build.started_at)}`),
    createMeter(build.finished_tasks / build.tasks, "cold"),
    build.last_error ? createElement("span", "bad", build.last_error) : "",
  );
}

// Returns the cores that the node used between its last two observed heartbeats.
function measureCpuCores(node) {
  const sample = { time: performance.now() - node.heartbeat_age_ms, seconds: node.cpu_seconds };
  const previous = cpuSamples.get(node.name);
  cpuSamples.set(node.name, sample);
  if (!previous || !node.ready || sample.time - previous.time < 100) return "–";
  const cores = (1000 * (sample.seconds - previous.seconds)) / (sample.time - previous.time);
  return Math.max(cores, 0).toFixed(2);
}

function createStateBadge(node) {
  if (!node.ready) return createBadge("not ready", "bad");
  return node.store_error ? createBadge("store error", "bad") : createBadge("ready", "good");
}

function listVersions(status) {
  return [...new Set(status.nodes.flatMap((node) => node.version ?? []))];
}

function createNodeTable(status) {
  const duties = new Map([[status.log_leader, " leader"], [status.controller, " active"]]);
  return createTable(status.nodes, {
    Node: (node) => [node.name, createNote((node.ready && duties.get(node.name)) || "")],
    Role: (node) => node.role,
    State: createStateBadge,
    ...(listVersions(status).length > 1 && { Version: (node) => node.version ?? "–" }),
    Position: (node) => formatInteger(node.applied_position),
    Rows: (node) => (node.segments ? formatNumber(node.rows) : "–"),
    Cores: measureCpuCores,
    Memory: (node) => [
      createMeter(node.resident_bytes / node.memory_capacity_bytes, "cold"),
      formatBytes(node.resident_bytes),
    ],
  });
}

function renderProblems(messages) {
  setContent("problems", ...messages.map((message) => createElement("li", "", message)));
}

// /metrics describes the log's replicas when no leader answers and /v1/status fails.
export function renderLogOutage(samples) {
  const listLabels = (name) =>
    samples
      .filter((sample) => sample.name === name)
      .map((sample) => Array.from(sample.labels.matchAll(/"([^"]*)"/g), (match) => match[1]));
  renderProblems([
    ...listLabels("log_awaited_member").map(([node]) => `log recovery waits for ${node}`),
    ...listLabels("log_replica_state").map(([node, state]) => `log node ${node} is ${state}`),
  ]);
}

export function renderCluster(status) {
  const readyCount = status.nodes.filter((node) => node.ready).length;
  const builds = status.builds.map(createBuildRow);
  setContent("health", status.healthy ? createBadge("healthy", "good") : createBadge("degraded", "warning"));
  renderProblems(status.problems.map((problem) => problem.message));
  setContent("summary", `Connected to ${status.gateway.name}`);
  renderTimeline(status);
  renderRecall(status);
  setContent("pending-builds", `${status.pending_builds} pending`);
  setContent("builds", ...(builds.length ? builds : [createNote("No build is running.")]));
  setContent("node-count", `${readyCount} of ${status.nodes.length} ready · ${listVersions(status).join(", ")}`);
  setContent("nodes", createNodeTable(status));
}
