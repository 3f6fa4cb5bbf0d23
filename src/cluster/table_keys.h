// Keys of several tables: what a node or a cell wants to hear about. A value type.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/key.h"

namespace chunkwise {

class TableKeys {
 public:
  using Intervals = std::map<TableId, std::vector<KeyInterval>>;

  TableKeys() = default;
  explicit TableKeys(Intervals intervals);

  bool empty() const { return tables_.empty(); }
  const std::map<TableId, KeySet>& tables() const { return tables_; }
  const KeySet& of(TableId table) const;
  // The interval that contains `keys`, if one does.
  const KeyInterval* around(TableId table, const KeyInterval& keys) const;
  bool contains(TableId table, const KeyInterval& keys) const { return around(table, keys); }
  bool contains(const TableKeys& other) const;
  bool overlaps(const std::map<TableId, KeyInterval>& bounds) const;
  TableKeys unite(const TableKeys& other) const;

  bool operator==(const TableKeys&) const = default;
  CW_FIELDS(tables_)

 private:
  std::map<TableId, KeySet> tables_;
};

}  // namespace chunkwise
