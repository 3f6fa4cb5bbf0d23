// The clients that are connected to a node, and what they share: places, and memory for requests'
// bodies and for responses. A client may be as slow as its deadlines allow while there is enough of
// both. When another is short, those that hold some and have stalled, or have held it for long, are
// disconnected. For the node's thread only.
#pragma once

#include <list>

#include "io/env.h"
#include "server/api/http.h"

namespace chunkwise {

// A body or response up to this size takes no turn for memory; the limit on places bounds them.
inline constexpr uint64_t kSmallMessageBytes = 64 << 10;

class ClientPool {
  struct Account {
    uint64_t bytes = 0;
    size_t connections = 0;
    Time last_granted;   // To one that had waited.
    Time suspect_until;  // Some of its clients have just lost their memory for stalling.
  };
  using Accounts = std::map<std::string, Account>;

 public:
  // One connection's place, with the memory of its current request.
  class Client {
   public:
    Client(ClientPool& pool, const HttpConnection& connection);
    Client(const Client&) = delete;
    ~Client();

    // Call it while the client holds no memory.
    void identify(const std::string& user);

    uint64_t held() const { return memory_.bytes(); }
    bool would_wait_for(uint64_t bytes) const;
    // Waits until it holds `bytes` in all. Throws kUnavailable at the deadline.
    Task<> reserve(uint64_t bytes, Time deadline);
    // Never waits: it is for memory that is in use already, or no longer.
    void hold(uint64_t bytes);
    // The time for which the node may keep its memory at work, or waiting, starts now.
    void begin_work() { work_began_ = work_clock(); }

    // Ends when the connection must be closed for others' sake.
    Task<> evicted() { return eviction_.wait(); }

   private:
    friend class ClientPool;

    bool has_stalled(Time now) const;
    // It stands still while the client takes parts of a response.
    Time work_clock() const { return pool_.env_.now() - connection_.sending_time(); }
    Duration time_at_work() const { return work_clock() - work_began_; }
    void set_held(uint64_t bytes);
    void leave();

    ClientPool& pool_;
    const HttpConnection& connection_;
    std::optional<std::list<Client*>::iterator> place_;
    Accounts::iterator account_;
    MemoryBudget::Reservation memory_;
    uint64_t wanted_ = 0;  // In all, while it waits.
    Time first_asked_;     // By the current request.
    Time work_began_;
    WaitList granted_;
    Signal eviction_;
  };

  // The memory is also reserved from the node's budget, of which clients get at most half.
  ClientPool(Env& env, size_t places, uint64_t bytes);

  // False if every place is in use by a client that cannot be asked to leave.
  bool make_place();

  size_t connections() const { return clients_.size(); }
  uint64_t held_bytes() const { return held_; }

 private:
  bool fits(uint64_t more) const;
  void grant();
  void evict_for(const Client& waiter);
  Task<> serve_waiters();

  Env& env_;
  size_t places_;
  uint64_t most_bytes_;
  uint64_t held_ = 0;
  std::list<Client*> clients_;
  std::vector<Client*> waiters_;
  Accounts accounts_;  // By user; "" has those who have shown no token.
  Signal changed_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
