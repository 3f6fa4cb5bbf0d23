#include "frontend/hooks/shared_scan.h"

#include <algorithm>

#include "base/probe.h"
#include "base/text.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/inputs.h"
#include "frontend/source/shared_scans.h"
#include "frontend/text_of.h"

namespace chunkwise {

struct SharedScans {
  struct Scan {
    Names own;                     // The variables that it may change.
    std::optional<Inputs> inputs;  // Set once it is approved.
  };

  std::map<size_t, Scan> by_site;
  size_t current = 0;
  bool is_opening = false;  // Its loop is the next to begin.
  bool has_shared = false;
};

namespace {

SharedScans& scans() {
  std::shared_ptr<SharedScans>& all = current_run().shared_scans;
  if (!all) all = std::make_shared<SharedScans>();
  return *all;
}

PyObject* hook_may_scan(PyObject* /*module*/, PyObject* site) {
  return for_python([&]() -> py::object {
    const TableRun& run = current_run();
    scans().by_site[scans().current = PyLong_AsSize_t(site)] = {};
    return py::bool_(!run.rare_feature && !run.banned.contains(kSharedScans) &&
                     run.stand_ins.empty());
  });
}

// Whether it is what its name says, and makes a new value without any effect.
bool is_library_callee(const std::string& name, py::handle callee) {
  const std::string full = library_name(callee).value_or("");
  return full.ends_with("." + name) &&
         among(full,
               {"builtins.sum", "builtins.min", "builtins.max", "builtins.any", "builtins.all",
                "builtins.len", "builtins.int", "builtins.float", "builtins.set", "builtins.list",
                "builtins.dict", "math.fsum", "statistics.fmean", "collections.Counter",
                "collections.defaultdict", "decimal.Decimal", "datetime.timedelta"});
}

// Takes the site, the names of its own variables, and then each callee's name and value.
PyObject* hook_scan_with(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&]() -> py::object {
    for (Py_ssize_t i = 2; i < count; i += 2) {
      if (!is_library_callee(text_of(arguments[i]), arguments[i + 1])) return py::bool_(false);
    }
    for (py::handle name : py::handle(arguments[1]))
      scans().by_site.at(scans().current).own.insert(text_of(name));
    return py::bool_(scans().is_opening = scans().has_shared = true);
  });
}

PyObject* hook_was_scanned(PyObject* /*module*/, PyObject* site) {
  return for_python([&]() -> py::object {
    return py::bool_(scans().by_site.at(PyLong_AsSize_t(site)).inputs.has_value());
  });
}

PyObject* hook_is_current(PyObject* /*module*/, PyObject* site) {
  return for_python([&]() -> py::object {
    std::optional<Inputs>& inputs = scans().by_site.at(PyLong_AsSize_t(site)).inputs;
    const bool is_current = inputs && inputs->unchanged();
    if (is_current) CW_PROBE("frontend.shared_result");
    return py::bool_(is_current);
  });
}

// Its variables that are read but never changed. None if members could affect each other or
// anything else, or if one would slow the others.
std::optional<std::vector<Place>> find_inputs(const Nest& nest, const LiveLoop& loop,
                                              const Plan& plan, const Names& own) {
  if (plan.mode != Mode::kParallel || loop.writes.log || !loop.stand_ins.empty() ||
      !plan.program.carry().empty()) {
    return std::nullopt;
  }
  std::set<Place> owned;
  for (const std::string& name : own) {
    if (const std::optional<Place> place = Place::in_frame(nest.back().frame, name))
      owned.insert(*place);
  }
  std::set<VariableIndex> used;
  bool is_apart = true;
  for (const Function& function : loop.lowered.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kLoad || step.op == Op::kStore) used.insert(step.index);
    });
  }
  for (const Function& function : plan.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      is_apart &= step.op != Op::kStop || step.name.empty();
    });
  }
  std::vector<Place> inputs;
  for (const VariableIndex index : used) {
    if (owned.contains(loop.places[index])) {
      is_apart &= loop.lowered.facts[index].shares_with.empty();
    } else {
      is_apart &= plan.program.variables[index].role == Role::kConstant ||
                  std::ranges::count(plan.fixed, index) > 0;
      inputs.push_back(loop.places[index]);
    }
  }
  return is_apart ? std::optional(inputs) : std::nullopt;
}

}  // namespace

void add_shared_scan_hooks(py::dict& builtins) {
  static std::array hooks = {
      method(kMayScan, hook_may_scan, METH_O), method(kScanWith, hook_scan_with, METH_FASTCALL),
      method(kWasScanned, hook_was_scanned, METH_O), method(kIsCurrent, hook_is_current, METH_O)};
  for (PyMethodDef& hook : hooks)
    builtins[hook.ml_name] = checked(PyCFunction_New(&hook, nullptr));
  builtins["<set type>"] = library_object("builtins.set");
  builtins["<fsum>"] = library_object("math.fsum");
}

bool declines_source(py::handle iterable) {
  SharedScans* const all = running() != nullptr ? running()->shared_scans.get() : nullptr;
  return all != nullptr && std::exchange(all->is_opening, false) &&
         !(NativeType<Table>::is(iterable.ptr()) && draws_on_table(iterable));
}

bool declines_shared_scan(const Nest& nest, const LiveLoop* loop, const Plan* plan,
                          bool has_begun) {
  const Node* const target = nest.empty() ? nullptr : nest.back().loop->child("target");
  if (target == nullptr || !target->is_name(kSharedRecord)) return false;
  SharedScans::Scan& scan = scans().by_site.at(scans().current);
  const auto inputs = plan != nullptr ? find_inputs(nest, *loop, *plan, scan.own) : std::nullopt;
  if (!inputs && has_begun) give_up_model(kSharedScans);
  scan.inputs.reset();
  if (inputs) scan.inputs.emplace(*loop, *inputs);
  return !inputs;
}

bool has_shared_a_scan() {
  return scans().has_shared;
}

}  // namespace chunkwise
