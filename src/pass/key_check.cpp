#include "pass/key_check.h"

#include <algorithm>
#include <unordered_map>

#include "base/codec.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "cpython/decimal_context.h"
#include "frontend/remote/stand_in.h"
#include "pass/pilot.h"
#include "pass/replay.h"
#include "pass/shared_keys.h"
#include "pass/stream_context.h"
#include "plan/choice.h"
#include "plan/route/local_keys.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

// In a smaller table, for each entry of Holding::threshold, a round's fixed costs decide.
constexpr uint64_t kLeastRecordsPerEntry = 64;

// Every piece is sent their entries, and the records of their leading keys are run again.
uint64_t most_shared_keys(uint64_t records) {
  constexpr uint64_t kRecordsPerSharedKey = 4096;
  constexpr uint64_t kAlwaysFew = 16;
  constexpr uint64_t kMost = 8192;
  return std::min(2 * Holding::threshold,
                  std::clamp(records / kRecordsPerSharedKey, kAlwaysFew, kMost));
}

// Whether the column's values repeat, but only within a leading key.
bool seems_local(const Schema& schema, const ColumnBatch& sample, ColumnIndex column) {
  const auto value_at = [&](ColumnIndex index, size_t row) {
    const ColumnType type = schema.columns[index].type;
    return Value::of_field(type, sample.columns[index].field(type, row));
  };
  std::unordered_map<uint64_t, Value> owners;
  uint64_t uses = 0;
  for (size_t row = 0; row < sample.size; ++row) {
    const Value value = value_at(column, row);
    if (value.kind() == Kind::kNone) continue;
    const Value owner = value_at(schema.key[0], row);
    if (owners.try_emplace(hash_key(value, {}).value_or(0), owner).first->second != owner) {
      return false;
    }
    ++uses;
  }
  return uses > owners.size();
}

class KeyCheck {
 public:
  KeyCheck(const LocalKeys& plans, Narrowing narrowing, PassContext& context)
      : plans_(plans), narrowing_(std::move(narrowing)), context_(context) {}

  bool pays() const {
    const Program& finder = plans_.finder.program;
    std::vector<py::object> variables(finder.variables.size());
    Interpreter interpreter(finder, context_.definitions, variables);
    const Rounds rounds(finder, plans_.finder.values, Caution::kNone, narrowing_, job_, interpreter,
                        context_.definitions, context_.receipt);
    const auto flight = Pilot(rounds, context_.holding.known->sample).fly_over_all();
    // Nothing is known of a loop that only CPython can run.
    if (!flight) return true;
    const CallTable& pairs = flight->calls[LocalKeys::kPairs];
    if (pairs.size() == 0) return false;
    Collector keys({.fold = Fold::kFirst, .keys = 1}, 0, {}, plans_.finder.program.classes);
    keys.absorb({.ticks = pairs.ticks, .keys = {pairs.keys[0]}}, 0);
    if (keys.least_size() != pairs.size()) return false;
    const uint64_t records = job_.rough_size();
    const double scale = double(records) / double(flight->records);
    const double uses = scale * double(flight->calls[LocalKeys::kUses].operands[0].at(0).number());
    const Option checked{"kept in place once a pass has checked its keys",
                         cost_of_checking_keys(records, uses, scale * double(pairs.size()))};
    const Option moved{"regrouped", cost_of_regrouping_uses(uses)};
    const bool pays = checked.price < moved.price;
    const StreamContext* const stream = context_.holding.stream;
    if (stream != nullptr && stream->explanation != nullptr) {
      note_collection({context_.receipt.filename, context_.receipt.line,
                       plans_.in_place.program.variables[*plans_.variables.begin()].name,
                       pays ? compare(checked, moved) : compare(moved, checked)});
    }
    return pays;
  }

  // What the checker finds; none if that is much. A job that plans a loop again, or repeats it,
  // need not check again.
  std::optional<std::vector<Value>> find_shared() {
    const Bytes proof = encode(plans_.finder.program) + encode(plans_.finder.values) +
                        encode(narrowing_.keys) + encode(narrowing_.bounds) +
                        encode(current_decimal_context());
    auto& known = context_.holding.known->shared_keys;
    if (known.contains(proof)) return known.at(proof);
    auto shared = check();
    if (shared) known[proof] = *shared;
    return shared;
  }

