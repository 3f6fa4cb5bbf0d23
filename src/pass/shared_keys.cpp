#include "pass/shared_keys.h"

#include <map>
#include <set>

#include "base/codec.h"
#include "plan/classify/cell_writer.h"

namespace chunkwise {
namespace {

using analysis::entries_of;

// Each run hands a key's entry on by one owner.
constexpr int kMostRuns = 5;
// An owner's records are one lane, so it may have only this many for each of Holding::threshold.
constexpr uint64_t kMostRecordsPerEntry = 64;

// One owner's part of one container.
struct Part {
  Value inherited;
  Value last;
};

class Heritage {
 public:
  Heritage(const Plan& plan, const LocalKeys& local, std::span<const Value> shared,
           PassContext& context)
      : plan_(plan), local_(local), context_(context) {
    for (const Value& row : shared) {
      for (const Value& owner : row.items().subspan(1)) {
        owners_of_[encode(row.items()[0])].insert(key_of(owner));
        names_[key_of(owner)] = owner;
      }
    }
    for (const auto& [group, owners] : owners_of_) {
      // Only a reader needs what the last owner leaves.
      wanted_.insert(owners.begin(), loop_.reader ? owners.end() : std::prev(owners.end()));
    }
    for (const VariableIndex variable : local.variables) {
      for (const auto& [owner, name] : names_) {
        parts_[variable][owner] = {loop_.facts[variable].value, loop_.facts[variable].value};
      }
    }
  }

  // An owner inherits only from earlier ones, so the state at which nothing changes is the true
  // one.
  std::optional<Plan> settle(const Narrowing& narrowing) {
    std::set<Key> due = wanted_;
    for (int runs = 0; !due.empty(); due = hand_on()) {
      if (++runs > kMostRuns || !run(due, narrowing)) return std::nullopt;
    }
    return plan_with_shared(plan_, local_.variables, entries());
  }

 private:
  Key key_of(const Value& owner) const {
    const Field field = owner.as_field();
    return make_key(job_.schema(), std::span(&field, 1));
  }

  // With the owners of each entry's key, or null if it is not shared.
  template <class Visit>
  void for_each_entry(const Value& cell, Visit visit) const {
    const auto entries = entries_of(cell);
    const size_t stride = analysis::is_set(cell) ? 1 : 2;
    for (size_t i = 0; i < entries.size(); i += stride) {
      const auto group = local_.pairs.group->grouping.group_of(entries[i], loop_.program.classes);
      if (!group || !group->bound()) throw PassFailed{.reason = "its keys cannot be compared"};
      const auto owners = owners_of_.find(encode(*group));
      visit(entries.subspan(i, stride), owners != owners_of_.end() ? &owners->second : nullptr);
    }
  }

  Value make_cell(VariableIndex variable, std::vector<Value> entries) const {
    const Value& empty = loop_.facts[variable].value;
    std::ranges::copy(empty.items(), std::back_inserter(entries));
    return Value::of_items(empty.kind(), std::move(entries));
  }

  bool run(const std::set<Key>& owners, const Narrowing& narrowing) {
    const std::optional<CellFinder> finder = plan_cell_finder(plan_, local_.variables, entries());
    if (!finder) return false;
    std::vector<KeyInterval> intervals;
    std::ranges::transform(owners, std::back_inserter(intervals), &KeyInterval::with_prefix);
    const Narrowing own{narrowing.keys.intersect(KeySet(std::move(intervals))), narrowing.bounds};
    const Program& program = finder->plan.program;
    std::vector<py::object> variables(program.variables.size());
    Interpreter interpreter(program, context_.definitions, variables);
    Rounds rounds(program, finder->plan.values, Caution::kNone, own, job_, interpreter,
                  context_.definitions, context_.receipt);
    rounds.split_key = [](const HotKey& key) {
      if (key.records > kMostRecordsPerEntry * Holding::threshold)
        throw PassFailed{.reason = "a hot key owns a shared one"};
      return SplitKey();
    };
    const Link link = rounds.run_fused({});
    if (link.end == LinkEnd::kStop) return false;
    for (const auto& [variable, sink] : finder->sinks) {
      std::map<Key, Part>& parts = parts_[variable];
      // All of an owner's records may have been skipped.
      for (const Key& owner : owners) {
        parts[owner].last = parts[owner].inherited;
      }
      for (size_t row = 0; !link.calls.empty() && row < link.calls[sink].size(); ++row) {
        const CallTable& calls = link.calls[sink];
        parts.at(key_of(calls.keys[0].at(row))).last = calls.operands[0].at(row);
      }
    }
    return true;
  }

