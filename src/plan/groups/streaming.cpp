#include "plan/groups/streaming.h"

#include <algorithm>
#include <ranges>

#include "analysis/liveness.h"
#include "plan/classify/keyed.h"
#include "plan/groups/closing.h"
#include "plan/groups/copier.h"
#include "plan/groups/group_uses.h"
#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

using Fact = GroupUses::Fact;
using Query = GroupUses::Query;

// Where gather_groups() has put the list to use, besides the closing code.
struct Sites {
  Sites(const Loop& loop, VariableIndex items) : closing(find_marked(loop)) {
    const auto definitions = sole_definitions(loop.body());
    for_each_instruction(loop.body().body, [&](const Instruction& step) {
      if (step.op == Op::kStore && !step.arguments.empty()) {
        if (step.index == items) openings.push_back(&step);
        if (step.index == loop.group->label) label = step.arguments[0];
      }
      const Instruction* const list =
          step.op == Op::kCallMethod ? definitions[step.arguments[0]] : nullptr;
      if (list != nullptr && list->op == Op::kLoad && list->index == items &&
          step.name == Operation::kAppend) {
        appends.push_back(&step);
      }
    });
  }

  bool are_plain() const {
    return closing != nullptr && openings.size() == 1 && appends.size() == 1 &&
           exits_of(*closing).empty();
  }
  Register item() const { return appends[0]->arguments[1]; }

  const Instruction* closing = nullptr;
  std::vector<const Instruction*> openings;
  std::vector<const Instruction*> appends;
  Register label = kNoRegister;
};

class Streamer {
 public:
  // A list that `may_be_empty` is one that the group's items are sifted into. Its streams begin
  // with its own first item.
  Streamer(Loop& loop, const Sites& sites, VariableIndex items, bool may_be_empty)
      : loop_(loop),
        may_be_empty_(may_be_empty),
        sites_(sites),
        items_(items),
        code_(sites.closing->blocks[0]),
        inference_(loop),
        liveness_(loop.body().body, {}),
        repeatable_(loop, inference_, *sites.closing, loop.group->label),
        uses_(loop, inference_, code_, items),
        label_is_field_(leading_key_registers(loop).contains(sites.label)) {}

  bool plan() {
    if (!repeatable_.is_complete() || !uses_.are_known() ||
        !inference_.is_frozen(inference_.registers[sites_.item()]) ||
        !inference_.is_frozen(inference_.registers[sites_.label])) {
      return false;
    }
    for (const Instruction* walk : uses_.walks) {
      if (!needs_no_more_items(walk->blocks[0])) return false;
      Stream& stream = streams_.emplace_back(Stream{walk});
      if (plan_hoisting(stream)) continue;
      if (suspended_ || may_be_empty_) return false;
      suspended_ = streams_.size() - 1;
    }
    if (suspended_ && !plan_suspension(streams_[*suspended_])) return false;
    std::ranges::for_each(streams_, [&](Stream& stream) { add_exits(stream); });
    add_answers();
    if (may_be_empty_) has_items_ = add_state();
    return true;
  }

  void write() {
    std::map<const Instruction*, Block> parts;
    const auto write_at = [&](const Instruction* site, void (Streamer::*part)(Builder&)) {
      Builder out(loop_.body(), parts[site], site->line);
      (this->*part)(out);
    };
    parts[sites_.openings[0]] = {};
    write_at(may_be_empty_ ? sites_.appends[0] : sites_.openings[0], &Streamer::write_opening);
    write_at(sites_.appends[0], &Streamer::write_turns);
    write_at(sites_.closing, &Streamer::write_closing);
    rewrite(loop_.body(), loop_.body().body, [&](Instruction& step, Builder& out) {
      auto part = parts.extract(&step);
      if (part) out.keep(std::move(part.mapped()));
      return !part.empty() || (step.op == Op::kLoad && step.index == items_);
    });
    loop_.group->state.erase(items_);
  }

 private:
  struct Stream {
    const Instruction& loop() const { return *walk; }

    const Instruction* walk = nullptr;
    std::map<Register, VariableIndex> kept;
    // The instruction that gives each of a hoisted loop's inputs its first value.
    std::map<Register, const Instruction*> starts;
    std::map<uint32_t, VariableIndex> exits;  // By label: bound once the loop has left for it.
  };

  bool is_suspended(const Stream& stream) const {
    return suspended_ && &stream == &streams_[*suspended_];
  }

  VariableIndex add_state() { return add_group_state(loop_, "a value that one group keeps"); }

