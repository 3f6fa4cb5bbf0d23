// Loops over the library's iterators on a list become loops over the list, with no iterator, slice
// or tuple in memory.
#include <algorithm>
#include <map>
#include <set>

#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

struct Walk {
  // All items but the first; or each with its number, with the one before, or with each later one.
  enum class Way : uint8_t { kRest, kNumbered, kNeighbours, kPairs };

  Way way = Way::kRest;
  Register list = kNoRegister;
  int64_t start = 0;
  std::vector<const Instruction*> makers;  // Of what the loop went through.
};

class WalkFinder {
 public:
  WalkFinder(const Loop& loop, const Inference& inference)
      : inference_(inference), definitions_(sole_definitions(loop.body())) {
    for_each_instruction(loop.body().body, [&](const Instruction& step) {
      for (const Register source : step.arguments) {
        if (!asks_if_dict(step) || source != step.arguments[0]) ++reads_[source];
      }
      if (asks_if_dict(step)) questions.emplace(step.arguments[0], &step);
    });
    visit(loop.body().body);
  }

  std::map<const Instruction*, Walk> walks;
  // As `update` does of its argument.
  std::multimap<Register, const Instruction*> questions;

 private:
  static bool calls(const Instruction& step, Operation name, size_t arguments) {
    return step.op == Op::kCallLibrary && step.name == name && step.arguments.size() == arguments;
  }

  bool is(Register source, const Value& value) const {
    return definitions_[source] != nullptr && definitions_[source]->op == Op::kConstant &&
           definitions_[source]->constant == value;
  }

  bool asks_if_dict(const Instruction& step) const {
    return calls(step, Operation::kIsInstance, 2) &&
           is(step.arguments[1], Value::library("builtins.dict"));
  }

  const Instruction* private_maker(Register source) {
    return reads_[source] == 1 ? definitions_[source] : nullptr;
  }

  bool is_rest(const Instruction* step) const {
    const Instruction* const bounds =
        step != nullptr && step->op == Op::kGetItem ? definitions_[step->arguments[1]] : nullptr;
    return bounds != nullptr && bounds->op == Op::kMakeSlice &&
           is(bounds->arguments[0], Value::integer(1)) && is(bounds->arguments[1], Value::none()) &&
           is(bounds->arguments[2], Value::none());
  }

  std::optional<Walk> walk_of(const Instruction& maker) {
    using enum Walk::Way;
    if (maker.arguments.empty()) return std::nullopt;
    const Register list = maker.arguments[0];
    if (is_rest(&maker)) return Walk{kRest, list, 0, {&maker}};
    if (calls(maker, Operation::kEnumerate, 2) &&
        (maker.keywords.empty() || maker.keywords == std::vector<std::string>{"start"})) {
      for (const int64_t start : {0, 1}) {
        if (is(maker.arguments[1], Value::integer(start)))
          return Walk{kNumbered, list, start, {&maker}};
      }
    }
    if (!maker.keywords.empty()) return std::nullopt;
    if (calls(maker, Operation::kEnumerate, 1)) return Walk{kNumbered, list, 0, {&maker}};
    if (calls(maker, Operation::kItertoolsPairwise, 1)) return Walk{kNeighbours, list, 0, {&maker}};
    if (calls(maker, Operation::kItertoolsCombinations, 2) &&
        is(maker.arguments[1], Value::integer(2))) {
      return Walk{kPairs, list, 0, {&maker}};
    }
    const Instruction* const rest =
        calls(maker, Operation::kZip, 2) ? private_maker(maker.arguments[1]) : nullptr;
    if (!is_rest(rest) || rest->arguments[0] != list) return std::nullopt;
    return Walk{kNeighbours, list, 0, {rest, &maker}};
  }

  // The list must stay as it is from the first of the makers to the end of the loop.
  bool is_steady(const Walk& walk, std::span<const Instruction> up_to_loop) const {
    const auto first = std::ranges::find(up_to_loop, walk.makers[0], [](auto& s) { return &s; });
    if (first == up_to_loop.end()) return false;
    const Abstract& list = inference_.of(*first).arguments[0];
    bool steady =
        list.kinds == 0 && !list.objects.empty() &&
        (inference_.heap.object_kinds(list.objects) & ~kinds_of(Kind::kList, Kind::kTuple)) == 0;
    const std::span statements(first, up_to_loop.end());
    for_each_instruction(statements, [&](const Instruction& step) {
      steady &= step.result != walk.list && !inference_.of(step).mutated.intersects(list.objects);
    });
    return steady;
  }

