#include "driver/guard/new_characters.h"

#include <algorithm>
#include <array>
#include <bit>
#include <string_view>
#include <utility>

#include "base/error.h"
#include "cpython/convert.h"
#include "driver/guard/guards.h"
#include "frontend/client.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

// Which characters may change a function's answer.
struct Watch {
  const char* owner;
  const char* name;
  bool emoji = false;
  std::u32string_view older;  // Those that the cluster knows, but whose properties have changed.
};

constexpr std::u32string_view kRecased = U"\u019b\u0264\u10fc\ua7f2\ua7f3\ua7f4\uab69";
constexpr std::u32string_view kPaired = kRecased.substr(0, 2);  // They have gained capitals.
constexpr std::u32string_view kNumerals =
    U"\u4e24\u4eac\u4fe9\u5006\u62d0\u6d1e\u7695\u79ed\u920e\u94a9";
constexpr const char* kStr = "builtins.str";
constexpr const char* kPattern = "re.Pattern";
constexpr const char* kData = "unicodedata";

constexpr auto kWatches = std::to_array<Watch>({
    {kStr, "lower", false, kRecased},
    {kStr, "upper", false, kRecased},
    {kStr, "title", false, kRecased},
    {kStr, "capitalize", false, kRecased},
    {kStr, "swapcase", false, kRecased},
    {kStr, "casefold", false, kRecased},
    {kStr, "islower", false, kRecased},
    {kStr, "isupper", false, kRecased},
    {kStr, "istitle", false, kRecased},
    {kStr, "isalpha"},
    {kStr, "isalnum"},
    {kStr, "isdecimal"},
    {kStr, "isdigit"},
    {kStr, "isnumeric", false, kNumerals},
    {kStr, "isidentifier", false, U"\u200c\u200d\u30fb\uff65"},
    {kStr, "isprintable", true},
    {kPattern, "match", false, kPaired},
    {kPattern, "fullmatch", false, kPaired},
    {kPattern, "search", false, kPaired},
    {kPattern, "findall", false, kPaired},
    {kPattern, "finditer", false, kPaired},
    {kPattern, "split", false, kPaired},
    {kPattern, "sub", false, kPaired},
    {kPattern, "subn", false, kPaired},
    {kData, "normalize"},
    {kData, "is_normalized"},
    {kData, "combining"},
    {kData, "decomposition"},
    {kData, "decimal"},
    {kData, "digit"},
    {kData, "numeric", false, kNumerals},
    {kData, "category", true},
    {kData, "name", true},
    {kData, "bidirectional", true},
    {kData, "east_asian_width", true},
});
constexpr Watch kRepr = {kStr, "repr", true};

bool is_unassigned(Py_UCS4 character) {
  // Assigned, but not printable: formats, separators, surrogates and private use.
  constexpr auto kInvisible = std::to_array<std::pair<Py_UCS4, Py_UCS4>>({{0, 0xff},
                                                                          {0x600, 0x61c},
                                                                          {0x6dd, 0x6dd},
                                                                          {0x70f, 0x70f},
                                                                          {0x890, 0x891},
                                                                          {0x8e2, 0x8e2},
                                                                          {0x1680, 0x1680},
                                                                          {0x180e, 0x180e},
                                                                          {0x2000, 0x206f},
                                                                          {0x3000, 0x3000},
                                                                          {0xd800, 0xf8ff},
                                                                          {0xfeff, 0xfeff},
                                                                          {0xfff9, 0xffff},
                                                                          {0x110bd, 0x110bd},
                                                                          {0x110cd, 0x110cd},
                                                                          {0x13430, 0x13438},
                                                                          {0x1bca0, 0x1bca3},
                                                                          {0x1d173, 0x1d17a},
                                                                          {0xe0000, 0x10ffff}});
  return Py_UNICODE_ISPRINTABLE(character) == 0 &&
         std::ranges::none_of(kInvisible, [&](const auto& range) {
           return range.first <= character && character <= range.second;
         });
}

