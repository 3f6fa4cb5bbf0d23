// Blocks, jumps and exceptions of one inlined function.
#include <algorithm>

#include "codegen/emit/emitters.h"
#include "codegen/emit/entry_runs.h"
#include "codegen/emit/text_operations.h"
#include "codegen/emit/unsupported.h"
#include "program/op_traits.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMaxNesting = 150;
constexpr int64_t kComprehensionRoom = 8;
constexpr uint64_t kWorkPerInstruction = 300;

// Pops what a scope pushed, also when a dead end unwinds it.
template <class T>
class Pushed {
 public:
  Pushed(std::vector<T>& stack, T item) : stack_(stack) { stack.push_back(item); }
  Pushed(const Pushed&) = delete;
  ~Pushed() { stack_.pop_back(); }

 private:
  std::vector<T>& stack_;
};

class FunctionEmitter {
 public:
  FunctionEmitter(Flow& f, FunctionIndex index)
      : f_(f),
        function_(f.program.functions[index]),
        liveness_(f.knowledge.liveness.try_emplace(index, function_).first->second),
        first_slot_(f.slots.size()),
        site_(subsite(f.site, index)),
        returned_(f) {}

  Ref run(const Refs& arguments) {
    f_.slots.insert(f_.slots.end(), arguments.begin(), arguments.end());
    f_.slots.resize(first_slot_ + function_.registers);
    returned_.take([&] {
      emit(function_.body);
      return f_.none();
    });
    return returned_.finish();
  }

 private:
  struct Label {
    uint32_t index;
    Join* after;
    Join* again;
  };

  Wanted wanted(const llvm::BitVector& live) const { return {&live, first_slot_}; }

  Ref read(Register r) {
    Ref& slot = f_.slots[first_slot_ + r];
    if (slot == nullptr) f_.give_up();
    return slot = f_.expect(slot, kAnyValue);
  }

  void write(Register r, Ref value) {
    if (r != kNoRegister) f_.slots[first_slot_ + r] = value != nullptr ? value : f_.none();
  }

  // Where the straight run begins that ends the block by giving the record up; else its size.
  size_t doomed_from(const Block& block) const {
    const auto jumps = [](const Instruction& i) { return i.op >= Op::kIf && i.op <= Op::kStop; };
    if (block.empty()) return 0;
    const Op last = block.back().op;
    if ((last != Op::kStop && last != Op::kRaise) || !f_.handlers.empty()) return block.size();
    return block.rend() - std::find_if(block.rbegin() + 1, block.rend(), jumps);
  }

  Ref emit(const Block& block) {
    const Pushed<const Block*> nested(f_.blocks, &block);
    if (f_.blocks.size() > kMaxNesting) throw Unsupported("the loop nests too deeply");
    const size_t doomed = doomed_from(block);
    emit_all(std::span(block).first(doomed));
    if (doomed < block.size()) f_.give_up();
    return nullptr;
  }

  void emit_all(std::span<const Instruction> code) {
    while (!code.empty()) {
      f_.site = subsite(site_, reinterpret_cast<uint64_t>(code.data()));
      const auto registers = std::span(f_.slots).subspan(first_slot_, function_.registers);
      const std::optional<EntryRun> run = find_entry_run(f_, code, registers, liveness_);
      if (run) {
        emit_once_for_each_entry(code.first(run->length), *run);
      } else {
        emit_first(code);
      }
      code = code.subspan(run ? run->length : 1);
    }
  }

  void emit_once_for_each_entry(std::span<const Instruction> code, const EntryRun& run) {
    f_.site = subsite(f_.site, UINT32_MAX - 2);
    const Refs before = f_.slots;
    const Ref result = emit_entry_run(f_, run.column, [&] {
      emit_all(code);
      const Ref value = f_.slots[first_slot_ + run.result];
      // A run that has turned out to be impure may have changed variables.
      std::ranges::copy(std::span(before).subspan(first_slot_),
                        f_.slots.begin() + static_cast<ptrdiff_t>(first_slot_));
      return value != nullptr ? value : f_.unbound();
    });
    for (const Register other : run.others)
      f_.slots[first_slot_ + other] = nullptr;
    write(run.result, result);
  }

