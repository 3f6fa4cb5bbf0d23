// Tells records from the headers that come below the first: its repeats in joined files, a row of
// units, and that of another table, under which values would land in the wrong columns.
// Thread-safe.
#pragma once

#include "cli/load/header.h"

namespace chunkwise {

class LaterHeaders {
 public:
  LaterHeaders() = default;
  LaterHeaders(Header header, const std::vector<std::string>& key, std::string option);

  // Throws kInvalidInput for a row that may be either, unless --second-header settles it.
  // `lone_line` is that of the row before if it has one filled field, and is kept up to date.
  bool is_left_out(const CsvRow& row, uint64_t& lone_line) const;

 private:
  bool is_repeat(Fields fields) const;
  bool continues_header(Fields fields) const;
  bool begins_a_table(const CsvRow& row) const;

  Header header_;
  std::string option_;
  NameSet names_;
  std::vector<std::string> key_;  // Folded.
  std::vector<size_t> key_places_;
  bool has_years_ = false;  // Or other numbers or dates, as names.
};

}  // namespace chunkwise
