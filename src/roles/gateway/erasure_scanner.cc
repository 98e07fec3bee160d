#include "roles/gateway/erasure_scanner.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

namespace kestrel::gateway {
namespace {

constexpr std::size_t kErasurePageSize = 1000;
constexpr std::size_t kMaxConcurrentListCount = 32;

// For each page: lists merchants' images until it is full, lists the images of their products, and
// erases the result.
class ErasureScanner : public std::enable_shared_from_this<ErasureScanner> {
 public:
  using Callback = std::function<void(const ScanResult&, std::optional<pb::ErasureCheck>)>;

  ErasureScanner(Call call, const pb::Erasure& erasure, LogPosition min_position,
                 const log_client::AppendOptions& options, Callback done)
      : call_(std::move(call)),
        merchant_ids_(erasure.merchant_ids().begin(), erasure.merchant_ids().end()),
        min_position_(min_position),
        options_{.deadline = options.deadline, .authorize = options.authorize},
        done_(std::move(done)) {
    for (const MerchantId id : merchant_ids_) merchant_lists_.emplace_back().set_merchant_id(id);
  }

  void continue_scan() {
    if (!result_.read_status.ok()) {
      if (read_count_ == 0) done_(result_, std::nullopt);
      return;
    }
    while (page_.empty() && listed_images_.size() < kErasurePageSize && start_list(merchant_lists_))
      continue;
    if (page_.empty() && read_count_ == 0) begin_page();
    while (start_list(product_lists_)) continue;
    if (read_count_ == 0) finish_page();
  }

 private:
  struct ListedProduct {
    std::vector<ImageId> image_ids;  // Of the page.
    bool has_other_merchant = false;
  };

  bool start_list(std::deque<pb::ListOperation>& lists) {
    if (lists.empty() || read_count_ == kMaxConcurrentListCount) return false;
    ++read_count_;
    pb::ListOperation list = std::move(lists.front());
    lists.pop_front();
    list.set_limit(kErasurePageSize + 1);
    start_scan_read(call_, list, min_position_, options_.deadline,
                    std::bind_front(&ErasureScanner::finish_list, shared_from_this(), list));
    return true;
  }

  void finish_list(const pb::ListOperation& list, const Result<query::ReadResult>& read) {
    --read_count_;
    result_.read_status.Update(read.status());
    if (read.ok()) add_images(list, read->images);
    continue_scan();
  }

  void add_images(pb::ListOperation list, std::span<const query::Image> images) {
    if (list.has_product_id() && std::ranges::any_of(images, [&](const query::Image& image) {
          return !merchant_ids_.contains(image.merchant_id);
        })) {
      page_.at(list.product_id()).has_other_merchant = true;
      return;
    }
    // The last image of a full list is the first of the next one.
    if (images.size() > kErasurePageSize) {
      list.set_min_image_id(images.back().image_id);
      (list.has_product_id() ? product_lists_ : merchant_lists_).push_back(list);
      images = images.first(kErasurePageSize);
    }
    if (list.has_product_id()) return;
    for (const query::Image& image : images)
      listed_images_.emplace_back(image.image_id, image.product_id);
  }

  void begin_page() {
    for (std::size_t count = 0; count < kErasurePageSize && !listed_images_.empty(); ++count) {
      const auto [image_id, product_id] = listed_images_.front();
      listed_images_.pop_front();
      std::vector<ImageId>& image_ids = page_[product_id].image_ids;
      if (image_ids.empty()) product_lists_.emplace_back().set_product_id(product_id);
      image_ids.push_back(image_id);
    }
  }

  void finish_page() {
    const bool is_last_page = listed_images_.empty() && merchant_lists_.empty();
    pb::Erasure items;
    for (const auto& [product_id, product] : std::exchange(page_, {})) {
      if (!product.has_other_merchant) {
        items.add_product_ids(product_id);
      } else if (!is_last_page) {
        items.mutable_image_ids()->Add(product.image_ids.begin(), product.image_ids.end());
      }
    }
    pb::ErasureCheck check;
    check.set_read_position(min_position_);
    *check.mutable_items() = items;
    check.mutable_items()->mutable_merchant_ids()->Add(merchant_ids_.begin(), merchant_ids_.end());
    if (is_last_page) return done_(result_, std::move(check));
    pb::Write write;
    *write.mutable_erase() = std::move(items);
    log_client::AppendOptions options = options_;
    options.erasure_check = std::move(check);
    call_.worker->appends.append(
        std::move(write), options,
        std::bind_front(&ErasureScanner::finish_append, shared_from_this()));
  }

  void finish_append(const Result<pb::AppendResponse>& response) {
    if (response.ok() && response->outcome() == pb::APPEND_OUTCOME_ACCEPTED) {
      ++result_.page_count;
      return continue_scan();
    }
    result_.append_status.Update(response.status());
    if (response.ok() && response->outcome() != pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN)
      result_.append_status = absl::UnavailableError(response->message());
    done_(result_, std::nullopt);
  }

  const Call call_;
  const absl::btree_set<MerchantId> merchant_ids_;
  const LogPosition min_position_;
  const log_client::AppendOptions options_;
  const Callback done_;
  // The reads that have not started.
  std::deque<pb::ListOperation> merchant_lists_;
  std::deque<pb::ListOperation> product_lists_;
  std::size_t read_count_ = 0;                               // In progress.
  std::deque<std::pair<ImageId, ProductId>> listed_images_;  // For the next pages.
  absl::btree_map<ProductId, ListedProduct> page_;
  ScanResult result_;
};

}  // namespace

void scan_erased_merchants(const Call& call, const pb::Erasure& erasure, LogPosition min_position,
                           const log_client::AppendOptions& options,
                           ErasureScanner::Callback done) {
  std::make_shared<ErasureScanner>(call, erasure, min_position, options, std::move(done))
      ->continue_scan();
}

}  // namespace kestrel::gateway
