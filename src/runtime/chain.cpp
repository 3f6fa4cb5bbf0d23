#include "runtime/chain.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/probe.h"
#include "runtime/float_sum.h"
#include "runtime/group_index.h"

namespace chunkwise {
namespace {

// Repairing every seam at once pays while forecasts hold. If they do not, each round undoes the
// last, so only the first broken seam is repaired: after the first number of rounds if no rule
// explains the carry, and after the second in any case.
constexpr int kUnexplainedRepairs = 3;
constexpr int kParallelRepairs = 16;

bool ends_by(const KeyInterval& interval, const Key& key) {
  return interval.end && *interval.end <= key;
}

const Key& begin_of(const Link& link) {
  return link.interval.begin;
}

// Then it is worth running the other links again too, so that the results can merge on the way
// back.
bool is_mostly_rough(std::span<const Link> links) {
  constexpr uint64_t kRoughPerOther = 10;
  std::array<uint64_t, 2> counts{};
  std::array<uint64_t, 2> records{};
  for (const Link& link : links) {
    ++counts[link.rough() ? 1 : 0];
    records[link.rough() ? 1 : 0] += link.records;
  }
  return counts[1] > counts[0] && records[1] >= kRoughPerOther * records[0];
}

// The rough sums of one sink's groups, as the links go by.
class RunningSums {
 public:
  RunningSums(const Program& program, SinkIndex sink, const Chain::Peek& peek)
      : sink_(sink), peek_(peek), groups_(program.sinks[sink].keys, program.classes) {}

  // Returns the sums of `table`'s groups before it, and adds it.
  std::vector<double> advance(const CallTable& table) {
    const std::vector<uint32_t> groups = groups_.insert_all(table);
    while (sums_.size() < groups_.size()) {
      std::vector<Value> keys;
      for (const ValueColumn& column : groups_.keys()) {
        keys.push_back(column.at(sums_.size()));
      }
      sums_.push_back(peek_(sink_, keys));
    }
    std::vector<double> before;
    for (size_t row = 0; row < table.rough.size(); ++row) {
      before.push_back(sums_[groups[row]]);
      sums_[groups[row]] += table.rough[row];
    }
    add_roughly(table, groups, sums_);
    return before;
  }

 private:
  SinkIndex sink_;
  const Chain::Peek& peek_;
  GroupIndex groups_;
  std::vector<double> sums_;
};

}  // namespace

Chain::Chain(const Program& program, const KeySet& keys, std::vector<Value> entry,
             std::vector<Link> links)
    : program_(program), keys_(keys), entry_(std::move(entry)), links_(std::move(links)) {}

std::span<const Value> Chain::carry_before(size_t link) const {
  return link == 0 ? entry_ : links_[link - 1].carry_out;
}

// Also drops the links behind a stop that is known to be real.
std::vector<size_t> Chain::broken_seams() {
  std::erase_if(links_, [](const Link& link) { return link.empty(); });
  std::vector<size_t> broken;
  for (size_t i = 0; i < links_.size(); ++i) {
    const bool has_carry = i == 0 || links_[i - 1].end < LinkEnd::kStop;
    if (!has_carry || !follows(program_, carry_before(i), links_[i])) broken.push_back(i);
    if (broken.empty() && links_[i].end == LinkEnd::kStop) links_.resize(i + 1);
  }
  return broken;
}

Rerun Chain::repair(size_t first, size_t end) const {
  const auto carry = carry_before(first);
  Rerun rerun{links_[first].interval, {.carry = {carry.begin(), carry.end()}}};
  for (size_t i = first + 1; i < end; ++i) {
    rerun.seed.targets.push_back({links_[i].interval.begin, links_[i].carry_in});
    // Only the links before the last checkpoint are sure to be one piece's.
    rerun.interval.end = links_[i].interval.begin;
    if (links_[i].end != LinkEnd::kCheckpoint) break;
  }
  return rerun;
}

std::vector<CarrySample> Chain::samples_of(const Link& link) const {
  const auto earlier = earlier_.find(link.interval.begin);
  auto samples = earlier == earlier_.end() ? std::vector<CarrySample>() : earlier->second;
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
    const bool holds = !carry || follows(program_, carry->items(), link);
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
  explained_ = unexplained * 4 <= reruns.size();
  return reruns;
}

std::vector<Rerun> Chain::next_round(const Peek& peek) {
  const std::vector<size_t> broken = broken_seams();
  if (broken.empty()) return second_round(peek);
  CW_PROBE("a guessed carry was wrong");
  if (++repairs_ > 1 && !serial_) {
    std::vector<Rerun> reruns = repair_by_forecast(broken.front());
    serial_ = repairs_ > (explained_ ? kParallelRepairs : kUnexplainedRepairs);
    if (!serial_) return reruns;
  }
  std::vector<Rerun> reruns;
  for (size_t i = 0; i < broken.size(); ++i) {
    const size_t first = broken[i];
    if (first > 0 && links_[first - 1].end >= LinkEnd::kStop) continue;
    reruns.push_back(repair(first, i + 1 < broken.size() ? broken[i + 1] : links_.size()));
    if (serial_) break;
  }
  return reruns;
}

std::vector<Rerun> Chain::second_round(const Peek& peek) {
  rerunning_all_ = is_mostly_rough(links_);
  const auto is_rerun = [&](const Link& link) { return rerunning_all_ || link.rough(); };
  std::vector<Rerun> reruns;
  for (size_t i = 0; i < links_.size(); ++i) {
    if (!is_rerun(links_[i])) continue;
    const auto carry = carry_before(i);
    reruns.push_back({links_[i].interval,
                      {.carry = {carry.begin(), carry.end()},
                       .starts = std::vector<std::vector<double>>(program_.sinks.size())}});
  }
  for (SinkIndex sink = 0; sink < program_.sinks.size(); ++sink) {
    const auto is_rough = [&](const Link& link) { return !link.calls[sink].rough.empty(); };
    if (std::ranges::none_of(links_, is_rough)) continue;
    RunningSums sums(program_, sink, peek);
    auto rerun = reruns.begin();
    for (const Link& link : links_) {
      std::vector<double> before = sums.advance(link.calls[sink]);
      if (is_rerun(link)) (rerun++)->seed.starts[sink] = std::move(before);
    }
  }
  return reruns;
}

uint64_t Chain::serial_records() const {
  // Guesses that end in the true carry need one round to rejoin, or two if they forget slowly.
  return repairs_ > 2 ? repaired_records_ : 0;
}

void Chain::accept(std::span<const Rerun> reruns, std::vector<Link> links) {
  if (std::exchange(rerunning_all_, false)) {
    links_ = std::move(links);
    earlier_.clear();
    return;
  }
  std::vector<Link> fresh;
  auto rerun = reruns.begin();
  for (Link& link : links) {
    while (rerun != reruns.end() && ends_by(rerun->interval, link.interval.begin)) {
      ++rerun;
    }
    if (rerun == reruns.end()) break;
    // A piece may reach into the gaps between reruns, where it read nothing.
    if (!rerun->interval.contains(link.interval.begin)) continue;
    link.interval = link.interval.intersect(rerun->interval);
    if (rerun->seed.starts.empty() && (serial_ || !explained_)) repaired_records_ += link.records;
    fresh.push_back(std::move(link));
  }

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
