#include "frontend/assumptions.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "frontend/client.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/scoped.h"

namespace chunkwise {

size_t printed_characters() {
  if (printed_output == nullptr) return 0;
  static PyObject* const tell = PyUnicode_InternFromString("tell");
  auto* const output = const_cast<PyObject*>(printed_output);
  const py::error_scope pending;
  // The job may have closed it, or given it methods of its own.
  const auto position = py::reinterpret_steal<py::object>(
      PyObject_CallMethodOneArg(reinterpret_cast<PyObject*>(Py_TYPE(output)), tell, output));
  PyErr_Clear();
  return position ? position.cast<size_t>() : 0;
}

AssumptionLedger::Entry AssumptionLedger::add(std::string ban, std::function<bool()> check) {
  open_[++added_] = {std::move(ban), std::move(check), false, printed_characters()};
  return {added_};
}

void AssumptionLedger::watch(std::string ban, std::function<bool()> check) {
  open_.at(add(std::move(ban), std::move(check)).number).only_looks = true;
}

void AssumptionLedger::remove(Entry entry) {
  // Freeing its check may free the objects of the job, and so come back here.
  const auto removed = open_.extract(entry.number);
}

size_t AssumptionLedger::sure_characters() {
  const size_t printed = printed_characters();
  size_t sure = printed;
  for (auto& [number, assumption] : open_) {
    if (assumption.only_looks && assumption.sure < printed && assumption.check())
      assumption.sure = printed;
    sure = std::min(sure, assumption.sure);
  }
  return sure;
}

// It stays open meanwhile, as the rounds of a check pass on what is sure.
void AssumptionLedger::check(uint64_t number) {
  const Scoped busy(is_busy, true);
  const Assumption assumption = open_.at(number);
  if (!assumption.check || !assumption.check()) give_up_model(assumption.ban);
}

void AssumptionLedger::check_for_waiting_lines() {
  const auto can_be_checked = [](const auto& each) {
    return each.second.check && !each.second.only_looks;
  };
  if (is_busy || splitter_is_looking || std::ranges::none_of(open_, can_be_checked)) return;
  const size_t printed = printed_characters();
  const auto holds_lines_up = [&](const auto& each) {
    return can_be_checked(each) && each.second.sure < printed;
  };
  for (;;) {
    const auto found = std::find_if(open_.rbegin(), open_.rend(), holds_lines_up);
    const py::object frame = found != open_.rend() ? running_frame() : py::object();
    if (!frame || current_run().source.home_of(frame) == nullptr) return;
    CW_PROBE("frontend.checked_for_waiting_lines");
    const Scoped offered(current_run().offered, py::object());
    const uint64_t number = found->first;
    check(number);
    if (open_.contains(number)) open_.at(number).sure = printed;
  }
}

// The newest comes first, since its check may do an earlier one's work too.
void AssumptionLedger::settle() {
  while (!open_.empty()) {
    const uint64_t newest = open_.rbegin()->first;
    check(newest);
    remove({newest});
  }
}

}  // namespace chunkwise
