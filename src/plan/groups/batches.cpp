#include "plan/groups/batches.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "analysis/edit.h"
#include "plan/classify/sharing.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// From the body down to a statement: each block, and the statement in it.
using Path = std::vector<std::pair<Block*, const Instruction*>>;

Register batch_number(const Batches& batches, Builder& out) {
  const Register count = out.load(batches.count);
  return out.binary(count, "//", out.constant(Value::integer(batches.size)));
}

// `block` ends the body. The round that counts keeps every `continue`, and so would need the lists
// to tell where one is taken.
void nest_after_guards(Block& block) {
  for (size_t at = block.size(); at-- > 0;) {
    if (block[at].op != Op::kIf) continue;
    std::vector<Block>& sides = block[at].blocks;
    if (sides[0].size() == 1 && sides[0][0].op == Op::kReturn) {
      sides[0].clear();
      std::ranges::move(std::span(block).subspan(at + 1), std::back_inserter(sides[1]));
      block.resize(at + 1);
    }
    if (at + 1 == block.size()) std::ranges::for_each(sides, nest_after_guards);
  }
}

class BatchFinder {
 public:
  explicit BatchFinder(Loop& loop)
      : loop_(loop), inference_(loop), definitions_(sole_definitions(loop.body())) {
    index(loop.body().body, {});
  }

  std::optional<Batches> run() {
    for (const Instruction* test : in_order_) {
      if (test->op != Op::kIf || !read_test(*test) || !find_buffers(*test)) continue;
      if (!find_scope()) continue;
      add_variables();
      write();
      return batches_;
    }
    return std::nullopt;
  }

 private:
  void index(Block& block, Path path) {
    path.emplace_back();
    for (Instruction& statement : block) {
      path.back() = {&block, &statement};
      paths_[&statement] = path;
      in_order_.push_back(&statement);
      for (Block& inner : statement.blocks) {
        index(inner, path);
      }
    }
  }

  const Instruction* source(Register value, Op op) const {
    const Instruction* const found = definitions_[value];
    return found != nullptr && found->op == op ? found : nullptr;
  }

  // Zero unless it is an int that the loop does not change.
  int64_t fixed_int(Register number) const {
    Value value;
    if (const Instruction* constant = source(number, Op::kConstant)) value = constant->constant;
    if (const Instruction* load = source(number, Op::kLoad);
        load != nullptr && !inference_.written.contains(load->index)) {
      value = loop_.facts[load->index].value;
    }
    return value.kind() == Kind::kInt ? value.number() : 0;
  }

  // The size is only a guess, which the loop checks at the end of each batch.
  bool read_test(const Instruction& test) {
    const Instruction* step = source(test.arguments[0], Op::kCompare);
    if (step == nullptr) return false;
    if (const Instruction* rest = source(step->arguments[0], Op::kBinary);
        rest != nullptr && rest->name == Operation::kModulo) {
      step = rest;
    }
    const Instruction* const length = source(step->arguments[0], Op::kCallLibrary);
    if (length == nullptr || length->name != Operation::kLen || length->arguments.size() != 1)
      return false;
    const Instruction* const list = source(length->arguments[0], Op::kLoad);
    const int64_t limit = fixed_int(step->arguments[1]);
    if (list == nullptr || limit < 1 || limit > kMaxWorkPerRecord) return false;
    const bool is_passed = step->name.text() == ">" || step->name.text() == "<=";
    batches_ = {.buffers = {{list->index}}, .size = limit + (is_passed ? 1 : 0)};
    return true;
  }

  bool is_on(const Instruction& step, VariableIndex list) const {
    const Instruction* const load =
        step.arguments.empty() ? nullptr : source(step.arguments[0], Op::kLoad);
    return load != nullptr && load->index == list;
  }

  bool is_inside(const Instruction& step, const Instruction& compound) const {
    return std::ranges::count(paths_.at(&step), &compound, &Path::value_type::second) != 0;
  }

  // Whether `later` comes after `step`, under no condition of its own.
  bool follows(const Instruction& later, const Instruction& step) const {
    return std::ranges::find(in_order_, &step) < std::ranges::find(in_order_, &later) &&
           std::ranges::all_of(
               paths_.at(&later),
               [&](const auto& level) {
                 const Instruction& around = *level.second;
                 return &around == &later || around.op == Op::kBlock || is_inside(step, around);
               });
  }

