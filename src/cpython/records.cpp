#include "cpython/records.h"

#include <absl/container/inlined_vector.h>
#include <structmember.h>

#include <algorithm>
#include <array>
#include <bit>
#include <list>
#include <ranges>
#include <unordered_map>

#include "base/error.h"
#include "cpython/convert.h"
#include "cpython/nans.h"
#include "cpython/objects.h"
#include "cpython/record_dicts.h"
#include "cpython/record_slots.h"
#include "cpython/scalars.h"

namespace chunkwise {
namespace {

class ValueOrigin;

// A job that reads a column of one record most often goes on to those that were made after it. So
// each fetch takes this many times more of them than the last.
constexpr size_t kFirstFetch = 64;
constexpr size_t kGrowthOfFetch = 16;
constexpr size_t kLargestFetch = 1 << 16;

}  // namespace

// CPython's type points into this, so it is kept for as long as the process.
struct RecordClass::State {
  struct LazyColumn {
    const State* state;
    ColumnIndex index;
  };

  Schema schema;
  std::vector<ColumnIndex> eager;
  Fetch fetch;
  bool in_driver = fetch != nullptr;
  bool is_second = false;
  std::vector<std::string> normalised;  // By column.
  std::vector<PyMemberDef> members;
  std::vector<LazyColumn> lazy;
  std::vector<PyGetSetDef> getters;
  py::object type;
  // Dicts and sets tell NaNs apart by identity, so in a driver a record's NaN is always one object.
  py::dict nans;
  mutable std::list<ValueOrigin*> living;  // In the order that they were made, if there is a fetch.
  mutable size_t next_fetch = kFirstFetch;
};

namespace {

using State = RecordClass::State;

struct RecordObject {
  PyObject base;
  const State* state;
  std::shared_ptr<RecordOrigin> origin;
  size_t row;

  PyObject** slots() { return reinterpret_cast<PyObject**>(this + 1); }
};

RecordObject& as_record(PyObject* object) {
  return *reinterpret_cast<RecordObject*>(object);
}

std::shared_ptr<const RecordClass::Fetched> fetch_columns(const State& state,
                                                          std::span<const Value* const> records,
                                                          std::span<const ColumnIndex> columns) {
  if (!state.fetch) throw NotPlainData("a column that the pass did not read");
  std::vector<std::pair<Key, uint32_t>> places;
  for (const Value* record : records) {
    places.emplace_back(key_of_record(state.schema, *record), places.size());
  }
  if (!std::ranges::is_sorted(places)) std::ranges::sort(places);
  const auto fetched = std::make_shared<RecordClass::Fetched>();
  fetched->rows.resize(records.size());
  std::vector<Key> keys;
  for (auto& [key, place] : places) {
    if (keys.empty() || keys.back() != key) keys.push_back(std::move(key));
    fetched->rows[place] = keys.size() - 1;
  }
  fetched->batch = state.fetch(keys, columns);
  CW_CHECK(fetched->batch.size == keys.size());
  fetched->view = fetched->batch.view(state.schema);
  return fetched;
}

class ValueOrigin : public RecordOrigin {
 public:
  ValueOrigin(const State& state, Value record) : state_(state), record_(std::move(record)) {
    if (state.fetch) place_ = state.living.insert(state.living.end(), this);
  }
  ValueOrigin(const ValueOrigin&) = delete;
  ~ValueOrigin() override {
    if (state_.fetch) state_.living.erase(place_);
  }

  py::object field(size_t /*row*/, ColumnIndex column) override {
    if (py::object known = scalar_to_python(record_.items()[column])) return known;
    if (lacks(column)) fetch({&column, 1});
    const Part& part = *part_with(column);
    const ColumnType type = state_.schema.columns[column].type;
    return scalar_to_python(
        Value::of_field(type, part.fetched->view.columns[column].field(type, part.row)));
  }

