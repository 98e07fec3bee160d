// The records that the commands of a merchant scan become. The log applies them with these
// functions, and derives them again from the stored commands. Pure functions.
#pragma once

#include <vector>

#include "cluster/proto/log_storage.pb.h"

namespace kestrel::record {

// The most images in one pb::ScanPage, or in one pb::ScanCompletion.
inline constexpr int kMaxScanPageSize = 1000;

// Returns pb::EntryEdit.spared_images, which is empty if no image is spared.
std::string encode_spared_images(const std::vector<bool>& are_spared);

// Turns a command with a scan_page into its record.
void remove_spared_images(const std::string& spared_images, pb::Write& write);

// Returns the records of a versioned deletion of merchants, in log order: the deletion of the
// completion's images, that of the merchants that needed no scan, and the finished_scan of the
// others. Omits the empty ones, and the last two while the scans are unfinished.
std::vector<pb::Write> split_scanned_deletion(const pb::ScanCompletion& completion,
                                              const pb::Write& deletion);

}  // namespace kestrel::record
