// Sorting, min and max, heapq and bisect. Ties, and a heap's layout, come out as in CPython.
#include <algorithm>
#include <cmath>

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/operations/numbers.h"
#include "machine/operations/sort_words.h"
#include "machine/order.h"
#include "machine/set_layout.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

bool is_exact_float(Cell cell) {
  return cell.tag == Tag::kFloat ||
         (cell.tag == Tag::kInt && cell.word > -kExactInFloat && cell.word < kExactInFloat);
}

[[gnu::always_inline]] inline bool less(const Machine& machine, Cell left, Cell right) {
  if (const auto plain = plain_order(left, right); plain != std::partial_ordering::unordered)
    return plain < 0;
  if (!is_exact_float(left) || !is_exact_float(right))
    return holds(machine, left, Relation::kLess, right);
  return to_float(left) < to_float(right);
}

// For algorithms that do not make CPython's very comparisons: they agree only on a total order.
[[gnu::noinline]] bool surely_less_in_general(const Machine& machine, Cell left, Cell right) {
  try {
    const std::partial_ordering ordering = order(machine, left, right);
    if (ordering != std::partial_ordering::unordered) return ordering < 0;
  } catch (const Raised&) {  // NOLINT(bugprone-empty-catch): CPython might not have met this pair.
  }
  give_up();
}

// Keys are mostly scalars, or tuples that differ in their first item.
[[gnu::always_inline]] inline bool surely_less(const Machine& machine, Cell left, Cell right) {
  const bool are_tuples = left.tag == Tag::kTuple && right.tag == Tag::kTuple &&
                          sequence_of(left).size > 0 && sequence_of(right).size > 0;
  const std::partial_ordering plain = plain_order(are_tuples ? sequence_of(left).items[0] : left,
                                                  are_tuples ? sequence_of(right).items[0] : right);
  if (plain == std::partial_ordering::unordered || (are_tuples && plain == 0))
    return surely_less_in_general(machine, left, right);
  return plain < 0;
}

std::span<const Cell> keys_for(const Call& call, std::span<const Cell> items) {
  const Cell keys = call.keyword(kKeysKeyword);
  if (!keys.bound()) return items;
  if (sequence_of(keys).size != std::ssize(items)) give_up();
  return sequence_of(keys).cells();
}

// Instances of one ordered dataclass sort as the tuples of their fields do.
std::span<const Cell> with_fields_as_tuples(Machine& machine, std::span<const Cell> keys) {
  const auto is_like_first = [&](Cell key) {
    return key.tag == Tag::kObject && object_of(key).number == object_of(keys[0]).number;
  };
  if (keys.empty() || !std::ranges::all_of(keys, is_like_first) ||
      machine.class_of(keys[0]).kind != ClassKind::kDataclass || !machine.class_of(keys[0]).order)
    return keys;
  const std::span<Cell> tuples = sequence_of(machine.heap().sequence(Tag::kTuple, keys)).cells();
  for (Cell& key : tuples)
    key = machine.heap().sequence(Tag::kTuple, compared_fields(machine, key));
  return tuples;
}

constexpr size_t kMostToInsert = 6;

void sort_by_inserting(const Machine& machine, std::span<const Cell> given_keys,
                       std::span<Cell> items, bool descending) {
  std::array<Cell, kMostToInsert> keys;
  for (size_t i = 0; i < items.size(); ++i) {
    Cell key;
    Cell item;
    copy_cell(given_keys[i], key);
    copy_cell(items[i], item);
    size_t place = i;
    for (; place > 0 && (descending ? surely_less(machine, keys[place - 1], key)
                                    : surely_less(machine, key, keys[place - 1]));
         --place) {
      copy_cell(keys[place - 1], keys[place]);
      copy_cell(items[place - 1], items[place]);
    }
    keys[place] = key;
    items[place] = item;
  }
}

