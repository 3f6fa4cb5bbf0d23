#include "collections/held/arrange.h"

#include <bit>

#include "base/optimisation.h"
#include "base/size_cap.h"
#include "frontend/demands/look_ahead.h"
#include "frontend/demands/sorting.h"
#include "pass/outlets.h"
#include "pass/row_pass.h"
#include "program/set_order.h"
#include "program/sort_key.h"
#include "runtime/outputs.h"

namespace chunkwise {
namespace {

constexpr SizeCap kRowsPerUpload{100'000};

// Copies some columns of a list's rows into a new table, whose column 0 counts them from zero.
class Copier {
 public:
  explicit Copier(const HeldCollection& list) : list_(list), table_(list.table) {
    program_.schema = list.table->schema();
    program_.files.emplace_back();
    program_.job_schema = list.job->schema();
    program_.functions.emplace_back();
    output_.ticks = add_column(output_.schema, ColumnType::kInt);
    output_.schema.key = {0};
  }

  // The same packing in the new table.
  Packing copy(Packing packing) {
    for_each_leaf(packing, [&](Packing& leaf) {
      const auto [entry, added] = copied_.try_emplace(*leaf.column);
      if (added) entry->second = copy_column(*leaf.column);
      leaf.column = entry->second;
    });
    return packing;
  }

  // The items of a list with the same positions.
  Packing copy_beside(const HeldCollection& other) {
    Packing items = *other.format.value;
    std::vector<ColumnIndex> columns;
    for_each_leaf(items, [&](Packing& leaf) {
      columns.push_back(*leaf.column);
      leaf.column = program_.schema.columns.size();
      program_.schema.columns.push_back(other.format.schema.columns[columns.back()]);
    });
    table_ = table_->join(*other.table, columns);
    program_.schema.columns.push_back(table_->schema().columns.back());
    return copy(std::move(items));
  }

  void sort_by(const Packing& key, bool reverse) {
    const Packing copied = copy(key);
    const ColumnIndex column = add_column(output_.schema, sort_column_type(copied, output_.schema));
    output_.order = {copied, column, reverse};
    output_.schema.key = {column, 0};
  }

  // Throws PassFailed.
  HeldCollection::Ptr run(const KeySet& keys, Packing items) {
    program_.functions[0].body.push_back(emit_);
    program_.sinks.push_back({.operands = static_cast<uint32_t>(emit_.arguments.size())});
    Definitions definitions{.records = list_.records};
    PassReceipt unused;
    GatherRequest request{.schema = output_.schema, .position = 0};
    uint64_t rows = 0;
    for (const WrittenRun& written :
         copy_rows(program_, output_, *table_, definitions, unused, keys)) {
      CW_CHECK(written.ticks == written.run.rows &&
               std::cmp_equal(written.run.first_position, rows));
      rows += written.run.rows;
      request.runs.push_back(written.run);
    }
    return list_of(list_, request, std::move(items));
  }

  static HeldCollection::Ptr list_of(const HeldCollection& like, const GatherRequest& request,
                                     Packing items) {
    auto list = std::make_shared<HeldCollection>(*retyped(like, py::list()));
    list->table = ScratchLink::gather(*like.job, request);
    list->format = {.schema = list->table->schema(), .position = 0, .value = std::move(items)};
    list->in_order = true;
    list->position_bound = static_cast<int64_t>(list->size());
    return list;
  }

 private:
  ColumnIndex copy_column(ColumnIndex index) {
    Function& body = program_.functions[0];
    emit_.arguments.push_back(body.new_register());
    body.body.push_back({.op = Op::kField, .result = emit_.arguments.back(), .index = index});
    const Column& column = program_.schema.columns[index];
    const ColumnIndex copy = add_column(output_.schema, column.type, column.nullable);
    output_.arguments.emplace_back(Packing{.column = copy});
    return copy;
  }

  const HeldCollection& list_;
  ScratchLink::Ptr table_;
  Program program_;
  Instruction emit_{.op = Op::kEmit};
  Output output_{.copies_rows = true};
  std::map<ColumnIndex, ColumnIndex> copied_;
};

// With plain tuples for the named tuples that compare as those do.
Packing as_compared(Packing packing, const HeldCollection& held) {
  if (packing.whole.has_fixed_fields && compares_as_tuple(held.classes.at(packing.whole.number))) {
    packing.whole = {};
  }
  for (Packing& item : packing.items) {
    item = as_compared(std::move(item), held);
  }
  return packing;
}

HeldCollection::Ptr upload_items(const HeldCollection& like, py::handle items, const Type& type) {
  GatherRequest request;
  Schema& schema = request.schema;
  schema.key = {add_column(schema, ColumnType::kInt)};
  std::vector<ColumnIndex> spare;
  Packing packing = add_packing(schema, type, spare);
  Definitions definitions{.records = like.records, .classes = like.classes};
  RecordBatch rows = RecordBatch::with_all_columns(schema);
  const auto send = [&] {
    request.runs.push_back(like.job->scratch()->write(
        schema, std::exchange(rows, RecordBatch::with_all_columns(schema))));
  };
  int64_t position = 0;
  for (py::handle item : items) {
    rows.columns[0].append(position++);
    CW_CHECK(pack(packing, to_value(item, definitions), rows));
    if (++rows.size == kRowsPerUpload) send();
  }
  if (rows.size > 0) send();
  return Copier::list_of(like, request, std::move(packing));
}

int64_t python_hash(const Packing& packing, const Schema& schema, const ColumnBatch& batch,
                    size_t row, Definitions& definitions) {
  if (!packing.column && packing.whole.is_row()) {
    TupleHash hash;
    for (const Packing& item : packing.items) {
      hash.add(python_hash(item, schema, batch, row, definitions));
    }
    return hash.finish();
  }
  const Column* const column = packing.column ? &schema.columns[*packing.column] : nullptr;
  if (column != nullptr && column->type == ColumnType::kInt && !column->nullable) {
    return hash_of_int(static_cast<const int64_t*>(batch.columns[*packing.column].values)[row]);
  }
  return py::hash(to_python(unpack(packing, schema, batch, row), definitions));
}

RecordBatch read_columns(const HeldCollection& held, std::span<const ColumnIndex> columns) {
  const Schema& schema = held.table->schema();
  RecordBatch rows = RecordBatch::with_columns(schema, columns);
  for (std::optional<Key> from = Key(); from;) {
    const Page page = held.table->read_page(
        {KeySet(KeyInterval{*from}), {columns.begin(), columns.end()}, kRowsPerUpload});
    if (page.records.size > 0) rows.append(page.records.view(schema), 0, page.records.size);
    from = page.resume;
  }
  return rows;
}

}  // namespace

HeldCollection::Ptr in_set_order(const HeldCollection::Ptr& set) {
  GatherRequest request;
  Schema& schema = request.schema;
  schema.key = {add_column(schema, ColumnType::kInt)};
  Packing items = *set->format.key;
  std::vector<ColumnIndex> columns;
  for_each_leaf(items, [&](Packing& leaf) {
    const Column& column = set->format.schema.columns[columns.emplace_back(*leaf.column)];
    leaf.column = add_column(schema, column.type, column.nullable);
  });
  std::vector<ColumnIndex> rising = columns;
  std::ranges::sort(rising);
  const RecordBatch arrivals = read_columns(*put_in_order(set), rising);
  const ColumnBatch members = arrivals.view(set->format.schema);
  Definitions definitions{.records = set->records, .classes = set->classes};
  std::vector<int64_t> hashes(members.size);
  for (size_t row = 0; row < members.size; ++row) {
    hashes[row] = python_hash(*set->format.key, set->format.schema, members, row, definitions);
  }
  const std::vector<uint32_t> order = set_order(hashes);
  for (size_t first = 0; first < order.size(); first += kRowsPerUpload) {
    RecordBatch rows = RecordBatch::with_all_columns(schema);
    rows.size = std::min<uint64_t>(kRowsPerUpload, order.size() - first);
    for (size_t position = first; position < first + rows.size; ++position) {
      rows.columns[0].append(static_cast<int64_t>(position));
    }
    for (size_t i = 0; i < columns.size(); ++i) {
      rows.columns[i + 1].append(members.columns[columns[i]],
                                 std::span(order).subspan(first, rows.size));
    }
    request.runs.push_back(set->job->scratch()->write(schema, std::move(rows)));
  }
  return Copier::list_of(*set, request, std::move(items));
}

HeldCollection::Ptr in_order_if_dense(const HeldCollection& set) {
  if (set.format.grouping != Grouping{ColumnType::kInt, false}) return nullptr;
  // CPython keeps a set under three fifths full.
  const auto least_slots = static_cast<int64_t>(std::bit_ceil(set.size() * 5 / 3));
  RowPass strays(set, {.name = "the members", .fold = Fold::kFirst});
  analysis::Builder& out = strays.out;
  out.branch(out.binary(strays.field(0), "&", strays.argument(Value::integer(-least_slots))),
             [&] { out.emit(0, {}); });
  const Link link = strays.run();
  if (link.calls.empty() || link.calls[0].size() > 0 || !CW_OPTIMISE("dense_sets")) return nullptr;
  HeldCollection members = set;
  members.format.value = Packing{0};
  return sorted_list(members, KeySet::all(), false, false);
}

HeldCollection::Ptr ranked(const HeldCollection& list, const KeySet& keys) {
  Copier copier(list);
  return copier.run(keys, copier.copy(*list.format.value));
}

HeldCollection::Ptr sorted_list(const HeldCollection& list, const KeySet& keys, bool paired,
                                bool reverse) {
  const Packing& whole = *list.format.value;
  if (paired && whole.items.size() != 2) return nullptr;
  const Packing key = as_compared(paired ? whole.items[0] : whole, list);
  if (!is_totally_ordered(type_of(key, list.format.schema))) return nullptr;
  Copier copier(list);
  Packing items = copier.copy(paired ? whole.items[1] : whole);
  copier.sort_by(key, reverse);
  try {
    return copier.run(keys, std::move(items));
  } catch (const PassFailed&) {
    list.job->scratch()->drop_runs();
    return nullptr;
  }
}

HeldCollection::Ptr reversed_list(const HeldCollection& list, const KeySet& keys) {
  Copier copier(list);
  Packing items = copier.copy(*list.format.value);
  copier.sort_by({list.format.position}, true);
  return copier.run(keys, std::move(items));
}

HeldCollection::Ptr zipped_lists(std::span<const HeldCollection::Ptr> lists, const KeySet& keys) {
  Copier copier(*lists.front());
  Packing tuple{.items = {copier.copy(*lists.front()->format.value)}};
  for (const HeldCollection::Ptr& other : lists.subspan(1)) {
    tuple.items.push_back(copier.copy_beside(*other));
  }
  return copier.run(keys, std::move(tuple));
}

HeldCollection::Ptr uploaded_keys(const HeldCollection& held, py::handle keys) {
  return upload_items(held, keys, type_of(*held.format.key, held.format.schema));
}

HeldCollection::Ptr uploaded_ints(const HeldCollection& held, py::handle ints) {
  return upload_items({.job = held.job, .records = held.records}, ints, type_of(Value::integer(0)));
}

HeldCollection::Ptr uploaded_list(const py::list& items, TableLink& job,
                                  const RecordClass& records) {
  Definitions definitions{.records = &records};
  Type type;
  for (const py::handle item : items) {
    if (!is_plain_key(item)) return nullptr;
    widen(type, to_value(item, definitions));
  }
  return upload_items({.job = &job, .records = &records}, items, type);
}

HeldCollection::Ptr retyped(const HeldCollection& held, py::handle empty) {
  auto copy = std::make_shared<HeldCollection>(held);
  copy->specimen = empty.attr("copy")();
  if (PySet_Check(empty.ptr())) copy->format.value.reset();
  return copy;
}

}  // namespace chunkwise
