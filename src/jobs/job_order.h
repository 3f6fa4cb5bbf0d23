// Has one user's heavy jobs take a node's cores oldest first. If they all shared the cores, they
// would all hold their memory at once and finish late together, perhaps all past their timeouts.
//
// A job is heavy once it has had, or its round is predicted to need, a noticeable part of a second
// of the whole node. It is held while older heavy jobs of its user keep the cores busy twice over,
// not counting those that are far heavier still. So light jobs never wait here, and a job waits
// only for others of about its size. Only a job that is running here holds another up, so no two
// nodes can wait for each other. For the node's thread only.
#pragma once

#include <list>
#include <map>

#include "jobs/crowding.h"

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

    bool is_heavy() const;
    bool is_held() const;
    Duration work() const;
    // Until it is released, or `stir` is called.
    Task<> wait();

   private:
    friend class JobOrder;

    JobOrder& order_;
    Part part_;
    exchange::SpaceId space_;
    Job& job_;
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
    Start began;
    Time last_seen;
    Duration work{};
    std::list<Claim*> claims;
    bool is_held = false;
    WaitList released;

    Duration weight() const;
  };

  struct Resting {
    Duration work;
    Time since;
  };

  Start in_step(NodeId driver, Start began) const;
  Duration heavy_work() const;
  void rest(exchange::SpaceId space, Duration work);
  void reconsider();
  Task<> keep_reconsidering();

  Env& env_;
  Crowding& crowding_;
  size_t cores_;
  std::function<bool(const exchange::SpaceId&)> is_exchanging_;
  std::map<exchange::SpaceId, Job> jobs_;
  std::map<exchange::SpaceId, Resting> resting_;  // Light jobs, between their rounds.
  Time swept_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::jobs