  bool needs_no_more_items(std::span<const Instruction> statements) const {
    bool needs_more = false;
    for_each_instruction(statements, [&](const Instruction& step) {
      const auto query = uses_.queries.find(&step);
      needs_more |= query != uses_.queries.end() &&
                    (query->second.fact == Fact::kLength || query->second.fact == Fact::kLast);
      needs_more |= std::ranges::count(uses_.walks, &step) != 0;
    });
    return !needs_more;
  }

  // Hoisting

  bool is_of_group(const Instruction& step) const {
    return uses_.queries.contains(&step) || uses_.plumbing.contains(&step);
  }

  bool is_steady(Register source) const {
    const Instruction* const maker = repeatable_.maker_of(source);
    return maker != nullptr && (maker->op != Op::kLoad || maker->index == loop_.group->label ||
                                !inference_.written.contains(maker->index));
  }

  // The registers whose values a turn takes from before it, apart from its item.
  IndexSet inputs_of(const Instruction& loop) const {
    IndexSet inputs = Liveness(loop.blocks[0], {}).at_start().registers;
    if (loop.result != kNoRegister) inputs.erase(loop.result);
    for (const Register source : IndexSet(inputs)) {
      if (is_group(source)) inputs.erase(source);
    }
    return inputs;
  }

  bool is_group(Register source) const {
    return std::ranges::count(uses_.plumbing, source, &Instruction::result) != 0;
  }

  bool is_mutable(Register source) const {
    return !inference_.heap.mutable_reach(inference_.registers[source]).empty();
  }

  // Null unless one plain instruction gives the register the value that it has at `statement`.
  const Instruction* maker_before(const Instruction& statement, Register source) const {
    for (const Step& step : uses_.steps_to(statement) | std::views::reverse) {
      for (const Instruction& earlier :
           std::span(*step.block).first(step.index) | std::views::reverse) {
        if (assigned_in(earlier).contains(source)) {
          return earlier.blocks.empty() ? &earlier : nullptr;
        }
      }
    }
    return nullptr;
  }

  bool can_run_early(const Instruction& maker) const {
    if (is_of_group(maker)) return needs_no_more_items({&maker, 1});
    const Behaviour& behaviour = inference_.of(maker);
    if (behaviour.has_effect() || behaviour.runs_job_code || !behaviour.loads.empty()) return false;
    return std::ranges::all_of(maker.arguments, [&](Register source) {
      if (repeatable_.maker_of(source) != nullptr) return is_steady(source);
      const Instruction* const earlier = maker_before(maker, source);
      return earlier != nullptr && can_run_early(*earlier) &&
             (!is_mutable(source) || uses_.readers_of(source).size() == 1);
    });
  }

  bool keeps_to_itself(const Instruction& loop) const {
    bool keeps = true;
    for_each_instruction(loop.blocks[0], [&](const Instruction& step) {
      const Behaviour& behaviour = inference_.of(step);
      keeps &=
          behaviour.stores.empty() &&
          ((behaviour.loads & inference_.written) - IndexSet{loop_.group->label, items_}).empty();
    });
    return keeps;
  }

  bool plan_hoisting(Stream& stream) {
    const Instruction& loop = stream.loop();
    if (!keeps_to_itself(loop)) return false;
    std::map<Register, const Instruction*> starts;
    for (const Register input : inputs_of(loop)) {
      if (repeatable_.maker_of(input) != nullptr) {
        if (!is_steady(input)) return false;
        continue;
      }
      const Instruction* const maker = starts[input] = maker_before(loop, input);
      if (maker == nullptr || !can_run_early(*maker)) return false;
      const auto is_between = [&](const Instruction* reader) {
        return uses_.rank_of(*reader) > uses_.rank_of(*maker) &&
               uses_.rank_of(*reader) < uses_.rank_of(loop);
      };
      if (is_mutable(input) && std::ranges::any_of(uses_.readers_of(input), is_between)) {
        return false;
      }
    }
    stream.starts = std::move(starts);
    for (const Register input : std::views::keys(stream.starts)) {
      stream.kept[input] = add_state();
    }
    for (const Register output : assigned_in(loop) & live_after(loop)) {
      if (!stream.kept.contains(output) && repeatable_.maker_of(output) == nullptr &&
          !is_group(output)) {
        stream.kept[output] = add_state();
      }
    }
    return true;
  }

  IndexSet live_after(const Instruction& loop) const {
    IndexSet live = liveness_.on_reentry(loop);
    for (const Step& step : uses_.steps_to(loop)) {
      live.merge(liveness_.after(step.statement()).registers);
    }
    return live;
  }

  // Suspending

