#include <fmt/ranges.h>

#include "base/bytes.h"
#include "endpoints/case_timer.h"
#include "tools/load/latency_histogram.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::endpoints {
namespace {

using load::HttpRequest;

constexpr std::size_t kReadCount = 256;
constexpr std::size_t kWriteCount = 100;
// Reports are polled at intervals. Back to back, they would time the pause between renderings.
constexpr std::size_t kReportCount = 20;
constexpr std::chrono::milliseconds kReportInterval{50};
// The images, products and merchants that the write cases create start here.
constexpr std::uint64_t kFirstOwnId = load::kFirstForeignImageId + (1ULL << 61);
// A prime, so that consecutive changes name distinct products all over the corpus.
constexpr std::uint64_t kProductIdStride = 1'000'003;

struct ReadCase {
  std::string name;
  HttpRequest request;
  std::string expected_text;
  bool is_report = false;
};

struct WriteCase {
  std::string name;
  std::string path;
  std::string list_field;
  std::function<std::string(std::size_t item_index)> format_item;
};

// Returns the `index`th of a fixed pseudorandom sequence of imported images that are not removed.
ImageId select_image(const load::CatalogModel& model, std::uint64_t index) {
  while (true) {
    index = mix_bits(index);
    const ImageId image_id = index % model.get_corpus().image_count;
    if (model.get_image_state(image_id, 1, load::kLatestPosition).visibility !=
        load::Visibility::kRemoved) {
      return image_id;
    }
  }
}

std::string format_own_id(std::size_t index) { return std::to_string(kFirstOwnId + index); }

// Gives the product kFirstOwnId `image_count` images. `extra_fields` each start with a comma.
HttpRequest make_replacement(std::size_t image_count, std::string_view extra_fields = "") {
  std::vector<std::string> images;
  for (ImageId id = kFirstOwnId; images.size() < image_count; ++id) {
    images.push_back(fmt::format(R"({{"image_id":{},"vector":[{}]}})", id,
                                 fmt::join(synthetic::embed_image(id), ",")));
  }
  return {"PUT", fmt::format("/v1/products/{}/images", kFirstOwnId),
          fmt::format(R"({{"merchant_id":{},"images":[{}]{}}})", kFirstOwnId,
                      fmt::join(images, ","), extra_fields)};
}

HttpRequest make_public_rules() {
  return {"PUT", fmt::format("/v1/merchants/{}/visibility", kFirstOwnId), R"({"mode":"public"})"};
}

Status delete_own_product(CaseTimer& timer) {
  const HttpRequest removal{"POST", "/v1/products/delete",
                            fmt::format(R"({{"product_ids":[{}]}})", kFirstOwnId)};
  return timer.get_context().api.send_write(removal).status();
}

Status time_read_case(CaseTimer& timer, const ReadCase& read_case) {
  if (!timer.is_selected("read " + read_case.name)) return {};
  TimedCase timed_case{
      "read " + read_case.name, kReadCount, [&](std::size_t) { return read_case.request; },
      [&](const std::string& body) { return require_text(body, read_case.expected_text); }};
  if (read_case.is_report) {
    timed_case.request_count = kReportCount;
    timed_case.idle_duration = kReportInterval;
  }
  return timer.run_case(timed_case);
}

Status time_write_case(CaseTimer& timer, const WriteCase& write_case, std::size_t item_count) {
  std::vector<HttpRequest> requests;
  for (std::size_t index = 0; requests.size() < kWriteCount;) {
    std::vector<std::string> items(item_count);
    for (std::string& item : items) item = write_case.format_item(index++);
    requests.push_back(
        {"POST", write_case.path,
         fmt::format(R"({{"{}":[{}]}})", write_case.list_field, fmt::join(items, ","))});
  }
  const Clock::time_point start_time = Clock::now();
  std::size_t reply_count = 0;
  std::string result;
  const auto check_reply = [&](const std::string& body) -> Status {
    ASSIGN_OR_RETURN(const LogPosition position, load::parse_log_position(body));
    if (++reply_count < kWriteCount) return {};
    const Clock::time_point end_time = Clock::now();
    RETURN_IF_ERROR(timer.wait_until_applied(position));
    result = fmt::format("all saved in {:.0f} ms, applied {:.0f} ms later",
                         load::convert_to_ms(end_time - start_time),
                         load::convert_to_ms(Clock::now() - end_time));
    return {};
  };
  return timer.run_case({fmt::format("{}, {} per request", write_case.name, item_count),
                         kWriteCount, [&](std::size_t index) { return requests[index]; },
                         check_reply, [&] { return result; }});
}

Status time_write_cases(CaseTimer& timer, std::span<const WriteCase> cases) {
  for (const std::size_t item_count : {1, 1000}) {
    for (const WriteCase& write_case : cases)
      RETURN_IF_ERROR(time_write_case(timer, write_case, item_count));
  }
  return {};
}

}  // namespace

