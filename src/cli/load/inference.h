// From surveys to decisions: each column's type, and how each file spells its values. A column gets
// a type only if every value keeps its meaning, so "007" stays text; and where a file can be read
// in two ways, the user is asked. Failures throw kInvalidInput.
#pragma once

#include <map>

#include "cli/load/row_file.h"
#include "cli/load/spellings.h"
#include "cli/load/survey.h"

namespace chunkwise {

struct SurveyedFile {
  RowFile rows;
  Survey survey;
  uint64_t lines_before = 0;  // In earlier files.
};

// How one file spells one column.
struct Spelling {
  std::string column;
  ColumnType type = ColumnType::kStr;
  char decimal_mark = '.';
  DateOrder order = DateOrder::kDayFirst;
  bool is_date = false;     // A str that is to be written as 2026-01-31.
  bool cuts_times = false;  // To microseconds, also in JSON, which RecordBuilder would refuse.

  // Rewrites a cell of delimited text as RecordBuilder reads it, or leaves it for that to refuse.
  void apply(Cell& cell, Bytes& scratch) const;
};

class Inference {
 public:
  // `chosen` has the types that the user gave, by column.
  Inference(const std::vector<SurveyedFile>& files, const LoadOptions& options,
            std::map<std::string, std::string> chosen)
      : files_(files), options_(options), chosen_(std::move(chosen)) {}

  std::vector<Column> columns();
  // In the order of the file's own columns.
  std::vector<Spelling> spellings(const SurveyedFile& file, const Schema& schema);

  // What a careful reader would want to be told.
  const std::vector<std::string>& notes() const { return notes_; }

 private:
  Column infer_column(const std::string& name);
  ColumnType infer_type(const SurveyedFile& file, const ColumnSurvey& column);
  std::optional<ColumnType> number_type(const SurveyedFile& file, const ColumnSurvey& column);
  void note_near_miss(const SurveyedFile& file, const ColumnSurvey& column);
  char decimal_mark(const SurveyedFile& file, const ColumnSurvey& column) const;
  DateOrder date_order(const SurveyedFile& file, const ColumnSurvey& column) const;
  bool holds_dates(const ColumnSurvey& column) const;
  Spelling spell(const SurveyedFile& file, const ColumnSurvey& column, ColumnType type);

  const std::vector<SurveyedFile>& files_;
  const LoadOptions& options_;
  std::map<std::string, std::string> chosen_;
  std::vector<std::string> notes_;
};

}  // namespace chunkwise
