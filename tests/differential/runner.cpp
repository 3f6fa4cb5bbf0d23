// Runs jobs for harness.py on a table in memory. Requests and replies are pickled dicts on the
// standard streams, each after its length.
#include <pybind11/stl.h>

#include <cstdio>

#include "analysis/infer/inference.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "collections/plan_cache.h"
#include "cpython/convert.h"
#include "cpython/embed.h"
#include "cpython/scalars.h"
#include "driver/driver.h"
#include "frontend/hooks/hooks.h"
#include "pass/held_collection.h"
#include "random_link.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

std::unique_ptr<MemoryTable> make_table(const py::dict& table) {
  Schema schema;
  for (const py::handle column : table["columns"]) {
    const auto [name, type, nullable] = column.cast<std::tuple<std::string, int, bool>>();
    schema.columns.push_back({name, static_cast<ColumnType>(type), nullable});
  }
  schema.key = table["key"].cast<std::vector<ColumnIndex>>();
  RecordBatch records = RecordBatch::with_all_columns(schema);
  for (const py::handle row : table["rows"]) {
    auto column = records.columns.begin();
    for (const py::handle field : row) {
      (column++)->append(scalar_to_value(field).as_field());
    }
    ++records.size;
  }
  return std::make_unique<MemoryTable>(std::move(schema), std::move(records));
}

py::dict describe(const JobOutcome& outcome) {
  py::list passes;
  for (const PassReceipt& pass : outcome.passes) {
    passes.append(py::dict("line"_a = pass.line, "source"_a = pass.source, "mode"_a = pass.mode,
                           "engine"_a = pass.engine, "reason"_a = pass.reason,
                           "records"_a = pass.records, "rounds"_a = pass.rounds,
                           "result_bytes"_a = pass.result_bytes,
                           "pieces"_a = pass.statistics.pieces));
  }
  py::list collections;
  for (const CollectionNote& note : outcome.collections) {
    collections.append(note.name + " " + note.text);
  }
  py::dict reply("collections"_a = collections, "value"_a = py::bytes(outcome.value),
                 "printed"_a = outcome.printed, "passes"_a = passes, "probes"_a = probe_counts());
  if (const auto& raised = outcome.exception) {
    reply["exception"] = py::make_tuple(raised->type, raised->message, raised->traceback);
  }
  if (const auto& failure = outcome.failure) {
    reply["failure"] = py::make_tuple(std::string(name_of(failure->code)), failure->message);
  }
  return reply;
}

py::dict run(const py::dict& request, MemoryTable& table, PieceWorker& worker) {
  std::vector<SourceUnit> sources;
  for (const auto [name, text] : py::dict(request["modules"])) {
    const auto module = name.cast<std::string>();
    sources.push_back({module, module + ".py", text.cast<std::string>()});
  }
  sources.push_back({"job", "job.py", request["source"].cast<std::string>()});
  const JobRequest job{.sources = std::move(sources),
                       .function = request["function"].cast<std::string>(),
                       .parameters = request["parameters"].cast<std::string>(),
                       .parameter_format = ParameterFormat::kPython,
                       .result_format = ResultFormat::kPickle,
                       .explain = request["explain"].cast<bool>(),
                       .python_minor = request["python_minor"].cast<uint32_t>()};
  table.random.seed(request["seed"].cast<uint64_t>());
  // So that small tables have deferred lists too.
  JobTable::longest_built_list = 3 * request["piece_records"].cast<size_t>();
  Holding::threshold = request["threshold"].cast<uint64_t>();
  Holding::most_taken = request["most_taken"].cast<uint64_t>();
  SizeCap::ceiling = request["cap"].cast<uint64_t>();
  if (switch_off_only(request["without"].cast<std::vector<std::string>>())) {
    forget_plans();
    RandomLink::forget_machine_code();
  }
  RandomLink link(table, worker,
                  {request["piece_records"].cast<size_t>(), request["native"].cast<bool>(),
                   request["seed"].cast<uint64_t>() % 3 != 1, request["scale"].cast<uint64_t>(),
                   request["fails_allocations"].cast<bool>()});
  py::dict reply = describe(run_job(job, link));
  reply["programs"] = link.programs();
  reply["scratch_rows"] = link.scratch()->rows_written();
  return reply;
}

void serve(const char* python) {
  start_python(python);
  analysis::Inference::verifies = true;
  PieceWorker worker;
  std::unique_ptr<MemoryTable> table;
  const py::object loads = library_object("pickle.loads");
  const py::object dumps = library_object("pickle.dumps");
  for (uint64_t size = 0; std::fread(&size, sizeof size, 1, stdin) == 1;) {
    Bytes bytes(size, '\0');
    CW_CHECK(std::fread(bytes.data(), 1, size, stdin) == size);
    const py::dict request = loads(py::bytes(bytes));
    if (request.contains("table")) table = make_table(request["table"]);
    bytes = dumps(run(request, *table, worker)).cast<Bytes>();
    size = bytes.size();
    CW_CHECK(std::fwrite(&size, sizeof size, 1, stdout) == 1 &&
             std::fwrite(bytes.data(), 1, size, stdout) == size && std::fflush(stdout) == 0);
  }
}

}  // namespace
}  // namespace chunkwise

int main(int /*argc*/, char** argv) {
  chunkwise::serve(argv[1]);
}
