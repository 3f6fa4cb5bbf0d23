// A result becomes a table in two steps: the first finds its columns and their types, and the
// second has its records staged. The nodes do both for a flat one, and the driver reads any other
// twice.
#include <absl/time/civil_time.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "base/key_hashes.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/scalars.h"
#include "driver/result/flat_result.h"
#include "driver/result/results.h"
#include "driver/result/send_result.h"
#include "driver/support.h"
#include "driver/words/watched_number.h"

namespace chunkwise {
namespace {

constexpr size_t kPageBytes = 4 << 20;
constexpr size_t kPageRecords = 500'000;

constexpr const char* kPosition = "position";

using ColumnNames = std::vector<std::string>;

ColumnNames key_names(const Schema& schema) {
  ColumnNames names(schema.key.size());
  std::ranges::transform(schema.key, names.begin(),
                         [&](ColumnIndex column) { return schema.columns[column].name; });
  return names;
}

// The parts of a dict's key, of its value, or of an item.
struct Fields {
  std::vector<py::object> values;
  py::object names;  // Null unless the parts have names of their own.
};

Fields fields_of(py::handle object) {
  const auto listed = [](py::handle items) {
    std::vector<py::object> values;
    for (const py::handle item : items) {
      values.push_back(py::reinterpret_borrow<py::object>(item));
    }
    return values;
  };
  PyObject* const raw = object.ptr();
  if (PyLong_CheckExact(raw) || PyFloat_CheckExact(raw) || scalar_to_value(object).bound()) {
    return {{py::reinterpret_borrow<py::object>(object)}};
  }
  if (PyTuple_CheckExact(raw) || PyList_CheckExact(raw)) return {listed(object)};
  if (PyDict_Check(raw)) return {listed(object.attr("values")()), py::tuple(py::iter(object))};
  if (is_table_record(object)) return fields_of(fields_of_record(object));
  if (py::hasattr(object, "_fields")) return {listed(object), object.attr("_fields")};
  if (!py::hasattr(object, "__dataclass_fields__")) {
    return {{py::reinterpret_borrow<py::object>(object)}};
  }
  return fields_of(fields_of_dataclass(object));
}

// False unless they are as many as `first` has, and have the same names or none.
bool put_in_order_of(const Fields& first, Fields& fields) {
  if (fields.values.size() != first.values.size() || !fields.names != !first.names) return false;
  if (!fields.names || fields.names.equal(first.names)) return true;
  py::dict by_name;
  for (size_t i = 0; i < fields.values.size(); ++i) {
    by_name[fields.names[py::int_(i)]] = fields.values[i];
  }
  std::vector<py::object> values;
  for (const py::handle name : first.names) {
    if (!by_name.contains(name)) return false;
    values.push_back(by_name[name]);
  }
  fields.values = std::move(values);
  return true;
}

std::string describe(const Fields& fields) {
  if (fields.names) return fmt::format("{:.200}", text_of(py::repr(py::list(fields.names))));
  return fmt::format("{} without a name", fields.values.size());
}

std::optional<ColumnType> column_type_of(Kind kind) {
  for (const auto& [known, type] : {std::pair(Kind::kInt, ColumnType::kInt),
                                    {Kind::kFloat, ColumnType::kFloat},
                                    {Kind::kStr, ColumnType::kStr},
                                    {Kind::kBool, ColumnType::kBool},
                                    {Kind::kBytes, ColumnType::kBytes},
                                    {Kind::kTimestamp, ColumnType::kTimestamp},
                                    {Kind::kDecimal, ColumnType::kDecimal}}) {
    if (kind == known) return type;
  }
  return std::nullopt;
}

// Times are stored as a write from the client stores them. A date waits for its column's type.
Value storable(py::handle field) {
  Value value = scalar_to_value(field);
  if (!value.bound()) value = scalar_to_value(words::unwatched(field));
  if (value.bound() && column_type_of(value.kind())) return value;
  if (value.kind() == Kind::kNone || value.kind() == Kind::kDate) return value;
  if (const py::object plain = without_stand_in(field); !plain.is(field)) return storable(plain);
  const py::object datetime = library_object("datetime.datetime");
  const py::object utc = library_object("datetime.timezone.utc");
  if (!py::type::handle_of(field).is(datetime)) return value;
  return scalar_to_value(field.attr("utcoffset")().is_none()
                             ? field.attr("replace")(py::arg("tzinfo") = utc)
                             : field.attr("astimezone")(utc));
}

bool is_stored_as_it_is(py::handle field) {
  const Value value = scalar_to_value(field);
  return value.bound() && column_type_of(value.kind());
}

// Whether it differs when stored from every other such key from which it differs in Python.
bool is_plain_key(py::handle key) {
  if (!PyTuple_CheckExact(key.ptr())) return is_stored_as_it_is(key);
  return py::len(key) > 1 && std::all_of(key.begin(), key.end(), is_stored_as_it_is);
}

// A sum that starts from 0 may never have met a float or a Decimal. A date is text, as from any
// source of a load, unless it is among times.
bool fits(ColumnType value, ColumnType column) {
  if (value == ColumnType::kStr && column == ColumnType::kDecimal) return true;
  if (value == ColumnType::kDate &&
      (column == ColumnType::kStr || column == ColumnType::kTimestamp))
    return true;
  return value == column || (value == ColumnType::kInt &&
                             (column == ColumnType::kFloat || column == ColumnType::kDecimal));
}

class Saver {
 public:
  Saver(const ResultEntries& entries, SaveAs save_as)
      : entries_(entries), save_as_(std::move(save_as)) {
    if (save_as_.existing && save_as_.key.empty() &&
        key_names(*save_as_.existing) != ColumnNames{kPosition}) {
      save_as_.key = key_names(*save_as_.existing);
    }
  }

