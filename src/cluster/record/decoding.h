// The effect of a log record on rows. Builders and search nodes both decode records here, so that
// a rebuilt segment equals one that followed the log.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "base/row_batch.h"
#include "base/row_change.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::record {

// `change` applies to ids[i] at position Record.first_position + i.
struct RowChanges {
  RowChange change;
  std::span<const std::uint64_t> ids;  // Borrows from the write.
};

using RowChangeList = absl::InlinedVector<RowChanges, 2>;

// Returns the changes in the order in which they apply, or none for a write that changes no row.
// An upload masks the older copies of its images. A replacement first masks its product. A staged
// write changes only the rows of segments that belong to its import. A finished_scan changes none.
// The product's mask spares the stored rows of list_kept_images().
RowChangeList list_row_changes(const pb::Write& write, std::uint64_t import_id = 0);

// Returns the merchants whose rows `write` removes from a bulk import that starts after it, beyond
// those of list_row_changes. Only builders read such rows before the import commits. The first
// import is such a one only with FinishedScan.precedes_import.
std::span<const MerchantId> list_import_masks(const pb::Write& write);

// Returns one change for each product that `record` changes, by ascending position. Reads and
// builds end at whole records, so a product's changes are merged, at the position of its last.
std::vector<AttributeChange> list_attribute_changes(const pb::Record& record);

using KeptProductLists = google::protobuf::RepeatedPtrField<pb::KeptProducts>;

// Returns the ascending IDs of the products that the merchant's mask does not affect. Every user of
// a kMaskMerchant change must honor them. Borrows from `lists`, which is pb::Write.kept_products.
std::span<const ProductId> find_kept_products(const KeptProductLists& lists,
                                              MerchantId merchant_id);

// Returns the first position at or after `position`, which lies in `record`, that does not divide a
// product's replacement.
LogPosition round_up_to_boundary(const pb::Record& record, LogPosition position);

// Returns the rows that `record` adds, by ascending position: only the selected ones if it was read
// with a VectorFilter, and none whose vector is redacted. Returns kInternal for an upload that was
// read without its vectors.
Result<RowBatch> decode_rows(const pb::Record& record);
// Delists those of the record's `rows` whose product the import with this ID delists.
void apply_staged_delistings(const pb::Record& record, std::uint64_t import_id,
                             std::span<ImageRow> rows);

}  // namespace kestrel::record
