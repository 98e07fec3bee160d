#include "roles/log/admission/upload_shares.h"

#include <cmath>

namespace kestrel::log {
namespace {

constexpr std::chrono::duration<double> kShareAveragingTime{10};
constexpr std::chrono::milliseconds kShareDecayInterval{100};
constexpr std::chrono::minutes kShareRetention{10};

}  // namespace

bool UploadShares::add_upload(std::uint64_t key_owner, std::uint64_t image_count,
                              Clock::time_point now) {
  if (now - decayed_at_ >= kShareDecayInterval) {
    const double decay = std::exp((decayed_at_ - now) / kShareAveragingTime);
    decayed_at_ = now;
    max_image_count_ *= decay;
    for (auto& [owner, share] : shares_) share.image_count *= decay;
    absl::erase_if(shares_, [&](const auto& entry) {
      return now - entry.second.uploaded_at > kShareRetention;
    });
  }
  Share& share = shares_[key_owner];
  share = {share.image_count + image_count, now};
  max_image_count_ = std::max(max_image_count_, share.image_count);
  return share.image_count < max_image_count_ / 2;
}

}  // namespace kestrel::log
