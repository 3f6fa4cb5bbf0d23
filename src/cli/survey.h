// A first look at all the rows of a load: each column's type, and a sample. A column gets a type
// only if every value keeps its meaning under it, so "007" stays text.
#pragma once

#include <map>

#include "io/random.h"
#include "server/api/cells.h"

namespace chunkwise {

class Survey {
 public:
  // Throws kInvalidInput.
  void add(Row row);

  // `types` has those that the user chose. Throws kInvalidInput if no type fits another column.
  std::vector<Column> columns(const std::map<std::string, std::string>& types) const;
  // The key columns of rows drawn evenly from all, leaving out any that do not fit.
  RecordBatch sample_keys(const Schema& schema) const;
  uint64_t rows() const { return rows_; }

 private:
  struct Guess {
    std::string name;
    std::vector<ColumnType> possible;  // The best first.
    uint64_t values = 0;
    uint64_t empty_fields = 0;  // None, or in a column of text the empty string.
  };

  struct OwnedCell {
    std::string column;
    Cell::Kind kind;
    std::string text;
  };

  Guess& guess_for(std::string_view name, size_t place_in_row);
  void sample(Row row);

  uint64_t rows_ = 0;
  std::vector<Guess> guesses_;
  std::vector<std::vector<OwnedCell>> sample_;
  Random random_{1};
  Bytes scratch_;
};

}  // namespace chunkwise
