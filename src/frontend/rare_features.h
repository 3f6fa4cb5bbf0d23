// Features with which a job could tell a pass, a model or a deferred list from the real thing.
// They are looked for by name, so a job that only seems to use one also runs as plain Python.
#pragma once

#include <optional>
#include <string>

#include "frontend/source.h"

namespace chunkwise {

struct RareFeature {
  std::string reason;
  bool sees_identity = false;  // Each record must then be one object, however often it is read.
};

std::optional<RareFeature> find_rare_feature(const JobSource& source);

// Throws if the unit might change the `builtins` module, of which a job has only a copy.
void refuse_changes_to_builtins(const SyntaxTree& tree);

}  // namespace chunkwise
