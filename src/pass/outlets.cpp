#include "pass/outlets.h"

#include <algorithm>

#include "base/codec.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "pass/asked_summaries.h"
#include "pass/consumer.h"
#include "pass/pilot.h"
#include "pass/stream_context.h"
#include "plan/route/row_folds.h"
#include "program/compare.h"
#include "runtime/group_index.h"
#include "runtime/leaders.h"

namespace chunkwise {
namespace {

// More lists than this keep the workers busy with one each, and cost less as the rows of one table,
// unless they are longer than this.
constexpr size_t kListsWorthTables = 16;
constexpr SizeCap kLongestListInARow{50'000};
constexpr int kMaxAdaptations = 24;
constexpr int64_t kMaxPosition = int64_t{1} << 62;
// A node with less memory holds smaller collections, and makes fewer rows at a time.
constexpr uint64_t kPortionsInLimit = 4;

bool has_sink(const Log& log, SinkIndex sink) {
  return std::ranges::count(log.sinks, sink) != 0;
}

bool has_parts(const std::optional<Packing>& packing) {
  return packing && (packing->boxed || !packing->column);
}

void take_limits(SinkOptions& options, const SinkOptions& limits) {
  options.most_rows = limits.most_rows;
  options.leaders = limits.leaders;
  options.trial_rows = limits.trial_rows;
  options.most_per_record = limits.most_per_record;
  options.all_records = limits.all_records;
}

ScratchId id_of(TableLink& table) {
  const auto* const scratch = dynamic_cast<ScratchLink*>(&table);
  return scratch != nullptr ? scratch->table().id : ScratchId();
}

Situation::Source kind_of(TableLink& source, const Holding& holding) {
  using enum Situation::Source;
  if (&source == holding.job) return kJobsTable;
  if (id_of(source)) return kScratch;
  return dynamic_cast<Consumer*>(&source) != nullptr ? kStream : kOtherStored;
}

uint64_t nodes_seen(const PassContext& context) {
  size_t nodes = context.receipt.statistics.nodes.size();
  if (context.holding.stream == nullptr) return nodes;
  for (const PassReceipt& receipt : context.holding.stream->receipts) {
    nodes = std::max(nodes, receipt.statistics.nodes.size());
  }
  return nodes;
}

// As the calls of a LogRoute::Base.
CallTable calls_of(const Value& container) {
  auto items = container.items();
  if (container.kind() == Kind::kDefaultDict) items = items.first(items.size() - 1);
  const size_t stride = container.kind() == Kind::kList || container.kind() == Kind::kSet ? 1 : 2;
  CallTable calls{.operands = std::vector<ValueColumn>(3)};
  for (size_t i = 0; i < items.size(); i += stride) {
    calls.operands[0].push_back(items[i]);
    calls.operands[1].push_back(items[i + stride - 1]);
    calls.operands[2].push_back(Value::integer(static_cast<int64_t>(calls.size())));
    calls.ticks.push_back(calls.size());
  }
  return calls;
}

}  // namespace

Program with_calls(Program program, std::span<const SinkIndex> sinks, bool of_others) {
  for (Function& function : program.functions) {
    for_each_instruction(function.body, [&](Instruction& step) {
      if (step.op != Op::kEmit || (std::ranges::count(sinks, step.index) == 0) == of_others) return;
      // An argument that is unset must still raise.
      step = {.op = Op::kMakeTuple, .arguments = step.arguments, .line = step.line};
    });
  }
  return program;
}

std::vector<WrittenRun> copy_rows(const Program& program, const Output& output, TableLink& table,
                                  Definitions& definitions, PassReceipt& receipt,
                                  const KeySet& keys) {
  Link link = run_without_replay(program, {}, {keys}, {output}, table, definitions, receipt);
  if (link.end == LinkEnd::kStop) throw CannotRegroup{"its entries cannot be copied"};
  return std::move(link.runs);
}

Outlets::Outlets(const Plan& plan, TableLink& source, const GatheredLog* gathered, bool reads_all,
                 PassContext& context)
    : plan_(plan),
      source_(source),
      position_bound_(gathered != nullptr ? gathered->position_bound
                                          : context.holding.position_bound),
      has_whole_keys_(gathered != nullptr && gathered->route.whole_keys),
      context_(context),
      situation_{.hold_above = Holding::threshold,
                 .most_taken = Holding::most_taken,
                 .source = kind_of(source, context.holding),
                 .reads_all = reads_all,
                 .is_of_hot_key = context.holding.hot_keys_around > 0,
                 .may_regroup = context.may_regroup,
                 .sort = context.holding.sort} {
  if (context.may_regroup && !plan.logs.empty() && !context.holding.known->large_logs.empty()) {
    const auto& known = context.holding.known->large_logs;
    const auto lesson = known.find(encode(plan.program));
    is_foreseen_ = lesson != known.end();
    if (is_foreseen_) situation_.seen = lesson->second;
  }
  choose();
}

void Outlets::choose() {
  situation_.records = context_.may_regroup ? context_.holding.job->rough_size() : 0;
  situation_.rows = source_.rough_size();
  situation_.nodes = nodes_seen(context_);
  situation_.may_relay = !context_.carrying && may_carry_otherwise();
  auto chosen = plan_pass(plan_, situation_);
  if (const auto* const carrying = std::get_if<Carrying>(&chosen))
    throw PassFailed{.remedy = PassFailed::Remedy::kCarry, .carrying = *carrying};
  if (auto* const obstacle = std::get_if<CannotRegroup>(&chosen)) throw std::move(*obstacle);
  tactics_ = std::get<Tactics>(std::move(chosen));
  for (const Outlet& outlet : tactics_.outlets) {
    context_.has_regrouped |= outlet.route.has_value();
    if (outlet.joint) context_.joint_logs.push_back(outlet.joint);
  }
}

std::optional<Misfit> Outlets::foresee(const Rounds& rounds) {
  if (std::exchange(is_foreseen_, true) || !tactics_.wants_pilot || !CW_OPTIMISE("pilots"))
    return std::nullopt;
  Misfit misfit = Pilot(rounds, context_.holding.known->sample).foresee();
  context_.holding.known->large_logs.try_emplace(encode(plan_.program));
  if (misfit.sightings.empty()) return std::nullopt;
  CW_PROBE("a pilot foresaw a large log");
  return misfit;
}

Program Outlets::program() const {
  Program program = plan_.program;
  for (const Outlet& outlet : tactics_.outlets) {
    if (!outlet.route) continue;
    if (outlet.is_streamed) program = with_calls(std::move(program), outlet.log->sinks, true);
    for (const Output& output : outlet.route->outputs) {
      Sink& sink = program.sinks[output.sink];
      // Which scores with parts fail to compare depends on which of them meet.
      sink.keep_displaced |= sink.fold == Fold::kBest && has_parts(output.arguments[sink.keys]);
      // Finding each call's group is wasted if they all become rows.
      const bool lists_all = std::ranges::count(outlet.route->ordered_sums, output.sink) != 0;
      if (lists_all && outlet.is_forced && !output.keeps_ends) sink.fold = Fold::kAll;
    }
  }
  return program;
}

bool Outlets::may_carry_otherwise() const {
  return !plan_.program.job_schema && context_.may_replan && context_.may_regroup &&
         context_.carrying != Carrying::kScalars && source_.rough_size() > Holding::threshold;
}

void Outlets::configure(RoundArguments& arguments) const {
  std::vector<SinkOptions>& options = arguments.inputs.sinks;
  arguments.portion =
      std::clamp<uint64_t>(Holding::threshold / kPortionsInLimit, 1, arguments.portion);
  for (const SinkIndex sink : plan_.limited) {
    if (context_.may_regroup) options[sink].most_rows = Holding::threshold;
  }
  ask_for_summaries(plan_.program, options);
  for (const Outlet& outlet : tactics_.outlets) {
    for (const SinkIndex sink : outlet.log->sinks) {
      if (outlet.limits) take_limits(options[sink], *outlet.limits);
    }
    if (!outlet.route || outlet.is_streamed) continue;
    for (const SinkIndex sink : outlet.route->ordered_sums) {
      options[sink].ordered = true;
    }
    for (Output output : outlet.route->outputs) {
      output.least_rows = outlet.least_rows;
      output.keeps_ends &= !(has_whole_keys_ && outlet.log->has_entries);
      arguments.outputs.push_back(std::move(output));
    }
  }
}

void Outlets::allow_more(RoundArguments& arguments) const {
  std::vector<SinkIndex> sinks = context_.may_regroup ? plan_.limited : std::vector<SinkIndex>();
  for (const Outlet& outlet : tactics_.outlets) {
    if (outlet.limits && outlet.log->leaders.count == 0)
      std::ranges::copy(outlet.log->sinks, std::back_inserter(sinks));
  }
  for (const SinkIndex sink : analysis::IndexSet(sinks)) {
    SinkOptions& options = arguments.inputs.sinks[sink];
    const double rows = tactics_.excess * double(options.most_rows);
    options.most_rows = rows < double(UINT64_MAX) ? static_cast<uint64_t>(rows) : UINT64_MAX;
    options.most_per_record *= tactics_.excess;
  }
}

std::vector<LargeLog> Outlets::large_logs() const {
  return chunkwise::large_logs(plan_, tactics_, situation_);
}

void Outlets::adapt(const Misfit& misfit) {
  CW_PROBE("a log did not fit");
  for (const CallSighting& seen : misfit.sightings) {
    if (plan_.program.sinks.at(seen.sink).fold == Fold::kSummary)
      throw PassFailed{PassFailed::Remedy::kWithdrawn};
    situation_.seen.add(seen);
  }
  if (++adaptations_ > kMaxAdaptations) throw CannotRegroup{"its values keep changing their types"};
  context_.holding.known->large_logs[encode(plan_.program)] = situation_.seen;
  context_.holding.job->scratch()->drop_runs();
  choose();
}

bool Outlets::keep_leaders(Link& link) {
  bool are_known = true;
  for (Outlet& outlet : tactics_.outlets) {
    if (!outlet.limits || outlet.limits->leaders.count == 0 || link.calls.empty()) continue;
    Leaders& leaders = outlet.limits->leaders;
    CallTable& table = link.calls[outlet.log->sinks[0]];
    if (link.end == LinkEnd::kStop || context_.stopping) {
      // The driver goes on with the loop, so any group may yet lead.
      are_known &= table.hidden == 0 && !leaders.by_leading_key;
      outlet.limits = {.most_rows = Holding::threshold};
    } else if (!chunkwise::keep_leaders(leaders, table)) {
      CW_PROBE("hidden groups might have led");
      are_known = false;
      leaders.guess_from = UINT64_MAX;
    }
  }
  return are_known;
}

// The calls that pieces kept become one more run.
void Outlets::upload_rest(const Outlet& outlet, Link& link) const {
  std::vector<Output> outputs = outlet.route->outputs;
  std::erase_if(outputs, [](const Output& output) { return !output.split_by.empty(); });
  for (Output& output : outputs) {
    output.keeps_ends = false;
  }
  const bool are_strays = !link.runs.empty();
  for (WrittenRun& written :
       write_outputs(plan_.program, outputs, link.calls, *context_.holding.job->scratch())) {
    // However many pieces there were, the others' runs should be the ones to stay in place.
    if (are_strays) written.run.ends.reset();
    link.runs.push_back(std::move(written));
  }
}

void Outlets::add_totals(Link& link) const {
  uint64_t tick = 0;
  for (const WrittenRun& written : link.runs) {
    tick = std::max<uint64_t>(tick, written.run.first_position + written.ticks);
  }
  for (auto [sink, totals] : context_.totals) {
    const auto takes_them = [&, own = sink](const Outlet& outlet) {
      return has_sink(*outlet.log, own) && outlet.is_forced && outlet.route &&
             outlet.route->way == LogRoute::Way::kByKey && !outlet.route->groups;
    };
    if (link.end == LinkEnd::kStop || link.calls.at(sink).size() > 0 ||
        std::ranges::none_of(tactics_.outlets, takes_them))
      throw CannotRegroup{"its heavy hitters cannot be set apart"};
    std::ranges::generate(totals.ticks, [&] { return tick++; });
    link.calls[sink] = std::move(totals);
  }
}

std::vector<GatheredLog> Outlets::gather(Link& link) {
  add_totals(link);
  std::vector<Outlet*> leaving;
  std::vector<GatheredLog> logs;
  for (Outlet& outlet : tactics_.outlets) {
    const auto has_left = [&] {
      return std::ranges::any_of(
          link.runs, [&](const WrittenRun& run) { return has_sink(*outlet.log, run.sink); });
    };
    if (outlet.is_streamed && link.records > 0) logs.push_back({outlet.log, *outlet.route});
    if (!outlet.route || outlet.is_streamed || (!outlet.is_forced && !has_left())) continue;
    if (!link.calls.empty()) upload_rest(outlet, link);
    // With no calls a variable stays as it is; with no entries it is empty.
    if (has_left() || outlet.log->has_entries) leaving.push_back(&outlet);
  }
  for (const Outlet* outlet : leaving) {
    if (outlet->route->is_family) {
      logs.push_back(gather_family(*outlet, runs_by_table(*outlet, link)));
      continue;
    }
    for (std::vector<WrittenRun>& runs : runs_by_table(*outlet, link)) {
      logs.push_back(gather(*outlet, std::move(runs)));
    }
  }
  context_.totals.clear();
  return logs;
}

std::vector<std::vector<WrittenRun>> Outlets::runs_by_table(const Outlet& outlet,
                                                            const Link& link) const {
  std::vector<std::vector<WrittenRun>> tables(1);
  GroupIndex groups(1, {});
  uint64_t rows = 0;
  for (const WrittenRun& written : link.runs) {
    if (has_sink(*outlet.log, written.sink)) rows += written.run.rows;
  }
  const size_t most_tables =
      std::clamp<size_t>(rows / kLongestListInARow, kListsWorthTables, kFewGroups);
  for (const WrittenRun& written : link.runs) {
    if (!has_sink(*outlet.log, written.sink)) continue;
    const size_t table = written.group.bound() ? groups.insert({&written.group, 1}) : 0;
    if (table == most_tables) {
      const Sink& sink = plan_.program.sinks[written.sink];
      throw Misfit{{CallSighting::of_varied(written.sink, sink.keys + sink.operands)}};
    }
    tables.resize(std::max(tables.size(), table + 1));
    tables[table].push_back(written);
  }
  return tables;
}

GatheredLog Outlets::gather(const Outlet& outlet, std::vector<WrittenRun> runs) {
  GatheredLog gathered{outlet.log, *outlet.route};
  if (!runs.empty()) gathered.group = runs.front().group;
  LogRoute& route = gathered.route;
  const int64_t stride = outlet.log->has_entries ? 1 : plan_.stride;
  if (stride != 0 && position_bound_ > kMaxPosition / stride) {
    throw CannotRegroup{"it makes too many changes for one record"};
  }
  int64_t own_bound = position_bound_ * stride;
  for (WrittenRun& written : runs) {
    if (stride != 0) written.run.first_position = 0;
    if (stride == 0)
      own_bound = std::max<int64_t>(own_bound, written.run.first_position + written.ticks);
  }
  std::vector<WrittenRun> all;
  const auto add = [&](std::vector<WrittenRun> more, int64_t bound) {
    for (WrittenRun& written : more) {
      written.run.first_position += gathered.position_bound;
      all.push_back(std::move(written));
    }
    gathered.position_bound += bound;
  };
  for (const LogRoute::Base& base : route.bases) {
    int64_t bound = 0;
    std::vector<WrittenRun> written = write_base(base, bound);
    add(std::move(written), bound);
  }
  add(std::move(runs), own_bound);
  note_boxes(route, all);

  GatherRequest request{.schema = route.format.schema,
                        .position = route.format.position,
                        .beside = outlet.log->has_entries ? id_of(source_) : neighbour_of(route),
                        .whole_keys = route.whole_keys,
                        .is_for_one_pass = route.way != LogRoute::Way::kHeld,
                        .folds = find_row_folds(plan_, *outlet.log, route)};
  std::ranges::transform(all, std::back_inserter(request.runs), &WrittenRun::run);
  if (route.beside) {
    const ScratchTable& side = context_.holding.variables.at(*route.beside)->table->table();
    uint64_t rows = 1;
    for (const RowRun& run : request.runs) {
      rows += run.rows;
    }
    request.joined_bytes = side.bytes / std::max(rows, side.rows);
  }
  gathered.table = ScratchLink::gather(*context_.holding.job, request);
  gathered.in_key_order = route.format.schema.key[0] == route.format.position ||
                          (route.is_at_leading_key && route.bases.empty());
  return gathered;
}

// The sets come in the order of their keys, if those have one, as a job tends to take them.
GatheredLog Outlets::gather_family(const Outlet& outlet,
                                   std::vector<std::vector<WrittenRun>> sets) {
  std::vector<std::vector<WrittenRun>*> ordered;
  int64_t share = 0;
  for (std::vector<WrittenRun>& set : sets) {
    const auto is_later = [&](auto* other) {
      return compare(other->at(0).group, set[0].group) > 0;
    };
    ordered.insert(std::ranges::find_if(ordered, is_later), &set);
    for (const WrittenRun& written : set) {
      share = std::max<int64_t>(share, written.run.first_position + written.ticks);
    }
  }
  std::vector<WrittenRun> runs;
  std::vector<Value> family;
  for (std::vector<WrittenRun>* set : ordered) {
    for (const WrittenRun& written : *set) {
      runs.emplace_back(written).run.first_position += share * std::ssize(family);
    }
    family.push_back(set->front().group);
  }
  GatheredLog gathered = gather(outlet, std::move(runs));
  gathered.position_bound = share * std::ssize(family);
  gathered.family = std::move(family);
  LogRoute& route = gathered.route;
  route.format.key = route.outputs[0].arguments[*route.keys[0]];
  route.empty = Value::of_items(Kind::kSet, {});
  return gathered;
}

std::vector<WrittenRun> Outlets::write_base(const LogRoute::Base& base, int64_t& bound) {
  std::vector<WrittenRun> runs;
  try {
    if (base.value.bound()) {
      CallTable calls = calls_of(base.value);
      bound = static_cast<int64_t>(calls.size());
      runs = write_outputs(plan_.program, {&base.output, 1}, {&calls, 1},
                           *context_.holding.job->scratch());
    } else {
      const HeldCollection& held = *context_.holding.variables.at(base.variable);
      bound = held.position_bound;
      runs = copy_rows(plan_copy(plan_, base.variable).program, base.output, *held.table,
                       context_.definitions, context_.receipt);
    }
  } catch (const Misfit&) {
    throw CannotRegroup{"its entries do not fit their columns"};
  }
  for (WrittenRun& written : runs) {
    written.run.first_position = 0;
  }
  return runs;
}

// The table whose rows have the same keys, so that none need move.
std::optional<ScratchId> Outlets::neighbour_of(const LogRoute& route) const {
  if (route.is_at_leading_key) return id_of(source_);
  if (!route.beside) return std::nullopt;
  return context_.holding.variables.at(*route.beside)->table->table().id;
}

}  // namespace chunkwise
