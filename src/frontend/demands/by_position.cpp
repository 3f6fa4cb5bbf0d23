#include "frontend/demands/by_position.h"

#include <algorithm>

#include "base/probe.h"
#include "cpython/objects.h"
#include "frontend/demands/lazy_sort.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/positions.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/stand_in.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

// The name under which rearranged copies are banned, like a model.
constexpr const char* kRearranged = "<rearranged lists>";

// Goes through a rearranged copy of some lists. CPython's iterator would see a change to them.
class CopyStream : public RecordStream {
 public:
  CopyStream(HeldEntries::Ptr copy, std::span<PyObject* const> lists, const char* ban) : ban_(ban) {
    for (const py::handle list : lists) {
      if (!is_held_list(list)) continue;
      originals_.emplace_back(py::reinterpret_borrow<py::object>(list),
                              StandIn::of(list)->remote());
    }
    const std::string& name = StandIn::of(originals_.front().first)->name();
    items_ = copy->open({StandIn::make(py::list(), copy, name)});
  }

  py::object next(const Asker& asker) override {
    require_unchanged();
    py::object item = items_->next(asker);
    require_unchanged();
    if (!item) originals_.clear();
    return item;
  }

 private:
  void require_unchanged() const {
    for (const auto& [list, entries] : originals_) {
      const StandIn* now = StandIn::of(list);
      if (now == nullptr || now->is_written() || now->remote() != entries) {
        give_up_model(ban_);
      }
    }
  }

  const char* ban_;
  std::vector<std::pair<py::object, std::shared_ptr<Remote>>> originals_;
  std::unique_ptr<RecordStream> items_;
};

bool is_range_of_words(py::handle object) {
  return PyRange_Check(object.ptr()) &&
         std::ranges::all_of(std::array{"start", "stop"}, [&](auto end) {
           return py::cast<int64_t>(object.attr(end).attr("bit_length")()) < 62;
         });
}

py::object rearranged(bool zips, std::span<PyObject* const> lists) {
  const auto suits = [](py::handle list) { return is_held_list(list) || is_range_of_words(list); };
  const auto first = std::ranges::find_if(lists, is_held_list);
  if (current_run().banned.contains(kRearranged) || (lists.size() > 1) != zips ||
      first == lists.end() || !std::ranges::all_of(lists, suits)) {
    return {};
  }
  std::vector<HeldEntries::Ptr> entries;
  for (const py::handle list : lists) {
    const HeldEntries::Ptr held = entries.emplace_back(HeldEntries::of(list));
    // An item may be changed, which its copy would hide.
    if (held ? holds_mutables(held->value_type()) : !PyRange_Check(list.ptr())) return {};
  }
  const HeldEntries::Ptr held = entries[first - lists.begin()];
  for (size_t i = 0; i < lists.size(); ++i) {
    if (entries[i]) continue;
    const py::object numbers =
        py::handle(lists[i])[py::slice(0, py::ssize_t_cast(*held->size()), 1)];
    if (py::len(numbers) == 0) return {};
    entries[i] = held->list_of_ints(numbers);
  }
  HeldEntries::Ptr copy =
      zips ? entries[0]->zipped(std::span(entries).subspan(1)) : entries[0]->reversed();
  if (!copy) return {};
  CW_PROBE("frontend.held_rearranged");
  return iterator_over(std::make_unique<CopyStream>(std::move(copy), lists, kRearranged));
}

// The library's own zip, which reads the lists that are too large for the driver in order.
py::object zip_in_order(py::handle zip, std::span<PyObject* const> arguments, PyObject* names) {
  const auto must_stay = [](py::handle list) {
    return is_held_list(list) && StandIn::of(list)->must_stay();
  };
  if (std::ranges::none_of(arguments, must_stay) || std::ranges::any_of(arguments, is_table_view) ||
      current_run().banned.contains(kSparedLists)) {
    return {};
  }
  current_run().has_spared_list = true;
  auto [sources, keywords] = unpack_call(arguments, names);
  for (size_t i = 0; i < arguments.size(); ++i) {
    sources[i] =
        must_stay(arguments[i]) ? py::iter(arguments[i]) : real_object(arguments[i], "zip()");
  }
  CW_PROBE("frontend.held_zipped_in_order");
  return zip(*sources, **keywords);
}

// The library's own search, which reads a few ranks.
py::object search(py::handle function, std::span<PyObject* const> arguments, PyObject* names) {
  const size_t keywords = names != nullptr ? PyTuple_GET_SIZE(names) : 0;
  std::vector<PyObject*> all(arguments.data(), arguments.data() + arguments.size() + keywords);
  if (std::any_of(all.begin() + 1, all.end(), is_stand_in)) return {};
  const py::object list = is_held_list(all[0]) ? Models::get().helper("Indexed")(py::handle(all[0]))
                                               : real_object(all[0], "a search");
  all[0] = list.ptr();
  return checked(PyObject_Vectorcall(function.ptr(), all.data(), arguments.size(), names));
}

}  // namespace

std::unique_ptr<RecordStream> stream_of_copy(HeldEntries::Ptr copy, py::handle list,
                                             const char* ban) {
  return std::make_unique<CopyStream>(std::move(copy), std::array{list.ptr()}, ban);
}

py::object call_by_position(py::handle function, std::span<PyObject* const> arguments,
                            PyObject* names, bool is_started) {
  static const py::handle left = for_ever(library_object("bisect.bisect_left"));
  static const py::handle right = for_ever(library_object("bisect.bisect_right"));
  if (std::ranges::none_of(arguments, is_stand_in)) return {};
  if (function.is(left) || function.is(right)) {
    if (arguments.size() == 2 && names == nullptr) {
      if (py::object place = place_by_counting(arguments[0], arguments[1], function.is(right)))
        return place;
    }
    return is_stand_in(arguments[0]) ? search(function, arguments, names) : py::object();
  }
  const bool zips = function.ptr() == reinterpret_cast<PyObject*>(&PyZip_Type);
  const bool reverses = function.ptr() == reinterpret_cast<PyObject*>(&PyReversed_Type);
  if ((zips || reverses) && is_started && names == nullptr) {
    if (py::object items = rearranged(zips, arguments)) return items;
  }
  return zips ? zip_in_order(function, arguments, names) : py::object();
}

}  // namespace chunkwise
