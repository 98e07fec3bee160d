// The search form. IDs stay strings, because JavaScript numbers have only 53 bits.

import { callApi } from "./api.js";
import { formatValues, parseJsonField } from "./attributes.js";
import {
  createBadge, createElement, createMeter, createNote, createTable,
  formatCount, formatInteger, formatTime, setContent,
} from "./view.js";

const STATUS_COLORS = { covered: "good", partial: "warning", missing: "bad", not_requested: "muted" };

function parseOptionalNumber(text) {
  return text === "" ? undefined : Number(text);
}

function splitTokens(text) {
  return text.match(/[^\s,[\]]+/g);
}

function buildRequest(form) {
  const fields = Object.fromEntries(new FormData(form));
  const { query, buyer, region, tiers, limit } = fields;
  const tokens = splitTokens(query) ?? [];
  return {
    ...(tokens.length === 1 ? { image_id: tokens[0] } : { vector: tokens.map(Number) }),
    buyer: { id: buyer.trim(), region: region.trim() || undefined },
    tiers,
    match_score: parseOptionalNumber(fields.match_score),
    category_ids: splitTokens(fields.category_ids)?.map(Number),
    max_per_merchant: parseOptionalNumber(fields.max_per_merchant),
    exclude_merchant_ids: splitTokens(fields.exclude_merchant_ids) ?? undefined,
    filter: parseJsonField("Filter", fields.filter),
    limit: Number(limit),
    profile: true,
  };
}

function createRangeRow(range) {
  const reason = range.reason ? `: ${range.reason}` : "";
  const label = `${range.tier} ${range.status}${reason}`.replaceAll("_", " ");
  return createElement(
    "p",
    "",
    createBadge(label, STATUS_COLORS[range.status]),
    ` ${formatTime(range.from_time)} to ${formatTime(range.to_time)} `,
    createNote(`positions ${formatInteger(range.from_position)}–${formatInteger(range.to_position)}`),
  );
}

function createProfileTable(profile) {
  return createTable(profile, {
    "Attempt at": (attempt) => attempt.node,
    Tier: (attempt) => createBadge(attempt.tier, attempt.tier),
    Partitions: (attempt) => String(attempt.partitions),
    Time: (attempt) => `${attempt.took_ms.toFixed(1)} ms`,
    Outcome: (attempt) => attempt.outcome.replaceAll("_", " "),
  });
}

function renderAnswer({ hits, partial, coverage, stats, profile }) {
  const statistics = [
    partial ? "partial" : "complete",
    `${stats.took_ms.toFixed(1)} ms`,
    formatCount(stats.partitions_searched, "partition"),
    formatCount(stats.page_reads, "page read"),
  ];
  const table = createTable(hits, {
    Score: (hit) => [createMeter(hit.score, hit.tier), hit.score.toFixed(3)],
    Image: (hit) => hit.image_id,
    Product: (hit) => hit.product_id,
    Merchant: (hit) => hit.merchant_id,
    Category: (hit) => String(hit.category_id),
    Tier: (hit) => createBadge(hit.tier, hit.tier),
    Uploaded: (hit) => formatTime(hit.uploaded_at),
    ...(hits[0]?.attributes && { Attributes: (hit) => formatValues(hit.attributes) }),
  });
  setContent("search-statistics", statistics.join(" · "));
  setContent("coverage", ...coverage.ranges.map(createRangeRow));
  setContent("hits", hits.length ? table : createNote("No visible image matches."));
  if (profile.length) setContent("profile", createProfileTable(profile));
}

export async function submitSearch(event) {
  event.preventDefault();
  const button = event.target.querySelector("button");
  button.disabled = true;
  for (const id of ["search-error", "search-statistics", "coverage", "hits", "profile"]) setContent(id);
  try {
    renderAnswer(await callApi("v1/search", buildRequest(event.target)));
  } catch (error) {
    setContent("search-error", error.message);
  }
  button.disabled = false;
}
