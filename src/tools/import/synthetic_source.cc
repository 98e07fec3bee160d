#include "tools/import/synthetic_source.h"

#include <absl/numeric/int128.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "tools/synthetic/merchant_rules.h"

namespace kestrel::bulk_import {
namespace {

constexpr double kMaxSpanDays = 10'000;

class SyntheticSource final : public RowSource {
 public:
  SyntheticSource(ImageId first_id, ImageId end_id, TimeMs span_ms)
      : first_id_(first_id), row_count_(end_id - first_id), span_ms_(span_ms) {}

  std::uint64_t get_row_count() const override { return row_count_; }

  std::string get_fingerprint() const override {
    return fmt::format("synthetic {}:{} span_ms={}", first_id_, first_id_ + row_count_, span_ms_);
  }

  Status read_rows(std::uint64_t first_index, std::span<ImageRow> rows) const override {
    std::uint64_t index = first_index;
    for (ImageRow& row : rows) {
      const auto offset_ms = static_cast<TimeMs>(absl::uint128(index) * span_ms_ / row_count_);
      row = synthetic::make_image_row(first_id_ + index++, 0, end_time_ms_ - span_ms_ + offset_ms);
    }
    return {};
  }

  void set_start_time(TimeMs time_ms) override { end_time_ms_ = time_ms; }

  std::vector<pb::Write> get_merchant_rules() const override {
    return synthetic::make_merchant_rule_writes();
  }

 private:
  const ImageId first_id_;
  const std::uint64_t row_count_;
  const TimeMs span_ms_;
  TimeMs end_time_ms_ = 0;
};

}  // namespace

Result<std::unique_ptr<RowSource>> make_synthetic_source(const std::string& id_range,
                                                         double span_days) {
  const std::vector<std::string> bounds = absl::StrSplit(id_range, ':');
  ImageId first_id = 0;
  ImageId end_id = 0;
  if (bounds.size() != 2 || !absl::SimpleAtoi(bounds[0], &first_id) ||
      !absl::SimpleAtoi(bounds[1], &end_id) || first_id >= end_id) {
    return make_error(StatusCode::kInvalidArgument, "'{}' is not FIRST:END with FIRST < END",
                      id_range);
  }
  if (!(span_days >= 0 && span_days <= kMaxSpanDays)) {
    return make_error(StatusCode::kInvalidArgument, "span_days={} is outside [0, {}]", span_days,
                      kMaxSpanDays);
  }
  return std::make_unique<SyntheticSource>(first_id, end_id, convert_days_to_ms(span_days));
}

}  // namespace kestrel::bulk_import
