#include "plan/prove/evaluator.h"

#include <algorithm>

#include "analysis/edit.h"
#include "analysis/infer/inferrer.h"
#include "plan/prove/walker.h"

namespace chunkwise::analysis {
namespace {

// A member of an IntEnum or the like is as true as its value.
bool is_always_true(const Class& type) {
  const auto is_plain = [](const Value& base) {
    return base.kind() == Kind::kLibrary && base.text() == "enum.Enum";
  };
  return !type.methods.contains("__bool__") && !type.methods.contains("__len__") &&
         (type.kind != ClassKind::kEnum || std::ranges::all_of(type.bases, is_plain)) &&
         (type.kind != ClassKind::kNamedTuple || !type.fields.empty());
}

}  // namespace

const Term* Path::written(const Term* slot) const {
  const auto found = std::ranges::find(writes, slot, [](const auto& write) { return write.first; });
  return found == writes.end() ? nullptr : found->second;
}

Outcomes::Outcomes(Terms& terms, const RegionCode& code, const Premises& premises)
    : terms_(&terms) {
  constexpr size_t kMaxPaths = 600;
  std::vector<bool> script;
  while (true) {
    paths_.push_back(
        Walker(terms, code, premises, script, paths_.size() < kMaxPaths && !terms.is_spent())
            .run());
    script.clear();
    for (const auto& [condition, truth] : paths_.back().decisions) {
      script.push_back(truth);
    }
    while (!script.empty() && !script.back()) {
      script.pop_back();
    }
    if (script.empty()) return;
    script.back() = false;
  }
}

bool Outcomes::any_wild() const {
  return std::ranges::any_of(paths_, &Path::wild);
}

bool Outcomes::is_exact() const {
  return !any_wild() && std::ranges::none_of(paths_, &Path::is_rough);
}

const Term* Outcomes::tree(const std::function<const Term*(const Path&)>& leaf) const {
  return subtree(paths_, 0, leaf);
}

const Term* Outcomes::subtree(std::span<const Path> paths, size_t depth,
                              const std::function<const Term*(const Path&)>& leaf) const {
  if (paths.size() == 1) return leaf(paths[0]);
  const auto taken = static_cast<size_t>(
      std::ranges::count_if(paths, [&](const Path& path) { return path.decisions[depth].second; }));
  const Term* then = subtree(paths.first(taken), depth + 1, leaf);
  return terms_->choice(paths[0].decisions[depth].first, then,
                        subtree(paths.subspan(taken), depth + 1, leaf));
}

const Term* Outcomes::when(const std::function<bool(const Path&)>& holds) const {
  const Term* truths[] = {terms_->boolean(false), terms_->boolean(true)};
  return tree([&](const Path& path) { return truths[holds(path) ? 1 : 0]; });
}

const Term* Outcomes::value_of(const Term* slot) const {
  const std::function<const Term*(const Path&, const Term*)> value = [&](const Path& path,
                                                                         const Term* at) {
    if (const Term* written = path.written(at)) return written;
    const Term* whole = at->parent() == nullptr ? nullptr : value(path, at->parent());
    if (whole == at->parent() || whole->form == Form::kChanged) return at;
    return terms_->substitute(at, {at->parent()}, {whole});
  };
  return tree([&](const Path& path) { return value(path, slot); });
}

const Term* Outcomes::when_risked(const Term* risk) const {
  return when([&](const Path& path) { return includes(path.risks, risk); });
}

TermList Outcomes::written() const {
  TermList slots;
  for (const Path& path : paths_) {
    for (const auto& [slot, value] : path.writes) {
      add_once(slots, slot);
    }
  }
  return slots;
}

TermList Outcomes::risks() const {
  TermList terms;
  for (const Path& path : paths_) {
    for (const Term* risk : path.risks) {
      add_once(terms, risk);
    }
  }
  return terms;
}

Walker::Walker(Terms& terms, const RegionCode& code, const Premises& premises,
               std::vector<bool> script, bool may_branch)
    : terms_(terms),
      code_(code),
      premises_(premises),
      script_(std::move(script)),
      may_branch_(may_branch),
      registers_(code.references) {}

Path Walker::run() {
  start();
  for (const Instruction* statement : code_.statements) {
    if (ended() || run_statement(*statement) != nullptr) break;
  }
  finish();
  return std::move(path_);
}

void Walker::start() {
  for (const auto& [reference, slot] : code_.references) {
    std::ranges::copy(slot->path(), std::back_inserter(present_));
  }
  if (premises_.when == nullptr || resolve(premises_.when) != terms_.boolean(true)) return;
  for (const auto& [slot, tree] : premises_.preset) {
    path_.writes.emplace_back(slot, thaw(resolve(tree)));
  }
}

void Walker::finish() {
  for (const auto& [holder, value] : registers_) {
    const auto stored = std::ranges::find(path_.writes, value, [](auto& w) { return w.second; });
    const Term* replacement = value->is_slot() ? path_.written(value) : nullptr;
    if (value->form == Form::kFresh && stored != path_.writes.end()) {
      path_.references[holder] = stored->first;
    } else if (value->is_slot() &&
               (replacement == nullptr || replacement->form == Form::kChanged)) {
      path_.references[holder] = value;
    }
  }
  TermList met = captured_;
  for (auto& [slot, value] : path_.writes) {
    value = freeze(value, met);
  }
  if (!path_.stops) return;
  path_.writes.clear();
  path_.risks.clear();
}

const Term* Walker::resolve(const Term* tree) {
  while (tree->form == Form::kChoice) {
    tree = tree->parts[decide(tree->parts[0]) ? 1 : 2];
  }
  return tree;
}

const Term* Walker::give_up() {
  if (!ended()) path_.wild = true;
  return terms_.constant(Value::none());
}

const Instruction* Walker::run_statement(const Instruction& statement) {
  const Block* block = statement.blocks.data();
  now_ = &terms_.inference().of(statement);
  switch (statement.op) {
    case Op::kLeave:
    case Op::kContinue:
    case Op::kReturn:
      return &statement;
    case Op::kStop:
    case Op::kRaise:
      path_.stops = true;
      return nullptr;
    case Op::kIf:
      if (now_->runs_job_code) give_up();
      if (!decide(argument(statement, 0))) ++block;
      break;
    // What raises in a handler makes the driver start the loop again; in a piece, it stops.
    case Op::kTry:
    case Op::kBlock:
      break;
    case Op::kLoop:
    case Op::kForEach:
      return skip_loop(statement), nullptr;
    case Op::kEmit:
      return give_up(), nullptr;
    default: {
      TermList arguments;
      for (size_t i = 0; i < statement.arguments.size(); ++i) {
        arguments.push_back(argument(statement, i));
      }
      const Term* value = ended() ? nullptr : evaluate(statement, arguments);
      if (value != nullptr && value->is_huge()) value = give_up();
      if (statement.result != kNoRegister && value != nullptr) registers_[statement.result] = value;
      return nullptr;
    }
  }
  for (const Instruction& inner : *block) {
    if (ended()) break;
    if (const Instruction* jump = run_statement(inner)) {
      const bool ends_here =
          statement.op == Op::kBlock && jump->op == Op::kLeave && jump->index == statement.index;
      return ends_here ? nullptr : jump;
    }
  }
  return nullptr;
}

// A loop that only builds new objects, such as a comprehension, leaves values that are unknown but
// owe nothing to the state.
void Walker::skip_loop(const Instruction& loop) {
  const Inference& inference = terms_.inference();
  IndexSet mutated;
  bool is_apart = exits_of(loop).empty();
  for_each_within(loop, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference.of(instruction);
    is_apart &= behaviour.stores.empty() && !behaviour.loads.intersects(code_.driver_variables) &&
                instruction.op != Op::kStop && instruction.op != Op::kRaise;
    mutated.merge(behaviour.mutated | behaviour.filled);
    path_.may_raise_unseen |= behaviour.may_raise;
  });
  for (const Register source : read_in(loop)) {
    const auto held = registers_.find(source);
    if (held == registers_.end()) {
      is_apart &= code_.tainted_registers.contains(source) ||
                  !inference.heap.reach(inference.registers[source]).intersects(mutated);
      continue;
    }
    Fresh* object = fresh(held->second);
    is_apart &= !held->second->stateful &&
                (object == nullptr || (object->entries.empty() && !object->is_sealed));
    if (object != nullptr) *object = {unknown(source), object->kind, true};
  }
  for (const Register result : assigned_in(loop)) {
    registers_[result] = unknown(result);
  }
  path_.is_rough = true;
  if (!is_apart) give_up();
}

