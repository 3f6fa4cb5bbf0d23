// Lets results outlive a stop of all their nodes. A node that stops writes all that it keeps, and
// reads them at its next start. Each stays in its file until another node has a copy, or the book
// has let it go. For the node's thread only.
#pragma once

#include "server/jobs/job_book.h"

namespace chunkwise {

class ResultFiles {
 public:
  ResultFiles(Env& env, JobBook& book);

  // Until then, the book may lack jobs that the node has.
  bool have_been_read() const { return have_been_read_; }
  // Whether a file may hold a result that the book has let go, as for a purge.
  bool hold_forgotten() const;
  // For a node that is about to stop. Another call adds the jobs that have ended since.
  Task<> write_all();

 private:
  using Jobs = std::vector<std::weak_ptr<JobEntry>>;

  // Null if the book no longer has it.
  JobPtr current(const std::weak_ptr<JobEntry>& job) const;
  Task<> read_and_tend();
  Task<> read(std::string name);
  // Begins a new file, which is not yet synced, and gives its name.
  Task<std::string> write(std::vector<JobPtr> jobs);
  Task<> write_durably(std::vector<JobPtr> jobs);
  Task<> weed(std::string name);

  Env& env_;
  JobBook& book_;
  bool have_been_read_ = false;
  std::map<std::string, Jobs> files_;
  std::set<std::string> outdated_;  // By those of `write_all`.
  std::set<JobPtr> written_;        // By `write_all`.
  TaskGroup tending_;
};

}  // namespace chunkwise
