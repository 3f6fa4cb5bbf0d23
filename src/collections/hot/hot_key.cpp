#include "collections/hot/hot_key.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/optimisation.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "collections/hot/ending.h"
#include "collections/hot/workspace.h"
#include "plan/groups/growth.h"

namespace chunkwise {
namespace {

constexpr SizeCap kMostValuesOfSmallState{2000};
// Each hand-over may wait as long as a round does, however few records there are.
constexpr size_t kStepsOfSplit = 6;
constexpr size_t kMostPiecesInLane = 32;
constexpr int kMostSpeculations = 2;
// Most stops are where the key's state is first made.
constexpr int kMostStops = 4;
constexpr int kMostHotKeysWithinOneAnother = 2;

// A list gains an item at each append, but a set or a dict may soon have all its keys.
bool may_stay_small(std::span<const Value> carry) {
  const auto is_list = [](const Value& value) { return value.kind() == Kind::kList; };
  return std::ranges::none_of(carry, is_list) &&
         values_in(carry) <= std::min<uint64_t>(kMostValuesOfSmallState, Holding::threshold / 2);
}

// For a key whose state is bounded. Few are split, since forecasts serve all the rest at once.
bool may_fold(const Plan& plan, const HotKey& key) {
  constexpr size_t kMostKeys = 2;
  return key.rank <= kMostKeys && window_in(key.rerun.seed.carry) == 0 &&
         analysis::has_excerpts(plan);
}

class HotKeyRunner {
 public:
  HotKeyRunner(const HotPass& pass, const HotKey& key)
      : pass_(pass),
        key_(key),
        program_(pass.rounds.program()),
        excerpts_(pass.plan, program_),
        rest_(key.rerun.interval),
        seed_(key.rerun.seed),
        closes_(program_.closing && program_.closing->at_keys) {}

  SplitKey run() {
    try {
      if (!excerpts_.is_possible()) throw CannotSplit();
      if (program_.keys_grow ? is_better_in_lane() : !only_folds()) return std::move(split_);
      pass_.context.has_regrouped = true;
      for (int stops = 0; !run_rest(); ++stops) {
        if (stops == kMostStops) throw CannotSplit();
      }
    } catch (const CannotSplit&) {
      leave_to_lane();
    } catch (const NotPlainData&) {
      leave_to_lane();
    }
    return std::move(split_);
  }

 private:
  void report(std::string_view how) const {
    if (key_.records < kNoticeableKeyRecords) return;
    pass_.why_partly = fmt::format("`{}` {} has {} records, which {}",
                                   program_.schema.columns[program_.schema.key[0]].name,
                                   to_string(key_.value), key_.records, how);
  }

  static void leave_to_lane() { CW_PROBE("a hot key was left to a lane"); }

  // Until then, the key's first pieces say nothing of its state.
  bool has_begun() const {
    return std::ranges::any_of(seed_.carry,
                               [](const Value& each) { return !each.items().empty(); });
  }

  // It finds that out by running the key's first pieces.
  bool is_better_in_lane() {
    const auto cut = std::ranges::find_if(
        key_.cuts, [](const auto& each) { return each.second >= Holding::threshold; });
    if (is_worth_splitting(key_.records / kGainOfSmallState, key_.rank) || cut == key_.cuts.end() ||
        key_.cuts.size() > kMostPiecesInLane * key_.rank || !may_stay_small(seed_.carry)) {
      return false;
    }
    if (key_.cuts.size() > kStepsOfSplit * key_.rank && !has_begun()) return false;
    return !only_folds() && (run_lane(cut->first) || may_stay_small(seed_.carry));
  }

  bool only_folds() const {
    const Workspace space(pass_, excerpts_, unseal(seed_.carry, seed_.windows));
    return space.only_folds(key_.value, wanted_variables()) && CW_OPTIMISE("folded_hot_keys");
  }

  // Whether anything may see the variable once the key has ended.
  bool outlives_key(VariableIndex index) const {
    const Variable& variable = program_.variables[index];
    if (variable.is_of_group) return !closes_;
    return variable.role != Role::kPerKey || !variable.grows || pass_.context.stopping ||
           (pass_.plan.restore && pass_.plan.restore_at_end);
  }

  analysis::IndexSet wanted_variables() const {
    analysis::IndexSet wanted = excerpts_.read_at_end();
    for (const VariableIndex index : program_.carry()) {
      if (outlives_key(index) || !program_.variables[index].grows) wanted.insert(index);
    }
    return wanted;
  }

