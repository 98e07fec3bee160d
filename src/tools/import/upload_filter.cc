#include "tools/import/upload_filter.h"

namespace kestrel::bulk_import {

UploadFilter::UploadFilter(RowIds ids, const pb::ImportOrigin& origin, TimeMs start_time_ms,
                           LogPosition overwritten_position)
    : origin_(origin),
      min_saved_time_ms_(start_time_ms - convert_days_to_ms(1)),
      overwritten_position_(overwritten_position),
      saved_images_(ids.image_ids),
      overrides_(std::move(ids.image_ids), std::move(ids.product_ids), std::move(ids.merchant_ids),
                 origin.start_position()) {}

Status UploadFilter::read_new_records(log_client::LogClient& client) {
  ASSIGN_OR_RETURN(const auto confirmation,
                   client.confirm_commit(make_deadline(std::chrono::seconds(60))));
  RETURN_IF_ERROR(client.read_records(
      {origin_.checked_position(), confirmation.commit_position(), /*with_vectors=*/false},
      [&](const pb::Record& record) {
        add_record(record);
        return Status();
      }));
  origin_.set_checked_position(confirmation.commit_position());
  return {};
}

void UploadFilter::add_record(const pb::Record& record) {
  const pb::Write& write = record.write();
  if (write.has_import_origin()) {
    const bool is_same_source =
        write.import_origin().source_checksum() == origin_.source_checksum();
    const auto& ids = write.upload_images().image_ids();
    saved_images_.set_flags(std::span(ids.data(), ids.size()),
                            is_same_source && record.time_ms() >= min_saved_time_ms_);
    if (is_same_source && !overwritten_ && record.last_position() <= overwritten_position_) {
      overwritten_ = overrides_;
    }
    if (is_same_source) return;
  }
  if (record.last_position() > overwritten_position_) {
    overrides_.add_write(write);
  } else if (overwritten_) {
    overwritten_->add_write(write);
  }
}

}  // namespace kestrel::bulk_import
