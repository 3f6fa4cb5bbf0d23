#include "pass/outlets.h"

#include <algorithm>

#include "base/codec.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "pass/asked_summaries.h"
#include "pass/consumer.h"
#include "pass/pilot.h"
#include "plan/choice.h"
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
// A call without a fold runs the analyst's own code, which takes this many times as long.
constexpr uint64_t kCostOfLoggedCall = 16;
// A piece with this share of the calls that the driver takes expects there to be too many.
constexpr uint64_t kExpectedPieces = 16;
// Merging a group that is never replayed costs this many times less.
constexpr uint64_t kUnreplayedPerCall = 16;
// A node with less memory holds smaller collections, and makes fewer rows at a time.
constexpr uint64_t kPortionsInLimit = 4;
constexpr uint64_t kGroupsWorthAGuess = 1024;
// A piece gives up on a log after this share of its limit, if it is set to pass that this many
// times.
constexpr uint64_t kTrialsInLimit = 32;
constexpr uint64_t kSafetyOfForecast = 2;
// Sending a row takes about as long as passing over this many records.
constexpr uint64_t kRecordsPerMovedRow = 24;
// A relay visits every holder in turn. Past this many records, in terms of Holding::threshold, a
// shuffle is worth it if it gives several lanes side by side (journal/lanes-without-queues.md).
constexpr double kThresholdsInLongRelay = 2048;
constexpr double kMoreForEachCall = 6400;  // That a record makes.
constexpr uint64_t kKeysWorthLanes = 8;
// A joint stage looks at the entries of all its dicts for each key.
constexpr size_t kMostSiblings = 8;
// Every loop pays for its pilot and one in five gains, so a round must ask a dozen nodes or so
// (journal/fewer-steps.md).
constexpr SizeCap kThresholdsWorthAPilot{512};

bool has_sink(const Log& log, SinkIndex sink) {
  return std::ranges::count(log.sinks, sink) != 0;
}

// As a dict comprehension does, whose keys seldom repeat.
bool only_assigns_entries(const Program& program, const Log& log) {
  return std::ranges::all_of(log.sinks, [&](SinkIndex sink) {
    return program.sinks[sink].fold == Fold::kLast && program.sinks[sink].keys == 1;
  });
}

bool has_parts(const std::optional<Packing>& packing) {
  return packing && (packing->boxed || !packing->column);
}

void add_sibling(Log& log, const Log& other) {
  log.sinks.insert(log.sinks.end(), other.sinks.begin(), other.sinks.end());
  log.variables.insert(log.variables.end(), other.variables.begin(), other.variables.end());
  log.must_stay |= other.must_stay;
}

