#include "tools/import/uploaded_rows.h"

#include "cluster/record/decoding.h"

namespace kestrel::bulk_import {

Status read_uploaded_rows(const RecordReader& read_records, LogPosition after_position,
                          LogPosition through_position, const row_file::RowVisitor& visit) {
  if (through_position <= after_position) return {};
  return read_records({.after_position = after_position, .through_position = through_position},
                      [&](const pb::Record& record) -> Status {
                        ASSIGN_OR_RETURN(RowBatch batch, record::decode_rows(record));
                        std::erase_if(batch.rows, [&](const ImageRow& row) {
                          return row.position <= after_position;
                        });
                        return batch.rows.empty() ? Status() : visit(batch.rows, batch.attributes);
                      });
}

}  // namespace kestrel::bulk_import
