#include "plan/classify/sharing.h"

#include <algorithm>
#include <map>

#include "analysis/edit.h"
#include "program/operations.h"
#include "program/packages.h"

namespace chunkwise::analysis {
namespace {

// Finds the instructions that put a mutable object in a container, other than a new object once.
class Placements {
 public:
  Placements(const Loop& loop, const Inference& inference) : inference_(inference) {
    for (const IndexSet& reached : inference.reach) {
      kept_.merge(reached);
    }
    for (const Function& function : loop.program.functions) {
      definitions_.clear();
      parameters_ = function.captures + function.parameters;
      index(function.body, nullptr);
      for_each_instruction(function.body, [&](const Instruction& instruction) {
        const auto found = inference.behaviours.find(&instruction);
        if (found != inference.behaviours.end() && found->second.reached)
          visit(instruction, found->second);
      });
    }
    if (!lent_.empty() && computes_with_packages(loop.program))
      lent_ = lent_ & may_come_back_or_change();
    placed_twice.merge(lent_);
  }

  IndexSet placed_twice;

 private:
  // A lent object comes back unseen only if a container that is kept is filled from another.
  IndexSet may_come_back_or_change() const {
    const Heap& heap = inference_.heap;
    IndexSet found = placed_in_bulk_;
    found.merge(inference_.mutated);
    for (const uint32_t id : kept_ - literals_) {
      if (!heap[id].at_entry) found.merge(heap.mutable_reach(heap.contents(heap[id])));
    }
    return found;
  }

  void index(const Block& block, const Instruction* loop) {
    for (const Instruction& instruction : block) {
      loops_[&instruction] = loop;
      if (instruction.result != kNoRegister) definitions_.emplace(instruction.result, &instruction);
      for (const Block& inner : instruction.blocks) {
        index(inner, is_loop(instruction) ? &instruction : loop);
      }
    }
  }

  void visit(const Instruction& instruction, const Behaviour& behaviour) {
    const Heap& heap = inference_.heap;
    const bool makes = instruction.op >= Op::kMakeTuple && instruction.op <= Op::kMakeObject;
    if (makes || instruction.op == Op::kField ||
        (instruction.op == Op::kCallLibrary && instruction.arguments.empty())) {
      literals_.merge(behaviour.result.objects);
    }
    if (!makes && behaviour.mutated.empty()) return;
    Abstract inside;
    const IndexSet& containers = makes ? behaviour.result.objects : behaviour.mutated;
    for (const uint32_t id : containers) {
      inside.merge(heap.contents(heap[id]));
    }
    const IndexSet held = heap.mutable_reach(inside);
    const bool is_kept = containers.intersects(kept_);
    if (is_kept && instruction.op == Op::kInPlace) placed_in_bulk_.merge(held);
    for (size_t i = makes ? 0 : 1; i < instruction.arguments.size(); ++i) {
      const IndexSet placed = heap.mutable_reach(behaviour.arguments[i]) & held;
      if (placed.empty()) continue;
      if (!is_moved(instruction.arguments[i], instruction, 0)) {
        (is_kept ? placed_twice : lent_).merge(placed);
      } else if (is_kept && !makes && instruction.name != Operation::kAppend) {
        placed_in_bulk_.merge(placed);
      }
    }
  }

  // Whether the register holds a new object that nothing else places, or the one that is already
  // where `placement` puts it.
  bool is_moved(Register value, const Instruction& placement, int depth) {
    constexpr int kMaxCopies = 8;
    const auto [first, last] = definitions_.equal_range(value);
    return depth < kMaxCopies && value >= parameters_ &&
           std::all_of(
               first, last,
               [&](const auto& entry) {
                 const Instruction& source = *entry.second;
                 const Behaviour& behaviour = inference_.of(source);
                 if (inference_.heap.mutable_reach(behaviour.result).empty()) return true;
                 if (source.op == Op::kMove)
                   return is_moved(source.arguments[0], placement, depth + 1);
                 // A variable holds one object, so shared_among sees it if it is also somewhere
                 // else.
                 if (source.op == Op::kLoad) {
                   placed_in_bulk_.merge(inference_.heap.mutable_reach(behaviour.result));
                   return claim(source, placement);
                 }
                 const bool looks_up =
                     source.op == Op::kGetItem ||
                     (source.op == Op::kCallMethod && source.name == Operation::kGet);
                 if (looks_up && placement.op == Op::kSetItem &&
                     source.arguments[1] == placement.arguments[1] &&
                     definitions_.count(source.arguments[1]) == 1 &&
                     behaviour.arguments[0].objects ==
                         inference_.of(placement).arguments[0].objects) {
                   return source.arguments.size() == 2 ||
                          is_moved(source.arguments[2], placement, depth + 1);
                 }
                 const bool is_new =
                     source.blocks.empty() && !behaviour.runs_job_code &&
                     std::ranges::none_of(behaviour.arguments, [&](const Abstract& argument) {
                       return inference_.heap.reach(argument).intersects(behaviour.result.objects);
                     });
                 const bool is_literal =
                     source.op >= Op::kMakeTuple && source.op <= Op::kMakeObject;
                 return (is_new || is_literal) && claim(source, placement);
               });
  }

