// What a node remembers about piece programs: their machine code, and how fast they have run. Both
// are bounded caches. For the node's thread only.
#pragma once

#include <list>
#include <map>
#include <set>

#include "io/env.h"
#include "jobs/calls.h"

namespace chunkwise::jobs {

class Programs {
 public:
  Programs(Env& env, const Executor& executor) : env_(env), executor_(executor) {}

  // Compiles off the node's thread, once however many ask. Throws kInternal for a bad program.
  Task<MachineCode> machine_code(const Bytes& program);
  // For a round of few records: its brief form, unless the other is ready.
  Bytes for_few_records(std::string_view program) const;
  // Before a piece of a round with hurried code, of which `cost_left` is still to run here. Good
  // code is compiled once that would pay, and is given once it is there. No piece waits for it.
  const Bytes* better_object(const Round& round, double cost_left);

  // A program and its machine code are most of an order, so each peer is sent them once, with a
  // name that stands for them from then on. The name is part of its SHA-256, so all nodes
  // give the same, and no user can make a program with another's.
  struct Introduction {
    ProgramName name{};
    bool is_known = false;  // A guess.
  };
  Introduction introduce(const Round& round, NodeId peer);
  Bytes pack(const Round& round);
  // The round with the packed program, or else with the one of that name; null if there is none.
  std::shared_ptr<Round> complete(const Round& round, ProgramName name, Bytes packed);

  // The predicted time of one unit of a chunk's cost.
  double seconds_per_record(const Round& round) const;
  // The same, but higher for a program that has not run here.
  double cautious_seconds_per_record(const Round& round) const;
  Duration predict(const Round& round, double cost) const {
    return from_seconds(cost * seconds_per_record(round) + (cost > 0 ? loading_seconds(round) : 0));
  }
  // What a worker may spend on large arguments before its first record. It has to again whenever
  // another user has had it in between.
  static double loading_seconds(const Round& round);
  void observe(const Round& round, double cost, Duration time);

  // The predicted time that one more piece spends on groups that its neighbours also have.
  double repeated_seconds(const Round& round) const;
  // `saved_bytes` is how much the results shrank for each pair that was merged.
  void observe_merge(const Round& round, uint64_t saved_bytes);

  // The predicted size of a piece's result and runs, for one unit of its cost.
  double bytes_per_record(const Round& round) const { return pace_of(round).bytes_per_record; }
  // The same, but 0 for a program that has not shown it.
  double seen_bytes_per_record(const Round& round) const {
    const Pace pace = pace_of(round);
    return pace.has_seen_size ? pace.bytes_per_record : 0;
  }
  void observe_size(const Round& round, double cost, uint64_t bytes);

 private:
  struct Compiled {
    Promise<MachineCode> code;
    std::optional<MachineCode> ready;  // The same, once it is there.
    uint64_t last_use = 0;
    ProgramName name{};
    std::optional<exchange::SpaceId> first_job;  // Whose order brought it here, if any has.
    std::set<NodeId> told;
    Bytes packed;
  };
  using Entries = std::map<Bytes, Compiled, std::less<>>;

  struct Pace {
    double seconds_per_record = 0;
    double repeated_bytes = 0;
    double bytes_per_record = 48;  // Until it has run: a narrow row for each.
    Duration hurried_time{};       // Of all its pieces with such code.
    bool has_run = false;
    bool has_seen_size = false;
  };

  // Keeps what another node has compiled, so that a job sent here need not wait for the compiler.
  void adopt(const Round& round, ProgramName name, Bytes packed);
  void give_name(Entries::iterator entry, ProgramName name);
  const MachineCode* find_ready(std::string_view program) const;
  Pace pace_of(const Round& round) const;
  void remember(const Round& round, Pace pace);
  Future<MachineCode> begin_compiling(const Bytes& program);
  Task<> compile(Bytes program);
  void evict();

  Env& env_;
  const Executor& executor_;
  // By the whole program, since another user could choose one with the same hash.
  Entries compiled_;
  std::map<ProgramName, Entries::iterator> named_;
  size_t program_bytes_ = 0;
  uint64_t uses_ = 0;
  std::map<uint64_t, Pace> paces_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::jobs
