#pragma once

#include "cluster/log_client/log_client.h"
#include "cluster/row_file/row_set.h"

namespace kestrel::bulk_import {

// See LogClient::read_records.
using RecordReader = std::function<Status(const log_client::RecordRange&,
                                          const log_client::LogClient::RecordVisitor&)>;

// Visits the uploaded rows in (after_position, through_position] in order, deleted ones included.
Status read_uploaded_rows(const RecordReader& read_records, LogPosition after_position,
                          LogPosition through_position, const row_file::RowVisitor& visit);

}  // namespace kestrel::bulk_import
