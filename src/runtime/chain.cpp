#include "runtime/chain.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace chunkwise {
namespace {

// Repairing every seam at once pays while forecasts hold. If they do not, each round undoes the
// last: they are given up after the first number of rounds if no rule explains the carry, and after
// the second in any case.
constexpr int kUnexplainedForecasts = 1;
constexpr int kMostForecasts = 15;
// Most state has forgotten its start after this many records.
constexpr uint64_t kSliver = 2048;
// State that is merely slow to forget shows it over this many.
constexpr uint64_t kTellingLink = 16'000;
// A lane is this many times as long as what has been seen to be too short.
constexpr uint64_t kLaneGrowth = 8;
// Longer lanes are tried only so often, and only while there are this many side by side.
constexpr int kMostLengthenings = 2;
constexpr uint64_t kFewestLanes = 6;
// After that one lane goes on alone, through about this many pieces in a round.
constexpr uint64_t kSerialPieces = 64;
// One lane gets through this many records of a key in the time of the rounds that forecasts take.
constexpr uint64_t kShortKey = 2'000'000;
constexpr size_t kFewPieces = 6;  // Likewise. Each hand-over may wait as long as a round.
// A filter may leave the carry alone in a hundred pieces on end. A lane goes into only this many,
// which shows whether the rest can all start from its carry. Only the first repairs try that.
constexpr size_t kIdlePiecesInLane = 2;
constexpr int kRepairsOverIdleLinks = 4;
constexpr int kMostGroupLanes = 2;
constexpr int kRepairsOfLargeCarry = 2;  // Those that a long window takes to fill.

bool ends_by(const KeyInterval& interval, const Key& key) {
  return interval.end && *interval.end <= key;
}

const Key& begin_of(const Link& link) {
  return link.interval.begin;
}

}  // namespace

Chain::Chain(const Program& program, const KeySet& keys, std::vector<Value> entry,
             std::vector<Link> links, bool apart, std::optional<Leg> leg, bool is_relayed)
    : program_(program), keys_(keys), apart_(apart), leg_(leg), links_(std::move(links)) {
  if (is_relayed) {
    links_ = {{KeyInterval(), LinkEnd::kUnread}};
    tries_.way = Way::kRelay;
  }
  const SealedCarry sealed(std::move(entry), is_relayed);
  entry_ = sealed.values();
  windows_ = sealed.windows();
  take_windows(links_);
}

void Chain::take_windows(std::span<Link> links) {
  for (Link& link : links) {
    windows_.merge(std::exchange(link.windows, {}));
  }
}

std::vector<Link> Chain::take_links() {
  for (size_t i = 0; apart_ && i < links_.size(); ++i) {
    if (window_in(links_[i].carry_in) == 0) continue;
    links_[i].carry_in = unseal({carry_before(i).begin(), carry_before(i).end()}, windows_);
  }
  if (!links_.empty()) links_.back().carry_out = unseal(links_.back().carry_out, windows_);
  return std::move(links_);
}

std::span<const Value> Chain::carry_before(size_t link) const {
  return link == 0 ? entry_ : links_[link - 1].carry_out;
}

bool Chain::has_carry_before(size_t link) const {
  return link == 0 || links_[link - 1].end < LinkEnd::kStop;
}

bool Chain::marks_group_ends() const {
  return program_.closing && !program_.current_key && !carries_across_keys(program_) && !apart_ &&
         !has_open_group(program_, entry_);
}

