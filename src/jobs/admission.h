// Decides whose job a node drives next. No user can take all the places: each may hold up to three
// times as many as are still free, so a newcomer starts at once however many jobs others have sent.
// The queue is shared in the same way. For the node's thread only.
#pragma once

#include <list>
#include <map>
#include <string>

#include "io/env.h"

namespace chunkwise::jobs {

class Admission {
 public:
  // Holds a place for as long as it lives.
  using Place = std::shared_ptr<void>;

  Admission(size_t places, size_t queue) : free_places_(places), free_queue_(queue) {}

  // Throws kLimitExceeded if the user's share of the queue is full.
  Task<Place> enter(std::string user);

 private:
  struct User {
    size_t running = 0;
    std::list<WaitList> waiting;
  };

  bool may_start(const User& user) const;
  void tidy_and_wake();

  size_t free_places_;
  size_t free_queue_;
  std::map<std::string, User> users_;
};

}  // namespace chunkwise::jobs
