// Follows a parameter's word through the whole of a job's text, in no order, to what it meets.
#pragma once

#include "base/schema.h"
#include "driver/words/possible.h"
#include "frontend/source/source.h"

namespace chunkwise::words {

Kinds kind_of(ColumnType type);

struct Entry {
  std::string name;                  // Of the job's function.
  const Node* definition = nullptr;  // Null if it is no plain function.
  std::map<std::string, Possible> parameters;
  std::span<const SecondTable> second_tables;
};

// `entry.parameters` has the constants that each word may stand for.
Hints hints_for(const std::string& parameter, const Entry& entry, const JobSource& source,
                const Schema& schema);

}  // namespace chunkwise::words
