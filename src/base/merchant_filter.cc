#include "base/merchant_filter.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <mutex>
#include <shared_mutex>

namespace kestrel {
namespace {

constexpr std::size_t kChunkSize = 1 << 16;

struct OrdinalTable {
  std::shared_mutex mutex;
  absl::flat_hash_map<MerchantId, MerchantOrdinal> ordinals;
  // By ordinal. An element is written once, before its ordinal is returned, and never moves.
  std::array<std::unique_ptr<MerchantId[]>, kChunkSize> id_chunks;
};

OrdinalTable& get_table() {
  static auto* const kTable = new OrdinalTable();  // Outlives the threads that run during exit.
  return *kTable;
}

void set_bit(MerchantOrdinal ordinal, std::vector<std::uint64_t>& words) {
  if (ordinal / 64 >= words.size()) words.resize(ordinal / 64 + 1);
  words[ordinal / 64] |= std::uint64_t{1} << (ordinal % 64);
}

}  // namespace

MerchantOrdinal assign_merchant_ordinal(MerchantId merchant_id) {
  if (const auto ordinal = find_merchant_ordinal(merchant_id)) return *ordinal;
  OrdinalTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  const auto [entry, is_new] = table.ordinals.try_emplace(merchant_id, table.ordinals.size());
  const MerchantOrdinal ordinal = entry->second;
  if (is_new) {
    auto& chunk = table.id_chunks[ordinal / kChunkSize];
    if (!chunk) chunk = std::make_unique_for_overwrite<MerchantId[]>(kChunkSize);
    chunk[ordinal % kChunkSize] = merchant_id;
  }
  return ordinal;
}

std::optional<MerchantOrdinal> find_merchant_ordinal(MerchantId merchant_id) {
  OrdinalTable& table = get_table();
  const std::shared_lock lock(table.mutex);
  const auto entry = table.ordinals.find(merchant_id);
  return entry == table.ordinals.end() ? std::nullopt : std::optional(entry->second);
}

MerchantId get_merchant_id(MerchantOrdinal ordinal) {
  return get_table().id_chunks[ordinal / kChunkSize][ordinal % kChunkSize];
}

std::size_t count_merchant_ordinals() {
  OrdinalTable& table = get_table();
  const std::shared_lock lock(table.mutex);
  return table.ordinals.size();
}

MerchantFilter::MerchantFilter(std::vector<std::uint64_t> words) : words_(std::move(words)) {
  words_.push_back(0);
}

MerchantFilter MerchantFilter::make_unrestricted() {
  MerchantFilter filter;
  filter.words_.back() = ~std::uint64_t{0};
  return filter;
}

MerchantFilter MerchantFilter::select_merchants(const std::function<bool(MerchantId)>& predicate) {
  std::vector<std::uint64_t> words;
  for (std::size_t ordinal = count_merchant_ordinals(); ordinal-- > 0;) {
    if (predicate(get_merchant_id(ordinal))) set_bit(ordinal, words);
  }
  return MerchantFilter(std::move(words));
}

void MerchantFilter::restrict_to(std::span<const MerchantId> merchant_ids) {
  std::vector<std::uint64_t> words;
  words.reserve(words_.size());
  for (const MerchantId merchant_id : merchant_ids) {
    const std::optional<MerchantOrdinal> ordinal = find_merchant_ordinal(merchant_id);
    if (ordinal && contains(*ordinal)) set_bit(*ordinal, words);
  }
  *this = MerchantFilter(std::move(words));
}

void MerchantFilter::remove_merchant(MerchantId merchant_id) {
  const MerchantOrdinal ordinal = assign_merchant_ordinal(merchant_id);
  words_.resize(std::max<std::size_t>(words_.size(), ordinal / 64 + 2), words_.back());
  words_[ordinal / 64] &= ~(std::uint64_t{1} << (ordinal % 64));
}

void MerchantFilter::keep_ordinals(std::span<const std::uint64_t> words,
                                   bool keeps_later_ordinals) {
  words_.resize(std::max(words_.size(), words.size() + 1), words_.back());
  std::ranges::transform(words, words_, words_.begin(), std::bit_and());
  if (!keeps_later_ordinals) std::ranges::fill(std::span(words_).subspan(words.size()), 0);
}

bool MerchantFilter::is_visible(MerchantId merchant_id) const {
  return contains(find_merchant_ordinal(merchant_id).value_or(~MerchantOrdinal{0}));
}

std::size_t MerchantFilter::count_merchants() const {
  if (words_.back() != 0) return count_merchant_ordinals();
  std::size_t merchant_count = 0;
  for (const std::uint64_t word : words_) merchant_count += std::popcount(word);
  return merchant_count;
}

}  // namespace kestrel
