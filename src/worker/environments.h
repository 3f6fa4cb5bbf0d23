// The environments that a node offers, as they are now, and the one that a job gets. For the node's
// thread only.
#pragma once

#include "base/job.h"
#include "io/env.h"
#include "jobs/needs.h"
#include "worker/environment.h"

namespace chunkwise::worker {

class Environments {
 public:
  // `prefixes` is the setting. One that cannot be used is logged, and named in refusals.
  // `data` is the node's folder.
  Environments(const std::string& prefixes, const std::filesystem::path& data);

  // Their versions of Python, between commas.
  std::string versions() const;

  // All that `match` may give.
  std::vector<Interpreter> interpreters() const;
  // Throws kRefused, with what each environment lacks.
  Interpreter match(const JobRequest& request, const JobNeeds& needs) const;

  // Words for all of it that an answer depends on: nothing for the built-in one, and otherwise
  // kIntroduction and more.
  static constexpr std::string_view kIntroduction = ", and the environment ";
  static std::string describe(const Interpreter& interpreter);
  // The one that has its description in that text. The built-in one if there is no such.
  Interpreter described_in(std::string_view text) const;

  // False once its files have changed.
  bool is_current(const Interpreter& interpreter) const;

  // Looks at the files again, and says whether any environment has changed.
  Task<bool> refresh(Env& env);

 private:
  class Watch;

  struct Offer {
    std::shared_ptr<const Environment> environment;  // Null if it cannot be used.
    std::string trouble;                             // Then why not.
    // What clients are told. If only the runner is at fault, their jobs come and hear of it.
    std::string version;
  };

  // The first of those that have most of the modules. The built-in one if none has any.
  Interpreter offering(const std::set<std::string>& modules) const;

  std::vector<std::shared_ptr<Watch>> watches_;
  std::vector<Offer> offers_;  // Of each.
};

}  // namespace chunkwise::worker
