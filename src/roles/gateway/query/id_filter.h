#pragma once

#include <vector>

#include "base/bloom_filter.h"
#include "base/types.h"
#include "cluster/proto/search.pb.h"

namespace kestrel::query {

// An image and a product with the same ID have different keys.
inline std::uint64_t make_image_key(ImageId image_id) { return image_id; }
inline std::uint64_t make_product_key(ProductId product_id) { return mix_bits(product_id); }

// A Bloom filter of the image and product keys of some rows. It has no false negatives.
class IdFilter {
 public:
  explicit IdFilter(std::size_t byte_count) : blocks_(byte_count / sizeof(Block) + 1) {}

  void add_key(std::uint64_t key) {
    const BloomProbe probe(key);
    probe.set_bits(blocks_[probe.get_block_index(blocks_.size())]);
  }
  void add_page(const pb::IdPage& page) {
    std::uint64_t id = 0;
    for (const std::int64_t delta : page.image_id_deltas()) add_key(make_image_key(id += delta));
    id = 0;
    for (const std::int64_t delta : page.product_id_deltas())
      add_key(make_product_key(id += delta));
  }
  bool may_contain(const BloomProbe& probe) const {
    return probe.test_bits(blocks_[probe.get_block_index(blocks_.size())]);
  }
  std::size_t get_memory_bytes() const { return blocks_.size() * sizeof(Block); }

 private:
  struct alignas(sizeof(BloomBlock)) Block : BloomBlock {};

  std::vector<Block> blocks_;
};

}  // namespace kestrel::query
