// What compiled code and the engine that runs it agree on. Both come from one build.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/column_batch.h"
#include "base/word_hash.h"
#include "machine/cell.h"
#include "machine/row_bits.h"
#include "program/program.h"

namespace chunkwise::codegen {

struct Session;

inline constexpr size_t kMaxSinks = 256;
inline constexpr size_t kMaxKeyIndexes = 512;
inline constexpr size_t kMaxEntryTables = 256;
inline constexpr size_t kMaxMemos = 128;
inline constexpr size_t kMaxNamePlaces = 256;
inline constexpr size_t kMaxMemoKeys = 6;
inline constexpr size_t kMaxTallyArrays = 96;
inline constexpr size_t kMostLinesPerGroup = 4;

// How a sink's fold is carried out.
enum class Strategy : uint8_t {
  kList,      // kAll.
  kSum,       // Also kSummary, whose items are listed as addends.
  kDistinct,  // kFirst without a limit.
  kFirstFew,  // kFirst with one. A group's state is its count.
  kLast,      // A group's state is its operands.
  kBestFew,   // kBest with a limit. A group's state is a lead that enough calls have reached.
  kBestOne,   // kBest without one. A group's state is its lead, then its operands.
};

Tag tag_of(ColumnType type);
// Whether a kBuilt is held as a kRange.
bool is_small_range(const Value& value);

Strategy strategy_of(const Sink& sink);

// How an argument of a sink is handed over: in one cell, or as the items of a tuple, a named tuple
// or a record, which is then never made.
struct Form {
  Tag tag = Tag::kUnbound;
  int64_t number = 0;
  std::vector<Form> items;

  CW_FIELDS(tag, number, items)
};

uint32_t count_cells(std::span<const Form> forms);

// How many cells of state each group has. `forms` are those of the keys, then of the operands.
uint32_t state_width(const Sink& sink, std::span<const Form> forms);

// A staged cell with this tag stands for a text field of the current batch, which need not be
// interned. Its word is the column above the code.
inline constexpr auto kFieldTag = static_cast<Tag>(static_cast<uint64_t>(Tag::kFailed) + 1);
inline constexpr int kFieldCodeBits = 32;

inline constexpr Tags kLeads = Tag::kInt | Tag::kFloat | kTimes | Tag::kDecimal | Tag::kStr;
// The word of a lead is in its order: a Decimal's is a double, and a str's is its first bytes.
inline constexpr Tags kFloatLeads = Tag::kFloat | Tag::kDecimal;
// A lead is kept in a cell with a tag that no value has.
constexpr Tag lead_tag(Tag tag, bool inside_tuple) {
  return static_cast<Tag>(static_cast<uint64_t>(tag) + (inside_tuple ? 128 : 64));
}

// Whether a sum's addends are listed as bare words.
inline bool lists_words(Tags addends) {
  return addends.count() == 1 && addends.within(kNumbers | Tag::kDecimal);
}

// The part of a sink that compiled code updates itself.
struct SinkState {
  Cell* states = nullptr;  // By group.
  uint64_t groups = 0;
  uint64_t limit = 1;
  // kBest without keys: the lead of its threshold. A *lead* is a first operand, or its first item.
  Cell threshold;

  // kSum: compiled code only lists the addends. Ints are totalled after each block of rows.
  int64_t* addends = nullptr;
  uint32_t* addend_rows = nullptr;
  uint64_t addend_count = 0;
  uint64_t addend_capacity = 0;

  // Calls that are kept as they are, and hold nothing that can change, are *staged* here: each as a
  // cell with its tick, and then its own cells.
  Cell* staged = nullptr;
  Cell* staged_end = nullptr;
};

// An open-addressed table from the words of a sink's keys to their group. An entry is the group's
// number plus one, or zero, and then the words.
struct KeyIndexState {
  uint64_t* entries = nullptr;
  uint64_t shift = 0;  // A hash shifted right by this is its first slot.
  uint64_t mask = 0;
};

// A direct-mapped table from keys to a result. An entry is the result's cell, and then the keys'.
struct MemoState {
  Cell* entries = nullptr;
  uint64_t shift = 0;  // A hash shifted right by this is its entry.
};

// Decimals with coefficients up to this are equal only if their nearest doubles are.
inline constexpr int64_t kMaxDistinctCoefficient = 999'999'999'999'999;
// By the low byte of a Decimal's word: the power of ten that divides its coefficient if a double
// holds that exactly, and otherwise NaN.
extern const std::array<double, 256> kDecimalDivisors;
// The same by that byte plus this, so that the usual scales come first.
inline constexpr int kDivisorTurn = kSmallTableSize - 2;
std::array<double, 256> turned_divisors();

struct Frame {
  Session* session = nullptr;
  uint64_t clock = 0;  // The next tick.
  SourceLine line;     // Of the last helper that was called.
  Cell* variables = nullptr;
  const Cell* constants = nullptr;
  const ColumnView* columns = nullptr;
  int64_t* const* texts = nullptr;           // Words, by column and code; zero until first read.
  const int64_t* const* decimals = nullptr;  // Words, by column and row.
  // How many coefficients, from the least, the job's context leaves as they are: all or none.
  uint64_t decimal_room = 0;
  // The row at a position is `base` plus the position, or with a filter, plus its `selection`.
  int64_t base = 0;
  const uint16_t* selection = nullptr;
  // Read before each row, so that a full heap can end the run early by setting it to zero.
  int64_t end = 0;
  // If not zero, only the filter runs, on this many groups of rows. It writes a bit for each row,
  // clear if the row can have no effect.
  int64_t filter_groups = 0;
  int64_t gate_groups = 0;    // The same for the gate.
  int64_t search_groups = 0;  // And for the search.
  RowBits filter_bits;
  // If not zero, only the tally loop runs, on this many groups. It clears the `filter_bits` of the
  // rows whose only effects it has written down here.
  int64_t tally_groups = 0;
  RowBits* tally_bits = nullptr;  // By TallyPlan.
  RowWords* tally_words = nullptr;
  // Addresses to prefetch, as many as the manifest says.
  const char* const* ahead = nullptr;
  // By code plus one, with None's first; unbound until first asked for.
  std::array<Cell*, kMaxEntryTables> entry_tables{};
  const int64_t* characters = nullptr;  // The words of the strs of one ASCII character.
  std::array<MemoState, kMaxMemos> memos;
  // By a use of an attribute or a literal key: the row in which it was last found. Only a guess.
  std::array<uint64_t, kMaxNamePlaces> name_places{};
  std::array<double, 256> decimal_divisors = turned_divisors();
  std::array<SinkState, kMaxSinks> sinks;
  std::array<KeyIndexState, kMaxKeyIndexes> indexes;
};

// Runs positions from `begin` and returns where it stopped, or ~position for one that it cannot do.
using Kernel = int64_t (*)(Frame* frame, int64_t begin);

inline constexpr const char* kBodySymbol = "body";
// It only filters, and reads two more columns: the key's first two, some rows back.
inline constexpr const char* kScoutSymbol = "scout";
inline constexpr const char* kFinishSymbol = "finish";
inline constexpr const char* kCloseSymbol = "close_group";

struct KeyIndexPlan {
  SinkIndex sink = 0;
  uint32_t words = 0;
  bool exact = false;  // Keys are equal only if their words are.

