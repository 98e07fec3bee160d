// Judges a load report against the service limits, and formats it.
#pragma once

#include <string>
#include <vector>

#include "cluster/proto/load_report.pb.h"

namespace kestrel::load {

// Sets `checks` and `passed`. Recall is checked if it is present.
void check_limits(bool expects_handoff, pb::LoadReport& report);
double count_complete_searches(const pb::LoadReport& report);
std::vector<std::string> list_failed_checks(const pb::LoadReport& report);

std::string format_table(const pb::LoadReport& report);
std::string format_json(const pb::LoadReport& report);

}  // namespace kestrel::load
