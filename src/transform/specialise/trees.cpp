// Decision trees. Those that only compare numbers are walked by a kDecide, as late as can be, so
// that a sum of many is one instruction whatever their shapes. Others become branches at once.
#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "program/forest.h"
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {
namespace {

// So few are quicker as branches, which the vector loops can follow.
constexpr size_t kMostSplitsAsBranches = 8;
constexpr size_t kMostBranches = 300;
constexpr size_t kMostForestSplits = 1 << 18;

std::optional<double> exact_double(Fact number) {
  constexpr int64_t kExact = int64_t{1} << 53;
  if (number->is_fixed(kFloat)) return number->value.as_float();
  if (!number->is_fixed(kInt | kBool)) return std::nullopt;
  const int64_t whole = number->value.number();
  return whole >= -kExact && whole <= kExact ? std::optional<double>(whole) : std::nullopt;
}

bool is_numeric(const Tree& tree) {
  return std::ranges::all_of(tree.splits, [](const Tree::Split& split) {
    if ((split.feature->kinds & ~(kNumbers | kNone)) != 0) return false;
    if (split.operand == nullptr) return split.relation == "is";
    return among(split.relation, {"<", "<=", ">", ">="}) &&
           !std::isnan(exact_double(split.operand).value_or(NAN));
  });
}

// With each split counted once for every way to it, up to `most`.
size_t size_of(const Tree& tree, size_t most) {
  std::vector<size_t> sizes;
  const auto below = [&](Tree::Node node) { return node < 0 ? 0 : sizes[node]; };
  for (const Tree::Split& split : tree.splits) {
    sizes.push_back(std::min(most + 1, 1 + below(split.yes) + below(split.no)));
  }
  return below(tree.root);
}

bool is_float(Fact value) {
  if (!value->is(Known::Form::kChoice))
    return value->is(Known::Form::kSum) || value->is_fixed(kFloat);
  return std::ranges::all_of(value->items, is_float);
}

bool has_number_leaves(Fact value) {
  return value->is(Known::Form::kChoice) && std::ranges::all_of(value->items, [](Fact leaf) {
           return exact_double(leaf).has_value();
         });
}

// The value itself, or an item of its tuples. Null if there is none.
Fact waiting_number(Fact value) {
  if (value->is(Known::Form::kSum) || has_number_leaves(value)) return value;
  if (!value->is(Known::Form::kTuple) || value->reg != kNoRegister) return nullptr;
  const auto item = std::ranges::find_if(value->items, waiting_number);
  return item == value->items.end() ? nullptr : waiting_number(*item);
}

Fact replaced(Folder& folder, Fact whole, Fact old, Fact fresh) {
  if (whole == old) return fresh;
  if (whole == nullptr || !whole->is(Known::Form::kTuple)) return whole;
  Known tuple = *whole;
  for (Fact& item : tuple.items) {
    item = replaced(folder, item, old, fresh);
  }
  return tuple.items == whole->items ? whole : folder.keep(std::move(tuple));
}

std::pair<bool, uint32_t> order_of(Fact feature) {
  return {!feature->column, feature->column.value_or(feature->reg)};
}

}  // namespace

TreeSources Specialiser::tree_sources() {
  return {program_, folder_,
          [this](const Instruction& step, std::span<const Fact> arguments) {
            return evaluate(step, arguments);
          },
          [this](FunctionIndex function) -> auto& { return subject_.liveness_of(function); }};
}

// Returns the value of each of its outcomes.
Facts Specialiser::adopt(ReadTree read, const Instruction& site) {
  note_gain();
  if (read.tree.root < 0) return read.outcomes[~read.tree.root];
  read.tree.site = &site;
  const Tree& tree = trees_.emplace_back(std::move(read.tree));
  state_->unwalked.push_back(&tree);
  const bool may_wait = is_numeric(tree) && size_of(tree, kMostForestSplits) <= kMostForestSplits;
  Facts values;
  for (size_t i = 0; i < read.outcomes[0].size(); ++i) {
    Known choice{.form = Form::kChoice, .kinds = 0, .tree = &tree};
    for (const Facts& outcome : read.outcomes) {
      choice.kinds |= choice.items.emplace_back(outcome[i])->kinds;
    }
    const Fact value = folder_.keep(std::move(choice));
    values.push_back(may_wait ? value : unknown(walk(value), value->kinds));
  }
  if (!may_wait) walk_rest();
  return values;
}

// A walk that raises must leave the record to the driver, so no handler may be waiting.
bool Specialiser::run_loop_as_tree(const Instruction& loop) {
  if (try_depth_ > 0 || subject_.no_trees.contains(&loop)) return false;
  const Frame& frame = frames_.back();
  const auto live_after_label = [&](uint32_t label) -> auto& {
    return live_after(label == loop.index ? loop : *label_named(label).construct);
  };
  const auto before = std::pair(gained, insights_);
  std::optional<ReadTree> tree =
      read_loop_as_tree(tree_sources(), frame.function, loop,
                        std::span(state_->registers).subspan(frame.first), live_after_label);
  std::tie(gained, insights_) = before;
  if (!tree) return false;
  const std::vector<Register> registers = tree->registers;
  const uint32_t exit = tree->exit->index;
  const Facts values = adopt(std::move(*tree), loop);
  for (size_t i = 0; i < values.size(); ++i) {
    assign(registers[i], values[i]);
  }
  if (exit != loop.index) label_named(exit).leave();
  return true;
}

Fact Specialiser::call_as_tree(FunctionIndex function, const Facts& arguments) {
  const Instruction& call = *frames_.back().current;
  if (try_depth_ > 0 || subject_.no_trees.contains(&call) || call.op != Op::kCallFunction) {
    return nullptr;
  }
  std::optional<ReadTree> tree = read_call_as_tree(tree_sources(), function, arguments);
  return tree ? adopt(std::move(*tree), call)[0] : nullptr;
}

// The very steps that `bisect` takes.
Fact Specialiser::search_as_tree(Fact item, const Facts& edges, bool after_equals) {
  ReadTree read;
  const auto search = [&](const auto& self, size_t low, size_t high) -> Tree::Node {
    if (low == high) {
      read.outcomes.push_back({folder_.literal(Value::integer(static_cast<int64_t>(low)))});
      return ~static_cast<Tree::Node>(read.tree.leaves++);
    }
    const size_t middle = (low + high) / 2;
    const Tree::Node before = self(self, low, middle);
    const Tree::Node after = self(self, middle + 1, high);
    read.tree.splits.push_back(after_equals
                                   ? Tree::Split{item, "<", edges[middle], {}, before, after}
                                   : Tree::Split{item, ">", edges[middle], {}, after, before});
    return static_cast<Tree::Node>(read.tree.splits.size() - 1);
  };
  read.tree.root = search(search, 0, edges.size());
  if (!is_numeric(read.tree)) return nullptr;
  return adopt(std::move(read), *frames_.back().current)[0];
}

Fact Specialiser::at_each_leaf(const Instruction& instruction, std::span<const Fact> arguments) {
  const auto found = std::ranges::find(arguments, Form::kChoice, &Known::form);
  if (found == arguments.end()) return nullptr;
  const Tree* const tree = (*found)->tree;
  const bool was_in_tree = std::exchange(folder_.in_tree, true);
  Known choice{.form = Form::kChoice, .kinds = 0, .tree = tree};
  Facts given(arguments.size());
  for (size_t leaf = 0; leaf < tree->leaves; ++leaf) {
    for (size_t i = 0; i < given.size(); ++i) {
      given[i] = arguments[i]->tree == tree ? arguments[i]->items[leaf] : arguments[i];
    }
    const Fact value = folder_.fold(instruction, given);
    if (value == nullptr || !value->is(Form::kFixed)) break;
    choice.kinds |= choice.items.emplace_back(value)->kinds;
  }
  folder_.in_tree = was_in_tree;
  return choice.items.size() == tree->leaves ? folder_.keep(std::move(choice)) : nullptr;
}

// Adding -0.0 makes a float of a number, and changes no float.
Fact Specialiser::add_tree(Fact left, Fact right) {
  if (!has_number_leaves(right) || (!is_float(left) && !is_float(right)) || try_depth_ > 0) {
    return nullptr;
  }
  const auto sum = [&](Fact first, Fact second) {
    return folder_.keep({.form = Form::kSum, .kinds = kFloat, .parent = first, .items = {second}});
  };
  const Fact nothing = folder_.literal(Value::real(-0.0));
  if (has_number_leaves(left)) return sum(sum(nothing, left), right);
  if (left->is(Form::kSum) || left->is_fixed(kFloat | kInt)) return sum(left, right);
  // The analysis must still see what is added to its state.
  if (!left->is(Form::kUnknown) || left->is_state || (left->kinds & ~kNumbers) != 0) return nullptr;
  return sum(emit({.op = Op::kBinary, .name = "+"}, {left, nothing}), right);
}

Register Specialiser::walk_forest(Fact start, const Facts& choices) {
  std::map<std::pair<bool, uint32_t>, Fact> features;
  for (const Fact choice : choices) {
    for (const Tree::Split& split : choice->tree->splits) {
      features.emplace(order_of(split.feature), split.feature);
    }
  }
  ForestWriter writer;
  for (const Fact choice : choices) {
    const Tree& tree = *choice->tree;
    writer.add_tree(tree.root, [&](Tree::Node node) -> ForestWriter::Node {
      if (node < 0) return {.number = *exact_double(choice->items[~node])};
      const Tree::Split& split = tree.splits[node];
      const auto feature = std::distance(features.begin(), features.find(order_of(split.feature)));
      return {.relation = split.relation,
              .feature = static_cast<uint32_t>(feature),
              .number = split.operand != nullptr ? *exact_double(split.operand) : 0,
              .if_none = split.if_none,
              .yes = split.yes,
              .no = split.no};
    });
    std::erase(state_->unwalked, &tree);
  }
  Instruction decide{.op = Op::kDecide};
  decide.arguments = {parameter("the trees", Value::of_text(Kind::kBytes, writer.finish())),
                      reg(start)};
  for (const auto& [order, feature] : features) {
    decide.arguments.push_back(reg(feature));
  }
  return out_.value(std::move(decide));
}

void Specialiser::branch_through(const Tree& tree, Tree::Node node,
                                 const std::function<void(size_t)>& at_leaf) {
  if (node < 0) return at_leaf(~node);
  const Tree::Split& split = tree.splits[node];
  const Register feature = reg(split.feature);
  const auto is_none = [&] { return out_.compare(feature, "is", out_.constant(Value::none())); };
  const auto holds = [&] {
    if (split.operand == nullptr) return split.relation == "is" ? is_none() : feature;
    return out_.compare(feature, split.relation,
                        fixed_reg(split.operand, split.relation.ends_with("in")));
  };
  const Register test = split.if_none ? out_.new_register() : holds();
  if (split.if_none) {
    out_.branch(
        is_none(), [&] { out_.move(test, out_.constant(Value::boolean(*split.if_none))); },
        [&] { out_.move(test, holds()); });
  }
  out_.branch(
      test, [&] { branch_through(tree, split.yes, at_leaf); },
      [&] { branch_through(tree, split.no, at_leaf); });
}

Register Specialiser::walk(Fact value) {
  const Fact nothing = folder_.literal(Value::real(-0.0));
  Register walked = kNoRegister;
  const size_t size = value->is(Form::kSum) ? 0 : size_of(*value->tree, kMostForestSplits);
  const bool is_large =
      size > kMostSplitsAsBranches && size <= kMostForestSplits && is_numeric(*value->tree);
  const auto is_scalar = [](Fact leaf) { return leaf->is_fixed(kScalars & ~kBuilt); };
  if (value->is(Form::kSum)) {
    Facts choices;
    Fact start = value;
    for (; start->is(Form::kSum); start = start->parent) {
      choices.push_back(start->items[0]);
    }
    std::ranges::reverse(choices);
    walked = walk_forest(start, choices);
  } else if (is_large && is_float(value)) {
    walked = walk_forest(nothing, {value});
  } else if (is_large && std::ranges::all_of(value->items, is_scalar)) {
    Known numbered{.form = Form::kChoice, .tree = value->tree};
    std::vector<Value> leaves;
    for (const Fact leaf : value->items) {
      numbered.items.push_back(folder_.count(leaves.size()));
      leaves.push_back(leaf->value);
    }
    const Register leaf = out_.call("builtins.int", {walk_forest(nothing, {&numbered})});
    walked = out_.get_item(parameter("the leaves", Value::of_items(Kind::kList, leaves)), leaf);
  } else {
    if ((branches_ += size) > kMostBranches) {
      subject_.no_trees.insert(value->tree->site);
      throw AnotherAttempt();
    }
    walked = out_.new_register();
    branch_through(*value->tree, value->tree->root,
                   [&](size_t leaf) { out_.move(walked, reg(value->items[leaf])); });
    std::erase(state_->unwalked, value->tree);
  }
  const Fact known = unknown(walked, value->kinds);
  for (Fact& each : state_->registers) {
    each = replaced(folder_, each, value, known);
  }
  return walked;
}

// Each path would walk it anyway, and the analysis would take two walks for different values.
void Specialiser::walk_numbers_read_in(const Instruction& statement) {
  for (const Register source : read_in(statement) & liveness().before(statement)) {
    while (const Fact value = waiting_number(read(source))) {
      walk(value);
    }
  }
}

void Specialiser::walk_rest(std::span<const Tree* const> spared) {
  const Fact zero = folder_.literal(Value::real(0));
  Facts numeric;
  for (const Tree* tree : std::vector(state_->unwalked)) {
    if (std::ranges::count(spared, tree) > 0) continue;
    const Fact choice =
        folder_.keep({.form = Form::kChoice, .items = Facts(tree->leaves, zero), .tree = tree});
    if (is_numeric(*tree) && size_of(*tree, kMostForestSplits) <= kMostForestSplits) {
      numeric.push_back(choice);
    } else {
      walk(choice);
    }
  }
  if (!numeric.empty()) walk_forest(zero, numeric);
}

}  // namespace chunkwise::analysis
