// Plans the first loop of a job's source, on a small schema.
#pragma once

#include "analysis/plan.h"
#include "frontend/lower_source.h"

namespace chunkwise {

inline Schema payments() {
  std::vector<Column> columns;
  for (const auto& [name, type] : {std::pair("account", "int"),
                                   {"ts", "int"},
                                   {"merchant", "int"},
                                   {"amount", "float"},
                                   {"channel", "str"},
                                   {"device", "int?"},
                                   {"declined", "bool"}}) {
    columns.push_back(Column::parse(name, type));
  }
  return Schema::make(columns, {"account", "ts"});
}

inline LoweredLoop first_loop(const std::string& source, const std::string& parameters = "{}") {
  return lower_source(source, "job", parameters, payments()).at(0);
}

}  // namespace chunkwise
