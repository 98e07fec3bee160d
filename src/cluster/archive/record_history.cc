#include "cluster/archive/record_history.h"

#include <algorithm>

namespace kestrel::archive {

std::uint64_t find_term(const TermStarts& starts, LogPosition position) {
  const auto next = std::ranges::upper_bound(starts, position, {}, &pb::TermStart::position);
  return next == starts.begin() ? 0 : std::prev(next)->term();
}

void add_term_start(LogPosition position, std::uint64_t term, TermStarts& starts) {
  if (term == (starts.empty() ? 0 : starts.rbegin()->term())) return;
  pb::TermStart& start = *starts.Add();
  start.set_position(position);
  start.set_term(term);
}

LogPosition find_common_position(const pb::RecordHistory& left, const pb::RecordHistory& right) {
  LogPosition position = std::min(left.last_position(), right.last_position());
  for (const pb::RecordHistory* history : {&left, &right}) {
    for (const pb::TermStart& start : history->term_starts()) {
      if (find_term(left.term_starts(), start.position()) !=
          find_term(right.term_starts(), start.position())) {
        position = std::min(position, start.position() - 1);
      }
    }
  }
  return position;
}

pb::RecordHistory truncate_history(pb::RecordHistory history, LogPosition last_position) {
  history.set_last_position(last_position);
  TermStarts& starts = *history.mutable_term_starts();
  while (!starts.empty() && starts.rbegin()->position() > last_position) starts.RemoveLast();
  return history;
}

}  // namespace kestrel::archive
