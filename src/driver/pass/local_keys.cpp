#include "driver/pass/local_keys.h"

#include <algorithm>

#include "analysis/edit.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "runtime/group_index.h"

namespace chunkwise {
namespace {

using analysis::Builder;

// A pair costs what a row does, and a call about as much as scanning this many records.
constexpr uint64_t kLeastCallsPerPair = 2;
constexpr uint64_t kMostRecordsPerCall = 16;
constexpr uint64_t kLeastTrialRecords = 64;
// The leading keys' shares of the pairs are judged by about this many.
constexpr uint64_t kSampledPairs = 4096;
constexpr int64_t kLeastSampledOfHotKey = 3;

constexpr SinkIndex kPairs = 0;
constexpr SinkIndex kCalls = 1;
// The columns of the pairs' table.
constexpr ColumnIndex kKey = 0;
constexpr ColumnIndex kPosition = 1;
constexpr ColumnIndex kOwner = 2;

Register read_field(Builder& out, ColumnIndex column) {
  return out.value({.op = Op::kField, .index = column});
}

// The plan's own program, with a call of kPairs and one of kCalls in place of each of the route's.
Program pairing_program(const Plan& plan, const LogRoute& route) {
  Program program = plan.program;
  Function& body = program.functions[program.body];
  analysis::rewrite(body, body.body, [&](const Instruction& step, Builder& out) {
    if (step.op != Op::kEmit) return false;
    const auto output = std::ranges::find(route.outputs, step.index, &Output::sink);
    if (output == route.outputs.end()) return true;
    if (const std::optional<uint32_t> key = route.keys[output - route.outputs.begin()]) {
      out.emit(kPairs, {step.arguments[*key], read_field(out, program.schema.key[0])});
      out.emit(kCalls, {out.constant(Value::integer(1))});
    }
    return true;
  });
  analysis::IndexSet read;
  for (const Instruction& statement : body.body) {
    read.merge(analysis::read_in(statement));
  }
  analysis::rewrite(body, body.body, [&](const Instruction& step, Builder&) {
    return step.op == Op::kField && !read.contains(step.result);
  });
  program.sinks = {
      {.name = "the keys", .fold = Fold::kFirst, .keys = 2, .handler = program.body},
      {.name = "the calls", .fold = Fold::kSum, .operands = 1, .handler = program.body}};
  program.sinks[kPairs].folds_in_bulk = is_text(route.format.grouping.type);
  return program;
}

// It stops at a key with two owners, and counts the owners of one pair in about variable 2.
Program checking_program(const Schema& pairs, const Schema& job_schema) {
  const Type none = type_of(Value::none());
  Program program{.schema = pairs,
                  .job_schema = job_schema,
                  .files = {""},
                  .variables = {{"the key", Role::kPerKey, none},
                                {"its owner", Role::kPerKey, none},
                                {"the stride", Role::kConstant, type_of(Value::integer(0))}},
                  .functions = {{.name = "check"}},
                  .sinks = {{.name = "the owners", .fold = Fold::kSum, .keys = 1, .operands = 1}},
                  .current_key = 0};
  Builder out(program.functions[0], program.functions[0].body);
  const Register key = read_field(out, kKey);
  const Register owner = read_field(out, kOwner);
  out.branch(out.compare(key, "!=", out.load(0)), [&] {
    out.store(0, key);
    out.store(1, owner);
  });
  out.branch(out.compare(owner, "!=", out.load(1)), [&] { out.stop(); });
  out.branch(out.binary(read_field(out, kPosition), "%", out.load(2)), {},
             [&] { out.emit(0, {owner, out.constant(Value::integer(1))}); });
  return program;
}

class Prover {
 public:
  Prover(const Plan& plan, const LogRoute& route, const Narrowing& narrowing, TableLink& table,
         PassContext& context)
      : plan_(plan),
        route_(route),
        narrowing_(narrowing),
        table_(table),
        context_(context),
        pairing_(pairing_program(plan, route)) {}

  // Most keys, such as merchants, show within a few thousand records that they are shared.
  bool passes_trial() {
    const Page page = table_.read_page({narrowing_.keys,
                                        {table_.schema().key[0]},
                                        std::max(kLeastTrialRecords, Holding::threshold)});
    Narrowing first = narrowing_;
    first.keys = first.keys.intersect(KeyInterval{{}, page.resume});
    const std::optional<Link> link = run(pairing_, plan_.values, first, table_);
    if (!link || link->calls.empty() || link->calls[kCalls].size() == 0) return false;
    const CallTable& pairs = link->calls[kPairs];
    GroupIndex keys(1, plan_.program.classes);
    keys.insert_all({pairs.ticks, {pairs.keys[0]}});
    const auto calls = static_cast<uint64_t>(link->calls[kCalls].operands[0].at(0).number());
    return keys.size() == pairs.size() && calls >= kLeastCallsPerPair * pairs.size() &&
           calls * kMostRecordsPerCall >= link->records;
  }

