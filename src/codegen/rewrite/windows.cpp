// "More than n events within some time" is written like this:
//
//     window.append(t.ts)
//     while t.ts - window[0] > span:
//         window.popleft()
//     if len(window) > n: ...
//
// How often the loop turns cannot be predicted, which costs several times the rest of the body. But
// the test needs old items gone only while there are more than n, and then the loop turns about
// once for each record. An item that is old stays old as the times rise, so the others can wait:
// until a time falls, or the kernel returns. When the test holds, none is waiting.
#include "codegen/rewrite/windows.h"

#include <algorithm>
#include <set>

#include "base/optimisation.h"
#include "codegen/rewrite/registers.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

// How a value moves as the record's time rises. A bool rises by becoming true.
enum class Trend : uint8_t { kFixed, kRises, kFalls, kUnknown };

Trend opposite(Trend trend) {
  return trend == Trend::kRises ? Trend::kFalls : trend == Trend::kFalls ? Trend::kRises : trend;
}

Trend of_sum(Trend left, Trend right) {
  if (left == Trend::kFixed || right == Trend::kFixed) return std::max(left, right);
  return left == right ? left : Trend::kUnknown;
}

bool calls(const Instruction& instruction, std::string_view name, size_t arguments) {
  return (instruction.op == Op::kCallMethod || instruction.op == Op::kCallLibrary) &&
         instruction.name == name && instruction.arguments.size() == arguments;
}

bool is_only(const Block& block, Op op, uint32_t index = 0) {
  return block.size() == 1 && block[0].op == op && block[0].index == index;
}

class WindowMatcher {
 public:
  WindowMatcher(const Program& program, const Block& block, size_t append)
      : program_(program), uses_(program.functions[program.body]), block_(block), found_{append} {}

  std::optional<SlidingWindow> run() {
    if (!match_append() || !match_loop() || !match_test() || !is_otherwise_unseen()) return {};
    return found_;
  }

 private:
  bool is_constant(const Instruction& instruction) const {
    return instruction.op == Op::kConstant ||
           (instruction.op == Op::kLoad &&
            program_.variables[instruction.index].role == Role::kConstant);
  }

  bool match_append() {
    const Instruction& append = block_[found_.append];
    const Instruction* load = uses_.writer(found_.deque = append.arguments[0]);
    const Instruction* field = uses_.writer(found_.time = append.arguments[1]);
    if (load == nullptr || load->op != Op::kLoad || field == nullptr || field->op != Op::kField) {
      return false;
    }
    found_.variable = load->index;
    found_.steps[found_.time] = *field;
    known_uses_.insert(&append);
    const Column& column = program_.schema.columns[field->index];
    return !column.nullable &&
           (column.type == ColumnType::kInt || column.type == ColumnType::kTimestamp);
  }

  // The front end counts a loop's turns, only so that one cannot run for ever.
  static bool counts_turns(std::span<const Instruction> start, std::span<const Instruction> turn) {
    constexpr std::array kTurn = {Op::kConstant, Op::kBinary,  Op::kMove,
                                  Op::kConstant, Op::kCompare, Op::kIf};
    constexpr int64_t kLeastLimit = 1 << 16;
    return turn.size() > kTurn.size() &&
           std::ranges::equal(turn.first(kTurn.size()), kTurn, {}, &Instruction::op) &&
           start[0].op == Op::kConstant && start[1].op == Op::kMove &&
           start[1].result == turn[2].result && turn[3].constant.number() >= kLeastLimit &&
           is_only(turn[5].blocks[0], Op::kStop) && turn[5].blocks[1].empty();
  }

