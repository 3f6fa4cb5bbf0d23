// Tells rows of totals from records. A label only raises the question, as a firm may be called
// "Total Energies". A row is left out only if it adds up other rows and has nothing of its own;
// where it may be either, the user names the lines.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "cli/load/csv_rows.h"
#include "cli/load/options.h"

namespace chunkwise {

// Cheap, and needs no other row. `is_last` is for a row that only remarks may follow.
bool may_be_totals(const CsvRow& row, bool is_last);

// Whether it has a word such as "Total", alone or in a phrase.
bool is_label_of_totals(std::string_view field);

// Whether a row that --totals names is more than a remark below the table.
bool holds_sums(const CsvRow& row);

// Sees every row of a file in order, but for those that --totals names. For one thread.
class TotalsFinder {
 public:
  // Called for each row that `may_be_totals`. It holds only if `finish` does not throw.
  using Verdict = std::function<void(const CsvRow&, bool is_totals)>;

  // `in_key` is by column. No row is left out only for what it has there, as an id may be a sum by
  // chance.
  TotalsFinder(std::vector<bool> in_key, const LoadOptions& options, Verdict verdict);

  void add(const CsvRow& row, bool is_last);
  // Throws a LineError for a row that may be either, and without --totals skip for a row of totals.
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
    bool lacks_digits = false;  // Some field does.
    size_t last_hash = 0;
    std::array<std::deque<double>, 2> last_terms;  // By decimal mark, the latest first.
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
    bool is_short = false;      // It has too few fields for a record.
    bool is_nameless = false;   // It is the last, and its first field is empty.
    bool has_text = false;      // Or dates, besides the label.
    bool has_own_text = false;  // That the record above does not have.
    bool has_own_number = false;
    std::vector<size_t> gaps;
    std::vector<size_t> numbers;
    Match match = Match::kNone;
    bool is_half = false;           // Of the sum, as where the rows above hold subtotals.
    uint64_t terms = 0;             // Of an exact sum.
    bool is_beyond_chance = false;  // No id or count would match as it does.
    bool is_kept = false;           // As a record, whatever it turns out to be.
    bool repeats_group = false;     // Of one row, or whose sum is zero. Alone that shows nothing.
    bool is_in_summary = false;  // It is the sum of all but the last few rows, such as "Average".
    bool ends_group = false;     // It is no sum, but the next such row is that of those between.
    bool sums_a_run = false;     // Of the rows just above, from one that ends no group.
  };

  // How often the rows with one label add up.
  struct Tally {
    uint64_t hits = 0;
    uint64_t misses = 0;
  };

  void add_up(Fields fields);
  void learn(Fields fields);
  void check_heading();
  bool settle(const CsvRow& row, bool is_last);
  void check_group_after_miss(Fields fields, Suspect& row);
  void check_small_group(Fields fields, Suspect& row);
  bool sums_a_run(Fields fields, const Suspect& row) const;
  bool is_run_above(std::string_view field, size_t place, size_t least_terms) const;
  bool is_in_summary(Fields fields, const Suspect& row) const;
  Suspect describe(const CsvRow& row, bool is_last) const;
  void compare(Fields fields, const Sums& start, Suspect& row) const;
  bool is_misplaced(const Suspect& row) const;
  bool is_unlike_records(const Suspect& row) const;
  bool is_a_records_name(const Suspect& row) const;
  bool is_surely_totals(const Suspect& row) const;
  bool is_in_doubt(const Suspect& row) const;

  std::vector<bool> in_key_;
  bool skip_;
  const std::set<uint64_t>& named_;
  Verdict verdict_;
  Sums sums_;
  std::deque<Sums> starts_;  // At the file's start, and after the latest totals.
  Sums repeated_;            // Of the rows that repeat a group. A grand total may lack them.
  std::vector<Habit> habits_;
  uint64_t records_ = 0;    // Without a label.
  SampledRow first_;        // It may be the total of the rows below.
  bool is_closed_ = false;  // That row or the last adds up, so the file is one that has totals.
  uint64_t adding_up_ = 0;
  uint64_t repeating_ = 0;          // Rows that repeat a group, other than by zeros.
  uint64_t latest_start_ = 0;       // The line of the row that ends the latest group.
  bool heads_groups_ = false;       // Such a row is the total of those up to the next.
  std::vector<uint64_t> labelled_;  // The first few lines with labels, if the file begins with one.
  SampledRow heading_;              // The latest of them,
  Sums heading_start_;              // and the sums there.
  bool has_namesake_ = false;       // A record has the bare word.
  std::optional<Suspect> missed_;   // The latest row with a label, if it did not add up,
  Sums missed_start_;               // and the sums after it.
  std::vector<Suspect> suspects_;
  std::map<std::string, Tally> tallies_;
  bool is_below_totals_ = false;   // With only remarks between,
  std::vector<uint64_t> remarks_;  // which are on these lines.
};

// Under a point as the decimal mark if `mark` is 0, and otherwise under a comma.
std::optional<double> number_in(std::string_view field, size_t mark);

// By what a sum of floats may miss.
inline constexpr double kFloatShare = 1e-11;
bool is_near(double one, double other, double share = kFloatShare);
// How unlikely a sum is to hit this number: 300 is hit as easily as 3, and 12.50 as 125.
double bits_in(std::string_view field);

// What a message tells the user to give --totals, who has `named` some lines already.
std::string lines_to_give(const std::set<uint64_t>& named, std::span<const uint64_t> found,
                          bool has_more);
std::string option_to_load(const std::set<uint64_t>& named);

// The field by which a person would know the row.
std::string_view label_of(Fields fields);

}  // namespace chunkwise