  void complete() override {
    std::vector<ColumnIndex> columns = state_.schema.all_columns();
    std::erase_if(columns, [&](ColumnIndex column) { return !lacks(column); });
    if (!columns.empty()) fetch(columns);
  }

  const Value* value() const override { return &record_; }

 private:
  struct Part {
    std::shared_ptr<const RecordClass::Fetched> fetched;
    uint32_t row = 0;
  };

  const Part* part_with(ColumnIndex column) const {
    const auto found = std::ranges::find_if(parts_, [&](const Part& part) {
      return std::ranges::count(part.fetched->batch.columns, column, &ColumnData::index) > 0;
    });
    return found != parts_.end() ? &*found : nullptr;
  }

  bool lacks(ColumnIndex column) const {
    return !record_.items()[column].bound() && part_with(column) == nullptr;
  }

  // For this record and its neighbours on both sides.
  void fetch(std::span<const ColumnIndex> columns) {
    if (!state_.fetch) throw NotPlainData("a column that the pass did not read");
    const size_t wanted = std::min(state_.next_fetch, state_.living.size());
    state_.next_fetch = std::min(state_.next_fetch * kGrowthOfFetch, kLargestFetch);
    auto [begin, end] = std::pair(place_, place_);
    for (size_t count = 0; count < wanted; ++count) {
      end != state_.living.end() ? ++end : --begin;
    }
    // The fetch may run a collection, which could free any of them.
    std::vector<std::shared_ptr<RecordOrigin>> origins;
    std::vector<const Value*> records;
    for (ValueOrigin* origin : std::ranges::subrange(begin, end)) {
      if (!origin->lacks(columns.front())) continue;
      origins.push_back(origin->shared_from_this());
      records.push_back(&origin->record_);
    }
    const auto fetched = fetch_columns(state_, records, columns);
    for (size_t i = 0; i < origins.size(); ++i) {
      static_cast<ValueOrigin&>(*origins[i]).parts_.push_back({fetched, fetched->rows[i]});
    }
  }

