#include "frontend/lower/outputs.h"

#include <algorithm>

#include "cpython/scalars.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/lowerer.h"

namespace chunkwise {
namespace {

// The name under which outputs are banned, like a model.
constexpr const char* kOutputs = "<outputs>";

bool is_of_type(py::handle object, std::string_view name) {
  return object && Py_TYPE(object.ptr())->tp_name == name;
}

// The job's printed output has attributes that hide its methods for reading.
bool is_text_buffer(py::handle object) {
  const auto is_hidden = [&](const char* method) {
    return object.attr("__dict__").contains(method);
  };
  return is_of_type(object, "_io.StringIO") &&
         std::ranges::none_of(std::array{"write", "writelines", "flush"}, is_hidden);
}

// It holds its file's method `write`.
bool is_csv_writer(py::handle object) {
  const visitproc writes_to_buffer = [](PyObject* part, void* /*unused*/) {
    return PyCFunction_Check(part) && is_text_buffer(PyCFunction_GET_SELF(part)) ? 1 : 0;
  };
  return is_of_type(object, "_csv.writer") &&
         Py_TYPE(object.ptr())->tp_traverse(object.ptr(), writes_to_buffer, nullptr) != 0;
}

bool is_scalar(py::handle object) {
  return PyUnicode_CheckExact(object.ptr()) || scalar_to_value(object).bound();
}

bool is_dict_writer(py::handle object) {
  return is_of_type(object, "DictWriter") &&
         py::type::handle_of(object).is(library_object("csv.DictWriter")) &&
         is_csv_writer(object.attr("writer")) && is_scalar(object.attr("restval")) &&
         (PyList_CheckExact(object.attr("fieldnames").ptr()) ||
          PyTuple_CheckExact(object.attr("fieldnames").ptr()));
}

bool is_plain_row(py::handle row) {
  if (PyUnicode_CheckExact(row.ptr())) return true;
  const py::object cells =
      PyDict_CheckExact(row.ptr()) ? row.attr("values")() : py::reinterpret_borrow<py::object>(row);
  return (PyDict_CheckExact(row.ptr()) || PyTuple_CheckExact(row.ptr())) &&
         std::all_of(cells.begin(), cells.end(), is_scalar);
}

}  // namespace

bool is_output(py::handle object) {
  return (is_text_buffer(object) || is_csv_writer(object) || is_dict_writer(object)) &&
         !current_run().banned.contains(kOutputs);
}

const void* setting_of(py::handle output) {
  return is_dict_writer(output) ? output.attr("fieldnames").ptr() : nullptr;
}

void Writes::make() const {
  if (!log) return;
  for (const py::handle write : log) {
    const py::handle method = methods.at(PyLong_AsSize_t(PyTuple_GET_ITEM(write.ptr(), 0)));
    const py::handle argument = PyTuple_GET_ITEM(write.ptr(), 1);
    try {
      if (!is_plain_row(argument)) give_up_model(kOutputs);
      checked(PyObject_CallOneArg(method.ptr(), argument.ptr()));
    } catch (const py::error_already_set& error) {
      if (job_interrupted() || error.matches(PyExc_MemoryError)) throw;
      give_up_model(kOutputs);
    }
  }
}

void Lowerer::write_to(const py::object& method, const Operand& argument) {
  // It might run in the middle of another write, whose text is appended whole.
  if (function_ != program_.body) throw Unsupported{"output in a function that is used as a value"};
  first_printing_level_ = std::min(first_printing_level_, level_);
  Writes& writes = result_.writes;
  if (!writes.log) writes.log = py::list();
  const auto is_same = [&](const py::object& known) { return known.equal(method); };
  const auto place = std::ranges::find_if(writes.methods, is_same) - writes.methods.begin();
  if (place == std::ssize(writes.methods)) writes.methods.push_back(method);
  const Operand write = emit(Op::kMakeTuple, {Operand::constant(py::int_(place)), argument});
  emit(Op::kCallMethod, {read_object(writes.log, "what is written"), write}, "append");
}

Operand Lowerer::call_output(const py::object& output, const py::object& method,
                             const Arguments& arguments) {
  const auto name = method.attr("__name__").cast<std::string>();
  const bool is_statement = call_site_ != nullptr && call_site_->parent->kind == Syntax::kExpr &&
                            call_site_->kind == Syntax::kCall;
  if (name != (is_text_buffer(output) ? "write" : "writerow") || !is_statement ||
      arguments.positional.size() != 1 || !arguments.names.empty()) {
    throw Unsupported{"this use of " + name};
  }
  Operand argument = arguments.positional.front();
  if (is_csv_writer(output)) {
    stop_on("builtins.TypeError",  // The writer has an error of its own for that.
            [&] { argument = call_live(library_object("builtins.tuple"), arguments); });
  } else if (is_dict_writer(output)) {
    argument = emit(Op::kCallMethod, {argument}, "copy");
  }
  write_to(method, argument);
  return Operand::none();
}

void Lowerer::check_outputs() {
  for (const py::object& method : result_.writes.methods) {
    const void* const setting = setting_of(method.attr("__self__"));
    for (const std::vector<const void*>& reached : mutables_) {
      if (std::ranges::count(reached, setting) > 0) give_up_model(kOutputs);
    }
  }
}

}  // namespace chunkwise
