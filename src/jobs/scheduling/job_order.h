// Has the heavy jobs of a share group (share_group.h) take a node's cores oldest first. If they all
// shared the cores, they would all hold their memory at once and finish late together, perhaps all
// past their timeouts.
//
// A job is heavy once it has had, or its round is predicted to need, a noticeable part of a second
// of the whole node. It is held while older heavy jobs of its group keep the cores busy twice over,
// not counting those that are far heavier still. So light jobs never wait here, and a job waits
// only for others of about its size. Only a job that is running here holds another up, so no two
// nodes can wait for each other. For the node's thread only.
#pragma once

#include <list>
#include <map>

#include "jobs/departures.h"
#include "jobs/scheduling/crowding.h"

namespace chunkwise::jobs {

class JobOrder {
  struct Job;

 public:
  enum class Part : uint8_t { kDriver, kShare };

  // When a job began, by two clocks.
  struct Start {
    Time here;  // Too late by as long as its order took to come.
    Time at_driver;
  };

  // One job's driver, or its share of a round.
  class Claim {
   public:
    Claim(JobOrder& order, Part part, exchange::SpaceId space, const std::string& user,
          Start began);
    Claim(const Claim&) = delete;
    ~Claim();

    // It could use that many cores now, for about that much processor time in all.
    void want(size_t cores, Duration work_ahead = {});
    void add_work(Duration work);
    // The share has been done in full.
    void note_answered() { job_.is_answered = true; }

    bool is_heavy() const;
    bool is_held() const;
    Duration work() const;
    // By this node's clock. All nodes put jobs in the same order by it.
    Time began() const { return order_.began(space_, job_); }
    size_t jobs_of_user() const { return order_.jobs_of_.at(job_.user); }
    // Of the wait for older jobs here. None unless it has had no piece for that long.
    std::optional<Forecast> forecast(Duration standstill) const;
    // Until it is released, or `stir` is called.
    Task<> wait();

   private:
    friend class JobOrder;

    JobOrder& order_;
    Part part_;
    exchange::SpaceId space_;
    Job& job_;
    Time made_ = order_.env_.now();
    size_t cores_ = 0;
    Duration work_ahead_{};
    std::shared_ptr<void> crowd_count_;
  };

  // `is_exchanging` says whether the node is dealing or sorting a job's rows.
  JobOrder(Env& env, Crowding& crowding, size_t cores,
           std::function<bool(const exchange::SpaceId&)> is_exchanging)
      : env_(env), crowding_(crowding), cores_(cores), is_exchanging_(std::move(is_exchanging)) {}

  void stir();

 private:
  struct Job {
    std::string user;
    Time began_at_driver;
    Time last_seen;
    Time last_piece;
    Duration work{};
    Duration stay{};  // Of its shares.
    std::list<Claim*> claims;
    bool is_held = false;
    bool is_answered = false;  // Its latest share was.
    uint64_t departure = 0;
    WaitList released;

    Duration weight() const;
  };

  struct Resting {
    Duration work;
    Duration stay;
    Time since;
    uint64_t departure = 0;
  };

  // How far this node's clock is ahead of another's.
  struct Offset {
    Duration lead;
    Time updated;
  };

  void note_start(NodeId driver, Start began);
  Time began(exchange::SpaceId space, const Job& job) const;
  size_t group_of(const Job& job) const;
  Duration heavy_work() const;
  void rest(exchange::SpaceId space, const Job& job);
  void reconsider();
  Task<> keep_reconsidering();

  Env& env_;
  Crowding& crowding_;
  size_t cores_;
  std::function<bool(const exchange::SpaceId&)> is_exchanging_;
  std::map<exchange::SpaceId, Job> jobs_;
  std::map<exchange::SpaceId, Resting> resting_;  // Light jobs, between their rounds.
  std::map<std::string, size_t> jobs_of_;         // Those with claims, by user.
  std::map<NodeId, Offset> offsets_;
  Departures departures_{env_};
  Time swept_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::jobs
