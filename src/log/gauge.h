// How much one member would delay the log as its leader: by its timers, by its round trips to a
// majority, or by its disk. Each is counted in units of what is just tolerable, and the worst is
// its *slowness*. Times are those of Raft's clock. Not thread-safe.
#pragma once

#include <deque>
#include <optional>

#include "io/clock.h"

namespace chunkwise::raft {

// Times rounds of messages, whose numbers rise.
class RoundTimer {
 public:
  void begin(uint64_t round, Duration now);
  // This one has been answered, and so all before it are over.
  void end(uint64_t round, Duration now);
  bool has_ended_one() const { return last_.has_value(); }
  // That of the last, or of one that has already taken longer.
  Duration time(Duration now) const;

 private:
  struct Round {
    uint64_t number = 0;
    Duration began{};
  };

  std::deque<Round> open_;
  std::optional<Duration> last_;
};

class Gauge {
 public:
  // How long after its time a tick came. Every message waits about as long for this node.
  void note_lateness(Duration lateness);
  // Of messages to every voter, until a majority has answered.
  RoundTimer& rounds() { return rounds_; }
  // A write that fails has not ended.
  void begin_write(Duration now);
  void end_write(Duration now);

  // By what is under way. A member with nothing to write is not slow for its disk.
  double slowness(Duration now) const;
  // By its last write as well. None until a round has ended.
  std::optional<double> as_heir(Duration now) const;

 private:
  Duration lateness_{};  // A moving mean.
  RoundTimer rounds_;
  std::optional<Duration> write_began_;
  Duration last_write_{};
};

}  // namespace chunkwise::raft
