#include "plan/route/layouts.h"

#include <algorithm>
#include <functional>

#include "base/leading_hash.h"
#include "base/optimisation.h"
#include "plan/classify/cell_writer.h"
#include "plan/route/likely_types.h"
#include "program/sort_key.h"

namespace chunkwise::analysis {
namespace {

// The arguments of a LogRoute::Base.
constexpr uint32_t kBaseKey = 0;
constexpr uint32_t kBaseValue = 1;
constexpr uint32_t kBasePosition = 2;

void add_position(RowFormat& format) {
  format.position = add_column(format.schema, ColumnType::kInt);
  format.schema.columns.back().name = "position";
  format.schema.key.push_back(format.position);
}

void add_group(RowFormat& format, Grouping grouping, std::string name, bool is_hashed) {
  format.grouping = grouping;
  format.schema.key = {add_column(format.schema, grouping.type)};
  format.schema.columns.back().name = name == "..." ? "key" : std::move(name);
  format.schema.columns.back().is_hashed = is_hashed;
}

// The outputs share one schema, which grew as they were made.
void share_schema(LogRoute& route) {
  for (Column& column : route.format.schema.columns) {
    // A blank is no decimal.
    column.nullable |= column.type == ColumnType::kDecimal &&
                       route.outputs.size() + route.bases.size() > 1 && !route.format.value;
  }
  for (Output& output : route.outputs) {
    output.schema = route.format.schema;
  }
  for (LogRoute::Base& base : route.bases) {
    base.output.schema = route.format.schema;
  }
}

}  // namespace

Layouts::Layouts(const Basis& basis, const Log& log, const Misfit& seen)
    : basis_(basis), loop_(*basis.split), log_(log) {
  shows_sets_ = std::ranges::any_of(
      log.variables, [&](VariableIndex variable) { return loop_.facts[variable].layout_seen; });
  for (const SinkIndex sink : log.sinks) {
    Call& call = calls_.emplace_back(Call{sink, basis.arguments[sink]});
    const auto sighting = std::ranges::find(seen.sightings, sink, &CallSighting::sink);
    const bool is_seen = sighting != seen.sightings.end();
    // A fold may take a row's arguments from different calls, or add them up.
    if (loop_.program.sinks[sink].fold == Fold::kAll) call.origins = origins_of(sink);
    if (is_seen) call.values = sighting->values;
    for (size_t i = 0; i < call.arguments.size(); ++i) {
      Type& type = call.arguments[i].type;
      type = is_seen ? likely(type, sighting->arguments.at(i)) : likely(type);
      if (call.arguments[i].is_unused) call.unused.push_back(i);
    }
    if (!basis.in_order) {
      call.position = loop_.program.functions[loop_.program.sinks[sink].handler].parameters;
    }
  }
}

std::vector<Layouts::Origin> Layouts::origins_of(SinkIndex sink) const {
  const auto definitions = sole_definitions(loop_.body());
  const std::function<Origin(Register)> origin_of = [&](Register source) {
    const Instruction* const step = definitions[source];
    Origin origin;
    if (step == nullptr) return origin;
    if (step->op == Op::kMove) return origin_of(step->arguments[0]);
    if (step->op == Op::kField) origin.field = step->index;
    origin.is_record = step->op == Op::kRecord;
    if (step->op == Op::kMakeTuple) {
      std::ranges::transform(step->arguments, std::back_inserter(origin.items), origin_of);
    }
    return origin;
  };
  std::optional<std::vector<Origin>> agreed;
  for (const Function& function : loop_.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& emit) {
      if (emit.op != Op::kEmit || emit.index != sink) return;
      std::vector<Origin> own;
      if (&function == &loop_.body()) {
        std::ranges::transform(emit.arguments, std::back_inserter(own), origin_of);
      }
      agreed = !agreed || *agreed == own ? own : std::vector<Origin>();
    });
  }
  return agreed.value_or(std::vector<Origin>());
}