  void save(const SendPart& send) {
    const bool is_list = !PyDict_Check(entries_.like.ptr()) && !PyAnySet_Check(entries_.like.ptr());
    if (save_as_.mode == SaveMode::kAppend && is_list && save_as_.key.empty()) {
      refuse("a list that is appended needs a key, or its positions would replace earlier ones");
    }
    if (entries_.size == 0) {
      return send(
          {.first = true, .schema = save_as_.existing ? *save_as_.existing : placeholder()});
    }
    const std::optional<FlatResult> flat = FlatResult::of(entries_);
    if (flat) {
      learn_types(*flat);
    } else if (is_list_of_records(entries_)) {
      learn_types_of_records();
    } else {
      for_each_record(entries_.read, [&](auto fields) { learn_types(fields); });
    }
    const Schema own = make_schema();
    const Schema schema = save_as_.existing ? *save_as_.existing : in_named_order(own);
    const std::vector<ColumnIndex> places = places_in(schema, own);
    if (save_as_.mode == SaveMode::kUpdate && places.size() == schema.key.size()) {
      refuse("an update needs a column to set, besides those of the key");
    }
    ResultPart part{.first = true, .total_entries = entries_.size, .schema = schema};
    if (flat && send_as_rows(*flat, own, places, part, send)) return;
    part.records = RecordBatch::with_columns(schema, places);
    const bool checks_keys = flat || keys_may_repeat(own);
    const auto count_added = [&](size_t rows) {
      part.records.size += rows;
      part.entries += rows;
      if (part.entries == entries_.size || part.records.size >= kPageRecords ||
          part.records.byte_size() >= kPageBytes) {
        if (checks_keys) check_keys(part);
        send(part);
        part.first = false;
        part.records = RecordBatch::with_columns(schema, places);
      }
    };
    if (has_types_of_records(part.records)) return copy_records(part, count_added);
    for_each_record(entries_.read, [&](std::span<const py::object> fields) {
      for (size_t i = 0; i < places.size(); ++i) {
        append(part.records.columns[i], own.columns[i].name, storable(fields[i]));
      }
      count_added(1);
    });
  }

