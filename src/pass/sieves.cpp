#include "pass/sieves.h"

#include <algorithm>

#include "analysis/edit.h"
#include "base/codec.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "pass/outlets.h"

namespace chunkwise {
namespace {

// Copying a record costs about as much as scanning this many.
constexpr double kScannedPerCopied = 16;
// A piece copies this many before it judges whether too many pass.
constexpr uint64_t kTrialRows = 4096;
// In a smaller table, for each entry of Holding::threshold, a round's fixed costs decide.
constexpr uint64_t kLeastRecordsPerEntry = 64;
constexpr int kPassesWorthASieve = 3;
constexpr int kMostAttempts = 4;
constexpr size_t kMostEntries = 64;

// It calls its sink with `columns`, unless a field is outside its limits, which are `values`.
Program sifting_program(const Schema& schema, const Narrowing& narrowing,
                        std::span<const ColumnIndex> columns, std::vector<Value>& values) {
  Program program{.schema = schema,
                  .files = {""},
                  .functions = {{.name = "sift"}},
                  .sinks = {{.name = "the records", .operands = uint32_t(columns.size())}}};
  analysis::Builder out(program.functions[0], program.functions[0].body);
  const auto field = [&](ColumnIndex index) {
    return out.value({.op = Op::kField, .index = index});
  };
  const auto skip_if = [&](ColumnIndex column, const char* relation, Register other) {
    out.branch(out.compare(field(column), relation, other),
               [&] { out.effect({.op = Op::kReturn}); });
  };
  const auto skip_past = [&](ColumnIndex column, const char* relation, const Value& limit) {
    if (!limit.bound()) return;
    values.push_back(limit);
    program.variables.push_back({"a limit", Role::kConstant, type_of(limit)});
    skip_if(column, relation, out.load(program.variables.size() - 1));
  };
  for (const auto& [column, low, high] : narrowing.limits) {
    if (schema.columns[column].nullable) skip_if(column, "is", out.constant(Value::none()));
    skip_past(column, "<", low);
    skip_past(column, ">", high);
  }
  std::vector<Register> fields;
  std::ranges::transform(columns, std::back_inserter(fields), field);
  out.emit(0, std::move(fields));
  return program;
}

// None if too many records pass, or they hold what rows cannot.
std::optional<Sieve> sift(const Narrowing& narrowing, std::span<const ColumnIndex> columns,
                          PassContext& context) {
  TableLink& job = *context.holding.job;
  const Schema& schema = job.schema();
  Sieve sieve{.places = ColumnPlaces(schema.columns.size())};
  Output output;
  for (const ColumnIndex column : columns) {
    sieve.places[column] = output.schema.columns.size();
    output.arguments.emplace_back(Packing{sieve.places[column]});
    output.schema.columns.push_back(schema.columns[column]);
  }
  for (const ColumnIndex column : schema.key) {
    output.schema.key.push_back(*sieve.places[column]);
  }
  std::vector<Value> values;
  const Program program = sifting_program(schema, narrowing, columns, values);
  std::vector<py::object> variables(values.size());
  Interpreter interpreter(program, context.definitions, variables);
  Rounds rounds(program, values, Caution::kNone, narrowing, job, interpreter, context.definitions,
                context.receipt);
  rounds.arguments().outputs = {output};
  rounds.arguments().inputs.sinks[0].trial_rows = kTrialRows;
  rounds.arguments().inputs.sinks[0].most_per_record = 1 / kScannedPerCopied;
  try {
    const Link link = rounds.run_fused({});
    if (link.end == LinkEnd::kStop) return std::nullopt;
    GatherRequest request{.schema = output.schema};
    std::ranges::transform(link.runs, std::back_inserter(request.runs), &WrittenRun::run);
    sieve.table = ScratchLink::gather(job, request);
    sieve.left_out = link.records - sieve.table->table().rows;
    return sieve;
  } catch (const Misfit&) {
    return std::nullopt;
  } catch (const PassFailed&) {
    return std::nullopt;
  } catch (const Error& error) {
    if (!is_over_a_limit(error.code())) throw;
    return std::nullopt;
  }
}

bool may_sift(const Narrowing& narrowing) {
  return !narrowing.bounds.empty() && narrowing.keys == KeySet::all();
}

}  // namespace

void Sieves::count_pass(const Narrowing& narrowing) {
  if (may_sift(narrowing) && entries_.size() < kMostEntries) {
    ++entries_[encode(narrowing.bounds)].passes;
  }
}

const Sieve* Sieves::find(const Narrowing& narrowing, std::vector<ColumnIndex> columns,
                          bool writes_rows, PassContext& context) {
  const auto found = may_sift(narrowing) ? entries_.find(encode(narrowing.bounds)) : entries_.end();
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  TableLink& job = *context.holding.job;
  std::erase_if(columns, [&](ColumnIndex column) { return column >= job.schema().columns.size(); });
  const auto has_place = [&](ColumnIndex column) { return entry.sieve.places[column].has_value(); };
  if (entry.sieve.table && std::ranges::all_of(columns, has_place)) return &entry.sieve;

  const bool pays = context.holding.reads_again ? writes_rows || entry.passes >= kPassesWorthASieve
                                                : entry.passes >= 2 * kPassesWorthASieve;
  if (!pays || entry.has_failed || attempts_ == kMostAttempts ||
      job.rough_size() / kLeastRecordsPerEntry < Holding::threshold) {
    return nullptr;
  }
  if (!CW_OPTIMISE("sieves")) return nullptr;
  ++attempts_;
  for (const auto* more : {&job.schema().key, &context.definitions.records->eager()}) {
    columns.insert(columns.end(), more->begin(), more->end());
  }
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  std::optional<Sieve> sieve = sift(narrowing, columns, context);
  if (!sieve) {
    CW_PROBE("a sieve was given up");
    entry.has_failed = true;
    job.scratch()->drop_runs();
    return nullptr;
  }
  CW_PROBE("the table was sifted");
  return &(entry.sieve = std::move(*sieve));
}

}  // namespace chunkwise
