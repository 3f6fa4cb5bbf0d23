#include "driver/guard/source_lines.h"

#include <algorithm>
#include <ranges>

#include "cpython/likeness.h"
#include "driver/support.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// Empty if the unit has nothing there.
std::string_view line_of(const SourceUnit& unit, py::handle number) {
  if (!PyLong_Check(number.ptr())) return {};
  int64_t left = number.cast<int64_t>();
  for (const auto line : std::views::split(unit.text, '\n')) {
    if (--left == 0) return {line.begin(), line.end()};
  }
  return {};
}

py::object written_line(py::handle filename, py::handle number) {
  const py::object files = from_support("written_lines");
  if (!files || !files.contains(filename)) return {};
  return files[filename].attr("get")(py::str(number), "");
}

bool holds_code(py::handle outer, py::handle code) {
  if (!PyCode_Check(outer.ptr())) return false;
  const py::handle constants = reinterpret_cast<PyCodeObject*>(outer.ptr())->co_consts;
  return outer.is(code) || std::any_of(constants.begin(), constants.end(),
                                       [&](py::handle each) { return holds_code(each, code); });
}

}  // namespace

py::object SourceLines::line(py::handle filename, py::handle number) const {
  if (py::object written = written_line(filename, number)) return written;
  const std::string name = text_of(filename);
  if (name.starts_with('<')) return {};  // CPython has no lines for such a name.
  for (const SourceUnit& unit : request_.sources) {
    const std::string_view text = unit.filename == name ? line_of(unit, number) : "";
    if (!text.empty()) return py::str(std::string(text) + '\n');
  }
  return {};
}

// A position is two lines, and a column in each.
py::tuple SourceLines::written_position(py::handle code, const py::tuple& position) const {
  const auto found =
      std::ranges::find_if(code_, [&](py::handle each) { return holds_code(each, code); });
  if (found == code_.end()) return position;
  const SourceUnit& unit = request_.sources[found - code_.begin()];
  const auto column = [&](bool is_end) -> py::object {
    const py::object number = position[is_end ? 1 : 0];
    py::object sent = position[is_end ? 3 : 2];
    const py::object written = written_line(py::str(unit.filename), number);
    if (!written || sent.is_none()) return sent;
    return from_support("written_column")(py::bytes(line_of(unit, number)),
                                          written.attr("encode")(), sent, is_end);
  };
  return py::make_tuple(position[0], position[1], column(false), column(true));
}

void install_source_lines() {
  const py::module_ cache = py::module_::import("linecache");
  const py::cpp_function line(
      [real = py::object(cache.attr("getline"))](py::handle filename, py::handle number,
                                                 py::handle globals) {
        const SourceLines* const job = SourceLines::current_;
        const py::object own = job != nullptr ? job->line(filename, number) : py::object();
        return own ? own : real(filename, number, globals);
      },
      py::arg("filename"), py::arg("lineno"), py::arg("module_globals") = py::none());
  cache.attr("getline") = looking_like(cache.attr("getline"), line);

  const py::module_ traceback = py::module_::import("traceback");
  constexpr const char* kWalk = "_walk_tb_with_full_positions";
  const py::cpp_function walk([real = py::object(traceback.attr(kWalk))](py::handle first) {
    const SourceLines* const job = SourceLines::current_;
    py::list steps;
    for (const py::handle step : real(first)) {
      const auto [frame, position] = step.cast<std::pair<py::object, py::tuple>>();
      const py::object code = frame.attr("f_code");
      if (text_of(code.attr("co_filename")) == "<chunkwise>") continue;
      steps.append(
          py::make_tuple(frame, job != nullptr ? job->written_position(code, position) : position));
    }
    return py::iter(steps);
  });
  traceback.attr(kWalk) = looking_like(traceback.attr(kWalk), walk);
}

}  // namespace chunkwise