// Where the last pieces of a leading key had no records, no link closes its group, and the repair
// would fall to the next link, however long. So the key's very end gets a link, which is right for
// as long as no group is open there.
void Chain::mark_group_ends() {
  const Bytes late(2 * sizeof(uint64_t), '\xff');
  for (size_t i = 0; i < links_.size(); ++i) {
    const std::optional<Key> cut = links_[i].interval.end;
    if (!cut || links_[i].end == LinkEnd::kStop || !may_straddle(program_.schema, *cut)) continue;
    const Key key{Bytes(leading_prefix(program_.schema, cut->bytes))};
    const KeyInterval end{std::max(*cut, Key{key.bytes + late}), KeyInterval::with_prefix(key).end};
    if ((i + 1 < links_.size() && !ends_by(end, begin_of(links_[i + 1]))) || !keys_.overlaps(end) ||
        !marked_ends_.insert(key).second) {
      continue;
    }
    CW_PROBE("a group's end was marked");
    links_.insert(links_.begin() + static_cast<ptrdiff_t>(i) + 1,
                  {.interval = end,
                   .end = LinkEnd::kClosed,
                   .carry_in = entry_,
                   .carry_out = entry_,
                   .calls = std::vector<CallTable>(program_.sinks.size())});
  }
}

// A filter on time leaves most of a hot key's ranges without a record, and each would be a step.
void Chain::leave_out_gaps(Rerun& lane) const {
  if (program_.closing && !marks_group_ends()) return;
  auto link = std::ranges::partition_point(
      links_, [&](const Link& each) { return ends_by(each.interval, lane.interval.begin); });
  for (; link != links_.end() && link->interval.overlaps(lane.interval); ++link) {
    lane.parts.push_back(link->interval.intersect(lane.interval));
  }
  if (!lane.parts.empty()) lane.interval = lane.parts.front().hull(lane.parts.back());
}

// Also drops the links behind a stop that is known to be real.
std::vector<size_t> Chain::broken_seams() {
  std::erase_if(links_, [](const Link& link) { return link.empty(); });
  if (marks_group_ends()) mark_group_ends();
  std::vector<size_t> broken;
  for (size_t i = 0; i < links_.size(); ++i) {
    if (!has_carry_before(i) || !follows(program_, carry_before(i), links_[i])) broken.push_back(i);
    if (broken.empty() && links_[i].end == LinkEnd::kStop) links_.resize(i + 1);
  }
  return broken;
}

std::vector<CarrySample> Chain::samples_of(const Link& link) const {
  const auto earlier = earlier_.find(link.interval.begin);
  auto samples = earlier == earlier_.end() ? std::vector<CarrySample>() : earlier->second;
  // A run from before some part was set, as in `if last is None`, says little of the others either.
  const auto is_as_set = [](const Value& then, const Value& now) {
    return then.kind() != Kind::kNone || now.kind() == Kind::kNone;
  };
  for (CarrySample& sample : samples) {
    if (!std::ranges::equal(sample.in.items(), link.carry_in, is_as_set)) sample.in = {};
  }
  samples.push_back({Value::tuple(link.carry_in), Value::tuple(link.carry_out)});
  return samples;
}

std::vector<Rerun> Chain::repair_by_forecast(size_t first) {
  Forecaster forecaster;
  for (const Link& link : links_) {
    if (link.end < LinkEnd::kStop) forecaster.learn(samples_of(link));
  }
  std::vector<Rerun> reruns;
  size_t unexplained = 0;
  std::optional<Value> carry =
      Value::tuple({carry_before(first).begin(), carry_before(first).end()});
  for (const Link& link : std::span(links_).subspan(first)) {
    const bool holds =
        !carry || follows(program_, carry->items(), link) ||
        (&link != &links_[first] && marks_group_ends() && starts_afresh(program_, link));
    if (!holds) {
      reruns.push_back({link.interval, {.carry = {carry->items().begin(), carry->items().end()}}});
    }
    if (link.end >= LinkEnd::kStop) {
      carry.reset();
    } else if (holds) {
      carry = Value::tuple(link.carry_out);
    } else {
      Forecaster::Forecast forecast = forecaster.forecast(samples_of(link), *carry);
      unexplained += forecast.explained ? 0 : 1;
      carry = std::move(forecast.out);
    }
  }
  tries_.explained = unexplained * 4 <= reruns.size();
  return reruns;
}

