#include "random_link.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/brief_programs.h"
#include "base/codec.h"
#include "base/probe.h"
#include "base/sample_page.h"
#include "failing_allocations.h"
#include "runtime/link.h"
#include "runtime/partial.h"

namespace chunkwise {

RoundResult RandomLink::run_round(const RoundRequest& asked) {
  CW_PROBE("a round was run");
  if (!asked.keys.empty() && !asked.keys.intervals().back().end)
    CW_PROBE("a round reached the last key");
  const RoundRequest request = with_seeds_divided(asked);
  const std::string text = to_string(load_program(request.code.program));
  if (std::ranges::find(programs_, text) == programs_.end()) programs_.push_back(text);
  const CompiledProgram& machine_code = compiled(
      options_.piece_records < 4 || options_.piece_records % 3 == 0 ? as_brief(request.code.program)
                                                                    : request.code.program);

  // Small tables must take the path of large ones.
  PieceCode code = request.code;
  auto arguments = decode<RoundArguments>(code.arguments);
  if (arguments.min_summarised != UINT64_MAX) {
    arguments.min_summarised = options_.piece_records % 2 == 0 ? 1 : 40;
    arguments.min_summarised_per_record = 0.5;
  }
  code.arguments = encode(arguments);

  RoundResult result{.statistics = {.nodes = {1}, .not_native = machine_code.reason}};
  const MemoryScratch::Opened opened = scratch_.open(request.source);
  const std::set<Key> cuts = choose_cuts(request, opened);
  if (!request.keep_cuts) first_cuts_ = cuts;
  std::vector<ColumnBounds> bounds = request.bounds;
  std::erase_if(bounds, [&](const ColumnBounds& each) {
    return each.column >= opened.table.schema().columns.size();
  });
  opened.table.skip_outside(one_in(4) ? std::span<const ColumnBounds>() : bounds);
  const Keeping keeping{options_.shelf && request.source == Source() ? &shelf_ : nullptr};
  size_t lane = 0;
  size_t longest_lane = 0;
  for (auto cut = cuts.begin(); cut != cuts.end(); ++cut) {
    Piece piece{.interval = {*cut}};
    if (std::next(cut) != cuts.end()) piece.interval.end = *std::next(cut);
    piece.keys = request.keys.intersect(piece.interval);
    if (piece.keys.empty()) continue;
    if (request.seeds.contains(*cut)) {
      piece.seed = request.seeds.at(*cut);
      lane = 0;
    } else if (request.relay && !result.partials.empty() && !one_in(1000)) {
      piece.seed = result.partials.back().next_seed;
      if (!piece.seed) {
        result.partials.push_back({piece.interval});
        continue;
      }
      if (++lane > longest_lane) CW_PROBE("the longest lane grew");
      longest_lane = std::max(longest_lane, lane);
    }
    result.partials.push_back(run_piece([&] {
      return worker_.run(code, machine_code.object, piece, opened.source(), &scratch_, keeping);
    }));
  }
  opened.table.skip_outside({});
  result.statistics.pieces = result.partials.size();
  result.table_records = 1000 * table_.rows_in(KeySet::all()).size();  // As if it were large.
  if (request.merge) merge_at_random(code, request, result.partials);
  return result;
}

PartialResult RandomLink::run_piece(const std::function<PartialResult()>& run) const {
  if (!options_.fails_allocations) return run();
  for (uint64_t after = 0;; ++after) {
    const FailingAllocation failing(after);
    try {
      PartialResult result = run();
      if (FailingAllocation::has_failed()) CW_PROBE("a piece outlived a failed allocation");
      return result;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kOutOfMemory || !FailingAllocation::has_failed()) throw;
      CW_PROBE("a piece lacked memory");
    }
  }
}

