#include "roles/gateway/slow_search_log.h"

#include <spdlog/spdlog.h>

#include "roles/gateway/search_json.h"

namespace kestrel::gateway {

void SlowSearchLog::add_search(std::string_view request_id, Clock::duration elapsed,
                               std::span<const query::AttemptProfile> profile) {
  std::uint64_t omitted_count = 0;
  {
    const MutexLock lock(mutex_);
    Deadline& earliest = *std::ranges::min_element(line_deadlines_);
    if (Clock::now() < earliest) {
      ++omitted_count_;
      return;
    }
    earliest = make_deadline(std::chrono::seconds(1));
    std::swap(omitted_count, omitted_count_);
  }
  http::JsonWriter writer;
  writer.begin_object().add_key("request_id").add_string(request_id);
  write_duration_field(elapsed, writer);
  write_profile_field(profile, writer);
  writer.add_key("omitted_searches").add_number(omitted_count);
  spdlog::info("slow search: {}", writer.end_object().take_text());
}

}  // namespace kestrel::gateway
