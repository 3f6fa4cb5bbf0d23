// Where paths meet. What differs between them is moved to one register, at the end of each.
#include <algorithm>

#include "analysis/specialise/specialiser.h"
#include "base/optimisation.h"

namespace chunkwise::analysis {
namespace {

// A kBlock with this name, and none inside it, holds the place of patch `index`.
constexpr const char* kPatch = "patch";

bool is_same_fixed(Fact left, Fact right) {
  if (!left->is(Known::Form::kFixed) || !right->is(Known::Form::kFixed)) return false;
  if (left->address != nullptr && left->address == right->address) return true;
  return left->origin == Known::Origin::kLiteral && right->origin == Known::Origin::kLiteral &&
         left->value == right->value;
}

bool jumps_to(const Block& block, uint32_t label) {
  bool found = false;
  for_each_instruction(block, [&](const Instruction& step) {
    found |= step.op == Op::kLeave && step.index == label;
  });
  return found;
}

}  // namespace

void Specialiser::arrive(Join& join) {
  if (!state_) return;
  out_.effect({.op = Op::kBlock, .index = static_cast<uint32_t>(patches_.size()), .name = kPatch});
  join.push_back({std::move(*state_), &patches_.emplace_back()});
  state_.reset();
}

void Specialiser::splice_patches(Block& block) {
  rewrite(result.body(), block, [&](Instruction& step, Builder& out) {
    if (step.op != Op::kBlock || step.name != kPatch) return false;
    splice_patches(patches_[step.index]);
    out.keep(std::move(patches_[step.index]));
    return true;
  });
}

void Specialiser::at_end_of(Arrival& arrival, const std::function<void()>& write) {
  state_ = std::move(arrival.state);
  out_.fill(*arrival.patch, write);
  arrival.state = std::move(*state_);
  state_.reset();
}

void Specialiser::drop_dead(State& state, const IndexSet& live) const {
  const Frame& frame = frames_.back();
  for (Register r = 0; r < program_.functions[frame.function].registers; ++r) {
    if (!live.contains(r)) state.registers[frame.first + r] = nullptr;
  }
}

std::set<uint32_t> Specialiser::locals_in_use(const State& state) {
  std::set<uint32_t> found;
  if (state.locals.empty()) return found;
  const auto visit = [&](const auto& self, Fact value) -> void {
    if (value == nullptr || value->is(Form::kChoice) || value->is(Form::kSum)) return;
    for (const Fact item : value->items) {
      self(self, item);
    }
    if (!value->is(Form::kLocal) || !found.insert(value->index).second) return;
    for (const Local::Entry& entry : state.locals.at(value->index).entries) {
      self(self, entry.value);
    }
  };
  for (const Fact value : state.registers) {
    visit(visit, value);
  }
  return found;
}

// `values` are by arrival. Null stands for one that will not be read.
Fact Specialiser::merge(Join& join, const Facts& values) {
  if (std::ranges::count(values, values[0]) == std::ssize(values)) return values[0];
  const Fact some = *std::ranges::find_if(values, [](Fact value) { return value != nullptr; });
  if (std::ranges::all_of(
          values, [&](Fact value) { return value == nullptr || is_same_fixed(value, some); })) {
    Known everywhere = *some;
    everywhere.reg = kNoRegister;
    return folder_.keep(std::move(everywhere));
  }
  const Register merged = out_.new_register();
  Kinds kinds = 0;
  for (size_t i = 0; i < join.size(); ++i) {
    const Fact value = values[i] != nullptr ? values[i] : folder_.literal(Value::none());
    at_end_of(join[i], [&] { out_.move(merged, reg(value)); });
    kinds |= value->kinds;
  }
  return unknown(merged, kinds);
}

// Lists of different lengths become one, of which some entries may be absent.
void Specialiser::merge_local(Join& join, uint32_t id) {
  std::vector<Local> versions;
  for (const Arrival& arrival : join) {
    versions.push_back(arrival.state.locals.at(id));
  }
  const Local& first = versions[0];
  const Local& longest =
      *std::ranges::max_element(versions, {}, [](auto& each) { return each.entries.size(); });
  std::vector<Local::Entry> entries = longest.entries;
  for (const Local& version : versions) {
    const bool is_alike =
        std::ranges::equal(version.entries, entries, {}, &Local::Entry::key, &Local::Entry::key);
    if (version.reg != first.reg || version.is_taken != first.is_taken ||
        (!is_alike && (first.kind != Kind::kList || !CW_OPTIMISE("optional_items")))) {
      keep_as_it_is(first.maker);
    }
  }
  for (size_t i = 0; i < entries.size(); ++i) {
    Facts values;
    Facts present;
    for (const Local& version : versions) {
      const bool has = i < version.entries.size();
      values.push_back(has ? version.entries[i].value : nullptr);
      present.push_back(has ? version.entries[i].present : truth_value(false));
    }
    if (std::ranges::count(present, nullptr) < std::ssize(present)) {
      std::ranges::replace(present, static_cast<Fact>(nullptr), truth_value(true));
    }
    entries[i].value = merge(join, values);
    entries[i].present = merge(join, present);
  }
  for (Arrival& arrival : join) {
    Local& local = arrival.state.locals.at(id);
    // It held itself, or something that held it.
    if (local.reg != first.reg) keep_as_it_is(first.maker);
    local.entries = entries;
  }
}

void Specialiser::meet(Join& join, const IndexSet* live) {
  if (join.empty()) return;
  for (Arrival& arrival : join) {
    if (live != nullptr) drop_dead(arrival.state, *live);
  }
  for (size_t slot = 0; join.size() > 1 && slot < join[0].state.registers.size(); ++slot) {
    const auto is_like_first = [&](const Arrival& arrival) {
      return arrival.state.registers[slot] == join[0].state.registers[slot];
    };
    if (std::ranges::all_of(join, is_like_first)) continue;
    Facts values;
    for (const Arrival& arrival : join) {
      values.push_back(arrival.state.registers[slot]);
    }
    const Fact merged = merge(join, values);
    for (Arrival& arrival : join) {
      arrival.state.registers[slot] = merged;
    }
  }
  const auto is_everywhere = [&](uint32_t id) {
    return std::ranges::all_of(join, [&](auto& each) { return each.state.locals.contains(id); });
  };
  for (const uint32_t id : join.size() > 1 ? locals_in_use(join[0].state) : std::set<uint32_t>()) {
    const auto uses_it = [&](const Arrival& each) {
      return locals_in_use(each.state).contains(id);
    };
    if (is_everywhere(id) && std::ranges::all_of(join, uses_it)) merge_local(join, id);
  }
  // Merging may have put more of them in memory, on some paths.
  const std::set<uint32_t> in_use = locals_in_use(join[0].state);
  for (const uint32_t id : in_use) {
    const Local& local = join[0].state.locals.at(id);
    const auto agrees = [&](const Arrival& each) {
      return each.state.locals.at(id).reg == local.reg;
    };
    if (!is_everywhere(id) || !std::ranges::all_of(join, agrees)) keep_as_it_is(local.maker);
  }
  std::vector<const Tree*> unwalked = join[0].state.unwalked;
  for (const Arrival& arrival : join) {
    std::erase_if(unwalked, [&](const Tree* tree) {
      return std::ranges::count(arrival.state.unwalked, tree) == 0;
    });
  }
  for (Arrival& arrival : join) {
    if (arrival.state.unwalked != unwalked) at_end_of(arrival, [&] { walk_rest(unwalked); });
  }
  state_ = std::move(join[0].state);
  if (live == nullptr || join.size() == 1) return;
  std::erase_if(state_->locals, [&](const auto& entry) { return !in_use.contains(entry.first); });
}

void Specialiser::branch(Fact test, const std::function<void()>& then,
                         const std::function<void()>& otherwise, const IndexSet* live) {
  if (const std::optional<bool> truth = folder_.truth(test)) return *truth ? then() : otherwise();
  const Register condition = reg(test);
  const SourceLine line = out_.line;
  State before = *state_;
  Join after;
  out_.branch(
      condition,
      [&] {
        then();
        arrive(after);
      },
      [&] {
        state_ = std::move(before);
        otherwise();
        arrive(after);
        out_.line = line;
      });
  meet(after, live);
}

Fact Specialiser::choose(Fact test, const Path& then, const Path& otherwise) {
  const size_t slot = state_->registers.size();
  const auto take = [&](const Path& path) {
    const Fact value = path();
    if (state_) state_->registers.push_back(value);
  };
  branch(test, [&] { take(then); }, [&] { take(otherwise); }, nullptr);
  if (!state_) return folder_.literal(Value::none());
  const Fact value = state_->registers[slot];
  state_->registers.resize(slot);
  return value;
}

void Specialiser::block(const IndexSet* live,
                        const std::function<void(const std::function<void()>&)>& body) {
  const uint32_t label = result.new_label();
  const SourceLine line = out_.line;
  const size_t registers = state_->registers.size();
  Join after;
  Block inside;
  out_.fill(inside, [&] {
    body([&] {
      state_->registers.resize(registers);
      arrive(after);
      out_.effect({.op = Op::kLeave, .index = label});
    });
    arrive(after);
  });
  out_.line = line;
  if (!inside.empty() && inside.back().op == Op::kLeave && inside.back().index == label) {
    inside.pop_back();
  }
  if (jumps_to(inside, label)) {
    Instruction whole{.op = Op::kBlock, .index = label};
    whole.blocks.push_back(std::move(inside));
    out_.effect(std::move(whole));
  } else {
    out_.keep(std::move(inside));
  }
  meet(after, live);
}

}  // namespace chunkwise::analysis
