// The phase of a job, which follows from its tasks. The controller makes every transition.
//
//   import    kWritingFiles -> kBuilding   The command has marked its files as written.
//   handoff   kShuffling -> kShuffling     A partition would get too many rows, so the range is
//                                          halved; or a divided shuffle fails, so one task repeats
//                                          it.
//             kShuffling -> kBuilding      Every shuffle task has a result. They are merged into
//                                          task 0, and each cold partition gets a build task.
//   rewrite   starts in kBuilding
//   all       kBuilding -> kLoading        Every build has a result. Each is staged once it has
//   one.
//             kLoading -> kBuilding        A replica found a staged index file corrupt.
//             kLoading -> committed        The staged partitions are ready. The job is removed.
#pragma once

#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

enum class JobPhase { kWritingFiles, kShuffling, kBuilding, kLoading };

JobPhase get_job_phase(const pb::Job& job);

}  // namespace kestrel::manifest