  // The side of the statement at `level` that leads to the loop.
  static size_t side_of(const GroupUses::Steps& steps, size_t level) {
    return steps[level + 1].block - steps[level].statement().blocks.data();
  }

  bool plan_suspension(Stream& stream) {
    const GroupUses::Steps& steps = uses_.steps_to(stream.loop());
    IndexSet assigned = assigned_in(stream.loop());
    const auto runs_early = [&](std::span<const Instruction> statements) {
      for (const Instruction& statement : statements) {
        assigned.merge(assigned_in(statement));
      }
      return needs_no_more_items(statements);
    };
    for (size_t level = 0; level < steps.size(); ++level) {
      const Instruction& statement = steps[level].statement();
      if (!runs_early(std::span(*steps[level].block).first(steps[level].index)) ||
          (statement.op == Op::kIf && !runs_early(statement.blocks[1 - side_of(steps, level)]))) {
        return false;
      }
    }
    for (const Register kept : assigned& live_after(stream.loop())) {
      if (repeatable_.maker_of(kept) == nullptr && !is_group(kept)) stream.kept[kept] = add_state();
    }
    while (skips_.size() + 1 < steps.size()) {
      skips_.push_back(add_state());
    }
    return true;
  }

  void add_exits(Stream& stream) {
    const Instruction& loop = stream.loop();
    for (const Instruction& statement : loop.blocks[0]) {
      for (const Instruction* exit : exits_of(statement)) {
        if (exit->op == Op::kLeave && !stream.exits.contains(exit->index)) {
          stream.exits[exit->index] = add_state();
        }
      }
    }
  }

  void add_answers() {
    for (const Query& query : std::views::values(uses_.queries)) {
      if (query.fact != Fact::kTruth && !answers_.contains(query)) answers_[query] = add_state();
    }
  }

  // Writing

  // What all three parts write in place of the group's uses.
  bool write_query(const Instruction& step, Copier& copier) const {
    const auto query = uses_.queries.find(&step);
    if (query == uses_.queries.end()) return uses_.plumbing.contains(&step);
    Builder& out = copier.out();
    if (query->second.fact != Fact::kTruth) {
      copier.assign(step.result, out.load(answers_.at(query->second)));
    } else if (step.op == Op::kIf) {
      copier.copy(step.blocks[0]);
    } else {
      copier.assign(step.result, out.constant(Value::boolean(step.name == Operation::kTruth)));
    }
    return true;
  }

  // In the closing code, where the list may have stayed empty.
  bool write_late_query(const Instruction& step, Copier& copier) const {
    if (!has_items_ || !is_of_group(step)) return write_query(step, copier);
    Builder& out = copier.out();
    if (step.op == Op::kGetItem) out.branch(out.is_bound(*has_items_), {}, [&] { out.stop(); });
    const auto query = uses_.queries.find(&step);
    if (query == uses_.queries.end() || query->second.fact == Fact::kFirst ||
        query->second.fact == Fact::kLast) {
      return write_query(step, copier);
    }
    const auto write_for_none = [&] {
      if (step.op == Op::kIf) return copier.copy(step.blocks[1]);
      copier.assign(step.result, out.constant(query->second.fact == Fact::kLength
                                                  ? Value::integer(0)
                                                  : Value::boolean(step.name == Operation::kNot)));
    };
    out.branch(out.is_bound(*has_items_), [&] { write_query(step, copier); }, write_for_none);
    return true;
  }

  // The analysis knows more of the record's own field than of a variable that equals it.
  bool write_early(const Instruction& step, Copier& copier, bool opens) const {
    if (step.op != Op::kLoad || step.index != loop_.group->label || !(opens || label_is_field_)) {
      return write_query(step, copier);
    }
    copier.assign(step.result, sites_.label);
    return true;
  }

  void note_item(Fact fact, Builder& out) const {
    for (const auto& [query, variable] : answers_) {
      if (query.fact != fact) continue;
      out.store(variable, query.attribute.empty() ? sites_.item()
                                                  : out.value({.op = Op::kGetAttribute,
                                                               .arguments = {sites_.item()},
                                                               .name = query.attribute}));
    }
  }

  void write_start(const Instruction& maker, Copier& copier) const {
    for (const Register source : is_of_group(maker) ? IndexSet{} : IndexSet(maker.arguments)) {
      if (repeatable_.maker_of(source) == nullptr)
        write_start(*maker_before(maker, source), copier);
    }
    copier.copy(maker);
  }

  void write_opening(Builder& out) {
    if (!has_items_) return write_starts(out);
    out.branch(out.is_bound(*has_items_), {}, [&] {
      out.store(*has_items_, out.constant(Value::boolean(true)));
      write_starts(out);
    });
  }

