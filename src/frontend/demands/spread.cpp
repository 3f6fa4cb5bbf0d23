#include "frontend/demands/spread.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "cpython/convert.h"
#include "cpython/internals.h"
#include "cpython/objects.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/remote/lazy_entries.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

constexpr uint64_t kFewestItems = 16;
constexpr Py_ssize_t kLongestRange = 1 << 24;
// A pass may read or rewrite all of each collection that it uses, but this many times faster.
constexpr uint64_t kEntriesPerUnitOfWork = 32;

// That of one lookup in it. Zero unless it is held.
uint64_t work_in(const StandIn& stand_in) {
  return stand_in.remote() ? stand_in.remote()->weight_of_entry() : 0;
}

// A quick test that most loops fail.
bool may_be_worth(uint64_t items) {
  const TableRun& run = current_run();
  const uint64_t least = run.spreader->least_work();
  return items >= std::clamp<uint64_t>(least, 1, kFewestItems) &&
         std::ranges::any_of(run.stand_ins, [&](const StandIn* each) {
           return work_in(*each) > 0 && items * work_in(*each) >= least;
         });
}

bool is_many_turns(uint64_t turns) {
  constexpr uint64_t kFewTurns = 3;
  return turns > kFewTurns + current_run().spreader->least_work() / Spreader::kEntriesPerSoloTurn;
}

// One loop or comprehension of the running frame.
class Site {
 public:
  explicit Site(py::handle number)
      : frame_(py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()))) {
    const Node* function = current_run().source.definition_of(frame_.attr("f_code"));
    if (function != nullptr) loop_ = &function->tree->nodes.at(number.cast<size_t>());
  }

  bool is_worth(uint64_t items) const {
    if (loop_ == nullptr || current_run().unspread.contains(loop_) || !may_be_worth(items)) {
      return false;
    }
    uint64_t work = 0;
    uint64_t entries = 0;
    for (const py::object& used : values_named()) {
      if (StandIn* stand_in = StandIn::of(used); stand_in != nullptr && work_in(*stand_in) > 0) {
        const auto* const lazy = dynamic_cast<const LazyEntries*>(stand_in->remote().get());
        if (lazy != nullptr && items * work_in(*stand_in) < lazy->least_work_for_pass()) continue;
        work = std::max(work, items * work_in(*stand_in));
        entries += stand_in->remote()->rough_size();
      } else if (PyDict_Check(used.ptr()) || PySet_Check(used.ptr()) || PyList_Check(used.ptr())) {
        entries += py::len(used);
      }
    }
    const uint64_t least = current_run().spreader->least_work();
    return work > 0 && work >= least && (least == 0 || work * kEntriesPerUnitOfWork >= entries);
  }

  // Whether so many turns would take longer in CPython than reading the held collections does.
  bool is_long_walk(uint64_t turns) const {
    const auto is_large = [&](StandIn* each) {
      return work_in(*each) > 0 &&
             each->remote()->rough_size() / Spreader::kEntriesPerSoloTurn <= turns;
    };
    return loop_ != nullptr && is_many_turns(turns) &&
           std::ranges::any_of(current_run().stand_ins, is_large);
  }

  Nest nest() const { return {{frame_, loop_}}; }

  bool was_given_up() const { return current_run().unspread.contains(loop_); }
  void give_up() const { current_run().unspread.insert(loop_); }

  std::string name() const {
    const Node* items = loop_->child("iter");
    if (items->kind == Syntax::kCall) {
      const Node& callee = items->at("func");
      const Nodes given = items->list("args");
      if (callee.kind == Syntax::kAttribute) {
        items = callee.child("value");
      } else if (!given.empty()) {
        items = given.back();
      }
    }
    return items->kind == Syntax::kName ? items->word("id")
                                        : fmt::format("the items of line {}", loop_->line);
  }

 private:
  // In the loop, and in the local functions that it calls.
  std::vector<py::object> values_named() const {
    Names names;
    walk(*loop_, [&](const Node& node) {
      if (node.kind == Syntax::kName) names.insert(node.word("id"));
      return &node != loop_->child("iter");
    });
    std::vector<py::object> values;
    for (const std::string& name : names) {
      const std::optional<Place> place = Place::in_frame(frame_, name);
      const py::object value = place ? place->get() : py::object();
      if (value) values.push_back(value);
      PyObject* const cells =
          value && PyFunction_Check(value.ptr()) ? PyFunction_GET_CLOSURE(value.ptr()) : nullptr;
      for (Py_ssize_t i = 0; cells != nullptr && i < PyTuple_GET_SIZE(cells); ++i) {
        const py::object captured = Place::in_cell(PyTuple_GET_ITEM(cells, i)).get();
        if (captured) values.push_back(captured);
      }
    }
    return values;
  }

  py::object frame_;
  const Node* loop_ = nullptr;
};

