// Finds totals that have no word for it, as those of SQL's ROLLUP: rows that lack what names a
// record, and hold the sums of the rows next to them. One such row proves nothing among small
// numbers, so most rows with the same gap must add up, and more exactly than chance would have it.
// It sees a file's first rows in order. For one thread.
#pragma once

#include "cli/load/csv_rows.h"

namespace chunkwise {

class BareTotalsFinder {
 public:
  // `places` are the columns that have gaps, and may name a record.
  BareTotalsFinder(size_t width, const std::vector<size_t>& places);

  void add(const CsvRow& row);
  // False once further rows would show no more.
  bool wants_more() const;
  // The lines of such totals among the rows so far. `at_end` says that those are all.
  std::vector<uint64_t> lines(bool at_end) const;

 private:
  struct Term {
    double value = 0;
    double bits = 0;  // How unlikely it is to be hit by chance.
  };
  struct Sum {
    double value = 0;
    double last = 0;
    uint64_t terms = 0;  // Other than zero.
    bool has_negative = false;
  };
  // By column, and in each by decimal mark.
  using Terms = std::vector<Term>;
  using Sums = std::vector<Sum>;

  // The case for totals on one side of their groups.
  struct Case {
    std::vector<uint64_t> lines;
    uint64_t matches = 0;
    uint64_t misses = 0;
    double bits = 0;

    void weigh(const Terms& total, const Sums& group, const std::vector<uint64_t>& at);
    bool holds() const;
    bool is_lost() const;
  };

  // The rows that lack one column, and the groups of rows between them.
  struct Gap {
    size_t place = 0;
    Sums group;
    Sums all;
    uint64_t group_rows = 0;
    uint64_t groups = 0;
    Terms first;                  // Of the file's first row, if it is one of them.
    Terms latest;                 // Of the latest of them,
    std::vector<uint64_t> block;  // and the lines of that and of those just above it.
    bool first_is_outer = false;  // Another follows it directly.
    Case above;
    Case below;

    bool is_lost() const { return below.is_lost() && (above.is_lost() || first.empty()); }
  };

  static void add_total(Gap& gap, const Terms& terms, uint64_t line);

  size_t width_;
  uint64_t rows_seen_ = 0;
  uint64_t rows_ = 0;  // Of those, the ones with numbers.
  std::vector<Gap> gaps_;
};

}  // namespace chunkwise
