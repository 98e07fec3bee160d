// For tests: nodes in plain arrays, and a scorer and a calibration target without codes.
#pragma once

#include <numeric>

#include "index/cells/calibration.h"
#include "index/cells/cell_search.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {

inline Vector add_noise(const Vector& vector, float norm, std::mt19937_64& generator) {
  return convert_to_vector(
      (view_column(vector) + norm * view_column(draw_unit_vector(generator))).normalized());
}

// Each node is one product, whose ID is the node's number. The basis is that of requests.
struct TestNodes {
  void add_node(std::vector<Vector> photos) {
    Column sum = Column::Zero();
    for (const Vector& photo : photos) sum += view_column(photo);
    const auto owner = static_cast<std::uint16_t>(shapes.size() % 97);
    shapes.push_back({convert_to_vector(sum.normalized()), std::move(photos), owner});
    vectors.push_back(encode_direction(shapes.back().vector));
  }

  NodeReader make_reader() const {
    return [this](std::span<const std::uint32_t> nodes, std::span<NodeShape> output) {
      std::ranges::transform(nodes, output.begin(),
                             [&](std::uint32_t node) { return shapes[node]; });
      return Status();
    };
  }

  // Indexes the first `node_count` nodes, and has room for as many appends as there are nodes.
  std::unique_ptr<CellIndex> build_index(std::size_t node_count,
                                         std::size_t nodes_per_cell = 40) const {
    const auto layout = arrange_cells(vectors, graph::make_full_cluster(node_count),
                                      {.nodes_per_cell = nodes_per_cell, .cells_per_group = 3});
    return CellIndex::build(layout, make_reader(), {.max_appended_count = shapes.size()}).value();
  }

  float get_score(const Vector& query, std::uint32_t node) const {
    float score = -1;
    for (const Vector& photo : shapes[node].photos)
      score = std::max(score, view_column(query).dot(view_column(photo)));
    return score;
  }

  std::vector<NodeShape> shapes;
  std::vector<simd::Int8Vector> vectors;
};

class TestScorer final : public NodeScorer {
 public:
  TestScorer(const TestNodes& nodes, const Vector& query, const StopRule& rule,
             index::HitCollector& hits, std::optional<ProductId> excluded_product_id = {})
      : NodeScorer(rule),
        nodes_(nodes),
        query_(query),
        hits_(hits),
        excluded_product_id_(excluded_product_id) {
    set_scores(hits.get_best_score(), hits.get_score_bound());
  }

  Status score_nodes(const NodeBatch& batch) override {
    for (const std::uint32_t node : batch.nodes) {
      scored_nodes.push_back(node);
      if (node != excluded_product_id_)
        hits_.add_hit(
            {.product_id = node, .position = node, .score = nodes_.get_score(query_, node)});
    }
    set_scores(hits_.get_best_score(), hits_.get_score_bound());
    return {};
  }

  std::vector<std::uint32_t> scored_nodes;

 private:
  const TestNodes& nodes_;
  const Vector& query_;
  index::HitCollector& hits_;
  std::optional<ProductId> excluded_product_id_;
};

}  // namespace kestrel::cells
