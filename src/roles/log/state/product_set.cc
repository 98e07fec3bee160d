#include "roles/log/state/product_set.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

namespace kestrel::log {
namespace {

constexpr std::size_t kIdsPerBlock = 250'000;
constexpr std::size_t kMaxVarintBytes = 10;

}  // namespace

ProductSet::PackedLeaf::PackedLeaf(std::span<const ProductId> ids) {
  std::array<std::uint8_t, kMaxSize * kMaxVarintBytes> bytes;
  std::uint8_t* end = bytes.data();
  ProductId previous_id = 0;
  for (const ProductId id : ids) {
    end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(id - previous_id, end);
    previous_id = id;
  }
  differences_.assign(bytes.data(), end);
}

std::span<const ProductId> ProductSet::PackedLeaf::get_items(std::vector<ProductId>& buffer) const {
  google::protobuf::io::CodedInputStream input(differences_.data(),
                                               static_cast<int>(differences_.size()));
  buffer.reserve(kMaxSize);
  for (ProductId id = 0, difference = 0; input.ReadVarint64(&difference);) {
    buffer.push_back(id += difference);
  }
  return buffer;
}

void ProductSet::edit_ids(std::span<const ProductId> product_ids, bool is_insertion) {
  std::vector<ProductId> sorted_ids(product_ids.begin(), product_ids.end());
  std::ranges::sort(sorted_ids);
  std::vector<IdSet::Edit> edits;
  edits.reserve(sorted_ids.size());
  for (const ProductId id : sorted_ids) {
    if (edits.empty() || edits.back().item != id) edits.push_back({id, is_insertion});
  }
  ids_.apply_edits(edits);
}

std::vector<ProductId> ProductSet::list_ids(ProductId min_id, std::size_t limit) const {
  return ids_.list_items(ids_.count_items_below(min_id), limit);
}

SnapshotPart ProductSet::capture_snapshot(bool is_staged) const {
  return [ids = ids_, is_staged](const SnapshotSink& sink) {
    const std::size_t end_index = std::max<std::size_t>(ids.get_size(), is_staged ? 1 : 0);
    for (std::size_t first_index = 0; first_index < end_index; first_index += kIdsPerBlock) {
      const std::vector<ProductId> block_ids = ids.list_items(first_index, kIdsPerBlock);
      pb::LogSnapshotBlock block;
      block.set_are_delistings_staged(is_staged);
      block.mutable_delisted_product_ids()->Add(block_ids.begin(), block_ids.end());
      RETURN_IF_ERROR(sink(std::move(block)));
    }
    return Status();
  };
}

}  // namespace kestrel::log