  void emit_first(std::span<const Instruction> code) {
    const Instruction& instruction = code[0];
    if (instruction.line.line != 0) f_.line = f_.knowledge.line = instruction.line;
    f_.spend(kWorkPerInstruction * (1 + instruction.arguments.size()));
    Refs arguments;
    for (const Register argument : instruction.arguments)
      arguments.push_back(read(argument));
    for (const Register argument : instruction.arguments) {
      Ref& slot = f_.slots[first_slot_ + argument];
      if (slot != nullptr && slot->is_spread(Tag::kIterator)) slot = nullptr;  // It is used up.
    }
    const Instruction* consumer = only_consumer(code);
    if (consumer != nullptr && needs_no_list(instruction, *consumer)) {
      const int64_t number = consumer->op == Op::kBinary ? kUnmadeList : 0;
      write(instruction.result, f_.aggregate({Tag::kTuple, number}, arguments));
    } else if (const Ref walk =
                   is_only_walked(code) ? emit_walk(f_, instruction, arguments) : nullptr) {
      watch_entry_run(f_, instruction, arguments);
      write(instruction.result, walk);
    } else if (const Ref list = emit_new_list(code, arguments, consumer)) {
      watch_entry_run(f_, instruction, arguments);
      write(instruction.result, list);
    } else if (is_left_to_concatenation(code, arguments)) {
      write(instruction.result, arguments[0]);
    } else if (consumer != nullptr && can_map_eagerly(instruction, *consumer)) {
      write(instruction.result, emit_mapped(f_, arguments[0], arguments[1]));
    } else if (consumer != nullptr && is_text_for_decimal(instruction, *consumer, arguments)) {
      // The consumer copies a Decimal as it is.
      write(instruction.result, emit_decimal_of_float(f_, instruction, arguments[0]));
    } else if (const Ref quotient = put_off_quotient(f_, code, liveness_, arguments)) {
      write(instruction.result, quotient);
    } else if (const Ref piece = emit_only_piece(f_, code, liveness_, arguments)) {
      write(instruction.result, piece);
    } else {
      emit(instruction, arguments);
    }
  }

  // The next instruction, but for constants, if it alone reads the first one's result, and last.
  const Instruction* only_consumer(std::span<const Instruction> run) const {
    const Register made = run[0].result;
    for (const Instruction& next : run.subspan(1, std::min<size_t>(run.size() - 1, 3))) {
      if (next.op == Op::kConstant && next.result != made) continue;
      const bool reads = !next.arguments.empty() && next.arguments.back() == made;
      return reads && liveness_.is_read_once(made) ? &next : nullptr;
    }
    return nullptr;
  }

  // Whether the first instruction's result goes only to a later loop of the run, perhaps by way of
  // other iterators.
  bool is_only_walked(std::span<const Instruction> run) const {
    constexpr size_t kFurthest = 32;
    const Register made = run[0].result;
    if ((run[0].op != Op::kCallLibrary && run[0].op != Op::kCallMethod) || made == kNoRegister ||
        !liveness_.is_read_once(made)) {
      return false;
    }
    for (size_t i = 1; i < std::min(run.size(), kFurthest); ++i) {
      const Instruction& next = run[i];
      if (std::ranges::count(next.arguments, made) > 0) {
        return next.op == Op::kForEach || (is_reduction(next) && next.arguments[0] == made) ||
               (takes_walks(next) && is_only_walked(run.subspan(i)));
      }
      bool is_assigned = false;
      const auto alone = run.subspan(i, 1);
      for_each_instruction(alone,
                           [&](const Instruction& step) { is_assigned |= step.result == made; });
      if (is_assigned) return false;
    }
    return false;
  }

  // An f-string writes out its plain numbers itself, so that they need not become strs first.
  bool is_left_to_concatenation(std::span<const Instruction> run, const Refs& arguments) const {
    const Register made = run[0].result;
    if (run[0].op != Op::kFormat || !run[0].name.empty() || made == kNoRegister ||
        arguments[1]->constant != Value::str("") || !liveness_.is_read_once(made) ||
        !arguments[0]->is(kNumbers | Tag::kDecimal | Tag::kStr | Tag::kNone)) {
      return false;
    }
    return std::ranges::any_of(run, [&](const Instruction& next) {
      return next.op == Op::kConcatenate && std::ranges::count(next.arguments, made) > 0;
    });
  }

  static bool is_text_for_decimal(const Instruction& made, const Instruction& consumer,
                                  const Refs& arguments) {
    const auto calls = [](const Instruction& step, std::initializer_list<Operation> names) {
      return step.op == Op::kCallLibrary && among(step.name, names) && step.arguments.size() == 1 &&
             step.keywords.empty();
    };
    return calls(made, {Operation::kStr, Operation::kRepr}) && arguments[0]->is(Tag::kFloat) &&
           calls(consumer, {Operation::kDecimal});
  }