  bool claim(const Instruction& source, const Instruction& placement) {
    return loops_.at(&source) == loops_.at(&placement) &&
           claimed_.try_emplace(&source, &placement).first->second == &placement;
  }

  const Inference& inference_;
  std::map<const Instruction*, const Instruction*> loops_;  // The innermost around each.
  std::multimap<Register, const Instruction*> definitions_;
  Register parameters_ = 0;
  IndexSet kept_;  // What a variable reaches.
  IndexSet lent_;  // Placed again, but in a container that is not kept, as `zip(*batch)` does.
  IndexSet literals_;
  IndexSet placed_in_bulk_;
  std::map<const Instruction*, const Instruction*> claimed_;
};

}  // namespace

bool keeps_to_itself(const Inference& inference, VariableIndex variable) {
  IndexSet own;
  for (const uint32_t id : inference.reach[variable]) {
    if (inference.heap[id].is_mutable) own.insert(id);
  }
  for (VariableIndex other = 0; other < inference.reach.size(); ++other) {
    if (other != variable && inference.reach[other].intersects(own)) return false;
  }
  return true;
}

Sharing::Sharing(const Loop& loop, const Inference& inference)
    : body_(loop.body()),
      inference_(inference),
      heap_(inference.heap),
      placed_twice_(Placements(loop, inference).placed_twice) {}

bool Sharing::is_private_at(Register holder, const Instruction& statement,
                            const Instruction* parent) const {
  if (heap_.mutable_reach(inference_.registers[holder]).empty()) return true;
  const Instruction* maker = sole_definitions(body_)[holder];
  const bool is_new =
      maker != nullptr && ((maker->op >= Op::kMakeTuple && maker->op <= Op::kMakeObject) ||
                           (maker->op == Op::kCallLibrary && maker->arguments.empty()));
  if (!is_new) return false;
  bool holds = true;
  bool is_past = false;
  for_each_instruction(body_.body, [&](const Instruction& instruction) {
    const auto& arguments = instruction.arguments;
    const bool fills = (instruction.op == Op::kSetAttribute || instruction.op == Op::kSetItem) &&
                       arguments[0] == holder && arguments.back() != holder;
    if (is_past || !holds) return;
    if (&instruction == maker || fills) {
      holds = std::all_of(arguments.begin() + (fills ? 1 : 0), arguments.end(), [&](Register part) {
        return is_private_at(part, statement, &instruction);
      });
    } else {
      holds = &instruction == parent || std::ranges::count(arguments, holder) == 0;
    }
    is_past = &instruction == &statement;
  });
  // A use inside the statement counts too.
  return holds && !read_in(statement).contains(holder);
}

IndexSet Sharing::shared_among(const std::vector<Abstract>& values) const {
  IndexSet met;
  IndexSet opened;
  Abstract shared;
  Abstract all;
  const auto hold = [&](const Abstract& value) {
    shared.objects.merge(value.objects & met);
    met.merge(value.objects);
  };
  for (const Abstract& value : values) {
    hold(value);
    all.merge(value);
    // A value is one object at a time. Any other that it has been is shared if it is still held.
    Abstract contents;
    for (const uint32_t id : value.objects - opened) {
      contents.merge(heap_.contents(heap_[id]));
    }
    opened.merge(value.objects);
    hold(contents);
  }
  for (const uint32_t id : heap_.reach(all)) {
    const Object& object = heap_[id];
    // Within one container, only a placement can make two paths to an object.
    if (!opened.contains(id)) hold(heap_.contents(object));
    if (placed_twice_.contains(id)) shared.objects.insert(id);
  }
  return heap_.mutable_reach(shared);
}

}  // namespace chunkwise::analysis
