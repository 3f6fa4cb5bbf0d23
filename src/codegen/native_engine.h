// Compiled piece programs, loaded into a worker. Not thread-safe.
#pragma once

#include <memory>
#include <string_view>

#include "base/costs.h"
#include "program/program.h"
#include "runtime/engine.h"

namespace chunkwise {

class NativeCode {
 public:
  // `object` is what compile() made of `program`, which must outlive this.
  NativeCode(const Program& program, std::string_view object);
  ~NativeCode();

  // Null if the inputs do not fit the types that the code was compiled for. The engine must not
  // outlive this, `inputs` or `library`. It is reused for all of a round's pieces in this worker.
  std::unique_ptr<Engine> make_engine(const EngineInputs& inputs, Library& library) const;

  // Adds what one of those engines has spent, by line, since the last time.
  static void add_costs(Engine& engine, Costs& costs);

  // Runs a body that reads no record, and returns the carry. Any variable may come encoded. None if
  // it cannot finish exactly, or in about `room` bytes: garbage is collected only between records.
  std::optional<std::vector<Value>> run_once(const EngineInputs& inputs, Library& library,
                                             uint64_t room) const;

 private:
  struct Loaded;
  std::unique_ptr<Loaded> loaded_;
};

}  // namespace chunkwise
