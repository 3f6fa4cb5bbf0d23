#include "cli/load/surveyed_file.h"

#include <algorithm>

namespace chunkwise {

using enum Reading;

Parts parts_of(const std::vector<SurveyedFile>& files, const std::string& name) {
  Parts parts;
  for (const SurveyedFile& file : files) {
    const ColumnSurvey* column = file.survey.find(name);
    if (column != nullptr && column->values > 0) parts.emplace_back(&file, column);
  }
  return parts;
}

std::string about(const SurveyedFile& file, const ColumnSurvey& column, const Example& seen,
                  std::string_view remark) {
  return fmt::format("{}, line {}: column '{}' has {}{}", file.rows.path().string(), seen.line,
                     column.name, seen.text.empty() ? "a value" : '"' + seen.text + '"', remark);
}

Error fault(const SurveyedFile& file, const ColumnSurvey& column, const Example& seen,
            std::string_view remark) {
  return {ErrorCode::kInvalidInput, "{}", about(file, column, seen, remark)};
}

bool shows_mark(const SurveyedFile& file, Reading mark) {
  return std::ranges::any_of(file.survey.columns, [&](const ColumnSurvey& column) {
    return column.fits(mark) && !column.fits(mark == kPoint ? kComma : kPoint) &&
           column.has_fraction.at(static_cast<size_t>(mark));
  });
}

Reading likelier(const ColumnSurvey& column, Reading one, Reading other) {
  const auto badness = [&](Reading reading) {
    return std::pair(std::min(column.misfits(reading).count, ColumnSurvey::kMostMisfits),
                     ~column.misfits(reading).line);
  };
  return badness(other) < badness(one) ? other : one;
}

const Example* code_in(const ColumnSurvey& column) {
  if (column.identifier) return &column.identifier;
  if (column.address && column.address.count == column.values) return &column.address;
  const bool amounts =
      column.has_negative || std::ranges::any_of(column.has_fraction, std::identity());
  return column.phone && !amounts ? &column.phone : nullptr;
}

ColumnSurvey merged(const Parts& parts) {
  ColumnSurvey all;
  for (const auto& [file, column] : parts) {
    all.merge(*column);
  }
  return all;
}

bool is_as_typed(const SurveyedFile& file, const ColumnSurvey& column) {
  return column.fits(kText) && file.rows.header().dialect.exported.empty();
}

bool may_hold_versions(const Parts& parts) {
  const auto is_typed = [](auto part) { return is_as_typed(*part.first, *part.second); };
  return std::ranges::all_of(parts, is_typed) && merged(parts).has_versions();
}

bool has_long_ids(const ColumnSurvey& column) {
  return column.fits(kPoint) && column.beyond_int;
}

bool takes_markers(ColumnType type) {
  return type != ColumnType::kStr && type != ColumnType::kBytes;
}

void refuse_nested(const SurveyedFile& file, const ColumnSurvey& column) {
  if (!column.nested) return;
  throw fault(file, column, column.nested,
              fmt::format(" that is a JSON array or object; say --type {0}=str to keep its JSON "
                          "text, or --ignore {0}",
                          column.name));
}

bool is_number(ColumnType type) {
  return type == ColumnType::kInt || type == ColumnType::kFloat || type == ColumnType::kDecimal;
}

void compare_all_fractions(
    const Parts& parts, bool is_label,
    const std::function<bool(const SurveyedFile&, const Fractions&)>& is_enough) {
  constexpr uint64_t kValuesInSlice = 4'000'000;
  const size_t slices = 1 + merged(parts).values / kValuesInSlice;
  for (size_t slice = 0; slice < slices; ++slice) {
    Fractions all(slice, slices);
    for (const auto& [file, column] : parts) {
      Fractions own(slice, slices);
      const LineSink add = [&](std::span<Cell> row, uint64_t line) {
        for (const Cell& cell : row) {
          if (cell.column == column->name) own.add(trim(cell.text), line);
        }
      };
      file->rows.for_each_block(kAnyBlock,
                                [&](const TextBlock& block) { file->rows.read(block, add); });
      if (!is_label) own.keep_only_tenths();
      all.merge(own);
      if (is_enough(*file, all)) return;
    }
  }
}

}  // namespace chunkwise