  void write_starts(Builder& out) {
    const auto special = [&](const Instruction& step, Copier& copier) {
      return write_early(step, copier, !may_be_empty_);
    };
    note_item(Fact::kFirst, out);
    if (const auto length = answers_.find({Fact::kLength}); length != answers_.end()) {
      out.store(length->second, out.constant(Value::integer(0)));
    }
    for (const Stream& stream : streams_) {
      for (const auto& [input, maker] : stream.starts) {
        Copier copier(repeatable_, out, special);
        write_start(*maker, copier);
        out.store(stream.kept.at(input), copier.read(input));
      }
    }
    if (!suspended_) return;
    Copier copier(repeatable_, out, special);
    copier.keep_in(streams_[*suspended_].kept);
    const uint32_t end = loop_.new_label();
    out.nest({.op = Op::kBlock, .index = end}, {[&] { write_before(0, end, copier); }});
  }

  void write_before(size_t level, uint32_t end, Copier& copier) const {
    const GroupUses::Steps& steps = uses_.steps_to(streams_[*suspended_].loop());
    const Instruction& statement = steps[level].statement();
    Builder& out = copier.out();
    copier.copy(std::span(*steps[level].block).first(steps[level].index));
    if (level + 1 < steps.size()) {
      const Builder::Fill inner = [&] { write_before(level + 1, end, copier); };
      if (statement.op == Op::kBlock) {
        out.nest({.op = Op::kBlock, .index = statement.index}, {inner});
      } else {
        const size_t side = side_of(steps, level);
        const Builder::Fill other = [&] { copier.copy(statement.blocks[1 - side]); };
        out.branch(is_of_group(statement) ? out.constant(Value::boolean(true))
                                          : copier.read(statement.arguments[0]),
                   side == 0 ? inner : other, side == 0 ? other : inner);
      }
      out.store(skips_[level], out.constant(Value::boolean(true)));
    }
    out.effect({.op = Op::kLeave, .index = end});
  }

  void write_turns(Builder& out) {
    std::ranges::for_each(streams_, [&](const Stream& stream) { write_turn(stream, out); });
    note_item(Fact::kLast, out);
    if (const auto length = answers_.find({Fact::kLength}); length != answers_.end()) {
      const Register one = out.constant(Value::integer(1));
      out.store(length->second, out.binary(out.load(length->second), "+", one));
    }
  }

  void write_turn(const Stream& stream, Builder& out) const {
    const Instruction& loop = stream.loop();
    const auto leave = [&] { out.effect({.op = Op::kLeave, .index = loop.index}); };
    std::set<const Instruction*> exits;
    for (const Instruction& statement : loop.blocks[0]) {
      std::ranges::copy(exits_of(statement), std::inserter(exits, exits.end()));
    }
    Copier copier(repeatable_, out, [&](const Instruction& step, Copier& own) {
      if (!exits.contains(&step)) return write_early(step, own, false);
      if (step.op == Op::kLeave) {
        out.store(stream.exits.at(step.index), out.constant(Value::boolean(true)));
      }
      return leave(), true;
    });
    copier.keep_in(stream.kept);
    out.line = loop.line;
    out.nest({.op = Op::kBlock, .index = loop.index}, {[&] {
               std::vector<VariableIndex> ends = is_suspended(stream) ? skips_ : decltype(skips_)();
               std::ranges::copy(std::views::values(stream.exits), std::back_inserter(ends));
               for (const VariableIndex end : ends) {
                 out.branch(out.is_bound(end), leave);
               }
               copier.assign(loop.result, sites_.item());
               copier.copy(loop.blocks[0]);
             }});
  }

  void write_closing(Builder& out) {
    Copier copier(repeatable_, out, [&](const Instruction& step, Copier& own) {
      const auto stream = std::ranges::find(streams_, &step, &Stream::walk);
      return stream == streams_.end() ? write_late_query(step, own)
                                      : (write_end(*stream, own), true);
    });
    if (suspended_) copier.keep_in(streams_[*suspended_].kept);
    out.branch(out.load(loop_.group->mark),
               [&] { suspended_ ? write_after(0, copier) : copier.copy(code_); });
  }

  void write_after(size_t level, Copier& copier) const {
    const GroupUses::Steps& steps = uses_.steps_to(streams_[*suspended_].loop());
    const Instruction& statement = steps[level].statement();
    Builder& out = copier.out();
    if (level + 1 == steps.size()) {
      copier.copy(statement);
    } else {
      const Builder::Fill inner = [&] { write_after(level + 1, copier); };
      out.branch(out.is_bound(skips_[level]), {}, [&] {
        statement.op == Op::kBlock ? out.nest({.op = Op::kBlock, .index = statement.index}, {inner})
                                   : inner();
      });
    }
    copier.copy(std::span(*steps[level].block).subspan(steps[level].index + 1));
  }

