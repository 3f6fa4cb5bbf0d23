#include "plan/classify/classify.h"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/taint.h"
#include "plan/classify/carry.h"
#include "plan/route/logs.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/simplify.h"

namespace chunkwise::analysis {

Loop slice_for(Loop loop, const IndexSet& variables, const IndexSet& others) {
  loop.program.finish.reset();
  for (bool changed = true; changed;) {
    const Inference inference(loop);
    const Taint taint(loop, inference, others);
    slice(loop, inference, [&](const Instruction& instruction, bool in_try) {
      return (in_try && inference.of(instruction).may_raise && !taint.has(instruction)) ||
             inference.writes_of(instruction).intersects(variables);
    });
    changed = straighten(loop.body());
  }
  return loop;
}

namespace {

class Classifier {
 public:
  Classifier(const Loop& loop, const Preferences& preferences)
      : loop_(loop), inference_(loop), preferences_(preferences), tried_(preferences.unfolded) {
    if (loop.group) carried_ = loop.group->state & inference_.written;
    for (const VariableIndex variable : loop.wanted_cells) {
      tried_.insert(variable);
      const auto cell = find_cell(loop_, inference_, variable, leading_key_registers(loop_));
      if (cell && !cell->is_nested) cells_.push_back(*cell);
    }
  }

  Classification run() {
    while (true) {
      Classification result = attempt();
      if (promote(result.split) || keep_sums_in_place(result.split)) continue;
      if (result.split.entangled.empty()) {
        result.refusals = refusals_;
        result.state = inference_.written - carried_;
        result.changed = changed_variables(inference_);
        return result;
      }
      demote(result.split.entangled);
    }
  }

 private:
  struct Influence {
    IndexSet variables;  // Those whose new values depend on this one.
    bool stops = false;
  };

  IndexSet moved() const {
    IndexSet variables = carried_;
    for (const Cell& cell : cells_) {
      variables.insert(cell.container);
    }
    return variables;
  }

  Loop with_cells(std::vector<Cell>& cells) const {
    Loop loop = loop_;
    if (!cells.empty()) use_cells(loop, cells);
    // Prefix variables are the driver's while their totals are found.
    if (!moved().empty()) simplify(loop, (inference_.written - moved()) | prefix_);
    return loop;
  }

  std::optional<Loop> totals_of(const Loop& loop, const IndexSet& prefix) const {
    const Loop sliced = slice_for(loop, prefix, inference_.written - moved() - prefix);
    const Inference inference(sliced);
    Split split = split_off(sliced, inference, (inference_.written - moved()) | prefix);
    const bool is_exact = split.logged.empty() && split.entangled.empty() &&
                          ((inference.written & inference_.written) - moved() - prefix).empty();
    return is_exact ? std::optional(std::move(split.loop)) : std::nullopt;
  }

  Classification attempt() {
    std::vector<Cell> cells = cells_;
    Loop loop = with_cells(cells);
    std::optional<Loop> totals = prefix_.empty() ? std::nullopt : totals_of(loop, prefix_);
    for (size_t i = loop.facts.size(); totals && i < totals->facts.size(); ++i) {
      loop.add_variable(totals->name_of(i), totals->facts[i].value);
    }
    if (!prefix_.empty()) simplify(loop, inference_.written - moved());
    const Inference inference(loop);
    Split split = split_off(loop, inference, inference_.written - moved(), preferences_.unfolded);

    IndexSet carry = carried_;
    for (const Cell& cell : cells) {
      carry.insert(cell.value);
    }
    IndexSet entangled;
    const auto check = [&](VariableIndex variable, VariableIndex origin) {
      const VariableFacts& facts = loop.facts[origin];
      std::string reason = why_not_carried(loop, inference, carry, variable, facts);
      if (split.entangled.contains(variable))
        reason = "changes along with state that cannot be split";
      if (reason.empty()) return;
      refusals_[origin] = std::move(reason);
      entangled.insert(origin);
    };
    for (const VariableIndex variable : carried_) {
      check(variable, variable);
    }
    for (const Cell& cell : cells) {
      check(cell.value, cell.container);
    }
    split.entangled = std::move(entangled);
    const IndexSet serial = totals ? serial_ : serial_ | prefix_;
    return {
        std::move(split), std::move(cells),     carried_,          totals ? prefix_ : IndexSet{},
        serial,           /*is_relayed=*/false, inference.rebound, std::move(totals)};
  }

  void demote(const IndexSet& variables) {
    std::erase_if(cells_, [&](const Cell& cell) { return variables.contains(cell.container); });
    carried_ = carried_ - variables;
    prefix_ = prefix_ - variables;
    serial_ = serial_ - variables;
  }

  const Influence& influence_of(VariableIndex variable) {
    const auto [known, is_new] = influences_.try_emplace(variable);
    if (is_new) {
      const Taint taint(loop_, inference_, {variable});
      known->second = {taint.variables_reached(), taint.stops()};
    }
    return known->second;
  }

  IndexSet spread(IndexSet variables) {
    for (IndexSet done; done != variables;) {
      done = variables;
      for (const VariableIndex variable : done) {
        variables.merge(influence_of(variable).variables);
      }
    }
    return variables;
  }

