#include "driver/result/result_entries.h"

#include "base/size_cap.h"
#include "collections/held/held_remote.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

constexpr SizeCap kEntriesAtOnce{16'384};
constexpr uint64_t kPageRows = 65'536;

HeldRows rows_of_set(HeldRemote& set, SetOrder order) {
  if (order == SetOrder::kAny) return set.in_any_order();
  return order == SetOrder::kOwn && set.can_list_in_order() ? set.in_order() : set.as_they_came();
}

void read_held(HeldRemote& remote, py::handle like, SetOrder order,
               const ResultEntries::Take& take) {
  const bool is_dict = PyDict_Check(like.ptr());
  const bool is_set = PyAnySet_Check(like.ptr());
  const auto rows = is_set ? rows_of_set(remote, order) : remote.as_they_came();
  EntryReader reader(rows.held, rows.keys, kPageRows);
  for (bool more = reader.advance(); more;) {
    const py::dict entries;
    py::list items;
    for (size_t count = 0; more && count < kEntriesAtOnce; ++count, more = reader.advance()) {
      const Entry entry = reader.entry();
      if (is_dict) {
        entries[entry.key] = entry.value;
      } else {
        items.append(entry.key ? entry.key : entry.value);
      }
    }
    take(is_dict ? py::handle(entries) : py::handle(items));
  }
}

}  // namespace

std::optional<ResultEntries> ResultEntries::of(py::handle value, SetOrder order) {
  const bool is_whole = StandIn::of(value) != nullptr;  // And no view of one.
  if (const HeldRemote::Ptr remote = is_whole ? HeldRemote::of(value) : nullptr) {
    remote->kin().require_no_repeats();
    const auto like = py::reinterpret_borrow<py::object>(StandIn::of(value)->original());
    return ResultEntries{like, remote, *remote->size(),
                         [=](const Take& take) { read_held(*remote, like, order, take); }};
  }
  PyObject* const raw = value.ptr();
  if (!PyDict_Check(raw) && !PyList_Check(raw) && !PyTuple_Check(raw) && !PyAnySet_Check(raw)) {
    return std::nullopt;
  }
  const auto whole = py::reinterpret_borrow<py::object>(value);
  return ResultEntries{whole, nullptr, py::len(whole), [whole](const Take& take) { take(whole); }};
}

}  // namespace chunkwise
