#include "analysis/term.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "analysis/edit.h"
#include "analysis/infer/inferrer.h"
#include "program/compare.h"

namespace chunkwise::analysis {
namespace {

// Values of different families are never equal.
Kinds families_of(const Term* term) {
  Kinds kinds = term->type.kinds;
  if ((kinds & (kNumbers | kDecimal | kBuilt)) != 0) kinds |= kNumbers | kDecimal | kBuilt;
  // A datetime in a zone, or in the second half of a fold, is a kBuilt.
  if ((kinds & kBuilt) != 0) kinds |= kMoments;
  const bool compound = !term->type.objects.empty() || term->type.kinds == 0;
  return compound ? ~Kinds{0} : kinds;
}

bool holds_object_with_methods(const Value& value, std::span<const Class> classes) {
  return (value.kind() == Kind::kObject && !classes[value.number()].methods.empty()) ||
         std::ranges::any_of(value.items(), [&](const Value& item) {
           return holds_object_with_methods(item, classes);
         });
}

bool may_be_one_key(const Value& left, const Value& right, std::span<const Class> classes) {
  return holds_object_with_methods(left, classes) || holds_object_with_methods(right, classes) ||
         same_key(left, right, classes);
}

// Whether the term is a list or tuple of all its first part's items.
bool is_copy(const Term* term) {
  const auto is_none = [](const Term* part) {
    return part->form == Form::kConstant && part->type.only(kNone);
  };
  if (term->is(Op::kGetItem))
    return term->parts[1]->is(Op::kMakeSlice) &&
           std::ranges::all_of(term->parts[1]->parts, is_none);
  return term->parts.size() == 1 && term->form == Form::kOperation &&
         among(term->code.name,
               {Operation::kCopy, Operation::kList, Operation::kTuple, Operation::kSorted});
}

void visit_cases(const Term* tree, Guard& guard,
                 const std::function<void(const Guard&, const Term*)>& visit) {
  if (tree->form != Form::kChoice) return visit(guard, tree);
  for (const bool truth : {true, false}) {
    guard.emplace_back(tree->parts[0], truth);
    visit_cases(tree->parts[truth ? 1 : 2], guard, visit);
    guard.pop_back();
  }
}

}  // namespace

bool Term::changes(std::initializer_list<Operation> calls) const {
  return form == Form::kChanged && among(code.name, calls);
}

bool Term::contains(const Term* other) const {
  return this == other ||
         std::ranges::any_of(parts, [&](const Term* part) { return part->contains(other); });
}

bool Term::is_within(const Term* other) const {
  return this == other || (parent() != nullptr && parent()->is_within(other));
}

TermList Term::path() const {
  TermList steps = parent() == nullptr ? TermList{} : parent()->path();
  steps.push_back(this);
  return steps;
}

TermList Term::keys() const {
  TermList result;
  for (const Term* step : path()) {
    if (step->form == Form::kItem && step->parts[1]->form != Form::kConstant) {
      result.push_back(step->parts[1]);
    }
  }
  return result;
}

Terms::Terms(const Loop& loop, const Inference& inference)
    : loop_(loop), inference_(inference), definitions_(sole_definitions(loop.body())) {}

const Term* Terms::make(Form form, const Instruction& code, TermList parts) {
  size_t hash = boost::hash_value(parts);
  boost::hash_combine(hash, std::tuple(form, code.op, code.index, code.constant.number()));
  boost::hash_combine(hash, std::pair(code.name.text(), code.constant.text()));
  ++work_;
  for (auto [at, end] = index_.equal_range(hash); at != end; ++at) {
    const Term* known = at->second;
    if (known->form == form && known->parts == parts && same_operation(known->code, code))
      return known;
  }
  Term& term = terms_.emplace_back(Term{.form = form, .parts = std::move(parts)});
  term.code = {.op = code.op,
               .index = code.index,
               .name = code.name,
               .keywords = code.keywords,
               .constant = code.constant,
               .line = code.line};
  // So that no piece is asked for an unknown value, it counts as the driver's.
  term.stateful = form == Form::kRoot || form == Form::kUnknown;
  const bool loads = term.is(Op::kLoad) || term.is(Op::kIsBound);
  term.is_volatile = loads && inference_.written.contains(code.index);
  term.invariant = !term.stateful && !term.is_volatile && form != Form::kInput &&
                   !term.is(Op::kField) && !term.is(Op::kRecord);
  for (const Term* part : term.parts) {
    term.size = std::min<size_t>(term.size + part->size, UINT32_MAX);
    term.stateful |= part->stateful;
    term.invariant &= part->invariant;
    term.is_volatile |= part->is_volatile;
  }
  if (form == Form::kInput)
    term.is_volatile = !inference_.is_frozen(inference_.registers[code.index]);
  index_.emplace(hash, &term);
  return &term;
}

const Term* Terms::constant(const Value& value) {
  const Term* term = make(Form::kConstant, {.op = Op::kConstant, .constant = value}, {});
  if (value.kind() < Kind::kTuple) term->type.kinds = kinds_of(value.kind());
  return term;
}

// A short tuple is taken apart, like one that the code builds.
const Term* Terms::literal(const Value& value) {
  if (value.kind() != Kind::kTuple || value.items().size() > kMaxTuplePositions)
    return constant(value);
  TermList parts;
  for (const Value& item : value.items()) {
    parts.push_back(literal(item));
  }
  return make(Form::kOperation, {.op = Op::kMakeTuple}, std::move(parts));
}

const Term* Terms::input(Register source) {
  std::map<Register, const Term*> known;
  return input(source, known);
}

const Term* Terms::input(Register source, std::map<Register, const Term*>& known) {
  if (!known.contains(source)) known[source] = see_through(source, known);
  return known[source];
}

const Term* Terms::see_through(Register source, std::map<Register, const Term*>& known) {
  const Instruction* definition = definitions_[source];
  const auto opaque = [&] { return make(Form::kInput, {.index = source}, {}); };
  if (definition == nullptr || !definition->blocks.empty()) return opaque();
  const Behaviour& behaviour = inference_.of(*definition);
  if (behaviour.has_effect() || behaviour.runs_job_code ||
      !inference_.is_frozen(behaviour.result) || inference_.makes_telling_value(*definition)) {
    return opaque();
  }
  TermList parts;
  for (const Register argument : definition->arguments) {
    if (definitions_[argument] == nullptr) return opaque();
    parts.push_back(input(argument, known));
  }
  const Term* term = operation(*definition, parts);
  const bool is_new_object = std::ranges::any_of(heap().mutable_reach(behaviour.result),
                                                 [&](uint32_t id) { return !heap()[id].at_entry; });
  const bool is_plain = term->is(Op::kField) || term->is(Op::kRecord) || term->is(Op::kMakeTuple) ||
                        (term->is(Op::kUnary, Operation::kMinus) && !behaviour.may_raise);
  if (is_new_object || term->is_huge() || (!term->invariant && !is_plain)) return opaque();
  for (size_t i = 0; i < parts.size(); ++i) {
    parts[i]->type.merge(behaviour.arguments[i]);
  }
  if (!term->is(Op::kField)) term->type.merge(behaviour.result);
  return term;
}

const Term* Terms::root(VariableIndex variable) {
  const Term* term = make(Form::kRoot, {.index = variable}, {});
  term->type = inference_.variables[variable];
  term->type.kinds &= ~kUnbound;
  return term;
}

const Term* Terms::item(const Term* parent, const Term* key) {
  const Term* term = make(Form::kItem, {}, {parent, key});
  term->type =
      heap().item(parent->type, key->form == Form::kConstant ? &key->code.constant : nullptr);
  return term;
}

const Term* Terms::attribute(const Term* parent, const std::string& name) {
  const Term* term = make(Form::kAttribute, {.name = name}, {parent});
  for (const uint32_t id : parent->type.objects) {
    term->type.merge(heap().attribute(heap()[id], name));
    if (heap()[id].kind != Kind::kObject) continue;
    // An instance may lack an attribute that its class has.
    const auto& shared = loop_.program.classes[heap()[id].index].constants;
    if (const auto found = shared.find(name); found != shared.end()) {
      term->type.kinds |=
          found->second.kind() < Kind::kTuple ? kinds_of(found->second.kind()) : kForeign;
    }
  }
  return term;
}

const Term* Terms::is_none(const Term* value) {
  return make(Form::kOperation, {.op = Op::kCompare, .name = "is"},
              {value, constant(Value::none())});
}

const Term* Terms::choice(const Term* condition, const Term* then, const Term* otherwise) {
  if (then == otherwise) return then;
  const Term* term = make(Form::kChoice, {}, {condition, then, otherwise});
  term->type.merge(then->type);
  term->type.merge(otherwise->type);
  return term;
}

const Term* Terms::operation(const Instruction& code, TermList parts) {
  if (code.op == Op::kConstant) return literal(code.constant);
  if (code.op == Op::kMove) return parts[0];
  if (code.op == Op::kGetItem || code.op == Op::kGetAttribute) {
    if (const Term* part = project(code, parts)) return part;
  }
  if (code.op == Op::kBinary && code.name == Operation::kPlus) {
    if (const Term* sum = add(parts[0], parts[1])) return sum;
  }
  if (code.op == Op::kBinary && code.name == Operation::kMinus && parts[0]->is_integer() &&
      parts[1]->is_integer()) {
    return constant(Value::wide_integer(__int128{parts[0]->code.constant.number()} -
                                        parts[1]->code.constant.number()));
  }
  if (code.op == Op::kUnary && code.name == Operation::kMinus && parts[0]->is_integer()) {
    return constant(Value::wide_integer(-__int128{parts[0]->code.constant.number()}));
  }
  if (code.op == Op::kUnary && code.name == Operation::kMinus &&
      parts[0]->is(Op::kUnary, Operation::kMinus) &&
      parts[0]->parts[0]->type.only(kInts | kFloat | kNone)) {
    return parts[0]->parts[0];
  }
  if (code.op == Op::kCompare && code.name.has(kEquates) &&
      parts[0]->is(Op::kBinary, Operation::kPlus) && parts[1] == integer(1) &&
      parts[0]->parts[1] == parts[1] && parts[0]->parts[0]->is_slot() &&
      parts[0]->parts[0]->type.only(kInts)) {
    return operation(code, {parts[0]->parts[0], integer(0)});
  }
  if (code.op == Op::kCallLibrary && code.name == Operation::kLen && parts.size() == 1 &&
      is_copy(parts[0])) {
    return operation(code, {parts[0]->parts[0]});
  }
  if (code.op == Op::kCompare && among(code.name, {Operation::kLess, Operation::kGreater}) &&
      parts[0] == parts[1] && parts[0]->type.only(kScalars & ~kNone)) {
    return boolean(false);
  }
  if (code.op == Op::kCallLibrary && among(code.name, {Operation::kMin, Operation::kMax}) &&
      parts.size() == 2 && parts[0] == parts[1] && code.keywords.empty() &&
      parts[0]->type.only(kScalars & ~kNone)) {
    return parts[0];
  }
  if (code.op == Op::kCallLibrary && code.name == Operation::kLen && parts.size() == 1 &&
      object_kinds(parts[0]) == kinds_of(Kind::kList)) {
    if (parts[0]->changes({Operation::kAppend, Operation::kHeapPush, Operation::kBisectInsort,
                           Operation::kBisectInsortRight})) {
      const Term* length = operation(code, {parts[0]->parts[0]});
      length->type.kinds |= kInt;
      return operation({.op = Op::kBinary, .name = "+"}, {length, integer(1)});
    }
    if (parts[0]->changes({Operation::kSort})) return operation(code, {parts[0]->parts[0]});
  }
  return make(Form::kOperation, code, std::move(parts));
}

// A part of a literal or of the record; null if it is not one.
const Term* Terms::project(const Instruction& code, const TermList& parts) {
  const Term* whole = parts[0];
  std::string name = code.name;
  if (code.op == Op::kGetItem) {
    const Term* key = parts[1];
    const auto position = static_cast<size_t>(key->is_integer() ? key->code.constant.number() : -1);
    if ((whole->is(Op::kMakeTuple) || whole->is(Op::kMakeList)) && position < whole->parts.size()) {
      return whole->parts[position];
    }

    for (size_t i = whole->is(Op::kMakeDict) ? whole->parts.size() : 0; i > 0; i -= 2) {
      if (whole->parts[i - 2] == key) return whole->parts[i - 1];
      if (may_be_equal(whole, whole->parts[i - 2], key)) break;
    }
    if (!whole->is(Op::kMakeObject)) return nullptr;
    const Class& type = loop_.program.classes[whole->code.index];
    if (type.kind != ClassKind::kNamedTuple || position >= type.fields.size()) return nullptr;
    name = type.fields[position];
  }
  if (whole->is(Op::kRecord)) {
    const auto column = loop_.program.record_schema().find(name);
    return column ? make(Form::kOperation, {.op = Op::kField, .index = *column}, {}) : nullptr;
  }
  if (!whole->is(Op::kMakeObject)) return nullptr;
  const auto found = std::ranges::find(whole->code.keywords, name);
  return found == whole->code.keywords.end() ? nullptr
                                             : whole->parts[found - whole->code.keywords.begin()];
}

const Term* Terms::add(const Term* left, const Term* right) {
  if (left->is_integer() && right->is_integer()) {
    return constant(Value::wide_integer(__int128{left->code.constant.number()} +
                                        right->code.constant.number()));
  }
  for (const auto& [zero, other] : {std::pair(left, right), std::pair(right, left)}) {
    if (other->stateful || other->type.empty()) continue;
    if (zero == integer(0) && other->type.only(kInts)) return other;
    if (zero == constant(Value::real(-0.0)) && other->type.only(kFloat)) return other;
  }
  return nullptr;
}

bool Terms::always_there(const Term* slot) const {
  if (slot->form == Form::kRoot)
    return (inference_.variables[slot->code.index].kinds & kUnbound) == 0;
  if (slot->form == Form::kItem && slot->parts[1]->form != Form::kConstant) return false;
  const Value key =
      slot->form == Form::kItem ? slot->parts[1]->code.constant : Value::str(slot->code.name);
  return std::ranges::all_of(slot->parent()->type.objects, [&](uint32_t id) {
    const Object& object = heap()[id];
    return heap().always_has(object, key) &&
           (slot->form == Form::kAttribute) == (object.kind == Kind::kObject);
  });
}

bool Terms::may_be_equal(const Term* parent, const Term* key, const Term* other_key) const {
  if (key->is(Op::kMakeTuple) && other_key->is(Op::kMakeTuple) &&
      (object_kinds(parent) & ~kDicts) == 0) {
    return std::ranges::equal(key->parts, other_key->parts, [&](const Term* a, const Term* b) {
      return a->form != Form::kConstant || b->form != Form::kConstant ||
             may_be_one_key(a->code.constant, b->code.constant, loop_.program.classes);
    });
  }
  if (key->form != Form::kConstant || other_key->form != Form::kConstant) {
    return (families_of(key) & families_of(other_key)) != 0;
  }
  const Value& left = key->code.constant;
  const Value& right = other_key->code.constant;
  // A member of an IntEnum may count from the end too.
  const bool may_wrap = (left.number() < 0) != (right.number() < 0) ||
                        left.kind() == Kind::kObject || right.kind() == Kind::kObject;
  return may_be_one_key(left, right, loop_.program.classes) ||
         ((object_kinds(parent) & kSequences) != 0 && may_wrap);
}

std::vector<const Value*> Terms::entry_values(const Term* slot) const {
  if (slot->form == Form::kRoot) {
    const Value& value = loop_.facts[slot->code.index].value;
    return value.bound() ? std::vector{&value} : std::vector<const Value*>{};
  }
  std::vector<const Value*> values;
  for (const Value* parent : entry_values(slot->parent())) {
    const auto items = parent->items();
    const bool paired = (kinds_of(parent->kind()) & (kDicts | kinds_of(Kind::kObject))) != 0;
    for (size_t i = paired ? 1 : 0; i < items.size(); i += paired ? 2 : 1) {
      const Term* key = slot->form == Form::kItem ? slot->parts[1] : nullptr;
      const bool is_other = key == nullptr ? paired && items[i - 1].text() != slot->code.name
                                           : paired && key->form == Form::kConstant &&
                                                 !may_be_one_key(items[i - 1], key->code.constant,
                                                                 loop_.program.classes);
      if (!is_other) values.push_back(&items[i]);
    }
  }
  return values;
}

const Term* Terms::substitute(const Term* term, const TermList& from, const TermList& to) {
  if (const auto found = std::ranges::find(from, term); found != from.end()) {
    return to[found - from.begin()];
  }
  TermList parts;
  for (const Term* part : term->parts) {
    parts.push_back(substitute(part, from, to));
  }
  if (parts == term->parts) return term;
  if (term->form == Form::kItem) return operation({.op = Op::kGetItem}, parts);
  if (term->form == Form::kAttribute) {
    return operation({.op = Op::kGetAttribute, .name = term->code.name}, parts);
  }
  return term->form == Form::kOperation ? operation(term->code, parts)
                                        : make(term->form, term->code, parts);
}

bool Terms::is_same_value(const Term* term, const Term* other) {
  if (term == other) return true;
  if (term->form != Form::kOperation || term->is_volatile) return false;
  const Instruction* code = other->form == Form::kOperation ? &other->code : nullptr;
  TermList parts = other->parts;
  if (other->form == Form::kInput) {
    code = definitions_[other->code.index];
    if (code == nullptr || inference_.of(*code).runs_job_code) return false;
    for (const Register argument : code->arguments) {
      if (definitions_[argument] == nullptr) return false;
      parts.push_back(input(argument));
    }
  }
  return code != nullptr && same_operation(term->code, *code) &&
         std::ranges::equal(term->parts, parts,
                            [&](auto* a, auto* b) { return is_same_value(a, b); });
}

const Term* Terms::assume(const Term* tree, const Term* condition, bool truth) {
  if (tree->form != Form::kChoice) return tree;
  if (tree->parts[0] == condition) return assume(tree->parts[truth ? 1 : 2], condition, truth);
  return choice(tree->parts[0], assume(tree->parts[1], condition, truth),
                assume(tree->parts[2], condition, truth));
}

const Term* Terms::map(const Term* tree, const std::function<const Term*(const Term*)>& leaf) {
  if (tree->form != Form::kChoice) return leaf(tree);
  const Term* condition = tree->parts[0];
  const Term* then = assume(map(tree->parts[1], leaf), condition, true);
  return choice(condition, then, assume(map(tree->parts[2], leaf), condition, false));
}

bool Terms::equivalent(const Term* left, const Term* right) {
  if (left == right) return true;
  if (left->form != Form::kChoice && right->form != Form::kChoice) return false;
  const Term* condition = (left->form == Form::kChoice ? left : right)->parts[0];
  return std::ranges::all_of(std::array{true, false}, [&](bool truth) {
    return equivalent(assume(left, condition, truth), assume(right, condition, truth));
  });
}

const Term* Terms::and_not(const Term* left, const Term* right) {
  const Term* negated =
      map(right, [&](const Term* leaf) { return boolean(leaf != boolean(true)); });
  return map(left, [&](const Term* leaf) { return leaf == boolean(true) ? negated : leaf; });
}

const Term* Terms::either(const Term* left, const Term* right) {
  return map(left, [&](const Term* leaf) { return leaf == boolean(true) ? leaf : right; });
}

const Term* Terms::in_any_state(const Term* tree) {
  if (tree->form != Form::kChoice) return tree;
  const Term* then = in_any_state(tree->parts[1]);
  const Term* otherwise = in_any_state(tree->parts[2]);
  return tree->parts[0]->stateful ? either(then, otherwise)
                                  : choice(tree->parts[0], then, otherwise);
}

const Term* Terms::tree_of(const Guard& guard) {
  const Term* tree = boolean(true);
  for (auto at = guard.rbegin(); at != guard.rend(); ++at) {
    tree = at->second ? choice(at->first, tree, boolean(false))
                      : choice(at->first, boolean(false), tree);
  }
  return tree;
}

bool may_alias(const Terms& terms, const TermList& left, const TermList& right) {
  if (left[0] != right[0]) return false;
  for (size_t i = 1; i < std::min(left.size(), right.size()); ++i) {
    const Term* a = left[i];
    const Term* b = right[i];
    if (a->form != b->form) continue;
    if (a->form == Form::kAttribute ? a->code.name != b->code.name
                                    : !terms.may_be_equal(a->parent(), a->parts[1], b->parts[1])) {
      return false;
    }
  }
  return true;
}

void for_each_case(const Term* tree, const std::function<void(const Guard&, const Term*)>& visit) {
  Guard guard;
  visit_cases(tree, guard, visit);
}

}  // namespace chunkwise::analysis