std::vector<HotKey> Chain::take_hot_keys() {
  const bool is_due = program_.keys_grow || (tries_.repairs == 1 && !carries_across_keys(program_));
  if (!is_due || std::exchange(has_given_keys_, true)) return {};
  std::vector<HotKey> keys;
  for (const size_t index : broken_seams()) {
    const Key& begin = begin_of(links_[index]);
    const bool is_inside = program_.keys_grow ? links_[index].end == LinkEnd::kUnread
                                              : may_straddle(program_.schema, begin);
    if (!is_inside || (!keys.empty() && keys.back().rerun.interval.contains(begin))) continue;
    const auto carry = carry_before(index);
    const std::optional<Windows> windows = windows_of(carry, windows_);
    if (!has_carry_before(index) || !windows) continue;
    const Key prefix{Bytes(leading_prefix(program_.schema, begin.bytes))};
    HotKey& key = keys.emplace_back(Rerun{{begin, KeyInterval::with_prefix(prefix).end},
                                          {{carry.begin(), carry.end()}, *windows}});
    for (const Link& link : std::span(links_).subspan(index)) {
      key.parts.push_back(link.interval);  // The last may go on past the key.
      if (!key.rerun.interval.contains(link.interval)) break;
      if (link.first_key.bound()) key.value = link.first_key;
      if (key.cuts.empty() || seems_to_end_piece(*(&link - 1)))
        key.cuts.emplace_back(begin_of(link), key.records);
      key.records += link.records;
    }
  }
  std::erase_if(keys, [](const HotKey& key) { return !key.value.bound(); });
  std::ranges::sort(keys, std::greater(), &HotKey::records);
  for (size_t i = 0; i < keys.size(); ++i) {
    keys[i].rank = i + 1;
  }
  return keys;
}

void Chain::settle(const Rerun& rerun, SplitKey split) {
  if (split.links.empty()) return;
  const Key last = begin_of(split.links.back());
  const bool has_calls = split.make_calls && !split.links.back().empty();
  const KeyInterval read{rerun.interval.begin, split.links.back().interval.end};
  accept({&rerun, 1}, std::move(split.links));
  // They leave out the stretches that had no records.
  std::erase_if(links_, [&](const Link& link) {
    return link.end == LinkEnd::kUnread && read.contains(link.interval);
  });
  settled_.insert(last);
  if (has_calls) late_calls_[last] = std::move(split.make_calls);
  waited_records_ = 0;
}

std::vector<Rerun> Chain::next_round(const SumSoFar& at_entry) {
  relaying_ = false;
  const std::vector<size_t> broken = broken_seams();
  if (broken.empty()) {
    // A later round that is cut anew breaks seams of its own.
    is_slow_ = serial_records() > 0;
    tries_ = {};
    make_late_calls(at_entry);
  }
  std::vector<Rerun> reruns = broken.empty() ? ask_for_windows() : repair(broken);
  return with_windows(reruns.empty() ? second_round(at_entry) : std::move(reruns));
}

bool Chain::can_start_at(size_t link) const {
  return (link == 0 || links_[link - 1].end != LinkEnd::kUnread) &&
         windows_of(carry_before(link), windows_);
}

// Reruns the links that end with a carry which is still to be used, and whose windows never came.
std::vector<Rerun> Chain::ask_for_windows() const {
  const bool needs_all = apart_ || is_mostly_rough(links_);
  std::vector<Rerun> reruns;
  for (size_t next = 1; next <= links_.size(); ++next) {
    if (!(needs_all || next == links_.size() || links_[next].rough()) || can_start_at(next))
      continue;
    const auto carry = carry_before(next - 1);
    reruns.push_back({links_[next - 1].interval,
                      {.carry = {carry.begin(), carry.end()}, .wants_windows = true}});
  }
  return reruns;
}

