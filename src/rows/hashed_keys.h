// Rows whose leading key is hashed, with the hash in that key's place. They sort and are dealt as
// ints are, which gives the order of their true keys unless two texts share a hash. Pure.
#pragma once

#include "base/key.h"
#include "base/leading_hash.h"

namespace chunkwise::rows {

struct HashedKeys {
  HashedKeys(const Schema& own_schema, const ColumnBatch& own) : hashes(own.size), rows{own.size} {
    for (const ColumnIndex index : own_schema.key) {
      schema.key.push_back(schema.columns.size());
      schema.columns.push_back({.type = own_schema.columns[index].type});
      rows.columns.push_back(own.columns[index]);
    }
    find_leading_hashes(schema.columns[0].type, rows.columns[0], hashes);
    schema.key[0] = schema.columns.size();
    schema.columns.emplace_back();
    rows.columns.push_back({.values = hashes.data()});
  }
  HashedKeys(const HashedKeys&) = delete;

  // Puts the true leading key back after the hash, for rows that may have such texts.
  void break_ties() { schema.key.insert(schema.key.begin() + 1, 0); }

  std::vector<int64_t> hashes;
  Schema schema;
  ColumnBatch rows;
};

}  // namespace chunkwise::rows
