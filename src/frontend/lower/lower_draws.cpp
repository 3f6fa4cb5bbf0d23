// Draws from a seeded generator. Its state is a list for the pass (containers.h), on which
// models/draws.py works. So the draws are in order, but native, and pieces do all else.
#include "base/text.h"
#include "frontend/lower/lowerer.h"

namespace chunkwise {

// One without a seed has attributes that refuse to draw.
bool is_generator_of_numbers(py::handle object) {
  if (std::string_view(Py_TYPE(object.ptr())->tp_name) != "Random" ||
      library_name(py::type::handle_of(object)) != "random.Random") {
    return false;
  }
  const py::dict attributes = object.attr("__dict__");
  return attributes.size() == 1 && attributes.contains("gauss_next");
}

std::optional<Operand> Lowerer::call_of_generator(const py::object& callee, Arguments& arguments) {
  const std::string name = name_for_people(callee);
  if (!among(name, {"choice", "getrandbits", "randint", "random", "randrange", "uniform"}))
    return std::nullopt;
  const bool is_shared = callee.is(library_object("random").attr(name.c_str()));
  const py::object generator =
      is_shared ? library_object("random._inst") : py::getattr(callee, "__self__", py::none());
  if (!is_generator_of_numbers(generator) ||
      !(is_shared || callee.equal(generator.attr(name.c_str())))) {
    return std::nullopt;
  }
  const std::optional<Operand> state = read_copy(generator, "the random generator");
  if (!state || !arguments.names.empty()) throw Unsupported{"this draw of a random number"};
  arguments.prepend(*state);
  Operand drawn;
  stop_on("builtins.BaseException",
          [&] { drawn = call_helper(("draw_" + name).c_str(), std::move(arguments.positional)); });
  return drawn;
}

}  // namespace chunkwise
