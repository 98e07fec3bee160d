#include "tools/import/synthetic_source.h"

#include <absl/numeric/int128.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/bytes.h"
#include "cluster/manifest/reservation.h"
#include "tools/synthetic/merchant_rules.h"
#include "tools/synthetic/product_values.h"

namespace kestrel::bulk_import {
namespace {

constexpr double kMaxSpanDays = 10'000;
constexpr std::uint64_t kMaxRowCount = manifest::kReservedPositionCount;
constexpr std::uint64_t kRowsPerFile = 1 << 18;
// A float32 vector and a CSV row.
constexpr std::uint64_t kBytesPerRow = 300;

struct ImageRange {
  ImageId first_id;
  std::uint64_t row_count;
  TimeMs span_ms;
};

class SyntheticReader final : public BlockReader {
 public:
  SyntheticReader(const ImageRange& range, synthetic::Corpus corpus, bool has_attributes,
                  std::size_t file_index, TimeMs end_time_ms)
      : range_(range),
        corpus_(corpus),
        has_attributes_(has_attributes),
        first_time_ms_(end_time_ms - range.span_ms),
        next_index_(file_index * kRowsPerFile),
        end_index_(std::min(next_index_ + kRowsPerFile, range.row_count)) {}

  Result<RowBlock> read_block(std::size_t max_row_count) override {
    const RowBlock block{std::min(max_row_count, end_index_ - next_index_),
                         std::bind_front(&SyntheticReader::generate_rows, this, next_index_)};
    next_index_ += block.row_count;
    return block;
  }

 private:
  Status generate_rows(std::uint64_t index, std::span<ImageRow> rows,
                       AttributeTable& attributes) const {
    for (ImageRow& row : rows) {
      const auto offset_ms =
          static_cast<TimeMs>(absl::uint128(index) * range_.span_ms / range_.row_count);
      row = synthetic::make_image_row(range_.first_id + index++, 0, first_time_ms_ + offset_ms,
                                      corpus_);
      if (!has_attributes_) continue;
      const AttributeValues values = synthetic::ProductValues(row.product_id).pack_words();
      row.attribute_id = attributes.add_values(values);
      row.position = compute_checksum(view_array_bytes(values));
    }
    return {};
  }

  const ImageRange range_;
  const synthetic::Corpus corpus_;
  const bool has_attributes_;
  const TimeMs first_time_ms_;
  std::uint64_t next_index_;
  const std::uint64_t end_index_;
};

class SyntheticSource final : public RowSource {
 public:
  SyntheticSource(const ImageRange& range, synthetic::Corpus corpus, bool has_attributes)
      : range_(range), corpus_(corpus), has_attributes_(has_attributes) {
    if (has_attributes)
      state_.schema = std::make_shared<attributes::Schema>(synthetic::make_product_schema());
  }

  std::vector<std::uint64_t> get_file_sizes() const override {
    std::vector<std::uint64_t> sizes;
    for (std::uint64_t index = 0; index < range_.row_count; index += kRowsPerFile) {
      sizes.push_back(std::min(kRowsPerFile, range_.row_count - index) * kBytesPerRow);
    }
    return sizes;
  }

  std::uint64_t get_signature() const override {
    return compute_checksum(view_object_bytes(range_), static_cast<std::uint64_t>(corpus_)) +
           (has_attributes_ ? 1 : 0);
  }

  Result<std::unique_ptr<BlockReader>> open_file(std::size_t file_index,
                                                 TimeMs start_time_ms) const override {
    return std::make_unique<SyntheticReader>(range_, corpus_, has_attributes_, file_index,
                                             start_time_ms);
  }

  // The generator's values have fixed indexes.
  Status set_final_schema(const attributes::SharedSchema& schema) const override {
    for (int index = 0; const pb::Attribute& own : state_.schema->get_message().attributes()) {
      const pb::Attribute& stored = schema->get_attribute(index++);
      if (stored.name() == own.name() &&
          std::ranges::mismatch(own.tags(), stored.tags()).in1 == own.tags().end()) {
        continue;
      }
      return absl::FailedPreconditionError(
          "synthetic attributes need a cluster without other attributes or tags; no image was "
          "imported");
    }
    return {};
  }

  std::string describe_row(RowLocation location) const override {
    return fmt::format("synthetic row {}",
                       location / kMaxRowsPerFile * kRowsPerFile + location % kMaxRowsPerFile);
  }

  const CatalogState& get_catalog_state() const override { return state_; }

  std::optional<std::string> get_fingerprint() const override {
    return fmt::format("synthetic {}:{} span_ms={}{}{}", range_.first_id,
                       range_.first_id + range_.row_count, range_.span_ms,
                       corpus_ == synthetic::Corpus::kTrained ? " corpus=trained" : "",
                       has_attributes_ ? " attributes" : "");
  }

 private:
  const ImageRange range_;
  const synthetic::Corpus corpus_;
  const bool has_attributes_;
  CatalogState state_{.writes = synthetic::make_merchant_rule_writes(),
                      .keeps_existing_rules = true};
};

}  // namespace

Result<std::unique_ptr<RowSource>> make_synthetic_source(const std::string& id_range,
                                                         double span_days, synthetic::Corpus corpus,
                                                         bool has_attributes) {
  const std::vector<std::string> bounds = absl::StrSplit(id_range, ':');
  ImageId first_id = 0;
  ImageId end_id = 0;
  if (bounds.size() != 2 || !absl::SimpleAtoi(bounds[0], &first_id) ||
      !absl::SimpleAtoi(bounds[1], &end_id) || first_id >= end_id) {
    return make_error(StatusCode::kInvalidArgument, "'{}' is not FIRST:END with FIRST < END",
                      id_range);
  }
  if (end_id - first_id > kMaxRowCount) {
    return make_error(StatusCode::kInvalidArgument, "'{}' has more than {} images", id_range,
                      kMaxRowCount);
  }
  if (!(span_days >= 0 && span_days <= kMaxSpanDays)) {
    return make_error(StatusCode::kInvalidArgument, "span_days={} is outside [0, {}]", span_days,
                      kMaxSpanDays);
  }
  return std::make_unique<SyntheticSource>(
      ImageRange{first_id, end_id - first_id, convert_days_to_ms(span_days)}, corpus,
      has_attributes);
}

}  // namespace kestrel::bulk_import
