// Runs pieces in a worker process, keeping programs and their machine code loaded between them.
#pragma once

#include <memory>
#include <string_view>

#include "base/record_source.h"
#include "base/round.h"
#include "runtime/shelf.h"

namespace chunkwise {

class PieceWorker {
 public:
  PieceWorker();  // start_python() must have been called.
  ~PieceWorker();

  // `object` is the program's machine code, or empty if it has none. Throws what `source` throws,
  // and kOutOfMemory when memory runs out. The name in `keeping` need only stand for the records.
  // If there is a `broadcast`, it has the arguments, and those in `code` only stand for them.
  PartialResult run(const PieceCode& code, std::string_view object, const Piece& piece,
                    RecordSource& source, RunWriter* writer = nullptr, Keeping keeping = {},
                    std::string_view broadcast = {});
  // Does now what `run` would before its first record.
  void load(const PieceCode& code, std::string_view object, std::string_view broadcast);

 private:
  class Cache;

  auto with_program(const PieceCode& code, std::string_view object, std::string_view broadcast,
                    auto use);

  std::unique_ptr<Cache> cache_;
};

}  // namespace chunkwise