// A field that an `earlier` argument has put in a column is not kept again.
Packing Layouts::pack_once(Schema& schema, const Type& type, const Origin& origin,
                           const IndexSet& unread, const FieldPackings& earlier, FieldPackings& own,
                           std::vector<ColumnIndex>& spare) const {
  const auto known = origin.field ? earlier.find(*origin.field) : earlier.end();
  if (known != earlier.end() && !known->second.boxed && type_of(known->second, schema) == type &&
      CW_OPTIMISE("fields_once_a_row")) {
    return known->second;
  }
  Packing packing;
  const Program& program = loop_.program;
  if (origin.is_record && program.record_columns.size() <= kMostItemsInColumns &&
      schema.columns.size() + program.record_columns.size() <= kMaxColumns / 2) {
    packing.whole = Whole::record_of(program);
    std::vector<ColumnIndex>& columns = packing.whole.columns;
    std::erase_if(columns, [&](ColumnIndex column) { return unread.contains(column); });
    if (columns.empty()) columns = {program.record_columns[0]};  // Or it would pass for a tuple.
    for (const ColumnIndex column : columns) {
      const auto same = earlier.find(column);
      packing.items.push_back(
          same != earlier.end() && same->second.column && !same->second.boxed
              ? same->second
              : add_packing(schema, type_of(Packing{column}, program.record_schema()), spare));
    }
    return packing;
  }
  if (!origin.items.empty() && type.shapes.size() == 1 && type.shapes[0].kind == Kind::kTuple &&
      type.shapes[0].number == std::ssize(origin.items)) {
    for (size_t i = 0; i < origin.items.size(); ++i) {
      // One tuple's items are appended together, so they cannot share a column.
      const bool repeats =
          std::ranges::count(origin.items, origin.items[i]) > 1 || !origin.items[i].items.empty();
      const bool has_record = std::ranges::any_of(origin.items, &Origin::is_record);
      packing.items.push_back(pack_once(schema, type.shapes[0].parts[i],
                                        repeats ? Origin() : origin.items[i], unread,
                                        has_record ? FieldPackings() : earlier, own, spare));
    }
    return packing;
  }
  packing = add_packing(schema, type, spare, &loop_.program);
  if (origin.field) own.try_emplace(*origin.field, packing);
  return packing;
}

bool Layouts::is_possible() const {
  return !calls_.empty() && std::ranges::none_of(calls_, [&](const Call& call) {
    const Sink& sink = loop_.program.sinks[call.sink];
    // A cell's sink has no position, and state that the job's methods use can put it in any log.
    const bool lacks_position = !log_.has_entries && call.position >= call.arguments.size();
    return lacks_position || sink.fold == Fold::kSummary ||
           (sink.fold == Fold::kSum && has_kind(call.arguments[sink.keys].type, Kind::kList)) ||
           std::ranges::any_of(call.arguments, [&](const Argument& argument) {
             return holds_code(argument.type) || (shows_sets_ && argument.holds_loose_set);
           });
  });
}

size_t Layouts::count_values(SinkIndex sink, std::span<const uint32_t> arguments) const {
  const Call& call = *std::ranges::find(calls_, sink, &Call::sink);
  size_t count = 1;
  for (const uint32_t argument : arguments) {
    if (call.arguments[argument].is_leading_key) return SIZE_MAX;
    if (!call.values.empty()) count *= call.values.at(argument);
  }
  return count;
}

std::optional<Layouts::Call> Layouts::base_of(VariableIndex variable) const {
  const VariableFacts& facts = loop_.facts[variable];
  const Value& container = facts.container();
  const auto entries = entries_of(container);
  if (!facts.held && entries.empty()) return std::nullopt;
  Call call{.arguments = {{}, {}, {type_of(Value::integer(0))}},
            .position = kBasePosition,
            .base = variable};
  const bool is_list = container.kind() == Kind::kList;
  if (is_list || is_set(container)) call.unused = {is_list ? kBaseKey : kBaseValue};
  if (!is_list) call.key = kBaseKey;
  if (facts.held) {
    call.arguments[kBaseKey].type = facts.held->key;
    call.arguments[kBaseValue].type = facts.held->value;
  }
  for (size_t i = 0; i < entries.size(); ++i) {
    const bool is_value = is_list || (!is_set(container) && i % 2 == 1);
    widen(call.arguments[is_value ? kBaseValue : kBaseKey].type, entries[i]);
  }
  return call;
}

void Layouts::add_output(LogRoute& route, const Call& call, Output output) const {
  route.format.orders_sets = shows_sets_;
  output.sink = call.sink;
  output.arguments.resize(call.arguments.size());
  if (call.position) {
    output.arguments[*call.position] = Packing{route.format.position};
  } else {
    output.ticks = route.format.position;
  }
  if (call.base) {
    return route.bases.push_back({*call.base, loop_.facts[*call.base].value, std::move(output)});
  }
  // Only the last of a cell's calls may be replayed: an earlier one may have entries since deleted.
  output.keeps_ends = loop_.cell_sinks.contains(call.sink);
  route.outputs.push_back(std::move(output));
  const Sink& sink = loop_.program.sinks[call.sink];
  if (needs_each_addend(sink, loop_.program.functions[sink.handler])) {
    route.ordered_sums.push_back(call.sink);
  }
}

