#include "cpython/arrivals.h"

#include <algorithm>
#include <vector>

namespace chunkwise {

void Arrivals::note(py::handle set, py::handle member) {
  Noted& noted = sets_[set.ptr()];
  if (!noted.set) noted.set = py::reinterpret_borrow<py::object>(set);
  const py::int_ rank(noted.ranks.size());
  if (PyDict_SetDefault(noted.ranks.ptr(), member.ptr(), rank.ptr()) == nullptr) {
    throw py::error_already_set();
  }
}

py::list Arrivals::members_of(py::handle set) const {
  const auto noted = sets_.find(set.ptr());
  std::vector<std::pair<int64_t, py::handle>> ranked;
  for (const py::handle member : set) {
    PyObject* const rank =
        noted == sets_.end() ? nullptr : PyDict_GetItem(noted->second.ranks.ptr(), member.ptr());
    ranked.emplace_back(rank == nullptr ? INT64_MIN + std::ssize(ranked) : PyLong_AsLong(rank),
                        member);
  }
  std::ranges::sort(ranked, {}, [](const auto& entry) { return entry.first; });
  py::list members;
  for (const auto& [rank, member] : ranked) {
    members.append(member);
  }
  return members;
}

}  // namespace chunkwise
