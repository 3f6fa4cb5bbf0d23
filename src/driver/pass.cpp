#include "driver/pass.h"

#include <algorithm>

#include "driver/replay.h"
#include "driver/rounds.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

// Below this many records, work in one place is too little to call a pass partly parallel.
constexpr uint64_t kNoticeableRecords = 100'000;

bool holds_ordered_set(const Value& value) {
  const bool is_set = value.kind() == Kind::kSet || value.kind() == Kind::kFrozenSet;
  return (is_set && value.items().size() > 1) ||
         std::ranges::any_of(value.items(), holds_ordered_set);
}

class Pass {
 public:
  Pass(const Plan& plan, Caution caution, TableLink& table, Definitions& definitions,
       std::vector<py::object>& variables, PassReceipt& receipt)
      : plan_(plan),
        caution_(caution),
        table_(table),
        definitions_(definitions),
        variables_(variables),
        receipt_(receipt),
        interpreter_(plan.program, definitions, variables) {}

  PassOutcome run(const KeySet& keys) {
    for (size_t i = variables_.size(); i < plan_.program.variables.size(); ++i) {
      variables_.push_back(to_python(plan_.values.at(i), definitions_));
    }
    refuse_held_nans();
    const Narrowing narrowing = narrow(plan_, keys, interpreter_);
    const std::map<Key, Seed> seeds =
        plan_.totals ? prefix_seeds(narrowing) : std::map<Key, Seed>();
    Rounds rounds(plan_.program, plan_.values, caution_, narrowing, table_, interpreter_,
                  definitions_, receipt_);
    const Link link = rounds.run_fused(seeds);
    report(link, rounds.serial_records());

    refuse_logged_nans(link);
    refuse_logged_sets(link);
    PassOutcome outcome;
    if (link.end == LinkEnd::kStop) outcome.stop = link.stop;
    if (link.records == 0) return outcome;
    if (plan_.filter) {
      for (size_t row = 0; row < link.calls[0].size(); ++row) {
        outcome.picked.push_back(to_python(link.calls[0].operands[0].at(row), definitions_));
      }
      return outcome;
    }
    commit(link);
    return outcome;
  }

  bool spoiled() const { return spoiled_; }

 private:
  void refuse_held_nans() const {
    for (size_t i = 0; i < plan_.program.variables.size(); ++i) {
      const Variable& variable = plan_.program.variables[i];
      if (variable.role == Role::kDriver || plan_.values[i].items().empty()) continue;
      if (holds_nan(plan_.values[i])) throw nan_in(variable.name);
    }
  }

  void refuse_logged_nans(const Link& link) const {
    const std::vector<VariableIndex> carried = plan_.program.carry();
    for (size_t i = 0; i < carried.size(); ++i) {
      if (holds_nan(link.carry_out[i])) throw nan_in(plan_.program.variables[carried[i]].name);
    }
    for (size_t sink = 0; sink < link.calls.size(); ++sink) {
      for (const auto* columns : {&link.calls[sink].keys, &link.calls[sink].operands}) {
        for (const ValueColumn& column : *columns) {
          for (size_t row = 0; column.integers() == nullptr && row < column.size(); ++row) {
            if (holds_nan(column.at(row))) throw nan_in(plan_.program.sinks[sink].name);
          }
        }
      }
    }
  }

  void refuse_logged_sets(const Link& link) const {
    for (size_t sink = 0; sink < link.calls.size(); ++sink) {
      if (!plan_.shows_set_order[sink]) continue;
      for (const ValueColumn& column : link.calls[sink].operands) {
        const bool boxed = column.integers() == nullptr && column.floats() == nullptr;
        for (size_t row = 0; boxed && row < column.size(); ++row) {
          if (!holds_ordered_set(column.at(row))) continue;
          throw PassFailed{.reason = fmt::format("`{}` keeps a set whose order may be seen after "
                                                 "the loop; use sorted() on it there",
                                                 plan_.program.sinks[sink].name)};
        }
      }
    }
  }

  static PassFailed nan_in(const std::string& name) {
    return {.reason = fmt::format("`{}` holds a NaN, which Python's containers tell apart by "
                                  "identity; leave NaNs out, or keep None for them",
                                  name)};
  }