  bool match_loop() {
    found_.loop = found_.append + 3;
    if (found_.loop >= block_.size() || block_[found_.loop].op != Op::kLoop) return false;
    const Instruction& loop = block_[found_.loop];
    std::span<const Instruction> turn = loop.blocks[0];
    if (!counts_turns(std::span(block_).subspan(found_.append + 1), turn)) return false;
    const Instruction& pop = turn.back();
    if (!calls(pop, "popleft", 1) || pop.arguments[0] != found_.deque) return false;
    const auto leaves_unless = [&](const Instruction& test) {
      return test.op == Op::kIf && is_only(test.blocks[1], Op::kLeave, loop.index);
    };
    turn = turn.subspan(6, turn.size() - 7);
    // `while window and ...`
    if (turn.size() == 1 && leaves_unless(turn[0]) && turn[0].arguments[0] == found_.deque) {
      turn = turn[0].blocks[0];
    }
    if (turn.empty() || !leaves_unless(turn.back()) || !turn.back().blocks[0].empty()) return false;
    found_.is_old = turn.back().arguments[0];
    const auto is_step = [&](const Instruction& i) { return found_.steps.contains(i.result); };
    return trend_of(found_.is_old) == Trend::kRises &&
           found_.steps[found_.is_old].op == Op::kCompare &&
           std::ranges::all_of(turn.first(turn.size() - 1), is_step) && keeps_its_values(loop);
  }

  bool keeps_its_values(const Instruction& loop) {
    std::set<const Instruction*> inside;
    for_each_instruction(loop.blocks[0], [&](const Instruction& i) { inside.insert(&i); });
    known_uses_.insert(inside.begin(), inside.end());
    return std::ranges::all_of(inside, [&](const Instruction* writer) {
      return std::ranges::all_of(uses_.readers(writer->result), [&](const Instruction* reader) {
        return inside.contains(reader);
      });
    });
  }

  Trend trend_of(Register r) {
    const Instruction* step = uses_.writer(r);
    if (step == nullptr || found_.steps.size() > kMostSteps) return Trend::kUnknown;
    found_.steps[r] = *step;
    const std::vector<Register>& of = step->arguments;
    if (is_constant(*step)) return Trend::kFixed;
    if (step->op == Op::kField) {
      return step->index == found_.steps[found_.time].index ? Trend::kRises : Trend::kUnknown;
    }
    if (step->op == Op::kGetItem) {
      const bool first = of[0] == found_.deque && trend_of(of[1]) == Trend::kFixed &&
                         found_.steps[of[1]].constant == Value::integer(0);
      return first && is_in_loop(step) ? Trend::kFixed : Trend::kUnknown;
    }
    if (calls(*step, "total_seconds", 1)) return trend_of(of[0]);
    if (step->op == Op::kCallLibrary && step->name == Operation::kDatetimeTimedelta) {
      const auto is_given = [&](Register part) {
        return trend_of(part) == Trend::kFixed && is_constant(found_.steps[part]);
      };
      return std::ranges::all_of(of, is_given) ? Trend::kFixed : Trend::kUnknown;
    }
    if (step->op != Op::kBinary && step->op != Op::kCompare) return Trend::kUnknown;
    const Trend left = trend_of(of[0]);
    const Trend right = trend_of(of[1]);
    if (step->name == Operation::kPlus) return of_sum(left, right);
    if (step->name == Operation::kMinus || step->name == Operation::kGreater ||
        step->name == Operation::kGreaterOrEqual)
      return of_sum(left, opposite(right));
    if (step->name == Operation::kLess || step->name == Operation::kLessOrEqual)
      return of_sum(opposite(left), right);
    const bool scales = step->name == Operation::kTimes && is_constant(found_.steps[of[0]]) &&
                        is_constant(found_.steps[of[1]]);
    return scales ? of_sum(left, right) : Trend::kUnknown;
  }

  bool is_in_loop(const Instruction* step) const {
    bool inside = false;
    for_each_instruction(block_[found_.loop].blocks[0],
                         [&](const Instruction& i) { inside |= &i == step; });
    return inside;
  }

  bool match_test() {
    const auto rest = std::span(block_).subspan(found_.loop + 1);
    const auto compare = std::ranges::find(rest, Op::kCompare, &Instruction::op);
    if (compare == rest.end() || !calls(rest[0], "builtins.len", 1) ||
        rest[0].arguments[0] != found_.deque || compare->arguments[0] != rest[0].result ||
        !compare->name.text().starts_with('>') ||
        !std::all_of(rest.begin() + 1, compare,
                     [&](const Instruction& i) { return is_constant(i); })) {
      return false;
    }
    const Instruction* limit = uses_.writer(compare->arguments[1]);
    if (limit == nullptr || !is_constant(*limit)) return false;
    found_.test = found_.loop + 1 + (compare - rest.begin());
    found_.limit = *limit;
    found_.relation = compare->name;
    known_uses_.insert(rest.data());
    return is_read_only_if_it_holds(rest[0], {compare, rest.end()});
  }

