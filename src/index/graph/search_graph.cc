#include "index/graph/search_graph.h"

#include <numeric>

namespace kestrel::graph {

LengthCode encode_length(float length) {
  const int code = (std::bit_cast<std::int32_t>(length) >> 18) + 1 - (120 << 5);
  return std::clamp(code, 1, 255);
}

void EdgeList::store_slots(const Slots& slots) {
  std::array<std::uint64_t, kWordCount + 1> words{};
  for (std::size_t slot = 0; slot < kMaxDegree; ++slot) {
    const std::size_t word = slot * kIndexBits / 64;
    const std::size_t shift = slot * kIndexBits % 64;
    words[word] |= std::uint64_t{slots[slot]} << shift;
    words[word + 1] |= std::uint64_t{slots[slot]} >> 1 >> (63 - shift);
  }
  for (std::size_t word = 0; word < kWordCount; ++word) {
    words_[word].store(words[word], std::memory_order_release);
  }
}

std::uint32_t Layer::add_node(const simd::Int8Vector& vector, std::uint32_t payload,
                              LengthCode radius) {
  std::uint32_t index = nodes.size();
  if (released_slot_count > 0) {
    const std::lock_guard lock(slot_mutex);
    index = released_slots.back();
    released_slots.pop_back();
    if (--released_slot_count < released_slots.capacity() / 4) released_slots.shrink_to_fit();
  }
  KESTREL_CHECK(index < nodes.capacity(), "capacity={}", nodes.capacity());
  vectors[index] = vector;
  edges[index].clear_slots(index);
  Node& node = nodes[index];
  node.payload.store(payload, std::memory_order_relaxed);
  node.radius = radius;
  node.edge_length.store(0, std::memory_order_relaxed);
  node.in_degree.store(0, std::memory_order_relaxed);
  if (radius > max_radius) max_radius = radius;
  node.state.store(NodeState::kOrdinary, std::memory_order_release);
  if (index == nodes.size()) {
    vectors.resize(index + 1);
    edges.resize(index + 1);
    nodes.resize(index + 1);
  }
  added_indexes.push_back(index);
  return index;
}

void Layer::release_slots(std::span<const std::uint32_t> indexes) {
  const std::lock_guard lock(slot_mutex);
  released_slots.insert(released_slots.end(), indexes.rbegin(), indexes.rend());
  released_slot_count = released_slots.size();
}

void Layer::compute_cosines(const simd::Int16Query& query, std::uint32_t begin,
                            std::span<float> cosines) const {
  const std::size_t added_count = added_indexes.size();
  const std::size_t slot_count = nodes.size();
  // The order of these loads can only overstate the number of free slots.
  const bool has_free_slots = slot_count + removed_count > added_count;
  for (std::size_t offset = 0; offset < cosines.size();) {
    std::size_t end = has_free_slots ? offset : cosines.size();
    while (end < cosines.size() && !nodes[begin + end].is_free()) ++end;
    if (end > offset) {
      simd::compute_cosines(query, &vectors[begin + offset], sizeof(simd::Int8Vector), end - offset,
                            &cosines[offset]);
    }
    if (end < cosines.size()) cosines[end] = NAN;
    offset = end + 1;
  }
}

std::vector<std::uint32_t> Layer::get_edges(std::uint32_t index) const {
  std::vector<std::uint32_t> targets;
  targets.reserve(kMaxDegree + 1);
  for (const std::uint32_t target : edges[index].load_slots()) {
    if (target != index) targets.push_back(target);
  }
  return targets;
}

void Layer::set_edges(std::uint32_t index, std::span<const std::uint32_t> targets) {
  EdgeList::Slots slots = edges[index].load_slots();
  std::array<bool, kMaxDegree> is_present{};
  for (std::uint32_t& target : slots) {
    if (target == index) continue;
    if (const auto match = std::ranges::find(targets, target); match != targets.end()) {
      is_present[match - targets.begin()] = true;
    } else {
      --nodes[target].in_degree;
      target = index;
    }
  }
  std::size_t slot = 0;
  for (std::size_t rank = 0; rank < targets.size(); ++rank) {
    if (is_present[rank]) continue;
    while (slots[slot] != index) ++slot;
    slots[slot] = targets[rank];
    ++nodes[targets[rank]].in_degree;
  }
  edges[index].store_slots(slots);
}

void Layer::update_edge_length(std::uint32_t index) {
  const std::vector<std::uint32_t> targets = get_edges(index);
  if (targets.empty()) return;
  for (const std::uint32_t target : targets) __builtin_prefetch(&vectors[target]);
  std::array<float, kMaxDegree> cosines{};
  simd::gather_cosines(simd::widen_to_query(vectors[index]), vectors.data(), targets,
                       cosines.data());
  const float mean_cosine = std::reduce(cosines.begin(), cosines.end()) / targets.size();
  nodes[index].edge_length.store(encode_length(convert_to_length(mean_cosine)),
                                 std::memory_order_relaxed);
}

}  // namespace kestrel::graph