RoundRequest RandomLink::with_seeds_divided(RoundRequest request) {
  const bool is_same = std::exchange(last_code_, encode(request.code)) == encode(request.code);
  if (!request.keep_cuts || !is_same) withheld_.clear();
  for (const Withheld& each : withheld_) {
    const KeySet keys = request.keys.intersect(each.keys);
    // Now and then a head has been replaced.
    if (keys.empty() || !request.seeds.contains(keys.intervals()[0].begin) || one_in(8)) continue;
    const Bytes whole = request.seeds.at(keys.intervals()[0].begin);
    for (PlacedSeed& placed : divide_seed(request.code, each.details, whole)) {
      const KeySet own = request.keys.intersect(placed.keys);
      if (!own.empty()) request.seeds[own.intervals()[0].begin] = std::move(placed.seed);
    }
  }
  return request;
}

std::set<Key> RandomLink::choose_cuts(const RoundRequest& request,
                                      const MemoryScratch::Opened& opened) {
  const MemoryTable& table = opened.table;
  std::set<Key> cuts{Key{}};
  for (const auto& [key, seed] : request.seeds) {
    cuts.insert(key);
  }
  for (const KeyInterval& run : request.runs) {
    cuts.insert({run.begin, run.end.value_or(run.begin)});
  }
  for (const Key& cut : request.relay ? first_cuts_ : std::set<Key>()) {
    if (one_in(2)) cuts.insert(cut);
  }
  // Now and then a range splits between two rounds.
  if (request.keep_cuts && !one_in(8)) return cuts;
  const size_t odds = options_.piece_records * (request.keep_cuts ? 4 : 1);
  for (const size_t row : table.rows_in(request.keys)) {
    if (!one_in(odds)) continue;
    cuts.insert(table.key_at(
        row, opened.whole_keys || (odds > 1 && one_in(3)) ? 1 : table.schema().key.size()));
  }
  return cuts;
}

void RandomLink::merge_at_random(const PieceCode& code, const RoundRequest& request,
                                 std::vector<PartialResult>& partials) {
  const bool may_withhold = !request.keep_cuts;
  const auto run_of = [&](const PartialResult& partial) {
    return std::ranges::upper_bound(request.runs, partial.interval.begin, {}, &KeyInterval::begin);
  };
  for (size_t level = table_.random() % 4; level > 0; --level) {
    std::vector<PartialResult> merged;
    for (size_t next = 0; next < partials.size();) {
      PartialResult& group = merged.emplace_back(partials[next].interval);
      std::vector<std::string_view> bodies;
      do {
        group.interval.end = partials[next].interval.end;
        group.records += partials[next].records;
        bodies.emplace_back(partials[next++].body);
      } while (next < partials.size() && run_of(partials[next]) == run_of(group) && !one_in(4));
      group.body = merge_partials(code, bodies, may_withhold && level == 1 ? &withheld_ : nullptr);
    }
    partials = std::move(merged);
  }
}

const CompiledProgram& RandomLink::compiled(const Bytes& program) {
  static const CompiledProgram kSwitchedOff{.reason = "native code is switched off"};
  auto& cache = machine_code_;
  constexpr size_t kMaxCached = 256;
  if (!options_.native) return kSwitchedOff;
  if (!cache.contains(program)) {
    if (cache.size() == kMaxCached) cache.clear();
    cache[program] = compile(program, host_cpu_level());
  }
  return cache[program];
}

Page RandomLink::read_page(const PageRequest& request) {
  if (is_sample(request)) {
    // So that the same cuts are drawn with a pilot and without one.
    const absl::Cleanup restore = [&, saved = table_.random] { table_.random = saved; };
    return first_records(request, table_.size() / 2);
  }
  CW_PROBE("a page was read");
  return first_records(request, 1 + table_.random() % 700);
}

Page RandomLink::first_records(const PageRequest& request, size_t most) {
  const MemoryScratch::Opened opened = scratch_.open(request.source);
  most = std::min(most, request.max_records);
  Page page{RecordBatch::with_columns(opened.schema, request.columns)};
  const auto cursor = opened.source().scan(request.keys, request.columns);
  while (const ColumnBatch* batch = page.resume ? nullptr : cursor->next()) {
    const size_t count = std::min(batch->size, most - page.records.size);
    page.records.append(*batch, 0, count);
    if (count < batch->size) page.resume = cursor->key_at(count);
  }
  return page;
}

}  // namespace chunkwise
