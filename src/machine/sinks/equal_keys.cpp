#include "machine/sinks/equal_keys.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "machine/sinks/column_builder.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

// A record is known by its key alone.
bool compares_by_cells(const Form& form) {
  return form.items.empty() ||
         (kTuples.has(form.tag) && std::ranges::all_of(form.items, compares_by_cells));
}

}  // namespace

EqualKeys::EqualKeys(Machine& machine, std::span<const Form> forms)
    : machine_(machine),
      forms_(forms),
      starts_with_cells_(std::ranges::all_of(forms, compares_by_cells)) {
  clear();
}

void EqualKeys::clear() {
  cells_.clear();
  slots_.clear();
  values_.reset();
  if (!starts_with_cells_) values_.emplace(forms_.size(), machine_.program().classes);
}

uint32_t EqualKeys::insert(std::span<const Cell> keys) {
  if (values_) return insert_values(keys);
  try {
    return insert_cells(keys);
  } catch (const Raised&) {
    CW_PROBE("codegen.keys_need_values");
  }
  values_.emplace(forms_.size(), machine_.program().classes);
  for (size_t first = 0; first < cells_.size(); first += keys.size())
    insert_values(std::span(cells_).subspan(first, keys.size()));
  cells_.clear();
  return insert_values(keys);
}

uint32_t EqualKeys::insert_cells(std::span<const Cell> keys) {
  const uint64_t hash = __builtin_bswap64(hash_spread(machine_, keys));  // Its high bits are best.
  const auto matches = [&](uint32_t group) {
    return are_same_keys(machine_, keys,
                         std::span(cells_).subspan(group * keys.size(), keys.size()));
  };
  return slots_.find_or_add(hash, matches,
                            [&] { std::ranges::copy(keys, std::back_inserter(cells_)); });
}

uint32_t EqualKeys::insert_values(std::span<const Cell> keys) {
  scratch_.clear();
  for (const Form& form : forms_)
    scratch_.push_back(make_value(form, keys));
  return values_->insert(scratch_);
}

Value EqualKeys::make_value(const Form& form, std::span<const Cell>& cells) const {
  if (form.items.empty()) return machine_.to_value(std::exchange(cells, cells.subspan(1)).front());
  std::vector<Value> items;
  for (const Form& item : form.items)
    items.push_back(make_value(item, cells));
  return whole_of(machine_.program(), form.tag, form.number).make(std::move(items));
}

}  // namespace chunkwise::codegen
