// Finds totals that have no word for it, as those of SQL's ROLLUP: rows that lack what names a
// record, and hold the sums of the rows next to them. One such row proves nothing among small
// numbers, so most rows with the same gap must add up, and more exactly than chance would have it.
// If they are sorted away from their groups, they still add up to a multiple of the other rows,
// and so do sorted totals that have a word.
// It sees a file's first rows in order. For one thread.
#pragma once

#include <set>
#include <unordered_set>

#include "cli/load/csv_rows.h"

namespace chunkwise {

class BareTotalsFinder {
 public:
  // `places` are the columns that have gaps, and may name a record. In the `labelled` ones a record
  // has a word for totals. The file has `rows`.
  BareTotalsFinder(size_t width, const std::vector<size_t>& places,
                   const std::set<size_t>& labelled, uint64_t rows);

  // `is_known` says that the row is left out for its word.
  void add(const CsvRow& row, bool is_known);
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
  // Hashes of words and dates. Totals only repeat those of their rows, where a payment that
  // settles them has its own.
  using Texts = std::vector<size_t>;
  using TextSet = std::unordered_set<size_t>;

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
    TextSet group_texts;
    Texts latest_texts;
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

  // All rows that lack one column, and all that have it, in any order.
  struct Split {
    size_t place = 0;
    bool is_labelled = false;  // A word for totals counts as a gap, and less evidence will do.
    Sums totals;
    Sums records;
    std::vector<double> bits;  // The most of any of the totals.
    TextSet total_texts;
    TextSet record_texts;
    std::vector<uint64_t> lines;

    void add(const CsvRow& row, const Terms& terms, const Texts& texts);
    bool holds() const;
  };

  static void add_up(const Terms& terms, Sums& sums);
  static void add_total(Gap& gap, const Terms& terms, const Texts& texts, uint64_t line);
  static void weigh(Case& side, const Terms& total, const Texts& texts, const Gap& gap,
                    const std::vector<uint64_t>& at);
  std::vector<uint64_t> lines_beside_groups(bool at_end) const;

  size_t width_;
  uint64_t rows_seen_ = 0;
  uint64_t rows_ = 0;  // Of those, the ones with numbers.
  std::vector<Gap> gaps_;
  std::vector<Split> splits_;
};

}  // namespace chunkwise
