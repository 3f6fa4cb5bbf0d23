// The digests that the audit record keeps of a job, where the bytes themselves do not stay. Large
// ones are hashed on other threads. For the node's thread only.
#pragma once

#include "base/result_part.h"
#include "io/env.h"
#include "jobs/sha256.h"

namespace chunkwise {

class ResultDigest {
 public:
  explicit ResultDigest(Env& env) : env_(env) {}

  // These two leave the bytes as they were.
  Task<> add(ResultPart& part);
  Task<std::string> finish(Bytes& last);

 private:
  Task<> hash(Bytes& bytes);

  Env& env_;
  std::shared_ptr<Sha256> digest_ = std::make_shared<Sha256>();
};

// Of the records that a job saves (jobs/saved_digest.h).
class SavedDigest {
 public:
  void add(const ResultPart& part);
  // Empty unless it has had the whole result.
  std::string finish() const;

 private:
  RecordsDigest sum_{};
  bool is_whole_ = false;
};

// Empty if there is none.
Task<std::string> digest_attachment(Env& env, ImagePtr attachment);

}  // namespace chunkwise
