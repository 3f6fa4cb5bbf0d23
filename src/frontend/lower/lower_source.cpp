#include "frontend/lower/lower_source.h"

#include "base/error.h"
#include "cpython/embed.h"
#include "frontend/interrupt.h"
#include "frontend/lower/lower.h"

namespace chunkwise {
namespace {

class EmptyStream : public RecordStream {
 public:
  EmptyStream(const JobSource& source, const RecordClass& records, std::vector<LoweredLoop>& loops)
      : source_(source), records_(records), loops_(loops) {}

  py::object next(const Asker& asker) override {
    if (std::exchange(asked_, true)) return {};
    auto result = lower_nest(asker.nest(source_), source_, records_);
    if (const auto* failure = std::get_if<NotLowered>(&result)) {
      throw Error(ErrorCode::kRefused, "{}", failure->reason);
    }
    loops_.push_back(std::move(std::get<LiveLoop>(result).lowered));
    return {};
  }

 private:
  const JobSource& source_;
  const RecordClass& records_;
  std::vector<LoweredLoop>& loops_;
  bool asked_ = false;
};

}  // namespace

std::vector<LoweredLoop> lower_source(const std::string& source, const std::string& function,
                                      const std::string& parameters, const Schema& schema) {
  start_python();
  JobSource units;
  std::vector<LoweredLoop> loops;
  std::optional<RecordClass> records;
  const Names banned;
  const JobTable table([&] { return std::make_unique<EmptyStream>(units, *records, loops); },
                       schema, units, banned);
  try {
    units.compile({{"job", "job.py", source}});
    records.emplace(schema, units.columns_named(schema, function));
    const py::dict globals(py::arg("__name__") = "__main__",
                           py::arg("__builtins__") = hooked_builtins());
    const py::module_ builtins = py::module_::import("builtins");
    builtins.attr("exec")(units.code_of(0), globals);
    globals[function.c_str()](table.object(), **builtins.attr("eval")(parameters, globals));
  } catch (const py::error_already_set& error) {
    if (const std::exception_ptr reason = take_interruption()) std::rethrow_exception(reason);
    if (loops.empty()) throw Error(ErrorCode::kInvalidInput, "{}", error.what());
  }
  return loops;
}

}  // namespace chunkwise
