// JSON Lines files of visibility rules and of delisted products. Unknown fields are errors, because
// an ignored rule would show what it hides. An error names the file, the row and the field.
#pragma once

#include "base/file.h"
#include "base/types.h"
#include "cluster/visibility/rule_set.h"

namespace kestrel::import_file {

struct CatalogState {
  // Small change_visibility writes. A merchant's mode follows all of its lists, so it stays
  // invisible until its rules are complete.
  std::vector<pb::Write> rule_writes;
  std::vector<ProductId> delisted_product_ids;
  // Equal for equal contents. 0 without any.
  std::uint64_t checksum = 0;
};

// The lists of several lines of one merchant are combined. Prints a summary.
Result<CatalogState> read_state_files(const std::vector<std::string>& rules_paths,
                                      const std::vector<std::string>& delisted_paths);

// Returns kFailedPrecondition if a merchant has a mode in `existing`, and other rules in `state`.
Status check_rule_conflicts(const CatalogState& state, const visibility::RuleSet& existing);

}  // namespace kestrel::import_file
