// A large result on its way from a driver, a part at a time. Plain values.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/record_batch.h"
#include "base/scratch.h"

namespace chunkwise {

// What is done if the table exists.
enum class SaveMode : uint8_t { kRefuse, kReplace, kAppend, kUpdate };

// Makes a job's result a table, with a record for each entry.
struct SaveAs {
  std::string table;
  std::vector<std::string> columns;  // In place of the usual names, if there are any.
  std::vector<std::string> key;      // Likewise.
  SaveMode mode = SaveMode::kRefuse;
  std::optional<Schema> existing;  // The node sets it, if the records go into a table that exists.

  CW_FIELDS(table, columns, key, mode, existing)
};

// The type of every column of a table that an empty result made. The next result replaces such a
// table, with columns of its own.
inline constexpr ColumnType kPlaceholderType = ColumnType::kBool;

// The error for a result that makes no table. `why` is a clause.
Error cannot_save(const SaveAs& save_as, std::string_view why);
std::string keys_repeat(uint64_t repeats, uint64_t entries, const Schema& schema,
                        std::string_view how = "");

// A scratch table that the nodes are to save. It is in the order of the table's key, and has one
// more column at its end.
struct SavedRows {
  ScratchId table;
  std::vector<ColumnIndex> places;      // Of its other columns, in the table.
  std::optional<ColumnIndex> numbered;  // The table's key, if that counts the rows from zero.

  CW_FIELDS(table, places, numbered)
};

using RecordsDigest = std::array<uint64_t, 4>;

// A job's value is the bytes of its parts, and then those of its outcome.
struct ResultPart {
  bool first = false;    // Any parts before it are void: the job has started again.
  uint64_t entries = 0;  // Through this part.
  uint64_t total_entries = 0;
  Bytes bytes;
  // In place of bytes, for a result that is being saved.
  Schema schema;
  RecordBatch records;
  std::optional<SavedRows> rows;  // Or all of its records at once.
  RecordsDigest digest{};         // Of either. The node fills it in.
  // In place of all else: the size of a long outcome, which is sent once this has been taken.
  uint64_t outcome_bytes = 0;

  CW_FIELDS(first, entries, total_entries, bytes, schema, records, rows, outcome_bytes)
};

using SendPart = std::function<void(const ResultPart&)>;

}  // namespace chunkwise
