// Tells records from the headers that come below the first: its repeats and those of its titles in
// joined files and paged reports, a row of units, and the header of another table, under which
// values would land in the wrong columns. Thread-safe.
#pragma once

#include "cli/load/header.h"

namespace chunkwise {

class LaterHeaders {
 public:
  LaterHeaders() = default;
  LaterHeaders(Header header, const std::vector<std::string>& key,
               const std::set<std::string>& option);

  // What the rows just above were, for one reading of a block.
  struct Above {
    uint64_t title_line = 0;        // Of a title that is one only if the header follows it.
    size_t titles = 0;              // Repeated ones, since the last record.
    bool is_out_of_order = false;   // They are not the file's first titles, one by one.
    uint64_t shaped_line = 0;       // Of a row that was kept, though it has the shape of a title.
    bool is_like_a_record = false;  // It has that shape too, and is not set apart.
    size_t rows_since = 0;          // After that.
    std::vector<uint64_t> remarks;  // The lines since a blank one, if none is like a record.
    bool after_blank = false;
  };

  // Those of a file's blocks merge.
  struct Findings {
    uint64_t left_out = 0;
    std::vector<uint64_t> first_left_out;  // Their lines.
    // Of a row such as "Bob,," above a repeated header, in a file that begins without a title.
    uint64_t doubtful_line = 0;
    // Such rows are records elsewhere, or a repeated header has no title either.
    bool shows_no_titles = false;

    void leave_out(uint64_t line);
    void merge(const Findings& later);
    // For those of a whole file. Throws a LineError.
    void check() const;
  };

  // Throws kInvalidInput for a row that may be either, unless --second-header settles it.
  bool is_left_out(const CsvRow& row, Above& above, Findings& findings) const;
  // The row under the header that --second-header skip leaves out, if there is one.
  const SampledRow* skipped_row() const;
  // At the file's end. `named` are the lines that --totals gives.
  static void finish(const Above& above, std::set<uint64_t> named);

 private:
  static void refuse_lone_title(const Above& above);
  void check_title_of_repeat(const Above& above, Findings& findings) const;
  void note_shape(const CsvRow& row, Above& above, Findings& findings) const;
  void note_remark(const CsvRow& row, Above& above) const;
  bool is_quoted_header(Fields fields) const;
  bool is_repeat(Fields fields) const;
  bool repeats(Fields filled, const Title& title) const;
  bool has_shape_of_title(Fields filled) const;
  bool could_be_a_record(Fields fields) const;
  bool is_like_the_first_records(const CsvRow& row) const;
  void find_second_header();
  bool continues_header(Fields fields, std::span<const SampledRow> below) const;
  bool begins_a_table(const CsvRow& row) const;

  Header header_;
  bool skips_header_ = false;
  bool skips_titles_ = false;
  bool loads_all_ = false;              // That neither of those leaves out.
  std::vector<uint64_t> second_lines_;  // Of the rows that seem to continue the header,
  size_t sure_lines_ = 0;               // and how many of them one option may leave out.
  NameSet names_;
  std::vector<std::string> key_;  // Folded.
  std::vector<size_t> key_places_;
  bool records_have_labels_ = false;  // Some of the first begin with a text such as "Rows:".
  bool has_years_ = false;            // Or other numbers or dates, as names.
};

}  // namespace chunkwise