  // If the consumer takes every item, and any exception gives the record up, laziness cannot show.
  bool can_map_eagerly(const Instruction& made, const Instruction& consumer) const {
    return made.op == Op::kCallLibrary && made.name == Operation::kMap &&
           made.arguments.size() == 2 && made.keywords.empty() && f_.handlers.empty() &&
           consumer.keywords.empty() &&
           (consumer.op == Op::kUnpack ||
            (consumer.op == Op::kCallMethod && consumer.name == Operation::kJoin) ||
            (consumer.op == Op::kCallLibrary && consumer.arguments.size() == 1 &&
             among(consumer.name,
                   {Operation::kList, Operation::kTuple, Operation::kSum, Operation::kMin,
                    Operation::kMax, Operation::kSorted, Operation::kSet})));
  }

  // A sort of a few items, or the list that a comprehension is about to fill. Null for all else.
  Ref emit_new_list(std::span<const Instruction> run, const Refs& arguments,
                    const Instruction* consumer) {
    if (const Ref sorted = emit_sorted_items(f_, run[0], arguments))
      return consumer != nullptr && takes_only_items(*consumer) ? sorted
                                                                : emit_list(f_, sorted->items);
    const bool is_filled = run[0].op == Op::kMakeList && arguments.empty() && run.size() > 1 &&
                           run[1].op == Op::kForEach;
    return is_filled ? emit_list(f_, {}, kComprehensionRoom) : nullptr;
  }

  // Whether a tuple will do in place of a list, as its last argument.
  static bool takes_only_items(const Instruction& step) {
    return step.op == Op::kUnpack || step.op == Op::kForEach ||
           (step.op == Op::kCallLibrary && step.keywords.empty() && step.arguments.size() == 1 &&
            among(step.name, {Operation::kTuple, Operation::kSorted}));
  }

  // `x in [a, b]`, `map(f, [a, b])` and the like need not build their list.
  bool needs_no_list(const Instruction& made, const Instruction& next) const {
    if ((made.op != Op::kMakeList && made.op != Op::kMakeSet) ||
        made.arguments.size() > kMaxTuplePositions) {
      return false;
    }
    const bool is_added = next.op == Op::kBinary && next.name == Operation::kPlus;
    if (made.op == Op::kMakeList && (is_added || takes_only_items(next))) return true;
    if (next.op == Op::kCallLibrary)
      return made.op == Op::kMakeList && next.name == Operation::kMap;
    if (next.op != Op::kCompare || !next.name.has(kSearches)) return false;
    const auto is_hashable = [&](Register r) {
      const Ref value = f_.slots[first_slot_ + r];
      return value != nullptr && value->is(kImmediates | Tag::kStr);
    };
    return made.op == Op::kMakeList ||
           (is_hashable(next.arguments[0]) && std::ranges::all_of(made.arguments, is_hashable));
  }

  void emit(const Instruction& instruction, const Refs& arguments) {
    switch (instruction.op) {
      case Op::kIf:
        return emit_if(instruction, arguments[0]);
      case Op::kBlock:
      case Op::kLoop:
      case Op::kForEach:
        return emit_labelled(instruction, arguments);
      case Op::kLeave:
      case Op::kContinue: {
        const Label& label = *std::ranges::find(labels_, instruction.index, &Label::index);
        (instruction.op == Op::kLeave ? label.after : label.again)->arrive();
        throw DeadEnd();
      }
      case Op::kReturn:
        returned_.arrive(arguments.empty() ? f_.none() : arguments[0]);
        throw DeadEnd();
      case Op::kTry:
        return emit_try(instruction, arguments);
      case Op::kRaise:
        emit_raise(arguments[0]);
      case Op::kStop:
        f_.give_up();
      default:
        write(instruction.result, emit_expression(f_, instruction, arguments));
    }
  }

  [[noreturn]] void emit_raise(Ref raised) {
    // No handler takes it.
    if (raised->constant.kind() == Kind::kLibrary &&
        raised->constant.text() == "builtins.BaseException")
      f_.give_up();
    if (raised->is(Tag::kLibrary)) raised = emit_call(f_, raised, {});
    f_.raise(f_.expect(raised, Tag::kException)->payload);
  }