 private:
  struct Seen {
    std::string name;
    bool has_own_name = false;
    std::set<ColumnType> types;
    bool nullable = false;
  };

  [[noreturn]] void refuse(std::string_view why) const { throw cannot_save(save_as_, why); }

  // A dict's key or a set's item is the table's key. A list's key is the position.
  template <class Read, class Visit>
  void for_each_record(const Read& read, Visit visit) {
    const bool is_dict = PyDict_Check(entries_.like.ptr());
    const bool is_set = PyAnySet_Check(entries_.like.ptr());
    int64_t position = 0;
    std::vector<py::object> record;
    read([&](py::handle some) {
      for (const py::handle item : some) {
        record.clear();
        if (is_dict || is_set) {
          add(record, 0, "key", fields_of(item));
          has_plain_keys_ = has_plain_keys_ && is_plain_key(item);
        } else if (save_as_.key.empty()) {
          add(record, 0, kPosition, {{py::int_(position++)}});
        }
        key_columns_ = record.size();
        if (!is_set) add(record, 1, "value", fields_of(is_dict ? py::object(some[item]) : item));
        visit(record);
      }
    });
  }

  // Every entry must have the parts that the first had.
  void add(std::vector<py::object>& record, size_t half, std::string_view stem, Fields fields) {
    std::optional<Fields>& first = first_[half];
    if (!first) {
      first = fields;
      for (size_t i = 0; i < fields.values.size(); ++i) {
        columns_.push_back({fields.names                ? text_of(fields.names[py::int_(i)])
                            : fields.values.size() == 1 ? std::string(stem)
                                                        : fmt::format("{}{}", stem, i + 1),
                            static_cast<bool>(fields.names)});
      }
    }
    if (!put_in_order_of(*first, fields)) {
      refuse(fmt::format("its {}s do not all have the same fields: one has {}, and another {}",
                         stem, describe(*first), describe(fields)));
    }
    std::ranges::move(fields.values, std::back_inserter(record));
  }

  static void learn_kind(Seen& column, Kind kind) {
    column.nullable = column.nullable || kind == Kind::kNone;
    if (kind != Kind::kNone)
      column.types.insert(kind == Kind::kDate ? ColumnType::kDate : *column_type_of(kind));
  }

  // That of the table's column of this name, if all the values fit it, or else the one that they
  // have in common.
  ColumnType type_for(const Seen& seen, const std::string& name) const {
    const auto takes_all = [&](ColumnType column) {
      return std::ranges::all_of(seen.types, [&](ColumnType each) { return fits(each, column); });
    };
    const auto place = save_as_.existing ? save_as_.existing->find(name) : std::nullopt;
    if (place && takes_all(save_as_.existing->columns[*place].type))
      return save_as_.existing->columns[*place].type;
    if (seen.types.empty()) return ColumnType::kInt;
    const auto common = std::ranges::find_if(seen.types, takes_all);
    // Only the table can say that text is meant for a decimal.
    if (common == seen.types.end() ||
        (*common == ColumnType::kDecimal && seen.types.contains(ColumnType::kStr))) {
      std::vector<std::string_view> names;
      std::ranges::transform(seen.types, std::back_inserter(names),
                             [](auto each) { return name_of(each); });
      refuse(fmt::format("column '{}' would hold {}{}", name, names.size() == 2 ? "both " : "",
                         fmt::join(names, " and ")));
    }
    return *common == ColumnType::kDate ? ColumnType::kStr : *common;
  }

  void learn_types(std::span<const py::object> fields) {
    for (size_t i = 0; i < fields.size(); ++i) {
      const Kind kind = storable(fields[i]).kind();
      if (kind != Kind::kNone && kind != Kind::kDate && !column_type_of(kind)) {
        refuse(fmt::format("column '{}' would hold {:.60}, which fits no column type",
                           columns_[i].name, text_of(py::repr(fields[i]))));
      }
      learn_kind(columns_[i], kind);
    }
  }

