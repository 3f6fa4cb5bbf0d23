// What the specialiser knows of a value, and the instructions that it can work out from that alone.
//
// Lengths, keys, names and kinds are *structure*, on which the new code may depend. Other numbers
// and texts stay parameters, so that the same code serves for fresh ones.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "analysis/infer/heap.h"
#include "program/program.h"

namespace chunkwise::analysis {

struct Known;
struct Tree;
using Fact = const Known*;
using Facts = std::vector<Fact>;

inline constexpr Kinds kAnyKind = UINT32_MAX;

struct Known {
  enum class Form : uint8_t {
    kUnknown,   // Until the record is run. It is in `reg` or `column`.
    kFixed,     // `value`, for the whole pass.
    kRecord,    // The current one.
    kTuple,     // Of `items`.
    kSlice,     // Likewise.
    kFunction,  // Function `index`, with `items` as its captures.
    kLocal,     // The container or iterator `index`, which this record has made.
    kTest,      // While a tree is read: `test` of `items`.
    kChoice,    // The one of `items` that is at the leaf which `tree` leads to.
    kSum,       // The float `parent` + items[0], which is a kChoice.
  };
  enum class Origin : uint8_t {
    kLiteral,
    kShape,     // It follows from lengths.
    kVariable,  // All of variable `index`.
    kPart,      // Of that variable. With a `parent`, it is that one's part at `key`.
  };

  Form form = Form::kUnknown;
  Register reg = kNoRegister;  // Of the new code, if that has it at hand.
  Kinds kinds = kAnyKind;      // A guess: nothing may go wrong if it is of another.
  std::optional<ColumnIndex> column;
  bool is_state = false;  // It was loaded from a variable that the loop changes.

  Value value;
  Origin origin = Origin::kLiteral;
  const Value* address = nullptr;  // Of a part, in its variable.
  Fact parent = nullptr;
  Value key;

  uint32_t index = 0;
  Facts items;
  const Instruction* test = nullptr;
  const Tree* tree = nullptr;

  bool is(Form other) const { return form == other; }
  bool is_fixed(Kinds among) const { return is(Form::kFixed) && (kinds & among) != 0; }
  // A container or an object in a variable.
  bool is_structure() const {
    return is_fixed(kSequences | kDicts | kinds_of(Kind::kObject)) && origin >= Origin::kVariable;
  }
};

// Whether a copy of it will do for any use.
bool is_plain(const Value& value);

// Whether two keys are equal, if that is plain to see.
std::optional<bool> equal_keys(const Value& left, const Value& right);

// Owns every Known of one attempt.
class Folder {
 public:
  explicit Folder(const Program& program) : program_(program) {}

  // Inside a tree all ints are structure, and floats may be worked out too.
  bool in_tree = false;

  Fact keep(Known known) { return &known_.emplace_back(std::move(known)); }
  Fact literal(Value value) { return fixed(std::move(value), Known::Origin::kLiteral); }
  Fact count(size_t number);
  Fact fixed(Value value, Known::Origin origin, VariableIndex variable = 0);
  Fact tuple(Facts items) { return keep({.form = Known::Form::kTuple, .items = std::move(items)}); }
  Fact field(ColumnIndex column);

  // Null unless the instruction surely gives this, and does nothing else.
  Fact fold(const Instruction& instruction, std::span<const Fact> arguments);
  std::optional<bool> truth(Fact value) const;
  // Its value, if the new code may depend on that as a key or an index.
  const Value* as_key(Fact value) const;
  std::optional<int64_t> as_int(Fact value) const;

  // What going through it gives, or for a dict one of its views; none if that is not known.
  std::optional<Facts> items_of(Fact container, std::string_view view = "keys");
  // Of a sequence with these items: one, or a tuple of those that a slice picks.
  Fact subscript(const Facts& items, Fact key);

 private:
  Fact part(Fact container, const Value& item, Value key);
  Fact derived(Value value, std::span<const Fact> sources);
  bool is_structural(Fact number) const;
  // The key's place among a dict's items, or their count if it is absent.
  std::optional<size_t> find(Fact dict, Fact key) const;

  Fact get_item(Fact container, Fact key);
  Fact get_attribute(Fact owner, const std::string& name);
  Fact compare(const Name& relation, Fact left, Fact right);
  std::optional<bool> identical(Fact left, Fact right) const;
  std::optional<bool> contains(Fact container, Fact key) const;
  Fact arithmetic(const Name& symbol, Fact left, Fact right);
  Fact call(const std::string& name, std::span<const Fact> arguments);
  std::optional<bool> is_instance(Fact value, Fact type) const;

  const Program& program_;
  std::deque<Known> known_;
  std::vector<Fact> fields_;  // By column.
};

}  // namespace chunkwise::analysis