void sort_in_place(const Call& call, std::span<Cell> items, bool descending) {
  const std::span<const Cell> keys = with_fields_as_tuples(call.machine, keys_for(call, items));
  if (items.size() <= kMostToInsert)
    return sort_by_inserting(call.machine, keys, items, descending);
  SortWords words(keys, descending);
  const std::span<uint32_t> places = words.order();
  const auto precedes = [&](uint32_t a, uint32_t b) {
    if (a == b) return false;
    const bool swap = a > b;  // Of two equal items, the earlier goes first.
    const Cell early = keys[swap ? b : a];
    const Cell late = keys[swap ? a : b];
    return swap == (descending ? surely_less(call.machine, early, late)
                               : surely_less(call.machine, late, early));
  };
  for (auto first = places.begin(); !words.is_whole() && first != places.end();) {
    const auto last = std::find_if(first + 1, places.end(),
                                   [&](uint32_t other) { return !words.are_same(*first, other); });
    std::sort(first, last, precedes);
    first = last;
  }
  const absl::FixedArray<Cell, SortWords::kFew> unsorted(items.begin(), items.end());
  for (size_t i = 0; i < items.size(); ++i)
    items[i] = unsorted[places[i]];
}

bool has_sort_arguments(const Call& call) {
  return call.size() == 1 && call.only_keywords({"reverse", kKeysKeyword}) &&
         is(call.keyword("reverse"), kIntegers | Tag::kUnbound);
}

Cell sorted(const Call& call) {
  if (!has_sort_arguments(call)) return kDeclined;
  const Cell list =
      call.machine.heap().sequence(Tag::kList, items_of(call.machine, call[0], SetOrder::kIgnored));
  sort_in_place(call, sequence_of(list).cells(), call.keyword("reverse").word != 0);
  return list;
}

Cell sort(const Call& call) {
  if (!has_sort_arguments(call) || call[0].tag != Tag::kList) return kDeclined;
  sort_in_place(call, sequence_of(call[0]).cells(), call.keyword("reverse").word != 0);
  return Cell::none();
}

Cell best_few(const Call& call) {
  if (call.size() != 2 || call[0].tag != Tag::kInt || !call.only_keywords({kKeysKeyword})) {
    return kDeclined;
  }
  if (call[0].word <= 0 && call[1].tag == Tag::kIterator) give_up();  // CPython leaves it unread.
  const Cell list =
      call.machine.heap().sequence(Tag::kList, items_of(call.machine, call[1], SetOrder::kIgnored));
  Sequence& sequence = sequence_of(list);
  sort_in_place(call, sequence.cells(), call.operation.name == Operation::kHeapqNlargest);
  sequence.size = std::clamp<int64_t>(call[0].word, 0, sequence.size);
  return list;
}

Cell min_or_max(const Call& call) {
  if (call.size() == 0 || !call.only_keywords({"default", kKeysKeyword})) return kDeclined;
  const Cell otherwise = call.keyword("default");
  if (call.size() > 1 && otherwise.bound()) return kDeclined;
  // A set's order decides which members meet. It is known wherever some cannot be compared.
  const SetOrder set_order = is(call[0], kSets) && has_known_order(call.machine, call[0])
                                 ? SetOrder::kMatters
                                 : SetOrder::kIgnored;
  const auto items = call.size() == 1 ? items_of(call.machine, call[0], set_order)
                                      : call.arguments.first(call.size());
  if (items.empty()) return otherwise.bound() ? otherwise : Cell::failed(Failure::kValueError);
  const std::span<const Cell> keys = keys_for(call, items);
  const bool is_set = call.size() == 1 && is(call[0], kSets);
  const bool greatest = call.operation.name == Operation::kMax;
  size_t best = 0;
  for (size_t i = 1; i < keys.size(); ++i) {
    const Cell left = keys[greatest ? best : i];
    const Cell right = keys[greatest ? i : best];
    const bool wins =
        is_set ? surely_less(call.machine, left, right) : less(call.machine, left, right);
    best = wins ? i : best;
  }
  return items[best];
}

// A heap that a failed comparison leaves half changed is not modelled, hence surely_less.
void sift_toward_root(const Machine& machine, Cell* heap, int64_t root, int64_t position) {
  while (position > root) {
    const int64_t parent = (position - 1) / 2;
    if (!surely_less(machine, heap[position], heap[parent])) return;
    std::swap(heap[position], heap[parent]);
    position = parent;
  }
}

// As heapq does: all the way down along the smaller children, then back up.
void sift_from(const Machine& machine, Sequence& heap, int64_t root) {
  int64_t position = root;
  for (int64_t child = 2 * root + 1; child < heap.size; child = 2 * position + 1) {
    if (child + 1 < heap.size && !surely_less(machine, heap.items[child], heap.items[child + 1])) {
      ++child;
    }
    std::swap(heap.items[position], heap.items[child]);
    position = child;
  }
  sift_toward_root(machine, heap.items, root, position);
}

