#include "transform/specialise/tree_reader.h"

#include <algorithm>
#include <map>

#include "analysis/edit.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

using Form = Known::Form;
using Node = Tree::Node;

constexpr size_t kMostDepth = 200;
constexpr size_t kMostSteps = 1 << 20;

struct NotATree {};

// Equal only for values that are surely the same.
using Signature = std::vector<std::pair<const void*, int64_t>>;

void sign(Fact value, Signature& signature) {
  if (value != nullptr && value->is_fixed(kInt)) {
    signature.emplace_back(nullptr, value->value.number());
  } else if (value != nullptr && value->address != nullptr) {
    signature.emplace_back(value->address, 0);
  } else {
    signature.emplace_back(value != nullptr ? static_cast<const void*>(value) : &kMostDepth, 0);
  }
}

class TreeReader {
 public:
  explicit TreeReader(const TreeSources& sources) : sources_(sources), folder_(sources.folder) {}

  // One path through a function, as far as it has come.
  struct Path {
    struct Open {
      const Instruction* construct = nullptr;  // Null for a function's body.
      std::span<const Instruction> rest;
    };

    FunctionIndex function = 0;
    Facts registers;
    std::vector<Open> open;
    Fact awaited = nullptr;  // The result of a call, which the path may only return.
    Node subtree = 0;
  };

  std::optional<ReadTree> read(const std::function<Node()>& root) {
    const bool was_in_tree = std::exchange(folder_.in_tree, true);
    bool is_tree = true;
    try {
      result.tree.root = root();
    } catch (const NotATree&) {
      is_tree = false;
    }
    folder_.in_tree = was_in_tree;
    result.tree.leaves = result.outcomes.size();
    return is_tree && met_structure_ ? std::optional(std::move(result)) : std::nullopt;
  }

  Node turn(Path path, const Instruction& loop) {
    Signature signature = {{&loop, 0}};
    for (const Register r : sources_.liveness(path.function).on_reentry(loop)) {
      sign(path.registers[r], signature);
    }
    if (path.open.size() > 1 || &loop != outermost) throw NotATree();
    path.open = {{&loop, loop.blocks[0]}};
    return once(std::move(signature), [&] { return follow(std::move(path)); });
  }

  Node call(FunctionIndex index, std::span<const Fact> arguments) {
    const Function& function = sources_.program.functions[index];
    if (arguments.size() != function.captures + function.parameters) throw NotATree();
    Signature signature = {{&function, 0}};
    for (const Fact argument : arguments) {
      sign(argument, signature);
    }
    Path path{index, {arguments.begin(), arguments.end()}, {{nullptr, function.body}}};
    path.registers.resize(function.registers);
    return once(std::move(signature), [&] { return follow(std::move(path)); });
  }

  ReadTree result;
  const Instruction* outermost = nullptr;
  std::function<const IndexSet&(uint32_t)> live_after;

 private:
  template <class Make>
  Node once(Signature signature, Make make) {
    if (const auto known = nodes_.find(signature); known != nodes_.end()) return known->second;
    const Node node = make();
    return nodes_[std::move(signature)] = node;
  }

  Node leaf(Facts outcome) {
    Signature signature;
    for (const Fact value : outcome) {
      if (value == nullptr || !value->is(Form::kFixed)) throw NotATree();
      sign(value, signature);
    }
    return once(std::move(signature), [&] {
      result.outcomes.push_back(std::move(outcome));
      return ~static_cast<Node>(result.outcomes.size() - 1);
    });
  }

  Node leave_loop(const Path& path, const Instruction& jump) {
    if (result.exit == nullptr) {
      result.exit = &jump;
      const IndexSet set = assigned_in(*outermost) & live_after(jump.index);
      result.registers.assign(set.begin(), set.end());
    }
    if (jump.op != Op::kLeave || jump.index != result.exit->index || path.awaited != nullptr) {
      throw NotATree();
    }
    Facts outcome;
    for (const Register r : result.registers) {
      outcome.push_back(path.registers[r]);
    }
    return leaf(std::move(outcome));
  }

  Tree::Split split_on(Fact test) {
    if (test->is(Form::kUnknown)) return {test, "bool"};
    if (!test->is(Form::kTest)) throw NotATree();
    const bool is_mirrored = test->items[0]->is(Form::kFixed);
    const Fact feature = test->items[is_mirrored ? 1 : 0];
    const Fact operand = test->items[is_mirrored ? 0 : 1];
    const Name& relation = test->test->name;
    if (relation.has(kIdentifies) && operand->is_fixed(kNone)) return {feature, "is"};
    if (is_mirrored && relation.has(kSearches)) throw NotATree();
    return {feature, (is_mirrored ? mirrored(relation) : relation).text(), operand};
  }

