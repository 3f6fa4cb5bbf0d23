// Records as Python objects. They act as read-only dicts whose columns are also attributes, and are
// hash by their keys. A second table's are of the same kind.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/key.h"
#include "base/record_batch.h"
#include "program/value.h"

namespace chunkwise {

namespace py = pybind11;

inline constexpr std::string_view kRecordClassName = "chunkwise.Record";
inline constexpr const char* kRecordChangeEvent = "chunkwise.record_change";  // For the guards.

// Whether a dict has a public method of that name. So has a record, unless it is a column's.
bool is_record_method(std::string_view name);

bool is_table_record(py::handle object);
py::dict fields_of_record(py::handle record);

// A record cannot change, so it serves as its own copy until a job changes one of those.
void make_real_copies_of_records(bool are_real);
bool has_copied_record();  // Since then, in this process.

// Python normalises the names in source text, so `t.Nº` asks for `No`.
std::string attribute_name(const Column& column);
std::optional<ColumnIndex> column_of_attribute(const Schema& schema, const std::string& name);

py::object field_to_python(ColumnType type, const ColumnView& column, size_t row);

Key key_of_record(const Schema& schema, const Value& record);

// A program knows one table, whose records are its kRecord values. A second table's have all their
// columns, and are kObject values of a class like this one, so that any loop can use them.
py::object make_second_record_class(const Schema& schema, bool in_driver);
const Schema* second_table_of(py::handle type);  // Null for any other object.
py::object make_second_record(py::handle type, std::span<const py::handle> fields);
// That as a Python function of the fields, since calling a record's class makes a dict.
py::object record_maker(py::handle type);
py::object class_of_record_maker(py::handle function);  // Null for any other object.

// Where a record finds the columns that it was not made with.
class RecordOrigin : public std::enable_shared_from_this<RecordOrigin> {
 public:
  virtual ~RecordOrigin() = default;
  virtual py::object field(size_t row, ColumnIndex column) = 0;
  // All the columns are about to be read.
  virtual void complete() {}
  // The kRecord that the record was made from, if any.
  virtual const Value* value() const { return nullptr; }
};

// The class of one table's records. The `eager` columns are slots, as fast as any in CPython. The
// others are fetched when they are read, so a job pays for the columns that it names.
class RecordClass {
 public:
  // Reads columns that kRecord values lack, for keys that are sorted and distinct. Without one,
  // reading such a column raises.
  using Fetch = std::function<RecordBatch(std::span<const Key>, std::span<const ColumnIndex>)>;

  RecordClass(Schema schema, std::vector<ColumnIndex> eager, Fetch fetch = {});

  const Schema& schema() const;
  const std::vector<ColumnIndex>& eager() const;
  py::handle type() const;

  // `batch` has the eager columns, and need not outlive the call.
  py::object make(const ColumnBatch& batch, size_t row,
                  const std::shared_ptr<RecordOrigin>& origin) const;
  py::object make(const Value& record) const;

  // A kRecord with the eager columns and the key.
  Value to_value(py::handle record) const;

  // Some columns of kRecord values: record i has row `rows[i]`.
  struct Fetched {
    RecordBatch batch;
    ColumnBatch view;
    std::vector<uint32_t> rows;
  };
  std::shared_ptr<const Fetched> fetch(std::span<const Value* const> records,
                                       std::span<const ColumnIndex> columns) const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace chunkwise
