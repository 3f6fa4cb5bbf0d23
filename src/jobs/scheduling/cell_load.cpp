#include "jobs/scheduling/cell_load.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace chunkwise::jobs {
namespace {

// An older report is not passed on, and gives way to any other: its node may have a new clock.
constexpr Duration kReportLife = 2s;
// The work may have been cancelled.
constexpr Duration kBacklogLife = 10s;
// A busy node ends a piece at least this often.
constexpr Duration kUsualPause = 80ms;
// A node's slowness follows about this much of its latest work.
constexpr double kLearningSeconds = 0.3;
// Some keys are dearer than others, so one share counts for only so much.
constexpr double kMostWeight = 0.25;
constexpr double kMostSurprise = 2;
// A shorter share shows its fixed costs more than the node.
constexpr double kTellingSeconds = 1e-3;
// A node's own pace follows this much of each slot's time, and starts from this much at full speed.
constexpr double kPaceSeconds = 1;
constexpr double kPriorSeconds = 0.02;
constexpr double kMostStretch = 16;
constexpr double kLeastSlowness = 1e-4;
constexpr double kMostSlowness = 100;
constexpr double kLongestBacklogSeconds = 3600;
constexpr double kBehindFactor = 1.5;
constexpr double kBehindSeconds = 0.015;

}  // namespace

CellLoad::Booking::Booking(CellLoad& load, double seconds) : load_(load) {
  if (load_.bookings_++ == 0) load_.progressed_ = load_.env_.now();
  expect(seconds);
}

CellLoad::Booking::~Booking() {
  expect(0);
  --load_.bookings_;
}

void CellLoad::Booking::expect(double seconds_left) {
  load_.booked_ = std::max(load_.booked_ + seconds_left - std::exchange(left_, seconds_left), 0.0);
}

CellLoad::Running::Running(CellLoad& load) : load_(load) {
  load_.count_occupied_time();
  ++load_.running_;
}

CellLoad::Running::~Running() {
  load_.count_occupied_time();
  --load_.running_;
}

void CellLoad::Running::note_done(Duration processor_time) {
  load_.count_occupied_time();
  load_.used_seconds_ += to_seconds(processor_time);
  load_.occupied_seconds_ += std::exchange(load_.uncounted_seconds_, 0);
  const double kept =
      std::min(1.0, kPaceSeconds * load_.slots_ / (load_.occupied_seconds_ + kPriorSeconds));
  load_.used_seconds_ *= kept;
  load_.occupied_seconds_ *= kept;
  load_.progressed_ = load_.env_.now();
}

void CellLoad::count_occupied_time() {
  const Time now = env_.now();
  uncounted_seconds_ += to_seconds(now - std::exchange(counted_, now)) *
                        std::min(static_cast<double>(running_), slots_);
}

double CellLoad::pace(NodeId node) const {
  const double stretch = (occupied_seconds_ + kPriorSeconds) / (used_seconds_ + kPriorSeconds);
  return std::clamp(stretch, 1.0, kMostStretch) / slots_ * slowness(node) / own_speed_.slowness;
}

void CellLoad::compare(std::vector<Timing> timings) {
  std::erase_if(timings, [&](const Timing& each) {
    return !(each.predicted_seconds > 0 && each.busy_seconds >= kTellingSeconds) ||
           (each.node != view_.self() && !others_.contains(each.node));
  });
  if (timings.size() < 2) return;
  const auto log_surprise = [&](const Timing& each) {
    return std::log(each.busy_seconds / each.predicted_seconds / slowness(each.node));
  };
  std::ranges::sort(timings, {}, log_surprise);
  const double usual = std::midpoint(log_surprise(timings[(timings.size() - 1) / 2]),
                                     log_surprise(timings[timings.size() / 2]));
  // Slow shares weigh more than quick ones, so all nodes would drift to the greatest slowness.
  double drift = std::log(own_speed_.slowness * slots_);
  for (const auto& [node, known] : others_) {
    drift += std::log(known.speed.slowness * slots_);
  }
  drift /= static_cast<double>(others_.size() + 1);
  for (const Timing& each : timings) {
    const double surprise =
        std::clamp(std::exp(log_surprise(each) - usual - drift), 1 / kMostSurprise, kMostSurprise);
    const double weight = std::min(each.busy_seconds / kLearningSeconds, kMostWeight);
    Speed& speed = each.node == view_.self() ? own_speed_ : others_.at(each.node).speed;
    speed.slowness = static_cast<float>(
        std::clamp(speed.slowness * std::pow(surprise, weight), kLeastSlowness, kMostSlowness));
    ++speed.comparisons;
  }
}

