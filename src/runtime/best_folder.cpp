// kBest: min, max and top-k.
//
// A call that is strictly worse than `limit` earlier ones is worse than the true best so far too,
// so dropping it changes nothing. A call that was among the best and is later displaced may have
// met others in the true run. It is dropped only while all keys are *plain*: of one shape, totally
// ordered, and identical whenever they are equal, unless the sink bears ties. Otherwise the replay
// sees it, and raises or breaks the tie as CPython would.
#include <algorithm>
#include <cmath>
#include <utility>

#include "program/compare.h"
#include "runtime/best_rows.h"
#include "runtime/folder.h"

namespace chunkwise {
namespace {

bool starts_with_nan(const Value& key) {
  if (key.kind() == Kind::kFloat) return std::isnan(key.as_float());
  return !key.items().empty() && starts_with_nan(key.items().front());
}

class BestFolder : public SinkFolder {
 public:
  using SinkFolder::SinkFolder;

  void emit(uint64_t tick, std::span<const Value> arguments) override {
    emit_pending();
    const Value& key = arguments[sink_.keys];
    // A NaN at the head of a stretch would hide the calls behind it.
    if (starts_with_nan(key)) throw CannotFold("it is compared with a NaN");
    const uint32_t id = group_of(arguments);
    if (id == states_.size()) states_.push_back({.first_tick = tick, .model = key});
    Group& group = states_[id];
    const bool may_tie = bears_ties(sink_, options_, !key.items().empty());
    group.plain = group.plain && (may_tie ? is_ordered_like : is_plain_like)(key, group.model);

    const bool full = group.best.size() >= options_.limit;
    if (full && !beats(key, tick, group.best.front())) return;
    const auto better = [&](const Call& a, const Call& b) { return beats(key_of(a), a.tick, b); };
    if (full) {
      std::ranges::pop_heap(group.best, better);
      if (sink_.keep_displaced || !group.plain) {
        group.displaced.push_back(std::move(group.best.back()));
      }
      group.best.pop_back();
    }
    group.best.push_back({tick, {arguments.begin(), arguments.end()}});
    std::ranges::push_heap(group.best, better);
  }

  void absorb(const CallTable& table, uint64_t tick_offset) override {
    if (pending_.size() > next_fold_) fold_pending();
    if (!states_.empty()) return SinkFolder::absorb(table, tick_offset);
    pending_.keys.resize(sink_.keys);
    pending_.operands.resize(sink_.operands);
    append_calls(pending_, table, row_range(0, table.size()), tick_offset);
    std::ranges::copy(groups_.insert_all(table), std::back_inserter(pending_groups_));
  }

  CallTable take() override {
    if (pending_.size() > 0) {
      if (std::optional<CallTable> best = best_calls(pending_, pending_groups_, sink_, options_)) {
        take_pending();
        table_ = std::move(*best);
        return take_table();
      }
    }
    emit_pending();
    std::vector<Call> calls;
    for (uint32_t id = 0; id < states_.size(); ++id) {
      Group& group = states_[id];
      std::ranges::move(group.displaced, std::back_inserter(group.best));
      Call& earliest = *std::ranges::min_element(group.best, {}, &Call::tick);
      earliest.tick = group.first_tick;
      for (size_t i = 0; i < sink_.keys; ++i) {
        earliest.arguments[i] = groups_.keys()[i].at(id);
      }
      std::ranges::move(group.best, std::back_inserter(calls));
    }
    states_.clear();
    std::ranges::sort(calls, {}, &Call::tick);
    std::ranges::transform(calls, std::back_inserter(table_.ticks), &Call::tick);
    for (size_t i = 0; i < sink_.keys + sink_.operands; ++i) {
      std::vector<Value> values;
      for (Call& call : calls) {
        values.push_back(std::move(call.arguments[i]));
      }
      (i < sink_.keys ? table_.keys[i] : table_.operands[i - sink_.keys]) =
          in_columns(std::move(values));
    }
    return take_table();
  }

 private:
  struct Call {
    uint64_t tick = 0;
    std::vector<Value> arguments;
  };

  struct Group {
    uint64_t first_tick = 0;
    Value model;
    bool plain = true;
    std::vector<Call> best;  // A heap, the worst on top.
    std::vector<Call> displaced;
  };

  static constexpr size_t kLeastBetweenFolds = 1 << 14;

  CallTable take_pending() {
    pending_groups_.clear();
    return std::exchange(pending_, {});
  }

  void emit_pending() {
    if (pending_.size() > 0) SinkFolder::absorb(take_pending(), 0);
  }

  void fold_pending() {
    std::optional<CallTable> best = best_calls(pending_, pending_groups_, sink_, options_);
    if (!best) return emit_pending();
    pending_ = std::move(*best);
    pending_groups_ = groups_.insert_all(pending_);
    next_fold_ = 4 * pending_.size() + kLeastBetweenFolds;
  }

  const Value& key_of(const Call& call) const { return call.arguments[sink_.keys]; }

  bool beats(const Value& key, uint64_t tick, const Call& other) const {
    const auto order = compare(key, key_of(other), classes_);
    if (order == std::partial_ordering::unordered) {
      throw CannotFold("the values that it compares are not totally ordered");
    }
    if (order == 0) return sink_.later_wins ? tick > other.tick : tick < other.tick;
    return sink_.greatest ? order > 0 : order < 0;
  }

  std::vector<Group> states_;
  CallTable pending_;  // Absorbed, while there are no states.
  std::vector<uint32_t> pending_groups_;
  size_t next_fold_ = kLeastBetweenFolds;
};

}  // namespace

std::unique_ptr<SinkFolder> make_best_folder(const FoldContext& context) {
  return std::make_unique<BestFolder>(context);
}

}  // namespace chunkwise
