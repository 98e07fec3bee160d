// The CPU time of the gateway's JSON handling, and of simdjson alone on the same bodies.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "base/bytes.h"
#include "roles/gateway/search_json.h"
#include "roles/gateway/write_json.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::gateway {
namespace {

// Enough distinct inputs that the branch predictor cannot learn them.
constexpr std::size_t kInputCount = 1000;

std::string add_padding(const std::string& body) {
  std::string padded_body;
  padded_body.reserve(body.size() + simdjson::SIMDJSON_PADDING);
  padded_body += body;
  return padded_body;
}

std::string make_upload_body() {
  std::vector<std::string> items(kInputCount);
  for (ImageId id = 0; id < kInputCount; ++id) {
    items[id] =
        fmt::format(R"({{"image_id":"{0}","product_id":"{0}","merchant_id":"7","vector":[{1}]}})",
                    100'000'000 + id, fmt::join(synthetic::embed_image(id), ","));
  }
  return add_padding(fmt::format(R"({{"images":[{}]}})", fmt::join(items, ",")));
}

void measure_search_request(benchmark::State& state) {
  std::vector<std::string> bodies(kInputCount);
  for (ImageId id = 0; id < kInputCount; ++id) {
    bodies[id] = add_padding(
        fmt::format(R"({{"vector":[{}],"buyer":{{"id":"{}","region":"DE"}},"tiers":"hot"}})",
                    fmt::join(synthetic::embed_query(id, id), ","), id));
  }
  http::JsonReader reader;
  AttributeReader attributes;
  while (state.KeepRunningBatch(kInputCount)) {
    for (const std::string& text : bodies) {
      SearchRequest request;
      const Status status = reader.read_document(
          text, [&](auto& body) { read_search_request(body, attributes, request); });
      KESTREL_CHECK(status.ok(), "{}", get_message(status));
    }
  }
}
BENCHMARK(measure_search_request);

void measure_search_response(benchmark::State& state) {
  std::vector<query::ReadResult> results(kInputCount);
  std::uint64_t random = 0;
  for (query::ReadResult& result : results) {
    result.coverage.ranges.resize(2);
    for (int index = 0; index < state.range(0); ++index) {
      random = mix_bits(random);
      const ImageId id = random % 300'000'000;
      result.images.push_back(
          {id, id / 4, id % 40'000, id, static_cast<TimeMs>(random >> 23), id / 3e8F});
    }
  }
  const attributes::Schema schema;
  while (state.KeepRunningBatch(kInputCount)) {
    for (const auto& result : results)
      benchmark::DoNotOptimize(write_search_response(result, schema, {}));
  }
}
BENCHMARK(measure_search_response)->Arg(10)->Arg(100);

// The times below are per image.
void measure_upload_request(benchmark::State& state) {
  const std::string text = make_upload_body();
  http::JsonReader reader;
  AttributeReader attributes;
  while (state.KeepRunningBatch(kInputCount)) {
    pb::ImageUpload upload;
    const Status status = reader.read_document(
        text, [&](auto& body) { read_image_upload(body, attributes, upload); });
    KESTREL_CHECK(status.ok(), "{}", get_message(status));
  }
}
BENCHMARK(measure_upload_request);

void measure_upload_with_simdjson_alone(benchmark::State& state) {
  const std::string text = make_upload_body();
  simdjson::dom::parser parser;
  while (state.KeepRunningBatch(kInputCount)) benchmark::DoNotOptimize(parser.parse(text).value());
}
BENCHMARK(measure_upload_with_simdjson_alone);

}  // namespace
}  // namespace kestrel::gateway
