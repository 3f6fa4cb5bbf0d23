// Symbolic values of a region of the body: expressions over the record, the pieces' own values and
// the driver's state as it was when the region began. Equal terms are one object. Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "analysis/infer/inference.h"

namespace chunkwise::analysis {

enum class Form : uint8_t {
  kConstant,
  kInput,      // Register code.index, which the piece has computed.
  kOperation,  // `code`, which has no effect, on the parts.
  // A *slot* of the driver's state. As a value, what it held when the region began.
  kRoot,       // Variable code.index.
  kItem,       // parts[0][parts[1]], or the member parts[1] of a set.
  kAttribute,  // Of parts[0], named code.name.
  kHas,        // Whether the slot parts[0] was there.
  kChoice,     // parts[1] if parts[0] is true, else parts[2]. A *tree* has these only at its top.
  kChanged,    // The container parts[0], after `code` was run on the parts.
  kFresh,      // An object that the region made; only while it is being evaluated.
  kUnknown,    // What a loop left in register code.index. Nothing can compute it again.
};

struct Term;
using TermList = std::vector<const Term*>;

struct Term {
  bool is_slot() const { return form >= Form::kRoot && form <= Form::kAttribute; }
  bool is(Op op) const { return form == Form::kOperation && code.op == op; }
  bool is(Op op, Operation name) const { return is(op) && code.name == name; }
  bool is_integer() const { return form == Form::kConstant && code.constant.kind() == Kind::kInt; }
  // Whether it is a kChanged by one of these calls.
  bool changes(std::initializer_list<Operation> calls) const;
  bool contains(const Term* other) const;
  // Walks through a term take as long as its size, which each step of a loop's body may double.
  bool is_huge() const { return size > 2000; }

  // Of a slot.
  const Term* parent() const { return form == Form::kRoot ? nullptr : parts[0]; }
  VariableIndex variable() const { return parent() == nullptr ? code.index : parent()->variable(); }
  bool is_within(const Term* other) const;  // Or the same.
  TermList path() const;                    // From the root down to itself.
  TermList keys() const;                    // Those on its path that are not constants.

  Form form = Form::kConstant;
  Instruction code;
  TermList parts;

  size_t size = 1;           // Of the tree that it would be if no parts were shared; capped.
  bool stateful = false;     // It depends on the driver's state.
  bool invariant = true;     // It is the same for every record.
  bool is_volatile = false;  // It reads what the piece changes.
  // These grow as the term is met in more places.
  mutable Abstract type;
  mutable bool may_raise = false;
};

// Conditions, each with the truth that it must have.
using Guard = std::vector<std::pair<const Term*, bool>>;

class Terms {
 public:
  Terms(const Loop& loop, const Inference& inference);

  const Loop& loop() const { return loop_; }
  const Inference& inference() const { return inference_; }
  const Heap& heap() const { return inference_.heap; }
  Kinds object_kinds(const Term* term) const { return heap().object_kinds(term->type.objects); }

  // Whether enough terms have been made for one loop. What is left then gets no fold.
  bool is_spent() const { return work_ > 60'000; }

  const Term* constant(const Value& value);
  const Term* boolean(bool truth) { return constant(Value::boolean(truth)); }
  const Term* integer(int64_t value) { return constant(Value::integer(value)); }
  // What an untainted register holds. Fields, tuples and invariants are seen through.
  const Term* input(Register source);
  const Term* root(VariableIndex variable);
  const Term* item(const Term* parent, const Term* key);
  const Term* attribute(const Term* parent, const std::string& name);
  const Term* has(const Term* slot) { return make(Form::kHas, {}, {slot}); }
  const Term* is_none(const Term* value);
  const Term* choice(const Term* condition, const Term* then, const Term* otherwise);
  // With the simplifications that keep types and bits.
  const Term* operation(const Instruction& code, TermList parts);
  const Term* make(Form form, const Instruction& code, TermList parts);

  // Whether the slot is there whenever its parent is a container.
  bool always_there(const Term* slot) const;
  bool may_be_equal(const Term* parent, const Term* key, const Term* other_key) const;
  // What the slot holds at loop entry, for any keys.
  std::vector<const Value*> entry_values(const Term* slot) const;
  // Then its entry values are unknown.
  bool is_held(const Term* slot) const { return loop_.facts[slot->variable()].held.has_value(); }

  const Term* substitute(const Term* term, const TermList& from, const TermList& to);
  // Whether `term` is what `other` is, or what the piece computed for it.
  bool is_same_value(const Term* term, const Term* other);

  // On trees.
  const Term* assume(const Term* tree, const Term* condition, bool truth);
  const Term* map(const Term* tree, const std::function<const Term*(const Term*)>& leaf);
  bool equivalent(const Term* left, const Term* right);
  // Of trees whose leaves are True and False.
  const Term* and_not(const Term* left, const Term* right);
  const Term* either(const Term* left, const Term* right);
  const Term* in_any_state(const Term* tree);
  const Term* tree_of(const Guard& guard);

 private:
  const Term* input(Register source, std::map<Register, const Term*>& known);
  const Term* see_through(Register source, std::map<Register, const Term*>& known);
  const Term* literal(const Value& value);
  const Term* project(const Instruction& code, const TermList& parts);
  const Term* add(const Term* left, const Term* right);

  const Loop& loop_;
  const Inference& inference_;
  std::vector<const Instruction*> definitions_;
  size_t work_ = 0;
  std::deque<Term> terms_;
  std::unordered_multimap<size_t, const Term*> index_;
};

// Whether one of two paths, even of different records, may lead through the end of the other.
bool may_alias(const Terms& terms, const TermList& left, const TermList& right);

// Calls `visit` with each case of a tree.
void for_each_case(const Term* tree, const std::function<void(const Guard&, const Term*)>& visit);

}  // namespace chunkwise::analysis