  // Empty unless only these change the list, but for one step that `test` leads to and that seems
  // to empty it.
  std::vector<const Instruction*> appends_to(VariableIndex list, const Instruction& test) const {
    std::vector<const Instruction*> appends;
    size_t resets = 0;
    for (const Instruction* step : in_order_) {
      const Behaviour& behaviour = inference_.of(*step);
      if (!behaviour.stores.contains(list) &&
          !behaviour.mutated.intersects(inference_.variables[list].objects)) {
        continue;
      }
      const bool is_flushing =
          is_inside(*step, test) || (!exits_of(test).empty() && follows(*step, test));
      if (step->name == Operation::kAppend && is_on(*step, list) && !is_flushing) {
        appends.push_back(step);
      } else if (!is_flushing || step->name.has(kStoresOne | kStoresAll)) {
        return {};
      } else if (step->op == Op::kStore) {
        const Instruction* const made =
            step->arguments.empty() ? nullptr : definitions_[step->arguments[0]];
        if (made == nullptr || made->op == Op::kLoad || !made->arguments.empty()) return {};
        ++resets;
      } else if (step->name == Operation::kClear || deletes_all(*step)) {
        ++resets;
      }
    }
    return resets == 1 ? appends : std::vector<const Instruction*>();
  }

  bool deletes_all(const Instruction& step) const {
    const Instruction* const slice =
        step.op == Op::kDeleteItem ? source(step.arguments[1], Op::kMakeSlice) : nullptr;
    return slice != nullptr && std::ranges::all_of(inference_.of(*slice).arguments,
                                                   [](auto& end) { return end.only(kNone); });
  }

  // Whether nothing could tell if each batch had a list of its own.
  bool may_be_replaced(VariableIndex list) const {
    const VariableFacts& facts = loop_.facts[list];
    const bool is_refilled = !inference_.rebound.contains(list) && facts.value.items().empty();
    return facts.value.kind() == Kind::kList && !loop_.homes[list] &&
           !inference_.captured.contains(list) && (is_refilled || !facts.elements_escape) &&
           !(loop_.group && loop_.group->state.contains(list)) &&
           !Sharing(loop_, inference_)
                .shared_among(inference_.variables)
                .intersects(inference_.variables[list].objects);
  }

  bool find_buffers(const Instruction& test) {
    const VariableIndex first = batches_.buffers[0].list;
    const std::vector<const Instruction*> appends = appends_to(first, test);
    if (appends.size() != 1 || !follows(test, *appends[0]) || !may_be_replaced(first) ||
        std::ssize(loop_.facts[first].value.items()) >= batches_.size) {
      return false;
    }
    append_ = appends[0];
    for (const VariableIndex other : inference_.written - IndexSet{first}) {
      if (!appends_to(other, test).empty() && may_be_replaced(other))
        batches_.buffers.push_back({other});
    }
    return true;
  }

  const Batches::Buffer* buffer_of(const Instruction& step) const {
    const auto found = std::ranges::find(batches_.buffers, step.index, &Batches::Buffer::list);
    const bool is_access = step.op == Op::kLoad || step.op == Op::kStore;
    return is_access && found != batches_.buffers.end() ? &*found : nullptr;
  }

  // The fewest neighbouring statements that hold every use of the lists. They append once at most.
  bool find_scope() {
    IndexSet lists;
    for (const Batches::Buffer& buffer : batches_.buffers) {
      lists.merge(inference_.variables[buffer.list].objects);
    }
    std::vector<const Instruction*> uses;
    std::ranges::copy_if(in_order_, std::back_inserter(uses), [&](const Instruction* step) {
      return buffer_of(*step) != nullptr ||
             std::ranges::any_of(inference_.of(*step).arguments, [&](const Abstract& each) {
               return inference_.heap.reach(each).intersects(lists);
             });
    });
    const Path& first = paths_.at(uses.front());
    const Path& last = paths_.at(uses.back());
    const auto block_of = &Path::value_type::first;
    const size_t depth =
        std::ranges::mismatch(first, last, {}, block_of, block_of).in1 - first.begin() - 1;
    begin_ = first[depth].second;
    end_ = last[depth].second;
    const Path& path = paths_.at(append_);
    for (size_t level = 0; level < path.size(); ++level) {
      if (level < depth ? path[level].second->op == Op::kTry : is_loop(*path[level].second))
        return false;
    }
    return true;
  }

