#include "collections/held/amend.h"

#include <algorithm>
#include <map>
#include <set>

#include "pass/entry_reader.h"
#include "plan/route/routes.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

struct OldRow {
  Key row_key;
  Value key;
  int64_t position = 0;
};

// By the amendments' `row`.
std::map<Key, OldRow> read_old_rows(const HeldCollection::Ptr& held,
                                    std::span<const Amendment> amendments) {
  std::set<Key> wanted;
  std::vector<KeyInterval> intervals;
  for (const Amendment& amendment : amendments) {
    if (!amendment.row) continue;
    wanted.insert(*amendment.row);
    intervals.push_back(KeyInterval::with_prefix(*amendment.row));
  }
  std::map<Key, OldRow> rows;
  for (EntryReader reader(held, KeySet(std::move(intervals)), wanted.size() + 1, true);
       reader.advance();) {
    Key row_key = reader.row_key();
    const Key& start = *std::prev(wanted.upper_bound(row_key));
    rows[start] = {std::move(row_key), reader.key(), reader.position()};
  }
  return rows;
}

KeySet all_but(const std::map<Key, OldRow>& rows) {
  std::vector<KeyInterval> rest;
  Key from;
  for (const auto& [start, row] : rows) {
    rest.push_back({std::exchange(from, row.row_key.successor()), row.row_key});
  }
  rest.push_back({from});
  return KeySet(std::move(rest));
}

// Whether a set that is made from its members has the layout that it has.
bool has_no_history(const void* address) {
  const auto* set = static_cast<const PySetObject*>(address);
  return !PyAnySet_Check(address) ||
         (set->used <= 1 && set->fill == set->used && set->mask < PySet_MINSIZE);
}

class RowWriter {
 public:
  explicit RowWriter(HeldCollection& held)
      : format_(held.format),
        definitions_{.records = held.records, .classes = held.classes},
        rows_(RecordBatch::with_all_columns(held.format.schema)) {}

  // Unbound unless a copy would do.
  Value value_of(py::handle object) {
    std::vector<const void*> mutables;
    try {
      Value value = to_value(object, definitions_, &mutables);
      const bool keeps_order =
          !format_.orders_sets ||
          (std::ranges::all_of(mutables, has_no_history) &&
           !has_shape(type_of(value), [](auto& part) { return part.kind == Kind::kFrozenSet; }));
      return keeps_order && !holds_nan(value) ? value : Value();
    } catch (const NotPlainData&) {
      return {};
    }
  }

  bool add(const Value& key, py::handle object, int64_t position) {
    std::vector<int> writes(rows_.columns.size());
    const auto put = [&](std::optional<Packing>& packing, const Value& value) {
      for_each_leaf(*packing, [&](const Packing& leaf) { ++writes[*leaf.column]; });
      return value.bound() && pack(*packing, value, rows_);
    };
    if (format_.key && !put(format_.key, key)) return false;
    if (format_.value && !put(format_.value, value_of(object))) return false;
    if (format_.key && writes[0]++ == 0) {
      const std::optional<Value> group = format_.grouping.group_of(key, {});
      if (!group || !append_value(rows_.columns[0], *group)) return false;
    }
    rows_.columns[format_.position].append(position);
    ++writes[format_.position];
    for (size_t column = 0; column < writes.size(); ++column) {
      if (writes[column] == 0) rows_.columns[column].append_blank();
    }
    ++rows_.size;
    return std::ranges::all_of(writes.begin() + 1, writes.end(), [](int n) { return n <= 1; });
  }

  RecordBatch& rows() { return rows_; }

 private:
  RowFormat& format_;
  Definitions definitions_;
  RecordBatch rows_;
};

// Whether the new entries of a dict or set come after all others in the table too.
bool new_rows_come_last(const HeldCollection::Ptr& held, std::span<const Amendment> amendments) {
  std::vector<Key> rows;
  for (const auto& [entry, row] : amendments) {
    if (entry.is_new && row) rows.push_back(*row);
  }
  return rows.empty() || (std::ranges::is_sorted(rows) &&
                          !EntryReader(held, KeySet(KeyInterval{rows.front()}), 1).advance());
}

}  // namespace

bool is_tree(const HeldCollection& held, const Overlay& overlay) {
  Definitions definitions{.records = held.records, .classes = held.classes};
  std::vector<const void*> mutables;
  try {
    for (const auto* entries : {&overlay.written, &overlay.given}) {
      for (const Overlay::Entry& entry : *entries) {
        if (entry.value) to_value(entry.value, definitions, &mutables);
      }
    }
  } catch (const NotPlainData&) {
    return false;
  }
  std::ranges::sort(mutables);
  return std::ranges::adjacent_find(mutables) == mutables.end();
}

HeldCollection::Ptr amend(const HeldCollection& held, std::span<const Amendment> amendments) {
  const auto amended = std::make_shared<HeldCollection>(held);
  const std::map<Key, OldRow> old_rows = read_old_rows(amended, amendments);
  amended->in_order = held.in_order && new_rows_come_last(amended, amendments);
  RowWriter writer(*amended);
  for (const auto& [entry, row] : amendments) {
    if (!entry.value) continue;
    const OldRow* old = entry.is_new ? nullptr : &old_rows.at(*row);
    const bool fits = old != nullptr ? writer.add(old->key, entry.value, old->position)
                                     : writer.add(writer.value_of(entry.key), entry.value,
                                                  amended->position_bound++);
    if (!fits) return nullptr;
  }
  if (!is_plain_data(amended->format)) return nullptr;
  GatherRequest request = copy_of_rows(held, held.format.schema, all_but(old_rows));
  request.beside = held.table->table().id;
  if (writer.rows().size > 0) {
    request.runs.push_back(held.job->scratch()->write(request.schema, std::move(writer.rows())));
  }
  amended->table = ScratchLink::gather(*held.job, request);
  return amended;
}

}  // namespace chunkwise
