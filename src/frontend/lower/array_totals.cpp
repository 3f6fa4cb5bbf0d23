#include <algorithm>
#include <map>
#include <set>

#include "analysis/edit.h"
#include "base/optimisation.h"
#include "frontend/lower/array_changes.h"
#include "program/operations.h"
#include "program/packages.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

using namespace analysis;

constexpr int64_t kMostItems = 1 << 15;
// Adding a whole array takes a step for each item.
constexpr int64_t kMostItemsAddedAtOnce = 1 << 10;
// The variable, the caller, and the table of constants in cpython/package_calls.cpp.
constexpr int kOwnHolders = 3;

// One variable's `a += x`, `a[i] += x`, `a[i, j] += x` and `a[i][j] += x`.
class TotalWriter {
 public:
  TotalWriter(LoweredLoop& lowered, VariableIndex variable, py::handle array)
      : program_(lowered.program),
        body_(program_.functions[program_.body]),
        variable_(variable),
        kind_(array.attr("dtype").attr("kind").cast<std::string>()),
        size_(array.attr("size").cast<int64_t>()),
        types_(Survey(lowered).registers_of(program_.body)),
        definitions_(sole_definitions(body_)) {
    for (const py::handle length : array.attr("shape")) {
      shape_.push_back(length.cast<int64_t>());
    }
  }

  bool run() {
    list(body_.body, false);
    bool fits = size_ <= kMostItems;
    for (const Function& function : program_.functions) {
      for_each_instruction(function.body, [&](const Instruction& step) {
        if (step.index != variable_ || step.op < Op::kLoad || step.op > Op::kIsBound) return;
        fits = fits && &function == &body_ &&
               (step.op == Op::kLoad ? follow(step, {}) : dropped_.contains(&step));
      });
    }
    if (!fits || additions_.empty() || !CW_OPTIMISE("array_totals")) return false;
    rewrite(body_, body_.body, [&](const Instruction& step, Builder& out) {
      if (additions_.contains(&step)) write(additions_.at(&step), step.arguments[1], out);
      return dropped_.contains(&step);
    });
    return true;
  }

 private:
  void list(const Block& block, bool may_be_caught) {
    for (const Instruction& step : block) {
      if ((step.op == Op::kConstant || step.op == Op::kField) && step.result != kNoRegister &&
          definitions_[step.result] == &step) {
        short_.insert(step.result);
      }
      if (may_be_caught) caught_.insert(&step);
      rest_of_block_[&step] = {&step, block.data() + block.size()};
      for (const Register argument : step.arguments) {
        users_[argument].push_back(&step);
      }
      const bool catches =
          step.op == Op::kTry && (step.blocks[1].empty() || step.blocks[1][0].op != Op::kStop);
      for (const Block& inner : step.blocks) {
        list(inner, may_be_caught || catches);
      }
    }
  }

  // `part` gives the array, or what these indexes lead to.
  bool follow(const Instruction& part, std::vector<Register> indexes) {
    dropped_.insert(&part);
    if (part.result == kNoRegister || definitions_[part.result] != &part) return false;
    const std::vector<const Instruction*>& users = users_[part.result];
    if (users.empty() || users[0]->arguments[0] != part.result) return false;
    const Instruction& next = *users[0];
    if (!indexes.empty() && !is_followed_at_once(part, next)) return false;
    if (next.op == Op::kGetItem) {
      const Instruction* const key = definitions_[next.arguments[1]];
      const bool is_tuple = key != nullptr && key->op == Op::kMakeTuple && key + 1 == &next;
      std::ranges::copy(is_tuple ? key->arguments : std::vector{next.arguments[1]},
                        std::back_inserter(indexes));
    }
    const bool adds = next.op == Op::kGetItem || next.op == Op::kMove
                          ? follow(next, std::move(indexes))
                          : is_addition(part, next, indexes);
    return adds && std::ranges::all_of(users, [&](auto* user) { return dropped_.contains(user); });
  }

  // An item is read only when it is added to. So nothing may come between that would hide the
  // read's error, or change the item.
  bool is_followed_at_once(const Instruction& read, const Instruction& user) const {
    const std::span<const Instruction> rest = rest_of_block_.at(&read);
    const auto place =
        std::ranges::find(rest, &user, [](const Instruction& step) { return &step; });
    return place != rest.end() && std::all_of(rest.begin(), place, [&](const Instruction& between) {
             bool is_apart = exits_of(between).empty();
             for_each_within(between, [&](const Instruction& step) {
               is_apart &= step.op != Op::kInPlace || !may_be_array(step.arguments[0]);
             });
             return is_apart;
           });
  }

  bool may_be_array(Register value) const { return (types_[value].kinds & kBuilt) != 0; }

