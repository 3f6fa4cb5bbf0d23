// Statements: those that are decided or unrolled, and those that are kept.
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {
namespace {

// A longer loop is unrolled only if that shows something besides the items.
constexpr size_t kMostPlainTurns = 64;
constexpr size_t kMostInlinedCalls = 24;  // Within one another.

}  // namespace

Subject::Subject(const Loop& loop) : loop(loop), inference(loop), changing(inference.written) {
  for (const Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op == Op::kStore) changing.insert(instruction.index);
    });
  }
}

const Liveness& Subject::liveness_of(FunctionIndex function) {
  return liveness.try_emplace(function, loop.program.functions[function].body, IndexSet{})
      .first->second;
}

Specialiser::Specialiser(Subject& subject)
    : result(subject.loop),
      subject_(subject),
      program_(subject.loop.program),
      folder_(program_),
      out_(result.body(), body_) {}

void Specialiser::run() {
  const Function& source = subject_.loop.body();
  result.body().registers = 0;
  state_ = State{Facts(source.registers)};
  const auto end_record = [&](Fact) {
    walk_rest();
    out_.effect({.op = Op::kReturn});
    state_.reset();
  };
  frames_.push_back({.function = program_.body, .on_return = end_record});
  run_block(source.body);
  if (state_) walk_rest();
  splice_patches(body_);
  result.body().body = std::move(body_);
  std::erase_if(idle_makers,
                [&](const Instruction* maker) { return read_makers_.contains(maker); });
}

void Specialiser::keep_as_it_is(const Instruction* site) {
  subject_.kept.insert(site);
  throw AnotherAttempt();
}

void Specialiser::note_gain() {
  gained = true;
  ++insights_;
}

void Specialiser::expand(const Instruction& site, const std::function<void()>& body) {
  const Instruction* const outer = expanding_;
  if (outer == nullptr) expanding_ = &site;
  gained = true;
  body();
  expanding_ = outer;
}

// The front end guards each read of a register that may be unset, so any value will do for one.
Fact Specialiser::read(Register r) {
  const Fact value = state_->registers[frames_.back().first + r];
  return value != nullptr ? value : folder_.literal(Value::none());
}

void Specialiser::assign(Register r, Fact value) {
  if (r == kNoRegister || !state_) return;
  const size_t slot = frames_.back().first + r;
  state_->registers[slot] = value;
  for (const auto& [pinned, home] : pinned_) {
    if (pinned == slot) out_.move(home, reg(value));
  }
}

const IndexSet& Specialiser::live_after(const Instruction& statement) {
  return liveness().after(statement).registers;
}

const Specialiser::Label& Specialiser::label_named(uint32_t label) const {
  return *std::ranges::find(frames_.back().labels, label,
                            [](const Label& each) { return each.construct->index; });
}

void Specialiser::labelled(Label label, const Block& block) {
  frames_.back().labels.push_back(std::move(label));
  run_block(block);
  frames_.back().labels.pop_back();
}

void Specialiser::run_block(const Block& block) {
  for (const Instruction& statement : block) {
    if (!state_) return;
    frames_.back().current = &statement;
    out_.line = statement.line;
    run_statement(statement);
  }
}

void Specialiser::run_statement(const Instruction& statement) {
  switch (statement.op) {
    case Op::kIf:
      return run_if(statement);
    case Op::kBlock:
      return run_labelled_block(statement);
    case Op::kLoop:
      if (!run_loop_as_tree(statement)) keep_loop(statement, {});
      return;
    case Op::kForEach:
      return run_for_each(statement);
    case Op::kLeave:
      return label_named(statement.index).leave();
    case Op::kContinue:
      return label_named(statement.index).next_turn();
    case Op::kReturn:
      return frames_.back().on_return(statement.arguments.empty() ? folder_.literal(Value::none())
                                                                  : read(statement.arguments[0]));
    case Op::kTry:
      return run_try(statement);
    default:
      break;
  }
  Facts arguments;
  for (const Register argument : statement.arguments) {
    arguments.push_back(read(argument));
  }
  assign(statement.result, apply(statement, arguments));
  if (is_jump(statement)) state_.reset();
}

void Specialiser::run_if(const Instruction& statement) {
  Fact test = read(statement.arguments[0]);
  if (local_of(test) != nullptr) test = apply(Op::kUnary, "bool", {test});
  if (!folder_.truth(test)) {
    if (test->is(Form::kChoice) || test->is(Form::kSum)) test = unknown(reg(test), test->kinds);
    walk_numbers_read_in(statement);
  }
  branch(
      test, [&] { run_block(statement.blocks[0]); }, [&] { run_block(statement.blocks[1]); },
      &live_after(statement));
}

void Specialiser::run_labelled_block(const Instruction& statement) {
  block(&live_after(statement), [&](const std::function<void()>& leave) {
    labelled({&statement, leave}, statement.blocks[0]);
  });
}

void Specialiser::run_for_each(const Instruction& loop) {
  const Fact iterable = read(loop.arguments[0]);
  const Local* const local = local_of(iterable);
  std::optional<Local> walk = subject_.kept.contains(&loop) ? std::nullopt : walk_of(iterable);
  if (!walk) return keep_loop(loop, {items_to_loop_over(iterable)});
  note_read(iterable);
  walk->maker = &loop;
  const bool is_iterator = local != nullptr && local->kind == kIterator;
  expand(loop, [&] { unroll(loop, is_iterator ? iterable : add_local(std::move(*walk))); });
}

