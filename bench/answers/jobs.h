// The jobs of workload/jobs.py, each as one sequential loop that does the same arithmetic in the
// same order. A job is for one thread at a time.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "answers/snapshots.h"

namespace chunkwise::answers {

using Json = nlohmann::json;

class Job {
 public:
  virtual ~Job() = default;

  virtual void add(const Txn& t) = 0;
  // Called at the end of the table. True if the job wants to read it again.
  virtual bool end_pass() { return false; }
  // Tuples are lists, and a dict is the list of its items.
  virtual Json result() = 0;
};

std::unique_ptr<Job> make_job(const std::string& name, const Json& params, uint64_t accounts);

}  // namespace chunkwise::answers
