#include "cli/load/blocks.h"

#include <utility>

namespace chunkwise {
namespace {

constexpr size_t kMostRowBytes = 48 << 20;
// More than a header may have titles.
constexpr size_t kRowsCarriedOver = 64;

// Finds where rows end, in text that grows at its end. One thread does this for all the others.
class RowEnds {
 public:
  RowEnds(TextFormat format, const Dialect& dialect)
      : in_array_(format == TextFormat::kJsonArray),
        quoting_(format == TextFormat::kDelimited && dialect.quoting),
        escapes_(dialect.escapes),
        newline_(dialect.newline) {}

  // Moves past the next row's end. False if the text has no more.
  bool next(std::string_view text) {
    if (in_array_) return next_record(text);
    return escapes_ == Escapes::kNone ? next_row(text) : next_escaped_row(text);
  }

  size_t position() const { return at_; }
  uint64_t take_lines() { return std::exchange(lines_, 0); }
  void text_lost(size_t bytes) {
    at_ -= bytes;
    quote_ -= std::min(quote_, bytes);
  }

 private:
  bool next_row(std::string_view text) {
    for (size_t end = 0; (end = text.find(newline_, at_)) != text.npos;) {
      while (quoting_ && quote_ < end) {
        quote_ = std::min(text.find('"', quote_), text.size());
        if (quote_ > end) break;
        quoted_ = !quoted_;
        ++quote_;
      }
      at_ = end + 1;
      ++lines_;
      if (!quoted_) return true;
    }
    return false;
  }

  bool next_escaped_row(std::string_view text) {
    while (at_ < text.size()) {
      const char c = text[at_++];
      lines_ += c == newline_ ? 1 : 0;
      if (escaped_) {
        escaped_ = c == '\r' && text.substr(at_).starts_with('\n');
        continue;
      }
      escaped_ = c == '\\' && (quoted_ || escapes_ == Escapes::kAll);
      quoted_ ^= quoting_ && c == '"';
      if (c == newline_ && !quoted_) return true;
    }
    return false;
  }

  bool next_record(std::string_view text) {
    while (at_ < text.size()) {
      const char c = text[at_++];
      if (std::exchange(escaped_, false)) continue;
      escaped_ = quoted_ && c == '\\';
      quoted_ ^= c == '"';
      if (quoted_) continue;
      depth_ += c == '[' || c == '{' ? 1 : c == ']' || c == '}' ? -1 : 0;
      if (c != ',' || depth_ != 1) continue;
      ++lines_;
      return true;
    }
    return false;
  }

  bool in_array_;
  bool quoting_;
  Escapes escapes_;
  char newline_;
  size_t at_ = 0;
  size_t quote_ = 0;  // Those before it have been counted.
  uint64_t lines_ = 0;
  bool quoted_ = false;
  bool escaped_ = false;
  int64_t depth_ = 0;
};

}  // namespace

void cut_into_blocks(TextFile& file, TextFormat format, const Header& header, BlockSize size,
                     const std::function<bool(TextBlock)>& take) {
  Bytes text;
  file.read(text);
  // Titles need not be well-formed, and they are in the first part.
  size_t begin = 0;
  for (uint64_t line = 1; line < header.first_line; ++line) {
    begin = text.find(header.dialect.newline, begin) + 1;
  }
  text.erase(0, begin);

  RowEnds ends(format, header.dialect);
  uint64_t line = header.first_line;
  size_t rows = 0;
  size_t row_end = 0;
  std::array<size_t, kRowsCarriedOver> row_starts{};
  Bytes rows_before;
  const auto cut = [&](size_t end) {
    Bytes rest = text.substr(end);
    text.resize(end);
    ends.text_lost(format == TextFormat::kJsonArray ? end - 1 : end);
    if (format == TextFormat::kJsonArray) {
      text.back() = ']';
      rest.insert(0, "[");
    }
    const uint64_t lines = ends.take_lines();
    const bool carries = format == TextFormat::kDelimited && end == row_end;
    Bytes last_rows = carries ? text.substr(row_starts[rows % row_starts.size()]) : "";
    rows = row_end = 0;
    row_starts = {};
    return take({std::exchange(text, std::move(rest)), std::exchange(line, line + lines), lines,
                 false, std::exchange(rows_before, std::move(last_rows))});
  };
  do {
    // So that the last row is in the last block.
    const size_t blank_end = text.size() - (text.find_last_not_of("\r\n\t ,;|") + 1);
    while (ends.next(text)) {
      row_starts[rows % row_starts.size()] = std::exchange(row_end, ends.position());
      const bool full = ++rows >= size.rows || row_end >= size.bytes;
      if (full && row_end + blank_end < text.size() && !cut(row_end)) return;
    }
    if (text.size() - row_end > kMostRowBytes) {
      // If a quote is out of place, the parser will say where.
      if (format == TextFormat::kJsonArray || ends.position() <= row_end) {
        throw Error(ErrorCode::kInvalidInput, "a record has over {} MiB", kMostRowBytes >> 20);
      }
      if (!cut(ends.position())) return;
    }
    text.reserve(size.bytes + size.bytes / 4);
  } while (file.read(text));
  take({std::move(text), line, ends.take_lines() + 1, true, std::move(rows_before)});
}

}  // namespace chunkwise
