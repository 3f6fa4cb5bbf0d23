// The strs of a container that never changes, for looking texts up without interning them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string_view>
#include <vector>

#include "base/column_batch.h"
#include "machine/cell.h"

namespace chunkwise::codegen {

class Machine;

class TextSet {
 public:
  TextSet() = default;
  // The container must last as long as this does.
  TextSet(const Machine& machine, Cell container);

  // The text is padded, as an atom's is.
  bool has(std::string_view text) const;
  // Sets the byte of each entry that is a member, and says whether any is. The others stay.
  bool mark_members(const ColumnView& dictionary, uint8_t* marks) const;

  // Compiled code reads these two.
  uint64_t is_whole = 0;  // No other member could equal a str.
  uint64_t has_none = 0;

 private:
  bool may_have(uint64_t ending) const;

  // It can prefetch. It is made with room for all, since it must never grow (base/hash_tables.h).
  absl::flat_hash_set<std::string_view> texts_;
  // A bit for a hash of each text's length and last bytes. It rules out nearly all other texts.
  std::vector<uint64_t> endings_ = {0};
  int shift_ = 63;
};

// The codes of the entries that are this text, in order.
void find_entries(const ColumnView& dictionary, std::string_view text,
                  std::vector<uint32_t>& codes);

}  // namespace chunkwise::codegen
