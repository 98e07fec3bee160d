// The committed records of a simulated cluster, and the answers that they imply. A row is
// identified by its position.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/vector.h"
#include "cluster/archive/archive.h"
#include "cluster/log_client/log_state.h"
#include "roles/gateway/query/read.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

using Rows = std::vector<LogPosition>;

class RecordHistory {
 public:
  struct Row {
    ImageId image_id;
    ProductId product_id;
    HalfVector vector;
  };

  // Every replica reports every record. Throws Violation if they disagree, or if an unversioned
  // upload, which the workload tags with a unique product ID, is applied twice.
  void add_record(const pb::Record& record);
  // Replaces the row of an aborted import. It exists from the record that commits its import.
  void add_appended_row(LogPosition position, const Row& row);
  void add_acknowledgement(LogPosition position, TimeMs time_ms);

  // The state after the first `record_count` records.
  const log_client::LogState& get_state(std::size_t record_count) const {
    return states_[record_count];
  }
  const log_client::LogState& get_latest_state() const { return states_.back(); }
  // The state after the record that contains `position`.
  const log_client::LogState& find_state(LogPosition position) const;
  // The records that end within `range`.
  std::vector<const pb::Record*> list_records(archive::ChunkRange range) const;
  // The highest position that was acknowledged before `time_ms`.
  LogPosition find_acknowledged_position(TimeMs time_ms) const;
  TimeMs get_time_ms(LogPosition position) const;
  const Row& get_row(LogPosition position) const;
  Rows list_uploaded_rows(LogPosition after_position, LogPosition through_position) const;
  // Whether a delete or replacement in (after_position, through_position] masks `row`.
  bool is_masked(LogPosition row, LogPosition after_position, LogPosition through_position) const;

  // Throws Violation unless `result` is fresh, shows no masked row, shows each row in one tier, and
  // is complete for every range that it reports as covered.
  void check_read(const query::ReadResult& result, bool is_count, TimeMs request_time_ms) const;

 private:
  // The rows in (after_position, through_position] that exist at `read_position`.
  std::uint64_t count_rows(LogPosition after_position, LogPosition through_position,
                           LogPosition read_position) const;

  std::deque<log_client::LogState> states_{1};
  std::map<LogPosition, pb::Record> records_;  // By last position.
  std::map<LogPosition, Row> rows_;
  std::map<LogPosition, Row> appended_rows_;
  std::map<ImageId, std::set<LogPosition>> mask_positions_;
  std::map<ProductId, std::set<LogPosition>> product_mask_positions_;
  std::set<ProductId> upload_tags_;
  // The highest position acknowledged by each time.
  std::map<TimeMs, LogPosition> acknowledged_positions_{{INT64_MIN, 0}};
};

}  // namespace kestrel::simulation
