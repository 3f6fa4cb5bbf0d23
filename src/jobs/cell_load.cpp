#include "jobs/cell_load.h"

#include <algorithm>
#include <cmath>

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
// A head's prediction may be far out, so one piece counts for only so much.
constexpr double kMostWeight = 0.25;
constexpr double kMostSurprise = 2;
// A shorter piece shows its fixed costs more than the node.
constexpr double kTellingSeconds = 1e-3;
constexpr double kLeastSlowness = 1e-4;
constexpr double kMostSlowness = 100;
constexpr double kLongestBacklogSeconds = 3600;
constexpr double kBehindFactor = 1.5;
constexpr double kBehindSeconds = 0.015;

}  // namespace

CellLoad::Booking::Booking(CellLoad& load, double seconds) : load_(load), whole_(seconds) {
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

void CellLoad::Booking::note_piece(double part, Duration time) {
  load_.progressed_ = load_.env_.now();
  const double predicted = part * whole_;
  if (!(predicted >= kTellingSeconds)) return;
  const double seconds = to_seconds(time) / load_.slots_;
  const double surprise =
      std::clamp(seconds / predicted / load_.slowness_, 1 / kMostSurprise, kMostSurprise);
  const double weight = std::min(seconds / kLearningSeconds, kMostWeight);
  load_.slowness_ =
      std::clamp(load_.slowness_ * std::pow(surprise, weight), kLeastSlowness, kMostSlowness);
}

LoadReports CellLoad::tell() const {
  const Time now = env_.now();
  LoadReports reports{view_.cell()};
  reports.nodes.reserve(others_.size() + 1);
  reports.nodes.push_back({view_.self(), static_cast<uint64_t>(now.time_since_epoch().count()), 0,
                           static_cast<float>(backlog(view_.self())),
                           static_cast<float>(slowness_)});
  for (const auto& [node, known] : others_) {
    if (now - known.reported > kReportLife) continue;
    reports.nodes.push_back({node, known.version,
                             static_cast<float>(to_seconds(now - known.reported)),
                             static_cast<float>(to_seconds(known.free_at - now)), known.slowness});
  }
  return reports;
}

void CellLoad::hear(const LoadReports& reports) {
  if (reports.cell != view_.cell()) return;
  const Time now = env_.now();
  for (const LoadReport& report : reports.nodes) {
    if (report.node == view_.self()) continue;
    Known& known = others_[report.node];
    const Time reported = now - from_seconds(report.age);
    const bool is_stale = reported - known.reported > kReportLife / 2;
    if (report.version <= known.version && !is_stale) continue;
    known = {report.version, reported, now + from_seconds(report.backlog), report.slowness};
  }
}

void CellLoad::expect(NodeId node, double predicted_seconds) {
  const auto known = others_.find(node);
  if (known == others_.end()) return;
  const double seconds = backlog(node) + predicted_seconds * known->second.slowness;
  known->second.free_at = env_.now() + from_seconds(std::min(seconds, kLongestBacklogSeconds));
  ++known->second.version;
}

double CellLoad::backlog(NodeId node) const {
  if (node == view_.self()) {
    const Duration stall = bookings_ > 0 ? env_.now() - progressed_ - kUsualPause : Duration();
    return std::min(booked_ * slowness_ + std::max(to_seconds(stall), 0.0), kLongestBacklogSeconds);
  }
  const auto known = others_.find(node);
  if (known == others_.end() || env_.now() - known->second.reported > kBacklogLife) return 0;
  return std::max(to_seconds(known->second.free_at - env_.now()), 0.0);
}

double CellLoad::slowness(NodeId node) const {
  const auto known = others_.find(node);
  return known == others_.end() ? slowness_ : known->second.slowness;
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

bool CellLoad::is_behind(NodeId node) const {
  return backlog(node) > kBehindFactor * usual_backlog() + kBehindSeconds;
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