  const State& state_;
  Value record_;
  std::vector<Part> parts_;
  std::list<ValueOrigin*>::iterator place_;
};

py::object field_of(RecordObject& record, ColumnIndex column) {
  const auto& eager = record.state->eager;
  if (const auto slot = std::ranges::find(eager, column); slot != eager.end()) {
    if (PyObject* field = record.slots()[slot - eager.begin()]) {
      return py::reinterpret_borrow<py::object>(field);
    }
  }
  if (!record.origin) throw NotPlainData("a column that the pass did not read");
  return record.origin->field(record.row, column);
}

py::tuple key_of(PyObject* object) {
  RecordObject& record = as_record(object);
  py::list key;
  for (const ColumnIndex column : record.state->schema.key) {
    key.append(field_of(record, column));
  }
  return key;
}

py::object same_nan(PyObject* object, ColumnIndex column, py::object field) {
  const State& state = *as_record(object).state;
  if (!is_nan(field) || !state.in_driver) return field;
  return state.nans.attr("setdefault")(py::make_tuple(key_of(object), column), field);
}

py::object settled(py::object object) {
  RecordObject& record = as_record(object.ptr());
  for (size_t i = 0; i < record.state->eager.size(); ++i) {
    PyObject*& slot = record.slots()[i];
    if (!is_nan(slot)) continue;
    const auto field = py::reinterpret_borrow<py::object>(slot);
    Py_SETREF(slot, same_nan(object.ptr(), record.state->eager[i], field).release().ptr());
  }
  return object;
}

py::dict fields_of(PyObject* object) {
  RecordObject& record = as_record(object);
  if (record.origin) record.origin->complete();
  py::dict fields;
  for (ColumnIndex i = 0; i < record.state->schema.columns.size(); ++i) {
    fields[py::str(record.state->schema.columns[i].name)] =
        same_nan(object, i, field_of(record, i));
  }
  return fields;
}

void deallocate(PyObject* object) {
  RecordObject& record = as_record(object);
  for (size_t i = 0; i < record.state->eager.size(); ++i) {
    Py_XDECREF(record.slots()[i]);
  }
  std::destroy_at(&record.origin);
  PyTypeObject* type = Py_TYPE(object);
  PyObject_Free(object);
  Py_DECREF(type);
}

PyObject* get_lazy(PyObject* object, void* column) {
  const ColumnIndex index = static_cast<State::LazyColumn*>(column)->index;
  return guarded([&] { return same_nan(object, index, field_of(as_record(object), index)); });
}

// In a piece these leave the record to the driver, as the analysis does not follow them.
void require_driver(PyObject* object) {
  if (!as_record(object).state->in_driver) throw NotPlainData("a record that is used as a mapping");
}

PyObject* get_normalised(PyObject* object, void* column) {
  const ColumnIndex index = static_cast<State::LazyColumn*>(column)->index;
  return guarded([&] {
    require_driver(object);
    return same_nan(object, index, field_of(as_record(object), index));
  });
}

bool is_record(PyObject* object) {
  return Py_TYPE(object)->tp_dealloc == deallocate;
}

bool has_column(PyObject* object, py::handle name) {
  if (!as_record(object).state->is_second) require_driver(object);
  py::hash(name);  // Raises as a dict would.
  return std::ranges::any_of(as_record(object).state->schema.columns, [&](const Column& column) {
    return py::str(column.name).equal(name);
  });
}

// Anything but a record is left as it is.
py::object as_dict(PyObject* object) {
  if (!is_record(object)) return py::reinterpret_borrow<py::object>(object);
  require_driver(object);
  return fields_of(object);
}

// An operator asks a subclass of its left operand's class first, so a plain dict will not do.
py::object as_operand(PyObject* object) {
  if (!is_record(object)) return py::reinterpret_borrow<py::object>(object);
  return make_record_dict(as_dict(object), as_record(object).state->schema);
}

PyObject* subscript_record(PyObject* object, PyObject* name) {
  return guarded([&]() -> py::object {
    if (has_column(object, name)) return py::getattr(object, name);
    PyErr_SetObject(PyExc_KeyError, py::make_tuple(py::handle(name)).ptr());
    throw py::error_already_set();
  });
}

bool (*watch_of_dicts)(py::handle) = nullptr;

PyObject* get_method(PyObject* object, void* name) {
  constexpr uint64_t kLookupsPerWatch = 1 << 14;
  static uint64_t lookups = 0;
  if (++lookups % kLookupsPerWatch == 0 && watch_of_dicts != nullptr &&
      as_record(object).state->in_driver && !watch_of_dicts(object)) {
    return nullptr;
  }
  return guarded([&] { return py::getattr(as_dict(object), static_cast<const char*>(name)); });
}

PyObject* refuse_change(PyObject* object, void* /*unused*/) {
  return guarded([&]() -> py::object {
    require_driver(object);
    refuse_record_change();
  });
}

int assign_column(PyObject* object, PyObject* /*name*/, PyObject* /*value*/) {
  refuse_change(object, nullptr);
  return -1;
}

// isinstance asks for this when the type will not do.
PyObject* get_class(PyObject* /*object*/, void* /*unused*/) {
  return Py_NewRef(&PyDict_Type);
}

int contains_column(PyObject* object, PyObject* name) {
  const auto found = py::reinterpret_steal<py::object>(
      guarded([&] { return py::bool_(has_column(object, name)); }));
  return found ? static_cast<int>(found.ptr() == Py_True) : -1;
}

Py_ssize_t count_columns(PyObject* object) {
  return std::ssize(as_record(object).state->schema.columns);
}

PyObject* iterate_columns(PyObject* object) {
  return guarded([&] { return py::iter(as_dict(object)); });
}

PyObject* merge_records(PyObject* left, PyObject* right) {
  return guarded([&] { return as_operand(left) | as_operand(right); });
}

PyObject* merge_into_record(PyObject* object, PyObject* /*more*/) {
  return refuse_change(object, nullptr);
}

PyObject* reverse_columns(PyObject* object, PyObject* /*unused*/) {
  return guarded([&] { return as_dict(object).attr("__reversed__")(); });
}

// Code that has found a record to be a dict makes another with `type(record)(...)`.
PyObject* make_dict(PyTypeObject* /*type*/, PyObject* arguments, PyObject* keywords) {
  return PyObject_Call(record_dict_type().ptr(), arguments, keywords);
}

PyObject* make_from_keys(PyObject* /*type*/, PyObject* arguments) {
  return guarded([&] { return record_dict_type().attr("fromkeys")(*py::handle(arguments)); });
}

bool have_same_fields(PyObject* left, PyObject* right) {
  const State& ours = *as_record(left).state;
  const State& theirs = *as_record(right).state;
  if (&ours == &theirs) return key_of(left).equal(key_of(right));
  if (!std::ranges::is_permutation(ours.schema.columns, theirs.schema.columns, {}, &Column::name,
                                   &Column::name)) {
    return false;
  }
  if (!ours.is_second || !theirs.is_second) require_driver(left);
  return fields_of(left).equal(fields_of(right));
}

PyObject* compare_records(PyObject* left, PyObject* right, int op) {
  if (op != Py_EQ && op != Py_NE) Py_RETURN_NOTIMPLEMENTED;
  if (PyDict_Check(right)) {
    return guarded(
        [&] { return checked(PyObject_RichCompare(as_operand(left).ptr(), right, op)); });
  }
  if (!is_record(right)) Py_RETURN_NOTIMPLEMENTED;
  return guarded([&] { return py::bool_(have_same_fields(left, right) == (op == Py_EQ)); });
}

Py_hash_t hash_record(PyObject* object) {
  const auto key = py::reinterpret_steal<py::object>(guarded([&] { return key_of(object); }));
  return key ? PyObject_Hash(key.ptr()) : -1;
}

PyObject* describe_record(PyObject* object) {
  return guarded([&] { return py::repr(fields_of(object)); });
}

PyObject* reduce_record(PyObject* object, PyObject* /*unused*/) {
  return guarded([&] {
    return make_record_dict(as_dict(object), as_record(object).state->schema).attr("__reduce__")();
  });
}

PyObject* copy_record(PyObject* object, PyObject* /*memo*/) {
  was_copied = true;
  if (!copies_are_real) return Py_NewRef(object);
  return guarded(
      [&] { return make_record_dict(as_dict(object), as_record(object).state->schema); });
}

py::object make_type(State& state) {
  static PyMethodDef methods[] = {{"fromkeys", make_from_keys, METH_VARARGS | METH_CLASS},
                                  {"__reduce__", reduce_record, METH_NOARGS},
                                  {"__reversed__", reverse_columns, METH_NOARGS},
                                  {"__copy__", copy_record, METH_NOARGS},
                                  {"__deepcopy__", copy_record, METH_O},
                                  {}};
  const auto& columns = state.schema.columns;
  state.lazy.reserve(2 * columns.size());
  state.normalised.reserve(columns.size());
  for (ColumnIndex i = 0; i < columns.size(); ++i) {
    const char* name = columns[i].name.c_str();
    if (const auto slot = std::ranges::find(state.eager, i); slot != state.eager.end()) {
      const auto offset = sizeof(RecordObject) + (slot - state.eager.begin()) * sizeof(PyObject*);
      state.members.push_back({name, T_OBJECT_EX, static_cast<Py_ssize_t>(offset), READONLY});
    } else {
      state.getters.push_back(
          {name, get_lazy, nullptr, nullptr, &state.lazy.emplace_back(&state, i)});
    }
  }
  for (ColumnIndex i = 0; i < columns.size(); ++i) {
    const std::string& name = state.normalised.emplace_back(attribute_name(columns[i]));
    if (state.schema.find(name)) continue;
    state.getters.push_back(
        {name.c_str(), get_normalised, nullptr, nullptr, &state.lazy.emplace_back(&state, i)});
  }
  for (const char* name : kReadingMethods) {
    if (state.schema.find(name)) continue;
    state.getters.push_back({name, get_method, nullptr, nullptr, const_cast<char*>(name)});
  }
  for (const char* name : kChangingMethods) {
    if (!state.schema.find(name)) state.getters.push_back({name, refuse_change});
  }
  state.getters.push_back({"__class__", get_class});
  state.members.emplace_back();
  state.getters.emplace_back();
  PyType_Slot slots[] = {{Py_tp_dealloc, reinterpret_cast<void*>(deallocate)},
                         {Py_tp_richcompare, reinterpret_cast<void*>(compare_records)},
                         {Py_tp_hash, reinterpret_cast<void*>(hash_record)},
                         {Py_tp_repr, reinterpret_cast<void*>(describe_record)},
                         {Py_mp_subscript, reinterpret_cast<void*>(subscript_record)},
                         {Py_mp_ass_subscript, reinterpret_cast<void*>(assign_column)},
                         {Py_mp_length, reinterpret_cast<void*>(count_columns)},
                         {Py_sq_contains, reinterpret_cast<void*>(contains_column)},
                         {Py_tp_iter, reinterpret_cast<void*>(iterate_columns)},
                         {Py_nb_or, reinterpret_cast<void*>(merge_records)},
                         {Py_nb_inplace_or, reinterpret_cast<void*>(merge_into_record)},
                         {Py_tp_new, reinterpret_cast<void*>(make_dict)},
                         {Py_tp_methods, state.schema.find("fromkeys") ? methods + 1 : methods},
                         {Py_tp_members, state.members.data()},
                         {Py_tp_getset, state.getters.data()},
                         {}};
  PyType_Spec spec{
      .name = kRecordClassName.data(),
      .basicsize = static_cast<int>(sizeof(RecordObject) + state.eager.size() * sizeof(PyObject*)),
      .flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_MAPPING | Py_TPFLAGS_IMMUTABLETYPE,
      .slots = slots};
  return checked(PyType_FromSpec(&spec));
}

py::object allocate(const State& state, std::shared_ptr<RecordOrigin> origin, size_t row) {
  py::object object =
      checked(PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(state.type.ptr()), 0));
  RecordObject& record = as_record(object.ptr());
  record.state = &state;
  std::construct_at(&record.origin, std::move(origin));
  record.row = row;
  return object;
}

// By their types.
std::unordered_map<PyObject*, std::shared_ptr<State>>& states() {
  static auto& all = *new std::unordered_map<PyObject*, std::shared_ptr<State>>;
  return all;
}

std::shared_ptr<State> with_type(std::shared_ptr<State> state) {
  state->type = make_type(*state);
  return states()[state->type.ptr()] = state;
}

PyObject* call_record_maker(PyObject* type, PyObject* const* fields, Py_ssize_t count) {
  return guarded([&] {
    return make_second_record(type, absl::InlinedVector<py::handle, 16>(fields, fields + count));
  });
}

PyMethodDef maker_definition{"Record", std::bit_cast<PyCFunction>(&call_record_maker),
                             METH_FASTCALL};

}  // namespace

