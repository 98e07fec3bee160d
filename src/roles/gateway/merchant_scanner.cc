#include "roles/gateway/merchant_scanner.h"

#include "cluster/record/merchant_scan.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxConcurrentScanCount = 16;
// The first read is small, so that every attempt makes progress. Every partition reads up to the
// limit, and most of it again for the next read, so the limit then grows.
constexpr std::size_t kReadLimitFactor = 4;
constexpr std::size_t kMaxReadLimit = 64'000;  // Of all concurrent scans together.

class MerchantScanner : public std::enable_shared_from_this<MerchantScanner> {
 public:
  MerchantScanner(Call call, const pb::AppendResponse& rejection,
                  const log_client::AppendOptions& options,
                  std::function<void(const ScanResult&)> done)
      : call_(std::move(call)),
        min_position_(rejection.last_position()),
        options_{.deadline = options.deadline, .authorize = options.authorize},
        done_(std::move(done)),
        waiting_scans_(rejection.scans().begin(), rejection.scans().end()) {}

  void start_scans() {
    while (!has_failed() && !waiting_scans_.empty() && scan_count_ < kMaxConcurrentScanCount) {
      const auto scan = std::make_shared<Scan>(Scan{.progress = std::move(waiting_scans_.back())});
      waiting_scans_.pop_back();
      ++scan_count_;
      read_images(scan);
    }
    if (scan_count_ == 0) done_(result_);
  }

 private:
  struct Scan {
    pb::MerchantScan progress;
    std::size_t read_limit = record::kMaxScanPageSize;
    // The last read. If it has more than read_limit images, the last is the first of the next read.
    LogPosition read_position = 0;
    std::vector<query::Image> images = {};
    std::size_t sent_image_count = 0;
  };
  using SharedScan = std::shared_ptr<Scan>;

  bool has_failed() const { return !result_.read_status.ok() || !result_.append_status.ok(); }

  void end_scan() {
    --scan_count_;
    start_scans();
  }

  void read_images(const SharedScan& scan) {
    pb::ListOperation list;
    list.set_merchant_id(scan->progress.merchant_id());
    list.set_min_image_id(scan->progress.next_image_id());
    list.set_limit(scan->read_limit + 1);
    start_scan_read(call_, list, min_position_, options_.deadline,
                    std::bind_front(&MerchantScanner::finish_read, shared_from_this(), scan));
  }

  void finish_read(const SharedScan& scan, const Result<query::ReadResult>& read) {
    result_.read_status.Update(read.status());
    if (has_failed()) return end_scan();
    scan->read_position = read->coverage.read_position;
    scan->images = read->images;
    scan->sent_image_count = 0;
    send_page(scan);
  }

  void send_page(const SharedScan& scan) {
    pb::Write write;
    pb::IdList& image_ids = *write.mutable_delete_images();
    pb::ScanPage& page = *write.mutable_scan_page();
    page.set_merchant_id(scan->progress.merchant_id());
    page.set_version(scan->progress.version());
    page.set_read_position(scan->read_position);
    page.set_min_image_id(scan->progress.next_image_id());
    const std::size_t end = std::min(
        {scan->sent_image_count + record::kMaxScanPageSize, scan->read_limit, scan->images.size()});
    for (; scan->sent_image_count < end; ++scan->sent_image_count) {
      const query::Image& image = scan->images[scan->sent_image_count];
      image_ids.add_ids(image.image_id);
      page.add_product_ids(image.product_id);
      page.add_positions(image.position);
    }
    if (end < scan->images.size()) page.set_next_image_id(scan->images[end].image_id);
    call_.worker->appends.append(
        std::move(write), options_,
        std::bind_front(&MerchantScanner::finish_page, shared_from_this(), scan));
  }

  void finish_page(const SharedScan& scan, const Result<pb::AppendResponse>& response) {
    result_.append_status.Update(response.status());
    // The next attempt of the deletion learns where an outdated scan continues.
    if (!response.ok() || response->outcome() == pb::APPEND_OUTCOME_SCAN_REQUIRED)
      return end_scan();
    if (response->outcome() == pb::APPEND_OUTCOME_ACCEPTED) {
      ++result_.page_count;
    } else {
      result_.append_status.Update(absl::UnavailableError(response->message()));
    }
    if (has_failed() || scan->sent_image_count == scan->images.size()) return end_scan();
    scan->progress.set_next_image_id(scan->images[scan->sent_image_count].image_id);
    if (scan->sent_image_count < scan->read_limit) return send_page(scan);
    scan->read_limit = std::min(scan->read_limit * kReadLimitFactor, kMaxReadLimit / scan_count_);
    read_images(scan);
  }

  const Call call_;
  const LogPosition min_position_;
  const log_client::AppendOptions options_;
  const std::function<void(const ScanResult&)> done_;
  std::vector<pb::MerchantScan> waiting_scans_;
  std::size_t scan_count_ = 0;  // In progress.
  ScanResult result_;
};

}  // namespace

void start_scan_read(const Call& call, const pb::ListOperation& list, LogPosition min_position,
                     Deadline deadline,
                     std::function<void(const Result<query::ReadResult>&)> done) {
  pb::ReadRequest request;
  request.set_client_id(call.client_id);
  *request.mutable_list() = list;
  auto finish_read = [done = std::move(done)](const Result<query::ReadResult>& read) {
    if (!read.ok() || !read->coverage.is_partial()) return done(read);
    done(absl::UnavailableError("not every partition answered in time"));
  };
  const Clock::time_point now = Clock::now();
  // A read can end inside start_read, so its result is posted.
  call.worker->reads.start_read(
      {.request = std::move(request),
       .min_position = min_position,
       .received_at = now,
       .timeout = std::max<Clock::duration>(deadline - now, std::chrono::milliseconds(1))},
      call.bind_to_loop(std::move(finish_read)));
}

void scan_merchants(const Call& call, const pb::AppendResponse& rejection,
                    const log_client::AppendOptions& options,
                    std::function<void(const ScanResult&)> done) {
  std::make_shared<MerchantScanner>(call, rejection, options, std::move(done))->start_scans();
}

}  // namespace kestrel::gateway
