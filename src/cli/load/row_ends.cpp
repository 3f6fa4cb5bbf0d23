#include "cli/load/row_ends.h"

#include <ranges>

namespace chunkwise {
namespace {

LineError stray_return(uint64_t line, std::string_view verb) {
  return {line, fmt::format("it {} with a carriage return that other rows lack. If that is a part "
                            "of the value, escape it, as sed 's/\\r/\\\\r/g' does; if files were "
                            "joined, load them apart, or give them one kind of line end",
                            verb)};
}

}  // namespace

void RowEnds::add(const CsvRow& row) {
  const CsvRow::Ends& ends = row.ends;
  if (ends.has_mark && !first_with_mark_) first_with_mark_ = row.line;
  if (ends.begins_with_return && !first_with_return_) first_with_return_ = row.line;
  if (!ends.returns) return;
  const bool is_line_end =
      ends.has_mark || ends.is_closed || row.fields.back().data() == kNullField;
  add(*ends.returns, {row.line, is_line_end});
}

void RowEnds::add(size_t returns, Ending seen) {
  endings_.try_emplace(returns, seen).first->second.is_line_end |= seen.is_line_end;
}

void RowEnds::merge(const RowEnds& later) {
  if (!first_with_mark_) first_with_mark_ = later.first_with_mark_;
  if (!first_with_return_) first_with_return_ = later.first_with_return_;
  for (const auto& [returns, ending] : later.endings_) {
    add(returns, ending);
  }
}

void RowEnds::check(bool has_mark, bool ends_in_text) const {
  if (first_with_return_) throw stray_return(*first_with_return_, "begins");
  for (const Ending& longer : endings_ | std::views::values | std::views::drop(1)) {
    if (ends_in_text && !longer.is_line_end) throw stray_return(longer.first_line, "ends");
  }
  // Two kinds of line end show that files were joined.
  if (!first_with_mark_ || has_mark || endings_.size() > 1) return;
  throw LineError(*first_with_mark_,
                  "it begins with U+FEFF. If that is a part of the value, put a backslash before "
                  "it; if files were joined, load them apart");
}

}  // namespace chunkwise