  Node fork(Path path, const Instruction& branch) {
    const Fact test = path.registers[branch.arguments[0]];
    if (path.awaited != nullptr) throw NotATree();
    Tree::Split split = split_on(test);
    const auto side = [&](Path taken, bool outcome) {
      // Only a number's or a text's comparison is sure to give a bool.
      if (test->is(Form::kTest) && sources_.program.classes.empty()) {
        std::ranges::replace(taken.registers, test, folder_.literal(Value::boolean(outcome)));
      }
      taken.open.push_back({&branch, branch.blocks[outcome ? 0 : 1]});
      std::erase(untested_, test);
      return follow(std::move(taken));
    };
    split.yes = side(path, true);
    split.no = side(std::move(path), false);
    std::vector<Tree::Split>& splits = result.tree.splits;
    if (split.relation == "is" && split.operand == nullptr) {
      if (test->test->name == Operation::kIsNot) std::swap(split.yes, split.no);
      // `x is None or x < limit` is one split.
      const Tree::Split* next = split.no >= 0 ? &splits[split.no] : nullptr;
      if (next != nullptr && next->feature == split.feature && next->operand != nullptr &&
          (split.yes == next->yes || split.yes == next->no)) {
        const bool if_none = split.yes == next->yes;
        split = *next;
        split.if_none = if_none;
      }
    }
    splits.push_back(std::move(split));
    return static_cast<Node>(splits.size() - 1);
  }

  Fact evaluate(const Instruction& step, std::span<const Fact> arguments) {
    met_structure_ |= std::ranges::any_of(arguments, &Known::is_structure);
    if (const Fact value = sources_.evaluate(step, arguments)) return value;
    const auto has = [&](Form form) { return arguments[0]->is(form) || arguments[1]->is(form); };
    if (step.op != Op::kCompare || !has(Form::kUnknown) || !has(Form::kFixed)) throw NotATree();
    return untested_.emplace_back(folder_.keep(
        {.form = Form::kTest, .items = {arguments.begin(), arguments.end()}, .test = &step}));
  }

  Node follow(Path path) {
    if (++depth_ > kMostDepth) throw NotATree();
    const Node node = run(std::move(path));
    --depth_;
    // A comparison that no split makes might raise unseen.
    if (!untested_.empty()) throw NotATree();
    return node;
  }

  Node run(Path path) {
    Facts arguments;
    while (true) {
      if (path.open.empty() || ++steps_ > kMostSteps) throw NotATree();
      Path::Open& top = path.open.back();
      if (top.rest.empty()) {
        if (top.construct != nullptr && top.construct->op == Op::kLoop) {
          return turn(std::move(path), *outermost);
        }
        path.open.pop_back();
        continue;
      }
      const Instruction& step = top.rest.front();
      top.rest = top.rest.subspan(1);
      arguments.clear();
      for (const Register r : step.arguments) {
        if (arguments.emplace_back(path.registers[r]) == nullptr) throw NotATree();
      }
      if (const std::optional<Node> end = run_step(path, step, arguments)) return *end;
    }
  }

  std::optional<Node> run_step(Path& path, const Instruction& step, const Facts& arguments) {
    Fact value = nullptr;
    switch (step.op) {
      case Op::kIf:
        if (const std::optional<bool> truth = folder_.truth(arguments[0])) {
          path.open.push_back({&step, step.blocks[*truth ? 0 : 1]});
          return std::nullopt;
        }
        return fork(std::move(path), step);
      case Op::kBlock:
        path.open.push_back({&step, step.blocks[0]});
        return std::nullopt;
      case Op::kLeave:
      case Op::kContinue:
        return jump(path, step);
      case Op::kReturn:
        if (outermost != nullptr || arguments.empty()) throw NotATree();
        if (path.awaited == nullptr) return leaf(arguments);
        if (arguments[0] != path.awaited) throw NotATree();
        return path.subtree;
      case Op::kCallFunction:
        if (outermost != nullptr || path.awaited != nullptr) throw NotATree();
        path.subtree = call(step.index, arguments);
        value = path.awaited = folder_.keep({.form = Form::kTest});
        break;
      default:
        if (!step.blocks.empty() || (path.awaited != nullptr && step.op != Op::kMove)) {
          throw NotATree();
        }
        value = evaluate(step, arguments);
    }
    if (step.result != kNoRegister) path.registers[step.result] = value;
    return std::nullopt;
  }

  std::optional<Node> jump(Path& path, const Instruction& step) {
    const auto is_target = [&](const Instruction* construct) {
      return construct != nullptr && has_label(*construct) && construct->index == step.index;
    };
    while (!path.open.empty() && !is_target(path.open.back().construct)) {
      path.open.pop_back();
    }
    if (!path.open.empty() && step.op == Op::kContinue) return turn(std::move(path), *outermost);
    if (path.open.size() <= 1 && outermost != nullptr) return leave_loop(path, step);
    path.open.pop_back();
    return std::nullopt;
  }

  const TreeSources& sources_;
  Folder& folder_;
  std::map<Signature, Node> nodes_;
  Facts untested_;
  size_t depth_ = 0;
  size_t steps_ = 0;
  bool met_structure_ = false;
};

}  // namespace

std::optional<ReadTree> read_loop_as_tree(
    const TreeSources& sources, FunctionIndex function, const Instruction& loop,
    std::span<const Fact> registers, const std::function<const IndexSet&(uint32_t)>& live_after) {
  TreeReader reader(sources);
  reader.outermost = &loop;
  reader.live_after = live_after;
  return reader.read(
      [&] { return reader.turn({function, {registers.begin(), registers.end()}}, loop); });
}

std::optional<ReadTree> read_call_as_tree(const TreeSources& sources, FunctionIndex function,
                                          std::span<const Fact> arguments) {
  TreeReader reader(sources);
  return reader.read([&] { return reader.call(function, arguments); });
}

}  // namespace chunkwise::analysis