  void add_variables() {
    const VariableIndex first = batches_.buffers[0].list;
    loop_.remarks.push_back({append_->line, fmt::format("`{}` is filled in batches of {}",
                                                        loop_.name_of(first), batches_.size)});
    batches_.count =
        loop_.add_variable(fmt::format("the items of {} so far", loop_.name_of(first)),
                           Value::integer(std::ssize(loop_.facts[first].value.items())));
    for (Batches::Buffer& buffer : batches_.buffers) {
      const Value begun = loop_.facts[buffer.list].value;
      std::vector<Value> entries;
      if (!begun.items().empty()) entries = {Value::integer(0), begun};
      entries.push_back(Value::library("builtins.list"));
      buffer.by_number = loop_.add_part_of(buffer.list, loop_.name_of(buffer.list),
                                           Value::of_items(Kind::kDefaultDict, std::move(entries)));
      loop_.facts[buffer.by_number].used_after = true;
      buffer.is_rebound = inference_.rebound.contains(buffer.list);
    }
  }

  // It raises, and so leaves the record to the driver, if a batch ends with a list that has items.
  void close_if_full(Builder& out) const {
    out.branch(is_full_, [&] {
      for (const Batches::Buffer& buffer : batches_.buffers) {
        const Register lists = out.load(buffer.by_number);
        out.effect({.op = Op::kUnpack, .arguments = {out.get_item(lists, number_)}, .index = 0});
        out.effect({.op = Op::kDeleteItem, .arguments = {lists, number_}});
      }
    });
  }

  void write() {
    std::vector<const Instruction*> exits;
    for (const Instruction& statement : std::span(begin_, end_ + 1)) {
      std::ranges::copy(exits_of(statement), std::back_inserter(exits));
    }
    number_ = loop_.body().new_register();
    is_full_ = loop_.body().new_register();
    rewrite(loop_.body(), loop_.body().body, [&](Instruction& step, Builder& out) {
      const Instruction* const address = &step;
      if (address == begin_) {
        out.move(number_, batch_number(batches_, out));
        out.move(is_full_, out.constant(Value::boolean(false)));
      }
      if (std::ranges::count(exits, address) != 0) close_if_full(out);
      if (address == append_) {
        const Register count = out.load(batches_.count);
        out.store(batches_.count, out.binary(count, "+", out.constant(Value::integer(1))));
        out.move(is_full_, out.compare(batch_number(batches_, out), "!=", number_));
      }
      if (const Batches::Buffer* const buffer = buffer_of(step); buffer == nullptr) {
        out.keep(std::move(step));
      } else if (step.op == Op::kLoad) {
        out.move(step.result, out.get_item(out.load(buffer->by_number), number_));
      } else {
        out.set_item(out.load(buffer->by_number), number_, step.arguments[0]);
      }
      if (address == end_) close_if_full(out);
      return true;
    });
  }

  Loop& loop_;
  const Inference inference_;
  const std::vector<const Instruction*> definitions_;
  std::vector<const Instruction*> in_order_;
  std::map<const Instruction*, Path> paths_;

  Batches batches_;
  const Instruction* append_ = nullptr;
  const Instruction* begin_ = nullptr;  // The scope's first statement,
  const Instruction* end_ = nullptr;    // and its last.
  Register number_ = kNoRegister;
  Register is_full_ = kNoRegister;
};

}  // namespace

std::optional<Batches> number_batches(Loop& loop) {
  nest_after_guards(loop.body().body);
  return BatchFinder(loop).run();
}

void restore_buffers(const Batches& batches, Plan& plan) {
  plan.restore_at_end = true;
  Function& restore = plan.program.functions[*plan.restore];
  Builder out(restore, restore.body);
  const Register number = batch_number(batches, out);
  for (const auto& [list, by_number, is_rebound] : batches.buffers) {
    const Register items = out.get_item(out.load(by_number), number);
    if (is_rebound) {
      out.store(list, items);
    } else {
      out.call_method("clear", {out.load(list)});
      out.call_method("extend", {out.load(list), items});
    }
  }
}

}  // namespace chunkwise::analysis
