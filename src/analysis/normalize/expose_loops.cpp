// Gives the specialiser loops that it can unroll, where the loop's state hides their lengths.
#include <algorithm>
#include <map>

#include "analysis/normalize/merges.h"
#include "analysis/normalize/normalize.h"
#include "base/optimisation.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

using Definitions = std::vector<const Instruction*>;

constexpr int64_t kMostUnrolled = 32;
constexpr Kinds kIndexed = kinds_of(Kind::kList, Kind::kTuple);

bool calls(const Instruction* step, Operation function) {
  return step != nullptr && step->op == Op::kCallLibrary && step->name == function &&
         step->keywords.empty();
}

bool is_loop_over_zip(const Instruction& step, const Definitions& definitions) {
  return step.op == Op::kForEach && calls(definitions[step.arguments[0]], Operation::kZip);
}

bool is_range_of_length(const Instruction& step, const Definitions& definitions) {
  return calls(&step, Operation::kRange) && !step.arguments.empty() &&
         calls(definitions[step.arguments.back()], Operation::kLen);
}

bool has_step(const Loop& loop, bool (*is_wanted)(const Instruction&, const Definitions&)) {
  const Definitions definitions = sole_definitions(loop.body());
  bool found = false;
  for_each_instruction(loop.body().body,
                       [&](const Instruction& step) { found |= is_wanted(step, definitions); });
  return found;
}

// Whether it may be a list or a tuple that the loop keeps and changes, or a part of one.
bool is_state(const Inference& inference, const Abstract& value) {
  return std::ranges::any_of(inference.written, [&](VariableIndex variable) {
    const bool is_kept = (inference.variables[variable].kinds & kUnbound) == 0;
    return is_kept && inference.reach[variable].intersects(value.objects);
  });
}

// The length that each such list or tuple starts with, if there is only one. The loop may make
// others.
std::optional<int64_t> usual_length(const Inference& inference, const Abstract& value) {
  if (value.kinds != 0 || (inference.heap.object_kinds(value.objects) & ~kIndexed) != 0)
    return std::nullopt;
  std::optional<int64_t> length;
  for (const uint32_t id : value.objects) {
    const Object& object = inference.heap[id];
    if (object.shifts && !object.at_entry && object.length == 0 && !object.loses_items) continue;
    if (object.shifts) return std::nullopt;
    if (object.length == kAnyLength) continue;
    if (length && length != object.length) return std::nullopt;
    length = object.length;
  }
  return length > 0 && length <= kMostUnrolled ? length : std::nullopt;
}

void require_length(Register sequence, int64_t length, Builder& out) {
  const Register size = out.call("builtins.len", {sequence});
  out.branch(out.compare(size, "!=", out.constant(Value::integer(length))), [&] { out.stop(); });
}

// Whether the statements run the loop at most once.
bool runs_once(const Block& block, const Instruction* loop) {
  return std::ranges::any_of(block, [&](const Instruction& step) {
    return &step == loop || (!is_loop(step) && std::ranges::any_of(step.blocks, [&](auto& inner) {
      return runs_once(inner, loop);
    }));
  });
}

struct Zip {
  std::vector<Register> sequences;
  IndexSet of_state;  // Those that must have this length. Another may end the loop sooner.
  int64_t length = 0;
};

// A loop over a zip of lists counts through them, if they have the length that they usually have.
class ZipFinder {
 public:
  ZipFinder(const Loop& loop, const Inference& inference)
      : body_(loop.body()), inference_(inference) {
    visit(body_.body);
  }

  std::map<const Instruction*, Zip> loops;
  std::map<const Instruction*, Zip> zips;

 private:
  void visit(const Block& block) {
    for (const Instruction& step : block) {
      if (calls(&step, Operation::kZip) && inference_.of(step).reached) consider(step, block);
      std::ranges::for_each(step.blocks, [&](const Block& inner) { visit(inner); });
    }
  }

