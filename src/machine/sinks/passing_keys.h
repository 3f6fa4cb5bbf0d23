// A sink whose keys include the leading key never meets a group again once that key has passed. Its
// index forgets such groups, and so stays in the processor's cache however many there are.
#pragma once

#include <deque>
#include <vector>

#include "machine/sinks/key_index.h"

namespace chunkwise::codegen {

class PassingKeys {
 public:
  PassingKeys(const Program& program, const Manifest& manifest);

  // For a new stretch of records.
  void clear();
  // All rows of `batch` before `end` have been run.
  void advance(const ColumnBatch& batch, size_t end, const Frame& frame,
               std::deque<KeyIndex>& indexes);

 private:
  struct Watched {
    size_t index = 0;
    SinkIndex sink = 0;
    uint32_t groups = 0;  // When it last advanced.
  };

  const Schema& schema_;
  std::vector<Watched> watched_;
  Bytes last_key_;
};

}  // namespace chunkwise::codegen
