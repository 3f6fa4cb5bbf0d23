#include "cpython/routine.h"

#include <algorithm>

#include "program/operations.h"

namespace chunkwise {
namespace {

// How a function uses one register.
struct Usage {
  uint32_t reads = 0;
  uint32_t writes = 0;
  bool is_doubtful = false;  // It might be read before it is written.
  const Instruction* writer = nullptr;
};

bool leaves(const Instruction& instruction) {
  return instruction.op == Op::kLeave || instruction.op == Op::kContinue ||
         instruction.op == Op::kReturn || instruction.op == Op::kRaise ||
         instruction.op == Op::kStop;
}

// `written` are the registers that surely have been, before the block and then after it.
void trace(const Block& block, std::vector<bool>& written, std::vector<Usage>& usages) {
  for (const Instruction& instruction : block) {
    for (const Register source : instruction.arguments) {
      ++usages[source].reads;
      usages[source].is_doubtful |= !written[source];
    }
    const bool writes = instruction.result != kNoRegister;
    if (writes) {
      ++usages[instruction.result].writes;
      usages[instruction.result].writer = &instruction;
    }
    if (instruction.op == Op::kIf) {
      std::vector<bool> otherwise = written;
      trace(instruction.blocks[0], written, usages);
      trace(instruction.blocks[1], otherwise, usages);
      for (size_t index = 0; index < written.size(); ++index) {
        written[index] = written[index] && otherwise[index];
      }
      continue;
    }
    for (const Block& inner : instruction.blocks) {
      std::vector<bool> inside = written;
      // A loop's item, or the exception of a handler.
      const bool gets_result = instruction.op == Op::kForEach || &inner != &instruction.blocks[0];
      if (writes && gets_result) inside[instruction.result] = true;
      trace(inner, inside, usages);
    }
    if (leaves(instruction)) written.assign(written.size(), true);
    if (writes && instruction.blocks.empty()) written[instruction.result] = true;
  }
}

std::vector<Usage> usages_of(const Function& function) {
  std::vector<Usage> usages(function.registers);
  std::vector<bool> written(function.registers);
  for (Register given = 0; given < function.captures + function.parameters; ++given) {
    written[given] = true;
    usages[given].writes = 1;
  }
  trace(function.body, written, usages);
  return usages;
}

bool is_constant(const Usage& usage) {
  return usage.writes == 1 && usage.writer != nullptr && usage.writer->op == Op::kConstant;
}

Code code_of(const Step& step) {
  switch (step.op) {
    case Op::kField:
      return Code::kField;
    case Op::kLoad:
      return Code::kLoad;
    case Op::kMove:
      return Code::kMove;
    case Op::kGetItem:
      return Code::kGetItem;
    case Op::kCallFunction:
      return Code::kCallFunction;
    default:
      break;
  }
  switch (step.arithmetic) {
    case Arithmetic::kNone:
      return Code::kStep;
    case Arithmetic::kAdd:
      return Code::kAdd;
    case Arithmetic::kSubtract:
      return Code::kSubtract;
    case Arithmetic::kMultiply:
      return Code::kMultiply;
    default:
      return step.op == Op::kCompare ? Code::kCompare : Code::kArithmetic;
  }
}

}  // namespace

class Routine::Writer {
 public:
  Writer(Routine& routine, const Function& function, Definitions& definitions)
      : routine_(routine), definitions_(definitions), usages_(usages_of(function)) {
    write(function.body);
    add({.code = Code::kReturn, .left = none_});
    for (Register index = 0; index < routine.constants_.size(); ++index) {
      if (!routine.constants_[index]) routine.variable_.push_back(index);
      if (index < usages_.size() && usages_[index].is_doubtful) routine.doubtful_.push_back(index);
    }
  }

 private:
  struct Label {
    uint32_t name = 0;
    std::vector<uint32_t> leaves;
    uint32_t head = Word::kNowhere;  // Nowhere if it is no loop.
  };

  uint32_t here() const { return static_cast<uint32_t>(words_.size()); }

  uint32_t add(const Word& word) {
    words_.push_back(word);
    return here() - 1;
  }

  Register new_register(py::object constant = {}) {
    routine_.constants_.resize(std::max(routine_.constants_.size(), usages_.size()));
    routine_.constants_.push_back(std::move(constant));
    return static_cast<Register>(routine_.constants_.size() - 1);
  }

  Register result_of(const Instruction& instruction) const {
    return instruction.result == kNoRegister ? unwanted_ : instruction.result;
  }

  void write(const Block& block) {
    for (const Instruction& instruction : block) {
      switch (instruction.op) {
        case Op::kIf:
          write_if(instruction, &instruction == block.data() ? nullptr : &instruction - 1);
          break;
        case Op::kBlock:
        case Op::kLoop:
        case Op::kForEach:
          write_labelled(instruction);
          break;
        case Op::kLeave:
        case Op::kContinue:
          write_jump(instruction);
          break;
        case Op::kReturn:
          add({.code = Code::kReturn,
               .left = instruction.arguments.empty() ? none_ : instruction.arguments[0]});
          break;
        case Op::kTry:
          write_try(instruction);
          break;
        default:
          write_step(instruction);
      }
    }
  }

