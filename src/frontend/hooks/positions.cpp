#include "frontend/hooks/positions.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "base/probe.h"
#include "cpython/convert.h"
#include "cpython/records.h"
#include "cpython/scalars.h"
#include "frontend/hooks/models.h"
#include "frontend/memory_alarm.h"

namespace chunkwise {
namespace {

// Passes over all the items, before a table gets its fences or is built.
constexpr int kMostWholePasses = 8;
// In multiples of the longest built list: a table up to this long is built rather than fenced.
constexpr Py_ssize_t kShortTable = 8;
constexpr Py_ssize_t kWindowsInLongestList = 20;
// Kept for slices whatever the memory: one may span two.
constexpr Py_ssize_t kWindowsOfSlice = 2;
// A short second table is built once it has had a loop for each of its records, and at least this
// many: inside a loop over another source, or else.
constexpr uint64_t kFewestInnerLoops = 32;
constexpr uint64_t kFewestLoops = 1000;
// Once the job has used this share of its memory, a new window replaces an old one. A second table
// is there to be looked into, so it gets more.
constexpr double kMemoryForOwnTable = 0.5;
constexpr double kMemoryForSecondTable = 0.85;
// Past this share, a sweep by slices leaves no more windows behind.
constexpr double kMemoryForSweptSlices = 0.5;

Py_ssize_t longest() {
  return static_cast<Py_ssize_t>(JobTable::longest_built_list);
}

Py_ssize_t window_width() {
  return longest() / kWindowsInLongestList + 1;
}

Key key_of(py::handle record, const Schema& schema) {
  std::vector<Value> fields(schema.columns.size());
  for (const ColumnIndex column : schema.key) {
    fields[column] = scalar_to_value(record.attr(schema.columns[column].name.c_str()));
  }
  return key_of_record(schema, Value::of_items(Kind::kRecord, std::move(fields)));
}

// For Table::iterate.
struct Between {
  KeyInterval keys;
  std::optional<SecondReader> second;  // None for the job's own table.
  std::string ban = kStretches;        // Under which a list would have been built instead.

  const Schema& schema() const { return second ? *second->schema : current_run().schema; }

  py::object operator()(std::function<void()> check = {}) const {
    std::unique_ptr<RecordStream> stream = second ? second->open() : current_run().open();
    dynamic_cast<KeyedStream&>(*stream).keep_to(keys);
    const py::object records = iterator_over(std::move(stream));
    NativeType<TableIterator>::of(records.ptr()).check = std::move(check);
    return second ? second->generator(records) : records;
  }
};

// Stands for a list of those records. `length` is null if it is not known.
py::object table_between(Between extent, py::object length = {}) {
  return NativeType<Table>::make({.iterate = std::move(extent), .length = std::move(length)});
}

Between extent_of(py::handle sequence) {
  const auto& iterate = NativeType<Table>::of(sequence.ptr()).iterate;
  if (!iterate) return {};
  const auto* const between = iterate.target<Between>();
  CW_CHECK(between != nullptr);
  return *between;
}

// The items around one that was indexed.
struct Window {
  py::object items;
  Py_ssize_t reads = 0;
  // Empty unless it was spent once and wanted again. Then only an item's first read counts.
  std::vector<bool> was_read;
  bool stays = false;  // Then none does: a second table is there to be indexed again and again.

  bool counts_read_of(Py_ssize_t offset) {
    if (stays) return false;
    if (was_read.empty()) return true;
    if (was_read[offset]) return false;
    was_read[offset] = true;
    return true;
  }
};

struct Indexed {
  py::object table;                      // So that no other gets its address.
  std::map<Py_ssize_t, Window> windows;  // By their first positions.
  std::vector<Py_ssize_t> spent;         // Those with a read for each item, which repays a pass.
  std::set<Py_ssize_t> ever_spent;
  Py_ssize_t last_read = 0;
  int passes = 0;           // For indexes.
  int slices = 0;           // Those that were fetched without a window.
  std::vector<Key> fences;  // Of evenly spaced records, so that a pass reads only between two.

