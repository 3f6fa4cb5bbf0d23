#include "driver/result/flat_result.h"

#include <algorithm>

#include "pass/outlets.h"
#include "pass/row_pass.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr uint64_t kPageRecords = 8192;
constexpr int64_t kKinds = 64;

// Writes code for each thing that a field may be, with the column that then has it. None has none.
using Case = std::function<void(Kind, std::optional<ColumnIndex>)>;

void for_each_case(RowPass& pass, const Packing& field, const Case& write) {
  analysis::Builder& out = pass.out;
  const Schema& schema = pass.program.schema;
  const auto plain = [&](ColumnIndex column) {
    const auto some = [&] { write(kind_of(schema.columns[column].type), column); };
    if (!schema.columns[column].nullable) return some();
    out.branch(
        out.compare(pass.field(column), "is", out.constant(Value::none())),
        [&] { write(Kind::kNone, {}); }, some);
  };
  if (field.column) return plain(*field.column);
  const Register kind = pass.field(*field.items.front().column);
  const std::function<void(size_t)> from = [&](size_t i) {
    if (i == field.items.size()) return write(Kind::kNone, {});
    const ColumnIndex column = *field.items[i].column;
    if (i + 1 == field.items.size() && field.whole.number == 0) return plain(column);
    const auto own = static_cast<int64_t>(kind_of(schema.columns[column].type));
    out.branch(
        out.compare(kind, "==", out.constant(Value::integer(own))), [&] { plain(column); },
        [&] { from(i + 1); });
  };
  from(1);
}

// The pass stops at what it cannot convert, and the driver then says why.
Register converted(RowPass& pass, Kind kind, std::optional<ColumnIndex> column, const Column& to) {
  analysis::Builder& out = pass.out;
  if (!column && to.nullable) return out.constant(Value::none());
  if (column && kind == kind_of(to.type)) return pass.field(*column);
  if (kind == Kind::kDate && to.type == ColumnType::kStr)
    return out.call_method("isoformat", {pass.field(*column)});
  if (kind == Kind::kInt && to.type == ColumnType::kDecimal)
    return out.call("decimal.Decimal", {pass.field(*column)});
  if (kind == Kind::kInt && to.type == ColumnType::kFloat) {
    const Register real = out.call("builtins.float", {pass.field(*column)});
    out.branch(out.compare(real, "!=", pass.field(*column)), [&] { out.stop(); });
    return real;
  }
  out.stop();
  return kNoRegister;
}

}  // namespace

std::optional<FlatResult> FlatResult::of(const ResultEntries& entries) {
  if (!entries.held) return std::nullopt;
  FlatResult flat(entries.held->in_any_order(), PyDict_Check(entries.like.ptr()),
                  PyAnySet_Check(entries.like.ptr()));
  const RowFormat& format = flat.rows_.held->format;
  const bool is_flat = ((!flat.is_dict_ && !flat.is_set_) || flat.add_fields(*format.key)) &&
                       (flat.is_set_ || flat.add_fields(*format.value));
  return is_flat ? std::optional(std::move(flat)) : std::nullopt;
}

bool FlatResult::add_fields(const Packing& packing) {
  const auto is_storable = [&](const Packing& leaf) {
    const Kind kind = kind_of(rows_.held->format.schema.columns[*leaf.column].type);
    return !leaf.boxed && leaf.whole == Whole() &&
           (kind <= Kind::kTimestamp || kind == Kind::kDate);
  };
  const auto add = [&](const Packing& field) {
    fields_.push_back(field);
    return field.column ? is_storable(field)
                        : field.whole.is_union() && std::ranges::all_of(field.items, is_storable);
  };
  const Whole& whole = packing.whole;
  if (packing.column || whole.is_union()) return add(packing);
  if (whole.kind == Kind::kObject && !whole.has_fixed_fields) {
    // What is saved of a dataclass is its fields, which need not be all that it has.
    const py::object fields =
        py::getattr(rows_.held->classes.at(whole.number), "__dataclass_fields__", py::dict());
    const auto is_named = [](py::handle name, const std::string& own) {
      return name.equal(py::str(own));
    };
    if (!std::equal(fields.begin(), fields.end(), whole.names.begin(), whole.names.end(), is_named))
      return false;
  }
  // Its items are then the fields that are saved, in their order.
  const bool has_fields = whole.kind == Kind::kTuple || whole.kind == Kind::kList ||
                          whole.kind == Kind::kDict || whole.kind == Kind::kObject;
  return has_fields && std::ranges::all_of(packing.items, add);
}

