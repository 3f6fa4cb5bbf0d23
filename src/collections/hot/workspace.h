// The state of one hot key, as the driver's own objects and stand-ins, and the calls that have been
// made for it. Excerpts of the pass's program run on it as passes. For the driver's thread only.
#pragma once

#include "collections/held/held_remote.h"
#include "collections/hot/hot_key.h"
#include "frontend/scoped.h"
#include "pass/stream_context.h"
#include "plan/groups/excerpts.h"
#include "runtime/collector.h"

namespace chunkwise {

// Any call of a Workspace may throw it.
struct CannotSplit {};

// Gives a link with nothing but calls and runs, from the sums before it.
using Calls = std::function<Link(const SumSoFar&)>;

inline Calls calls_of(Link link) {
  return [link = std::move(link)](const SumSoFar&) mutable { return std::move(link); };
}

class Workspace {
 public:
  // `pass` and `excerpts` must outlive this.
  Workspace(const HotPass& pass, const Excerpts& excerpts, std::span<const Value> carry);
  ~Workspace();

  // Runs the key's records in `keys`. Only the `wanted` variables are right afterwards, and none if
  // it returns a record at which it stopped.
  std::optional<Key> run_key(const Value& key, const KeyInterval& keys,
                             const analysis::IndexSet& wanted);

  // Whether that would need only folds, and so write no rows.
  bool only_folds(const Value& key, const analysis::IndexSet& wanted) const;

  // Runs a kForEach of `function` over `rows`, up to the one at which it stops.
  std::optional<Key> run_loop(const Function& function, const Instruction& loop,
                              const HeldRows& rows, EntryPart part,
                              std::vector<py::object>& registers);

  void emit(SinkIndex sink, std::span<const py::object> arguments);
  Value value_of(VariableIndex variable) { return to_plain(variables[variable]); }

  // In their order. There is at least one. They may outlive this, and each is called once.
  std::vector<Calls> take_links();

  struct Saved {
    std::vector<py::object> variables;
    size_t links = 0;
  };
  Saved save();
  void restore(const Saved& saved);

  const Program& program() const { return pass_.rounds.program(); }
  Definitions& definitions() const { return pass_.context.definitions; }
  uint64_t records() const { return records_; }
  bool is_parallel() const { return is_parallel_; }
  bool is_native() const { return is_native_; }

  std::vector<py::object> variables;

 private:
  class KeepingLink;
  struct Surroundings;

  LoweredLoop loop_within(const Value& key, const analysis::IndexSet& wanted) const;
  bool shows_layout(const Program& excerpt, const Value& value) const;
  VariableFacts facts_of(py::handle object, Holding& holding, VariableIndex index,
                         std::map<const void*, VariableIndex>& owners);
  std::optional<Key> run(const LoweredLoop& loop, TableLink& table, const KeySet& keys,
                         Holding& holding, std::vector<py::object>& state, PassReceipt& receipt);
  py::object stand_in_for(const HeldCollection::Ptr& held, const std::string& name) const;
  void take_calls(VariableIndex list, const HeldCollection::Ptr& held, py::handle items);
  void end_link();
  Value to_plain(py::handle object);
  bool orders_sets() const { return program().orders_sets || program().walks_sets; }

  const HotPass& pass_;
  const Excerpts& excerpts_;
  std::vector<Value> values_;  // By variable, at the start.
  const std::shared_ptr<Surroundings> own_;
  const Scoped<const RecordClass*> uses_own_records_;
  std::vector<Collector> collectors_;
  uint64_t tick_ = 0;
  std::vector<Calls> links_;
  uint64_t records_ = 0;
  bool is_parallel_ = true;
  bool is_native_ = true;
};

}  // namespace chunkwise
