// The functions of itertools that jobs use on their own small containers.
#include <numeric>

#include "machine/builtins.h"
#include "machine/iterate.h"

namespace chunkwise::codegen {
namespace {

// CPython too reads all of the input at once.
Cell combinations(const Call& call) {
  if (!call.takes(2) || call[1].tag != Tag::kInt || call[1].word < 0) return kDeclined;
  Heap& heap = call.machine.heap();
  const std::span<const Cell> pool = items_of(call.machine, call[0]);
  const auto length = static_cast<size_t>(call[1].word);
  const Cell all = heap.sequence(Tag::kTuple);
  if (length > pool.size()) return iterate(call.machine, all);
  std::vector<size_t> chosen(length);
  std::iota(chosen.begin(), chosen.end(), 0);
  for (;;) {
    const Cell tuple = heap.sequence(Tag::kTuple);
    for (const size_t place : chosen)
      heap.append(sequence_of(tuple), pool[place]);
    heap.append(sequence_of(all), tuple);
    size_t movable = length;
    while (movable > 0 && chosen[movable - 1] == pool.size() - length + movable - 1)
      --movable;
    if (movable == 0) return iterate(call.machine, all);
    const auto first = chosen.begin() + static_cast<ptrdiff_t>(movable - 1);
    std::iota(first, chosen.end(), *first + 1);
  }
}

Cell pairwise(const Call& call) {
  return call.takes(1) ? make_pairwise(call.machine, call[0]) : kDeclined;
}

Cell slice(const Call& call) {
  const auto is_bound = [](Cell cell) {
    return cell.tag == Tag::kNone || (cell.tag == Tag::kInt && cell.word >= 0);
  };
  if (!call.takes(2, 3) || !is_bound(call[1]) || !is_bound(call.arguments.back())) return kDeclined;
  const Cell stop = call.arguments.back();
  const int64_t start = call.size() == 3 && call[1].tag == Tag::kInt ? call[1].word : 0;
  return make_islice(call.machine, call[0], start, stop.tag == Tag::kInt ? stop.word : INT64_MAX);
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "itertools.combinations", combinations},
    {Op::kCallLibrary, "itertools.pairwise", pairwise},
    {Op::kCallLibrary, "itertools.islice", slice},
};

}  // namespace

std::span<const BuiltinEntry> itertools_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