  // Gives the owners that must be run again.
  std::set<Key> hand_on() {
    std::set<Key> due;
    for (auto& [variable, parts] : parts_) {
      std::map<Key, std::vector<Value>> left;
      for (const auto& each : parts) {
        for_each_entry(each.second.last, [&](auto entry, const std::set<Key>* owners) {
          if (owners == nullptr || *owners->rbegin() <= each.first) return;
          std::ranges::copy(entry, std::back_inserter(left[*owners->upper_bound(each.first)]));
        });
      }
      for (auto& [owner, part] : parts) {
        const Value inherited = make_cell(variable, std::move(left[owner]));
        if (std::exchange(part.inherited, inherited) != inherited && wanted_.contains(owner))
          due.insert(owner);
      }
    }
    return due;
  }

  // Nothing is deleted, so a cell begins with what it has inherited.
  std::vector<Value> complete(VariableIndex dict) const {
    std::map<const std::set<Key>*, Value> last_values;
    for (const auto& [owner, part] : parts_.at(dict)) {
      for_each_entry(part.last, [&](auto entry, auto* owners) { last_values[owners] = entry[1]; });
    }
    std::vector<Value> cells;
    for (const auto& [owner, part] : parts_.at(dict)) {
      std::vector<Value> made;
      for_each_entry(part.last, [&](auto entry, auto* owners) {
        made.insert(made.end(), {entry[0], owners != nullptr ? last_values[owners] : entry[1]});
      });
      const auto inherited = std::min(std::ssize(entries_of(part.inherited)), std::ssize(made));
      cells.insert(cells.end(),
                   {names_.at(owner), make_cell(dict, {made.begin() + inherited, made.end()})});
    }
    return cells;
  }

  analysis::SharedByVariable entries() const {
    analysis::SharedByVariable shared;
    for (const auto& [variable, parts] : parts_) {
      std::vector<Value> inherited;
      for (const auto& [owner, part] : parts) {
        if (!entries_of(part.inherited).empty())
          inherited.insert(inherited.end(), {names_.at(owner), part.inherited});
      }
      if (inherited.empty()) continue;
      const bool is_read = loop_.reader && loop_.reader->dicts[0] == variable;
      shared[variable] = {
          Value::of_items(Kind::kDict, std::move(inherited)),
          Value::of_items(Kind::kDict, is_read ? complete(variable) : std::vector<Value>())};
    }
    return shared;
  }

  const Plan& plan_;
  const LocalKeys& local_;
  PassContext& context_;
  const analysis::Loop& loop_ = plan_.regrouped->loop;
  TableLink& job_ = *context_.holding.job;
  std::map<Bytes, std::set<Key>> owners_of_;  // By a shared key's group, encoded.
  std::map<Key, Value> names_;                // Each owner's value of the leading key.
  std::set<Key> wanted_;                      // The owners whose last cells matter.
  std::map<VariableIndex, std::map<Key, Part>> parts_;
};

}  // namespace

std::optional<Plan> hand_on_shared_keys(const Plan& plan, const LocalKeys& local,
                                        std::span<const Value> shared, const Narrowing& narrowing,
                                        PassContext& context) {
  return Heritage(plan, local, shared, context).settle(narrowing);
}

}  // namespace chunkwise
