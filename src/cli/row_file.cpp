#include "cli/row_file.h"

#include <absl/strings/ascii.h>
#include <csv.h>

#include <fstream>

#include "base/error.h"
#include "server/api/json_records.h"

namespace chunkwise {
namespace {

// The first row names the columns.
class CsvReader {
 public:
  CsvReader(char delimiter, const RowSink& sink) : sink_(sink) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
    csv_set_delim(&parser_, delimiter);
    csv_set_space_func(&parser_, [](unsigned char) { return 0; });  // Spaces are data.
  }
  CsvReader(const CsvReader&) = delete;
  ~CsvReader() { csv_free(&parser_); }

  void read(std::string_view text) {
    const size_t parsed = csv_parse(&parser_, text.data(), text.size(), on_field, on_row, this);
    if (failure_) std::rethrow_exception(failure_);
    if (parsed != text.size()) {
      throw Error(
          ErrorCode::kInvalidInput,
          "field {} has a stray quote; quote the whole field, and double the quotes inside it",
          field_ends_.size() + 1);
    }
  }

  void finish() {
    if (csv_fini(&parser_, nullptr, nullptr, nullptr) != 0) {
      throw Error(ErrorCode::kInvalidInput, "the file ends inside a quoted field");
    }
  }

 private:
  static void on_field(void* data, size_t size, void* context) {
    auto& self = *static_cast<CsvReader*>(context);
    self.fields_.append(static_cast<const char*>(data), size);
    self.field_ends_.push_back(self.fields_.size());
  }

  // An exception must not pass through the C library.
  static void on_row(int /*terminator*/, void* context) {
    auto& self = *static_cast<CsvReader*>(context);
    try {
      if (!self.failure_) self.finish_row();
    } catch (...) {
      self.failure_ = std::current_exception();
    }
    self.fields_.clear();
    self.field_ends_.clear();
  }

  void finish_row() {
    const bool is_header = names_.empty();
    if (!is_header && field_ends_.size() != names_.size()) {
      throw Error(ErrorCode::kInvalidInput, "the row has {} fields, but the header has {}",
                  field_ends_.size(), names_.size());
    }
    cells_.clear();
    size_t start = 0;
    for (const size_t end : field_ends_) {
      const auto text = std::string_view(fields_).substr(start, end - start);
      start = end;
      if (is_header) {
        names_.emplace_back(text);
      } else {
        cells_.push_back({names_[cells_.size()], Cell::Kind::kBare, text});
      }
    }
    if (!is_header) sink_(cells_);
  }

  const RowSink& sink_;
  csv_parser parser_{};
  std::vector<std::string> names_;
  std::string fields_;
  std::vector<size_t> field_ends_;
  std::vector<Cell> cells_;
  std::exception_ptr failure_;
};

void for_each_line(
    const std::filesystem::path& file, const std::function<void(std::string_view)>& read,
    const std::function<void()>& finish = [] {}) {
  std::ifstream input(file, std::ios::binary);
  if (!input || !is_regular_file(file)) {
    throw Error(ErrorCode::kInvalidInput, "{} is not a file that can be read", file.string());
  }
  uint64_t number = 0;
  try {
    for (std::string line; std::getline(input, line);) {
      if (++number == 1 && line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
      read(line += '\n');
    }
    if (input.bad()) throw Error(ErrorCode::kInvalidInput, "the next line cannot be read");
    finish();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInvalidInput) throw;
    throw Error(error.code(), "{}, line {}: {}", file.string(), number, error.what());
  }
}

}  // namespace

void read_rows(const std::filesystem::path& file, const RowSink& sink) {
  const std::string ending = absl::AsciiStrToLower(file.extension().string());
  if (ending == ".csv" || ending == ".tsv") {
    CsvReader reader(ending == ".csv" ? ',' : '\t', sink);
    for_each_line(
        file, [&](std::string_view line) { reader.read(line); }, [&] { reader.finish(); });
  } else if (ending == ".jsonl" || ending == ".ndjson" || ending == ".json") {
    JsonRowReader reader;
    for_each_line(file, [&](std::string_view line) { reader.read(line, sink); });
  } else {
    throw Error(ErrorCode::kInvalidInput,
                "cannot tell the format of {}; its name must end in .csv, .tsv or .jsonl",
                file.string());
  }
}

}  // namespace chunkwise
