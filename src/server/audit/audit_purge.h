// What purges take out of the audit record: the parameters of earlier jobs, which may be erased
// keys. A job that read several tables keeps them until all have been purged, or anybody could hide
// what they asked of one table by purging another. The outcome depends only on the line and the
// layout, so all copies of an event stay alike. Plain values.
#pragma once

#include "cluster/layout.h"

namespace chunkwise {

class AuditPurge {
 public:
  // By table: "sources" or "parameters", if the record has those of jobs from before its purge.
  using Remains = std::map<std::string, std::set<std::string>>;

  AuditPurge() = default;
  // It takes out nothing while an older release may have to run again.
  explicit AuditPurge(const Layout& layout);

  // That of the last purge of any table.
  Epoch epoch() const { return epoch_; }
  // None if the line stays as it is.
  std::optional<std::string> apply(std::string_view line, Remains* remains = nullptr) const;

 private:
  struct Span {
    Epoch created;
    Epoch purged;
  };

  Epoch epoch_;
  std::map<std::string, Span> tables_;
};

}  // namespace chunkwise