void Layouts::add_calls(LogRoute& route, const std::vector<Call>& calls) const {
  Schema& schema = route.format.schema;
  const Grouping grouping = route.format.grouping;
  std::optional<ColumnIndex> tag_column;
  if (calls.size() > 1) tag_column = add_column(schema, ColumnType::kInt);
  const ColumnIndex first_free = schema.columns.size();
  for (const Call& call : calls) {
    Output output{.tag_column = tag_column, .tag = &call - calls.data()};
    std::vector<ColumnIndex> spare;
    for (ColumnIndex column = first_free; column < schema.columns.size(); ++column) {
      spare.push_back(column);
    }
    const auto origin_of = [&](uint32_t i) {
      return i < call.origins.size() ? call.origins[i] : Origin();
    };
    const bool has_plain_key =
        call.key && !grouping.by_identity &&
        (!route.has_strays || Grouping::for_keys(call.arguments[*call.key].type) == grouping);
    FieldPackings fields;
    if (has_plain_key && std::ranges::count(call.unused, *call.key) == 0 &&
        origin_of(*call.key).field)
      fields[*origin_of(*call.key).field] = Packing{0};
    for (uint32_t i = 0; i < call.arguments.size(); ++i) {
      const Type& type = call.arguments[i].type;
      std::optional<Packing>& packing = output.arguments.emplace_back();
      if (i == call.position || std::ranges::count(call.unused, i) != 0) continue;
      if (i == call.key && has_plain_key) {
        packing = Packing{0};
        continue;
      }
      if (i == call.key) output.group = {i, grouping, route.has_strays};
      packing =
          pack_once(schema, type, origin_of(i), call.unread, FieldPackings(fields), fields, spare);
      if (packing->column.value_or(0) != 0)
        schema.columns[*packing->column].name = call.arguments[i].name;
    }
    add_output(route, call, std::move(output));
  }
  share_schema(route);
}

LogRoute Layouts::by_position(LogRoute::Way way) const {
  LogRoute route{way};
  add_position(route.format);
  add_calls(route, calls_);
  return route;
}

LogRoute Layouts::as_list(const std::vector<uint32_t>& items) const {
  std::vector<std::pair<Call, uint32_t>> calls;
  for (size_t i = 0; i < calls_.size(); ++i) {
    calls.emplace_back(calls_[i], items[i]);
  }
  if (auto base = base_of(log_.variables[0])) calls.emplace_back(std::move(*base), kBaseValue);
  LogRoute route{.way = LogRoute::Way::kHeld, .empty = Value::of_items(Kind::kList, {})};
  add_position(route.format);
  Type type;
  for (const auto& [call, item] : calls) {
    widen(type, call.arguments[item].type);
  }
  std::vector<ColumnIndex> spare;
  route.format.value = add_packing(route.format.schema, type, spare, &loop_.program);
  for (const auto& [call, item] : calls) {
    Output output;
    output.arguments.resize(call.arguments.size());
    output.arguments[item] = route.format.value;
    add_output(route, call, std::move(output));
  }
  share_schema(route);
  return route;
}

// A job seldom keeps state at None, even where its filter does not show that. The rows' group can
// then be the key itself, and not its identity beside it. A None costs one more round.
void Layouts::expect_no_none_keys(std::vector<Call>& calls) const {
  if (loop_.program.job_schema) return;
  std::vector<Call> narrowed = calls;
  Type all;
  size_t changed = 0;
  for (Call& call : narrowed) {
    if (!call.key) continue;
    Type& type = call.arguments[*call.key].type;
    if (!call.base && call.values.empty()) {
      changed += std::erase_if(type.shapes, [](auto& shape) { return shape.kind == Kind::kNone; });
    }
    if (type.shapes.empty()) return;
    widen(all, type);
  }
  if (changed > 0 && !Grouping::for_keys(all).by_identity && CW_OPTIMISE("keys_without_none")) {
    calls = std::move(narrowed);
  }
}