  bool is_addition(const Instruction& part, const Instruction& sum,
                   const std::vector<Register>& indexes) {
    if (sum.op != Op::kInPlace || sum.name != Operation::kPlus || sum.arguments[1] == part.result ||
        users_[sum.result].size() != 1 || caught_.contains(&sum)) {
      return false;
    }
    const Instruction& back = *users_[sum.result][0];
    dropped_.insert({&sum, &back});
    additions_[&sum] = indexes;
    if (indexes.empty())
      return back.op == Op::kStore && back.index == variable_ && size_ <= kMostItemsAddedAtOnce;
    return indexes.size() == shape_.size() && back.op == Op::kSetItem && part.op == Op::kGetItem &&
           back.arguments == std::vector{part.arguments[0], part.arguments[1], sum.result};
  }

  Register plain(Register number, Builder& out) const {
    return out.call(kind_ == "f" ? "builtins.float" : "builtins.int", {number});
  }

  static void add(Register list, Register index, Register addend, Builder& out) {
    out.set_item(list, index, out.binary(out.get_item(list, index), "+", addend));
  }

  void add_each(Register list, Register addends, size_t axis, Builder& out) {
    const bool is_last = axis + 1 == shape_.size();
    if (is_last) addends = out.call_method("tolist", {addends});
    const Register all = out.call("builtins.range", {out.constant(Value::integer(shape_[axis]))});
    const Register index = out.new_register();
    out.nest({.op = Op::kForEach, .result = index, .arguments = {all}, .index = labels_++}, {[&] {
               const Register item = out.get_item(addends, index);
               is_last ? add(list, index, plain(item, out), out)
                       : add_each(out.get_item(list, index), item, axis + 1, out);
             }});
  }

  // NumPy would refuse an int that is too large for its own.
  bool is_plain_addend(Register addend) const {
    const bool is_short = short_.contains(addend);
    return types_[addend].only(kNone | (kind_ == "f" ? kFloat : 0) | kBool | (is_short ? kInt : 0));
  }

  void write(const std::vector<Register>& indexes, Register addend, Builder& out) {
    if (indexes.empty() || !is_plain_addend(addend)) {
      std::vector<Register> arguments = {addend, out.constant(Value::str(kind_))};
      for (const int64_t length : std::span(shape_).subspan(indexes.size())) {
        arguments.push_back(out.constant(Value::integer(length)));
      }
      addend = out.call("_packages.addends", std::move(arguments));
    }
    if (indexes.empty()) return add_each(out.load(variable_), addend, 0, out);
    addend = plain(addend, out);
    std::vector<Register> positions = indexes;
    for (Register& index : positions) {
      if (!types_[index].only(kInts))
        index = out.call("builtins.int", {out.call("_packages.position", {index})});
    }
    Register list = out.load(variable_);
    for (const Register index : std::span(positions).first(positions.size() - 1)) {
      list = out.get_item(list, index);
    }
    add(list, positions.back(), addend, out);
  }

  static uint32_t labels_in(const Function& function) {
    uint32_t count = 0;
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (has_label(step)) count = std::max(count, step.index + 1);
    });
    return count;
  }

  Program& program_;
  Function& body_;
  const VariableIndex variable_;
  const std::string kind_;
  const int64_t size_;
  std::vector<int64_t> shape_;
  const std::vector<Abstract> types_;
  const std::vector<const Instruction*> definitions_;
  uint32_t labels_ = labels_in(body_);
  std::map<Register, std::vector<const Instruction*>> users_;
  IndexSet short_;  // Literals and fields.
  std::map<const Instruction*, std::span<const Instruction>> rest_of_block_;
  std::set<const Instruction*> caught_;
  std::set<const Instruction*> dropped_;
  std::map<const Instruction*, std::vector<Register>> additions_;  // Their indexes.
};

}  // namespace

void total_arrays_as_lists(LiveLoop& loop) {
  for (VariableIndex index = 0; packages_are_loaded && index < loop.places.size(); ++index) {
    VariableFacts& facts = loop.lowered.facts[index];
    if (facts.value.kind() != Kind::kBuilt || facts.value.text() != kPickledValue) continue;
    const py::object array = loop.places[index].get();
    if (array.ref_count() != kOwnHolders || loop.places[index].is_fixed() ||
        !py::bool_(library_object("_packages.is_table_of_totals")(array)) ||
        !TotalWriter(loop.lowered, index, array).run()) {
      continue;
    }
    loop.places[index] = Place::attribute(library_object("_packages.ItemsOf")(array), "items");
    facts = {.value = to_value(loop.places[index].get(), loop.definitions),
             .elements_escape = false};
  }
}

}  // namespace chunkwise