LoadReports CellLoad::tell() const {
  const Time now = env_.now();
  LoadReports reports{view_.cell()};
  reports.nodes.reserve(others_.size() + 1);
  reports.nodes.push_back({view_.self(), static_cast<uint64_t>(now.time_since_epoch().count()), 0,
                           static_cast<float>(backlog(view_.self())), own_speed_.slowness,
                           own_speed_.comparisons});
  for (const auto& [node, known] : others_) {
    if (now - known.reported > kReportLife) continue;
    reports.nodes.push_back({node, known.version,
                             static_cast<float>(to_seconds(now - known.reported)),
                             static_cast<float>(to_seconds(known.free_at - now)),
                             known.speed.slowness, known.speed.comparisons});
  }
  return reports;
}

void CellLoad::hear(const LoadReports& reports) {
  if (reports.cell != view_.cell()) return;
  const Time now = env_.now();
  for (const LoadReport& report : reports.nodes) {
    Speed& speed = report.node == view_.self() ? own_speed_ : others_[report.node].speed;
    if (report.comparisons > speed.comparisons || speed.slowness == 0) {
      speed = {report.slowness, report.comparisons};
    }
    if (report.node == view_.self()) continue;
    Known& known = others_[report.node];
    const Time reported = now - from_seconds(report.age);
    const bool is_stale = reported - known.reported > kReportLife / 2;
    if (report.version <= known.version && !is_stale) continue;
    known = {report.version, reported, now + from_seconds(report.backlog), speed};
  }
}

void CellLoad::expect(NodeId node, double predicted_seconds) {
  const auto known = others_.find(node);
  if (known == others_.end()) return;
  const double seconds = backlog(node) + predicted_seconds * pace(node);
  known->second.free_at = env_.now() + from_seconds(std::min(seconds, kLongestBacklogSeconds));
  ++known->second.version;
}

double CellLoad::backlog(NodeId node) const {
  if (node == view_.self()) {
    const Duration stall = bookings_ > 0 ? env_.now() - progressed_ - kUsualPause : Duration();
    return std::min(booked_ * pace(node) + std::max(to_seconds(stall), 0.0),
                    kLongestBacklogSeconds);
  }
  const auto known = others_.find(node);
  if (known == others_.end() || env_.now() - known->second.reported > kBacklogLife) return 0;
  return std::max(to_seconds(known->second.free_at - env_.now()), 0.0);
}

double CellLoad::slowness(NodeId node) const {
  const auto known = others_.find(node);
  return known == others_.end() ? own_speed_.slowness : known->second.speed.slowness;
}

double CellLoad::usual_backlog() const {
  std::vector<double> backlogs{backlog(view_.self())};
  for (const auto& [node, known] : others_) {
    backlogs.push_back(backlog(node));
  }
  const auto middle = backlogs.begin() + std::ssize(backlogs) / 2;
  std::ranges::nth_element(backlogs, middle);
  return *middle;
}

bool CellLoad::is_behind(NodeId node, double other_backlog) const {
  return backlog(node) > kBehindFactor * other_backlog + kBehindSeconds;
}

bool CellLoad::has_spoken(NodeId node, Duration time) const {
  const auto known = others_.find(node);
  return known != others_.end() && env_.now() - known->second.reported < time;
}

bool CellLoad::has_fallen_quiet(NodeId node, Duration time) const {
  if (!others_.contains(node) || has_spoken(node, time)) return false;
  const auto has_just_spoken = [&](const auto& other) {
    return env_.now() - other.second.reported < time / 2;
  };
  return 2 * static_cast<size_t>(std::ranges::count_if(others_, has_just_spoken)) >
         view_.cell_size();
}

}  // namespace chunkwise::jobs
