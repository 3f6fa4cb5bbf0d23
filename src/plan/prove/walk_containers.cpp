// Dicts, sets, lists and objects, in the driver's state or new, as a Walker sees them.
#include <algorithm>

#include "analysis/infer/inferrer.h"
#include "plan/prove/walker.h"

namespace chunkwise::analysis {
namespace {

bool holds_fresh(const Term* term) {
  return term->form == Form::kFresh ||
         (term->is(Op::kMakeTuple) && std::ranges::any_of(term->parts, holds_fresh));
}

std::optional<Kind> kind_made_by(const Term* maker) {
  if (maker->is(Op::kMakeList)) return Kind::kList;
  if (maker->is(Op::kMakeSet)) return Kind::kSet;
  if (maker->is(Op::kMakeDict)) return Kind::kDict;
  if (maker->is(Op::kMakeObject)) return Kind::kObject;
  const bool is_followed = maker->is(Op::kCallLibrary) && maker->parts.empty() &&
                           among(maker->code.name, {Operation::kList, Operation::kSet,
                                                    Operation::kDict, Operation::kCounter});
  return is_followed ? container_made_by(maker->code.name) : std::nullopt;
}

}  // namespace

bool is_allocation(const Terms& terms, const Term* term) {
  if (term->form != Form::kOperation) return false;
  if (kind_made_by(term))
    return !term->is(Op::kMakeObject) || !terms.heap().mutable_reach(term->type).empty();
  const bool looks_up = term->is(Op::kLoad) || term->is(Op::kGetAttribute) ||
                        term->is(Op::kCallMethod, Operation::kGet) ||
                        (term->is(Op::kGetItem) && !term->parts[1]->is(Op::kMakeSlice));
  return !looks_up && std::ranges::any_of(term->type.objects, [&](uint32_t id) {
    return terms.heap()[id].is_mutable && !terms.heap()[id].at_entry;
  });
}

bool may_be_default(const Terms& terms, const Term* slot) {
  return slot->form == Form::kAttribute &&
         std::ranges::any_of(slot->parent()->type.objects, [&](uint32_t id) {
           const Object& object = terms.heap()[id];
           return object.kind == Kind::kObject &&
                  terms.loop().program.classes[object.index].constants.contains(slot->code.name) &&
                  !terms.heap().always_has(object, Value::str(slot->code.name));
         });
}

Walker::Fresh* Walker::fresh(const Term* term) {
  return term->form == Form::kFresh ? &fresh_[term->code.index] : nullptr;
}

const Term* Walker::allocate(const Term* maker) {
  const auto kind = kind_made_by(maker);
  Fresh& object = fresh_.emplace_back(Fresh{maker, kind.value_or(Kind::kList), !kind});
  const TermList& parts = maker->parts;
  for (size_t i = 0; kind && i < parts.size(); ++i) {
    if (kind == Kind::kList) object.entries.emplace_back(nullptr, parts[i]);
    if (kind == Kind::kSet) object.entries.emplace_back(parts[i], terms_.boolean(true));
    if (kind == Kind::kDict && i % 2 == 0) object.entries.emplace_back(parts[i], parts[i + 1]);
    if (kind == Kind::kObject) {
      object.entries.emplace_back(terms_.constant(Value::str(maker->code.keywords[i])), parts[i]);
    }
  }
  const Term* term =
      terms_.make(Form::kFresh, {.index = static_cast<uint32_t>(fresh_.size() - 1)}, {});
  term->type = maker->type;
  return term;
}

const Term* Walker::thaw(const Term* value) {
  if (value->form == Form::kChoice) return thaw(resolve(value));
  if (value->form != Form::kOperation) return value;
  TermList parts = value->parts;
  if (kind_made_by(value) || value->is(Op::kMakeTuple)) {
    std::ranges::transform(parts, parts.begin(), [&](const Term* part) { return thaw(part); });
  }
  const Term* maker = terms_.make(Form::kOperation, value->code, parts);
  maker->type.merge(value->type);
  return kind_made_by(value) || is_allocation(terms_, value) ? allocate(maker) : maker;
}

// The term without kFresh. `met` gains the mutable objects in it, none of which may come twice.
const Term* Walker::freeze(const Term* value, TermList& met) {
  const Fresh* object = fresh(value);
  const bool is_borrowed = !value->stateful && object == nullptr && !value->is(Op::kMakeTuple) &&
                           !terms_.heap().mutable_reach(value->type).empty();
  if (object != nullptr || (is_borrowed && !value->invariant)) {
    if (includes(met, value)) return give_up();
    met.push_back(value);
  }
  if (object == nullptr && (value->is_slot() || value->parts.empty())) return value;
  Instruction code = object == nullptr ? value->code : object->maker->code;
  TermList parts = object == nullptr ? value->parts : object->maker->parts;
  if (object != nullptr && !object->is_opaque) {
    const Kind kind = object->kind;
    parts.clear();
    code.keywords.clear();
    for (const auto& [key, item] : object->entries) {
      if (kind == Kind::kObject) code.keywords.emplace_back(key->code.constant.text());
      if (kind != Kind::kObject && kind != Kind::kList) parts.push_back(key);
      if (kind != Kind::kSet) parts.push_back(item);
    }
    if (kind != Kind::kObject) {
      code = {.op = kind == Kind::kList  ? Op::kMakeList
                    : kind == Kind::kSet ? Op::kMakeSet
                                         : Op::kMakeDict};
    }
    if (kind == Kind::kCounter) {
      parts = parts.empty() ? parts : TermList{terms_.make(Form::kOperation, code, parts)};
      code = object->maker->code;
    }
  }
  // Only a literal or a call that changes a container keeps the very objects that it is given.
  TermList local;
  const bool keeps =
      value->form == Form::kChanged || (code.op >= Op::kMakeTuple && code.op <= Op::kMakeObject);
  for (const Term*& part : parts) {
    part = freeze(part, keeps ? met : (local = {}));
  }
  const Term* frozen = terms_.make((object == nullptr ? value : object->maker)->form, code, parts);
  frozen->type.merge(object == nullptr ? value->type : object->maker->type);
  return frozen;
}

void Walker::seal(const Term* value, TermList& met) {
  freeze(value, met);
  for (const Term* inside : met) {
    if (Fresh* object = fresh(inside)) object->is_sealed = true;
  }
}

// A term holds its parts as they are now, but a shallow copy, a slice or a sum of sequences shares
// what is inside them. What it shares must neither change afterwards nor be kept a second time.
void Walker::capture(Op op, const TermList& arguments) {
  const Heap& heap = terms_.heap();
  const IndexSet result = heap.mutable_reach(now_->result);
  const bool projects = op == Op::kGetItem && arguments[0]->is(Op::kMakeTuple) &&
                        arguments[1]->is_integer() && arguments[1]->code.constant.number() >= 0;
  if (result.empty() || projects) return;
  const bool is_operator = op == Op::kBinary || op == Op::kInPlace;
  for (size_t i = 0; i < std::min(arguments.size(), now_->arguments.size()); ++i) {
    const Term* argument = arguments[i];
    const bool is_new = fresh(argument) != nullptr;
    Abstract shared = is_new ? Abstract{} : now_->arguments[i];
    for (const uint32_t id : now_->arguments[i].objects) {
      shared.merge(heap.contents(heap[id]));
    }
    // A call may return the argument itself.
    if (is_new && !is_operator && op != Op::kGetItem) shared.merge(argument->type);
    if (!heap.reach(shared).intersects(result)) continue;
    const auto earlier = std::ssize(captured_);
    seal(argument, captured_);
    const bool takes_new = std::any_of(captured_.begin() + earlier, captured_.end(),
                                       [&](const Term* term) { return fresh(term) != nullptr; });
    // Any other result would make those objects again wherever it is used.
    if (takes_new && !(is_operator && arguments[0]->stateful)) give_up();
  }
}

// The one kind of container that the term is; OrderedDict and deque count as dict and list.
std::optional<Kind> Walker::kind_of(const Term* container) const {
  if (container->form == Form::kFresh) {
    const Fresh& object = fresh_[container->code.index];
    return object.is_opaque ? std::nullopt : std::optional(object.kind);
  }
  std::optional<Kind> result;
  for (const uint32_t id : container->type.objects) {
    Kind kind = terms_.heap()[id].kind;
    kind = kind == Kind::kOrderedDict ? Kind::kDict : kind == Kind::kDeque ? Kind::kList : kind;
    if (result && result != kind) return std::nullopt;
    result = kind;
  }
  return (container->type.kinds & ~kNone) == 0 ? result : std::nullopt;
}

// Where a new object keeps the value for `key`; null if it has none.
const Term** Walker::entry(Fresh& object, const Term* key) {
  if (object.kind == Kind::kList) {
    const auto size = static_cast<int64_t>(object.entries.size());
    const int64_t at = key->is_integer() ? key->code.constant.number() : size;
    if (at >= -size && at < size) return &object.entries[at < 0 ? at + size : at].second;
    return give_up(), nullptr;
  }
  const Term** found = nullptr;
  for (auto& [known, value] : object.entries) {
    if (known == key && found == nullptr) {
      found = &value;
    } else if (terms_.may_be_equal(key, known, key)) {
      give_up();
    }
  }
  return found;
}

const Term* Walker::slot_of(const Term* container, const Term* key) {
  const Term* replacement = path_.written(container);
  const bool fits =
      (kinds_of(*kind_of(container)) & kSequences) == 0 || key->type.only(kWhole | kNone);
  if (key->stateful || holds_fresh(key) || !fits || replacement != nullptr) give_up();
  return enter(terms_.item(container, key));
}

const Term* Walker::slot_of(const Term* owner, const std::string& attribute) {
  return enter(terms_.attribute(owner, attribute));
}

// Two slots are told apart only if their keys cannot be equal.
const Term* Walker::enter(const Term* slot) {
  if (includes(path_.accessed, slot)) return slot;
  if (slot->parent() != nullptr) enter(slot->parent());
  for (const Term* other : path_.accessed) {
    if (slot->form == Form::kItem && other->form == Form::kItem &&
        other->parent() == slot->parent() &&
        terms_.may_be_equal(slot->parent(), slot->parts[1], other->parts[1])) {
      give_up();
    }
  }
  path_.accessed.push_back(slot);
  return slot;
}

bool Walker::has(const Term* container, const Term* key) {
  Fresh* object = fresh(container);
  return object != nullptr ? entry(*object, key) != nullptr : has(slot_of(container, key));
}

bool Walker::has(const Term* slot) {
  if (path_.written(slot) != nullptr || includes(present_, slot)) return true;
  const Term* parent = slot->parent();
  const bool may_lack_hash =
      slot->form == Form::kItem && !terms_.heap().is_hashable(slot->parts[1]->type);
  if (may_lack_hash || (parent != nullptr && (parent->type.kinds & kNone) != 0 &&
                        decided(terms_.is_none(parent)) != false)) {
    add_once(path_.risks, terms_.has(slot));
  }
  return terms_.always_there(slot) || decide(terms_.has(slot));
}

// Null if it is not a plain lookup in a container.
const Term* Walker::get(const Term* container, const Term* key) {
  const auto kind = kind_of(container);
  if (Fresh* object = fresh(container)) {
    if (key->is(Op::kMakeSlice)) return nullptr;
    if (!kind || kind == Kind::kSet) return give_up();
    if (kind == Kind::kObject && key->is_integer()) return nullptr;
    const Term** found = entry(*object, key);
    return found != nullptr ? *found : kind == Kind::kCounter ? terms_.integer(0) : give_up();
  }
  if (!kind || (kinds_of(*kind) & (kDicts | kSequences)) == 0 || key->is(Op::kMakeSlice) ||
      (path_.written(container) != nullptr && path_.written(container)->form == Form::kChanged)) {
    return nullptr;
  }
  // A tuple never changes, so one that has been replaced can still be read.
  const Term* slot = kind == Kind::kTuple && key->is_integer() ? terms_.item(container, key)
                                                               : slot_of(container, key);
  if (kind == Kind::kCounter && !has(slot)) return terms_.integer(0);
  if (kind == Kind::kDefaultDict && path_.written(slot) == nullptr &&
      decided(terms_.has(slot)) == false) {
    write(slot, default_of(container));
  }
  return read(slot);
}

const Term* Walker::read(const Term* slot) {
  if (const Term* value = path_.written(slot)) return value->form == Form::kChanged ? slot : value;
  if (decided(terms_.has(slot)) == false && !ended()) path_.stops = true;
  if (includes(present_, slot) || decided(terms_.has(slot))) return slot;
  const Term* parent = slot->parent();
  if (!terms_.always_there(slot) || (parent != nullptr && (parent->type.kinds & kNone) != 0 &&
                                     decided(terms_.is_none(parent)) != false)) {
    add_once(path_.risks, slot);
    if (parent != nullptr && kind_of(parent) == Kind::kDefaultDict) path_.created.push_back(slot);
  }
  present_.push_back(slot);
  return slot;
}

const Term* Walker::default_of(const Term* dict) {
  Abstract factory;
  for (const uint32_t id : dict->type.objects) {
    factory.merge(terms_.heap()[id].factory);
  }
  if (factory.kinds != 0 || factory.objects.size() != 1) return give_up();
  const Object& callable = terms_.heap()[*factory.objects.begin()];
  if (callable.name == "builtins.int") return terms_.integer(0);
  if (callable.name == "builtins.float") return terms_.constant(Value::real(0));
  const Term* maker = terms_.operation({.op = Op::kCallLibrary, .name = callable.name}, {});
  return kind_made_by(maker) ? allocate(maker) : give_up();
}

void Walker::set(const Term* container, const Term* key, const Term* value) {
  const auto kind = kind_of(container);
  if (!kind || kind == Kind::kTuple || key->is(Op::kMakeSlice)) return void(give_up());
  if (Fresh* object = fresh(container)) {
    if (object->is_sealed) return void(give_up());
    if (const Term** found = entry(*object, key)) {
      *found = value;
    } else {
      object->entries.emplace_back(key, value);
    }
    return;
  }
  write(kind == Kind::kObject ? slot_of(container, std::string(key->code.constant.text()))
                              : slot_of(container, key),
        value);
}

void Walker::write(const Term* slot, const Term* value) {
  if (ended()) return;
  // Its key is hashed anyway.
  if (slot->form == Form::kItem && (slot->parent()->type.kinds & kNone) == 0)
    std::erase(path_.risks, terms_.has(slot));
  // Only a method that changes a default leaves it with the class.
  const bool may_create = may_be_default(terms_, slot) && value->form != Form::kChanged;
  if (may_create && value == slot) return void(give_up());
  const auto known = std::ranges::find(path_.writes, slot, [](auto& write) { return write.first; });
  if (known == path_.writes.end()) {
    if (value == slot) return;
    if (may_create || (!includes(present_, slot) && decided(terms_.has(slot)) != true &&
                       !terms_.always_there(slot))) {
      path_.created.push_back(slot);
    }
    path_.writes.emplace_back(slot, value);
  } else if (known->second->form == Form::kChanged && value->form != Form::kChanged) {
    // The object at loop entry has changed, and may be seen from elsewhere.
    if (value != slot && terms_.loop().facts[slot->variable()].elements_escape) give_up();
    if (value != slot) known->second = value;
  } else if (value == slot) {
    path_.writes.erase(known);
  } else {
    known->second = value;
  }
}

// Null if it is not one of the methods that work on one slot.
const Term* Walker::call_method(const Instruction& call, const TermList& arguments) {
  const auto kind = kind_of(arguments[0]);
  if (!kind || !call.keywords.empty() || arguments.size() < 2 || arguments.size() > 3)
    return nullptr;
  const Term* none = terms_.constant(Value::none());
  if (kind == Kind::kSet && call.name == Operation::kAdd && arguments.size() == 2) {
    if (!has(arguments[0], arguments[1])) set(arguments[0], arguments[1], terms_.boolean(true));
    return none;
  }
  if ((kinds_of(*kind) & kDicts) == 0 ||
      !among(call.name, {Operation::kGet, Operation::kSetDefault}))
    return nullptr;
  if (has(arguments[0], arguments[1])) return get(arguments[0], arguments[1]);
  const Term* fallback = arguments.size() == 3 ? arguments[2] : none;
  if (call.name == Operation::kSetDefault) set(arguments[0], arguments[1], fallback);
  return fallback;
}

// A call that changes its first argument as a whole.
const Term* Walker::change(const Instruction& call, const TermList& arguments) {
  const Term* container = arguments[0];
  const Term* none = terms_.constant(Value::none());
  if (!now_->stores.empty() || !now_->filled.empty() ||
      !(now_->mutated - now_->arguments[0].objects).empty()) {
    return give_up();
  }
  if (Fresh* object = fresh(container)) {
    if (object->is_sealed) return give_up();
    const bool appends = call.name == Operation::kAppend ||
                         (call.name == Operation::kHeapPush && object->entries.empty());
    if (kind_of(container) != Kind::kList || !appends || arguments.size() != 2) return give_up();
    object->entries.emplace_back(nullptr, arguments[1]);
    return none;
  }
  const Term* replacement = path_.written(container);
  if (replacement != nullptr && replacement->form != Form::kChanged) return give_up();
  // The arguments are frozen at the region's end, but `extend` and the like look at them now.
  for (size_t i = 1; call.name != Operation::kAppend && i < arguments.size(); ++i) {
    TermList met;
    seal(arguments[i], met);
  }
  TermList parts = arguments;
  parts[0] = current(container);
  enter(container);
  const Term* changed = terms_.make(Form::kChanged, call, parts);
  changed->type = container->type;
  add_once(present_, container);
  write(container, changed);
  if (call.op == Op::kInPlace) return container->type.kinds == 0 ? container : give_up();
  if (now_->result.only(kNone)) return none;
  // What it returns is of no use to any fold.
  const Term* returned = terms_.make(Form::kOperation, {.op = Op::kStop}, {changed});
  returned->type.merge(now_->result);
  return returned;
}

// The value as it is now, for an operation that looks at all of it.
const Term* Walker::current(const Term* value) {
  if (!value->is_slot()) {
    TermList met;
    const bool holds_state = value->is(Op::kMakeTuple) && value->stateful &&
                             !path_.writes.empty() &&
                             !terms_.heap().mutable_reach(value->type).empty();
    return holds_state                                                ? give_up()
           : value->form == Form::kFresh || value->is(Op::kMakeTuple) ? freeze(value, met)
                                                                      : value;
  }
  for (const auto& [slot, replacement] : path_.writes) {
    if (slot != value && slot->is_within(value)) return give_up();
  }
  const Term* replacement = path_.written(value);
  return replacement != nullptr && replacement->form == Form::kChanged ? replacement : value;
}

}  // namespace chunkwise::analysis
