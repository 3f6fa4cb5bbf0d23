// Tells records from the headers that come below the first: its repeats and those of its titles in
// joined files and paged reports, a row of units, and the header of another table, under which
// values would land in the wrong columns. Thread-safe.
#pragma once

#include "cli/load/header.h"

namespace chunkwise {

class LaterHeaders {
 public:
  LaterHeaders() = default;
  LaterHeaders(Header header, const std::vector<std::string>& key, std::string option);

  // What the rows just above were, for one reading of a block.
  struct Above {
    uint64_t title_line = 0;        // Of a title that is one only if the header follows it.
    uint64_t shaped_line = 0;       // Of a row that was kept, though it has the shape of a title.
    size_t rows_since = 0;          // After that.
    std::vector<uint64_t> remarks;  // The lines since a blank one, if none is like a record.
    bool after_blank = false;
  };

  // Throws kInvalidInput for a row that may be either, unless --second-header settles it.
  bool is_left_out(const CsvRow& row, Above& above) const;
  // At the file's end. `named` are the lines that --totals gives.
  static void finish(const Above& above, std::set<uint64_t> named);

 private:
  static void refuse_lone_title(const Above& above);
  void note_remark(const CsvRow& row, Above& above) const;
  bool is_quoted_header(Fields fields) const;
  bool is_repeat(Fields fields) const;
  bool is_a_title_again(Fields filled) const;
  bool has_shape_of_title(Fields filled) const;
  bool could_be_a_record(Fields fields) const;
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
