#include "plan/route/row_folds.h"

#include <algorithm>

#include "base/optimisation.h"

namespace chunkwise {
namespace {

RowFold fold_of(const Sink& sink, const Output& output, const LogRoute& route) {
  if (output.keeps_ends || output.condition) return {};
  RowFold fold;
  for (const std::optional<Packing>& key : std::span(output.arguments).first(sink.keys)) {
    if (!key) return {};
    for_each_leaf(*key, [&](const Packing& leaf) { fold.keys.push_back(*leaf.column); });
  }
  if (sink.fold == Fold::kFirst && !sink.limit) fold.keep = RowFold::Keep::kFirst;
  if (sink.fold == Fold::kLast) fold.keep = RowFold::Keep::kEnds;
  if (sink.fold == Fold::kSum && std::ranges::count(route.ordered_sums, output.sink) == 0) {
    const std::optional<Packing>& addend = output.arguments.at(sink.keys);
    if (!addend || !addend->column) return {};
    const Column& column = output.schema.columns[fold.sum = *addend->column];
    if (column.type == ColumnType::kInt && !column.nullable) fold.keep = RowFold::Keep::kSum;
  }
  return fold.keep == RowFold::Keep::kAll ? RowFold() : fold;
}

}  // namespace

RowFolds find_row_folds(const Plan& plan, const Log& log, const LogRoute& route) {
  if (route.way != LogRoute::Way::kByKey || !log.is_folded || plan.stride != 0 || route.groups) {
    return {};
  }
  RowFolds folds{route.outputs.front().tag_column};
  bool has_any = false;
  for (const Output& output : route.outputs) {
    const RowFold fold = fold_of(plan.program.sinks[output.sink], output, route);
    has_any |= fold.keep != RowFold::Keep::kAll;
    folds.by_tag.resize(std::max<size_t>(folds.by_tag.size(), output.tag + 1));
    folds.by_tag[output.tag] = fold;
  }
  return has_any && CW_OPTIMISE("folds_on_the_way") ? folds : RowFolds();
}

}  // namespace chunkwise