  // `test` starts with the comparison of `length`. Where that holds, the window is exact.
  bool is_read_only_if_it_holds(const Instruction& length, std::span<const Instruction> test) {
    std::set<const Instruction*> exact = {test.data()};
    if (test.size() > 1 && test[1].op == Op::kIf && test[1].arguments[0] == test[0].result) {
      for_each_instruction(test[1].blocks[0], [&](const Instruction& i) {
        exact.insert(&i);
        if (i.op == Op::kGetItem || i.op == Op::kForEach || calls(i, "builtins.len", 1))
          known_uses_.insert(&i);
      });
    }
    return std::ranges::all_of(uses_.readers(length.result),
                               [&](const Instruction* reader) { return exact.contains(reader); });
  }

  bool is_new_deque(Register r) const {
    const Instruction* made = uses_.writer(r);
    return made != nullptr && calls(*made, "collections.deque", made->keywords.size()) &&
           std::ranges::count(made->keywords, "iterable") == 0 && uses_.readers(r).size() == 1;
  }

  // Whether the variable holds only a deque that starts empty, which nothing else looks into.
  bool is_otherwise_unseen() const {
    const Variable& variable = program_.variables[found_.variable];
    bool unseen = !has_shape(variable.type, [](const Shape& shape) {
      return shape.kind != Kind::kUnbound && shape.kind != Kind::kNone &&
             shape.kind != Kind::kDeque;
    });
    for (const Shape& shape : variable.type.shapes) {
      unseen &=
          std::ranges::all_of(shape.parts, [](const Type& part) { return part.shapes.empty(); });
    }
    const auto is_known = [&](const Instruction* use) {
      return known_uses_.contains(use) || calls(*use, "clear", 1);
    };
    for (const FunctionIndex index : functions_of_pieces(program_)) {
      for_each_instruction(program_.functions[index].body, [&](const Instruction& i) {
        if ((i.op != Op::kLoad && i.op != Op::kStore) || i.index != found_.variable) return;
        unseen = unseen && index == program_.body &&
                 (i.op == Op::kLoad ? std::ranges::all_of(uses_.readers(i.result), is_known)
                                    : i.arguments.empty() || is_new_deque(i.arguments[0]));
      });
    }
    return unseen;
  }

  static constexpr size_t kMostSteps = 20;

  const Program& program_;
  const RegisterUses uses_;
  const Block& block_;
  SlidingWindow found_;
  std::set<const Instruction*> known_uses_;
};

Register copy_steps(const SlidingWindow& window, Function& function, Block& out, Register r,
                    Register item, Register time) {
  Instruction step = window.steps.at(r);
  if (step.op == Op::kGetItem || step.op == Op::kField) return step.op == Op::kField ? time : item;
  for (Register& argument : step.arguments)
    argument = copy_steps(window, function, out, argument, item, time);
  step.result = function.new_register();
  return out.emplace_back(std::move(step)).result;
}

class WindowWriter {
 public:
  WindowWriter(Function& function, const SlidingWindow& window, uint32_t label)
      : function_(function), window_(window), label_(label) {}

  Register add(Block& out, Instruction instruction) {
    instruction.result = function_.new_register();
    return out.emplace_back(std::move(instruction)).result;
  }

  Register is_old(Block& out, Register item, Register time) {
    return window_.write_is_old(function_, out, item, time);
  }

  // With `lazily`, only while the test might hold.
  void trim(Block& out, Register deque, Register time, bool lazily) {
    Block turn;
    const auto leave_unless = [&](Register condition) {
      turn.push_back({.op = Op::kIf,
                      .arguments = {condition},
                      .blocks = {{}, {{.op = Op::kLeave, .index = label_}}}});
    };
    if (lazily) {
      const Register size =
          add(turn, {.op = Op::kCallLibrary, .arguments = {deque}, .name = "builtins.len"});
      leave_unless(compare(turn, size, window_.relation, add(turn, window_.limit)));
    }
    leave_unless(is_old(turn, item(turn, deque, 0), time));
    turn.push_back({.op = Op::kCallMethod, .arguments = {deque}, .name = "popleft"});
    out.push_back({.op = Op::kLoop, .index = label_, .blocks = {std::move(turn)}});
  }

