// Notices a user who floods a node while others use it too. That user's work then runs in the
// background: on processor time that the others leave over. Equal turns are not enough, since a
// running piece or driver is never interrupted. For the node's thread only.
#pragma once

#include <map>
#include <memory>

#include "io/env.h"
#include "jobs/executor.h"

namespace chunkwise::jobs {

class Crowding {
 public:
  Crowding(Env& env, Executor& executor) : env_(env), executor_(executor) {}

  // Counts a driver, or a share of a round, for as long as the result is kept.
  [[nodiscard]] std::shared_ptr<void> count(const std::string& user);
  // Empty if there is none.
  const std::string& background_user() const { return background_; }

 private:
  struct User {
    size_t load = 0;
    Time active;
  };

  void reconsider();

  Env& env_;
  Executor& executor_;
  std::map<std::string, User> users_;
  std::string background_;
};

}  // namespace chunkwise::jobs
