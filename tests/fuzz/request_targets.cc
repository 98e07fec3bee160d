// What arrives from other processes and from users: RPC frames, routing trees, JSON and files.
#include <cmath>
#include <numeric>

#include "base/bytes.h"
#include "cluster/routing/router.h"
#include "fuzz/targets.h"
#include "io/rpc/frame.h"
#include "roles/gateway/search_json.h"
#include "roles/gateway/write_json.h"
#include "support/temporary_directory.h"
#include "tools/import/file/file_source.h"
#include "tools/import/parallel_reader.h"

namespace kestrel::fuzz {
namespace {

constexpr std::string_view kCsvText =
    "image_id,product_id,merchant_id,uploaded_at\r\n1,\"2\",3,2020-01-02T03:04:05Z\r\n";

void check_unit_length(std::string_view half_vector_bytes) {
  HalfVector encoded;
  std::memcpy(&encoded, half_vector_bytes.data(), sizeof(encoded));
  const Vector vector = decode_half_vector(encoded);
  const float squared_norm = std::inner_product(vector.begin(), vector.end(), vector.begin(), 0.0F);
  KESTREL_CHECK(std::abs(squared_norm - 1) < 0.01F, "accepted squared_norm={}", squared_norm);
}

std::vector<std::string> split_frames(std::string_view stream, std::size_t max_read_bytes) {
  std::vector<std::string> payloads;
  rpc::FrameDecoder decoder;
  for (Status status; status.ok() && !stream.empty();) {
    const std::span<char> space = decoder.get_free_space();
    const std::size_t size = stream.copy(space.data(), std::min(space.size(), max_read_bytes));
    stream.remove_prefix(size);
    status = decoder.consume_bytes(
        size, [&](const auto&, std::string_view payload) { payloads.emplace_back(payload); });
  }
  return payloads;
}

bool decode_rpc_frames(std::string_view input) {
  const std::vector<std::string> payloads = split_frames(input, input.size());
  KESTREL_CHECK(payloads == split_frames(input, 1 + input.size() % 23),
                "frames depend on the read size");
  return !payloads.empty();
}

bool decode_routing_tree(std::string_view input) {
  pb::RoutingTree tree;
  if (!tree.ParseFromArray(input.data(), input.size())) return false;
  const auto router = routing::Router::create(tree);
  if (!router.ok()) return false;
  Vector vector{};
  vector[input.size() % kDimension] = 1;
  const HalfVector query = encode_half_vector(vector);
  const routing::Route route = (*router)->route_query(query);
  KESTREL_CHECK(route.initial_count > 0 &&
                    route.partitions[0].partition_id == (*router)->assign_partition(query),
                "a query does not search its own partition");
  return true;
}

std::string make_routing_seed() {
  pb::RoutingTree tree;
  tree.set_root_id(1);
  for (const PartitionId id : {1, 2}) {
    pb::RoutingNode& node = *tree.add_nodes();
    node.set_id(id);
    node.add_child_ids(2 * id);
    node.add_child_ids(2 * id + 1);
  }
  tree.mutable_nodes(0)->set_centroids(std::string(2 * kDimension * sizeof(std::int16_t), '\1'));
  return tree.SerializeAsString();
}

attributes::SharedSchema make_request_schema() {
  pb::AttributeSchema message;
  for (const auto type :
       {pb::ATTRIBUTE_TYPE_INTEGER, pb::ATTRIBUTE_TYPE_BOOLEAN, pb::ATTRIBUTE_TYPE_TAGS}) {
    pb::Attribute& attribute = *message.add_attributes();
    attribute.set_name(std::string(attributes::get_type_name(type)));
    attribute.set_type(type);
  }
  message.mutable_attributes(2)->add_tags("red");
  return std::make_shared<attributes::Schema>(std::move(message));
}

bool decode_json_request(std::string_view input) {
  static http::JsonReader reader;
  const auto is_accepted = [text = std::string(input)](auto read_body, auto&&... arguments) {
    return reader.read_document(text, [&](const auto& body) { read_body(body, arguments...); })
        .ok();
  };
  static const attributes::SharedSchema kSchema = make_request_schema();
  gateway::AttributeReader attribute_reader(kSchema);
  pb::Write write;
  if (is_accepted(gateway::read_attribute_changes, pb::ATTRIBUTE_TARGET_PRODUCT, attribute_reader,
                  *write.mutable_change_product_attributes())) {
    *write.mutable_new_tags() = attribute_reader.get_new_tags();
    const Status status =
        attributes::check_values(*attributes::extend_schema(kSchema, write).value(), write);
    KESTREL_CHECK(status.ok(), "{}", get_message(status));
    return true;
  }
  pb::ImageUpload upload;
  if (is_accepted(gateway::read_image_upload, attribute_reader, upload)) {
    KESTREL_CHECK(upload.vectors().size() == upload.image_ids_size() * sizeof(HalfVector),
                  "image_count={}", upload.image_ids_size());
    for (std::size_t offset = 0; offset < upload.vectors().size(); offset += sizeof(HalfVector)) {
      check_unit_length(std::string_view(upload.vectors()).substr(offset));
    }
    return true;
  }
  return is_accepted(gateway::read_search_request, attribute_reader, gateway::SearchRequest()) ||
         is_accepted(gateway::read_id_list, "image_ids", &pb::Write::mutable_delete_images,
                     pb::Write()) ||
         is_accepted(gateway::read_visibility_changes, pb::Write()) ||
         is_accepted(gateway::read_visibility_replacement, 1, pb::Write());
}

// Imports a JSON Lines file, or a CSV file with a vector file.
bool import_files(const std::map<Path, std::string_view>& contents) {
  const TemporaryDirectory directory;
  import_file::FileSourceOptions options;
  for (const auto& [name, bytes] : contents) {
    auto& paths = name.extension() == ".jsonl" ? options.json_lines_paths
                  : name.extension() == ".csv" ? options.csv_paths
                                               : options.vector_paths;
    write_input_file(paths.emplace_back(directory.get_path() / name), bytes);
  }
  const auto source = import_file::open_file_source(options);
  const auto check_rows = [](bulk_import::RowLocation, std::span<const ImageRow> rows,
                             const AttributeTable&) {
    for (const ImageRow& row : rows) check_unit_length(view_array_bytes(row.vector));
    return Status();
  };
  const bulk_import::FileSlice whole_file;
  return source.ok() &&
         bulk_import::ParallelReader(**source, 0, 1).read_slices({&whole_file, 1}, check_rows).ok();
}

void add_import_targets(const std::string& json_image, Targets& targets) {
  Vector vector;
  vector.fill(1);
  const std::string fbin =
      fmt::format("{}{}", view_array_bytes(std::array<std::uint32_t, 2>{1, kDimension}),
                  view_array_bytes(vector));
  const std::string npy_header = "{'descr': '<f4', 'fortran_order': False, 'shape': (1, 64), }\n";
  const std::string npy =
      fmt::format("\x93NUMPY\1{}{}{}{}", '\0', view_object_bytes<std::uint16_t>(npy_header.size()),
                  npy_header, view_array_bytes(vector));
  const auto add_target = [&](const std::string& extension, std::string_view seed,
                              const Path& other_name = {}, std::string_view other_bytes = {}) {
    auto decode_input = [=, other_content = std::string(other_bytes)](std::string_view input) {
      std::map<Path, std::string_view> contents{{"input." + extension, input}};
      if (!other_name.empty()) contents[other_name] = other_content;
      return import_files(contents);
    };
    targets["import_" + extension] = {std::move(decode_input), {std::string(seed)}};
  };
  add_target("jsonl", json_image);
  add_target("csv", kCsvText, "vectors.fbin", fbin);
  add_target("fbin", fbin, "rows.csv", kCsvText);
  add_target("npy", npy, "rows.csv", kCsvText);
}

}  // namespace

void add_request_targets(Targets& targets) {
  std::string vector = R"("vector":[-1.5e1)";
  for (std::size_t index = 1; index < kDimension; ++index) vector += ",0";
  vector += "]";
  const std::string image = R"({"image_id":"1","product_id":2,"merchant_id":3,)" + vector;
  const std::string rule = R"("mode":"public","block_buyers":[1],"exclude_regions":["de"])";
  targets["json_request"] = {
      decode_json_request,
      {R"({"images":[)" + image + "}]}", R"({"buyer":{"id":7,"region":"de"},)" + vector + "}",
       R"({"image_id":1,"buyer":{"id":"7"},"limit":5,"tiers":"auto","match_score":0.9,
           "category_ids":[0,65535],"max_per_merchant":2,
           "merchant_ids":[1,2],
           "uploaded_after":"2020-01-02T03:04:05.6+01:00","min_score":0.5,"timeout_ms":100})",
       R"({"changes":[{"product_id":1,"set":{"integer":-1,"tags":["red","a"]},"unset":["boolean"]}]})",
       R"({"image_id":1,"buyer":{"id":7},"exclude_merchant_ids":[1],"filter":{"boolean":{"eq":true},
           "integer":{"gt":1,"in":[2]},"tags":{"any":["red"],"none":["a"]}}})",
       R"({"image_ids":[1,"2"]})", R"({"changes":[{"merchant_id":1,)" + rule + "}]}",
       R"({"mode":"suspended","blocked_buyers":[1],"excluded_regions":["de"]})"}};
  targets["rpc_frames"] = {decode_rpc_frames,
                           {rpc::encode_frame(1, 2, pb::IdList()) +
                            rpc::encode_error_frame(3, absl::AbortedError("message"))}};
  targets["routing_tree"] = {decode_routing_tree, {make_routing_seed()}};
  add_import_targets(image + ",\"uploaded_at\":\"2020-01-02T03:04:05Z\"}\n", targets);
}

}  // namespace kestrel::fuzz
