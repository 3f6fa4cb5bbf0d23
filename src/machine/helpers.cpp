#include "machine/helpers.h"

#include <algorithm>
#include <cmath>
#include <type_traits>
#include <vector>

#include "machine/built.h"
#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/operations/numbers.h"
#include "machine/order.h"
#include "machine/power.h"
#include "machine/session.h"
#include "machine/table.h"
#include "machine/text/bytes.h"
#include "machine/zones.h"
#include "program/forest.h"

namespace chunkwise::codegen {
namespace {

// Compiled code has no unwind tables, so exceptions end here.
template <class Action>
Cell guarded(Frame* frame, Action action) noexcept {
  try {
    frame->session->machine.require_sound();
    return action(*frame->session);
  } catch (const Raised& raised) {
    return Cell::failed(raised.failure);
  } catch (const std::bad_alloc&) {
    frame->session->machine.spoil();
  } catch (const FoldFailed&) {
    frame->session->fold_failure = std::current_exception();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): CPython will meet it too.
  }
  return Cell::failed(Failure::kGiveUp);
}

// The action's word, or kFailedWord.
template <class Action>
int64_t guarded_word(Frame* frame, Action action) noexcept {
  const Cell result = guarded(frame, [&](Session& session) {
    if constexpr (std::is_void_v<decltype(action(session))>) {
      action(session);
      return Cell::integer(0);
    } else {
      return Cell::integer(action(session));
    }
  });
  return result.tag == Tag::kFailed ? kFailedWord : result.word;
}

Cell apply(Frame* frame, uint64_t operation, const Cell* cells, size_t count) {
  return guarded(frame, [&](Session& s) { return s.machine.apply(operation, {cells, count}); });
}

Cell apply_to_text(Frame* frame, uint64_t operation, Cell* cells, size_t count) {
  return guarded(frame,
                 [&](Session& s) { return s.machine.apply_to_text(operation, {cells, count}); });
}

// For arguments that the operation's memo lacks.
Cell apply_and_remember(Frame* frame, uint64_t operation, Cell* cells, size_t count,
                        uint64_t memo) {
  return guarded(frame, [&](Session& s) {
    std::array<Cell, kMaxMemoKeys> keys;
    size_t known = 0;
    for (const uint32_t argument : s.manifest.memos[memo].keys) {
      if (is_loose(cells[argument])) return s.machine.apply_to_text(operation, {cells, count});
      keys[known++] = cells[argument];
    }
    Cell result = s.machine.apply_to_text(operation, {cells, count});
    if (!is(result, (kCompounds - Tag::kMatch) | Tag::kFailed) &&
        s.memos[memo].admits({keys.data(), known})) {
      result = s.machine.heap().kept(result);
      s.memos[memo].store({keys.data(), known}, result);
    }
    return result;
  });
}

// Padded text.
struct Extent {
  const char* bytes;
  size_t count;
};

Extent extent_of(const Atom* text) {
  return {text->text.data(), text->text.size()};
}

int64_t padded_entry(Frame* frame, uint64_t column, uint64_t code) {
  return guarded_word(frame, [&](Session& s) {
    return reinterpret_cast<int64_t>(s.dictionaries.padded_entry(column, code).data());
  });
}

int64_t has_part(const char* text, size_t count, const Atom* part) {
  return find_part({text, count}, part->text) != kNowhere ? 1 : 0;
}

int64_t has_prefix(const char* text, size_t count, const Atom* part) {
  return starts_with({text, count}, part->text) ? 1 : 0;
}

int64_t has_suffix(const char* text, size_t count, const Atom* part) {
  return ends_with({text, count}, part->text) ? 1 : 0;
}

int64_t intern_bytes(Frame* frame, const char* bytes, size_t count) {
  return guarded_word(frame,
                      [&](Session& s) { return s.machine.heap().padded_str({bytes, count}).word; });
}

[[gnu::noinline]] int64_t make_sequence(Frame* frame, int64_t size, int64_t number, int64_t room) {
  return guarded_word(frame, [&](Session& s) {
    return s.machine.heap().blank_sequence(Tag::kTuple, size, number, room).word;
  });
}

// Compiled code fills in the items.
int64_t new_sequence(Frame* frame, int64_t size, int64_t number, int64_t room) {
  Sequence* const ready = frame->session->machine.heap().ready_sequence(size, number, room);
  return ready != nullptr ? reinterpret_cast<int64_t>(ready)
                          : make_sequence(frame, size, number, room);
}

// A list or a tuple of these, and then of those.
int64_t join_items(Frame* frame, const Cell* these, int64_t count, const Cell* those,
                   int64_t more) {
  const int64_t made = new_sequence(frame, count + more, 0, Heap::room_for(count + more));
  if (made == kFailedWord) return made;
  Cell* next = sequence_of({Tag::kTuple, made}).items;
  for (const Cell& item : std::span(these, count))
    copy_cell(item, *next++);
  for (const Cell& item : std::span(those, more))
    copy_cell(item, *next++);
  return made;
}

int64_t reserve(Frame* frame, Sequence* sequence) {
  return guarded_word(frame, [&](Session& s) { s.machine.heap().reserve_back(*sequence, 1); });
}

// It counts as only reading, since opening a sealed value changes nothing that was read before.
Cell* lookup(Frame* frame, Table* table, Tag tag, int64_t word) {
  return find_plain(frame->session->machine, *table, {tag, word});
}

// Likewise, since code checks the `place` that it reads.
Cell* lookup_name(Frame* frame, Table* table, int64_t name, uint64_t* place) {
  Cell* const value = lookup(frame, table, Tag::kStr, name);
  if (value != nullptr) *place = (value - table->rows) / 2;
  return value;
}

int64_t lookup_spread(Frame* frame, Table* table, const Cell* items, size_t count) {
  return guarded_word(frame, [&](Session& s) {
    return reinterpret_cast<int64_t>(find_spread(s.machine, *table, {{items, count}}));
  });
}

int64_t lookup_any(Frame* frame, Table* table, Tag tag, int64_t word) {
  return guarded_word(frame, [&](Session& s) {
    return reinterpret_cast<int64_t>(find(s.machine, *table, {tag, word}));
  });
}

int64_t address_of(Cell& value) {
  if (!value.bound()) value = Cell::none();
  return reinterpret_cast<int64_t>(&value);
}

// The address of the key's value, which is None if the key is new.
int64_t place(Frame* frame, Table* table, Tag tag, int64_t word) {
  return guarded_word(
      frame, [&](Session& s) { return address_of(insert(s.machine, *table, {tag, word})); });
}

int64_t place_name(Frame* frame, Table* table, int64_t name, uint64_t* place) {
  return guarded_word(frame, [&](Session& s) {
    Cell& value = insert(s.machine, *table, {Tag::kStr, name});
    *place = (&value - table->rows) / 2;
    return address_of(value);
  });
}

int64_t place_spread(Frame* frame, Table* table, const Cell* items, size_t count, Tag tag,
                     int64_t number) {
  return guarded_word(frame, [&](Session& s) {
    return address_of(insert_spread(s.machine, *table, {{items, count}, tag, number}));
  });
}

int64_t add_member(Frame* frame, Table* set, Tag tag, int64_t word) {
  return guarded_word(frame, [&](Session& s) {
    if (insert_member(s.machine, *set, {tag, word})) forget_given_order(*set);
  });
}

int64_t add_member_spread(Frame* frame, Table* set, const Cell* items, size_t count, Tag tag,
                          int64_t number) {
  return guarded_word(frame, [&](Session& s) {
    if (insert_spread_member(s.machine, *set, {{items, count}, tag, number}))
      forget_given_order(*set);
  });
}

// Compiled code fills in the values.
int64_t new_table(Frame* frame, Tag tag, int64_t number, const Table* model) {
  return guarded_word(
      frame, [&](Session& s) { return s.machine.heap().table_like(tag, number, *model).word; });
}

int64_t part_of_built(Frame* frame, BuiltForm form, Tag tag, int64_t word, int64_t part) {
  return guarded_word(frame, [&](Session& s) {
    return built_part(s.machine, form, {tag, word}, static_cast<int>(part));
  });
}

int64_t new_built(Frame* frame, BuiltForm form, int64_t first, int64_t second, int64_t third) {
  return guarded_word(
      frame, [&](Session& s) { return make_built(s.machine, form, first, second, third).word; });
}

int64_t is_in_network(int64_t address, Tag tag, int64_t word) {
  return ipv4_is_in(address, {tag, word});
}

int64_t test_zone(Tag tag, int64_t word) {
  return is_zone({tag, word}) ? 1 : 0;
}

// The vector loops read these three tables unchecked, so a failure gives an empty one.
const int64_t* tables_of_zone(Frame* frame, Tag tag, int64_t word) {
  const int64_t* tables = zone_tables({});
  guarded_word(frame, [&](Session&) { tables = zone_tables({tag, word}); });
  return tables;
}

const PeriodEntry* period_table(Frame* frame, uint64_t operation, size_t slots) {
  static std::array<PeriodEntry, kHourSlots> empty;
  const PeriodEntry* table = empty.data();
  guarded_word(frame, [&](Session& s) { table = s.periods.table(operation, slots); });
  return table;
}

const WordIndex* word_index(Frame* frame, Tag tag, int64_t word, Tag key) {
  const WordIndex* index = &frame->session->word_indexes.blank();
  guarded_word(frame, [&](Session& s) {
    if (s.pin({tag, word})) index = &s.word_indexes.of({tag, word}, key);
  });
  return index;
}

int64_t find_word(Frame* frame, Tag tag, int64_t word, Tag key_tag, int64_t key) {
  return guarded_word(frame,
                      [&](Session& s) { return s.word_indexes.find({tag, word}, {key_tag, key}); });
}

int64_t rounding_of(Frame* frame, Tag tag, int64_t word) {
  return guarded_word(frame, [&](Session& s) {
    const std::optional<Rounding> rounding = decimal_rounding(s.machine, {tag, word});
    return rounding ? *rounding : kFailedWord;
  });
}

int64_t entry_of_zone(Frame* frame, const Atom* zone, Reading reading, int64_t micros) {
  return guarded_word(
      frame, [&](Session& s) { return zone_entry(s.machine, *zone->value, reading, micros); });
}

Cell apply_for_period(Frame* frame, uint64_t operation, int64_t key, uint64_t expected,
                      const Cell* cells, size_t count) {
  return guarded(frame, [&](Session& s) {
    return s.periods.apply(operation, key, Tags::of_bits(expected), {cells, count});
  });
}

Cell advance(Frame* frame, int64_t iterator) {
  return guarded(frame,
                 [&](Session& s) { return next_item(s.machine, {Tag::kIterator, iterator}); });
}

Cell snapshot(Frame* frame, Tag tag, int64_t word) {
  return guarded(frame, [&](Session& s) { return s.machine.snapshot({tag, word}, true); });
}

int64_t read_text(Frame* frame, uint64_t column, uint64_t code) {
  return guarded_word(frame, [&](Session& s) { return s.dictionaries.read(column, code).word; });
}

int64_t view_text(Frame* frame, uint64_t column, uint64_t code) {
  return guarded_word(frame, [&](Session& s) { return s.dictionaries.view(column, code).word; });
}

// A vector loop cannot give up. After a failure it reads what is `harmless`, and its work is
// dropped.
template <class Result, class Search>
Result search_or(Frame* frame, Result harmless, Search search) noexcept {
  try {
    frame->session->machine.require_sound();
    return search(frame->session->searches);
  } catch (const std::bad_alloc&) {
    frame->session->machine.spoil();
    return harmless;
  }
}

SoughtCode find_code(Frame* frame, uint64_t column, Tag tag, int64_t word) {
  const SoughtCode nowhere{.codes = reinterpret_cast<uintptr_t>(frame->columns[column].values)};
  return search_or(frame, nowhere, [&](Searches& s) { return s.find_code(column, {tag, word}); });
}

const TextSet* text_set(Frame* frame, Tag tag, int64_t word) {
  static const TextSet kBlank;
  return search_or(frame, &kBlank, [&](Searches& s) {
    return frame->session->pin({tag, word}) ? &s.text_set(frame->session->machine, {tag, word})
                                            : &kBlank;
  });
}

int64_t has_text(const TextSet* set, const Atom* text) {
  return set->has(text->text) ? 1 : 0;
}

// The item may be loose.
int64_t has_item(Frame* frame, Tag tag, int64_t word, Tag item_tag, int64_t item) {
  return guarded_word(frame, [&](Session& s) {
    return contains(s.machine, {tag, word}, s.machine.heap().kept({item_tag, item})) ? 1 : 0;
  });
}

const uint8_t* members(Frame* frame, uint64_t column, const TextSet* set) {
  return search_or<const uint8_t*>(frame, nullptr,
                                   [&](Searches& s) { return s.members(column, *set); });
}

uintptr_t bytes_by_row(Frame* frame, uint64_t column, const uint8_t* members) {
  const auto nowhere = reinterpret_cast<uintptr_t>(frame->columns[column].values);
  if (members == nullptr) return nowhere;
  return search_or(frame, nowhere, [&](Searches& s) { return s.by_row(column, members); });
}

int64_t keep_for_entry(Frame* frame, uint64_t column, Cell* entry, Tag tag, int64_t word) {
  return guarded_word(frame,
                      [&](Session& s) { *entry = s.dictionaries.lasting(column, {tag, word}); });
}

int64_t open_only_group(Frame* frame, uint64_t sink, const Cell* cells, size_t count) {
  return guarded_word(frame, [&](Session& s) { return s.sinks[sink].open_group({cells, count}); });
}

// `entry` is null for keys that hold an address which proves nothing about them.
int64_t open_group(Frame* frame, uint64_t index, uint64_t* entry, const Cell* cells, size_t count) {
  return guarded_word(frame, [&](Session& s) {
    const SinkIndex sink_index = s.manifest.indexes[index].sink;
    NativeSink& sink = s.sinks[sink_index];
    const uint32_t group = sink.open_group({cells, count});
    if (entry != nullptr && sink.pin({cells, sink.key_cells()})) {
      s.indexes[index].commit(entry, group);
    }
    return group;
  });
}

int64_t keep(Frame* frame, uint64_t sink, const Cell* cells, size_t count) {
  return guarded_word(frame, [&](Session& s) { s.sinks[sink].keep({cells, count}); });
}

int64_t flush_calls(Frame* frame, uint64_t sink) {
  return guarded_word(frame, [&](Session& s) { s.sinks[sink].flush(); });
}

int64_t offer(Frame* frame, uint64_t sink, uint64_t group, const Cell* cells, size_t count) {
  return guarded_word(frame, [&](Session& s) { s.sinks[sink].offer(group, {cells, count}); });
}

int64_t list_addend(Frame* frame, uint64_t sink, uint64_t group, Tag tag, int64_t word) {
  return guarded_word(frame, [&](Session& s) { s.sinks[sink].addends().list(group, {tag, word}); });
}

int64_t intern_entries(Frame* frame, uint64_t column) {
  guarded_word(frame, [&](Session& s) { s.dictionaries.intern_if_few(column); });
  return reinterpret_cast<int64_t>(frame->texts[column]);
}

int64_t make_room_for_addend(Frame* frame, uint64_t sink) {
  return guarded_word(frame, [&](Session& s) { return s.sinks[sink].addends().make_room(); });
}

// NaN if only the Python engine can tell.
double decide(const Atom* table, double start, const double* features, size_t count) {
  return walk_forest(table->text, start, {features, count}).value_or(NAN);
}

template <class T>
constexpr char letter() {
  if constexpr (std::is_same_v<T, Cell> || std::is_same_v<T, SoughtCode> ||
                std::is_same_v<T, Extent>) {
    return 'c';
  } else {
    static_assert(sizeof(T) == 8);
    return std::is_same_v<T, double> ? 'd' : 'w';
  }
}

template <class Result, class... Parameters>
Helper helper(std::string_view name, Result (*function)(Parameters...),
              Effects effects = Effects::kWrites) {
  return {name,
          reinterpret_cast<void*>(function),
          {letter<Result>(), letter<Parameters>()...},
          effects};
}

Helper unary(std::string_view name, double (*function)(double)) {
  return helper(name, function, Effects::kNone);
}

Helper binary(std::string_view name, double (*function)(double, double)) {
  return helper(name, function, Effects::kNone);
}

std::vector<Helper> all_helpers() {
  return {
      helper("apply", apply),
      helper("apply_to_text", apply_to_text),
      helper("apply_and_remember", apply_and_remember),
      helper("has_part", has_part, Effects::kReads),
      helper("has_prefix", has_prefix, Effects::kReads),
      helper("has_suffix", has_suffix, Effects::kReads),
      helper("extent_of", extent_of, Effects::kReads),
      helper("padded_entry", padded_entry),
      helper("intern_bytes", intern_bytes),
      helper("view_text", view_text),
      helper("new_sequence", new_sequence),
      helper("join_items", join_items),
      helper("reserve", reserve),
      helper("lookup", lookup, Effects::kReads),
      helper("lookup_any", lookup_any),
      helper("place", place),
      helper("lookup_name", lookup_name, Effects::kReads),
      helper("lookup_spread", lookup_spread),
      helper("place_name", place_name),
      helper("place_spread", place_spread),
      helper("add_member", add_member),
      helper("add_member_spread", add_member_spread),
      helper("new_table", new_table),
      helper("built_part", part_of_built),
      helper("make_built", new_built),
      helper("ipv4_is_in", is_in_network, Effects::kReads),
      helper("wide_remainder", wide_remainder, Effects::kReads),
      helper("is_zone", test_zone, Effects::kReads),
      helper("zone_tables", tables_of_zone),
      helper("zone_entry", entry_of_zone),
      helper("word_index", word_index),
      helper("find_word", find_word),
      helper("decimal_rounding", rounding_of),
      helper("period_table", period_table),
      helper("apply_for_period", apply_for_period),
      helper("advance", advance),
      helper("snapshot", snapshot),
      helper("read_text", read_text),
      helper("find_code", find_code, Effects::kReads),
      helper("text_set", text_set),
      helper("has_text", has_text, Effects::kReads),
      helper("has_item", has_item),
      helper("members", members),
      helper("bytes_by_row", bytes_by_row, Effects::kReads),
      helper("keep_for_entry", keep_for_entry),
      helper("open_only_group", open_only_group),
      helper("open_group", open_group),
      helper("keep", keep),
      helper("flush_calls", flush_calls),
      helper("offer", offer),
      helper("list_addend", list_addend),
      helper("intern_entries", intern_entries),
      helper("make_room_for_addend", make_room_for_addend),
      helper("decide", decide, Effects::kReads),
      helper("round_to_digits", round_to_digits, Effects::kNone),
      binary("float_modulo", float_modulo),
      binary("float_floor_divide", float_floor_divide),
      // CPython returns what these do whenever that is finite.
      unary("math.acos", ::acos),
      unary("math.acosh", ::acosh),
      unary("math.asin", ::asin),
      unary("math.asinh", ::asinh),
      unary("math.atan", ::atan),
      unary("math.atanh", ::atanh),
      unary("math.cbrt", ::cbrt),
      unary("math.cos", ::cos),
      unary("math.cosh", ::cosh),
      unary("math.erf", ::erf),
      unary("math.erfc", ::erfc),
      unary("math.exp", ::exp),
      unary("math.exp2", ::exp2),
      unary("math.expm1", ::expm1),
      unary("math.log", ::log),
      unary("math.log10", ::log10),
      unary("math.log1p", ::log1p),
      unary("math.log2", ::log2),
      unary("math.sin", ::sin),
      unary("math.sinh", ::sinh),
      unary("math.tan", ::tan),
      unary("math.tanh", ::tanh),
      binary("math.atan2", ::atan2),
      binary("math.fmod", ::fmod),
      binary("math.pow", power_of),
      // What LLVM calls for rounding on a CPU without SSE 4.1.
      unary("floor", ::floor),
      unary("ceil", ::ceil),
      unary("rint", ::rint),
  };
}

}  // namespace

const Helper* find_helper(std::string_view name) {
  static const std::vector<Helper> kHelpers = all_helpers();
  const auto found = std::ranges::find(kHelpers, name, &Helper::name);
  return found == kHelpers.end() ? nullptr : &*found;
}

}  // namespace chunkwise::codegen