  bool holds_everywhere() {
    const ScratchLink::Ptr pairs = gather_pairs();
    if (!pairs) return false;
    // An odd stride does not keep time with the two ticks of each call.
    const auto stride = static_cast<int64_t>(pairs->table().rows / kSampledPairs | 1);
    const std::optional<Link> link =
        run(checking_program(pairs->schema(), plan_.program.record_schema()),
            {Value::none(), Value::none(), Value::integer(stride)}, {KeySet::all()}, *pairs);
    if (!link || link->calls.empty()) return false;
    // A hot leading key's dict is handed from piece to piece.
    const auto most = static_cast<int64_t>(std::max(kSampledPairs, Holding::threshold)) / stride;
    for (size_t row = 0; row < link->calls[0].size(); ++row) {
      if (link->calls[0].operands[0].at(row).number() > most + kLeastSampledOfHotKey) return false;
    }
    return true;
  }

 private:
  // None if it stops.
  std::optional<Link> run(const Program& program, const std::vector<Value>& values,
                          const Narrowing& narrowing, TableLink& table,
                          std::vector<Output> outputs = {}) const {
    std::vector<py::object> variables(program.variables.size());
    Interpreter interpreter(program, context_.definitions, variables);
    Rounds rounds(program, values, Caution::kNone, narrowing, table, interpreter,
                  context_.definitions, context_.receipt);
    rounds.arguments().outputs = std::move(outputs);
    Link link = rounds.run_fused({});
    return link.end != LinkEnd::kStop ? std::optional(std::move(link)) : std::nullopt;
  }

  ScratchLink::Ptr gather_pairs() {
    const Schema& source = plan_.program.schema;
    Schema schema{.key = {kKey, kPosition}};
    for (const ColumnType type :
         {route_.format.grouping.type, ColumnType::kInt, source.columns[source.key[0]].type}) {
      add_column(schema, type);
    }
    const Output output{
        .schema = schema, .arguments = {Packing{kKey}, Packing{kOwner}}, .ticks = kPosition};
    const std::optional<Link> link = run(pairing_, plan_.values, narrowing_, table_, {output});
    if (!link || link->runs.empty()) return nullptr;
    GatherRequest request{.schema = schema, .position = kPosition, .whole_keys = true};
    std::ranges::transform(link->runs, std::back_inserter(request.runs), &WrittenRun::run);
    return ScratchLink::gather(*context_.holding.job, request);
  }

  const Plan& plan_;
  const LogRoute& route_;
  const Narrowing& narrowing_;
  TableLink& table_;
  PassContext& context_;
  const Program pairing_;
};

// The calls that the pieces make must not depend on any state, and the cells must start empty.
bool suits(const Plan& plan, const LogRoute& route) {
  const Program& program = plan.program;
  const ColumnType leading = program.schema.columns[program.schema.key[0]].type;
  bool stops = false;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body,
                         [&](const Instruction& step) { stops |= step.op == Op::kStop; });
  }
  return route.way == LogRoute::Way::kByKey && !route.cells.empty() && !route.groups &&
         route.bases.empty() && !route.beside && !route.is_at_leading_key &&
         !route.format.grouping.by_identity && leading != ColumnType::kFloat &&
         leading != ColumnType::kDecimal && !stops && program.carry().empty() && !program.finish &&
         !program.closing && plan.sides.empty() && !plan.totals;
}

}  // namespace

bool has_local_keys(const Plan& plan, const LogRoute& route, const Narrowing& narrowing,
                    TableLink& table, PassContext& context) {
  if (!suits(plan, route) || !CW_OPTIMISE("local_keys")) return false;
  try {
    Prover prover(plan, route, narrowing, table, context);
    if (!prover.passes_trial()) return false;
    if (prover.holds_everywhere()) return true;
  } catch (const Misfit&) {      // NOLINT(bugprone-empty-catch): the keys are of several types,
  } catch (const CannotFold&) {  // NOLINT(bugprone-empty-catch): or cannot be told apart.
  } catch (const PassFailed&) {  // NOLINT(bugprone-empty-catch): likewise.
  }
  CW_PROBE("keys that seemed local were not");
  context.holding.job->scratch()->drop_runs();
  return false;
}

}  // namespace chunkwise