  // False if some records are left.
  bool run_rest() {
    const std::vector<VariableIndex> carried = program_.carry();
    std::vector<Value> carry = unseal(seed_.carry, seed_.windows);
    Workspace space(pass_, excerpts_, carry);
    const analysis::IndexSet wanted = wanted_variables();
    if (const std::optional<Key> stop = space.run_key(key_.value, rest_, wanted)) {
      CW_PROBE("a hot key's loop stopped");
      return run_through(*stop);
    }
    if (!space.is_parallel()) report("depend on one another, so one piece took them all");

    const Workspace::Saved before = space.save();
    const auto note = [&](const auto& is_wanted) {
      for (size_t i = 0; i < carried.size(); ++i) {
        if (is_wanted(carried[i])) carry[i] = space.value_of(carried[i]);
      }
    };
    try {
      if (closes_) run_ending(space, program_.closing->function);
      if (program_.finish) run_ending(space, *program_.finish);
      note([&](VariableIndex index) {
        return outlives_key(index) || program_.variables[index].is_of_group;
      });
      add_link(space, space.take_links(), std::move(carry));
    } catch (const CannotSplit&) {
      if (!closes_) throw;
      CW_PROBE("a hot group was closed in one piece");
      space.restore(before);
      note([&](VariableIndex index) { return wanted.contains(index); });
      std::vector<Calls> parts = space.take_links();
      Link closed = pass_.rounds.close_group(rest_, carry);
      carry = closed.carry_out;
      parts.push_back(calls_of(std::move(closed)));
      add_link(space, std::move(parts), std::move(carry));
      report("were split, but one piece took all that they came to");
    }
    CW_PROBE("a hot key was split");
    return true;
  }

  void add_link(const Workspace& space, std::vector<Calls> parts, std::vector<Value> carry) {
    split_.make_calls = [&rounds = pass_.rounds, parts = std::move(parts)](const SumSoFar& before) {
      std::vector<Link> links;
      for (const Calls& part : parts) {
        links.push_back(part(sums_after(rounds.program(), links, before)));
      }
      return fuse(rounds.program(), rounds.arguments().inputs.sinks, links);
    };
    const SealedCarry sealed(std::move(carry));
    split_.links.push_back({.interval = rest_,
                            .end = closes_ ? LinkEnd::kClosed : LinkEnd::kOpen,
                            .records = space.records(),
                            .native_records = space.is_native() ? space.records() : 0,
                            .first_key = program_.current_key ? key_.value : Value(),
                            .carry_in = seed_.carry,
                            .carry_out = sealed.values(),
                            .windows = sealed.windows(),
                            .calls = std::vector<CallTable>(program_.sinks.size())});
  }

  // A stop is mostly at the first record that passes the loop's filters, and the pieces before it
  // leave the carry as it is. So they all start from it at once. True as for run_lane.
  bool run_through(const Key& stop) {
    const Key end = stop.successor();
    for (int tries = 0; rest_.begin != end; ++tries) {
      const bool speculates =
          tries < kMostSpeculations && values_in(seed_.carry) <= kMostValuesOfSmallState;
      std::vector<Key> cuts;
      for (const auto& [cut, records] : key_.cuts) {
        if (speculates && rest_.begin < cut && cut < end) cuts.push_back(cut);
      }
      if (cuts.size() < 2 || !CW_OPTIMISE("speculative_lanes")) cuts.clear();
      if (run_lane(end, cuts)) return true;
    }
    return false;
  }

  // Keeps the links that chain from the seed, and gives the key at which they end.
  Key keep_chained(std::vector<Link>& lane, const Key& end) const {
    std::vector<Value> carry = SealedCarry(seed_.carry).values();
    std::erase_if(lane, [](const Link& link) { return link.empty(); });
    for (auto link = lane.begin(); link != lane.end(); ++link) {
      if (!follows(program_, carry, *link)) {
        Key reached = link->interval.begin;
        lane.erase(link, lane.end());
        return reached;
      }
      carry = link->carry_out;
    }
    return end;
  }

  // The pass's own program runs the records before `end`. True if that stops too.
  bool run_lane(Key end, std::span<const Key> cuts = {}) {
    std::vector<Link> lane = pass_.rounds.run_lane({rest_.begin, end}, seed_, cuts, parts_);
    KeySet unread = pass_.rounds.keys().intersect(KeyInterval{rest_.begin, end}).intersect(parts_);
    for (const Link& link : lane) {
      unread = unread.subtract(link.interval);
    }
    end = keep_chained(lane, end);
    if (lane.empty() || unread.overlaps({{}, end})) throw CannotSplit();
    const bool chains =
        std::ranges::all_of(lane, [](const Link& link) { return link.end < LinkEnd::kClosed; });
    const std::optional<Windows> windows = windows_of(lane.back().carry_out, lane.back().windows);
    if (chains && windows) seed_ = {lane.back().carry_out, *windows};
    rest_.begin = end;
    std::ranges::move(lane, std::back_inserter(split_.links));
    return !chains || !windows;
  }

  const HotPass& pass_;
  const HotKey& key_;
  const Program& program_;
  const Excerpts excerpts_;
  const KeySet parts_{key_.parts};
  KeyInterval rest_;
  Seed seed_;
  const bool closes_;
  SplitKey split_;
};

}  // namespace

SplitKey split_hot_key(const HotPass& pass, const HotKey& key) {
  const Holding& holding = pass.context.holding;
  const bool has_many_pieces = key.cuts.size() > kStepsOfSplit * key.rank;
  const bool is_long = pass.plan.program.keys_grow
                           ? has_many_pieces || is_worth_splitting(key.records, key.rank)
                           : has_many_pieces && may_fold(pass.plan, key);
  if (!is_long || !pass.context.may_regroup ||
      holding.hot_keys_around == kMostHotKeysWithinOneAnother || !CW_OPTIMISE("split_hot_keys")) {
    return {};
  }
  return HotKeyRunner(pass, key).run();
}

}  // namespace chunkwise
