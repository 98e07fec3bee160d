#include "cluster/record/merchant_scan.h"

#include <algorithm>

namespace kestrel::record {

std::string encode_spared_images(const std::vector<bool>& are_spared) {
  std::string bits;
  for (std::size_t index = 0; index < are_spared.size(); ++index) {
    if (!are_spared[index]) continue;
    bits.resize(index / 8 + 1);
    bits.back() = static_cast<char>(bits.back() | 1 << index % 8);
  }
  return bits;
}

void remove_spared_images(const std::string& spared_images, pb::Write& write) {
  pb::Write deletion;
  deletion.mutable_scan_page();
  pb::IdList& deleted_ids = *deletion.mutable_delete_images();
  for (std::size_t index = 0; const std::uint64_t id : write.delete_images().ids()) {
    if (index / 8 >= spared_images.size() || (spared_images[index / 8] >> index % 8 & 1) == 0)
      deleted_ids.add_ids(id);
    ++index;
  }
  write = std::move(deletion);
}

std::vector<pb::Write> split_scanned_deletion(const pb::ScanCompletion& completion,
                                              const pb::Write& deletion) {
  std::vector<pb::Write> writes;
  if (!completion.image_ids().empty()) {
    writes.emplace_back().mutable_scan_page();
    *writes.back().mutable_delete_images()->mutable_ids() = completion.image_ids();
  }
  if (!completion.has_finished_scan()) return writes;
  pb::Write masked;
  pb::Write scanned;
  *scanned.mutable_finished_scan() = completion.finished_scan();
  for (int index = 0; index < deletion.versions_size(); ++index) {
    const bool is_scanned =
        std::ranges::binary_search(completion.indexes(), static_cast<std::uint32_t>(index));
    pb::Write& write = is_scanned ? scanned : masked;
    write.mutable_delete_merchants()->add_ids(deletion.delete_merchants().ids(index));
    write.add_versions(deletion.versions(index));
  }
  if (masked.has_delete_merchants()) writes.push_back(std::move(masked));
  writes.push_back(std::move(scanned));
  return writes;
}

}  // namespace kestrel::record