void Specialiser::unroll(const Instruction& loop, Fact iterator) {
  // Beyond the function's own registers, it stays in use until the loop has ended.
  const size_t slot = state_->registers.size();
  state_->registers.push_back(iterator);
  const bool must_pay = local_of(iterator)->entries.size() > kMostPlainTurns;
  const size_t insights = insights_;
  const IndexSet& again = liveness().on_reentry(loop);
  block(&live_after(loop), [&](const std::function<void()>& leave_loop) {
    const auto leave = [&] {
      state_->registers[slot] = nullptr;
      leave_loop();
    };
    while (state_) {
      if (local_of(iterator) == nullptr) keep_as_it_is(&loop);
      if (local_of(iterator)->entries.empty()) return void(state_->registers[slot] = nullptr);
      std::vector<Local::Entry>& entries = change(iterator).entries;
      const Local::Entry next = entries.front();
      entries.erase(entries.begin());
      const auto turn = [&] {
        block(&again, [&](const std::function<void()>& next_turn) {
          assign(loop.result, next.value);
          labelled({&loop, leave, next_turn}, loop.blocks[0]);
        });
      };
      branch(next.present != nullptr ? next.present : truth_value(true), turn, [] {}, &again);
      if (must_pay && insights == insights_) keep_as_it_is(&loop);
    }
  });
  if (state_) state_->registers.resize(slot);
}

// What the loop assigns, and reads in a later turn, is kept in registers of its own.
void Specialiser::keep_loop(const Instruction& loop, std::vector<Register> arguments) {
  const IndexSet& again = liveness().on_reentry(loop);
  std::map<Register, Register> carried;
  for (const Register r : assigned_in(loop) & again) {
    const Register first = reg(read(r));
    out_.move(carried[r] = out_.new_register(), first);
  }
  for (const auto& [r, home] : carried) {
    state_->registers[frames_.back().first + r] = unknown(home);
  }
  drop_dead(*state_, again);
  const uint32_t unlocked = std::exchange(first_unlocked_, next_local_);
  const State at_head = *state_;
  const uint32_t label = result.new_label();
  const Register item = loop.op == Op::kForEach ? out_.new_register() : kNoRegister;
  const auto end_turn = [&] {
    walk_rest(at_head.unwalked);
    std::map<Register, Register> moves;
    for (const auto& [r, home] : carried) {
      moves[home] = reg(read(r));
    }
    for (auto& [home, source] : moves) {
      if (source != home && moves.contains(source)) {
        source = out_.value({.op = Op::kMove, .arguments = {source}});
      }
    }
    for (const auto& [home, source] : moves) {
      if (source != home) out_.move(home, source);
    }
    out_.effect({.op = Op::kContinue, .index = label});
    state_.reset();
  };
  block(&live_after(loop), [&](const std::function<void()>& leave) {
    const auto turn = [&] {
      if (item != kNoRegister) assign(loop.result, unknown(item));
      labelled({&loop, leave, end_turn}, loop.blocks[0]);
      if (state_) end_turn();
      out_.line = loop.line;
    };
    out_.nest({.op = loop.op, .result = item, .arguments = std::move(arguments), .index = label},
              {turn});
    if (loop.op == Op::kForEach) state_ = at_head;
    first_unlocked_ = unlocked;
  });
}

void Specialiser::run_try(const Instruction& attempt) {
  walk_rest();
  Instruction copy{.op = Op::kTry, .name = attempt.name};
  for (const Register type : attempt.arguments) {
    copy.arguments.push_back(reg(read(type)));
  }
  if (attempt.result != kNoRegister) copy.result = out_.new_register();
  const Register error = copy.result;
  const size_t pins = pinned_.size();
  for (const Register r : assigned_in(attempt) & liveness().on_reentry(attempt)) {
    const Register first = reg(read(r));
    pinned_.emplace_back(frames_.back().first + r, out_.new_register());
    out_.move(pinned_.back().second, first);
  }
  State caught = *state_;
  for (const auto& [slot, home] : std::span(pinned_).subspan(pins)) {
    caught.registers[slot] = unknown(home);
  }
  Join after;
  const auto guarded = [&] {
    const uint32_t unlocked = std::exchange(first_unlocked_, next_local_);
    ++try_depth_;
    run_block(attempt.blocks[0]);
    --try_depth_;
    first_unlocked_ = unlocked;
    pinned_.resize(pins);
    arrive(after);
  };
  const auto handler = [&] {
    state_ = std::move(caught);
    assign(attempt.result, unknown(error));
    run_block(attempt.blocks[1]);
    arrive(after);
    out_.line = attempt.line;
  };
  out_.nest(std::move(copy), {guarded, handler});
  meet(after, &live_after(attempt));
}

Fact Specialiser::inline_call(FunctionIndex index, const Facts& arguments) {
  const Function& function = program_.functions[index];
  const Instruction& site = *frames_.back().current;
  if (frames_.size() > kMostInlinedCalls) keep_as_it_is(expanding_);
  const size_t slot = state_->registers.size();
  state_->registers.push_back(nullptr);
  expand(site, [&] {
    block(nullptr, [&](const std::function<void()>& leave) {
      const auto on_return = [&](Fact value) {
        state_->registers.resize(slot + 1);
        state_->registers[slot] = value;
        leave();
      };
      frames_.push_back({.function = index, .first = slot + 1, .on_return = on_return});
      std::ranges::copy(arguments, std::back_inserter(state_->registers));
      state_->registers.resize(slot + 1 + function.registers);
      run_block(function.body);
      if (state_) on_return(folder_.literal(Value::none()));
      frames_.pop_back();
    });
  });
  out_.line = site.line;
  if (!state_) return folder_.literal(Value::none());
  const Fact value = state_->registers[slot];
  state_->registers.resize(slot);
  return value;
}

}  // namespace chunkwise::analysis