py::object make_second_record_class(const Schema& schema, bool in_driver) {
  return with_type(std::make_shared<State>(schema, schema.all_columns(), nullptr, in_driver, true))
      ->type;
}

const Schema* second_table_of(py::handle type) {
  const auto found = states().find(type.ptr());
  return found != states().end() && found->second->is_second ? &found->second->schema : nullptr;
}

py::object make_second_record(py::handle type, std::span<const py::handle> fields) {
  const State& state = *states().at(type.ptr());
  if (fields.size() != state.eager.size()) throw NotPlainData("a record of another table");
  py::object object = allocate(state, nullptr, 0);
  std::ranges::transform(fields, as_record(object.ptr()).slots(),
                         [](py::handle field) { return field.inc_ref().ptr(); });
  return settled(std::move(object));
}

py::object record_maker(py::handle type) {
  return checked(PyCFunction_New(&maker_definition, type.ptr()));
}

py::object class_of_record_maker(py::handle function) {
  const auto* const raw = reinterpret_cast<PyCFunctionObject*>(function.ptr());
  if (!PyCFunction_Check(function.ptr()) || raw->m_ml != &maker_definition) return {};
  return py::reinterpret_borrow<py::object>(raw->m_self);
}

bool is_record_method(std::string_view name) {
  return std::ranges::count(kReadingMethods, name) + std::ranges::count(kChangingMethods, name) > 0;
}

