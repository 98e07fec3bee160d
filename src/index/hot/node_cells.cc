#include "index/hot/node_cells.h"

#include "index/hot/cell_calibration.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {
namespace {

// The writer waits for at most this many rows or slots at a time.
constexpr std::uint32_t kMaxLockedRowCount = 256;
constexpr std::size_t kMaxLockedSlotCount = 1 << 16;

// Leaves the owner unchanged.
void read_node_shape(const IndexData& data, std::uint32_t node_index, cells::NodeShape& shape) {
  const simd::Int8Vector& code = data.get_bottom_layer().vectors[node_index];
  shape.vector = convert_to_direction(code);
  shape.photos.assign(1, shape.vector);
  if (!data.is_group(node_index)) return;
  const GroupView group = data.get_group(node_index);
  shape.photos.resize(group.get_scales().size());
  for (std::size_t member = 0; member < shape.photos.size(); ++member)
    shape.photos[member] = convert_to_direction(group.decode_member(code, member));
}

// Returns the owner of the newest earlier row with the same vector, if there is one.
std::optional<std::uint16_t> find_earlier_owner(const IndexData& data, std::uint32_t row_index,
                                                VectorId id) {
  std::optional<std::uint16_t> owner;
  if (data.get_vector_rows(id).has_copies == 0) return owner;
  data.rows_by_vector.visit_candidates(hash_vector(data.get_code(id)), [&](std::uint32_t index) {
    if (index >= row_index || data.is_removed(index)) return true;
    const StoredRow row = data.rows.read_row(index);
    if (get_vector_id(row) == id) owner = get_owner(row[kMerchantIndex]);
    return !owner;
  });
  return owner;
}

void set_flag(std::vector<bool>& flags, std::size_t index) {
  if (flags.size() <= index) flags.resize(index + 1);
  flags[index] = true;
}

bool has_flag(const std::vector<bool>& flags, std::size_t index) {
  return index < flags.size() && flags[index];
}

// Returns a row count that divides no append_rows call.
std::uint32_t read_appended_row_count(IndexData& data) {
  const std::lock_guard lock(data.append_mutex);
  return data.rows.size();
}

}  // namespace

cells::HitRule scale_factors(cells::HitRule rule, float scale) {
  for (cells::StageFactors* factors : {&rule.near_factors, &rule.far_factors}) {
    for (float& factor : *factors) factor = factor < 1 ? std::min(factor * scale, 1.0F) : 1;
  }
  return rule;
}

cells::CellOptions NodeCells::get_options() { return {.max_appended_count = kMaxRowCount}; }

std::unique_ptr<NodeCells> NodeCells::build(const IndexData& data, std::uint32_t end_row,
                                            std::size_t thread_count,
                                            const std::stop_token& stop_token) {
  const graph::Layer& layer = data.get_bottom_layer();
  std::vector<std::uint16_t> owners(layer.nodes.size());
  std::vector<bool> has_rows(owners.size());
  for (std::uint32_t row_index = data.first_row; row_index < end_row; ++row_index) {
    if (data.is_removed(row_index)) continue;
    const std::uint32_t node_index = data.rows.read_field(row_index, kNodeIndex);
    const std::uint16_t owner = get_owner(data.rows.read_field(row_index, kMerchantIndex));
    owners[node_index] = has_rows[node_index] && owners[node_index] != owner ? kSharedOwner : owner;
    has_rows[node_index] = true;
  }
  std::vector<std::uint32_t> node_indexes;
  node_indexes.reserve(owners.size());
  for (std::uint32_t index = 0; index < owners.size(); ++index) {
    if (has_rows[index]) node_indexes.push_back(index);
  }
  const std::vector<cells::GroupLayout> layout =
      cells::arrange_cells(layer.vectors.get_span(), node_indexes,
                           {.thread_count = thread_count, .stop_token = stop_token});
  node_indexes = {};

  const auto read_nodes = [&](std::span<const std::uint32_t> indexes,
                              std::span<cells::NodeShape> shapes) {
    if (stop_token.stop_requested()) return absl::CancelledError("the build was stopped");
    for (const std::uint32_t index : indexes) {
      __builtin_prefetch(&layer.vectors[index]);
      if (data.is_group(index)) data.groups.prefetch_group(layer.nodes[index].payload);
    }
    for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
      read_node_shape(data, indexes[rank], shapes[rank]);
      shapes[rank].owner = owners[indexes[rank]];
    }
    return Status();
  };
  cells::CellOptions options = get_options();
  options.thread_count = thread_count;
  auto index = cells::CellIndex::build(layout, read_nodes, options);
  if (stop_token.stop_requested()) return nullptr;
  return std::make_unique<NodeCells>(std::move(index).value(), end_row);
}

