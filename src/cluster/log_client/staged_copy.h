// While a bulk import is pending, the state that it changes has a second copy, which is the state
// if the import commits. The commit replaces the live copy, so it is atomic and takes constant
// time.
#pragma once

#include <optional>

#include "cluster/manifest/append.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::log_client {

// Calls edit(State&) on the copies that `write` changes. Copying a State must be cheap.
template <typename State, typename Edit>
void edit_copies(const pb::Write& write, State& live, std::optional<State>& staged,
                 const Edit& edit) {
  if (write.import_origin().import_id() == 0) {
    edit(live);
  } else if (!staged) {
    staged = live;
  }
  if (staged) edit(*staged);
}

// Commits or discards `staged` if the import that was pending before a record has ended.
template <typename State>
void finish_staging(std::uint64_t pending_import_id, const pb::Manifest& manifest, State& live,
                    std::optional<State>& staged) {
  if (!staged || manifest.pending_import().id() == pending_import_id) return;
  if (manifest::is_import_committed(manifest, pending_import_id)) live = std::move(*staged);
  staged.reset();
}

}  // namespace kestrel::log_client
