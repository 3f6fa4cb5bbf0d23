// The rows of a file of delimited text or JSON, in blocks that threads can parse side by side. It
// is read once for a survey, then settled, and then read for its records. Its const members are
// thread-safe. Failures throw kInvalidInput.
#pragma once

#include "cli/load/blocks.h"
#include "cli/load/later_headers.h"
#include "cli/load/summing_rows.h"
#include "cli/load/survey.h"

namespace chunkwise {

inline constexpr BlockSize kAnyBlock = {4 << 20, SIZE_MAX};

// It may change the cells. A line is counted in its own file.
using LineSink = std::function<void(std::span<Cell>, uint64_t line)>;

class RowFile {
 public:
  // Reads the file's start, and adds its header to `names`. `options` must outlive it.
  RowFile(std::filesystem::path path, const LoadOptions& options,
          const std::vector<std::string>& key, ColumnNames& names);

  const std::filesystem::path& path() const { return path_; }
  const Header& header() const { return header_; }

  void for_each_block(BlockSize size, const std::function<void(TextBlock)>& take) const;
  Survey survey(const TextBlock& block, const std::vector<std::string>& key) const;
  // Decides what takes the whole file: the names of JSON members, and which rows are totals.
  void settle(Survey& survey, ColumnNames& names);
  // Once it is settled.
  SummingRows find_summing_rows(const Survey& survey) const;
  bool skips_second_header() const { return later_headers_.skipped_row() != nullptr; }
  // The user may have seen only the one that `other` skips, and this file's may be a record.
  void check_second_header(const RowFile& other) const;
  // Cells have their names in the table.
  void read(const TextBlock& block, const LineSink& sink) const;

  // What was renamed or left out.
  std::vector<std::string> notes(const Survey& survey) const;
  // With this file's name before its message.
  Error blame(const Error& error) const;

 private:
  using RowSinkInOrder = std::function<void(const CsvRow&, bool is_last)>;

  // Until `take` returns false.
  void read_blocks(BlockSize size, const std::function<bool(TextBlock)>& take) const;
  LaterHeaders::Findings read_rows(const TextBlock& block, const RowSinkInOrder& sink) const;
  // Makes cells of rows.
  std::function<void(const CsvRow&)> cells_for(const LineSink& sink) const;
  void read_json(const TextBlock& block, const LineSink& sink) const;
  void name_members(Survey& survey, ColumnNames& names);
  void check_row_ends(const Survey& survey) const;
  bool are_totals_named() const;
  bool is_ruled_line(const CsvRow& row) const;
  void find_totals(Survey& survey);
  void check_for_bare_totals(const Survey& survey) const;
  bool is_named_as_totals(uint64_t line) const { return options_.totals_lines.contains(line); }

  std::filesystem::path path_;
  const LoadOptions& options_;
  TextFormat format_ = TextFormat::kDelimited;
  bool has_mark_ = false;
  Header header_;                     // In JSON, its fields are the members of all records.
  std::vector<std::string> columns_;  // For each of those fields; empty for one that is ignored.
  LaterHeaders later_headers_;
  std::vector<uint64_t> totals_;  // The lines of those left out, in order.
  std::vector<std::string> first_totals_;
  std::set<size_t> labelled_;  // The columns in which a row that is kept has a word for totals.
};

}  // namespace chunkwise