Status time_catalog_reads(CaseTimer& timer) {
  const std::vector<ReadCase> cases = {
      {"list, unknown merchant", {"GET", "/v1/merchants/0/images"}, R"("images":[])"},
      {"list 100, smallest merchant", {"GET", "/v1/merchants/40000/images"}, "image_id"},
      {"list 100, largest merchant", {"GET", "/v1/merchants/1/images"}, "next_cursor"},
      {"list 1,000, largest merchant", {"GET", "/v1/merchants/1/images?limit=1000"}, "image_id"},
      {"merchant rules", {"GET", "/v1/merchants/1/visibility"}, "mode"},
      {"count", {"POST", "/v1/count", "{}"}, R"("partial":false)"},
      {"status", {"GET", "/v1/status"}, "watermark", /*is_report=*/true},
      {"keys", {"GET", "/v1/admin/keys"}, "scopes", /*is_report=*/true},
      {"metrics", {"GET", "/metrics"}, "kestrel_", /*is_report=*/true},
      {"readiness", {"GET", "/readyz"}, ""}};
  for (const ReadCase& read_case : cases) RETURN_IF_ERROR(time_read_case(timer, read_case));
  if (!timer.is_selected("read image")) return {};
  const auto make_lookup = [&](std::size_t index) {
    return HttpRequest{
        "GET", fmt::format("/v1/images/{}", select_image(timer.get_context().model, index))};
  };
  return timer.run_case({"read image", kReadCount, make_lookup});
}

Status time_writes(CaseTimer& timer) {
  if (!timer.is_selected("write")) return {};
  const auto format_rule = [](std::size_t index) {
    return fmt::format(R"({{"merchant_id":{},"mode":"public","approve_buyers":[{}]}})",
                       kFirstOwnId + index % 1000, index);
  };
  const auto format_image = [](std::size_t index) {
    const ImageId id = kFirstOwnId + index;
    return fmt::format(R"({{"image_id":{},"product_id":{},"merchant_id":{},"vector":[{}]}})", id,
                       id, kFirstOwnId, fmt::join(synthetic::embed_image(id), ","));
  };
  const auto format_imported_product = [&](std::size_t index) {
    return std::to_string(
        synthetic::get_product_id(select_image(timer.get_context().model, index)));
  };
  const std::vector<WriteCase> cases = {
      {"write rule changes", "/v1/merchants/visibility", "changes", format_rule},
      {"write uploads", "/v1/images", "images", format_image},
      {"write replacements", "/v1/images", "images", format_image},
      {"write image deletes", "/v1/images/delete", "image_ids", format_own_id},
      {"write uploads of deleted IDs", "/v1/images", "images", format_image},
      {"write product deletes", "/v1/products/delete", "product_ids", format_own_id},
      {"write merchant deletes", "/v1/merchants/delete", "merchant_ids", format_own_id},
      {"write delistings", "/v1/products/delist", "product_ids", format_imported_product},
      {"write relistings", "/v1/products/relist", "product_ids", format_imported_product}};
  return time_write_cases(timer, cases);
}