const Term* Walker::unknown(Register holder) {
  const Term* term = terms_.make(Form::kUnknown, {.index = holder}, {});
  term->type = terms_.inference().registers[holder];
  return term;
}

const Term* Walker::argument(const Instruction& instruction, size_t position) {
  const Register source = instruction.arguments[position];
  if (const auto found = registers_.find(source); found != registers_.end()) {
    const auto reference = code_.references.find(source);
    if (reference != code_.references.end() && reference->second == found->second)
      enter(found->second);
    return found->second;
  }
  if (code_.tainted_registers.contains(source)) return give_up();
  const Term* input = terms_.input(source);
  input->type.merge(now_->arguments[position]);
  return input;
}

const Term* Walker::evaluate(const Instruction& instruction, const TermList& arguments) {
  const bool of_driver = code_.driver_variables.contains(instruction.index);
  const Term* first = arguments.empty() ? nullptr : arguments[0];
  const bool on_state = first != nullptr && (first->is_slot() || first->form == Form::kFresh) &&
                        (first->form == Form::kFresh || (first->type.kinds & ~kNone) == 0);
  if (now_->runs_job_code && instruction.op != Op::kGetItem &&
      (!now_->stores.empty() || now_->loads.intersects(terms_.inference().written))) {
    return give_up();
  }
  // The job's own `+=` is neither `+` nor sure to give back the object that it changes.
  if (now_->runs_job_code && instruction.op == Op::kInPlace) return give_up();
  switch (instruction.op) {
    case Op::kMove:
      return first;
    case Op::kLoad:
      if (of_driver) return read(enter(terms_.root(instruction.index)));
      break;
    case Op::kIsBound:
      if (of_driver) return terms_.boolean(has(enter(terms_.root(instruction.index))));
      break;
    case Op::kStore:
      if (!of_driver || first == nullptr) return give_up();
      return write(enter(terms_.root(instruction.index)), first), nullptr;
    case Op::kGetItem:
      if (!now_->stores.empty() || !now_->mutated.empty() ||
          now_->loads.intersects(terms_.inference().written)) {
        return give_up();
      }
      if (const Term* value = on_state ? get(first, arguments[1]) : nullptr) return value;
      break;
    case Op::kSetItem:
      // A set's members are slots too, but assigning one raises.
      if (!on_state || kind_of(first) == Kind::kSet) return give_up();
      return set(first, arguments[1], arguments[2]), nullptr;
    case Op::kGetAttribute:
    case Op::kSetAttribute:
      if (on_state && !now_->runs_job_code && kind_of(first) == Kind::kObject) {
        const Term* name = terms_.constant(Value::str(instruction.name));
        if (instruction.op == Op::kSetAttribute) return set(first, name, arguments[1]), nullptr;
        return fresh(first) != nullptr ? get(first, name) : read(slot_of(first, instruction.name));
      }
      break;
    case Op::kCompare:
      return compare(instruction, arguments);
    case Op::kUnpack: {
      const auto fits = [&](uint32_t id) {
        const Object& object = terms_.heap()[id];
        return object.is(kSequences) && !object.shifts && object.length == instruction.index;
      };
      const bool known = first->is(Op::kMakeTuple)
                             ? first->parts.size() == instruction.index
                             : on_state && !first->type.objects.empty() &&
                                   std::ranges::all_of(first->type.objects, fits);
      if (!known) break;
      TermList items;
      for (uint32_t i = 0; i < instruction.index; ++i) {
        const Term* key = terms_.integer(i);
        items.push_back(on_state ? get(first, key)
                                 : terms_.operation({.op = Op::kGetItem}, {first, key}));
        if (items.back() == nullptr) return give_up();
      }
      return terms_.operation({.op = Op::kMakeTuple}, items);
    }
    case Op::kCallMethod:
      if (const Term* value = on_state ? call_method(instruction, arguments) : nullptr)
        return value;
      break;
    case Op::kCallLibrary:
      if (const Term* value = extreme(instruction, arguments)) return value;
      break;
    default:
      break;
  }
  if (now_->has_effect()) return on_state ? change(instruction, arguments) : give_up();
  return compute(instruction, arguments);
}