// A rerun whose windows have not come begins earlier instead, or becomes part of the one before.
std::vector<Rerun> Chain::with_windows(std::vector<Rerun> reruns) {
  std::vector<Rerun> startable;
  for (Rerun& rerun : reruns) {
    if (std::optional<Windows> windows = windows_of(rerun.seed.carry, windows_)) {
      startable.emplace_back(std::move(rerun)).seed.windows = std::move(*windows);
      continue;
    }
    CW_PROBE("a repair began earlier for want of a window");
    std::vector<Checkpoint> cuts = std::move(rerun.seed.targets);
    size_t first =
        std::ranges::lower_bound(links_, rerun.interval.begin, {}, begin_of) - links_.begin();
    const auto is_taken = [&](const Link& link) {
      return !startable.empty() && startable.back().interval.overlaps(link.interval);
    };
    while (true) {
      cuts.insert(cuts.begin(), {links_[first].interval.begin});
      if (is_taken(links_[--first])) break;
      if (!can_start_at(first)) continue;
      const auto carry = carry_before(first);
      startable.push_back(
          {links_[first].interval, {{carry.begin(), carry.end()}, *windows_of(carry, windows_)}});
      break;
    }
    Rerun& lane = startable.back();
    lane.interval.end = rerun.interval.end;
    lane.seed.wants_windows = relaying_ = true;
    for (Checkpoint& earlier : lane.seed.targets) {
      earlier.digest = 0;
    }
    std::ranges::move(cuts, std::back_inserter(lane.seed.targets));
  }
  for (Rerun& rerun : startable) {
    if (!relaying_) break;
    leave_out_gaps(rerun);
    rerun.seed.lane = rerun.interval;
  }
  return startable;
}

// A lane from each broken seam to the end of its leading key, where all is forgotten. Empty if
// other repairs should be tried first.
std::vector<Rerun> Chain::repair_groups(std::span<const size_t> broken) {
  const bool closes_at_keys = program_.closing && !carries_across_keys(program_);
  const bool is_stubborn = tries_.way > Way::kForecasts && !carries_across_keys(program_);
  if (!(closes_at_keys || program_.keys_grow || is_stubborn) ||
      tries_.group_lanes == kMostGroupLanes)
    return {};
  std::vector<Rerun> lanes;
  uint64_t longest = 0;
  uint64_t all_records = 0;
  bool are_long = !closes_at_keys;
  for (const size_t first : broken) {
    if (!has_carry_before(first) ||
        (!lanes.empty() && lanes.back().interval.contains(links_[first].interval.begin))) {
      continue;
    }
    size_t end = first;
    uint64_t records = 0;
    size_t pieces = 0;
    for (; end < links_.size() && may_straddle(program_.schema, begin_of(links_[end])); ++end) {
      if (end > first && settled_.contains(begin_of(links_[end]))) break;
      records += links_[end].records;
      pieces += seems_to_end_piece(links_[end]) ? 1 : 0;
    }
    KeyInterval keys{first == 0 ? begin_of(links_[0]) : *links_[first - 1].interval.end};
    if (end < links_.size()) keys.end = begin_of(links_[end]);
    if (!keys_.overlaps(keys)) continue;
    are_long |= records > (tries_.repairs == 0 ? 0 : kShortKey) ||
                (pieces > kFewPieces && tries_.way <= Way::kForecasts);
    longest = std::max(longest, records);
    all_records += records;
    const auto carry = carry_before(first);
    lanes.push_back({keys, {.carry = {carry.begin(), carry.end()}}});
  }
  // With several keys, these lanes are hardly longer than those that might still rejoin.
  const bool are_best =
      is_stubborn && (tries_.way == Way::kSerial || longest * kFewestLanes <= 2 * all_records);
  if (are_long && !program_.keys_grow && !are_best) return {};
  ++tries_.group_lanes;
  if (program_.keys_grow) longest_key_lane_ = std::max(longest_key_lane_, longest);
  relaying_ = !lanes.empty();
  return lanes;
}

