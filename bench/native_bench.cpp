// Times the compiler and both engines on one core, on each loop of the jobs in a source file. The
// engines read stored segments, so their times include checksums and decoding.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <fstream>
#include <numeric>
#include <sstream>

#include "base/codec.h"
#include "base/probe.h"
#include "codegen/compile.h"
#include "codegen/native_engine.h"
#include "cpython/embed.h"
#include "cpython/python_engine.h"
#include "frontend/lower/lower_source.h"
#include "generator/payments.h"
#include "generator/stored_pieces.h"
#include "generator/txns.h"

namespace chunkwise {
namespace {

struct Options {
  std::string source = "bench/workload/jobs.py";
  std::vector<std::string> calls = {"amount_histogram(width=10.0, since=1775000000)",
                                    "spend_by_category(channel='web', since=1775000000)",
                                    "most_declined_merchants(floor=100.0, k=20)",
                                    "riskiest(weights=[-6.0, 0.8, 0.5, 1.1, 0.9], k=100)",
                                    "velocity(window=40000, limit=5, k=50)",
                                    "unusual_amounts(alpha=0.2, factor=14.0)",
                                    "outliers(country='GB', sigmas=4.0)",
                                    "longest_decline_run(floor=15.0)",
                                    "reach(seeds=[1, 2, 3, 4, 5], hops=1, floor=170.0)",
                                    "follow_the_money(source=1, floor=170.0, depth=4)",
                                    "account_rank(rounds=0, floor=450.0, k=20)"};
  std::string table = "txns";
  uint64_t records = 8'000'000;
  uint64_t piece_records = 500'000;
  std::string cpu_level = host_cpu_level();
  int repeats = 7;
  bool listing = false;
  bool python = false;
};

template <class Action>
double least_seconds(int repeats, Action action) {
  std::chrono::duration<double> least = std::chrono::hours(1);
  for (int i = 0; i < repeats; ++i) {
    const auto start = std::chrono::steady_clock::now();
    action();
    least =
        std::min<std::chrono::duration<double>>(least, std::chrono::steady_clock::now() - start);
  }
  return least.count();
}

const Schema& schema_of(const Options& options) {
  return options.table == "payments" ? Payments::schema() : Txns::schema();
}

std::vector<StoredPiece> pieces_for(const Program& program, const Options& options) {
  const auto store = [&](const GeneratedTable& table) {
    return store_pieces(table, schema_of(options), program.columns(), options.records,
                        options.piece_records);
  };
  return options.table == "payments" ? store(Payments(options.records, 1))
                                     : store(Txns(options.records, 1));
}

// The limits of top-k sinks are computed in the driver, which is not here.
EngineInputs inputs_of(const Plan& plan) {
  EngineInputs inputs{.values = plan.values};
  for (const Sink& sink : plan.program.sinks)
    inputs.sinks.push_back({.limit = sink.limit ? 100U : 1U});
  return inputs;
}

// False if the engine gave a record up. Without an engine it only scans.
bool run_piece(Engine* engine, const Plan& plan, const StoredPiece& piece) {
  std::vector<Value> carry;
  for (const VariableIndex index : plan.program.carry())
    carry.push_back(plan.values[index]);
  if (engine != nullptr && !engine->start(carry)) return false;
  const auto cursor = piece.source->scan(KeySet({KeyInterval{}}), plan.program.columns());
  if (engine == nullptr || engine->reads_decimal_words()) cursor->allow_decimal_words();
  if (engine != nullptr) cursor->allow_late(engine->late_columns());
  while (const ColumnBatch* batch = cursor->next()) {
    if (engine == nullptr) continue;
    if (engine->run(*batch, 0, batch->size) != batch->size) return false;
    for (SinkIndex sink = 0; sink < plan.program.sinks.size(); ++sink) {
      if (!engine->float_addends(sink).values.empty()) engine->drop_addends(sink);
    }
  }
  return engine == nullptr || engine->take();
}

// In nanoseconds a record, or NaN if the engine gave a record up.
double time_engine(Engine* engine, const Plan& plan, std::span<const StoredPiece> pieces,
                   int repeats) {
  // Each piece counts with its best time, which leaves out most of what other processes cost it.
  std::vector<double> best(pieces.size(), INFINITY);
  bool finished = true;
  for (size_t turn = 0; turn < repeats * best.size() && finished; ++turn) {
    const size_t piece = turn % best.size();
    const auto run = [&] { finished = run_piece(engine, plan, pieces[piece]); };
    best[piece] = std::min(best[piece], least_seconds(1, run));
  }
  double records = 0;
  for (const StoredPiece& piece : pieces)
    records += static_cast<double>(piece.records);
  return finished ? 1e9 * std::accumulate(best.begin(), best.end(), 0.0) / records : NAN;
}

void measure(const std::string& name, const Plan& plan, double planning, const Options& options) {
  const Program& program = plan.program;
  const Bytes bytes = encode(program);
  if (options.listing)
    fmt::print("{}\n{}\n", to_string(program), native_listing(bytes, options.cpu_level));
  CompiledProgram compiled;
  const double compiling = least_seconds(std::min(options.repeats, 20),
                                         [&] { compiled = compile(bytes, options.cpu_level); });
  if (compiled.object.empty()) return fmt::print("{:28} {}\n", name, compiled.reason);

  const std::vector<StoredPiece> stored = pieces_for(program, options);
  const std::span<const StoredPiece> pieces = stored;
  const EngineInputs inputs = inputs_of(plan);
  PythonEngine python(program);
  python.set_inputs(inputs);
  const double loading = least_seconds(
      options.repeats, [&] { NativeCode(program, compiled.object).make_engine(inputs, python); });
  const NativeCode code(program, compiled.object);
  const uint64_t calls_before = probe_counts()["codegen.library_call"];
  const double native =
      time_engine(code.make_engine(inputs, python).get(), plan, pieces, options.repeats);
  const uint64_t calls = (probe_counts()["codegen.library_call"] - calls_before) / options.repeats;
  fmt::print("{:28} {:7.1f} {:11.1f} {:8.2f} {:8.2f} {:10.2f} {:10.1f} {:14}\n", name,
             1e3 * planning, 1e3 * compiling, 1e3 * loading,
             time_engine(nullptr, plan, pieces, options.repeats), native,
             options.python ? time_engine(&python, plan, pieces.first(1), 1) : 0, calls);
}

void run(const Options& options) {
  start_python();
  std::ostringstream source;
  source << std::ifstream(options.source).rdbuf();
  fmt::print("{:28} plan ms  compile ms  load ms  scan ns  native ns  Python ns  library calls\n",
             "loop");
  for (const std::string& call : options.calls) {
    const std::string name = call.substr(0, call.find('('));
    const std::string parameters = name == call ? "{}" : "dict" + call.substr(name.size());
    for (const LoweredLoop& loop :
         lower_source(source.str(), name, parameters, schema_of(options))) {
      Plan plan;
      const double planning = least_seconds(1, [&] { plan = plan_loop(loop); });
      if (plan.mode == Mode::kSequential) {
        fmt::print("{:28} {}\n", name, plan.reason);
      } else {
        measure(name, plan, planning, options);
      }
    }
  }
  for (const auto& [probe, count] : probe_counts()) {
    if (probe.starts_with("optimisation.") && count > 0) fmt::print("{:40} {}\n", probe, count);
  }
}

}  // namespace
}  // namespace chunkwise

int main(int argc, char** argv) {
  chunkwise::Options options;
  CLI::App app("Times native code on one core.");
  app.add_option("calls", options.calls, "Jobs, such as 'velocity(window=60, limit=3, k=5)'");
  app.add_option("--source", options.source, "The file that defines them");
  app.add_option("--table", options.table)->check(CLI::IsMember({"txns", "payments"}));
  app.add_option("--records", options.records);
  app.add_option("--piece-records", options.piece_records);
  app.add_option("--cpu-level", options.cpu_level);
  app.add_option("--repeats", options.repeats);
  app.add_flag("--python", options.python, "Also time the Python engine");
  app.add_flag("--listing", options.listing,
               "Print each piece program, its LLVM IR and its assembly");
  CLI11_PARSE(app, argc, argv);
  chunkwise::run(options);
}