  // Any entry names the columns.
  void learn_types_of_one(py::handle entry) {
    for_each_record([&](const ResultEntries::Take& take) { take(entry); },
                    [&](auto fields) { learn_types(fields); });
  }

  void learn_types(const FlatResult& flat) {
    learn_types_of_one(flat.one_entry());
    const std::vector<std::set<Kind>> kinds = flat.kinds();
    CW_CHECK(kinds.size() + (is_numbered() ? 1 : 0) == columns_.size());
    for (size_t i = 0; i < kinds.size(); ++i) {
      for (const Kind kind : kinds[i]) {
        learn_kind(columns_[columns_.size() - kinds.size() + i], kind);
      }
    }
  }

  // Only the columns that may hold None must be read, until each has shown a None and a value.
  void learn_types_of_records() {
    const HeldRows rows = entries_.held->in_order();
    EntryReader reader(rows.held, rows.keys, 1);
    CW_CHECK(reader.advance());
    learn_types_of_one(py::make_tuple(reader.entry().value));
    const Schema& source = entries_.held->records().schema();
    const std::span<Seen> seen = std::span(columns_).last(source.columns.size());
    std::vector<ColumnIndex> unsure = source.all_columns();
    std::erase_if(unsure, [&](ColumnIndex i) { return !source.columns[i].nullable; });
    if (unsure.empty()) return;
    read_records(entries_, unsure, [&](const RecordBatch& records) {
      for (size_t i = 0; i < unsure.size(); ++i) {
        const size_t values = std::ranges::count(records.columns[i].nulls, '\0');
        seen[unsure[i]].nullable |= values < records.size;
        if (values > 0) seen[unsure[i]].types = {source.columns[unsure[i]].type};
      }
      return std::ranges::any_of(
          unsure, [&](size_t i) { return !seen[i].nullable || seen[i].types.empty(); });
    });
  }

  // Whether the position comes before a list's fields.
  bool is_numbered() const {
    return save_as_.key.empty() && !PyDict_Check(entries_.like.ptr()) &&
           !PyAnySet_Check(entries_.like.ptr());
  }

  // False if the driver must look at the values itself.
  bool send_as_rows(const FlatResult& flat, const Schema& own, std::span<const ColumnIndex> places,
                    ResultPart part, const SendPart& send) const {
    const size_t first = is_numbered() ? 1 : 0;
    SavedRows rows{.places = {places.begin() + first, places.end()}};
    std::vector<Column> columns;
    for (size_t i = first; i < places.size(); ++i) {
      columns.push_back({"", part.schema.columns[places[i]].type, columns_[i].nullable});
    }
    if (is_numbered()) rows.numbered = places[0];
    const ScratchLink::Ptr table =
        flat.as_rows(columns, is_numbered() ? std::vector<ColumnIndex>() : own.key);
    if (!table) return false;
    rows.table = table->table().id;
    part.entries = entries_.size;
    part.rows = std::move(rows);
    send(part);
    return true;
  }

  bool has_types_of_records(const RecordBatch& records) const {
    if (!is_list_of_records(entries_)) return false;
    const std::vector<Column>& columns = entries_.held->records().schema().columns;
    return std::ranges::equal(std::span(records.columns).last(columns.size()), columns, {},
                              &ColumnData::type, &Column::type);
  }

  void copy_records(ResultPart& part, const std::function<void(size_t)>& count_added) const {
    const Schema& source = entries_.held->records().schema();
    read_records(entries_, source.all_columns(), [&](const RecordBatch& records) {
      std::vector<ColumnData>& columns = part.records.columns;
      const size_t first = is_numbered() ? 1 : 0;
      for (size_t row = 0; first > 0 && row < records.size; ++row) {
        columns[0].append(static_cast<int64_t>(part.entries + row));
      }
      const std::vector<uint8_t> no_nulls(records.size);
      for (size_t i = 0; i < records.columns.size(); ++i) {
        ColumnView view = records.columns[i].view();
        if (view.nulls == nullptr) view.nulls = no_nulls.data();
        columns[first + i].append(view, 0, records.size);
      }
      count_added(records.size);
      return true;
    });
  }