LogRoute Layouts::by_key(LogRoute route, std::optional<Grouping> joined,
                         const IndexSet& unread) const {
  std::vector<Call> calls = calls_;
  for (size_t i = 0; i < calls.size(); ++i) {
    calls[i].key = route.keys[i];
    calls[i].unread = unread;
  }
  for (const VariableIndex variable : route.cells) {
    if (auto base = base_of(variable)) calls.push_back(std::move(*base));
  }
  if (!joined) expect_no_none_keys(calls);
  Argument key;
  for (const Call& call : calls) {
    if (!call.key) continue;
    widen(key.type, call.arguments[*call.key].type);
    if (key.name == "...") key.name = call.arguments[*call.key].name;
  }
  const Schema& source = loop_.program.schema;
  const Grouping grouping = joined.value_or(Grouping::for_keys(key.type));
  route.is_at_leading_key = basis_.in_order &&
                            grouping == Grouping{source.columns[source.key[0]].type, false} &&
                            std::ranges::all_of(calls_, [&](const Call& call) {
                              const auto argument = route.keys[&call - calls_.data()];
                              return argument && call.arguments[*argument].is_leading_key;
                            });
  route.has_strays = joined && !joined->by_identity && Grouping::for_keys(key.type) != *joined;
  // Such tuples come nearly in order, so their rows can stay where they are.
  const auto starts_with_leading_key = [&](const Call& call) {
    const auto argument = route.keys[&call - calls_.data()];
    const std::vector<Origin> origins = origins_of(call.sink);
    return argument && *argument < origins.size() && !origins[*argument].items.empty() &&
           origins[*argument].items[0].field == source.key[0];
  };
  const bool is_clustered = basis_.in_order && !source.is_hashed() &&
                            std::ranges::all_of(calls_, starts_with_leading_key);
  // Such entries are likely to be joined to the job's table, which is in the order of its keys.
  const Schema& records = loop_.program.record_schema();
  const bool may_join_records =
      !loop_.reader && grouping == Grouping{records.columns[records.key[0]].type, false} &&
      std::ranges::any_of(route.cells, [&](auto cell) { return loop_.facts[cell].used_after; });
  add_group(route.format, grouping, key.name,
            route.is_at_leading_key ? source.is_hashed()
                                    : can_be_hashed(grouping.type) && !is_clustered &&
                                          !may_join_records && CW_OPTIMISE("hashed_keys"));
  add_position(route.format);
  add_calls(route, calls);
  return route;
}

void take_order_of_side(LogRoute& route, const Basis& basis) {
  if (route.is_at_leading_key || !route.beside) return;
  route.format.schema.columns[0].is_hashed =
      basis.split->facts[*route.beside].held->format.schema.is_hashed();
  share_schema(route);
}

std::optional<LogRoute> Layouts::as_own_entries() const {
  const Call& call = calls_[0];
  const Schema& source = loop_.program.schema;
  const Grouping grouping = Grouping::for_keys(call.arguments[0].type);
  if (!basis_.in_order || source.key.size() != 1 || !call.arguments[0].is_leading_key ||
      grouping != Grouping{source.columns[source.key[0]].type, false} ||
      holds_mutables(call.arguments[1].type) || loop_.cell_sinks.contains(call.sink)) {
    return std::nullopt;
  }
  LogRoute route{.way = LogRoute::Way::kHeld,
                 .is_at_leading_key = true,
                 .empty = emptied(loop_.facts[log_.variables[0]].container())};
  RowFormat& format = route.format;
  add_group(format, grouping, call.arguments[0].name, source.is_hashed());
  add_position(format);
  format.schema.key.pop_back();
  std::vector<ColumnIndex> spare;
  format.key = Packing{0};
  format.value = add_packing(format.schema, call.arguments[1].type, spare, &loop_.program);
  add_output(route, call, {.arguments = {format.key, format.value}});
  share_schema(route);
  return route;
}

// The sink's arguments are the group, the position, the key unless that is the group, the value
// unless it is a set's, and then perhaps whether there is an entry at all.
LogRoute Layouts::as_entries() const {
  LogRoute route{.way = LogRoute::Way::kHeld,
                 .empty = emptied(loop_.facts[log_.variables[0]].container())};
  RowFormat& format = route.format;
  add_group(format, basis_.grouping, loop_.program.schema.columns[0].name,
            loop_.program.schema.is_hashed());
  add_position(format);
  format.schema.key.pop_back();
  format.orders_sets = shows_sets_;
  const std::vector<Argument>& arguments = calls_[0].arguments;
  Output output{.arguments = {Packing{0}, Packing{format.position}}, .keeps_ends = true};
  const auto add = [&] {
    std::vector<ColumnIndex> spare;
    const Type& type = arguments[output.arguments.size()].type;
    return *output.arguments.emplace_back(add_packing(format.schema, type, spare, &loop_.program));
  };
  format.key = format.grouping.by_identity ? add() : Packing{0};
  if (!is_set(loop_.facts[log_.variables[0]].value)) format.value = add();
  if (output.arguments.size() < arguments.size()) output.condition = output.arguments.size();
  output.sink = calls_[0].sink;
  route.outputs = {std::move(output)};
  share_schema(route);
  return route;
}

}  // namespace chunkwise::analysis