Cell replace_root(const Machine& machine, Sequence& heap, Cell item) {
  const Cell root = std::exchange(heap.items[0], item);
  sift_from(machine, heap, 0);
  return root;
}

Cell heap_push(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kList) return kDeclined;
  Sequence& heap = sequence_of(call[0]);
  call.machine.heap().append(heap, call[1]);
  sift_toward_root(call.machine, heap.items, 0, heap.size - 1);
  return Cell::none();
}

Cell heap_pop(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kList) return kDeclined;
  Sequence& heap = sequence_of(call[0]);
  if (heap.size == 0) return Cell::failed(Failure::kIndexError);
  const Cell last = heap.items[--heap.size];
  return heap.size == 0 ? last : replace_root(call.machine, heap, last);
}

Cell heap_replace(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kList) return kDeclined;
  Sequence& heap = sequence_of(call[0]);
  return heap.size == 0 ? Cell::failed(Failure::kIndexError)
                        : replace_root(call.machine, heap, call[1]);
}

Cell heap_push_pop(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kList) return kDeclined;
  Sequence& heap = sequence_of(call[0]);
  if (heap.size == 0 || !less(call.machine, heap.items[0], call[1])) return call[1];
  return replace_root(call.machine, heap, call[1]);
}

Cell heapify(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kList) return kDeclined;
  Sequence& heap = sequence_of(call[0]);
  for (int64_t root = heap.size / 2 - 1; root >= 0; --root)
    sift_from(call.machine, heap, root);
  return Cell::none();
}

template <bool kLeft>
Cell bisect(const Call& call) {
  if (!call.takes(2, 4) || !is(call[0], kIndexables)) return kDeclined;
  const Sequence& sequence = sequence_of(call[0]);
  for (size_t i = 2; i < call.size(); ++i) {
    if (call[i].tag != Tag::kInt || call[i].word < 0 || call[i].word > sequence.size)
      return kDeclined;
  }
  int64_t low = call.size() > 2 ? call[2].word : 0;
  int64_t high = call.size() > 3 ? call[3].word : sequence.size;
  while (low < high) {
    const int64_t middle = (low + high) >> 1;
    // In a long list every step would wait for memory, so it asks for those two steps ahead.
    for (int64_t odd = 1; high - low > 16 && odd < 8; odd += 2)
      __builtin_prefetch(&sequence.items[low + ((high - low) * odd >> 3)]);
    const bool beyond = kLeft ? less(call.machine, sequence.items[middle], call[1])
                              : !less(call.machine, call[1], sequence.items[middle]);
    low = beyond ? middle + 1 : low;
    high = beyond ? high : middle;
  }
  return Cell::integer(low);
}

template <bool kLeft>
Cell insort(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kList) return kDeclined;
  const int64_t position = bisect<kLeft>(call).word;
  Sequence& list = sequence_of(call[0]);
  call.machine.heap().append(list, call[1]);
  std::shift_right(list.items + position, list.items + list.size, 1);
  list.items[position] = call[1];
  return Cell::none();
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "builtins.sorted", sorted},
    {Op::kCallMethod, "sort", sort},
    {Op::kCallLibrary, "builtins.min", min_or_max},
    {Op::kCallLibrary, "builtins.max", min_or_max},
    {Op::kCallLibrary, "heapq.nlargest", best_few},
    {Op::kCallLibrary, "heapq.nsmallest", best_few},
    {Op::kCallLibrary, "heapq.heappush", heap_push},
    {Op::kCallLibrary, "heapq.heappop", heap_pop},
    {Op::kCallLibrary, "heapq.heapreplace", heap_replace},
    {Op::kCallLibrary, "heapq.heappushpop", heap_push_pop},
    {Op::kCallLibrary, "heapq.heapify", heapify},
    {Op::kCallLibrary, "bisect.bisect_left", bisect<true>},
    {Op::kCallLibrary, "bisect.bisect_right", bisect<false>},
    {Op::kCallLibrary, "bisect.bisect", bisect<false>},
    {Op::kCallLibrary, "bisect.insort_left", insort<true>},
    {Op::kCallLibrary, "bisect.insort_right", insort<false>},
    {Op::kCallLibrary, "bisect.insort", insort<false>},
};

}  // namespace

std::span<const BuiltinEntry> ordering_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