bool is_table_record(py::handle object) {
  return is_record(object.ptr());
}

py::dict fields_of_record(py::handle record) {
  return py::reinterpret_borrow<py::dict>(
      checked(guarded([&] { return fields_of(record.ptr()); })));
}

void make_real_copies_of_records(bool are_real) {
  copies_are_real = are_real;
  was_copied = false;
}

void watch_records_used_as_dicts(bool (*watch)(py::handle record)) {
  watch_of_dicts = watch;
}

bool has_copied_record() {
  return was_copied;
}

RecordClass::RecordClass(Schema schema, std::vector<ColumnIndex> eager, Fetch fetch)
    : state_(with_type(
          std::make_shared<State>(std::move(schema), std::move(eager), std::move(fetch)))) {}

const Schema& RecordClass::schema() const {
  return state_->schema;
}

const std::vector<ColumnIndex>& RecordClass::eager() const {
  return state_->eager;
}

py::handle RecordClass::type() const {
  return state_->type;
}

py::object RecordClass::make(const ColumnBatch& batch, size_t row,
                             const std::shared_ptr<RecordOrigin>& origin) const {
  py::object object = allocate(*state_, origin, row);
  PyObject** slot = as_record(object.ptr()).slots();
  for (const ColumnIndex column : state_->eager) {
    const ColumnType type = state_->schema.columns[column].type;
    *slot++ = field_to_python(type, batch.columns[column], row).release().ptr();
  }
  return settled(std::move(object));
}

