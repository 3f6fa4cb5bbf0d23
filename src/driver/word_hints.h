// What a job's text shows of the type that it expects a parameter to have.
#pragma once

#include <set>

#include "base/schema.h"
#include "frontend/source/source.h"

namespace chunkwise {

struct WordHints {
  std::set<ColumnType> types;  // Of what it is compared with. Any other number counts as kInt.
  bool is_matched = false;     // With something of unknown type, by equality or as a key.
  bool is_searched = false;    // Something is looked for in it.
};

// Follows the parameter into the job's other functions. `function` may be null.
WordHints hints_for(const std::string& parameter, const Node* function, const JobSource& source,
                    const Schema& schema);

// Whether the job reads a column of that type, which a word might have been meant for.
bool reads_column_of(ColumnType type, const JobSource& source, const Schema& schema);

}  // namespace chunkwise