  void emit_if(const Instruction& instruction, Ref condition) {
    const auto side = [&](bool outcome) {
      f_.assume(condition, outcome);
      // What is true is not None.
      if (outcome && condition->tags().has(Tag::kNone)) {
        f_.assume(emit_tag_test(f_, condition, Tag::kNone), false);
      }
      return emit(instruction.blocks[outcome ? 0 : 1]);
    };
    f_.choose(
        emit_truth(f_, condition), [&] { return side(true); }, [&] { return side(false); },
        Odds::kEven, wanted(liveness_.after(instruction)));
  }

  void emit_labelled(const Instruction& construct, const Refs& arguments) {
    Join after(f_, wanted(liveness_.after(construct)));
    const auto body = [&](Join& end, Join* again) {
      const Pushed<Label> label(labels_, {construct.index, &after, again});
      end.take([&] { return emit(construct.blocks[0]); });
    };
    const Wanted at_head = wanted(liveness_.inside(construct));
    if (construct.op == Op::kBlock) {
      body(after, nullptr);
    } else if (construct.op == Op::kLoop) {
      f_.loop(f_.site, at_head, [&](Join& again) { body(again, &again); });
    } else {
      emit_for_each(f_, arguments[0], at_head, after, [&](Ref item, Join& again) {
        write(construct.result, item);
        body(again, &again);
      });
    }
    after.finish();
  }

  void emit_try(const Instruction& instruction, const Refs& classes) {
    uint32_t failures = 0;
    for (const Ref type : classes)
      failures |= failures_of_class(type);
    Join after(f_, wanted(liveness_.after(instruction)));
    Join caught(f_, wanted(liveness_.inside(instruction)));
    after.take([&] {
      const Pushed<Flow::Handler> handler(f_.handlers, {failures, &caught});
      return emit(instruction.blocks[0]);
    });
    after.take([&] {
      write(instruction.result, caught.finish());
      return emit(instruction.blocks[1]);
    });
    after.finish();
  }

  Flow& f_;
  const Function& function_;
  const Liveness& liveness_;
  const size_t first_slot_;
  const Site site_;
  Join returned_;
  std::vector<Label> labels_;
};

// Whether neither it, nor any function that it could be handed, uses the record or what changes.
bool is_stateless(const Program& program, FunctionIndex function) {
  std::set<FunctionIndex> reached = {function};
  for (const Class& type : program.classes) {
    for (const auto* members : {&type.methods, &type.properties}) {
      for (const auto& [name, member] : *members)
        reached.insert(member);
    }
  }
  for (FunctionIndex index = 0; index < program.functions.size(); ++index) {
    if (program.functions[index].is_live) reached.insert(index);
  }
  bool has_state = false;
  for (std::vector<FunctionIndex> left(reached.begin(), reached.end()); !left.empty();) {
    const Function& next = program.functions[left.back()];
    left.pop_back();
    for_each_instruction(next.body, [&](const Instruction& step) {
      const IndexUse use = traits_of(step.op).index;
      if (use == IndexUse::kFunction && reached.insert(step.index).second)
        left.push_back(step.index);
      has_state |=
          use == IndexUse::kColumn || use == IndexUse::kSink || step.op == Op::kRecord ||
          (use == IndexUse::kVariable && program.variables[step.index].role != Role::kConstant);
    });
  }
  return !has_state;
}

// The Python engine runs just this call, on copies that nothing can tell from the arguments.
Ref emit_call_out(Flow& f, FunctionIndex function, const Refs& arguments) {
  constexpr Tags kScalars =
      (kImmediates - Tag::kUnbound) | Tag::kStr | Tag::kBytes | Tag::kBigInt | Tag::kDecimal;
  const auto may_be_scalar = [&](Ref argument) { return argument->tags().has(kScalars); };
  if (!std::ranges::all_of(arguments, may_be_scalar) || !is_stateless(f.program, function))
    f.leave_to_python(f.program.functions[function].name + " calls itself");
  Refs scalars;
  for (const Ref argument : arguments)
    scalars.push_back(f.expect(argument, kScalars));
  return f.expect(apply(f, {.op = Op::kCallFunction, .index = function}, scalars, kUnknown),
                  kScalars);
}

}  // namespace

Ref emit_function(Flow& f, FunctionIndex function, const Refs& arguments) {
  const Function& callee = f.program.functions[function];
  if (arguments.size() != size_t{callee.captures} + callee.parameters) f.give_up();
  if (std::ranges::count(f.inlining, function) > 0) return emit_call_out(f, function, arguments);
  const Pushed<FunctionIndex> inlining(f.inlining, function);
  return FunctionEmitter(f, function).run(arguments);
}

}  // namespace chunkwise::codegen