const Term* Walker::compute(const Instruction& instruction, const TermList& arguments) {
  const Op op = instruction.op;
  const bool holds = op >= Op::kMakeTuple && op <= Op::kMakeObject;
  if (!holds) capture(op, arguments);
  TermList parts = arguments;
  for (const Term*& part : parts) {
    if (!holds && !(op == Op::kGetItem && part->is(Op::kMakeTuple))) part = current(part);
  }
  Instruction code{.op = op == Op::kInPlace ? Op::kBinary : op,
                   .index = instruction.index,
                   .name = instruction.name,
                   .keywords = instruction.keywords,
                   .constant = instruction.constant,
                   .line = instruction.line};
  const Term* term = terms_.operation(code, parts);
  const bool is_itself =
      term->form == Form::kOperation && term->parts == parts && term->code.op == code.op;
  if (is_itself || term->type.empty()) term->type.merge(now_->result);
  if (!is_itself) return term;
  if ((terms_.object_kinds(term) & kinds_of(kIterator)) != 0) return give_up();
  if (now_->may_raise) {
    term->may_raise = true;
    TermList met;
    add_once(path_.risks, freeze(term, met));
  }
  return is_allocation(terms_, term) || op == Op::kMakeObject ? allocate(term) : term;
}

// min and max of the state and other values, as the comparisons that CPython makes.
const Term* Walker::extreme(const Instruction& call, const TermList& arguments) {
  const size_t count = arguments.size() - call.keywords.size();
  const bool keyed = call.keywords == std::vector<std::string>{"key"};
  if (!among(call.name, {Operation::kMin, Operation::kMax}) || count < 2 ||
      (!keyed && !call.keywords.empty()) || std::ranges::none_of(arguments, &Term::stateful)) {
    return nullptr;
  }
  const auto rank = [&](const Term* value) {
    if (!keyed) return current(value);
    const Term* key = terms_.operation({.op = Op::kCall}, {arguments.back(), current(value)});
    key->may_raise = true;
    add_once(path_.risks, key);
    return key;
  };
  const Term* best = arguments[0];
  for (size_t i = 1; i < count; ++i) {
    const Term* worse = rank(best);
    const Term* better = terms_.operation(
        {.op = Op::kCompare, .name = call.name == Operation::kMax ? ">" : "<", .line = call.line},
        {rank(arguments[i]), worse});
    if (now_->may_raise && better->form != Form::kConstant) add_once(path_.risks, better);
    if (decide(better)) best = arguments[i];
  }
  return best;
}

