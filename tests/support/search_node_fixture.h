#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <future>

#include "base/bytes.h"
#include "cluster/proto/packed_hit.h"
#include "index/cold/segment_builder.h"
#include "index/hot/snapshot_builder.h"
#include "roles/search_node/search_node.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::search_node {

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  KESTREL_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "text={}", text);
  return message;
}

// Copies the packed hits to `images`, so that tests read every response alike.
inline void unpack_hits(pb::ReadResponse& response) {
  std::vector<PackedHit> hits(response.packed_hits().size() / sizeof(PackedHit));
  std::ranges::copy(response.packed_hits(), reinterpret_cast<char*>(hits.data()));
  for (const PackedHit& hit : hits) {
    pb::Image& image = *response.add_images();
    image.set_image_id(hit.image_id);
    image.set_product_id(hit.product_id);
    image.set_merchant_id(hit.merchant_id);
    image.set_position(hit.position);
    image.set_score(hit.score);
  }
}

// A node named "node" whose manifest assigns it segment 1. The segment holds images [0, kRowCount)
// at positions [1, kRowCount]. Image i belongs to product i / 4 of public merchant i / 4.
class SearchNodeFixture : public testing::Test {
 protected:
  static constexpr std::uint64_t kRowCount = 800;

  explicit SearchNodeFixture(Tier tier)
      : options{.name = "node",
                .tier = tier,
                .cache_directory = directory.get_path() / "cache",
                .store = store::open_object_store({.url = directory.get_path() / "store"}).value(),
                .read_records = std::bind_front(&SearchNodeFixture::read_records, this)} {
    get_layout() = parse_text<pb::TierLayout>(fmt::format(
        "routing {{ root_id: 1 }} partitions {{ id: 1 replicas: 'node' "
        "segments {{ id: 1 through_position: {0} reflected_position: {0} row_count: {0} }} }}",
        kRowCount));
    *get_layout().mutable_partitions(0)->mutable_segments(0)->mutable_index_file() = build_index();
    pb::VisibilityChanges rules;
    for (MerchantId merchant_id = 0; merchant_id < kRowCount; ++merchant_id) {
      pb::VisibilityChange& rule = *rules.add_changes();
      rule.set_merchant_id(merchant_id);
      rule.set_mode(pb::MERCHANT_MODE_PUBLIC);
    }
    state.rules = state.rules->apply_changes(rules);
    state.position = kRowCount;
  }

  static ImageRow make_row(ImageId image_id) {
    ImageRow row = synthetic::make_image_row(image_id, image_id + 1, 0);
    row.merchant_id = row.product_id;
    return row;
  }

  pb::ObjectReference build_index() const {
    std::vector<ImageRow> rows(kRowCount);
    for (ImageId image_id = 0; image_id < kRowCount; ++image_id)
      rows[image_id] = make_row(image_id);
    const Path path = directory.get_path() / "built.index";
    EXPECT_OK(options.tier == Tier::kHot ? hot::build_snapshot(rows, path, 1)
                                         : cold::build_segment(rows, path, 1));
    const store::ObjectDigest digest = options.store->upload_file("index", path).value();
    return parse_text<pb::ObjectReference>(fmt::format("key: 'index' size_bytes: {} checksum: {}",
                                                       digest.size_bytes, digest.checksum));
  }

  pb::TierLayout& get_layout() {
    return options.tier == Tier::kHot ? *manifest.mutable_hot() : *manifest.mutable_cold();
  }

  void create_node() {
    node.reset();
    commit_manifest();
    node = std::make_unique<SearchNode>(options);
    node->bootstrap(state);
    node->finish_batch(/*is_caught_up=*/true);
  }

  void start_node() {
    create_node();
    ASSERT_TRUE(wait_until_served(1));
  }

  bool wait_until_served(SegmentId segment_id) const {
    return wait_until([&] {
      return std::ranges::count(node->answer_probe().ready_segment_ids(), segment_id) > 0;
    });
  }

  pb::NodeStatus get_status() const {
    pb::NodeStatus status;
    node->fill_status(status);
    return status;
  }

  // Stages a copy of segment 1.
  void stage_segment(SegmentId segment_id) {
    pb::Job& job = *manifest.add_jobs();
    pb::TierLayout& layout =
        options.tier == Tier::kHot ? *job.mutable_staged_hot() : *job.mutable_staged_cold();
    *layout.add_partitions() = get_layout().partitions(0);
    layout.mutable_partitions(0)->mutable_segments(0)->set_id(segment_id);
    commit_manifest();
  }

  void commit_manifest() {
    state.manifest = std::make_shared<pb::Manifest>(manifest);
    append_write("update_manifest {}");
  }

