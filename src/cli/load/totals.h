// Tells rows of totals from records. A label only raises the question, as a firm may be called
// "Total Energies". A row is left out only if it adds up other rows and has nothing of its own;
// where it may be either, the user names the lines.
#pragma once

#include <array>
#include <deque>

#include "cli/load/csv_rows.h"

namespace chunkwise {

// Cheap, and needs no other row. `is_last` is for the file's last row, which needs no label.
bool may_be_totals(const CsvRow& row, bool is_last);

// Sees every row of a file in order. For one thread.
class TotalsFinder {
 public:
  // Called for each row that `may_be_totals`. It holds only if `finish` does not throw.
  using Verdict = std::function<void(const CsvRow&, bool is_totals)>;

  TotalsFinder(size_t width, bool skip, Verdict verdict);

  void add(const CsvRow& row, bool is_last);
  // Throws a LineError for a row that may be either, and unless `skip` for a row of totals.
  void finish();

 private:
  // Of the records so far, under one decimal mark.
  struct Sum {
    double value = 0;
    uint64_t terms = 0;  // Other than zero.
  };
  using Sums = std::vector<std::array<Sum, 2>>;  // By column.

  // What the rows without a label have in a column.
  struct Habit {
    bool has_gaps = false;
    bool has_words = false;
    bool has_values = false;
    size_t last_hash = 0;
    std::array<double, 2> last_term{};
  };

  enum class Match : uint8_t { kNone, kRounded, kExact };

  struct Suspect {
    uint64_t line = 0;
    std::string label;
    std::optional<size_t> label_place;
    bool is_alone = false;  // The label is the bare word.
    bool leads = false;     // Nothing is to the left of it,
    bool ends = false;      // or to the right.
    bool is_last = false;
    bool has_text = false;      // Or dates, besides the label.
    bool has_own_text = false;  // That the record above does not have.
    bool has_own_number = false;
    std::vector<size_t> gaps;
    std::vector<size_t> numbers;
    Match match = Match::kNone;
    uint64_t terms = 0;  // Of an exact sum.
  };

  void add_up(Fields fields);
  void learn(Fields fields);
  bool settle(const CsvRow& row, bool is_last);
  Suspect describe(const CsvRow& row, bool is_last) const;
  void compare(Fields fields, const Sums& start, Suspect& row) const;
  bool is_misplaced(const Suspect& row) const;
  bool is_unlike_records(const Suspect& row) const;
  bool is_surely_totals(const Suspect& row) const;
  bool is_in_doubt(const Suspect& row) const;

  bool skip_;
  Verdict verdict_;
  Sums sums_;
  std::deque<Sums> starts_;  // At the file's start, and after the latest totals.
  std::vector<Habit> habits_;
  uint64_t records_ = 0;    // Without a label.
  SampledRow first_;        // It may be the total of the rows below.
  bool is_closed_ = false;  // That row or the last adds up, so the file is one that has totals.
  uint64_t adding_up_ = 0;
  std::vector<Suspect> suspects_;
};

// The field by which a person would know the row.
std::string_view label_of(Fields fields);

}  // namespace chunkwise
