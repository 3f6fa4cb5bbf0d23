// Where a key's records come in order of time, its window (windows.cpp) can hold n earlier items
// only if the record n rows back has the same key and is not old. That is seldom so, and it can be
// tested for many rows at once. The *scout* is the body with that test in place of the window. Its
// filter passes those rows, and any others on which the body does something.
//
// The body must also run on the n rows before each (machine/scouting.h). That includes every item
// that is still in the window by then: if one is more than n rows back, the row n after it passes.
// Elsewhere the window lacks some items, which cannot make its test hold.
#include <algorithm>

#include "codegen/rewrite/registers.h"
#include "codegen/rewrite/windows.h"

namespace chunkwise::codegen {
namespace {

bool is_plain_int(const Column& column) {
  return !column.nullable &&
         (column.type == ColumnType::kInt || column.type == ColumnType::kTimestamp);
}

// `if key not in windows: windows[key] = deque()`, which any later record can do as well.
bool opens_window(std::span<const Instruction> code, VariableIndex window,
                  const RegisterUses& uses) {
  if (code.size() < 2 || code[0].op != Op::kIsBound || code[0].index != window ||
      code[1].op != Op::kIf || code[1].arguments[0] != code[0].result ||
      uses.readers(code[0].result).size() != 1 || !code[1].blocks[0].empty()) {
    return false;
  }
  const Block& opening = code[1].blocks[1];
  return opening.size() == 2 && opening[0].op == Op::kCallLibrary && opening[0].arguments.empty() &&
         opening[1].op == Op::kStore && opening[1].index == window &&
         opening[1].arguments == std::vector{opening[0].result};
}

class ScoutWriter {
 public:
  ScoutWriter(const Program& program, const Block& block, const SlidingWindow& window)
      : original_(program),
        block_(block),
        window_(window),
        uses_(program.functions[program.body]) {}

  std::optional<Scout> run() {
    const Schema& schema = original_.schema;
    const ColumnIndex time = window_.steps.at(window_.time).index;
    if (original_.variables[window_.variable].role != Role::kPerKey || schema.key.size() < 2 ||
        schema.key[1] != time) {
      return std::nullopt;
    }
    scout_ = {original_,
              {.takes_every_row = takes_every_row(), .counts_itself = window_.relation == ">="}};
    if (window_.limit.op == Op::kLoad) scout_.plan.limit_variable = window_.limit.index;
    scout_.plan.limit = window_.limit.constant;
    scout_.program.variables[window_.variable].role = Role::kDriver;
    for (const ColumnIndex index : {schema.key[0], time})
      scout_.program.schema.columns.push_back(schema.columns[index]);
    Block code;
    write_test(code);  // On every row, whether or not it gets to the window.
    std::ranges::move(copy(original_.functions[original_.body].body), std::back_inserter(code));
    body().body = std::move(code);
    // A record that is left out must not be one that finds no window, and raises.
    if (!possible_ || !(opens_in_place_ || scout_.plan.takes_every_row)) return std::nullopt;
    for (Function& function : scout_.program.functions) {
      for_each_instruction(function.body, [&](Instruction& i) {
        if (i.op == Op::kEmit) i = pass_row(function);
      });
    }
    return std::move(scout_);
  }

 private:
  Function& body() { return scout_.program.functions[original_.body]; }

  // A stop, under a condition that always holds. The emitter does not see that, so what follows it
  // still tells what types the variables can have.
  Instruction pass_row(Function& function) const {
    Block code;
    for (int i = 0; i < 2; ++i)
      code.push_back({Op::kField, function.new_register(), {}, original_.schema.key[1]});
    code.push_back(
        {Op::kCompare, function.new_register(), {code[0].result, code[1].result}, 0, "=="});
    choose(code, code.back().result, {{.op = Op::kStop}}, {});
    return {.op = Op::kBlock, .index = UINT32_MAX, .blocks = {std::move(code)}};
  }