  // Runs the totals, and scans them on a copy of the state to get each piece's true carry.
  std::map<Key, Seed> prefix_seeds(const Narrowing& narrowing) {
    const Program& totals = *plan_.totals;
    const std::vector<VariableIndex> carried = plan_.program.carry();
    const std::vector<VariableIndex> carried_by_totals = totals.carry();
    std::vector<py::object> state = variables_;
    state.resize(totals.variables.size());
    for (const VariableIndex index : carried) {
      state[index] = to_python(plan_.values[index], definitions_);
    }
    Interpreter interpreter(totals, definitions_, state);
    Rounds rounds(totals, plan_.values, caution_, narrowing, table_, interpreter, definitions_,
                  receipt_);

    std::map<Key, Seed> seeds;
    for (const Link& link : rounds.run_apart()) {
      Seed& seed = seeds[seeds.empty() ? Key() : link.interval.begin];
      for (const VariableIndex index : carried) {
        const auto slot = std::ranges::find(carried_by_totals, index);
        seed.carry.push_back(slot != carried_by_totals.end()
                                 ? link.carry_in[slot - carried_by_totals.begin()]
                                 : to_value(state[index], definitions_));
      }
      seed.guessed = seeds.size() > 1 && carries_more_than_totals();
      replay(totals, link.calls, interpreter, definitions_);
    }
    return seeds;
  }

  // Whether the carry has a part that the totals neither carry nor advance.
  bool carries_more_than_totals() const {
    std::vector<bool> known(plan_.totals->variables.size());
    for (const Function& function : plan_.totals->functions) {
      for_each_instruction(function.body, [&](const Instruction& instruction) {
        if (instruction.op == Op::kLoad) known[instruction.index] = true;
      });
    }
    return std::ranges::any_of(plan_.program.carry(), [&](VariableIndex index) {
      return !known[index] || plan_.program.variables[index].role == Role::kPerKey;
    });
  }

  void commit(const Link& link) {
    spoiled_ = true;
    replay(plan_.program, link.calls, interpreter_, definitions_);
    if (plan_.restore && (plan_.restore_at_end || link.end == LinkEnd::kStop)) {
      std::vector<py::object> carry;
      for (const Value& value : link.carry_out) {
        carry.push_back(to_python(value, definitions_));
      }
      interpreter_.call(*plan_.restore, carry);
    }
    if (interpreter_.has_escaped_closures()) {
      throw PassFailed{.reason = "it keeps a function that it made inside the loop"};
    }
  }

  void report(const Link& link, uint64_t serial_records) {
    // Whatever the weights, listing an addend for most records is work for each in one place.
    const bool lists_most = std::ranges::any_of(link.calls, [&](const CallTable& table) {
      return table.addend_rows.size() >= link.records / 2;
    });
    const uint64_t work = replay_work(link.calls);
    const bool replays_most =
        work >= kNoticeableRecords && (lists_most || work >= link.records / 2);
    receipt_.records += link.records;
    receipt_.mode = plan_.mode == Mode::kParallel ? "parallel" : "partly";
    receipt_.reason = plan_.reason;
    if (plan_.mode == Mode::kParallel && serial_records > link.records / 2) {
      receipt_.mode = "partly";
      receipt_.reason = "its carried state never forgets, so the pieces ran one after another";
    } else if (plan_.mode == Mode::kParallel && replays_most) {
      receipt_.mode = "partly";
      receipt_.reason = "it keeps something for most records, which the driver puts together";
    }
    const std::string& not_native = receipt_.statistics.not_native;
    const bool native = not_native.empty() && link.native_records * 2 >= link.records;
    receipt_.engine = native ? "native" : "python";
    if (!native && receipt_.reason.empty()) {
      receipt_.reason = not_native.empty() ? "most records needed CPython to be exact" : not_native;
    }
  }

  const Plan& plan_;
  Caution caution_;
  TableLink& table_;
  Definitions& definitions_;
  std::vector<py::object>& variables_;
  PassReceipt& receipt_;
  Interpreter interpreter_;
  bool spoiled_ = false;
};

}  // namespace

PassOutcome run_pass(const Plan& plan, Caution caution, const KeySet& keys, TableLink& table,
                     Definitions& definitions, std::vector<py::object>& variables,
                     PassReceipt& receipt) {
  Pass pass(plan, caution, table, definitions, variables, receipt);
  PassFailed failure;
  try {
    return pass.run(keys);
  } catch (const PassFailed& failed) {
    failure = failed;
  } catch (const py::error_already_set& error) {
    if (error.matches(PyExc_MemoryError)) throw;
    failure.reason = "merging it raised " + error.type().attr("__name__").cast<std::string>();
  } catch (const Error& error) {
    // Pieces may run records that CPython never would, so their failure proves nothing.
    if (error.code() != ErrorCode::kLimitExceeded) throw;
    failure.reason = error.what();
  } catch (const StopRequested&) {
    failure.reason = "whether it leaves the loop depends on merged state";
  } catch (const NotPlainData& what) {
    failure.reason = std::string("its state holds ") + what.what();
  }
  failure.spoiled = pass.spoiled();
  if (failure.next <= caution) failure.next = Caution::kSequential;
  throw failure;
}

}  // namespace chunkwise