NodeCells::NodeCells(std::unique_ptr<cells::CellIndex> index, std::uint32_t end_row)
    : index_(std::move(index)), initial_node_count_(index_->get_node_count()), end_row_(end_row) {
  for (std::size_t slot = 0; slot < index_->get_slot_count(); ++slot) {
    if (index_->slot_owners[slot] == kSharedOwner && index_->get_node(slot) != cells::kNoNode)
      set_flag(is_shared_, index_->get_node(slot));
  }
}

void NodeCells::add_rows(const IndexData& data, std::uint32_t end_row) {
  absl::flat_hash_map<std::uint32_t, std::uint16_t> owners_by_node;
  cells::NodeShape shape;
  for (; end_row_ < end_row; ++end_row_) {
    if (data.is_removed(end_row_)) continue;
    const StoredRow row = data.rows.read_row(end_row_);
    const VectorId id = get_vector_id(row);
    if (has_flag(is_shared_, id.node_index)) continue;
    const std::uint16_t owner = get_owner(row[kMerchantIndex]);
    const auto [entry, is_first] = owners_by_node.try_emplace(std::uint32_t{id.node_index}, owner);
    const auto earlier_owner = is_first ? find_earlier_owner(data, end_row_, id) : entry->second;
    if (earlier_owner == owner) continue;
    // A second slot is cheaper than the search for the first.
    shape.owner = earlier_owner ? kSharedOwner : owner;
    if (earlier_owner) set_flag(is_shared_, id.node_index);
    read_node_shape(data, id.node_index, shape);
    index_->append_node(id.node_index, shape);
  }
}

void NodeCells::remove_nodes(IndexData& data, std::span<const std::uint32_t> node_indexes) {
  std::vector<bool> is_removed;
  for (const std::uint32_t index : node_indexes) set_flag(is_removed, index);
  const std::size_t slot_count = node_indexes.empty() ? 0 : index_->get_slot_count();
  for (std::size_t begin = 0; begin < slot_count; begin += kMaxLockedSlotCount) {
    const std::lock_guard lock(data.append_mutex);
    index_->remove_nodes(
        [&](std::uint32_t index) {
          if (!has_flag(is_removed, index)) return false;
          if (index < is_shared_.size()) is_shared_[index] = false;
          return true;
        },
        begin, std::min(begin + kMaxLockedSlotCount, slot_count));
  }
}

bool NodeCells::is_outdated() const {
  const std::size_t node_count = index_->get_node_count();
  return 2 * index_->get_appended_count() > node_count || 2 * node_count < initial_node_count_;
}

bool needs_cell_rebuild(const IndexData& data) {
  const std::shared_ptr<const NodeCells> cells = data.get_cells();
  return cells ? cells->is_outdated()
               : data.get_bottom_layer().get_node_count() >= kMinCellNodeCount;
}

void rebuild_cells(IndexData& data, std::size_t thread_count, const std::stop_token& stop_token,
                   std::uint32_t min_node_count) {
  if (data.get_bottom_layer().get_node_count() < min_node_count) return data.set_cells(nullptr);
  std::uint32_t end_row = read_appended_row_count(data);
  std::shared_ptr<NodeCells> cells = NodeCells::build(data, end_row, thread_count, stop_token);
  if (!cells) return;
  calibrate_cells(data, {data.first_row, end_row}, thread_count, stop_token, *cells);
  // Indexing a row is a part of appending it, so this loop outruns the writer.
  while (data.rows.size() - end_row > kMaxLockedRowCount && !stop_token.stop_requested()) {
    end_row = read_appended_row_count(data);
    cells->add_rows(data, end_row);
  }
  if (stop_token.stop_requested()) return;
  const auto previous_cells = data.get_cells();  // It is destroyed outside the lock.
  const std::lock_guard lock(data.append_mutex);
  cells->add_rows(data, data.rows.size());
  data.set_cells(std::move(cells));
}

}  // namespace kestrel::hot