  bool takes_every_row() const {
    const Block before(block_.begin(), block_.begin() + static_cast<ptrdiff_t>(window_.append));
    bool leaves = false;
    for_each_instruction(before, [&](const Instruction& i) { leaves |= i.op == Op::kReturn; });
    return !leaves && &block_ == &original_.functions[original_.body].body;
  }

  bool is_window(Register r) const {
    const Instruction* load = uses_.writer(r);
    return load != nullptr && load->op == Op::kLoad && load->index == window_.variable;
  }

  Block copy(const Block& block) {
    Block out;
    const bool is_own = &block == &block_;
    for (size_t i = 0; i < block.size(); ++i) {
      const Instruction& instruction = block[i];
      const bool names_window = instruction.index == window_.variable;
      if (opens_window(std::span(block).subspan(i), window_.variable, uses_) && is_own &&
          i < window_.append && !opens_in_place_) {
        opens_in_place_ = true;
        ++i;
      } else if (is_own && i == window_.append) {
        continue;
      } else if (is_own && i == window_.loop) {
        out.push_back(
            {.op = Op::kConstant, .result = block[++i].result, .constant = Value::integer(0)});
      } else if (is_own && i == window_.test) {
        out.push_back(
            {.op = Op::kConstant, .result = instruction.result, .constant = Value::boolean(false)});
      } else if (instruction.op == Op::kLoad && names_window) {
        // Any other load may raise, or lead to a change.
        if (instruction.result != window_.deque) out.push_back(pass_row(body()));
        possible_ &= instruction.result != window_.deque ||
                     (is_own && i < window_.append && adjoins_append(i));
      } else if ((instruction.op == Op::kStore && names_window) ||
                 std::ranges::any_of(instruction.arguments,
                                     [&](Register r) { return is_window(r); })) {
        out.push_back(pass_row(body()));
      } else {
        possible_ &= !(instruction.op == Op::kIsBound && names_window);
        Instruction& copied = out.emplace_back(instruction);
        for (size_t side = 0; side < copied.blocks.size(); ++side)
          copied.blocks[side] = copy(instruction.blocks[side]);
      }
    }
    return out;
  }

  // Whether a record that loads the window is sure to append to it.
  bool adjoins_append(size_t load) const {
    return std::all_of(&block_[load], &block_[window_.append],
                       [](const Instruction& i) { return i.blocks.empty(); });
  }

  Register add(Block& out, Instruction instruction) {
    instruction.result = body().new_register();
    return out.emplace_back(std::move(instruction)).result;
  }

  static void choose(Block& out, Register condition, Block then, Block otherwise) {
    out.push_back({.op = Op::kIf,
                   .arguments = {condition},
                   .blocks = {std::move(then), std::move(otherwise)}});
  }

  void write_test(Block& out) {
    const Schema& schema = original_.schema;
    const auto field = [&](Block& to, size_t column) {
      return add(to, {.op = Op::kField, .index = static_cast<uint32_t>(column)});
    };
    const Block stop = {pass_row(body())};
    const Register time = field(out, schema.key[1]);
    choose(out, window_.write_is_old(body(), out, time, time), stop, {});
    Block test;
    const Register earlier = field(test, schema.columns.size() + 1);
    choose(test, window_.write_is_old(body(), test, earlier, time), {}, stop);
    // Other keys are dear to compare, so the first rows of each just pass.
    Register same_key = add(out, {.op = Op::kConstant, .constant = Value::boolean(true)});
    if (is_plain_int(schema.columns[schema.key[0]])) {
      const std::vector keys = {field(out, schema.key[0]), field(out, schema.columns.size())};
      same_key = add(out, {.op = Op::kCompare, .arguments = keys, .name = "=="});
    }
    choose(out, same_key, std::move(test), {});
  }

  const Program& original_;
  const Block& block_;
  const SlidingWindow& window_;
  const RegisterUses uses_;
  Scout scout_;
  bool possible_ = true;
  bool opens_in_place_ = false;
};

}  // namespace

std::optional<Scout> make_scout(const Program& program, const Block& block,
                                const SlidingWindow& window) {
  return ScoutWriter(program, block, window).run();
}

}  // namespace chunkwise::codegen
