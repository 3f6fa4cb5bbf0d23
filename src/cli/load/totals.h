// Tells rows of totals from records. A label only raises the question, as a firm may be called
// "Total Energies"; the row's shape, and whether it adds up the rows above, answer it.
#pragma once

#include <array>
#include <deque>

#include "cli/load/csv_rows.h"

namespace chunkwise {

// Cheap, and needs no other row. `is_last` is for the file's last row, which needs no label.
bool may_be_totals(Fields fields, bool is_last);

// Sees every row of a file in order. For one thread.
class TotalsFinder {
 public:
  // Called for each row that `may_be_totals`.
  using Verdict = std::function<void(const CsvRow&, bool is_totals)>;

  // Unless `skip`, a row of totals is a LineError. So is a row that is in doubt.
  TotalsFinder(size_t width, bool skip, Verdict verdict);

  void add(const CsvRow& row, bool is_last);
  void finish();

 private:
  // Of the records so far, by column and decimal mark.
  struct Sums {
    std::vector<std::array<double, 2>> columns;
    uint64_t rows = 0;
  };
  struct Shape;

  void count(Fields fields);
  Shape shape_of(Fields fields) const;
  bool adds_up(Fields fields, const Shape& shape) const;
  bool settle(const CsvRow& row, bool is_last);

  bool skip_;
  Verdict verdict_;
  Sums sums_;
  std::deque<Sums> starts_;        // At the file's start, and after the latest totals.
  std::vector<bool> always_text_;  // By column.
  SampledRow first_;               // It may be the total of the rows below.
};

// The field by which a person would know the row.
std::string_view label_of(Fields fields);

}  // namespace chunkwise
