#include "roles/gateway/product_lookup.h"

#include <absl/container/btree_set.h>

#include <deque>

#include "cluster/record/versions.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxConcurrentReadCount = 16;
constexpr std::size_t kMinPageSize = 5000;
// They are read within the timeout of one write. Each can belong to another product.
constexpr std::size_t kMaxImageCount = record::kMaxProductOwnerCount;

class ProductLookup : public std::enable_shared_from_this<ProductLookup> {
 public:
  ProductLookup(Call call, LogPosition min_position, Deadline deadline,
                std::function<void(Result<pb::ProductOwners>)> done)
      : call_(std::move(call)),
        min_position_(min_position),
        deadline_(deadline),
        done_(std::move(done)) {}

  void add_deletion(const pb::Write& deletion) {
    for (const ImageId id : deletion.delete_images().ids())
      waiting_reads_.emplace_back().mutable_lookup()->set_image_id(id);
    for (const MerchantId id : deletion.delete_merchants().ids()) add_page(id, 0);
  }

  void start_reads() {
    while (status_.ok() && !waiting_reads_.empty() && read_count_ < kMaxConcurrentReadCount) {
      pb::ReadRequest request = std::move(waiting_reads_.front());
      if (request.has_list()) {
        const std::size_t merchant_count = waiting_reads_.size() + read_count_;
        request.mutable_list()->set_limit(compute_page_size(image_count_, merchant_count) + 1);
      }
      waiting_reads_.pop_front();
      ++read_count_;
      start_read(std::move(request));
    }
    if (read_count_ > 0) return;
    if (!status_.ok()) return done_(status_);
    pb::ProductOwners owners;
    for (const auto& [owner_id, product_id, position] : owners_) {
      if (position > 0) owners.add_positions(position);
      owners.add_owner_ids(owner_id);
      owners.add_product_ids(product_id);
    }
    done_(std::move(owners));
  }

 private:
  void add_page(MerchantId merchant_id, ImageId min_image_id) {
    pb::ListOperation& list = *waiting_reads_.emplace_back().mutable_list();
    list.set_merchant_id(merchant_id);
    list.set_min_image_id(min_image_id);
  }

  void start_read(pb::ReadRequest request) {
    const Clock::time_point now = Clock::now();
    const std::size_t limit = request.list().limit();
    request.set_client_id(call_.client_id);
    auto finish_read = [self = shared_from_this(), limit](const Result<query::ReadResult>& read) {
      self->status_.Update(self->add_result(read, limit));
      --self->read_count_;
      self->start_reads();
    };
    // A read can end inside start_read, so its result is posted.
    call_.worker->reads.start_read(
        {.request = std::move(request),
         .min_position = min_position_,
         .received_at = now,
         .timeout = std::max<Clock::duration>(deadline_ - now, std::chrono::milliseconds(1))},
        call_.bind_to_loop(std::move(finish_read)));
  }

  // `limit` is 0 for the lookup of an image.
  Status add_result(const Result<query::ReadResult>& read, std::size_t limit) {
    const bool is_list = limit > 0;
    if (!read.ok()) return absl::UnavailableError(read.status().message());
    const std::vector<query::Image>& images = read->images;
    if ((read->coverage.is_partial() && (is_list || images.empty())) || Clock::now() > deadline_)
      return absl::UnavailableError("not every partition answered in time");
    for (const query::Image& image : images) {
      owners_.emplace(is_list ? image.merchant_id : image.image_id, image.product_id,
                      is_list ? 0 : image.position);
    }
    // The last image of a full list is the first of the next page.
    const bool has_next_page = is_list && images.size() == limit;
    image_count_ += images.size() - (has_next_page ? 1 : 0);
    if (image_count_ + (has_next_page ? 1 : 0) > kMaxImageCount) {
      return make_error(StatusCode::kResourceExhausted, "the merchants have more than {} images",
                        kMaxImageCount);
    }
    if (has_next_page) add_page(images.back().merchant_id, images.back().image_id);
    return {};
  }

  const Call call_;
  const LogPosition min_position_;
  const Deadline deadline_;
  const std::function<void(Result<pb::ProductOwners>)> done_;
  std::deque<pb::ReadRequest> waiting_reads_;
  std::size_t read_count_ = 0;  // In progress.
  std::size_t image_count_ = 0;
  // A merchant's products have no position.
  absl::btree_set<std::tuple<std::uint64_t, ProductId, LogPosition>> owners_;
  Status status_;
};

}  // namespace

// Every partition reads a whole page, and most of it again for the next one, so few pages are best.
std::size_t compute_page_size(std::size_t read_image_count, std::size_t merchant_count) {
  return std::max(kMinPageSize, (kMaxImageCount - read_image_count) / merchant_count);
}

void find_product_owners(const Call& call, const pb::Write& deletion, LogPosition min_position,
                         Deadline deadline, std::function<void(Result<pb::ProductOwners>)> done) {
  const auto lookup =
      std::make_shared<ProductLookup>(call, min_position, deadline, std::move(done));
  lookup->add_deletion(deletion);
  lookup->start_reads();
}

}  // namespace kestrel::gateway
