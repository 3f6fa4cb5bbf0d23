// A loop over a held collection, whose turns take its entries in place of records.
#include <algorithm>

#include "analysis/edit.h"
#include "frontend/lower/lowerer.h"
#include "frontend/remote/stand_in.h"
#include "program/operations.h"
#include "transform/sides.h"

namespace chunkwise {
namespace {

// Finds where the body uses the dict that it loops over, at the key of the turn.
class OwnEntry {
 public:
  OwnEntry(const Function& body, VariableIndex dict, Register key)
      : definitions_(analysis::sole_definitions(body)), dict_(dict), key_(key) {}

  bool is_dict(Register reg) const {
    const Instruction* source = origin(reg);
    return source != nullptr && source->op == Op::kLoad && source->index == dict_;
  }

  bool reads_item(const Instruction& use) const {
    return use.op == Op::kGetItem ||
           (use.op == Op::kCallMethod && use.keywords.empty() &&
            ((use.name == Operation::kGet && use.arguments.size() <= 3) ||
             (use.name == Operation::kGetItem && use.arguments.size() == 2)));
  }

  bool is_at_own_key(const Instruction& use) const {
    return (reads_item(use) || use.op == Op::kSetItem) && use.arguments.size() >= 2 &&
           is_dict(use.arguments[0]) && origin(use.arguments[1]) == definitions_[key_] &&
           !std::ranges::any_of(use.arguments.begin() + 1, use.arguments.end(),
                                [&](Register other) { return is_dict(other); });
  }

  // Whether the instruction uses the dict in another way than by copying it to a register.
  bool is_other_use(const Instruction& use) const {
    return !is_at_own_key(use) && !(use.op == Op::kMove && is_dict(use.result)) &&
           std::ranges::any_of(use.arguments, [&](Register each) { return is_dict(each); });
  }

 private:
  const Instruction* origin(Register reg) const {
    const Instruction* source = reg < definitions_.size() ? definitions_[reg] : nullptr;
    return source != nullptr && source->op == Op::kMove ? origin(source->arguments[0]) : source;
  }

  std::vector<const Instruction*> definitions_;
  VariableIndex dict_;
  Register key_;
};

}  // namespace

void Lowerer::lower_entry() {
  const HeldShape& shape = result_.lowered.source.emplace(entries_->shape(result_.definitions));
  const auto field = [&](uint32_t index) {
    return Operand::in(out_->value({.op = Op::kField, .index = index}));
  };
  const Operand key = shape.format.key ? field(0) : Operand::none();
  const Operand value = shape.format.value ? field(1) : Operand::none();
  entry_key_ = key.reg;
  result_.entry_value = value.reg;
  if (shape.format.value) out_->move(entry_now_ = out_->new_register(), value.reg);

  const bool takes_key = shape.format.key && entries_->part == EntryPart::kKeys;
  lower_turn(0, takes_key                             ? key
                : entries_->part == EntryPart::kItems ? Operand::tuple({key, value})
                                                      : value);
  if (!entries_->write_back) return;
  const std::string& name = NativeType<StandIn>::of(entries_->owner.ptr()).name();
  const Place place = Place::fixed(shape.format.key ? py::object(py::dict()) : py::list());
  const Operand gathered = read_place(place, name);
  result_.new_entries = variable(place, name, nullptr);
  if (shape.format.key) {
    out_->effect({.op = Op::kSetItem, .arguments = {gathered.reg, key.reg, entry_now_}});
  } else {
    emit(Op::kCallMethod, {gathered, Operand::in(entry_now_)}, "append");
  }
}

// In `for k in d`, d[k] is the turn's own value, and needs no join.
void Lowerer::use_own_entry() {
  if (entry_key_ == kNoRegister || entry_now_ == kNoRegister) return;
  const auto holds_dict = [&](const Place& place) { return place.get().is(entries_->owner); };
  const auto found = std::ranges::find_if(result_.places, holds_dict);
  if (std::ranges::count_if(result_.places, holds_dict) != 1 ||
      assumptions_.assigned.contains(*found)) {
    return;
  }
  const auto dict = static_cast<VariableIndex>(found - result_.places.begin());
  const auto loads_it = [&](const Instruction& each) {
    return each.op == Op::kLoad && each.index == dict;
  };
  bool used_otherwise = false;
  for (const Function& function : std::span(program_.functions).subspan(1)) {
    for_each_instruction(function.body, [&](auto& each) { used_otherwise |= loads_it(each); });
  }
  Function& body = program_.functions.front();
  const OwnEntry own(body, dict, entry_key_);
  std::vector<Instruction*> own_uses;
  std::set<const Instruction*> other_lookups;
  for_each_instruction(body.body, [&](Instruction& use) {
    if (own.is_at_own_key(use)) own_uses.push_back(&use);
    if (!own.is_other_use(use)) return;
    used_otherwise = true;
    if (use.op == Op::kGetItem && own.is_dict(use.arguments[0])) other_lookups.insert(&use);
  });
  for (Instruction* use : own_uses) {
    const bool sets = use->op == Op::kSetItem;
    result_.sets_entries |= sets;
    *use = {.op = Op::kMove,
            .result = sets ? entry_now_ : use->result,
            .arguments = {sets ? use->arguments[2] : entry_now_},
            .line = use->line};
  }
  if (used_otherwise) {
    const bool inserts = result_.lowered.source->empty.kind() == Kind::kDefaultDict;
    // A lookup that would insert is left to the driver, where the loop's iterator notices it.
    analysis::rewrite(body, body.body, [&](const Instruction& lookup, analysis::Builder& out) {
      if (!inserts || other_lookups.erase(&lookup) == 0) return false;
      return analysis::look_up_or_stop(lookup, out), true;
    });
    return;
  }
  unused_dict_ = dict;
  for_each_instruction(body.body, [&](Instruction& each) {
    if (loads_it(each))
      each = {.op = Op::kConstant, .result = each.result, .constant = Value::none()};
  });
}

}  // namespace chunkwise