// False with Python's error set.
bool allows(const Watch& watch, PyObject* text) {
  if (text == nullptr || !PyUnicode_Check(text) || PyUnicode_KIND(text) == PyUnicode_1BYTE_KIND ||
      on_new_character == OnNewCharacter::kGoOn) {
    return true;
  }
  for (Py_ssize_t i = 0; i < PyUnicode_GET_LENGTH(text); ++i) {
    const Py_UCS4 character = PyUnicode_READ_CHAR(text, i);
    if (!watch.emoji && character >= 0x1f000 && character < 0x1fb00) continue;
    if (!is_unassigned(character) && watch.older.find(character) == std::u32string_view::npos) {
      continue;
    }
    if (on_new_character == OnNewCharacter::kRaise) {
      PyErr_SetNone(PyExc_BaseException);  // No handler in a piece takes it.
      return false;
    }
    return static_cast<bool>(py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
      refuse_for_job(fmt::format(
          "use {} on U+{:04X}, as your Python has a newer Unicode than the cluster's; run it from "
          "Python 3.{}",
          watch.name, character, PY_MINOR_VERSION));
      return py::none();
    })));
  }
  return true;
}

bool allows(const Watch& watch, PyObject* const* arguments, Py_ssize_t count, PyObject* keywords) {
  count += keywords != nullptr ? PyTuple_GET_SIZE(keywords) : 0;
  return std::all_of(arguments, arguments + count,
                     [&](PyObject* each) { return allows(watch, each); });
}

// The function stays the same object, and keeps CPython's quick ways to call it.
template <size_t kIndex>
void wire() {
  static constexpr const Watch& kWatch = kWatches[kIndex];
  const py::object function = library_object(kWatch.owner).attr(kWatch.name);
  PyMethodDef* const method =
      PyCFunction_Check(function.ptr())
          ? reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml
          : reinterpret_cast<PyMethodDescrObject*>(function.ptr())->d_method;
  static const PyCFunction real = method->ml_meth;
  if (method->ml_flags == METH_NOARGS || method->ml_flags == METH_O) {
    method->ml_meth = [](PyObject* self, PyObject* argument) {
      return allows(kWatch, self) && allows(kWatch, argument) ? real(self, argument) : nullptr;
    };
  } else if (method->ml_flags == METH_FASTCALL) {
    const _PyCFunctionFast call = [](PyObject* self, PyObject* const* all, Py_ssize_t count) {
      if (!allows(kWatch, all, count, nullptr)) return static_cast<PyObject*>(nullptr);
      return std::bit_cast<_PyCFunctionFast>(real)(self, all, count);
    };
    method->ml_meth = std::bit_cast<PyCFunction>(call);
  } else if (method->ml_flags == (METH_FASTCALL | METH_KEYWORDS)) {
    const _PyCFunctionFastWithKeywords call = [](PyObject* self, PyObject* const* all,
                                                 Py_ssize_t count, PyObject* keywords) {
      if (!allows(kWatch, all, count, keywords)) return static_cast<PyObject*>(nullptr);
      return std::bit_cast<_PyCFunctionFastWithKeywords>(real)(self, all, count, keywords);
    };
    method->ml_meth = std::bit_cast<PyCFunction>(call);
  } else {
    CW_CHECK(method->ml_flags == (METH_METHOD | METH_FASTCALL | METH_KEYWORDS));
    const PyCMethod call = [](PyObject* self, PyTypeObject* type, PyObject* const* all,
                              size_t count, PyObject* keywords) {
      if (!allows(kWatch, all, PyVectorcall_NARGS(count), keywords)) {
        return static_cast<PyObject*>(nullptr);
      }
      return std::bit_cast<PyCMethod>(real)(self, type, all, count, keywords);
    };
    method->ml_meth = std::bit_cast<PyCFunction>(call);
  }
}

}  // namespace

void watch_for_new_characters() {
  []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    (wire<kIndexes>(), ...);
  }(std::make_index_sequence<kWatches.size()>());
  static const reprfunc real = PyUnicode_Type.tp_repr;
  PyUnicode_Type.tp_repr = [](PyObject* text) {
    return allows(kRepr, text) ? real(text) : nullptr;
  };
}

}  // namespace chunkwise