  // `columns` goes by position, unless it has the fields' own names in another order.
  ColumnNames names_given() const {
    ColumnNames names = save_as_.columns;
    if (names.empty()) return names;
    ColumnNames own(columns_.size());
    std::ranges::transform(columns_, own.begin(),
                           [](const Seen& seen) { return seen.has_own_name ? seen.name : ""; });
    for (const auto& [begin, end] :
         {std::pair(size_t{0}, key_columns_), {key_columns_, own.size()}}) {
      if (std::is_permutation(own.begin() + begin, own.begin() + end, names.begin() + begin))
        std::copy(own.begin() + begin, own.begin() + end, names.begin() + begin);
    }
    for (size_t i = 0; i < names.size(); ++i) {
      const auto field = std::ranges::find(own, names[i]);
      if (own[i] == names[i] || field == own.end()) continue;
      std::ranges::transform(columns_, own.begin(), &Seen::name);
      refuse(fmt::format(
          "`columns` would give the name '{}' to its column '{}', and another to its field '{}'; "
          "list the names in the order of ({}), or rename the fields in the job",
          names[i], columns_[i].name, names[i], fmt::join(own, ", ")));
    }
    return names;
  }

  Schema in_named_order(const Schema& own) const {
    if (save_as_.columns.empty()) return own;
    std::vector<Column> columns;
    for (const std::string& name : save_as_.columns) {
      columns.push_back(own.columns[own.index_of(name)]);
    }
    return Schema::make(std::move(columns), key_names(own));
  }

  Schema make_schema() const {
    if (!save_as_.columns.empty() && save_as_.columns.size() != columns_.size()) {
      refuse(fmt::format("it has {} columns, and {} are named", columns_.size(),
                         save_as_.columns.size()));
    }
    const ColumnNames given = names_given();
    std::vector<Column> columns;
    ColumnNames key = save_as_.key;
    for (const Seen& seen : columns_) {
      const size_t i = columns.size();
      // An update's plain keys can only be the table's.
      const bool is_tables_key = save_as_.mode == SaveMode::kUpdate && i < key_columns_ &&
                                 !first_[0]->names && key_columns_ == save_as_.key.size();
      const std::string& name = !given.empty()  ? given[i]
                                : is_tables_key ? save_as_.key[i]
                                                : seen.name;
      if (save_as_.key.empty() && i < key_columns_) key.push_back(name);
      // A later result may have a None where this one has none.
      const bool stays_open = std::ranges::count(key, name) == 0;
      columns.push_back({name, type_for(seen, name), seen.nullable || stays_open});
    }
    if (save_as_.existing) check_names(columns);
    return Schema::make(std::move(columns), key);
  }

  Schema placeholder() const {
    ColumnNames names = !save_as_.columns.empty() ? save_as_.columns : save_as_.key;
    if (names.empty()) names = {"key"};
    std::vector<Column> columns(names.size());
    std::ranges::transform(names, columns.begin(),
                           [](const std::string& name) { return Column{name, kPlaceholderType}; });
    return Schema::make(std::move(columns),
                        save_as_.key.empty() ? ColumnNames{names.front()} : save_as_.key);
  }

  void check_names(std::span<const Column> columns) const {
    for (const Column& column : columns) {
      if (save_as_.existing->find(column.name)) continue;
      refuse(
          fmt::format("the table has no column '{}'; name the result's columns as the table's, add "
                      "it, or drop the table",
                      column.name));
    }
  }