  // Removes the items that are waiting: always, or if `next_time` is before the last.
  void catch_up(Block& out, Register deque, std::optional<Register> next_time) {
    Block if_any;
    const Register last = item(if_any, deque, -1);
    Block trimming;
    trim(trimming, deque, last, false);
    const Register needed = next_time ? compare(if_any, *next_time, "<", last) : deque;
    when(if_any, needed, std::move(trimming));
    when(out, deque, std::move(if_any));
  }

  static void when(Block& out, Register condition, Block then) {
    out.push_back({.op = Op::kIf, .arguments = {condition}, .blocks = {std::move(then), {}}});
  }

 private:
  Register compare(Block& out, Register left, const std::string& relation, Register right) {
    return add(out, {.op = Op::kCompare, .arguments = {left, right}, .name = relation});
  }

  Register item(Block& out, Register deque, int64_t place) {
    const Register index = add(out, {.op = Op::kConstant, .constant = Value::integer(place)});
    return add(out, {.op = Op::kGetItem, .arguments = {deque, index}});
  }

  Function& function_;
  const SlidingWindow& window_;
  const uint32_t label_;
};

void make_lazy(Function& body, Block& block, const SlidingWindow& window) {
  WindowWriter writer(body, window, block[window.loop].index);
  Block lazy;
  // If even the newest item is old, the loop empties the window, and may raise.
  WindowWriter::when(lazy, writer.is_old(lazy, window.time, window.time), {{.op = Op::kStop}});
  writer.catch_up(lazy, window.deque, window.time);
  lazy.push_back(block[window.append]);
  // Likewise if its `maxlen` is 0.
  lazy.push_back({.op = Op::kIf, .arguments = {window.deque}, .blocks = {{}, {{.op = Op::kStop}}}});
  writer.trim(lazy, window.deque, window.time, true);
  // The two instructions between them start the count of turns, and others may share the constant.
  block.erase(block.begin() + static_cast<ptrdiff_t>(window.loop));
  const auto place = block.erase(block.begin() + static_cast<ptrdiff_t>(window.append));
  block.insert(place, lazy.begin(), lazy.end());
}

Function settler_of(const SlidingWindow& window) {
  Function settler{.name = "settle"};
  WindowWriter writer(settler, window, 0);
  Block if_bound;
  writer.catch_up(if_bound, writer.add(if_bound, {.op = Op::kLoad, .index = window.variable}), {});
  const Register bound = writer.add(settler.body, {.op = Op::kIsBound, .index = window.variable});
  WindowWriter::when(settler.body, bound, std::move(if_bound));
  return settler;
}

// It does not look inside a kTry, which could see the exceptions that are put off.
void find_windows(RewrittenProgram& rewritten, Block& block, std::vector<SlidingWindow>& found) {
  Program& program = rewritten.program;
  for (size_t i = 0; i < block.size(); ++i) {
    if (block[i].op == Op::kIf || block[i].op == Op::kBlock) {
      for (Block& inner : block[i].blocks)
        find_windows(rewritten, inner, found);
    }
    if (!calls(block[i], "append", 2)) continue;
    if (const std::optional<SlidingWindow> window = WindowMatcher(program, block, i).run()) {
      if (!CW_OPTIMISE("lazy_windows")) continue;
      if (found.empty() && CW_OPTIMISE("scout"))
        rewritten.scout = make_scout(program, block, *window);
      make_lazy(program.functions[program.body], block, found.emplace_back(*window));
    }
  }
}

}  // namespace

Register SlidingWindow::write_is_old(Function& function, Block& out, Register item,
                                     Register time) const {
  return copy_steps(*this, function, out, is_old, item, time);
}

void trim_windows_lazily(RewrittenProgram& rewritten) {
  Program& program = rewritten.program;
  std::vector<SlidingWindow> windows;
  find_windows(rewritten, program.functions[program.body].body, windows);
  for (const SlidingWindow& window : windows) {
    rewritten.settlers.push_back(program.functions.size());
    program.functions.push_back(settler_of(window));
  }
}

}  // namespace chunkwise::codegen
