// Puts requests that are too many for an event each on the audit record: reads, and failed
// sign-ins. Those that are alike share one event for about a minute. It is on record from the first
// of them, and its sums follow. For the node's thread only.
#pragma once

#include "server/audit/audit_log.h"

namespace chunkwise {

class AuditTallies {
 public:
  struct Kind {
    std::string user;  // Empty for a failed sign-in.
    std::string table;
    std::string action;
    std::string address;
    std::string token;
    unsigned status = 200;

    auto operator<=>(const Kind&) const = default;
  };

  AuditTallies(Env& env, AuditLog& log);

  // `bytes` are those of the answer.
  void count(const Kind& kind, uint64_t bytes);
  // Gives the log the last sums of every event.
  void close_all();

 private:
  struct Tally {
    AuditLog::Request event;
    Time began;
    Duration next_note;  // Since it began.
    uint64_t requests = 0;
    uint64_t bytes = 0;
    uint64_t noted_requests = 0;
  };

  static void note(const Kind& kind, Tally& tally);
  Task<> note_forever();

  Env& env_;
  AuditLog& log_;
  std::map<Kind, Tally> tallies_;
  Signal opened_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
