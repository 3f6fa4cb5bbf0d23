// The table's records one by one, for code that runs in the driver.
#pragma once

#include <memory>

#include "base/round.h"
#include "cpython/records.h"
#include "pass/picks.h"

namespace chunkwise {

// The class of `table`'s records, whose other columns are fetched through it when they are read.
RecordClass make_record_class(TableLink& table, std::vector<ColumnIndex> eager);

// The eager columns and the key's, in order.
std::vector<ColumnIndex> columns_to_read(const RecordClass& records);

class TableReader {
 public:
  // With `picks`, which have the columns_to_read, it gives only those of the records in `keys`.
  TableReader(TableLink& table, const RecordClass& records, KeySet keys, Picks* picks = nullptr);
  ~TableReader();

  // Null at the end. Pages start small and grow. Throws the link's errors.
  py::object next();

  // The keys after the last record returned. Throws the link's errors.
  KeySet remaining() const;
  // Gives the key of that record, even once this is gone. There must be one.
  std::function<Key()> last_key() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace chunkwise