  // Where `schema` has each column of `own`.
  std::vector<ColumnIndex> places_in(const Schema& schema, const Schema& own) const {
    if (key_names(schema) != key_names(own)) {
      refuse(fmt::format("the table's key is ({}), not ({})", fmt::join(key_names(schema), ", "),
                         fmt::join(key_names(own), ", ")));
    }
    std::vector<ColumnIndex> places;
    for (const Seen& seen : columns_) {
      places.push_back(schema.index_of(own.columns[places.size()].name));
      const Column& column = schema.columns[places.back()];
      if ((seen.nullable && !column.nullable) ||
          own.columns[places.size() - 1].type != column.type) {
        refuse(fmt::format(
            "its column '{}' is {}, and the table's is {}; convert it, or drop the table",
            column.name, Column{"", own.columns[places.size() - 1].type, seen.nullable}.type_name(),
            column.type_name()));
      }
    }
    return places;
  }

  // A dict's plain keys, a set's plain items and a list's positions are distinct already.
  bool keys_may_repeat(const Schema& schema) const {
    // Two texts may be one decimal.
    const auto is_own_key = [&](ColumnIndex column) {
      return column < key_columns_ && !(schema.columns[column].type == ColumnType::kDecimal &&
                                        columns_[column].types.contains(ColumnType::kStr));
    };
    return key_columns_ == 0 || !has_plain_keys_ ||
           std::cmp_less(std::ranges::count_if(schema.key, is_own_key), key_columns_);
  }

  // One record would replace another unnoticed. The table is dropped when the job fails.
  void check_keys(const ResultPart& part) {
    const std::vector<uint64_t> hashes = key_hashes(part.schema, part.records);
    hashes_.reserve(entries_.size);
    hashes_.insert(hashes_.end(), hashes.begin(), hashes.end());
    if (part.entries < entries_.size) return;
    std::ranges::sort(hashes_);
    if (const size_t repeats = std::ranges::unique(hashes_).size()) {
      refuse(keys_repeat(
          repeats, entries_.size, part.schema,
          has_plain_keys_ ? "" : " once stored, with times in UTC and objects as their fields"));
    }
  }

  static void append_date(ColumnData& column, int64_t days) {
    if (column.type == ColumnType::kTimestamp) {
      return column.append(int64_t{std::chrono::microseconds(std::chrono::days(days)).count()});
    }
    const absl::CivilDay day = absl::CivilDay() + days;
    column.append(
        std::string_view(fmt::format("{:04}-{:02}-{:02}", day.year(), day.month(), day.day())));
  }

  void append(ColumnData& column, std::string_view name, const Value& value) const {
    if (value.kind() == Kind::kStr && column.type == ColumnType::kDecimal &&
        !parse_decimal(value.text())) {
      refuse(fmt::format("the table's column '{}' is decimal, and '{:.60}' is not a decimal number",
                         name, value.text()));
    }
    if (value.kind() == Kind::kDate) return append_date(column, value.number());
    if (column.type == ColumnType::kInt || value.kind() != Kind::kInt) {
      return column.append(value.as_field());
    }
    if (column.type == ColumnType::kDecimal) {
      return column.append(std::string_view(fmt::to_string(value.number())));
    }
    const auto real = static_cast<double>(value.number());
    if (static_cast<long double>(real) != static_cast<long double>(value.number())) {
      refuse(fmt::format("{} is among floats, and is not one", value.number()));
    }
    column.append(real);
  }

  const ResultEntries& entries_;
  SaveAs save_as_;
  std::array<std::optional<Fields>, 2> first_;
  std::vector<Seen> columns_;
  size_t key_columns_ = 0;
  bool has_plain_keys_ = true;
  std::vector<uint64_t> hashes_;
};

}  // namespace

void save_entries(const ResultEntries& entries, const SaveAs& save_as, const SendPart& send) {
  try {
    Saver(entries, save_as).save(send);
  } catch (const NotPlainData& error) {
    throw cannot_save(save_as, fmt::format("it has {}, which fits no column type", error.what()));
  }
}

}  // namespace chunkwise
