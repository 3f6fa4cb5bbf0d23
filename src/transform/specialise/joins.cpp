// Where paths meet. What differs between them is moved to one register, at the end of each.
#include <algorithm>

#include "base/probe.h"
#include "transform/specialise/specialiser.h"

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

// A fixed value without its register, which may be of one path alone.
Fact on_every_path(Folder& folder, Fact fixed) {
  Known everywhere = *fixed;
  everywhere.reg = kNoRegister;
  return fixed->reg == kNoRegister ? fixed : folder.keep(std::move(everywhere));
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

std::map<uint32_t, size_t> Specialiser::locals_in_use(const State& state) {
  std::map<uint32_t, size_t> found;
  if (state.locals.empty()) return found;
  const auto visit = [&](const auto& self, Fact value) -> void {
    if (value == nullptr || value->is(Form::kChoice) || value->is(Form::kSum)) return;
    for (const Fact item : value->items) {
      self(self, item);
    }
    if (!value->is(Form::kLocal) || ++found[value->index] > 1) return;
    for (const Local::Entry& entry : state.locals.at(value->index).entries) {
      self(self, entry.key);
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
    return on_every_path(folder_, some);
  }
  if (std::ranges::count(values, nullptr) == 0) {
    if (const Fact tuple = merge_tuples(join, values)) return tuple;
    if (const Fact local = merge_own_locals(join, values)) return local;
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

// Tuples of one length are merged item by item.
Fact Specialiser::merge_tuples(Join& join, const Facts& values) {
  const auto made = std::ranges::find(values, Form::kTuple, &Known::form);
  if (made == values.end()) return nullptr;
  std::vector<Facts> columns((*made)->items.size());
  for (const Fact value : values) {
    const bool is_tuple = value->is(Form::kTuple) || value->is_fixed(kinds_of(Kind::kTuple));
    const std::optional<Facts> items = is_tuple ? folder_.items_of(value) : std::nullopt;
    if (!items || items->size() != columns.size()) return nullptr;
    for (size_t i = 0; i < columns.size(); ++i) {
      columns[i].push_back((*items)[i]);
    }
  }
  CW_PROBE("specialise.merged_containers");
  Facts items;
  for (const Facts& column : columns) {
    items.push_back(merge(join, column));
  }
  return folder_.tuple(std::move(items));
}

// Each path has made a container that nothing else holds, as a helper with several `return`s does.
// They become versions of one.
Fact Specialiser::merge_own_locals(Join& join, const Facts& values) {
  std::vector<Local> versions;
  for (size_t i = 0; i < join.size(); ++i) {
    const State& state = join[i].state;
    const uint32_t id = values[i]->index;
    if (!values[i]->is(Form::kLocal) || id < first_unlocked_) return nullptr;
    const Local& local = versions.emplace_back(state.locals.at(id));
    const auto is_other_holder = [&](const std::pair<const uint32_t, size_t>& used) {
      return used.first == id ? used.second > 1
                              : std::ranges::count(state.locals.at(used.first).sources, id) > 0;
    };
    if (local.reg != kNoRegister || local.has_open_keys || local.kind != versions[0].kind ||
        local.kind == kIterator || local.kind == kRange ||
        (local.kind == Kind::kObject && local.maker->index != versions[0].maker->index) ||
        std::ranges::any_of(locals_in_use(state), is_other_holder)) {
      return nullptr;
    }
  }
  if (auto aligned = versions; !align_keys(aligned)) return nullptr;
  CW_PROBE("specialise.merged_containers");
  const uint32_t id = next_local_++;
  for (size_t i = 0; i < join.size(); ++i) {
    // The first one's maker answers for all.
    if (versions[i].maker != versions[0].maker) read_makers_.insert(versions[i].maker);
    join[i].state.locals.emplace(id, versions[i]);
  }
  merge_local(join, id);
  return folder_.keep({.form = Form::kLocal, .index = id});
}

// Gives all versions of a dict the same keys, of which each lacks those that it had not. False if
// no one order suits them all, or if versions of anything but a dict or a list differ.
bool Specialiser::align_keys(std::vector<Local>& versions) {
  const Kind kind = versions[0].kind;
  if (kind != Kind::kDict && kind != Kind::kObject) {
    return kind == Kind::kList || std::ranges::all_of(versions, [&](const Local& version) {
             return version.entries.size() == versions[0].entries.size();
           });
  }
  if (versions[0].has_open_keys) return true;  // It never changes.
  Facts keys;
  for (const Local& version : versions) {
    auto next = keys.begin();
    for (const Local::Entry& entry : version.entries) {
      const auto found = std::ranges::find_if(
          keys, [&](Fact key) { return equal_keys(key->value, entry.key->value) != false; });
      if (found < next || (found != keys.end() && (*found)->value != entry.key->value))
        return false;
      next = (found != keys.end() ? found : keys.insert(next, entry.key)) + 1;
    }
  }
  for (Local& version : versions) {
    std::vector<Local::Entry>& entries = version.entries;
    if (kind == Kind::kObject && entries.size() != keys.size()) return false;
    for (ptrdiff_t i = 0; i < std::ssize(keys); ++i) {
      if (i == std::ssize(entries) || entries[i].key->value != keys[i]->value)
        entries.insert(entries.begin() + i, Local::Entry());
    }
  }
  return true;
}

// Lists of different lengths, or dicts with different keys, become one of which some entries may be
// absent.
void Specialiser::merge_local(Join& join, uint32_t id) {
  std::vector<Local> versions;
  for (const Arrival& arrival : join) {
    versions.push_back(arrival.state.locals.at(id));
  }
  const Local& first = versions[0];
  const auto is_like_first = [&](const Local& version) {
    return version.reg == first.reg && version.is_taken == first.is_taken;
  };
  if (!std::ranges::all_of(versions, is_like_first)) keep_as_it_is(first.maker);
  if (std::ranges::count(versions, first.entries, &Local::entries) == std::ssize(versions)) return;
  if (!align_keys(versions)) keep_as_it_is(first.maker);
  std::vector<Local::Entry> entries;
  for (const Local& version : versions) {
    entries.resize(std::max(entries.size(), version.entries.size()));
  }
  for (size_t i = 0; i < entries.size(); ++i) {
    Facts values;
    Facts present;
    for (const Local& version : versions) {
      const bool has = i < version.entries.size() && version.entries[i].value != nullptr;
      if (has && version.entries[i].key != nullptr)
        entries[i].key = on_every_path(folder_, version.entries[i].key);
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
  for (const auto& [id, holders] : locals_in_use(join[0].state)) {
    const auto uses_it = [&](const Arrival& each) {
      return locals_in_use(each.state).contains(id);
    };
    if (join.size() > 1 && is_everywhere(id) && std::ranges::all_of(join, uses_it))
      merge_local(join, id);
  }
  // Merging may have put more of them in memory, on some paths.
  const auto in_use = locals_in_use(join[0].state);
  for (const auto& [id, holders] : in_use) {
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
