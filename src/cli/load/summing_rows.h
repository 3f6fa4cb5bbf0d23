// Finds totals under any word, such as "ALL" or "Ergebnis": rows with a word and no date that hold
// the exact sum of all other rows, or one after the other of the groups above them. The fewer
// digits a sum has, the more terms it needs. It sees a file's rows in order. For one thread.
#pragma once

#include "cli/load/csv_rows.h"
#include "cli/load/survey.h"

namespace chunkwise {

struct SummingRows {
  std::vector<uint64_t> lines;
  double bits = 0;  // The evidence.

  // Among so many files, some have such rows by chance.
  bool stand_out_among(size_t files) const;
};

class SummingRowsFinder {
 public:
  // By place, the survey of each column that may hold amounts, and else null. With
  // `needs_known_word`, only a word such as "Total" counts.
  SummingRowsFinder(const std::vector<const ColumnSurvey*>& columns, uint64_t last_line,
                    bool needs_known_word);

  // For each row that the survey has.
  void add(const CsvRow& row);
  bool wants_more() const;
  SummingRows found() const;

 private:
  // One column, under one decimal mark.
  struct Series {
    size_t place = 0;
    size_t mark = 0;
    Amounts all;

    double group = 0;  // Since the file's start, or the latest subtotal.
    uint64_t terms = 0;
    double closed = 0;  // The groups before that.
    uint64_t subtotals = 0;
    double bits = 0;
    std::vector<uint64_t> lines;

    bool may_close_a_group() const;
  };

  bool may_be_a_total(Fields fields) const;
  void follow_groups(Series& series, const CsvRow& row, double value) const;
  // The evidence for it, if there is enough.
  std::optional<double> as_total_of_all(const CsvRow& row) const;

  std::vector<Series> series_;
  uint64_t last_line_;
  bool needs_known_word_;
  uint64_t rows_ = 0;
  SummingRows totals_of_all_;
};

}  // namespace chunkwise
