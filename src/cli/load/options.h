// What a user can say about a load. Plain values.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace chunkwise {

struct LoadOptions {
  std::string table;
  std::string table_id;  // If it is given, no other table of that name will do, and none is made.
  std::vector<std::filesystem::path> files;
  std::vector<std::string> key;
  std::vector<std::string> types;  // COLUMN=TYPE.
  std::vector<std::string> ignored;
  std::map<std::string, std::string> renamed;  // By heading, as the files spell it.
  std::string line_column;                     // A new column for each record's line.
  bool is_listed = false;  // The one file has the paths, which are too many for a command line.
  bool dry_run = false;
  bool is_update = false;  // It sets only the files' columns, of records that exist.
  // Of records with one key: "last" or "refuse". If it is empty, a load refuses.
  std::string repeats;

  // Each of these is worked out from the file, or asked for, if it is empty.
  std::vector<std::string> columns;  // For files without a header.
  uint64_t header_line = 0;
  std::string delimiter;
  std::string quotes;   // "standard" or "none".
  std::string escapes;  // "none", "quoted" or "all".
  std::string encoding;
  std::string decimal_mark;             // "point" or "comma".
  std::string dates;                    // "dmy" or "mdy".
  std::string totals;                   // "skip" or "load".
  std::set<uint64_t> totals_lines;      // Rows to leave out, whatever they hold.
  std::set<std::string> second_header;  // Of "skip", "skip-titles" and "load".
};

}  // namespace chunkwise
