// In a large cluster most nodes reach the log through another node, so that its members hear from
// few, whether all is well or everybody is looking for a leader. For the node's thread only.
#pragma once

#include <variant>

#include "log/requests.h"

namespace chunkwise::raft {

struct Call {
  std::variant<Propose, Read> request;
  CW_FIELDS(request)
};

// The leader's answer, and who that was.
struct PassedAnswer {
  Answer answer;
  Address leader;
  uint64_t term = 0;
  CW_FIELDS(answer, leader, term)
};

class Detour {
 public:
  // Whether so many nodes call the log that each should have only a few calls under way.
  virtual bool is_crowded() const = 0;
  // False if this node calls the leader itself.
  virtual bool has_next_hop() const = 0;
  // Has the next node call LogClient::pass_on, for at most `hold`.
  virtual Task<PassedAnswer> send(Call call, Duration hold) = 0;

 protected:
  ~Detour() = default;
};

}  // namespace chunkwise::raft