py::object next_of(py::handle iterator) {
  auto item = py::reinterpret_steal<py::object>(PyIter_Next(iterator.ptr()));
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  return item;
}

// The dict, if the items are a view of one.
py::handle container_of(py::handle items) {
  PyObject* const raw = items.ptr();
  if (!PyDictViewSet_Check(raw) && !PyDictValues_Check(raw)) return items;
  return dict_of_view(raw);
}

// The real iterator stays the truth, so it notices what it would have.
class ItemStream : public RecordStream {
 public:
  ItemStream(const Site& site, py::handle items)
      : site_(site), items_(py::reinterpret_borrow<py::object>(items)), real_(py::iter(items)) {}

  py::object next(const Asker& asker) override {
    py::object item = next_of(real_);
    const py::object items = std::exchange(items_, {});
    const std::optional<Site> site = std::exchange(site_, {});
    if (!item || !items || asker.identity() == 0) return item;
    const py::list all = checked(PySequence_List(items.ptr()));
    const auto done = current_run().spreader->run(asker, all, container_of(items), site->name());
    if (!done) {
      site->give_up();
      const bool is_view = !container_of(items).is(items);
      const RestOfLoop rest{py::reinterpret_borrow<py::object>(container_of(items)),
                            !is_view || PyDictKeys_Check(items.ptr()) ? EntryPart::kKeys
                            : PyDictItems_Check(items.ptr())          ? EntryPart::kItems
                                                                      : EntryPart::kValues};
      const Nest nest = asker.nest(current_run().source);
      if (current_run().spreader->run_alone(nest, rest, all.size())) {
        real_ = py::iter(py::tuple());
        return {};
      }
    }
    for (uint64_t i = 0; i < done.value_or(0); ++i) {
      item = next_of(real_);
    }
    return item;
  }

 private:
  std::optional<Site> site_;
  py::object items_;  // Until the first is asked for.
  py::object real_;
};

// It looks at the queue once for each level: when the items that it last saw there have gone.
class QueueStream : public RecordStream {
 public:
  QueueStream(py::handle site, py::handle queue)
      : site_(py::reinterpret_borrow<py::object>(site)),
        queue_(py::reinterpret_borrow<py::object>(queue)),
        pop_(queue.attr("popleft")) {}

  py::object next(const Asker& asker) override {
    if (left_in_level_ == 0) {
      if (may_be_worth(py::len(queue_))) spread(asker);
      left_in_level_ = py::len(queue_);
      if (runs_alone(asker)) return {};
    }
    if (py::len(queue_) == 0) return {};
    --left_in_level_;
    return checked(PyObject_CallNoArgs(pop_.ptr()));
  }

 private:
  bool runs_alone(const Asker& asker) {
    turns_ += left_in_level_;
    if (left_in_level_ == 0 || turns_ < next_look_) return false;
    next_look_ = 2 * turns_;
    const Site site(site_);
    return site.was_given_up() && site.is_long_walk(turns_) &&
           current_run().spreader->run_alone(asker.nest(current_run().source),
                                             {.items = queue_, .drains = true}, turns_);
  }

  void spread(const Asker& asker) const {
    const Site site(site_);
    const auto is_worth = [&](uint64_t items) { return site.is_worth(items); };
    if (is_worth(py::len(queue_)) &&
        !current_run().spreader->drain(asker, queue_, is_worth, site.name())) {
      site.give_up();
    }
  }

  py::object site_;
  py::object queue_;
  py::object pop_;
  size_t left_in_level_ = 0;
  uint64_t turns_ = 0;
  uint64_t next_look_ = 0;
};

bool has_stand_ins() {
  return running() != nullptr && !running()->stand_ins.empty() && !running()->rare_feature;
}