  void visit(const Block& block) {
    for (size_t i = 0; i < block.size(); ++i) {
      std::ranges::for_each(block[i].blocks, [&](const Block& inner) { visit(inner); });
      const Instruction* const maker =
          block[i].op == Op::kForEach ? private_maker(block[i].arguments[0]) : nullptr;
      std::optional<Walk> walk = maker != nullptr ? walk_of(*maker) : std::nullopt;
      if (walk && is_steady(*walk, std::span(block).first(i + 1))) walks[&block[i]] = *walk;
    }
  }

  const Inference& inference_;
  const std::vector<const Instruction*> definitions_;
  std::map<Register, int> reads_;
};

Register pair_of(Register first, Register second, Builder& out) {
  return out.value({.op = Op::kMakeTuple, .arguments = {first, second}});
}

// A loop over the list with the old one's label, which runs `turn` on each item.
void go_through(Register list, uint32_t label, Builder& out,
                const std::function<void(Register)>& turn) {
  const Register item = out.new_register();
  out.nest({.op = Op::kForEach, .result = item, .arguments = {list}, .index = label},
           {[&] { turn(item); }});
}

void write_pairs(Loop& loop, Instruction& old, Register list, Builder& out) {
  const uint32_t outer = loop.new_label();
  for_each_instruction(old.blocks[0], [&](Instruction& step) {
    if (step.op == Op::kLeave && step.index == old.index) step.index = outer;
  });
  const Register length = out.call("builtins.len", {list});
  go_through(out.call("builtins.range", {length}), outer, out, [&](Register i) {
    const Register first = out.get_item(list, i);
    const Register next = out.binary(i, "+", out.constant(Value::integer(1)));
    go_through(out.call("builtins.range", {next, length}), old.index, out, [&](Register j) {
      out.move(old.result, pair_of(first, out.get_item(list, j), out));
      out.keep(std::move(old.blocks[0]));
    });
  });
}

void write_walk(Instruction& old, const Walk& walk, Builder& out) {
  const Register count = out.new_register();
  const Register previous = out.new_register();
  const auto turn = [&](Register item) {
    const Register number = out.value({.op = Op::kMove, .arguments = {count}});
    out.move(count, out.binary(number, "+", out.constant(Value::integer(1))));
    Register given = walk.way == Walk::Way::kNumbered ? pair_of(number, item, out) : item;
    if (walk.way == Walk::Way::kNeighbours) {
      given = pair_of(out.value({.op = Op::kMove, .arguments = {previous}}), item, out);
      out.move(previous, item);
    }
    const auto run = [&] {
      out.move(old.result, given);
      out.keep(std::move(old.blocks[0]));
    };
    walk.way == Walk::Way::kNumbered ? run() : out.branch(number, run);
  };
  out.move(count, out.constant(Value::integer(walk.start)));
  if (walk.way != Walk::Way::kNeighbours) return go_through(walk.list, old.index, out, turn);
  out.branch(walk.list, [&] {
    out.move(previous, out.get_item(walk.list, out.constant(Value::integer(0))));
    go_through(walk.list, old.index, out, turn);
  });
}

}  // namespace

bool spell_out_walks(Loop& loop, const Inference& inference) {
  WalkFinder found(loop, inference);
  if (found.walks.empty()) return false;
  std::set<const Instruction*> makers;
  std::set<const Instruction*> questions;
  for (const auto& [statement, walk] : found.walks) {
    for (const Instruction* maker : walk.makers) {
      makers.insert(maker);
      for (auto [at, end] = found.questions.equal_range(maker->result); at != end; ++at) {
        questions.insert(at->second);
      }
    }
  }
  rewrite(loop.body(), loop.body().body, [&](Instruction& step, Builder& out) {
    if (makers.erase(&step) != 0) return true;
    if (questions.erase(&step) != 0) {
      return out.move(step.result, out.constant(Value::boolean(false))), true;
    }
    const auto walk = found.walks.extract(&step);
    if (walk.empty()) return false;
    walk.mapped().way == Walk::Way::kPairs ? write_pairs(loop, step, walk.mapped().list, out)
                                           : write_walk(step, walk.mapped(), out);
    return true;
  });
  return true;
}

}  // namespace chunkwise::analysis