// A window is full after a repair or two. Other containers must be done with after one that hands
// nothing on.
void Chain::require_small_carry(const BrokenSeams& seams) const {
  if (!leg_ || !carries_across_keys(program_) || seams.window() <= leg_->values ||
      2 * seams.records() <= span_of(links_).records) {
    return;
  }
  const bool grows = std::ranges::any_of(program_.variables, [](const Variable& variable) {
    return variable.grows && variable.role == Role::kCarried;
  });
  if (grows ? tries_.repairs > 1 || 2 * seams.window() > seams.usual_distance()
            : tries_.repairs > kRepairsOfLargeCarry)
    throw CarryGrew();
}

std::vector<Rerun> Chain::relay_from(size_t link) {
  CW_PROBE("a carry was relayed");
  if (values_in(carry_before(link)) > leg_->values) throw CarryGrew();
  relaying_ = true;
  const auto carry = carry_before(link);
  return {{links_[link].interval, {.carry = {carry.begin(), carry.end()}, .leg = leg_}}};
}

std::vector<Rerun> Chain::repair(std::span<const size_t> broken) {
  if (tries_.way == Way::kRelay) return relay_from(broken.front());
  CW_PROBE("a guessed carry was wrong");
  if (std::vector<Rerun> lanes = repair_groups(broken); !lanes.empty()) return lanes;
  const size_t before = std::exchange(tries_.last_broken, broken.size());
  const bool gets_on = ++tries_.repairs == 1 || 2 * broken.size() <= before;
  const BrokenSeams seams(program_, entry_, links_, broken);
  require_small_carry(seams);
  if (tries_.way == Way::kLanes) {
    std::vector<Rerun> lanes = repair_in_lanes(seams);
    // A window that is still filling makes its lanes longer by itself.
    const bool are_long = seams.window() > 0 && std::ranges::any_of(lanes, &Rerun::passes_seams);
    is_slow_ = is_slow_ || are_long;
    if (tries_.repairs <= kRepairsOverIdleLinks && seams.window() == 0 &&
        pass_over_idle_links(lanes))
      return lanes;
    if (gets_on || (are_long && tries_.repairs <= kMostForecasts)) return lanes;
    relaying_ = false;
    // The first seam is repaired from the true carry, so that one proves nothing.
    tries_.way = broken.size() + 1 >= before && is_hopeless(seams) ? Way::kSerial : Way::kForecasts;
  }
  if (tries_.way == Way::kForecasts) {
    std::vector<Rerun> reruns = repair_by_forecast(broken.front());
    if (++tries_.forecasts <= (tries_.explained ? kMostForecasts : kUnexplainedForecasts))
      return reruns;
    lengthen_lanes(seams);
  } else if (tries_.way == Way::kLongerLanes && !gets_on) {
    lengthen_lanes(seams);
  }
  if (std::vector<Rerun> lanes = repair_groups(broken); !lanes.empty()) return lanes;
  return repair_in_lanes(seams);
}

// Where a link has handed on its carry as it came, so will the next ones that ended as it did in
// an earlier run. They all start from that carry at once, and so does the first that differs.
bool Chain::pass_over_idle_links(std::vector<Rerun>& lanes) const {
  bool passes = false;
  for (Rerun& lane : std::exchange(lanes, {})) {
    if (!lanes.empty() && !ends_by(lanes.back().interval, lane.interval.begin)) continue;
    const auto first = std::ranges::lower_bound(links_, lane.interval.begin, {}, begin_of);
    auto end = first;
    if (first != links_.begin() && first[-1].carry_in == first[-1].carry_out) {
      const std::vector<CarrySample> runs = samples_of(first[-1]);
      end = std::find_if(first, links_.end(), [&](const Link& link) {
        return link.end >= LinkEnd::kClosed || follows(program_, lane.seed.carry, link) ||
               std::ranges::count(runs, Value::tuple(link.carry_out), &CarrySample::out) == 0 ||
               !(carries_across_keys(program_) || may_straddle(program_.schema, begin_of(link)));
      });
    }
    if (std::cmp_less(end - first, kIdlePiecesInLane)) {
      lanes.push_back(std::move(lane));
      continue;
    }
    CW_PROBE("idle links were repaired side by side");
    passes = true;
    if (end != links_.end() && !follows(program_, lane.seed.carry, *end) &&
        (carries_across_keys(program_) || may_straddle(program_.schema, begin_of(*end)))) {
      ++end;
    }
    for (const Link& link : std::span(first, end)) {
      lanes.push_back({link.interval, {.carry = lane.seed.carry}});
    }
  }
  return passes;
}

