// From surveys to decisions: each column's type, and how each file spells its values. A column gets
// a type only if every value keeps its meaning, so "007" stays text; and where a file can be read
// in two ways, the user is asked. Failures throw kInvalidInput.
#pragma once

#include <map>

#include "cli/load/spellings.h"
#include "cli/load/surveyed_file.h"

namespace chunkwise {

// How one file spells one column.
struct Spelling {
  std::string column;
  ColumnType type = ColumnType::kStr;
  char decimal_mark = '.';
  DateOrder order = DateOrder::kDayFirst;
  bool is_date = false;  // A str that is to be written as 2026-01-31.
  // The user lets values be cut to microseconds or rounded, which RecordBuilder would refuse.
  bool may_round = false;
  bool is_json = false;      // Then a string may be a date or a time.
  bool keeps_json = false;   // What is no string becomes its JSON text.
  bool has_markers = false;  // The user takes strings such as "n/a" for None.

  // Rewrites a cell as RecordBuilder reads it, or leaves it for that to refuse.
  void apply(Cell& cell, Bytes& scratch) const;
};

// For each of two readings of a column, the delimiters and headers of the files that prove it.
class Proofs {
 public:
  void add(const SurveyedFile& file, size_t reading);
  bool has(size_t reading) const { return !sources_.at(reading).empty(); }
  // Only files with the same header and delimiter, as from one source, can settle it for `file`;
  // any can raise a doubt.
  std::optional<size_t> settled_for(const SurveyedFile& file) const;

 private:
  // A file without a header has none of its fields here.
  std::array<std::set<std::pair<char, std::vector<std::string>>>, 2> sources_;
};

// One column in all the files. Each file asks, so nothing here may take a walk over them.
struct Across {
  ColumnSurvey all;
  Parts typed;  // Those that are `is_as_typed`.
  bool has_versions = false;
  bool shows_commas = false;  // Some file has decimal commas, and no points.
  Proofs marks;               // Point and comma.
  Proofs orders;              // Day first and month first.
};

class Inference {
 public:
  // The first values of one of the table's columns of text.
  using StoredText = std::function<std::vector<std::string>(const std::string& column)>;

  // `chosen` has the types that the user gave, by column. `stored` is empty for a new table.
  Inference(const std::vector<SurveyedFile>& files, const LoadOptions& options,
            std::map<std::string, std::string> chosen, StoredText stored)
      : files_(files), options_(options), chosen_(std::move(chosen)), stored_(std::move(stored)) {}

  std::vector<Column> columns();
  // For a table that exists, --type only confirms a column's type.
  void check_chosen(const Schema& schema) const;
  // In the order of the file's own columns.
  std::vector<Spelling> spellings(const SurveyedFile& file, const Schema& schema);

  // What a careful reader would want to be told.
  const std::vector<std::string>& notes() const { return notes_; }

 private:
  const Across& across(const std::string& name) const;

  // inference.cpp: the types of a new table.
  Column infer_column(const std::string& name);
  ColumnType infer_type(const SurveyedFile& file, const ColumnSurvey& column);
  std::optional<ColumnType> number_type(const SurveyedFile& file, const ColumnSurvey& column);
  Error mixed_json(const SurveyedFile& file, const ColumnSurvey& column);
  bool is_chosen_as_text(const std::string& name) const;
  void note_near_miss(const SurveyedFile& file, const ColumnSurvey& column);
  bool holds_dates(const ColumnSurvey& column) const;
  bool is_grouped_code(const SurveyedFile& file, const ColumnSurvey& column) const;

  // inference_spellings.cpp
  char decimal_mark(const SurveyedFile& file, const ColumnSurvey& column) const;
  DateOrder date_order(const SurveyedFile& file, const ColumnSurvey& column) const;
  void check_folders(const SurveyedFile& file, const Schema& schema);
  void check_twins(const SurveyedFile& file, const ColumnSurvey& column, bool is_key);
  void check_numbers(const SurveyedFile& file, const ColumnSurvey& column, ColumnType type);
  void check_lists(const SurveyedFile& file, const ColumnSurvey& column, const Spelling& spelling);
  void check_escapes(const SurveyedFile& file, const ColumnSurvey& column) const;
  void check_json_text(const SurveyedFile& file, const ColumnSurvey& column) const;
  void check_times(const SurveyedFile& file, const ColumnSurvey& column);
  void check_short_years(const SurveyedFile& file, const ColumnSurvey& column) const;
  bool rewrites_dates(const std::string& name);
  // Stops at a value that `type` changes, unless --type names that type for the column.
  void ask_for_type(const SurveyedFile& file, const ColumnSurvey& column, const Example& seen,
                    ColumnType type, std::string_view cause, std::string_view effect);
  Spelling spell(const SurveyedFile& file, const ColumnSurvey& column, ColumnType type);

  const std::vector<SurveyedFile>& files_;
  const LoadOptions& options_;
  std::map<std::string, std::string> chosen_;
  StoredText stored_;
  std::map<std::string, bool> rewrites_dates_;  // By column.
  std::map<std::string, Fractions> fractions_;  // By column, of the files so far.
  mutable std::map<std::string, Across> across_;
  std::set<std::string> folders_of_all_;  // Such as year=2026, if every file is below it.
  std::vector<std::string> notes_;
};

}  // namespace chunkwise