  // Leaves the registers as the loop would have, and goes on where it would.
  void write_end(const Stream& stream, Copier& copier) const {
    Builder& out = copier.out();
    const IndexSet assigned = assigned_in(stream.loop());
    for (const auto& [target, variable] : stream.kept) {
      if (is_suspended(stream) || !(assigned.contains(target) || is_mutable(target))) continue;
      const Builder::Fill take = [&] { copier.assign(target, out.load(variable)); };
      stream.starts.contains(target) && !may_be_empty_ ? take()
                                                       : out.branch(out.is_bound(variable), take);
    }
    for (const auto& [label, variable] : stream.exits) {
      if (label == stream.loop().index) continue;
      out.branch(out.is_bound(variable), [&] { out.effect({.op = Op::kLeave, .index = label}); });
    }
  }

  Loop& loop_;
  const bool may_be_empty_;
  const Sites& sites_;
  const VariableIndex items_;
  const Block& code_;
  const Inference inference_;
  const Liveness liveness_;
  const Repeatable repeatable_;
  const GroupUses uses_;
  const bool label_is_field_;

  std::vector<Stream> streams_;
  std::optional<size_t> suspended_;
  // By level of the suspended loop's steps: bound if the opening code went past that statement.
  std::vector<VariableIndex> skips_;
  std::map<Query, VariableIndex> answers_;
  std::optional<VariableIndex> has_items_;  // Bound once a list that may be empty is not.
};

bool stream(Loop& loop, VariableIndex items, bool may_be_empty) {
  const Sites sites(loop, items);
  if (!sites.are_plain()) return false;
  Streamer streamer(loop, sites, items, may_be_empty);
  if (!streamer.plan()) return false;
  streamer.write();
  return true;
}

// Whether the statement runs whenever a group opens, and only then.
bool opens_group(const Loop& loop, const Instruction& statement) {
  const auto stores_label = [&](const Instruction& step) {
    return step.op == Op::kStore && step.index == loop.group->label && !step.arguments.empty();
  };
  bool opens = false;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    for (const Block& block : step.blocks) {
      const auto found = std::ranges::find(block, &statement, [](auto& each) { return &each; });
      opens |= found != block.end() && std::any_of(block.begin(), found, stores_label) &&
               std::all_of(block.begin(), found, [](auto& each) { return exits_of(each).empty(); });
    }
  });
  return opens;
}

// Whether a group opens with a new, empty list there, and only appends to it until it closes.
bool only_gathers(const Loop& loop, VariableIndex list) {
  const Sites sites(loop, list);
  if (!sites.are_plain() || sites.appends[0]->result != kNoRegister) return false;
  std::set<const Instruction*> closing;
  for_each_within(*sites.closing, [&](const Instruction& step) { closing.insert(&step); });
  const auto definitions = sole_definitions(loop.body());
  const Instruction* const maker = definitions[sites.openings[0]->arguments[0]];
  bool gathers = maker != nullptr && maker->op == Op::kMakeList && maker->arguments.empty() &&
                 !closing.contains(sites.openings[0]) && !closing.contains(sites.appends[0]) &&
                 opens_group(loop, *sites.openings[0]);
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    gathers &= step.op != Op::kTry && !(step.op == Op::kIsBound && step.index == list);
    if (step.op == Op::kLoad && step.index == list) {
      gathers &= step.result == kNoRegister || definitions[step.result] != nullptr;
    }
    for (size_t i = 0; i < step.arguments.size(); ++i) {
      const Instruction* const source = definitions[step.arguments[i]];
      if (source == maker) gathers &= &step == sites.openings[0];
      if (source == nullptr || source->op != Op::kLoad || source->index != list) continue;
      gathers &= closing.contains(source) || (&step == sites.appends[0] && i == 0);
    }
  });
  return gathers;
}

}  // namespace

bool stream_groups(Loop& loop) {
  return loop.group->items && stream(loop, *loop.group->items, false);
}

bool stream_sifted_lists(Loop& loop) {
  const auto streams = [&](VariableIndex list) {
    return only_gathers(loop, list) && stream(loop, list, true);
  };
  bool has_streamed = false;
  for (normalize(loop); std::ranges::any_of(IndexSet(loop.group->state), streams);
       normalize(loop)) {
    has_streamed = true;
  }
  return has_streamed;
}

}  // namespace chunkwise::analysis
