// Decides whose piece a node's workers run next. Each share group (share_group.h) gets time for
// each of its users. Within a group, the piece that is due first runs first: that of the oldest
// job, but later for a job that has had more work. Long jobs together get at least a third, and no
// more once a short one has waited a while. A brief piece does not wait for one that is due later,
// but starts beside it. So does a lane that is only passing through. Lookups also have slots of
// their own, as have the pieces of a background user (crowding.h). For the node's thread only.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>

#include "io/env.h"
#include "jobs/scheduling/crowding.h"
#include "jobs/scheduling/share_group.h"

namespace chunkwise::jobs {

class PieceQueue {
  using Place = std::pair<Time, uint64_t>;  // When a piece is due, and its number.

 public:
  // One round's share of this node.
  struct Demand {
    Time job_began;
    Time arrival;  // Here, or wherever it has waited before.
    double records = 0;
    Duration total{};
    Duration job_work{};      // That it has had here, up to and including the piece that waits.
    Duration job_size{};      // That it will have had after this round.
    bool is_relayed = false;  // Other holders may be waiting for it, one after another.
  };

  struct Ticket {
    std::string user;
    size_t jobs = 1;  // That the user has on this node.
    Demand demand;
    Duration predicted;
    const bool* recalled = nullptr;  // Whoever sets it must then call `stir`.
    uint64_t argument_bytes = 0;     // That a worker may have to load first.
  };

  // The right to run one piece. A piece that runs far longer than predicted gives its place up and
  // runs on beside the others, so that an endless loop does not hold up other jobs.
  class Turn {
   public:
    Turn(PieceQueue& queue, std::string user, Place place, Duration predicted, Duration patience,
         bool is_extra);
    Turn(const Turn&) = delete;
    ~Turn();

   private:
    Task<> step_aside(Duration patience);
    void free_slot();

    PieceQueue& queue_;
    std::string user_;
    Place place_;
    Time expected_end_;
    bool is_extra_;
    bool aside_ = false;
    TaskGroup timer_;
  };

  PieceQueue(Env& env, const Crowding& crowding, size_t slots, size_t capacity)
      : env_(env), crowding_(crowding), slots_(slots), capacity_(capacity) {}

  static double most_records_of_lookup(double seconds_per_record);

  // Throws kOverloaded if the queue is full, or if the piece is recalled and would have to wait.
  Task<std::unique_ptr<Turn>> enter(Ticket ticket);
  // Has each waiting piece look whether it was recalled.
  void stir() const;

  // The pieces that one of this user's would wait among.
  size_t waiting_beside(const std::string& user) const;
  // Whether another user has far more jobs here.
  bool is_flooded_for(const std::string& user) const;

 private:
  struct Waiting {
    WaitList* called;
    bool is_brief;
  };
  using Line = std::map<Place, Waiting>;
  using Entry = Line::value_type;
  struct User {
    size_t jobs = 0;
    size_t running = 0;
    Line short_line;
    Line long_line;
    Line lookups;  // Those of the short line.
    // The running pieces that no other has started beside.
    std::set<Place> not_overtaken;

    size_t waiting() const { return short_line.size() + long_line.size(); }
  };
  struct Group {
    Duration served{};       // For each of its users.
    Duration long_credit{};  // The long line has the next turn unless this is negative.
  };
  // The heads of a group's lines, over all its users.
  struct Front {
    size_t users = 0;
    size_t jobs = 0;
    size_t running = 0;
    const Entry* of_short = nullptr;
    const Entry* of_long = nullptr;
    const Entry* of_lookups = nullptr;
    User* least_urgent = nullptr;  // It has the latest of the pieces that can be overtaken.
  };
  // A background user is a group apart.
  static constexpr size_t kBackground = kShareGroups;
  using Fronts = std::array<Front, kBackground + 1>;
  struct Choice {
    WaitList* called = nullptr;  // Null if nobody waits, or no slot is free.
    User* overtaken = nullptr;
    bool is_extra = false;
  };

  bool is_long(const Demand& demand) const;
  Time due(const Demand& demand) const;
  void charge(size_t group, bool is_long, Duration time);
  void settle(const std::string& user, Duration overrun);
  size_t group_of(const std::string& name, const User& user) const;
  Fronts fronts();
  const Entry* first(size_t group, const Front& front) const;
  Choice next();
  void wake_next();

  Env& env_;
  const Crowding& crowding_;
  size_t slots_;
  size_t capacity_;
  size_t running_ = 0;
  size_t running_extra_ = 0;  // Lookups, beyond the slots.
  size_t aside_ = 0;
  size_t waiting_ = 0;
  uint64_t arrivals_ = 0;
  Duration clock_{};  // How much the group served last had had. Newcomers start from there.
  std::map<std::string, User> users_;
  std::array<Group, kBackground + 1> groups_;
  WaitList stepped_back_;
};

}  // namespace chunkwise::jobs