py::object RecordClass::make(const Value& record) const {
  if (record.items().size() != state_->schema.columns.size()) {
    throw NotPlainData("a record of another table");
  }
  const auto origin = std::make_shared<ValueOrigin>(*state_, record);
  py::object object = allocate(*state_, origin, 0);
  PyObject** slot = as_record(object.ptr()).slots();
  for (const ColumnIndex column : state_->eager) {
    *slot++ = origin->field(0, column).release().ptr();
  }
  return settled(std::move(object));
}

std::shared_ptr<const RecordClass::Fetched> RecordClass::fetch(
    std::span<const Value* const> records, std::span<const ColumnIndex> columns) const {
  return fetch_columns(*state_, records, columns);
}

Value RecordClass::to_value(py::handle object) const {
  RecordObject& record = as_record(object.ptr());
  std::vector<Value> items(state_->schema.columns.size());
  if (record.origin && record.origin->value() != nullptr) {
    // It may come from a pass that read fewer columns.
    const Value& known = *record.origin->value();
    const auto is_known = [&](ColumnIndex column) { return known.items()[column].bound(); };
    if (std::ranges::all_of(state_->eager, is_known)) return known;
    items.assign(known.items().begin(), known.items().end());
  }
  for (const auto* columns : {&state_->eager, &state_->schema.key}) {
    for (const ColumnIndex column : *columns) {
      if (!items[column].bound()) items[column] = scalar_to_value(field_of(record, column));
    }
  }
  return Value::of_items(Kind::kRecord, std::move(items));
}

}  // namespace chunkwise