 private:
  std::optional<std::vector<Value>> check() {
    context_.has_regrouped = true;
    const Link link = run(plans_.finder, job_, narrowing_, {plans_.pairs});
    if (link.end == LinkEnd::kStop) return std::nullopt;
    GatherRequest request{
        .schema = plans_.pairs.schema, .position = plans_.pairs.ticks, .is_for_one_pass = true};
    std::ranges::transform(link.runs, std::back_inserter(request.runs), &WrittenRun::run);
    const ScratchLink::Ptr pairs = ScratchLink::gather(job_, request);
    const Program& checker = plans_.checker.program;
    std::vector<py::object> variables(checker.variables.size());
    variables[LocalKeys::kShared] = py::dict();
    Interpreter interpreter(checker, context_.definitions, variables);
    const Narrowing all{KeySet::all()};
    Rounds rounds(checker, plans_.checker.values, Caution::kNone, all, *pairs, interpreter,
                  context_.definitions, context_.receipt);
    rounds.arguments().inputs.sinks.at(0).most_rows = most_shared_keys(job_.rough_size());
    const Link checked = rounds.run_fused({});
    if (checked.end == LinkEnd::kStop) return std::nullopt;
    if (checked.records > 0) replay(checker, checked.calls, interpreter, context_.definitions);
    const Value shared = to_value(py::list(variables[LocalKeys::kShared]), context_.definitions);
    return std::vector(shared.items().begin(), shared.items().end());
  }

  Link run(const Plan& plan, TableLink& table, const Narrowing& narrowing,
           std::vector<Output> outputs) {
    return run_without_replay(plan.program, plan.values, narrowing, std::move(outputs), table,
                              context_.definitions, context_.receipt);
  }

  const LocalKeys& plans_;
  const Narrowing narrowing_;
  PassContext& context_;
  TableLink& job_ = *context_.holding.job;
};

std::optional<InPlace> check_keys(const Plan& plan, LocalKeys& plans, const Narrowing& narrowing,
                                  PassContext& context) {
  try {
    KeyCheck check(plans, narrowing, context);
    if (!check.pays() || !CW_OPTIMISE("local_keys")) return std::nullopt;
    const auto shared = check.find_shared();
    if (shared && shared->empty()) {
      CW_PROBE("state at local keys stayed in place");
      return InPlace{std::move(plans.in_place)};
    }
    if (!shared || !CW_OPTIMISE("shared_keys")) return std::nullopt;
    std::optional<Plan> sharing = hand_on_shared_keys(plan, plans, *shared, narrowing, context);
    if (!sharing) return std::nullopt;
    CW_PROBE("state at a few shared keys was handed on");
    return InPlace{std::move(*sharing), /*may_stop=*/false};
  } catch (const Misfit&) {
    return std::nullopt;
  } catch (const PassFailed&) {
    return std::nullopt;
  } catch (const FoldFailed&) {
    return std::nullopt;
  } catch (const Error& error) {
    if (!is_over_a_limit(error.code())) throw;
    return std::nullopt;
  }
}

}  // namespace

std::optional<InPlace> plan_in_place(const Plan& plan, const KeySet& keys,
                                     std::vector<py::object> variables, PassContext& context) {
  TableLink& job = *context.holding.job;
  if (job.rough_size() / kLeastRecordsPerEntry < Holding::threshold) return std::nullopt;
  const std::vector<ColumnIndex> columns = columns_of_regrouped_keys(plan);
  if (columns.empty()) return std::nullopt;

  for (size_t i = variables.size(); i < plan.program.variables.size(); ++i) {
    variables.push_back(to_python(plan.values.at(i), context.definitions));
  }
  Interpreter interpreter(plan.program, context.definitions, variables);
  Narrowing narrowing = narrow(plan, keys, interpreter);
  if (narrowing.keys != keys || keys.empty()) return std::nullopt;

  const analysis::IndexSet read =
      analysis::IndexSet(columns) | analysis::IndexSet{job.schema().key[0]};
  context.holding.known->sample.insist();
  const auto sample =
      context.holding.known->sample.parts(job, std::vector(read.begin(), read.end()));
  analysis::IndexSet likely;
  for (const ColumnIndex column : columns) {
    if (!sample.empty() && seems_local(job.schema(), sample.front(), column)) likely.insert(column);
  }
  std::optional<LocalKeys> plans = likely.empty() ? std::nullopt : plan_local_keys(plan, likely);
  if (!plans) return std::nullopt;
  if (auto checked = check_keys(plan, *plans, narrowing, context)) return checked;
  CW_PROBE("keys that seemed local were regrouped");
  if (context.has_regrouped) job.scratch()->drop_runs();
  return std::nullopt;
}

}  // namespace chunkwise