  void consider(const Instruction& zip, const Block& block) {
    const Instruction* loop = nullptr;
    bool fits = zip.result != kNoRegister && definitions_[zip.result] == &zip;
    for_each_instruction(body_.body, [&](const Instruction& step) {
      if (std::ranges::count(step.arguments, zip.result) == 0) return;
      fits &= step.op == Op::kForEach && loop == nullptr;
      loop = &step;
    });
    if (!fits || loop == nullptr || !runs_once(block, loop)) return;
    IndexSet changed;
    // A list that is made after the zip, as a comprehension's is, cannot be in it.
    IndexSet later;
    bool is_later = false;
    for_each_instruction(block, [&](const Instruction& step) {
      is_later |= &step == &zip;
      if (is_later && step.op == Op::kMakeList && step.result != kNoRegister &&
          definitions_[step.result] == &step) {
        later.insert(step.result);
      }
    });
    for_each_within(*loop, [&](const Instruction& step) {
      if (step.op != Op::kCallMethod || !later.contains(step.arguments[0]) ||
          inference_.of(step).runs_job_code) {
        changed.merge(inference_.of(step).mutated);
      }
    });
    Zip found{zip.arguments};
    for (size_t i = 0; i < zip.arguments.size(); ++i) {
      const Abstract& type = inference_.of(zip).arguments[i];
      const auto is_resized = [&](uint32_t id) { return inference_.heap[id].shifts; };
      if (type.kinds != 0 || (inference_.heap.object_kinds(type.objects) & ~kIndexed) != 0 ||
          definitions_[zip.arguments[i]] == nullptr ||
          std::ranges::any_of(type.objects & changed, is_resized)) {
        return;
      }
      if (!is_state(inference_, type)) continue;
      const std::optional<int64_t> usual = usual_length(inference_, type);
      if (!usual || (found.length != 0 && found.length != usual)) return;
      found.length = *usual;
      found.of_state.insert(zip.arguments[i]);
    }
    if (found.length != 0) loops[loop] = zips[&zip] = found;
  }

  const Function& body_;
  const Inference& inference_;
  const Definitions definitions_ = sole_definitions(body_);
};

void write_counting_loop(Instruction& walk, const Zip& zip, Builder& out) {
  const Register index = out.new_register();
  for (const Register sequence : zip.of_state) {
    require_length(sequence, zip.length, out);
  }
  const auto turn = [&] {
    Instruction items{.op = Op::kMakeTuple};
    for (const Register sequence : zip.sequences) {
      if (!zip.of_state.contains(sequence)) {
        out.branch(out.compare(index, ">=", out.call("builtins.len", {sequence})),
                   [&] { out.effect({.op = Op::kLeave, .index = walk.index}); });
      }
      items.arguments.push_back(out.get_item(sequence, index));
    }
    out.move(walk.result, out.value(std::move(items)));
    out.keep(std::move(walk.blocks[0]));
  };
  const Register indexes = out.call("builtins.range", {out.constant(Value::integer(zip.length))});
  out.nest({.op = Op::kForEach, .result = index, .arguments = {indexes}, .index = walk.index},
           {turn});
}

void count_through_state(Loop& loop) {
  const Inference inference(loop);
  ZipFinder found(loop, inference);
  const Definitions definitions = sole_definitions(loop.body());
  std::map<const Instruction*, int64_t> lengths;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    if (!is_range_of_length(step, definitions) || !inference.of(step).reached) return;
    const Instruction* const length = definitions[step.arguments.back()];
    if (length->arguments.size() != 1) return;
    const Abstract& type = inference.of(*length).arguments[0];
    if (const auto fixed = inference.heap.fixed_length(type);
        fixed && *fixed <= kMostUnrolled && is_state(inference, type)) {
      lengths[length] = *fixed;
    }
  });
  if ((found.loops.empty() && lengths.empty()) || !CW_OPTIMISE("counted_state")) return;
  rewrite(loop.body(), loop.body().body, [&](Instruction& step, Builder& out) {
    if (const auto length = lengths.extract(&step); !length.empty())
      return out.move(step.result, out.constant(Value::integer(length.mapped()))), true;
    const auto zip = found.loops.extract(&step);
    if (!zip.empty()) write_counting_loop(step, zip.mapped(), out);
    return !zip.empty() || found.zips.erase(&step) > 0;
  });
}

}  // namespace

void expose_loops(Loop& loop) {
  if (has_step(loop, may_merge)) spell_out_ordered_merges(loop, Inference(loop));
  if (has_step(loop, is_loop_over_zip) || has_step(loop, is_range_of_length))
    count_through_state(loop);
}

}  // namespace chunkwise::analysis