Status time_product_images(CaseTimer& timer) {
  if (!timer.is_selected("product images")) return {};
  RETURN_IF_ERROR(timer.run_case(
      {"replace merchant rules", kWriteCount, [](std::size_t) { return make_public_rules(); }}));
  for (const std::size_t image_count : {1, 1000}) {
    HttpRequest replacement = make_replacement(image_count);
    RETURN_IF_ERROR(timer.run_case({fmt::format("replace {} product images", image_count),
                                    kWriteCount, [&](std::size_t) { return replacement; }}));
    ASSIGN_OR_RETURN(const LogPosition position, timer.get_context().api.send_write(replacement));
    RETURN_IF_ERROR(timer.wait_until_applied(position));
    HttpRequest listing{
        "GET", fmt::format("{}?limit=1000&min_log_position={}", replacement.path, position)};
    RETURN_IF_ERROR(
        timer.run_case({fmt::format("list {} product images", image_count), kReadCount,
                        [&](std::size_t) { return listing; },
                        [](const std::string& body) { return require_text(body, "image_id"); }}));
  }
  return delete_own_product(timer);
}

Status time_unchanged_replacements(CaseTimer& timer) {
  if (!timer.is_selected("keep_unchanged")) return {};
  RETURN_IF_ERROR(timer.get_context().api.send_write(make_public_rules()).status());
  for (const std::size_t image_count : {1, 4, 1000}) {
    HttpRequest replacement = make_replacement(image_count, R"(,"keep_unchanged":true)");
    RETURN_IF_ERROR(timer.run_case({fmt::format("keep_unchanged, {} images", image_count),
                                    kWriteCount, [&](std::size_t) { return replacement; }}));
  }
  return delete_own_product(timer);
}

Status time_attribute_endpoints(CaseTimer& timer) {
  if (!timer.is_selected("attributes")) return {};
  HttpRequest declaration{"POST", "/v1/admin/attributes",
                          R"({"name":"rating","type":"integer","target":"merchant"})"};
  RETURN_IF_ERROR(
      timer.run_case({"declare attributes", 1, [&](std::size_t) { return declaration; }}));
  // No search of `kestrel bench` reads min_order, so the state file stays valid.
  const auto format_product_change = [&](std::size_t index) {
    const std::uint64_t product_count =
        synthetic::get_product_id(timer.get_context().model.get_corpus().image_count);
    return fmt::format(R"({{"product_id":{},"set":{{"min_order":{}}}}})",
                       index * kProductIdStride % product_count, index % 100);
  };
  const auto format_merchant_change = [](std::size_t index) {
    return fmt::format(R"({{"merchant_id":{},"set":{{"rating":{}}}}})", kFirstOwnId + index % 1000,
                       index);
  };
  const std::vector<WriteCase> cases = {
      {"write product attributes", "/v1/products/attributes", "changes", format_product_change},
      {"write merchant attributes", "/v1/merchants/attributes", "changes", format_merchant_change}};
  RETURN_IF_ERROR(time_write_cases(timer, cases));
  RETURN_IF_ERROR(
      time_read_case(timer, {"declared attributes", {"GET", "/v1/admin/attributes"}, "rating"}));
  return time_read_case(timer, {"merchant attributes",
                                {"GET", fmt::format("/v1/merchants/{}/attributes", kFirstOwnId)},
                                "rating"});
}

Status time_erasures(CaseTimer& timer) {
  if (!timer.is_selected("erasures")) return {};
  const std::string path = "/v1/admin/erasures";
  const std::vector<WriteCase> cases = {{"image erasures", path, "image_ids", format_own_id},
                                        {"product erasures", path, "product_ids", format_own_id},
                                        {"merchant erasures", path, "merchant_ids", format_own_id}};
  RETURN_IF_ERROR(time_write_cases(timer, cases));
  const HttpRequest erasure{"POST", path, fmt::format(R"({{"image_ids":[{}]}})", kFirstOwnId)};
  ASSIGN_OR_RETURN(const LogPosition id, timer.get_context().api.send_write(erasure));
  return time_read_case(
      timer, {"erasures", {"GET", fmt::format("{}/{}", path, id)}, "state", /*is_report=*/true});
}

}  // namespace kestrel::endpoints