const Term* Walker::compare(const Instruction& comparison, const TermList& arguments) {
  const Name& relation = comparison.name;
  const Term* left = arguments[0];
  const Term* right = arguments[1];
  if (relation.has(kIdentifies) && right == terms_.constant(Value::none())) {
    if (left->form == Form::kConstant || left->form == Form::kFresh || left->is(Op::kMakeTuple) ||
        (!left->type.empty() && (left->type.kinds & kNone) == 0)) {
      return terms_.boolean((left == right) == (relation == Operation::kIs));
    }
    return terms_.boolean(decide(terms_.is_none(left)) == (relation == Operation::kIs));
  }
  if (relation.has(kSearches) && (right->is_slot() || right->form == Form::kFresh)) {
    const auto kind = kind_of(right);
    if (kind && (kinds_of(*kind) & (kDicts | kSets)) != 0) {
      return terms_.boolean(has(right, left) == (relation == Operation::kIn));
    }
    Instruction test{.op = Op::kCompare, .name = "in", .line = comparison.line};
    return terms_.boolean(decide(compute(test, arguments)) == (relation == Operation::kIn));
  }
  return compute(comparison, arguments);
}

std::optional<bool> Walker::decided(const Term* condition) const {
  for (const Guard* guard : {&path_.decisions, &premises_.assumed}) {
    for (const auto& [known, truth] : *guard) {
      if (known == condition) return truth;
    }
  }
  return std::nullopt;
}

std::optional<bool> Walker::evident_truth(const Term* value) {
  if (value->is(Op::kUnary, Operation::kNot)) return !decide(value->parts[0]);
  if (value->is(Op::kUnary, Operation::kTruth)) return decide(value->parts[0]);
  if (value->is(Op::kMakeTuple)) return !value->parts.empty();
  if (const Fresh* object = fresh(value); object != nullptr && !object->is_opaque) {
    if (object->kind != Kind::kObject) return !object->entries.empty();
    if (is_always_true(terms_.heap().program().classes[object->maker->code.index])) return true;
  }
  if (value->form == Form::kConstant) {
    const Value& constant = value->code.constant;
    if ((kinds_of(constant.kind()) & (kNone | kBool | kInt)) != 0) return constant.number() != 0;
  }
  const auto is_never_empty = [&](uint32_t id) {
    const Object& object = terms_.heap()[id];
    if (object.kind == Kind::kObject)
      return is_always_true(terms_.heap().program().classes[object.index]);
    return !object.loses_items && std::ranges::any_of(object.parts, &Object::Part::from_birth);
  };
  if (value->is_slot() && (value->type.kinds & ~(kNone | kRecord)) == 0 &&
      std::ranges::all_of(value->type.objects, is_never_empty)) {
    return (value->type.kinds & kNone) == 0 || !decide(terms_.is_none(value));
  }
  if (value->is(Op::kRecord)) return true;
  return std::nullopt;
}

bool Walker::decide(const Term* condition) {
  constexpr size_t kMaxDecisions = 24;
  if (const auto truth = evident_truth(condition)) return *truth;
  condition = current(condition);
  if (const auto truth = decided(condition)) return *truth;
  const size_t depth = path_.decisions.size();
  if (ended() || (depth >= script_.size() && (!may_branch_ || depth >= kMaxDecisions))) {
    return give_up(), false;
  }
  path_.decisions.emplace_back(condition, depth >= script_.size() || script_[depth]);
  return path_.decisions.back().second;
}

}  // namespace chunkwise::analysis