py::object FlatResult::one_entry() const {
  EntryReader reader(rows_.held, rows_.keys, 1);
  CW_CHECK(reader.advance());
  const Entry entry = reader.entry();
  if (!is_dict_) return py::make_tuple(is_set_ ? entry.key : entry.value);
  py::dict one;
  one[entry.key] = entry.value;
  return one;
}

std::vector<std::set<Kind>> FlatResult::kinds() const {
  std::vector<std::set<Kind>> kinds(fields_.size());
  RowPass pass(*rows_.held, {.name = "the fields", .fold = Fold::kSum, .keys = 1, .operands = 1});
  bool any_varies = false;
  for (size_t i = 0; i < fields_.size(); ++i) {
    const std::optional<ColumnIndex> column = fields_[i].column;
    if (column && !pass.program.schema.columns[*column].nullable) {
      kinds[i] = {kind_of(pass.program.schema.columns[*column].type)};
      continue;
    }
    any_varies = true;
    for_each_case(pass, fields_[i], [&](Kind kind, std::optional<ColumnIndex> /*column*/) {
      const int64_t label = static_cast<int64_t>(i) * kKinds + static_cast<int64_t>(kind);
      pass.out.emit(
          0, {pass.out.constant(Value::integer(label)), pass.out.constant(Value::integer(1))});
    });
  }
  if (!any_varies) return kinds;
  const Link link = pass.run({}, rows_.keys);
  for (size_t row = 0; row < link.calls.at(0).size(); ++row) {
    const int64_t label = link.calls[0].keys[0].at(row).number();
    kinds[label / kKinds].insert(static_cast<Kind>(label % kKinds));
  }
  return kinds;
}

ScratchLink::Ptr FlatResult::as_rows(std::span<const Column> columns,
                                     std::vector<ColumnIndex> key) const {
  GatherRequest request;
  Schema& schema = request.schema;
  RowPass pass(*rows_.held, {.name = "the records", .operands = uint32_t(columns.size())});
  analysis::Builder& out = pass.out;
  std::vector<Register> fields;
  for (size_t i = 0; i < columns.size(); ++i) {
    add_column(schema, columns[i].type, columns[i].nullable);
    const Register field = fields.emplace_back(out.new_register());
    for_each_case(pass, fields_[i], [&](Kind kind, std::optional<ColumnIndex> column) {
      const Register value = converted(pass, kind, column, columns[i]);
      if (value != kNoRegister) out.move(field, value);
    });
    if (columns[i].type == ColumnType::kFloat && std::ranges::count(key, i) > 0)
      out.branch(out.compare(field, "!=", field), [&] { out.stop(); });
  }
  out.emit(0, std::move(fields));
  Output output = output_of_copies(schema);
  output.ticks = request.position = add_column(schema, ColumnType::kInt);
  schema.key = std::move(key);
  schema.key.push_back(*output.ticks);
  output.schema = schema;
  try {
    for (const WrittenRun& written : pass.run({std::move(output)}, rows_.keys).runs) {
      request.runs.push_back(written.run);
    }
  } catch (const CannotRegroup&) {
    return nullptr;
  }
  return ScratchLink::gather(*rows_.held->job, request);
}

bool is_list_of_records(const ResultEntries& entries) {
  return entries.held && PyList_Check(entries.like.ptr()) &&
         entries.held->in_order().held->format.value->whole.kind == Kind::kRecord;
}

void read_records(const ResultEntries& entries, const std::vector<ColumnIndex>& columns,
                  const TakeRecords& take) {
  const HeldRows rows = entries.held->in_order();
  const RowFormat& format = rows.held->format;
  for (KeySet unread = rows.keys; !unread.empty();) {
    const Page page =
        rows.held->table->read_page({unread, format.schema.all_columns(), kPageRecords});
    unread = page.resume ? unread.intersect(KeyInterval{*page.resume}) : KeySet();
    const ColumnBatch batch = page.records.view(format.schema);
    if (batch.size == 0) continue;
    std::vector<Value> records(batch.size);
    std::vector<const Value*> each(batch.size);
    for (size_t row = 0; row < batch.size; ++row) {
      each[row] = &(records[row] = unpack(*format.value, format.schema, batch, row));
    }
    const auto fetched = rows.held->records->fetch(each, columns);
    if (!take(fetched->batch.select(fetched->rows))) return;
  }
}

}  // namespace chunkwise
