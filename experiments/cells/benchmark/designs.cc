#include "cells/benchmark/designs.h"

#include <map>

#include "cells/boxes/box_index.h"
#include "cells/cones/cone_index.h"

namespace kestrel::cells {
namespace {

struct Variant {
  enum Kind { kCones, kBoxes, kKmeansBoxes };

  Kind kind = kCones;
  ConeOptions options;
  double appended_share = 0;  // The nodes of the newest rows.
};

const std::map<std::string, Variant>& get_variants() {
  static const std::map<std::string, Variant> variants = {
      {"cones", {}},
      {"cones-64", {.options = {{.nodes_per_cell = 64, .cells_per_group = 64}}}},
      {"cones-128", {.options = {{.nodes_per_cell = 128, .cells_per_group = 32}}}},
      {"cones-512", {.options = {{.nodes_per_cell = 512, .cells_per_group = 16}}}},
      {"cones-1024", {.options = {{.nodes_per_cell = 1024, .cells_per_group = 16}}}},
      {"cones-unsorted", {.options = {.shell_count = 0}}},
      {"cones-by-cosine", {.options = {.shell_count = 1}}},
      {"cones-by-radius", {.options = {.shell_count = 1024}}},
      {"cones-unrefined", {.options = {{.refinement_count = 0}}}},
      {"cones-refined-8", {.options = {{.refinement_count = 8}}}},
      {"cones-mixed-outliers", {.options = {{.separates_outliers = false}}}},
      {"cones-appended-10", {.appended_share = 0.1}},
      {"cones-appended-50", {.appended_share = 0.5}},
      {"gaps",
       {.options =
            {{.nodes_per_cell = 1024, .cells_per_group = 1 << 20, .separates_outliers = false},
             0}}},
      {"boxes", {Variant::kBoxes}},
      {"boxes-kmeans", {Variant::kKmeansBoxes}}};
  return variants;
}

}  // namespace

std::vector<std::string> list_design_names() {
  std::vector<std::string> names;
  for (const auto& entry : get_variants()) names.push_back(entry.first);
  return names;
}

Design build_design(const std::string& name, const NodeSet& set, std::size_t thread_count) {
  Variant variant = get_variants().at(name);
  if (variant.kind == Variant::kBoxes || variant.kind == Variant::kKmeansBoxes) {
    return {.index = std::make_unique<BoxIndex>(
                set, BoxOptions{variant.kind == Variant::kKmeansBoxes, thread_count})};
  }
  graph::Cluster built_nodes;
  graph::Cluster appended_nodes;
  for (std::uint32_t node = 0; node < set.size(); ++node) {
    const bool is_new =
        set.get_photos(node)[0].row_index > set.rows.size() * (1 - variant.appended_share);
    (is_new ? appended_nodes : built_nodes).push_back(node);
  }
  variant.options.layout.thread_count = thread_count;
  Design design{std::make_unique<ConeData>(set, built_nodes, variant.options)};
  for (const std::uint32_t node : appended_nodes) design.data->append_node(node);
  design.index = std::make_unique<ConeIndex>(*design.data);
  return design;
}

}  // namespace kestrel::cells
