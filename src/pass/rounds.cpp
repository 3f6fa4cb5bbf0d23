#include "pass/rounds.h"

#include <algorithm>
#include <cmath>

#include "base/codec.h"
#include "base/loop_place.h"
#include "base/probe.h"
#include "cpython/decimal_context.h"
#include "cpython/objects.h"
#include "frontend/client.h"
#include "frontend/remote/holders.h"
#include "pass/displaced.h"
#include "pass/warnings.h"

namespace chunkwise {
namespace {

// Below this, shipping a piece's addends costs less than a second round.
constexpr uint64_t kMinSummarised = 4096;

// So does shipping this many from all pieces together. A round costs more where there are more.
double listed_addends_per_record(uint64_t records) {
  constexpr double kAlwaysListed = 32'768;
  constexpr double kLeastPerRecord = 1.0 / 4096;
  return std::max(kLeastPerRecord, kAlwaysListed / double(records + 1));
}

void add_to(RoundStatistics& total, const RoundStatistics& round, bool is_cover) {
  total.pieces += round.pieces;
  total.dropped += round.dropped;
  total.costs.add(round.costs);
  total.plan_seconds += round.plan_seconds;
  total.compile_seconds += round.compile_seconds;
  if (!round.not_native.empty()) total.not_native = round.not_native;
  std::vector<uint32_t> nodes;
  std::ranges::set_union(total.nodes, round.nodes, std::back_inserter(nodes));
  total.nodes = std::move(nodes);
  if (!is_cover) return;
  for (const auto& [size, count] : round.chunks) {
    total.chunks[size] += count;
  }
}

// Hot keys take several steps, which a Misfit at the end would have all run again.
void check_sizes_before_hot_keys(const Program& program, std::span<const SinkOptions> options,
                                 std::span<const Link> links) {
  const auto is_read = [](const Link& link) { return link.end != LinkEnd::kUnread; };
  const auto is_doubtful = [](const Link& link) {
    return link.rough() || link.end == LinkEnd::kStop;
  };
  const bool is_by_key = !program.carry().empty() && !carries_across_keys(program);
  if (!(program.keys_grow || is_by_key) || std::ranges::any_of(links, is_doubtful)) return;
  for (SinkIndex sink = 0; sink < options.size(); ++sink) {
    uint64_t calls = 0;
    for (const Link& link : links) {
      calls += is_read(link) ? link.calls[sink].size() : 0;
    }
    if (calls <= options[sink].most_rows) continue;
    std::vector<Link> copies;
    std::ranges::copy_if(links, std::back_inserter(copies), is_read);
    fuse(program, options, copies);
    return;
  }
}

// A lookup in one may fetch entries, or fill it in the middle of the pass that replaces it.
bool may_read_stand_in(const Function& function, const Interpreter& interpreter) {
  bool may = false;
  for_each_instruction(function.body, [&](const Instruction& step) {
    const py::handle value =
        step.op == Op::kLoad ? interpreter.variables()[step.index] : py::object();
    may |= value && has_stand_in(value);
  });
  return may;
}

bool rounds_to_floor() {
  return library_object("decimal.getcontext")().attr("rounding").cast<std::string>() ==
         "ROUND_FLOOR";
}

}  // namespace

Rounds::Rounds(const Program& program, const std::vector<Value>& values, Caution caution,
               const Narrowing& narrowing, TableLink& table, Interpreter& interpreter,
               Definitions& definitions, PassReceipt& receipt)
    : program_(program),
      narrowing_(narrowing),
      table_(table),
      interpreter_(interpreter),
      definitions_(definitions),
      receipt_(receipt),
      code_{.program = encode(program), .columns = program.columns()},
      arguments_{.min_summarised = caution >= Caution::kListAddends ? UINT64_MAX : kMinSummarised,
                 .decimal_context = current_decimal_context(),
                 .client = followed_client} {
  // The driver may have run the loop's first records itself.
  const auto& intervals = narrowing.keys.intervals();
  if (caution < Caution::kListAddends && intervals.size() == 1 && !intervals[0].end) {
    arguments_.min_summarised_per_record = listed_addends_per_record(table.rough_size());
  }
  for (const Sink& sink : program.sinks) {
    // There a Decimal's 0 - 0 is -0, but its 0 + -0 is 0.
    if (sink.subtracts && sink.peek && rounds_to_floor()) {
      throw PassFailed{.reason = fmt::format("`{}` subtracts ints under ROUND_FLOOR", sink.name)};
    }
  }
  for (VariableIndex i = 0; i < program.variables.size(); ++i) {
    const bool needed = program.variables[i].role != Role::kDriver && i < values.size();
    arguments_.inputs.values.push_back(needed ? values[i] : Value());
  }
  for (const VariableIndex index : program.carry()) {
    entry_.push_back(arguments_.inputs.values[index]);
  }
  for (const Sink& sink : program.sinks) {
    arguments_.inputs.sinks.push_back({limit_of(sink), caution >= Caution::kOrderAddends});
    arguments_.inputs.sinks.back().is_stable = is_stably_sorted(program, sink);
  }
}

uint64_t Rounds::limit_of(const Sink& sink) {
  if (!sink.limit) return 1;
  const py::object limit = interpreter_.call(*sink.limit);
  const bool is_number = PyLong_Check(limit.ptr()) || PyFloat_Check(limit.ptr());
  const double wanted = is_number ? std::ceil(limit.cast<double>()) : NAN;
  if (std::isnan(wanted)) {
    throw PassFailed{.reason = fmt::format("the limit on `{}` is not a number", sink.name)};
  }
  return static_cast<uint64_t>(std::clamp(wanted, 1.0, 0x1p62));
}

double Rounds::peek(SinkIndex sink, std::span<const Value> keys) {
  const auto function = program_.sinks[sink].peek;
  if (!function || may_read_stand_in(program_.functions[*function], interpreter_)) return 0;
  std::vector<py::object> arguments;
  for (const Value& key : keys) {
    arguments.push_back(to_python(key, definitions_));
  }
  try {
    const py::object start = interpreter_.call(*function, arguments);
    return start.is_none() ? 0 : py::float_(start).cast<double>();
  } catch (const py::error_already_set&) {
    return 0;  // It is only a guess, and the replay checks it.
  }
}

template <class Attempt>
auto Rounds::until_folds_hold(Attempt attempt) {
  while (true) {
    try {
      return attempt();
    } catch (const FoldFailed& failed) {
      CW_PROBE("a fold's guard failed");
      const Sink& sink = program_.sinks[failed.sink];
      bool& ordered = arguments_.inputs.sinks[failed.sink].ordered;
      if (sink.fold != Fold::kSum || ordered) {
        throw PassFailed{.reason =
                             fmt::format("`{}` cannot be merged: {}", sink.name, failed.what())};
      }
      ordered = true;
    }
  }
}

std::vector<Link> Rounds::run_apart() {
  return until_folds_hold([&] { return run_chain({}, false); });
}

Link Rounds::run_fused(const std::map<Key, Seed>& seeds) {
  return until_folds_hold([&] {
    while (true) {
      std::vector<Link> links = run_chain(seeds, true);
      if (links.empty()) return Link{.carry_out = entry_};
      if (links.back().end != LinkEnd::kStop && has_open_group(program_, links.back().carry_out)) {
        CW_PROBE("the last group took a round");
        links.push_back(close_group(links.back().interval, links.back().carry_out));
      }
      Link link = fuse(program_, arguments_.inputs.sinks, links);
      if (!keep_displaced_where_needed(link)) return link;
    }
  });
}

std::vector<Link> Rounds::run_lane(const KeyInterval& keys, Seed seed, std::span<const Key> cuts,
                                   const KeySet& parts) {
  RoundRequest request{.keys = narrowing_.keys.intersect(keys).intersect(parts),
                       .keep_cuts = true,
                       .merge = false,
                       .relay = true};
  if (code_.arguments.empty()) code_.arguments = encode(arguments_);
  for (size_t i = 0; i <= cuts.size(); ++i) {
    seed.lane = {i == 0 ? keys.begin : cuts[i - 1], i < cuts.size() ? cuts[i] : keys.end};
    const KeySet own = request.keys.intersect(*seed.lane);
    if (!own.empty()) add_seed(request, own.intervals().front().begin, seed);
  }
  std::vector<Link> links = run_round(std::move(request));
  for (Link& link : links) {
    link.interval = link.interval.intersect(keys);
  }
  std::erase_if(links, [](const Link& link) { return link.interval.empty(); });
  return links;
}

Link Rounds::run_sinks(const Program& program, TableLink& table, SumSoFar before) {
  const Narrowing all{KeySet::all()};
  const bool lists = arguments_.min_summarised == UINT64_MAX;
  Rounds rounds(program, {}, lists ? Caution::kListAddends : Caution::kNone, all, table,
                interpreter_, definitions_, receipt_);
  rounds.at_entry_ = std::move(before);
  rounds.arguments_.outputs = arguments_.outputs;
  rounds.arguments_.inputs.sinks = arguments_.inputs.sinks;
  for (SinkOptions& options : rounds.arguments_.inputs.sinks) {
    options.trial_rows = UINT64_MAX;
    options.all_records = 0;
  }
  Link link = rounds.run_fused({});
  if (link.end == LinkEnd::kStop)
    throw PassFailed{.reason = "a hot key's changes cannot be merged"};
  link.calls.resize(program.sinks.size());
  return link;
}

// Any piece will do, since it reads nothing.
Link Rounds::close_group(const KeyInterval& keys, const std::vector<Value>& carry) {
  const Key key = narrowing_.keys.intersect(keys).intervals().at(0).begin;
  RoundRequest request{.keys = KeySet({key, key.successor()}), .keep_cuts = true};
  add_seed(request, key, {.carry = carry, .only_closes = true});
  std::vector<Link> links = run_round(std::move(request));
  const auto closed = std::ranges::find(links, LinkEnd::kClosed, &Link::end);
  if (closed == links.end()) throw PassFailed{PassFailed::Remedy::kLeaveGroupsOpen};
  closed->interval.end = keys.end;
  return std::move(*closed);
}

bool Rounds::keep_displaced_where_needed(const Link& link) {
  bool changed = false;
  for (SinkIndex index = 0; index < program_.sinks.size(); ++index) {
    Sink& sink = program_.sinks[index];
    if (sink.fold != Fold::kBest || sink.keep_displaced) continue;
    sink.keep_displaced = displaced_may_matter(program_, sink, link.calls[index],
                                               interpreter_.variables(), definitions_);
    changed = changed || sink.keep_displaced;
  }
  if (changed) code_.program = encode(program_);
  return changed;
}

std::vector<Link> Rounds::run_chain(const std::map<Key, Seed>& seeds, bool merge) {
  if (narrowing_.keys.empty()) return {};
  code_.arguments = encode(arguments_);
  RoundRequest first{.keys = narrowing_.keys, .keep_cuts = !seeds.empty(), .merge = merge};
  for (const auto& [key, seed] : seeds) {
    add_seed(first, key, seed);
  }
  if (seeds.empty() && !entry_.empty()) add_seed(first, {}, Seed{entry_});
  std::vector<Link> links =
      arguments_.is_relayed ? std::vector<Link>() : run_round(std::move(first));
  if (merge) check_sizes_before_hot_keys(program_, arguments_.inputs.sinks, links);
  Chain chain(program_, narrowing_.keys, entry_, std::move(links), !merge, leg,
              arguments_.is_relayed);

  while (true) {
    for (const HotKey& key : split_key ? chain.take_hot_keys() : std::vector<HotKey>()) {
      chain.settle(key.rerun, split_key(key));
    }
    const std::vector<Rerun> reruns = chain.next_round(at_entry_);
    if (reruns.empty()) break;
    const std::vector<KeyInterval>& runs = chain.merged_runs();
    RoundRequest request{
        .keep_cuts = true, .merge = merge && !runs.empty(), .relay = chain.relays()};
    if (!runs.empty()) request.runs = runs;
    std::vector<KeyInterval> intervals;
    for (const Rerun& rerun : reruns) {
      if (rerun.parts.empty()) intervals.push_back(rerun.interval);
      std::ranges::copy(rerun.parts, std::back_inserter(intervals));
      add_seed(request, rerun.interval.begin, rerun.seed);
    }
    request.keys = narrowing_.keys.intersect(KeySet(std::move(intervals)));
    chain.accept(reruns, run_round(std::move(request)));
  }
  serial_records_ = chain.serial_records();
  longest_key_lane_ = chain.longest_key_lane();
  links = chain.take_links();
  give_warnings(links, receipt_.line);
  return links;
}

// A piece's interval may be trimmed to the keys that it reads, so a seed goes to the first of them.
void Rounds::add_seed(RoundRequest& request, const Key& from, const Seed& seed) const {
  const auto& needed = narrowing_.keys.intervals();
  const auto next = std::ranges::partition_point(
      needed, [&](const KeyInterval& keys) { return keys.end && *keys.end <= from; });
  if (next != needed.end()) request.seeds[std::max(from, next->begin)] = encode(seed);
}

std::vector<Link> Rounds::run_round(RoundRequest request) {
  request.code = code_;
  request.bounds = narrowing_.bounds;
  return links_of_round(program_, request, table_, receipt_);
}

std::vector<Link> links_of_round(const Program& program, const RoundRequest& request,
                                 TableLink& table, PassReceipt& receipt) {
  if (receipt.line != 0) current_loop = {receipt.filename, receipt.line};
  const RoundResult result = request.keys.empty() ? RoundResult() : table.run_round(request);
  add_to(receipt.statistics, result.statistics, receipt.rounds++ == 0);
  std::vector<Link> links;
  Misfit misfit;
  for (const PartialResult& partial : result.partials) {
    if (request.relay && partial.body.empty()) continue;
    receipt.result_bytes += partial.body.size();
    Links body = load_links(partial.body, program);
    if (body.failure) throw FoldFailed(body.failure->sink, body.failure->why.c_str());
    std::ranges::move(body.links, std::back_inserter(links));
    for (const CallSighting& sighting : body.misfit.sightings) {
      misfit.add(sighting);
    }
  }
  if (!misfit.sightings.empty()) throw std::move(misfit);
  return links;
}

Link run_without_replay(const Program& program, const std::vector<Value>& values,
                        const Narrowing& narrowing, std::vector<Output> outputs, TableLink& table,
                        Definitions& definitions, PassReceipt& receipt) {
  std::vector<py::object> variables(program.variables.size());
  Interpreter interpreter(program, definitions, variables);
  Rounds rounds(program, values, Caution::kNone, narrowing, table, interpreter, definitions,
                receipt);
  rounds.arguments().outputs = std::move(outputs);
  return rounds.run_fused({});
}

}  // namespace chunkwise
