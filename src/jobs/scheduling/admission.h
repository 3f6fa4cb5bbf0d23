// Decides whose job a node drives next. No user can take all the places: each may hold up to three
// times as many as are still free, so a newcomer starts at once however many jobs others have sent.
// The queue is shared in the same way. While memory is tight, new jobs start a few at a time.
//
// Nobody knows that a job is heavy until it has run. So when a user's new jobs wait for a place or
// for memory, the youngest of their heavy ones are put off: they stop, and start again once the
// user has few running. When many users have taken all the places, the youngest job of any gives
// way likewise. So does a job that was crowded out of memory, which then waits for more room than
// before. For the node's thread only.
#pragma once

#include <list>
#include <map>
#include <string>

#include "io/env.h"
#include "jobs/departures.h"

namespace chunkwise::jobs {

class Admission {
 public:
  // One job's standing, over all its starts.
  class Entry {
   public:
    Entry(Admission& admission, std::string user, std::function<bool()> is_heavy);
    Entry(const Entry&) = delete;
    ~Entry();

    // Waits for a place. Throws kLimitExceeded if the job is new, and the user's share of the queue
    // is full. One that another node has accepted is not new.
    Task<> enter(bool was_accepted = false);
    // Ends when the job should give its place to a new one.
    Task<> displaced();
    bool is_displaced() const { return state_ == State::kDisplaced; }
    // Gives up the place. The next `enter` waits until the node has that much memory free, or runs
    // no older job.
    void put_off(uint64_t memory_bytes);

    void note_answered() { admission_.departures_.note(began_, admission_.env_.now() - began_); }
    // Of its wait for the older jobs of its share group.
    std::optional<Forecast> forecast() const;

   private:
    friend class Admission;
    enum class State : uint8_t { kOutside, kWaiting, kRunning, kDisplaced };

    void move_to(State state);
    void displace();

    Admission& admission_;
    std::string user_;
    std::function<bool()> is_heavy_;
    std::list<Entry*>::iterator position_;
    State state_ = State::kOutside;
    bool was_put_off_ = false;
    uint64_t memory_bytes_ = 0;
    Time began_ = admission_.env_.now();
    Time started_;
    WaitList moved_;
  };

  Admission(Env& env, size_t places, size_t queue)
      : env_(env),
        places_(places),
        free_places_(places),
        free_queue_(static_cast<int64_t>(queue)) {}

 private:
  struct User {
    size_t running = 0;
    size_t waiting = 0;
  };

  // Null if none may start now.
  Entry* next() const;
  void admit();
  void displace_for_newcomers();
  void displace_across_users();
  Task<> keep_admitting();

  Env& env_;
  size_t places_;
  size_t free_places_;
  int64_t free_queue_;  // Jobs that are put off or taken over may overfill it.
  std::map<std::string, User> users_;
  std::list<Entry*> entries_;  // The oldest first.
  Departures departures_{env_};
  TaskGroup tasks_;
};

}  // namespace chunkwise::jobs
