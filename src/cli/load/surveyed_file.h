// A file with its survey, and what that shows about a column. Plain values.
#pragma once

#include "cli/load/row_file.h"
#include "cli/load/survey.h"

namespace chunkwise {

struct SurveyedFile {
  RowFile rows;
  Survey survey;
  uint64_t lines_before = 0;  // In earlier files.
};

// A column in each file that has values in it.
using Parts = std::vector<std::pair<const SurveyedFile*, const ColumnSurvey*>>;
Parts parts_of(const std::vector<SurveyedFile>& files, const std::string& name);

// These name the file, the line, the column and the value.
std::string about(const SurveyedFile& file, const ColumnSurvey& column, const Example& seen,
                  std::string_view remark);
Error fault(const SurveyedFile& file, const ColumnSurvey& column, const Example& seen,
            std::string_view remark);

// Whether some column is numbers under that decimal mark alone.
bool shows_mark(const SurveyedFile& file, Reading mark);
Reading likelier(const ColumnSurvey& column, Reading one, Reading other);
// A value that shows the column to hold codes or addresses, though all read as numbers.
const Example* code_in(const ColumnSurvey& column);
// Whether it counts from 3.9 to 3.10 in these files together. JSON and exports have numbers.
bool may_hold_versions(const Parts& parts);
// Whether all are numbers, and some are too large for an int.
bool has_long_ids(const ColumnSurvey& column);
// Whether a string such as "n/a" can be no value of the type.
bool takes_markers(ColumnType type);
void refuse_nested(const SurveyedFile& file, const ColumnSurvey& column);
// The column in these files together.
ColumnSurvey merged(const Parts& parts);
// Unlike in JSON or an export, nothing says whether its values are numbers or text.
bool is_as_typed(const SurveyedFile& file, const ColumnSurvey& column);
bool is_number(ColumnType type);
// Reads the files again, once for every few million values, so that memory stays bounded. After
// each it shows what it has found, until `is_enough` says so.
void compare_all_fractions(
    const Parts& parts, bool is_label,
    const std::function<bool(const SurveyedFile&, const Fractions&)>& is_enough);

}  // namespace chunkwise
