#include "cells/benchmark/designs.h"

#include <map>

#include "cells/benchmark/cone_design.h"
#include "cells/boxes/box_index.h"

namespace kestrel::cells {
namespace {

struct Variant {
  enum Kind { kCones, kBoxes, kKmeansBoxes };

  Kind kind = kCones;
  ConeOptions options;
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
      {"cones-appended-10", {.options = {.appended_share = 0.1}}},
      {"cones-appended-50", {.options = {.appended_share = 0.5}}},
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

std::unique_ptr<Design> build_design(const std::string& name, const NodeSet& set,
                                     std::size_t thread_count) {
  Variant variant = get_variants().at(name);
  if (variant.kind != Variant::kCones) {
    return std::make_unique<BoxIndex>(
        set, BoxOptions{variant.kind == Variant::kKmeansBoxes, thread_count});
  }
  variant.options.layout.thread_count = thread_count;
  return std::make_unique<ConeDesign>(set, variant.options);
}

}  // namespace kestrel::cells