ScratchId id_of(TableLink& table) {
  const auto* const scratch = dynamic_cast<ScratchLink*>(&table);
  return scratch != nullptr ? scratch->table().id : ScratchId();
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

uint64_t most_rows_of(const Log& log, const LogRoute* route) {
  const bool only_appends = route != nullptr && route->way == LogRoute::Way::kHeld;
  return Holding::threshold / (log.is_folded || only_appends ? 1 : kCostOfLoggedCall);
}

std::vector<WrittenRun> copy_rows(const Program& program, const Output& output, TableLink& table,
                                  Definitions& definitions, PassReceipt& receipt,
                                  const KeySet& keys) {
  Link link = run_without_replay(program, {}, {keys}, {output}, table, definitions, receipt);
  if (link.end == LinkEnd::kStop) throw CannotRegroup{"its entries cannot be copied"};
  return std::move(link.runs);
}

Outlets::Outlets(const Plan& plan, TableLink& source, const GatheredLog* gathered,
                 PassContext& context)
    : plan_(plan),
      source_(source),
      position_bound_(gathered != nullptr ? gathered->position_bound
                                          : context.holding.position_bound),
      has_whole_keys_(gathered != nullptr && gathered->route.whole_keys),
      context_(context) {
  if (has_serial_carry(plan)) ask_for_relay(Carrying::kAllIfSerial);
  for (const Log& log : plan.logs) {
    if (!context.may_regroup && log.must_stay) throw CannotRegroup{"its state must be regrouped"};
    if (!context.may_regroup || (!log.must_stay && is_summarised(plan.program, log))) continue;
    Outlet& outlet = outlets_.emplace_back(Outlet{.log = &log, .is_forced = log.must_stay});
    outlet.leaders = log.leaders;
    outlet.leaders.guess_from = std::min(kGroupsWorthAGuess, Holding::threshold / kExpectedPieces);
    const bool reads_many = id_of(source) && source.rough_size() > most_rows_of(log);
    outlet.is_forced |= reads_many && log.has_call_per_row && log.leaders.count == 0;
    // A stage that follows an exchange is dear to run twice, and has no folds to spoil.
    if (outlet.is_forced || plan.stride != 0 || is_of_hot_key(log) ||
        (reads_many && only_assigns_entries(plan.program, log))) {
      find_route(outlet);
    }
  }
  if (outlets_.empty()) return;
  const auto& known = context.holding.known->large_logs;
  const auto lesson = known.empty() ? known.end() : known.find(encode(plan.program));
  is_foreseen_ = lesson != known.end();
  learn(is_foreseen_ ? lesson->second : Misfit());
}

// A hot key is split only if it has many records, so its calls by key are likely to be many too.
bool Outlets::is_of_hot_key(const Log& log) const {
  const auto keeps_all = [&](SinkIndex sink) {
    return plan_.program.sinks[sink].fold == Fold::kAll;
  };
  if (context_.holding.hot_keys_around == 0 || log.is_folded ||
      !std::ranges::all_of(log.sinks, keeps_all)) {
    return false;
  }
  const std::optional<LogRoute> route = choose_route(plan_, log, seen_);
  return route && route->way == LogRoute::Way::kByKey;
}

void Outlets::foresee(const Rounds& rounds) {
  const auto is_open = [](const SinkOptions& options) { return options.all_records > 0; };
  if (std::exchange(is_foreseen_, true) || &source_ != context_.holding.job ||
      context_.holding.hot_keys_around > 0 ||
      source_.rough_size() / kThresholdsWorthAPilot < Holding::threshold ||
      std::ranges::none_of(rounds.arguments().inputs.sinks, is_open) || !CW_OPTIMISE("pilots")) {
    return;
  }
  Misfit misfit = Pilot(rounds, context_.holding.known->sample).foresee();
  context_.holding.known->large_logs.try_emplace(encode(plan_.program));
  if (misfit.sightings.empty()) return;
  CW_PROBE("a pilot foresaw a large log");
  throw std::move(misfit);
}

// Each would take a shuffle and a round of its own.
void Outlets::join_siblings() {
  const auto is_by_key = [](const Outlet& outlet) {
    return outlet.is_forced && outlet.route && outlet.route->way == LogRoute::Way::kByKey &&
           !outlet.route->groups && !outlet.log->has_entries && outlet.log->is_folded &&
           outlet.route->cells == analysis::IndexSet(outlet.log->variables);
  };
  std::vector<std::vector<Outlet>> families;
  for (const Outlet& outlet : outlets_) {
    if (!is_by_key(outlet)) continue;
    const auto takes_it = [&](const std::vector<Outlet>& family) {
      const LogRoute& route = *family.front().route;
      return family.size() < kMostSiblings &&
             route.format.grouping == outlet.route->format.grouping &&
             route.is_at_leading_key == outlet.route->is_at_leading_key;
    };
    const auto family = std::ranges::find_if(families, takes_it);
    (family != families.end() ? *family : families.emplace_back()).push_back(outlet);
  }
  for (const std::vector<Outlet>& family : families) {
    if (family.size() == 1) continue;
    Log& log = context_.joint_logs.emplace_back(*family.front().log);
    for (const Outlet& other : std::span(family).subspan(1)) {
      add_sibling(log, *other.log);
    }
    Outlet joint{.log = &log,
                 .route = choose_joint_route(plan_, log, seen_),
                 .is_forced = true,
                 .is_limited = false,
                 .is_joint = true};
    if (!is_by_key(joint) || !CW_OPTIMISE("joint_logs")) continue;
    *std::ranges::find(outlets_, family.front().log, &Outlet::log) = std::move(joint);
    std::erase_if(outlets_, [&](const Outlet& outlet) {
      return std::ranges::count(family, outlet.log, &Outlet::log) > 0;
    });
    siblings_.insert(siblings_.end(), family.begin(), family.end());
  }
}

void Outlets::part_siblings() {
  std::erase_if(outlets_, [](const Outlet& outlet) { return outlet.is_joint; });
  std::ranges::move(std::exchange(siblings_, {}), std::back_inserter(outlets_));
  std::ranges::sort(outlets_, {}, &Outlet::log);
}

void Outlets::find_route(Outlet& outlet) {
  outlet.route = choose_route(plan_, *outlet.log, seen_);
  if (outlet.route && !outlet.log->is_folded) consider_relay(*outlet.route);
  if (outlet.route && context_.holding.sort)
    sort_rows(*outlet.route, *outlet.log, *context_.holding.sort);
  outlet.leaders = {};
  outlet.is_limited = outlet.route && !outlet.is_forced;
  outlet.is_streamed = outlet.route && outlet.is_forced && can_stream(*outlet.route);
  context_.has_regrouped |= outlet.route.has_value();
  if (!outlet.route && outlet.log->must_stay) {
    throw CannotRegroup{"its state holds values that cannot be regrouped"};
  }
}

// Any stretch of keys must give the same rows whenever it is run, and the next stage is planned
// before any of them is seen.
bool Outlets::can_stream(const LogRoute& route) const {
  const Program& program = plan_.program;
  bool can = route.way == LogRoute::Way::kOneOwner && program.carry().empty() && !program.finish &&
             plan_.stride == 0 && !plan_.traced && dynamic_cast<Consumer*>(&source_) == nullptr;
  for (Output output : route.outputs) {
    can &= program.sinks[output.sink].fold == Fold::kAll;
    for (std::optional<Packing>& packing : output.arguments) {
      if (packing) for_each_leaf(*packing, [&](Packing& leaf) { can &= !leaf.boxed; });
    }
  }
  return can;
}

Program Outlets::program() const {
  Program program = plan_.program;
  for (const Outlet& outlet : outlets_) {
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

// Where a large share of the records would go to one place, the state had better move instead.
void Outlets::consider_relay(const LogRoute& route) const {
  uint64_t keys = 0;
  double calls_per_record = 0;
  for (size_t i = 0; i < route.outputs.size(); ++i) {
    const auto seen =
        std::ranges::find(seen_.sightings, route.outputs[i].sink, &CallSighting::sink);
    if (seen == seen_.sightings.end() || seen->calls * kRecordsPerMovedRow <= seen->records)
      continue;
    if (route.way == LogRoute::Way::kOneOwner) ask_for_relay(Carrying::kAll);
    if (route.way == LogRoute::Way::kByKey && !route.is_at_leading_key && route.keys[i] &&
        seen->values.at(*route.keys[i]) <= kFewGroups) {
      keys += seen->values[*route.keys[i]];
      calls_per_record += double(seen->calls) / double(seen->records + 1);
    }
  }
  const double longest = kThresholdsInLongRelay + kMoreForEachCall * calls_per_record;
  const bool is_too_long = keys >= kKeysWorthLanes &&
                           double(source_.rough_size()) > longest * double(Holding::threshold);
  if (keys > 0 && !is_too_long) ask_for_relay(Carrying::kAllIfSerial);
}

void Outlets::ask_for_relay(Carrying carrying) const {
  if (!context_.carrying && may_carry_otherwise() && CW_OPTIMISE("relayed_state"))
    throw PassFailed{.remedy = PassFailed::Remedy::kCarry, .carrying = carrying};
}

bool Outlets::may_carry_otherwise() const {
  return !plan_.program.job_schema && context_.may_replan && context_.may_regroup &&
         context_.carrying != Carrying::kScalars && source_.rough_size() > Holding::threshold;
}

void Outlets::configure(RoundArguments& arguments, uint64_t records) const {
  std::vector<SinkOptions>& options = arguments.inputs.sinks;
  arguments.portion =
      std::clamp<uint64_t>(Holding::threshold / kPortionsInLimit, 1, arguments.portion);
  for (const SinkIndex sink : plan_.limited) {
    if (context_.may_regroup) options[sink].most_rows = most_rows_of({.is_folded = true});
  }
  ask_for_summaries(plan_.program, options);
  for (const Outlet& outlet : outlets_) {
    const uint64_t most = most_rows_of(*outlet.log, outlet.route ? &*outlet.route : nullptr);
    for (const SinkIndex sink : outlet.log->sinks) {
      if (!outlet.is_limited) break;
      options[sink].most_rows = most;
      if (outlet.route || outlet.leaders.count > 0) continue;
      options[sink].all_records = records;
      if (outlet.log->grows_steadily && records > 0) {
        options[sink].trial_rows = most / kTrialsInLimit;
        options[sink].most_per_record = double(kSafetyOfForecast * most) / double(records);
      }
    }
    if (outlet.leaders.count > 0) {
      SinkOptions& own = options[outlet.log->sinks[0]];
      own.leaders = outlet.leaders;
      own.most_rows *= kUnreplayedPerCall;
    }
    if (!outlet.route || outlet.is_streamed) continue;
    for (const SinkIndex sink : outlet.route->ordered_sums) {
      options[sink].ordered = true;
    }
    for (Output output : outlet.route->outputs) {
      if (!outlet.is_forced) output.least_rows = most / kExpectedPieces;
      output.keeps_ends &= !(has_whole_keys_ && outlet.log->has_entries);
      arguments.outputs.push_back(std::move(output));
    }
  }
}

void Outlets::allow_more(RoundArguments& arguments) const {
  // Another large log would share that one's steps.
  const auto is_regrouped = [](const Outlet& outlet) {
    return outlet.is_forced && outlet.route && outlet.route->way == LogRoute::Way::kByKey;
  };
  if (outlets_.empty() || Holding::threshold == 0 || std::ranges::any_of(outlets_, is_regrouped))
    return;
  const double factor = excess_worth_taking(context_.holding.job->rough_size(), Holding::threshold,
                                            Holding::most_taken);
  for (const Outlet& outlet : outlets_) {
    if (!outlet.is_limited || outlet.leaders.count > 0) continue;
    for (const SinkIndex sink : outlet.log->sinks) {
      SinkOptions& options = arguments.inputs.sinks[sink];
      options.most_rows = static_cast<uint64_t>(factor * double(options.most_rows));
      options.most_per_record *= factor;
    }
  }
}

std::vector<LargeLog> Outlets::large_logs() const {
  std::vector<LargeLog> logs;
  for (const auto* outlets : {&outlets_, &siblings_}) {
    for (const Outlet& outlet : *outlets) {
      if (!outlet.route || !outlet.is_forced || outlet.is_joint) continue;
      LargeLog& large = logs.emplace_back(&plan_, outlet.log, &*outlet.route);
      for (const CallSighting& seen : seen_.sightings) {
        if (has_sink(*outlet.log, seen.sink) && seen.records > 0) large.seen.push_back(seen);
      }
    }
  }
  return logs;
}

void Outlets::adapt(const Misfit& misfit) {
  CW_PROBE("a log did not fit");
  for (const CallSighting& seen : misfit.sightings) {
    if (plan_.program.sinks.at(seen.sink).fold == Fold::kSummary)
      throw PassFailed{PassFailed::Remedy::kWithdrawn};
  }
  if (++adaptations_ > kMaxAdaptations) throw CannotRegroup{"its values keep changing their types"};
  context_.holding.job->scratch()->drop_runs();
  learn(misfit);
}

void Outlets::learn(const Misfit& misfit) {
  for (const CallSighting& sighting : misfit.sightings) {
    seen_.add(sighting);
  }
  // Before a route is chosen, since that may end this try.
  if (!misfit.sightings.empty()) context_.holding.known->large_logs[encode(plan_.program)] = seen_;
  part_siblings();
  for (Outlet& outlet : outlets_) {
    const auto is_own = [&](const CallSighting& seen) { return has_sink(*outlet.log, seen.sink); };
    if (std::ranges::none_of(misfit.sightings, is_own)) continue;
    outlet.is_forced = true;
    find_route(outlet);
  }
  join_siblings();
}

bool Outlets::keep_leaders(Link& link) {
  bool are_known = true;
  for (Outlet& outlet : outlets_) {
    if (outlet.leaders.count == 0 || link.calls.empty()) continue;
    CallTable& table = link.calls[outlet.log->sinks[0]];
    if (link.end == LinkEnd::kStop || context_.stopping) {
      // The driver goes on with the loop, so any group may yet lead.
      are_known &= table.hidden == 0 && !outlet.leaders.by_leading_key;
      outlet.leaders = {};
    } else if (!chunkwise::keep_leaders(outlet.leaders, table)) {
      CW_PROBE("hidden groups might have led");
      are_known = false;
      outlet.leaders.guess_from = UINT64_MAX;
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
        std::ranges::none_of(outlets_, takes_them))
      throw CannotRegroup{"its heavy hitters cannot be set apart"};
    std::ranges::generate(totals.ticks, [&] { return tick++; });
    link.calls[sink] = std::move(totals);
  }
}

std::vector<GatheredLog> Outlets::gather(Link& link) {
  add_totals(link);
  std::vector<Outlet*> leaving;
  std::vector<GatheredLog> logs;
  for (Outlet& outlet : outlets_) {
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
