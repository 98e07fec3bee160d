#include "cluster/visibility/filter_resolver.h"

#include <mutex>

namespace kestrel::visibility {
namespace {

// A search waits for at most this many tree updates of a large write.
constexpr std::size_t kWordsPerLock = 256;
// A region gets a bitmap once that takes at most twice the memory of its words in the tree.
constexpr std::size_t kBitmapWordsPerSetWord = 4;
constexpr std::size_t kMinDenseWordCount = 32;

// Returns the bits at their offset in a 64-bit word.
std::uint64_t get_wide_bits(const SetWord& word) {
  return std::uint64_t{word.bits} << (word.get_index() % 2 * 32);
}

void toggle_bits(const SetWord& word, std::span<std::uint64_t> bitmap) {
  bitmap[word.get_index() / 2] ^= get_wide_bits(word);
}

// Calls visit(name) once for each region's set within the ascending `words`.
template <typename Words, typename Visit>
void visit_region_sets(const Words& words, const Visit& visit) {
  std::optional<std::uint64_t> region_key;
  for (const SetWord& word : words) {
    if (word.get_kind() == kExcludingRegion && std::exchange(region_key, word.key) != word.key)
      visit(SetName{kExcludingRegion, word.key});
  }
}

}  // namespace

void FilterResolver::add_version(LogPosition position, std::shared_ptr<const RuleSet> rules,
                                 const StagedRules& staged_rules) {
  if (staged_ && staged_->rules_ == rules) commit_staged_rules(position);
  index_rules(position, std::move(rules));
  if (!staged_rules) return staged_.reset();
  if (!staged_) {
    staged_ = std::make_unique<FilterResolver>();
    staged_->rules_ = rules_;
    staged_->keyless_sets_ = keyless_sets_;
    staged_->keyed_sets_ = keyed_sets_;
    staged_->region_bitmaps_ = region_bitmaps_;
  }
  staged_->index_rules(position, *staged_rules);
  staged_->differences_.clear();
}

void FilterResolver::commit_staged_rules(LogPosition position) {
  const std::lock_guard lock(mutex_);
  previous_ = std::move(staged_);
  previous_->oldest_position_ = std::exchange(oldest_position_, position);
  rules_.swap(previous_->rules_);
  keyless_sets_.swap(previous_->keyless_sets_);
  keyed_sets_.swap(previous_->keyed_sets_);
  region_bitmaps_.swap(previous_->region_bitmaps_);
  differences_.swap(previous_->differences_);
}

void FilterResolver::resize_keyless_sets() {
  const std::size_t word_count = count_merchant_ordinals() / 64 + 1;
  for (std::vector<std::uint64_t>& bitmap : keyless_sets_) bitmap.resize(word_count);
}

void FilterResolver::index_first_rules(LogPosition position, const RuleSet& rules) {
  visit_memberships(rules, [this](std::span<const SetWord> words) {
    const std::lock_guard lock(mutex_);
    resize_keyless_sets();
    for (const SetWord& word : words) toggle_word(word);
  });
  visit_region_sets(keyed_sets_, [this](SetName region) { update_region_bitmap(region); });
  const std::lock_guard lock(mutex_);
  oldest_position_ = position;
}

void FilterResolver::index_rules(LogPosition position, std::shared_ptr<const RuleSet> rules) {
  if (rules == rules_) return;
  if (!rules_) {
    rules_ = std::move(rules);
    return index_first_rules(position, *rules_);
  }
  std::vector<SetWord> words = compute_difference(*rules_, *rules);
  std::unique_lock lock(mutex_);
  resize_keyless_sets();
  const std::uint64_t word_offset =
      differences_.empty() ? 0 : differences_.back().word_offset + differences_.back().words.size();
  differences_.push_back({position, std::move(words), word_offset});
  Difference& difference = differences_.back();
  for (const SetWord& word : difference.words) {
    toggle_word(word);
    if (++difference.applied_count % kWordsPerLock != 0) continue;
    lock.unlock();
    lock.lock();
  }
  lock.unlock();
  visit_region_sets(difference.words, [this](SetName region) { update_region_bitmap(region); });
  rules_ = std::move(rules);
}

LogPosition FilterResolver::find_expiry_position(const RuleSet* next_rules,
                                                 std::uint64_t max_bytes) const {
  if (next_rules == rules_.get() || differences_.empty()) return 0;
  const std::uint64_t end_offset =
      differences_.back().word_offset + differences_.back().words.size();
  LogPosition position = 0;
  for (const Difference& difference : differences_) {
    if (end_offset - difference.word_offset <= max_bytes / sizeof(SetWord)) {
      break;
    }
    position = difference.position;
  }
  return position;
}

void FilterResolver::expire_versions(LogPosition oldest_position) {
  // Both are freed after the lock is released.
  std::vector<Difference> expired_differences;
  std::unique_ptr<FilterResolver> expired_resolver;
  const std::lock_guard lock(mutex_);
  if (oldest_position_ <= oldest_position) expired_resolver = std::move(previous_);
  while (!differences_.empty() && differences_.front().position <= oldest_position) {
    oldest_position_ = differences_.front().position;
    expired_differences.push_back(std::move(differences_.front()));
    differences_.pop_front();
  }
}

void FilterResolver::toggle_word(const SetWord& word) {
  if (word.get_kind() < kKeylessKindCount) return toggle_bits(word, keyless_sets_[word.get_kind()]);
  const auto [stored, is_new] = keyed_sets_.insert(word);
  if (!is_new && (stored->bits ^= word.bits) == 0) keyed_sets_.erase(stored);
}

// Only the writer changes the sets, so it reads them without the lock.
void FilterResolver::update_region_bitmap(SetName region) {
  const std::size_t bitmap_size = keyless_sets_[0].size();
  std::size_t missing_count = std::max(bitmap_size / kBitmapWordsPerSetWord, kMinDenseWordCount);
  for (auto word = keyed_sets_.lower_bound(SetWord(region, 0));
       missing_count > 0 && word != keyed_sets_.end() && word->belongs_to(region); ++word) {
    --missing_count;
  }
  if (missing_count > 0 && !region_bitmaps_.contains(region.key)) return;
  std::vector<std::uint64_t> bitmap(bitmap_size);
  read_set(region, UINT64_MAX, bitmap);
  const std::lock_guard lock(mutex_);
  if (missing_count > 0) {
    region_bitmaps_.erase(region.key);
  } else {
    region_bitmaps_[region.key] = std::move(bitmap);
  }
}

void FilterResolver::read_set(SetName name, LogPosition read_position,
                              std::span<std::uint64_t> bitmap) const {
  if (name.kind < kKeylessKindCount) {
    std::ranges::copy(keyless_sets_[name.kind], bitmap.begin());
  } else {
    std::ranges::fill(bitmap, 0);
    const auto end = keyed_sets_.end();
    for (auto word = keyed_sets_.lower_bound(SetWord(name, 0));
         word != end && word->belongs_to(name); ++word) {
      toggle_bits(*word, bitmap);
    }
  }
  for (auto later = differences_.rbegin();
       later != differences_.rend() && later->position > read_position; ++later) {
    const auto applied_words = std::span(later->words).first(later->applied_count);
    for (const SetWord& word : find_set_words(applied_words, name)) toggle_bits(word, bitmap);
  }
}

bool FilterResolver::has_changed_since(SetName name, LogPosition read_position) const {
  for (auto later = differences_.rbegin();
       later != differences_.rend() && later->position > read_position; ++later) {
    if (!find_set_words(later->words, name).empty()) return true;
  }
  return false;
}

template <typename Visit>
void FilterResolver::visit_set(SetName name, LogPosition read_position, const Visit& visit) const {
  const auto visit_bitmap = [&](std::span<const std::uint64_t> bitmap) {
    for (std::size_t index = 0; index < bitmap.size(); ++index) visit(index, bitmap[index]);
  };
  if (name.kind < kKeylessKindCount || has_changed_since(name, read_position)) {
    std::vector<std::uint64_t> bitmap(keyless_sets_[0].size());
    read_set(name, read_position, bitmap);
    return visit_bitmap(bitmap);
  }
  if (name.kind == kExcludingRegion && region_bitmaps_.contains(name.key))
    return visit_bitmap(region_bitmaps_.at(name.key));
  const auto end = keyed_sets_.end();
  for (auto word = keyed_sets_.lower_bound(SetWord(name, 0)); word != end && word->belongs_to(name);
       ++word) {
    visit(word->get_index() / 2, get_wide_bits(*word));
  }
}

// Most sets of a buyer are sparse, so this starts from the public merchants and applies the others
// one by one. Exclusions come last, because they override approvals.
std::optional<MerchantFilter> FilterResolver::resolve_filter(LogPosition read_position,
                                                             BuyerId buyer_id,
                                                             std::string_view region) const {
  const auto [public_set, approved_only_set, excluding_set, approving_set, blocking_set] =
      list_buyer_sets(buyer_id, region);
  const std::shared_lock lock(mutex_);
  if (read_position < oldest_position_) {
    return previous_ ? previous_->resolve_filter(read_position, buyer_id, region) : std::nullopt;
  }
  std::vector<std::uint64_t> words;
  words.reserve(keyless_sets_[0].size() + 1);
  words.resize(keyless_sets_[0].size());
  read_set(public_set, read_position, words);

  std::span<const std::uint64_t> is_approved_only = keyless_sets_[approved_only_set.kind];
  std::vector<std::uint64_t> earlier_bitmap;
  if (has_changed_since(approved_only_set, read_position)) {
    earlier_bitmap.resize(words.size());
    read_set(approved_only_set, read_position, earlier_bitmap);
    is_approved_only = earlier_bitmap;
  }
  visit_set(approving_set, read_position, [&](std::size_t index, std::uint64_t bits) {
    words[index] = compute_visibility(words[index], is_approved_only[index], 0, bits, 0);
  });
  visit_set(excluding_set, read_position, [&](std::size_t index, std::uint64_t bits) {
    words[index] = compute_visibility(words[index], 0, bits, 0, 0);
  });
  visit_set(blocking_set, read_position, [&](std::size_t index, std::uint64_t bits) {
    words[index] = compute_visibility(words[index], 0, 0, 0, bits);
  });
  return MerchantFilter(std::move(words));
}

}  // namespace kestrel::visibility
