// How much work waits on each node of this cell, and how fast each gets through it. Every order and
// answer inside the cell carries all that its sender knows, so on a busy cell any head knows of any
// node within a few jobs, and no message is sent for it. Only hints. For the node's thread only.
#pragma once

#include <map>

#include "cluster/cluster_view.h"
#include "jobs/calls.h"

namespace chunkwise::jobs {

class CellLoad {
 public:
  // One order's work on this node, in seconds of one core.
  class Booking {
   public:
    Booking(CellLoad& load, double seconds);
    Booking(const Booking&) = delete;
    ~Booking();

    void expect(double seconds_left);

   private:
    CellLoad& load_;
    double left_ = 0;
  };

  // A piece that has its turn on this node.
  class Running {
   public:
    explicit Running(CellLoad& load);
    Running(const Running&) = delete;
    ~Running();

    void note_done(Duration processor_time);

   private:
    CellLoad& load_;
  };

  // One holder's share of a round.
  struct Timing {
    NodeId node;
    double predicted_seconds = 0;
    double busy_seconds = 0;  // As in Answer.
  };

  CellLoad(Env& env, const ClusterView& view, size_t slots)
      : env_(env),
        view_(view),
        slots_(static_cast<double>(slots)),
        own_speed_{static_cast<float>(1 / slots_)} {}

  LoadReports tell() const;
  void hear(const LoadReports& reports);
  // Until the node says so itself, others hear from this one that it was given that work.
  void expect(NodeId node, double predicted_seconds);
  // Holders are judged against each other, so that an error in the prediction cancels.
  void compare(std::vector<Timing> timings);

  // Seconds until the node has done all that it has. One that has stalled is taken to stay so for
  // as long again.
  double backlog(NodeId node) const;
  // The seconds by the clock that the whole node takes for each predicted second of one core. It
  // covers every lasting cause alike: fewer or slower cores, another tenant, or other duties.
  double pace(NodeId node) const;
  double usual_backlog() const;  // That of the middle node.
  // Whether one with the other backlog would be done much sooner.
  bool is_behind(NodeId node, double other_backlog) const;

  // Whether it has spoken to anybody within `time`.
  bool has_spoken(NodeId node, Duration time) const;
  // Whether it has not, though most of the others have.
  bool has_fallen_quiet(NodeId node, Duration time) const;

 private:
  // Any head may revise it, and the most revised prevails.
  struct Speed {
    float slowness = 0;
    uint32_t comparisons = 0;
  };

  struct Known {
    uint64_t version = 0;
    Time reported;
    Time free_at;
    Speed speed;
  };

  double slowness(NodeId node) const;  // Only the ratio of two means anything.
  void count_occupied_time();

  Env& env_;
  const ClusterView& view_;
  double slots_;
  Speed own_speed_;
  double booked_ = 0;
  size_t bookings_ = 0;
  Time progressed_;  // When a piece last ended, or the node was last without work.
  size_t running_ = 0;
  Time counted_;
  double uncounted_seconds_ = 0;  // For which slots were occupied since a piece last ended.
  // Both fade as pieces run: the time for which they had a slot, and their processor time.
  double occupied_seconds_ = 0;
  double used_seconds_ = 0;
  std::map<NodeId, Known> others_;
};

}  // namespace chunkwise::jobs