  // Scattered indexes keep their windows while memory lasts, and a sweep leaves none behind.
  void make_room(Py_ssize_t fewest) {
    std::erase_if(spent, [&](Py_ssize_t start) {
      if (start != last_read) windows.erase(start);
      return start != last_read;
    });
    if (std::ssize(windows) >= fewest &&
        has_used_memory(is_of_jobs_table(table) ? kMemoryForOwnTable : kMemoryForSecondTable)) {
      const auto first = windows.begin();
      const auto last = std::prev(windows.end());
      windows.erase(last_read - first->first > last->first - last_read ? first : last);
    }
  }
};

// For one run of a job.
std::map<PyObject*, Indexed>& indexed_tables() {
  static auto& by_table = *new std::map<PyObject*, Indexed>;
  return by_table;
}

Indexed& indexed_table(py::handle sequence) {
  Indexed& indexed = indexed_tables()[sequence.ptr()];
  indexed.table = py::reinterpret_borrow<py::object>(sequence);
  return indexed;
}

enum class Subscript : uint8_t { kIndex, kSlice };

// Null if all the items are better built, which is never for a slice.
py::object fetch_window(Indexed& indexed, Py_ssize_t start, Py_ssize_t size, Subscript subscript) {
  const py::object gather = Models::get().helper("gather_every");
  const Py_ssize_t width = window_width();
  const bool is_index = subscript == Subscript::kIndex;
  if (is_index && ++indexed.passes <= kMostWholePasses) {
    indexed.windows.clear();
    return gather(indexed.table, start, start + width, 1);
  }
  if (is_index && size <= kShortTable * longest()) return {};
  indexed.make_room(is_index ? kWindowsInLongestList : kWindowsOfSlice);
  Between part = extent_of(indexed.table);
  std::vector<Key>& fences = indexed.fences;
  const Py_ssize_t stride = (size / longest() / width + 1) * width;
  for (const py::handle record :
       fences.empty() ? gather(indexed.table, 0, size, stride) : py::list()) {
    fences.push_back(key_of(record, part.schema()));
  }
  part.keys.begin = fences[start / stride];
  if (start / stride + 1 < std::ssize(fences)) part.keys.end = fences[start / stride + 1];
  return gather(table_between(part), start % stride, start % stride + width, 1);
}

py::object item_at(Indexed& indexed, Py_ssize_t position, Py_ssize_t size, Subscript subscript) {
  const Py_ssize_t width = window_width();
  const Py_ssize_t start = position / width * width;
  if (!indexed.windows.contains(start)) {
    py::object items = fetch_window(indexed, start, size, subscript);
    if (!items) return {};
    Window& fetched = indexed.windows[start];
    fetched.items = std::move(items);
    if (indexed.ever_spent.contains(start)) {
      fetched.was_read.resize(width);
      fetched.stays = !is_of_jobs_table(indexed.table) &&
                      (subscript == Subscript::kIndex || !has_used_memory(kMemoryForSweptSlices));
    }
  }
  Window& window = indexed.windows[start];
  indexed.last_read = start;
  if (window.counts_read_of(position - start) && ++window.reads == width) {
    indexed.spent.push_back(start);
    indexed.ever_spent.insert(start);
  }
  return window.items[py::int_(position - start)];
}

py::object positions_in(py::handle sequence, py::handle slice) {
  return library_object("builtins.range")(py::len(sequence))[slice];
}

// The first few slices take only their own records.
py::object slice_of(py::handle sequence, const py::object& positions, Py_ssize_t size) {
  const auto at = [&](int index) { return positions[py::int_(index)].cast<Py_ssize_t>(); };
  const py::object items_in = Models::get().helper("items_in");
  if (py::len(positions) == 0 || std::abs(at(-1) - at(0)) >= window_width())
    return items_in(sequence, positions);
  Indexed& indexed = indexed_table(sequence);
  if (indexed.slices < kMostWholePasses) {
    ++indexed.slices;
    return items_in(sequence, positions);
  }
  py::list items;
  for (const py::handle position : positions) {
    items.append(item_at(indexed, position.cast<Py_ssize_t>(), size, Subscript::kSlice));
  }
  return items;
}

// Null unless it is long, and of neighbouring records.
py::object stretch_of(py::handle sequence, const py::object& positions) {
  if (!py::int_(1).equal(py::object(positions.attr("step"))) ||
      std::cmp_less_equal(py::len(positions), longest()) ||
      current_run().banned.contains(kStretches)) {
    return {};
  }
  CW_PROBE("frontend.table_stretches");
  py::list ends(py::make_tuple(positions.attr("start")));
  if (positions.attr("stop").cast<size_t>() < py::len(sequence))
    ends.append(positions.attr("stop"));
  const py::list records = Models::get().helper("items_at")(sequence, ends);
  Between part = extent_of(sequence);
  part.ban = kStretches;
  part.keys.begin = key_of(records[0], part.schema());
  if (records.size() > 1) part.keys.end = key_of(records[1], part.schema());
  return table_between(part, py::int_(py::len(positions)));
}

// Whether no code of the job's runs to make ints of its parts.
bool is_plain_slice(py::handle slice) {
  return std::ranges::all_of(std::array{"start", "stop", "step"}, [&](const char* part) {
    return slice.attr(part).is_none() || PyLong_Check(slice.attr(part).ptr());
  });
}

}  // namespace

py::object second_table(SecondReader reader) {
  const auto ban = reader.generator.attr("__name__").cast<std::string>();
  py::object table = table_between({.second = std::move(reader), .ban = ban});
  if (current_run().banned.contains(ban)) Table::as_list(table);
  return table;
}

bool is_table_view(py::handle object) {
  return NativeType<Table>::is(object.ptr()) && NativeType<Table>::of(object.ptr()).iterate;
}

bool is_of_jobs_table(py::handle table) {
  return !extent_of(table).second;
}

py::object iterate_view(py::handle view) {
  const Between extent = extent_of(view);
  return extent(check_of_source(view, extent.ban));
}

void count_loop_over(py::handle view) {
  Table& table = NativeType<Table>::of(view.ptr());
  if (table.items || splitter_is_looking || is_of_jobs_table(view)) return;
  // Measuring and building it are loops too, which find nothing to do.
  if (++table.loops == kFewestInnerLoops) {
    const uint64_t fewest = current_run().streams.empty() ? kFewestLoops : kFewestInnerLoops;
    const uint64_t size = py::len(view);
    if (size <= JobTable::longest_built_list) table.loops_to_build = std::max(size, fewest);
  }
  if (table.loops_to_build != 0 && table.loops >= table.loops_to_build) {
    table.loops_to_build = 0;
    Table::as_list(view);
  }
}

py::object copy_as_view(py::handle source) {
  count_loop_over(source);
  const Table& table = NativeType<Table>::of(source.ptr());
  // A list that has been built may yet be changed.
  if ((table.iterate && table.items) || current_run().banned.contains(kStretches)) return {};
  Between all = extent_of(source);
  all.ban = kStretches;
  return table_between(all, table.length);
}

void forget_positions_in(py::handle table) {
  const auto found = indexed_tables().find(table.ptr());
  if (found != indexed_tables().end()) found->second.windows.clear();
}

void forget_positions() {
  indexed_tables().clear();
}

py::object subscript_by_position(py::handle table, py::handle index) {
  const bool is_slice = PySlice_Check(index.ptr());
  if (is_slice ? !is_plain_slice(index) : !PyLong_Check(index.ptr())) return {};
  const auto size = static_cast<Py_ssize_t>(py::len(table));
  if (size <= longest()) return {};
  if (is_slice) return slice_of(table, positions_in(table, index), size);
  const Py_ssize_t position = PyNumber_AsSsize_t(index.ptr(), nullptr);
  if (position < -size || position >= size) return py::object(py::list())[index];
  return item_at(indexed_table(table), position < 0 ? position + size : position, size,
                 Subscript::kIndex);
}

PyObject* hook_stretch(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  CW_CHECK(count == 2);
  const py::handle sequence = arguments[0];
  const py::handle slice = arguments[1];
  if (!NativeType<Table>::is(sequence.ptr())) return PyObject_GetItem(sequence.ptr(), slice.ptr());
  return for_python([&]() -> py::object {
    const py::object stop = slice.attr("stop");
    const bool is_glimpse = slice.attr("start").is_none() && PyLong_CheckExact(stop.ptr()) &&
                            stop >= py::int_(0) && stop <= py::int_(longest());
    if (!is_glimpse && is_plain_slice(slice) && draws_on_table(sequence)) {
      if (py::object stretch = stretch_of(sequence, positions_in(sequence, slice))) return stretch;
    }
    return sequence[slice];
  });
}

}  // namespace chunkwise
