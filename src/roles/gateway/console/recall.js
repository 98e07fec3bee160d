// Renders the recall that the cluster measures in the background.

import { createElement, createMeter, createNote, formatCount, setContent } from "./view.js";

const TARGET_RECALL = 0.95;

function describeSamples(tier) {
  const imageCount = tier.recall_sample_count - tier.recall_query_sample_count;
  const counts = [[tier.recall_query_sample_count, "sampled search", "es"], [imageCount, "stored image"]];
  return counts.filter(([count]) => count).map((entry) => formatCount(...entry)).join(" and ");
}

function createRecallRow(name, tier) {
  const label = createElement("b", "", name);
  if (!tier.recall_sample_count) return createElement("div", "build", label, createNote("no samples"));
  const color = tier.recall < TARGET_RECALL || tier.is_best_match_miss_rate_high ? "bad" : name;
  label.append(` ${tier.recall.toFixed(3)}`);
  const note = `best match missing in ${(100 * tier.best_match_miss_rate).toFixed(1)}% of ${describeSamples(tier)}`;
  return createElement("div", "build", label, createNote(note), createMeter(tier.recall, color));
}

export function renderRecall(status) {
  setContent("recall", ...["hot", "cold"].map((name) => createRecallRow(name, status.tiers[name])));
}