bool Chain::is_hopeless(const BrokenSeams& seams) const {
  if (!carries_across_keys(program_) || seams.window() > 0) return false;
  uint64_t defying = 0;
  for (const Link& link : links_) {
    if (link.end < LinkEnd::kStop && link.records >= kTellingLink &&
        defies_forecasts(samples_of(link)))
      defying += link.records;
  }
  return 2 * defying > seams.records();
}

// The state may only be slow to forget.
void Chain::lengthen_lanes(const BrokenSeams& seams) {
  const uint64_t usual = seams.usual_distance();
  tries_.least_lane = std::min(kLaneGrowth * usual, seams.records() / kFewestLanes);
  const bool is_longer = ++tries_.lengthenings == 1 || tries_.least_lane > usual + usual / 2;
  if (tries_.lengthenings > kMostLengthenings || !is_longer) {
    tries_.way = Way::kSerial;
    return;
  }
  CW_PROBE("lanes were made longer");
  tries_.way = Way::kLongerLanes;
}

std::vector<Rerun> Chain::repair_in_lanes(const BrokenSeams& seams) {
  const uint64_t usual = seams.usual_distance();
  const uint64_t filled = seams.window() + seams.window() / 4;
  const uint64_t trusted = std::max(filled, std::min(kSliver, usual / 8));
  std::vector<Rerun> lanes;
  if (tries_.way == Way::kSerial) {
    lanes = seams.lanes({kLaneGrowth * (usual + 1), kSerialPieces * (usual + 1), true});
    lanes.resize(1);
  } else {
    LaneReach reach{std::max(trusted, tries_.least_lane),
                    std::max(kLaneGrowth * trusted, tries_.least_lane)};
    if (tries_.way == Way::kLanes && seams.window() == 0) reach.idle_pieces = kIdlePiecesInLane;
    lanes = seams.lanes(reach);
  }
  // Unread keys may be most of the table, and are better run side by side.
  const auto is_unread = [](const Link& link) { return link.end == LinkEnd::kUnread; };
  relaying_ =
      std::ranges::any_of(lanes, &Rerun::passes_seams) || std::ranges::none_of(links_, is_unread);
  return lanes;
}

// In key order, since each needs the sums of those before it.
void Chain::make_late_calls(const SumSoFar& at_entry) {
  for (size_t i = 0; i < links_.size() && !late_calls_.empty(); ++i) {
    const auto late = late_calls_.extract(begin_of(links_[i]));
    if (!late) continue;
    Link made = late.mapped()(sums_after(program_, std::span(links_).first(i), at_entry));
    links_[i].calls = std::move(made.calls);
    links_[i].runs = std::move(made.runs);
  }
  late_calls_.clear();
}

