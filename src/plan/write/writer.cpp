#include "plan/write/writer.h"

#include "plan/prove/walker.h"

namespace chunkwise::analysis {

Register TermWriter::parameter(const Term* term) {
  arguments.push_back(term);
  parameters.push_back(out_.new_register());
  return parameters.back();
}

// A copy would lose an object's identity, or a set's order.
bool TermWriter::is_made_in_driver(const Term* term) const {
  if (term->form == Form::kInput || (term->is(Op::kLoad) && !term->invariant)) return false;
  if (term->is(Op::kMakeTuple) || term->form == Form::kChoice) {
    return std::any_of(term->parts.begin() + (term->form == Form::kChoice ? 1 : 0),
                       term->parts.end(),
                       [&](const Term* part) { return is_made_in_driver(part); });
  }
  const Heap& heap = terms_.heap();
  const Abstract everything = heap.everything_in(term->type);
  return is_allocation(terms_, term) || !heap.mutable_reach(term->type).empty() ||
         (everything.kinds & kForeign) != 0 ||
         (heap.object_kinds(everything.objects) & (kSets | kBuilt | kinds_of(Kind::kFunction))) !=
             0;
}

Register TermWriter::value(const Term* term) {
  for (const auto* table : {&bound_, &known_}) {
    if (const auto found = table->find(term); found != table->end()) return found->second;
  }
  if (place_ == Place::kDriver && !term->stateful && !term->invariant && !is_made_in_driver(term)) {
    return bound_[term] = parameter(term);
  }
  const Register result = compute(term);
  if (term->stateful || !is_made_in_driver(term)) known_[term] = result;
  return result;
}

Register TermWriter::compute(const Term* term) {
  if (term->form == Form::kInput) return term->code.index;
  if (term->is_slot()) return read(term);
  if (term->form == Form::kHas) {
    const Term* slot = term->parts[0];
    if (slot->form == Form::kRoot) return out_.is_bound(slot->variable());
    const Register container = value(slot->parent());
    return out_.compare(key(slot), "in", container);
  }
  if (term->form == Form::kChoice) {
    const Register result = out_.new_register();
    branch(
        term->parts[0], [&] { out_.move(result, value(term->parts[1])); },
        [&] { out_.move(result, value(term->parts[2])); });
    return result;
  }
  Instruction instruction = term->code;
  for (const Term* part : term->parts) {
    instruction.arguments.push_back(value(part));
  }
  const Register container = instruction.arguments.empty() ? kNoRegister : instruction.arguments[0];
  if (term->form != Form::kChanged) return out_.value(std::move(instruction));
  out_.effect(std::move(instruction));
  return container;
}

Register TermWriter::key(const Term* slot) {
  const Term* term = slot->parts[1];
  if (const auto found = keys_.find(slot); found != keys_.end()) return found->second;
  for (const auto& [other, holder] : keys_) {
    if (other->parts[1] == term && term->form != Form::kConstant) return holder;
  }
  return term->form == Form::kConstant ? out_.constant(term->code.constant) : value(term);
}

Register TermWriter::read(const Term* slot) {
  if (slot->form == Form::kRoot) return out_.load(slot->variable());
  const Register parent = value(slot->parent());
  if (slot->form == Form::kItem) return out_.get_item(parent, key(slot));
  return out_.value({.op = Op::kGetAttribute, .arguments = {parent}, .name = slot->code.name});
}

void TermWriter::assign(const Term* slot, const Term* tree) {
  if (tree->form == Form::kChoice && tree->stateful) {
    return branch(
        tree->parts[0], [&] { assign(slot, tree->parts[1]); },
        [&] { assign(slot, tree->parts[2]); });
  }
  if (tree == slot) return;
  if (tree->form == Form::kChanged) return void(value(tree));
  if (slot->form == Form::kItem && terms_.object_kinds(slot->parent()) == kinds_of(Kind::kSet)) {
    const Register set = value(slot->parent());
    return out_.effect({.op = Op::kCallMethod, .arguments = {set, key(slot)}, .name = "add"});
  }
  put(slot, value(tree));
}

void TermWriter::put(const Term* slot, Register value) {
  std::erase_if(known_, [&](const auto& entry) { return entry.first->contains(slot); });
  if (slot->form == Form::kRoot) return out_.store(slot->variable(), value);
  const Term* parent = slot->parent();
  const Register container = this->value(parent);
  const auto is_frozen = [&](uint32_t id) { return !terms_.heap()[id].is_mutable; };
  if (parent->type.objects.empty() || !std::ranges::all_of(parent->type.objects, is_frozen)) {
    if (slot->form == Form::kItem) return out_.set_item(container, key(slot), value);
    return out_.effect(
        {.op = Op::kSetAttribute, .arguments = {container, value}, .name = slot->code.name});
  }
  const Object& object = terms_.heap()[*parent->type.objects.begin()];
  const bool is_tuple = object.kind == Kind::kTuple;
  Instruction rebuilt{.op = is_tuple ? Op::kMakeTuple : Op::kMakeObject,
                      .index = is_tuple ? 0 : object.index};
  for (const Object::Part& part : object.parts) {
    if (!is_tuple) rebuilt.keywords.emplace_back(part.key.text());
    const Term* other = is_tuple ? terms_.item(parent, terms_.constant(part.key))
                                 : terms_.attribute(parent, rebuilt.keywords.back());
    rebuilt.arguments.push_back(other == slot ? value : read(other));
  }
  put(parent, out_.value(std::move(rebuilt)));
}

void TermWriter::branch(const Term* condition, const Builder::Fill& then,
                        const Builder::Fill& otherwise) {
  const Register truth = value(condition);
  const auto before = known_;
  auto after = known_;
  const auto scoped = [&](const Builder::Fill& fill) {
    return [&] {
      known_ = before;
      if (fill) fill();
      std::erase_if(after, [&](const auto& entry) {
        const auto still = known_.find(entry.first);
        return still == known_.end() || still->second != entry.second;
      });
    };
  };
  out_.branch(truth, scoped(then), scoped(otherwise));
  known_ = std::move(after);
}

void TermWriter::under(const Guard& guard, const Builder::Fill& then, size_t from) {
  if (from == guard.size()) return then();
  const Builder::Fill rest = [&] { under(guard, then, from + 1); };
  const auto& [condition, truth] = guard[from];
  branch(condition, truth ? rest : Builder::Fill(), truth ? Builder::Fill() : rest);
}

void TermWriter::when(const Term* tree, const Builder::Fill& then) {
  if (tree == terms_.boolean(true)) return then();
  if (tree->form != Form::kChoice) return;
  branch(tree->parts[0], [&] { when(tree->parts[1], then); }, [&] { when(tree->parts[2], then); });
}

}  // namespace chunkwise::analysis
