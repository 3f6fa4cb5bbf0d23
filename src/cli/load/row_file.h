// The rows of a file of delimited text or JSON, in blocks that threads can parse side by side.
// Thread-safe. Failures throw kInvalidInput.
#pragma once

#include "cli/load/header.h"
#include "server/api/cells.h"

namespace chunkwise {

// Whole rows.
struct TextBlock {
  Bytes text;
  uint64_t first_line = 1;
  uint64_t lines = 0;
};

// It may change the cells. A line is counted in its own file.
using LineSink = std::function<void(std::span<Cell>, uint64_t line)>;

class RowFile {
 public:
  // Reads the file's start, and adds its columns to `names`. `options` must outlive it.
  RowFile(std::filesystem::path path, const LoadOptions& options,
          const std::vector<std::string>& key, ColumnNames& names);

  const std::filesystem::path& path() const { return path_; }
  const Header& header() const { return header_; }
  // The headers that have other names in the table.
  std::vector<std::string> renamed() const;

  void for_each_block(size_t block_bytes, const std::function<void(TextBlock)>& take) const;
  // Cells have their names in the table. Returns how many rows it left out: totals, and headers
  // that come again.
  uint64_t read(const TextBlock& block, const LineSink& sink) const;

  // With this file's name before its message.
  Error blame(const Error& error) const;

 private:
  enum class Format : uint8_t { kDelimited, kJsonLines, kJsonArray };

  void name_columns(const std::vector<std::string>& key, ColumnNames& names);
  size_t end_of_block(std::string_view text) const;
  bool is_header_again(Fields fields) const;
  bool is_left_out(Fields fields) const;
  uint64_t read_delimited(const TextBlock& block, const LineSink& sink) const;
  void read_json(const TextBlock& block, const LineSink& sink) const;
  bool is_ignored(const std::string& name) const;

  std::filesystem::path path_;
  const LoadOptions& options_;
  Format format_ = Format::kDelimited;
  Header header_;
  std::vector<std::string> headings_;  // The header's fields, trimmed.
  std::vector<std::string> columns_;   // Empty for one that is ignored.
  ColumnNames names_;
};

}  // namespace chunkwise
