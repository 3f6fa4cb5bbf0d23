// Runs one piece: drives the engines over its records, and turns what they did into links.
#pragma once

#include "base/record_source.h"
#include "base/round.h"
#include "runtime/kept_addends.h"
#include "runtime/link.h"

namespace chunkwise {

struct Engines {
  Engine* native = nullptr;  // Null if the program did not compile.
  Engine& python;            // Takes what the native one cannot; what it cannot is a stop.
  // Those that packages have given since the last call.
  std::vector<std::string> (*take_warnings)() = [] { return std::vector<std::string>(); };
};

// `writer` may be null if the round has no outputs.
PartialResult run_piece(const Program& program, const RoundArguments& arguments, Engines engines,
                        const Piece& piece, RecordSource& source, RunWriter* writer = nullptr,
                        Keeping keeping = {});

}  // namespace chunkwise