  // `text` is a pb::Write of one item. Returns its position.
  LogPosition append_write(const std::string& text) {
    return append_record(parse_text<pb::Write>(text), 1);
  }

  LogPosition append_upload(const std::vector<ImageId>& image_ids) {
    pb::Write write;
    pb::ImageUpload& upload = *write.mutable_upload_images();
    for (const ImageId image_id : image_ids) {
      const ImageRow row = make_row(image_id);
      upload.add_image_ids(row.image_id);
      upload.add_product_ids(row.product_id);
      upload.add_merchant_ids(row.merchant_id);
      upload.mutable_vectors()->append(view_array_bytes(row.vector));
    }
    return append_record(write, image_ids.size());
  }

  LogPosition append_record(const pb::Write& write, std::size_t item_count) {
    pb::Record record;
    *record.mutable_write() = write;
    record.set_first_position(state.position + 1);
    record.set_last_position(state.position += item_count);
    state.rules = state.rules->apply_changes(write.change_visibility());
    {
      const std::lock_guard lock(records_mutex);
      records.push_back(record);
    }
    if (node) {
      node->apply_record(record, state);
      node->finish_batch(/*is_caught_up=*/true);
    }
    return state.position;
  }

  Status read_records(const log_client::RecordRange& range,
                      const log_client::LogClient::RecordVisitor& visit) {
    std::unique_lock lock(records_mutex);
    const std::vector<pb::Record> committed_records = records;
    lock.unlock();
    for (const pb::Record& record : committed_records) {
      if (record.last_position() > range.after_position &&
          record.first_position() <= range.through_position) {
        RETURN_IF_ERROR(visit(record));
      }
    }
    return {};
  }

  // `text` is merged into a request for one segment.
  static pb::ReadRequest make_request(const std::string& text, LogPosition read_position,
                                      SegmentId segment_id = 1) {
    pb::ReadRequest request;
    request.add_targets()->set_segment_id(segment_id);
    request.set_read_position(read_position);
    request.set_timeout_us(30'000'000);
    request.MergeFrom(parse_text<pb::ReadRequest>(text));
    return request;
  }

  // Searches with the image's own vector.
  static pb::ReadRequest make_search(ImageId image_id, LogPosition read_position) {
    pb::ReadRequest request = make_request("search { buyer_id: 1 limit: 10 }", read_position);
    request.mutable_search()->mutable_vector()->assign(
        view_array_bytes(synthetic::embed_image(image_id)));
    return request;
  }

  std::future<Result<pb::ReadResponse>> submit_read(const pb::ReadRequest& request) const {
    const auto promise = std::make_shared<std::promise<Result<pb::ReadResponse>>>();
    auto future = promise->get_future();
    node->submit_read(request, [promise](auto response) {
      if (response.ok()) unpack_hits(*response);
      promise->set_value(std::move(response));
    });
    return future;
  }

  pb::TargetOutcome get_outcome(const pb::ReadRequest& request) const {
    return submit_read(request).get().value().outcomes(0);
  }

  pb::ReadResponse read_completely(const pb::ReadRequest& request) const {
    pb::ReadResponse response = submit_read(request).get().value();
    EXPECT_EQ(response.outcomes(0), pb::TARGET_OUTCOME_COMPLETE);
    return response;
  }

  std::vector<ImageId> read_image_ids(const pb::ReadRequest& request) const {
    const pb::ReadResponse response = read_completely(request);
    std::vector<ImageId> image_ids(response.images_size());
    std::ranges::transform(response.images(), image_ids.begin(), &pb::Image::image_id);
    return image_ids;
  }

  std::vector<ImageId> search_image_ids(ImageId image_id, LogPosition read_position) const {
    return read_image_ids(make_search(image_id, read_position));
  }

  std::uint64_t count_images(LogPosition read_position, SegmentId segment_id = 1) const {
    return read_completely(make_request("count {}", read_position, segment_id)).image_counts(0);
  }

  std::vector<Path> list_cached_files() const {
    return {std::filesystem::directory_iterator(options.cache_directory),
            std::filesystem::directory_iterator()};
  }

  // Keeps the file's size and inode.
  static void overwrite_file(const Path& path) {
    const File file = File::open(path, O_WRONLY).value();
    ASSERT_OK(file.write_at(0, std::string(file.get_size().value(), 'x')));
  }

  TemporaryDirectory directory;
  NodeOptions options;
  pb::Manifest manifest;
  log_client::LogState state;
  std::mutex records_mutex;
  std::vector<pb::Record> records;
  std::unique_ptr<SearchNode> node;
};

}  // namespace kestrel::search_node
