#include "pass/replay.h"

#include "cpython/objects.h"
#include "pass/addends.h"

namespace chunkwise {

void replay(const Program& program, std::span<const CallTable> calls, Interpreter& interpreter,
            Definitions& definitions) {
  const CollectorPaused paused;
  std::vector<Addends> addends;
  for (size_t sink = 0; sink < calls.size(); ++sink) {
    addends.emplace_back(program.sinks[sink], calls[sink], definitions);
  }
  std::vector<size_t> rows(calls.size());
  size_t sink = 0;
  interpreter.set_add_all([&](py::handle start, py::handle /*placeholder*/) {
    return addends[sink].add(start, rows[sink]);
  });

  const auto next_tick = [&](size_t i) {
    return rows[i] < calls[i].size() ? calls[i].ticks[rows[i]] : UINT64_MAX;
  };
  std::vector<py::object> arguments;
  while (!calls.empty()) {
    for (size_t i = 0; i < calls.size(); ++i) {
      if (next_tick(i) < next_tick(sink)) sink = i;
    }
    if (rows[sink] == calls[sink].size()) break;
    arguments.clear();
    for (const auto* columns : {&calls[sink].keys, &calls[sink].operands}) {
      for (const ValueColumn& column : *columns) {
        arguments.push_back(to_python(column.at(rows[sink]), definitions));
      }
    }
    interpreter.call(program.sinks[sink].handler, arguments);
    ++rows[sink];
  }
  interpreter.set_add_all({});
}

uint64_t replay_work(std::span<const CallTable> calls) {
  constexpr size_t kFloatsPerCall = 16;
  uint64_t work = 0;
  for (const CallTable& table : calls) {
    const size_t addends = table.addend_rows.size();
    work += table.size() + (table.addends.floats() != nullptr ? addends / kFloatsPerCall : addends);
  }
  return work;
}

}  // namespace chunkwise
