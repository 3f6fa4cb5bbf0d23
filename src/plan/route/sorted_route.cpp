#include "plan/route/sorted_route.h"

#include "base/optimisation.h"

namespace chunkwise {
namespace {

// What boxes and unions hold is known only once their rows have been made.
bool has_plain_columns(const Packing& packing) {
  if (packing.column) return !packing.boxed;
  return packing.whole.kind == Kind::kTuple &&
         std::ranges::all_of(packing.items, has_plain_columns);
}

}  // namespace

void sort_rows(LogRoute& route, const Log& log, const SortWish& wish) {
  RowFormat& format = route.format;
  if (log.variables != std::vector{wish.list} || route.way != LogRoute::Way::kHeld || format.key ||
      !format.value || route.groups || !route.bases.empty() ||
      (wish.is_paired && format.value->items.size() != 2)) {
    return;
  }
  const Packing& key = wish.is_paired ? format.value->items[0] : *format.value;
  if (!has_plain_columns(key) || !is_totally_ordered(type_of(key, format.schema)) ||
      !CW_OPTIMISE("sorted_as_built")) {
    return;
  }
  const ColumnIndex column = add_column(format.schema, sort_column_type(key, format.schema));
  format.schema.key = {column, format.position};
  for (Output& output : route.outputs) {
    output.schema = format.schema;
    output.order = {key, column, wish.is_reversed};
  }
}

}  // namespace chunkwise
