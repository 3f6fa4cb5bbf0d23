#include "driver/result/value_pickler.h"

#include <algorithm>
#include <chrono>

#include "base/size_cap.h"
#include "cpython/convert.h"
#include "cpython/scalars.h"
#include "driver/result/pickle_opcodes.h"

namespace chunkwise {
namespace {

namespace chrono = std::chrono;
using namespace pickle;

constexpr SizeCap kMostSharedTexts{4096};

bool is_named_tuple(py::handle type) {
  return PyType_FastSubclass(reinterpret_cast<PyTypeObject*>(type.ptr()),
                             Py_TPFLAGS_TUPLE_SUBCLASS);
}

void find_records(const Value& value, std::vector<const Value*>& records) {
  if (value.kind() == Kind::kRecord) return records.push_back(&value);
  for (const Value& item : value.items()) {
    find_records(item, records);
  }
}

}  // namespace

bool ValuePickler::writes(const Type& type, std::span<const py::object> classes) {
  return !has_shape(type, [&](const Shape& shape) {
    if (shape.kind == Kind::kObject) {
      const py::object& maker = classes[shape.number];
      return second_table_of(maker) == nullptr && !Returner().is_bare(maker);
    }
    return shape.kind == Kind::kDefaultDict || shape.kind > Kind::kObject;
  });
}

ValuePickler::ValuePickler(Bytes& out, PartPickler& pickler, std::span<const py::object> classes,
                           const RecordClass& records)
    : out_(out), records_(records), classes_(classes) {
  std::vector<py::object> constants;
  for (const char* name : {"decimal.Decimal", "datetime.datetime", "datetime.timezone.utc",
                           "datetime.date", "datetime.timedelta", "collections.Counter",
                           "collections.OrderedDict", "collections.deque"}) {
    constants.push_back(library_object(name));
  }
  constants.push_back(record_class());
  constants.push_back(state_of_records(records.schema()));
  for (const py::object& type : classes) {
    // The place of a second table's class has the state of its records.
    const Schema* const second = second_table_of(type);
    constants.push_back(second != nullptr ? state_of_records(*second) : type ? type : py::none());
    is_named_tuple_.push_back(type && is_named_tuple(type));
  }
  for (const Column& column : records.schema().columns) {
    column_names_.push_back(constants.size());
    constants.push_back(py::str(column.name));
  }
  for (const py::object& constant : constants) {
    out_ += pickler.dump(constant);
  }
  next_place_ = constants.size();
  for (uint32_t place = next_place_; place-- > 0;) {
    put(kLongPut, place);
    out_ += kPop;
  }
}

void ValuePickler::prepare(std::span<const Value> values) {
  std::vector<const Value*> records;
  for (const Value& value : values) {
    find_records(value, records);
  }
  std::vector<ColumnIndex> columns = records_.schema().all_columns();
  std::erase_if(columns, [&](ColumnIndex column) {
    return std::ranges::all_of(records, [&](auto* each) { return each->items()[column].bound(); });
  });
  fetched_ = columns.empty() ? nullptr : records_.fetch(records, columns);
  next_record_ = 0;
}

template <class Number>
void ValuePickler::put(char opcode, Number number) {
  std::array<char, 1 + sizeof number> bytes{opcode};
  std::memcpy(&bytes[1], &number, sizeof number);
  out_.append(bytes.data(), bytes.size());
}

void ValuePickler::recall(uint32_t place) {
  place <= UINT8_MAX ? put(kShortGet, static_cast<uint8_t>(place)) : put(kLongGet, place);
}

uint32_t ValuePickler::remember() {
  put(kLongPut, next_place_);
  return next_place_++;
}

void ValuePickler::write_int(int64_t number) {
  if (std::in_range<int32_t>(number)) return put(kInt32, static_cast<int32_t>(number));
  out_ += kShortLong;
  put(sizeof number, number);
}

void ValuePickler::write_big_int(const Value& value) {
  const py::object number = scalar_to_python(value);
  const uint32_t size = number.attr("bit_length")().cast<uint32_t>() / 8 + 1;
  put(kLongLong, size);
  out_ += number.attr("to_bytes")(size, "little", py::arg("signed") = true).cast<Bytes>();
}

void ValuePickler::write_text(std::string_view text) {
  text.size() <= UINT8_MAX ? put(kShortStr, static_cast<uint8_t>(text.size()))
                           : put(kLongStr, text.size());
  out_ += text;
}

void ValuePickler::write_str(std::string_view text) {
  if (text.size() > kLongestSharedText) return write_text(text);
  if (const auto known = texts_.find(text); known != texts_.end()) {
    return recall(known->second);
  }
  write_text(text);
  if (texts_.size() == kMostSharedTexts) return;
  texts_.emplace(text, remember());
}

void ValuePickler::write_decimal(std::string_view text) {
  recall(kDecimal);
  write_text(text);
  out_ += {kOneTuple, kReduce};
}

// Dates and datetimes take their fields as bytes, with the high ones first.
void ValuePickler::write_time(Kind kind, int64_t number) {
  const chrono::microseconds since(kind == Kind::kDate ? 0 : number);
  const chrono::days days =
      kind == Kind::kDate ? chrono::days(number) : chrono::floor<chrono::days>(since);
  const chrono::hh_mm_ss time(kind == Kind::kDate ? since : since - days);
  const int64_t fraction = time.subseconds().count();
  if (kind == Kind::kTimedelta) {
    recall(kTimedelta);
    write_int(days.count());
    write_int(chrono::floor<chrono::seconds>(time.to_duration()).count());
    write_int(fraction);
    out_ += {kThreeTuple, kReduce};
    return;
  }
  const chrono::year_month_day date{chrono::sys_days(days)};
  const int year{date.year()};
  const std::array<int64_t, 10> fields = {year >> 8,
                                          year,
                                          unsigned{date.month()},
                                          unsigned{date.day()},
                                          time.hours().count(),
                                          time.minutes().count(),
                                          time.seconds().count(),
                                          fraction >> 16,
                                          fraction >> 8,
                                          fraction};
  const uint8_t count = kind == Kind::kDate ? 4 : fields.size();
  recall(kind == Kind::kDate ? kDate : kDatetime);
  put(kShortBytes, count);
  for (const int64_t field : std::span(fields).first(count)) {
    out_ += static_cast<char>(field);
  }
  if (kind == Kind::kTimestamp) recall(kUtc);
  out_ += {kind == Kind::kTimestamp ? kTwoTuple : kOneTuple, kReduce};
}

void ValuePickler::write_items(std::span<const Value> items, char closing) {
  out_ += kMark;
  for (const Value& item : items) {
    write(item);
  }
  out_ += closing;
}

void ValuePickler::begin_record() {
  recall(kRecord);
  out_ += {kEmptyTuple, kNewObject, kMark};
}

void ValuePickler::end_record(py::handle type) {
  if (!are_records_dicts_) return void(out_ += {kDict, kBuild});
  out_ += kSetItems;
  const auto own = std::ranges::find(classes_, type.ptr(), [](auto& each) { return each.ptr(); });
  recall(type ? kClasses + (own - classes_.begin()) : kRecordState);
  out_ += kBuild;
}

void ValuePickler::write_object(const Value& object) {
  if (const py::object& type = classes_[object.number()]; second_table_of(type) != nullptr) {
    begin_record();
    std::ranges::for_each(object.items(), [&](const Value& item) { write(item); });
    return end_record(type);
  }
  recall(kClasses + object.number());
  if (!is_named_tuple_[object.number()]) {
    out_ += {kEmptyTuple, kNewObject};
    write_items(object.items(), kDict);
    out_ += kBuild;
    return;
  }
  out_ += kMark;
  for (size_t i = 1; i < object.items().size(); i += 2) {
    write(object.items()[i]);
  }
  out_ += {kTuple, kNewObject};
}

void ValuePickler::write_record(const Value& record) {
  begin_record();
  for (ColumnIndex column = 0; column < column_names_.size(); ++column) {
    recall(column_names_[column]);
    if (const Value& known = record.items()[column]; known.bound()) {
      write(known);
      continue;
    }
    const ColumnType type = records_.schema().columns[column].type;
    const Field field = fetched_->view.columns[column].field(type, fetched_->rows[next_record_]);
    const auto* const text = std::get_if<std::string_view>(&field);
    text != nullptr&& type == ColumnType::kStr ? write_str(*text)
                                               : write(Value::of_field(type, field));
  }
  end_record({});
  ++next_record_;
}

void ValuePickler::write(const Value& value) {
  switch (value.kind()) {
    case Kind::kNone:
      return out_.push_back(kNone);
    case Kind::kBool:
      return out_.push_back(value.number() != 0 ? kTrue : kFalse);
    case Kind::kInt:
      return write_int(value.number());
    case Kind::kBigInt:
      return write_big_int(value);
    case Kind::kFloat:
      return put(kFloat, __builtin_bswap64(value.number()));
    case Kind::kStr:
      return write_str(value.text());
    case Kind::kBytes:
      put(kLongBytes, value.text().size());
      return void(out_ += value.text());
    case Kind::kDecimal:
      return write_decimal(value.text());
    case Kind::kTimestamp:
    case Kind::kDatetime:
    case Kind::kDate:
    case Kind::kTimedelta:
      return write_time(value.kind(), value.number());
    case Kind::kTuple:
      return write_items(value.items(), kTuple);
    case Kind::kList:
      return write_items(value.items(), kList);
    case Kind::kDict:
      return write_items(value.items(), kDict);
    case Kind::kFrozenSet:
      return write_items(value.items(), kFrozenSet);
    case Kind::kSet:
      out_ += kEmptySet;
      return write_items(value.items(), kAddItems);
    case Kind::kDeque:
      recall(kDeque);
      write_items(value.items(), kList);
      write(value.number() < 0 ? Value::none() : Value::integer(value.number()));
      return void(out_ += {kTwoTuple, kReduce});
    case Kind::kCounter:
    case Kind::kOrderedDict:
      recall(value.kind() == Kind::kCounter ? kCounter : kOrderedDict);
      out_ += {kEmptyTuple, kNewObject};
      return write_items(value.items(), kSetItems);
    case Kind::kRecord:
      return write_record(value);
    case Kind::kObject:
      return write_object(value);
    default:
      throw Error(ErrorCode::kInternal, "a {} cannot be pickled", name_of(value.kind()));
  }
}

}  // namespace chunkwise