bool is_built_in_collection(PyObject* object) {
  const PyTypeObject* const type = Py_TYPE(object);
  return type == &PyList_Type || type == &PyTuple_Type || PyAnySet_CheckExact(object) ||
         type == &PyRange_Type || type == &PyDictKeys_Type || type == &PyDictValues_Type ||
         type == &PyDictItems_Type ||
         (PyDict_Check(object) && type->tp_iter == PyDict_Type.tp_iter);
}

void announce(PyObject* site, PyObject* items) {
  const auto& living = current_run().stand_ins;
  std::vector<StandIn*> listeners;
  std::ranges::copy_if(living, std::back_inserter(listeners), [](const StandIn* each) {
    return each->remote() && !PyList_Check(each->original().ptr());
  });
  for (StandIn* const each : listeners) {
    // The collector may have freed one meanwhile.
    if (living.contains(each)) each->expect(PyLong_AsSize_t(site), items);
  }
}

PyObject* hook_spread(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  CW_CHECK(count == 2);
  PyObject* const items = arguments[1];
  if (!has_stand_ins() || !is_built_in_collection(items)) return Py_NewRef(items);
  announce(arguments[0], items);
  const Py_ssize_t size = PyDict_Check(items) ? PyDict_GET_SIZE(items) : PyObject_Length(items);
  // A range may be too long to have a length or to be listed, and a short one counts rounds.
  if (size < 0) PyErr_Clear();
  const bool is_many = std::cmp_greater_equal(size, kFewestItems);
  if (PyRange_Check(items) && (!is_many || size > kLongestRange)) return Py_NewRef(items);
  const py::handle container = container_of(items);
  if (is_many && (PyDict_Check(container.ptr()) || PyAnySet_Check(container.ptr()))) {
    LookAhead::note_loop(PyLong_AsSize_t(arguments[0]), container);
  }
  if (!may_be_worth(size)) return Py_NewRef(items);
  return for_python([&] {
    const Site site(arguments[0]);
    return site.is_worth(size) ? iterator_over(std::make_unique<ItemStream>(site, items))
                               : py::reinterpret_borrow<py::object>(items);
  });
}

PyObject* hook_drain(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&] {
    static const py::handle deque = for_ever(library_object("collections.deque"));
    CW_CHECK(count == 2);
    const py::handle queue = arguments[1];
    if (has_stand_ins() && py::type::handle_of(queue).is(deque) && queue.attr("maxlen").is_none()) {
      return iterator_over(std::make_unique<QueueStream>(arguments[0], queue));
    }
    return Models::get().helper("drained")(queue);
  });
}

// Zero unless it is a work list, which a pass may have made.
uint64_t count_waiting(py::handle object) {
  if (is_held_list(object)) return StandIn::of(object)->size().value_or(0);
  PyObject* const items = unless_filled(object).ptr();
  const bool is_queue = PyList_CheckExact(items) || PySet_CheckExact(items) ||
                        std::string_view(Py_TYPE(items)->tp_name) == "collections.deque";
  return is_queue ? PyObject_Length(items) : 0;
}

// It counts the turns of whichever run of a loop asked last, and looks again when they have
// doubled.
PyObject* hook_walk(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  CW_CHECK(count == 2);
  if (!has_stand_ins()) Py_RETURN_TRUE;
  PyObject* const items = arguments[1];
  WalkCount& walk = current_run().walk;
  const uint64_t waiting = count_waiting(items);
  if (walk.site != arguments[0] || walk.items != items || waiting == 0)
    walk = {arguments[0], items};
  if (waiting == 0 || walk.turns++ < walk.next_look) Py_RETURN_TRUE;
  const uint64_t turns = walk.turns + waiting;
  walk.next_look = 2 * walk.turns;
  if (!is_many_turns(turns)) Py_RETURN_TRUE;
  return for_python([&] {
    const Site site(arguments[0]);
    return py::bool_(!site.is_long_walk(turns) ||
                     !current_run().spreader->run_alone(site.nest(), {}, turns));
  });
}

}  // namespace

void add_spread_hooks(const py::dict& builtins) {
  static std::array hooks = {method<hook_spread>("<spread>", METH_FASTCALL),
                             method<hook_drain>("<drain>", METH_FASTCALL),
                             method<hook_walk>("<walk>", METH_FASTCALL)};
  for (PyMethodDef& hook : hooks) {
    builtins[hook.ml_name] = checked(PyCFunction_New(&hook, nullptr));
  }
}

}  // namespace chunkwise