  CW_FIELDS(sink, words, exact)
};

// What the code does with the word of a str or a match that an operation gives it.
enum class TextUse : uint8_t {
  kNone,  // It looks only at the tag.
  kRead,  // So the str may be loose.
  kKept,
};

struct MemoPlan {
  std::vector<uint32_t> keys;  // Which of the arguments they are. The others never change.

  CW_FIELDS(keys)
};

// The leads that all of a kBest sink's tallied calls have.
struct LeadPlan {
  Tag tag = Tag::kUnbound;
  bool is_in_tuple = false;

  bool operator==(const LeadPlan&) const = default;
  CW_FIELDS(tag, is_in_tuple)
};

// A call of a sink, whose words the tally loop puts in some of the frame's `tally_words`.
struct TallyPlan {
  SinkIndex sink = 0;
  uint32_t key_index = 0;
  std::vector<uint32_t> key_arrays;
  std::vector<uint32_t> fixed_words;  // Key words that are the same in all rows, and written once.
  std::optional<int64_t> literal_addend;  // Or lead.
  std::optional<uint32_t> addend_array;
  // Key words that are written as codes, not atoms, each with its text column.
  std::vector<std::pair<uint32_t, ColumnIndex>> coded_words;

  CW_FIELDS(sink, key_index, key_arrays, fixed_words, literal_addend, addend_array, coded_words)
};

struct VectorLoopPlan {
  std::vector<ColumnIndex> columns;  // The others are needed only for the rows that it passes.
  uint32_t cost = 0;                 // About how many instructions it has for a group of rows.
  uint32_t lines = 0;                // How many it prefetches for one.
  uint32_t lookups = 0;              // In tables, which cost more than that if they are large.

  CW_FIELDS(columns, cost, lines, lookups)
};

// A sliding window whose rows a scout can pick (rewrite/scout.cpp).
struct ScoutPlan {
  // What the window's length is compared with.
  std::optional<VariableIndex> limit_variable;
  Value limit;
  bool takes_every_row = false;
  bool counts_itself = false;  // The test is `>=`, so one earlier item fewer is enough.
  uint32_t lines = 0;          // To prefetch for each group of rows.

  CW_FIELDS(limit_variable, limit, takes_every_row, counts_itself, lines)
};

// A carried variable that holds True in place of a value like `model`, whose parts are the
// variables from `first` on (rewrite/parts.cpp).
struct PartsPlan {
  VariableIndex first = 0;
  Value model;

  CW_FIELDS(first, model)
};

// A CompiledProgram's `object`.
struct Manifest {
  Bytes machine_code;                   // An ELF object.
  std::vector<Instruction> operations;  // Those that the code leaves to Machine::apply.
  std::vector<Value> constants;
  std::vector<uint64_t> variable_tags;   // What each variable may be when the body starts.
  std::vector<uint64_t> addend_tags;     // By sink.
  std::vector<std::vector<Form>> forms;  // Likewise.
  std::vector<KeyIndexPlan> indexes;
  std::vector<ColumnIndex> entry_tables;  // See emit/entry_runs.h.
  std::map<uint32_t, TextUse> text_uses;  // By operation; kKept for the rest.
  std::vector<MemoPlan> memos;
  std::vector<TallyPlan> tallies;
  std::map<SinkIndex, LeadPlan> leads;
  VectorLoopPlan filter;  // Without a vector loop, the body prefetches its lines.
  std::optional<VectorLoopPlan> gate;
  std::optional<VectorLoopPlan> search;
  VectorLoopPlan tally_loop;
  std::optional<ScoutPlan> scout;
  std::map<VariableIndex, PartsPlan> parts;
  bool has_filter = false;
  bool computes_decimals = false;

  CW_FIELDS(machine_code, operations, constants, variable_tags, addend_tags, forms, indexes,
            entry_tables, text_uses, memos, tallies, leads, filter, gate, search, tally_loop, scout,
            parts, has_filter, computes_decimals)
};

}  // namespace chunkwise::codegen