  // Moves one group of variables that depend on one another, and on none of the driver's.
  bool promote(const Split& split) {
    const IndexSet drivers = inference_.written - moved();
    for (const VariableIndex variable : (split.logged | split.gated) - tried_) {
      IndexSet sources;
      for (const VariableIndex other : inference_.written) {
        if (spread({other}).contains(variable)) sources.insert(other);
      }
      const IndexSet group = sources & drivers;
      if (!(group - spread({variable})).empty() || group.intersects(tried_)) continue;
      tried_.merge(group);
      if (move(group, sources - group, split.logged.intersects(group))) return true;
    }
    return false;
  }

  // A float sum for each leading key is quicker to add where it is than to summarise, as long as a
  // hot key's state is small enough to forecast.
  bool keep_sums_in_place(const Split& split) {
    for (const VariableIndex variable : split.summed - split.logged - tried_) {
      tried_.insert(variable);
      const auto cell = find_cell(loop_, inference_, variable, leading_key_registers(loop_));
      if (!cell || cell->position) continue;
      Loop loop = loop_;
      std::vector<Cell> cells = {*cell};
      use_cells(loop, cells);
      if (!is_bounded_cell(loop, Inference(loop), cells[0].value)) continue;
      cells_.push_back(*cell);
      return true;
    }
    return false;
  }

  bool move(const IndexSet& group, const IndexSet& sources, bool is_logged) {
    std::vector<Cell> cells;
    IndexSet others;
    bool is_read = false;
    for (const VariableIndex variable : group) {
      if (loop_.facts[variable].held) return false;
      const auto cell = find_cell(loop_, inference_, variable, leading_key_registers(loop_));
      cell ? cells.push_back(*cell) : void(others.insert(variable));
      is_read |=
          influence_of(variable).stops || !(influence_of(variable).variables - group).empty();
    }
    if (!is_logged && !others.empty()) return false;
    if (preferences_.carrying == Carrying::kAll) {
      std::ranges::copy(cells, std::back_inserter(cells_));
      carried_.merge(others);
      return true;
    }
    std::vector<Cell> earlier = cells_;
    const std::optional<Loop> totals =
        is_logged ? totals_of(with_cells(earlier), group) : std::nullopt;
    // It is logged only because of its neighbours.
    if (totals && !is_read) return false;

    for (const VariableIndex variable : others) {
      if (preferences_.carrying == Carrying::kScalars
              ? !inference_.reach[variable].intersects(inference_.mutated)
              : is_bounded(loop_, inference_, variable, !sources.empty())) {
        continue;
      }
      refusals_[variable] =
          "grows with the table, and its entries depend on one another, so they are updated in one "
          "place; if you can, gather it in one loop and read it in a second";
      return false;
    }
    std::ranges::copy(cells, std::back_inserter(cells_));
    carried_.merge(others);
    const bool follows_prefix = sources.intersects(prefix_ | serial_);
    // A window or a last value is guessed in one round, where a total would take two.
    const bool has_window = std::ranges::any_of(others, [&](VariableIndex variable) {
      return loop_.facts[variable].value.kind() == Kind::kDeque;
    });
    const auto remembers = [&](const Sink& sink) {
      const bool keeps_last_few = has_window && sink.later_wins && sink.limit;
      return sink.fold != Fold::kLast && sink.fold != Fold::kAll && !keeps_last_few;
    };
    if (totals && cells.empty() && !follows_prefix &&
        std::ranges::any_of(totals->program.sinks, remembers)) {
      prefix_.merge(others);
      return true;
    }
    for (const VariableIndex variable : others) {
      if (never_forgets(loop_, inference_, variable, !follows_prefix)) serial_.insert(variable);
    }
    return true;
  }

  const Loop& loop_;
  const Inference inference_;
  const Preferences& preferences_;
  std::map<VariableIndex, Influence> influences_;

  std::vector<Cell> cells_;
  IndexSet carried_;
  IndexSet prefix_;
  IndexSet serial_;
  IndexSet tried_;
  std::map<VariableIndex, std::string> refusals_;
};

// The loop rewritten so that it only appends to `list`, and changes nothing that is in it.
std::optional<Loop> without_reads_of(const Loop& loop, VariableIndex list, const IndexSet& logged) {
  Loop other = loop;
  if (const Inference inference(other);
      count_appends(other, inference, list) || defer_appends(other, inference, list)) {
    return other;
  }
  // Its newest item may be a dict's entry for the current key.
  for (const VariableIndex variable : logged) {
    other = loop;
    if (!use_plain_cell(other, variable)) continue;
    simplify(other);
    if (defer_appends(other, Inference(other), list)) return other;
  }
  return std::nullopt;
}

}  // namespace

Classification classify(Loop loop, const Preferences& preferences) {
  Classification best = Classifier(loop, preferences).run();
  for (const VariableIndex list : IndexSet(best.split.logged)) {
    if (loop.facts[list].value.kind() != Kind::kList || !best.split.logged.contains(list)) continue;
    std::optional<Loop> rewritten = without_reads_of(loop, list, best.split.logged);
    if (!rewritten) continue;
    Loop& other = *rewritten;
    simplify(other);
    Classification result = Classifier(other, preferences).run();
    if (!(result.split.logged - best.split.logged).empty() || result.split.logged.contains(list))
      continue;
    best = std::move(result);
    loop = std::move(other);
  }
  return best;
}

}  // namespace chunkwise::analysis