std::vector<Rerun> Chain::second_round(const SumSoFar& at_entry) {
  if (std::ranges::none_of(links_, &Link::rough)) return {};
  const bool reruns_all = is_mostly_rough(links_);
  auto starts = guess_starts(
      program_, links_, [&](SinkIndex sink, size_t, auto keys) { return at_entry(sink, keys); });
  std::vector<Rerun> reruns;
  bool is_in_run = false;
  for (size_t i = 0; i < links_.size(); ++i) {
    const Link& link = links_[i];
    const bool is_rerun = link.rough() || (reruns_all && !settled_.contains(begin_of(link)));
    if (!std::exchange(is_in_run, is_rerun) && is_rerun) merged_runs_.push_back(link.interval);
    if (!is_rerun) continue;
    merged_runs_.back().end = link.interval.end;
    const auto carry = carry_before(i);
    reruns.push_back({links_[i].interval,
                      {.carry = {carry.begin(), carry.end()}, .starts = std::move(starts[i])}});
  }
  return reruns;
}

uint64_t Chain::serial_records() const {
  // Guesses that end in the true carry need one round to rejoin, or two if they forget slowly.
  if (is_slow_ || (tries_.repairs > 2 && (tries_.way > Way::kForecasts || !tries_.explained)))
    return waited_records_;
  if (tries_.repairs == 0 || !carries_across_keys(program_) ||
      2 * waited_records_ <= span_of(links_).records)
    return 0;
  // A few pieces have all run in turn before any forecast is due.
  uint64_t defying = 0;
  for (const Link& link : links_) {
    if (earlier_.contains(begin_of(link)) && link.end < LinkEnd::kStop &&
        defies_forecasts(samples_of(link)))
      defying += link.records;
  }
  return defying;
}

void Chain::accept_merged(std::vector<Link> links) {
  const KeySet rerun(std::exchange(merged_runs_, {}));
  std::erase_if(links_, [&](const Link& link) { return rerun.overlaps(link.interval); });
  std::erase_if(links, [](const Link& link) { return link.empty(); });
  std::ranges::move(links, std::back_inserter(links_));
  std::ranges::sort(links_, {}, begin_of);
  earlier_.clear();
}

void Chain::accept(std::span<const Rerun> reruns, std::vector<Link> links) {
  take_windows(links);
  if (!merged_runs_.empty()) return accept_merged(std::move(links));
  std::vector<Link> fresh;
  std::vector<uint64_t> records(reruns.size() + 1);
  auto rerun = reruns.begin();
  for (Link& link : links) {
    while (rerun != reruns.end() && ends_by(rerun->interval, link.interval.begin)) {
      ++rerun;
    }
    if (rerun == reruns.end()) break;
    // A piece may reach into the gaps between reruns, where it read nothing.
    if (!rerun->interval.contains(link.interval.begin)) continue;
    link.interval = link.interval.intersect(rerun->interval);
    if (rerun->seed.starts.empty()) records[rerun - reruns.begin()] += link.records;
    fresh.push_back(std::move(link));
  }
  waited_records_ += std::ranges::max(records);

  std::vector<Link> kept;
  auto next = fresh.begin();
  for (Link& old : links_) {
    while (next != fresh.end() && ends_by(next->interval, old.interval.begin)) {
      ++next;
    }
    if (next == fresh.end() || !next->interval.overlaps(old.interval)) {
      kept.push_back(std::move(old));
      continue;
    }
    late_calls_.erase(old.interval.begin);
    if (next->interval.begin == old.interval.begin && next->records == old.records &&
        old.end < LinkEnd::kStop) {
      earlier_[old.interval.begin] = samples_of(old);
    } else {
      earlier_.erase(old.interval.begin);
    }
    // What is left of a link that was only partly run again is unread.
    KeySet left(old.interval);
    for (auto over = next; over != fresh.end() && over->interval.overlaps(old.interval); ++over) {
      left = left.subtract(over->interval);
    }
    for (const KeyInterval& interval : left.intervals()) {
      if (keys_.overlaps(interval)) kept.push_back({interval, LinkEnd::kUnread});
    }
  }
  links_ = std::move(kept);
  std::ranges::move(fresh, std::back_inserter(links_));
  std::ranges::sort(links_, {}, begin_of);
}

}  // namespace chunkwise
