// The one way to open a job's tables, for a client's request and for a take-over alike. For the
// node's thread only.
#pragma once

#include "server/http/access.h"
#include "server/jobs/job_entry.h"
#include "server/missed_purges.h"

namespace chunkwise {

class JobOpener {
 public:
  JobOpener(StoreNode& store, Access& access, MissedPurges& missed_purges)
      : store_(store), access_(access), missed_purges_(missed_purges) {}

  // Completes `point`, which has its snapshot, if the user may read all `tables` there. The first
  // of them is the job's own. The first opening fixes the origin's columns, and later ones keep to
  // them. Throws kDenied, kInvalidInput, kSnapshotExpired or kUnavailable.
  Task<> open(std::string user, std::vector<TableId> tables, JobEntry::Origin& origin,
              ReadPoint& point);

 private:
  StoreNode& store_;
  Access& access_;
  MissedPurges& missed_purges_;
};

}  // namespace chunkwise