  void write_step(const Instruction& instruction) {
    Step step = resolve(instruction, definitions_);
    const Register result = result_of(instruction);
    if (step.op == Op::kConstant && step.object) {
      const bool stays =
          result != unwanted_ && is_constant(usages_[result]) && !usages_[result].is_doubtful;
      if (stays) return void(routine_.constants_[result] = std::move(step.object));
      step = {.op = Op::kMove, .arguments = {new_register(std::move(step.object))}};
    }
    const std::vector<Register>& arguments = step.arguments;
    add({.code = code_of(step),
         .arithmetic = step.arithmetic,
         .result = result,
         .left = arguments.empty() ? step.index : arguments[0],
         .right = arguments.size() < 2 ? 0 : arguments[1],
         .step = &routine_.steps_.emplace_back(std::move(step))});
  }

  void write_if(const Instruction& choice, const Instruction* before) {
    const Register condition = choice.arguments[0];
    const bool is_fused = before != nullptr && before->op == Op::kCompare &&
                          before->result == condition && usages_[condition].reads == 1 &&
                          words_.back().code == Code::kCompare;
    if (is_fused) words_.back().code = Code::kCompareAndJump;
    uint32_t jump = is_fused ? here() - 1 : add({.code = Code::kJumpUnless, .left = condition});
    write(choice.blocks[0]);
    if (!choice.blocks[1].empty()) {
      const uint32_t over = add({.code = Code::kJump});
      words_[std::exchange(jump, over)].target = here();
      write(choice.blocks[1]);
    }
    words_[jump].target = here();
  }

  void write_labelled(const Instruction& construct) {
    Label label{construct.index};
    const Register iterator = construct.op == Op::kForEach ? new_register() : unwanted_;
    if (construct.op == Op::kForEach) {
      add({.code = Code::kIterate, .result = iterator, .left = construct.arguments[0]});
    }
    if (construct.op != Op::kBlock) label.head = add({.code = Code::kTurn});
    if (construct.op == Op::kForEach) {
      label.leaves = {add({.code = Code::kNext, .result = result_of(construct), .left = iterator})};
    }
    labels_.push_back(std::move(label));
    write(construct.blocks[0]);
    if (construct.op != Op::kBlock) add({.code = Code::kJump, .target = labels_.back().head});
    for (const uint32_t jump : labels_.back().leaves) {
      words_[jump].target = here();
    }
    labels_.pop_back();
  }

  void write_jump(const Instruction& jump) {
    Label& label = *std::ranges::find(labels_.rbegin(), labels_.rend(), jump.index, &Label::name);
    const uint32_t target = jump.op == Op::kContinue ? label.head : Word::kNowhere;
    const uint32_t word = add({.code = Code::kJump, .target = target});
    if (target == Word::kNowhere) label.leaves.push_back(word);
  }

  void write_try(const Instruction& attempt) {
    Step types{.op = Op::kTry};
    for (const Register type : attempt.arguments) {
      types.arguments.push_back(new_register());
      add({.code = Code::kMove, .result = types.arguments.back(), .left = type});
    }
    const uint32_t first = here();
    write(attempt.blocks[0]);
    const uint32_t over = add({.code = Code::kJump});
    for (Word& word : std::span(words_).subspan(first)) {
      if (word.handler == Word::kNowhere) word.handler = here();
    }
    add({.code = Code::kCatch,
         .result = result_of(attempt),
         .step = &routine_.steps_.emplace_back(std::move(types))});
    write(attempt.blocks[1]);
    words_[over].target = here();
  }

  Routine& routine_;
  Definitions& definitions_;
  std::vector<Word>& words_ = routine_.words_;
  const std::vector<Usage> usages_;
  const Register unwanted_ = new_register();
  const Register none_ = new_register(py::none());
  std::vector<Label> labels_;
};

Routine::Routine(const Function& function, Definitions& definitions) {
  Writer(*this, function, definitions);
}

Routine::~Routine() {
  for (const auto& frame : frames_) {
    std::for_each_n(frame.get(), constants_.size(), [](Slot& slot) { slot.clear(); });
  }
}

void Routine::add_frame() {
  if (used_ == frames_.size()) {
    const auto& frame = frames_.emplace_back(std::make_unique<Slot[]>(constants_.size()));
    for (size_t index = 0; index < constants_.size(); ++index) {
      frame[index].share_unpacked(constants_[index].ptr());
    }
  }
  ++used_;
}

void Routine::release() {
  for (; used_ > 0; --used_) {
    for (const Register index : variable_) {
      frames_[used_ - 1][index].clear();
    }
  }
}

bool tests_identity(const Program& program) {
  bool tests = false;
  for (const Function& function : program.functions) {
    std::vector<Usage> usages;
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op != Op::kCompare || !instruction.name.has(kIdentifies)) return;
      if (usages.empty()) usages = usages_of(function);
      tests |= std::ranges::none_of(instruction.arguments, [&](Register side) {
        return is_constant(usages[side]) && usages[side].writer->constant.kind() <= Kind::kBool;
      });
    });
  }
  return tests;
}

}  // namespace chunkwise
