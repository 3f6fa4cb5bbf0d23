#include "server/audit/audit_tallies.h"

namespace chunkwise {
namespace {

// The wait doubles, so an event has at most eight lines. A tenth would sort before the ninth.
constexpr Duration kFirstNote = 1s;
constexpr Duration kLastNote = 64s;
constexpr size_t kMostTallies = 2000;

}  // namespace

AuditTallies::AuditTallies(Env& env, AuditLog& log) : env_(env), log_(log) {
  tasks_.spawn(note_forever());
}

void AuditTallies::count(const Kind& kind, uint64_t bytes) {
  auto found = tallies_.find(kind);
  if (found == tallies_.end()) {
    if (tallies_.size() == kMostTallies) close_all();
    found = tallies_.emplace(kind, Tally{AuditLog::Request(log_), env_.now(), kFirstNote}).first;
    opened_.notify();
  }
  Tally& tally = found->second;
  tally.bytes += bytes;
  if (++tally.requests == 1) note(kind, tally);
}

void AuditTallies::close_all() {
  for (auto& [kind, tally] : std::exchange(tallies_, {})) {
    note(kind, tally);
  }
}

void AuditTallies::note(const Kind& kind, Tally& tally) {
  if (std::exchange(tally.noted_requests, tally.requests) == tally.requests) return;
  tally.event.note({{"user", kind.user},
                    {"table", kind.table},
                    {"action", kind.action},
                    {"status", kind.status},
                    {"address", kind.address},
                    {"token_id", kind.token},
                    {"requests", tally.requests},
                    {"bytes", tally.bytes}});
}

Task<> AuditTallies::note_forever() {
  while (true) {
    if (tallies_.empty()) co_await opened_.wait();
    co_await env_.sleep(kFirstNote);
    for (auto next = tallies_.begin(); next != tallies_.end();) {
      auto& [kind, tally] = *next;
      if (env_.now() - tally.began >= tally.next_note) {
        note(kind, tally);
        tally.next_note *= 2;
      }
      next = tally.next_note > kLastNote ? tallies_.erase(next) : std::next(next);
    }
  }
}

}  // namespace chunkwise
