#include "runtime/link.h"

#include <algorithm>

#include "base/codec.h"
#include "base/compression.h"
#include "base/probe.h"
#include "program/compare.h"
#include "runtime/leaders.h"

namespace chunkwise {
namespace {

// A sink with a limit writes runs only from the links where it has many calls. Two calls that the
// others kept, once joined, would both come before any run between them. So all must write runs.
void refuse_joins_across_runs(std::span<const SinkOptions> options, const Link& fused,
                              std::span<const uint64_t> given) {
  for (SinkIndex sink = 0; sink < options.size(); ++sink) {
    if (options[sink].most_rows == UINT64_MAX || fused.calls[sink].size() == given[sink] ||
        std::ranges::count(fused.runs, sink, &WrittenRun::sink) == 0) {
      continue;
    }
    CW_PROBE("kept calls were joined across a run");
    std::vector<SinkOptions> verdicts(options.size());
    verdicts[sink].most_rows = 0;
    throw misfit_of(verdicts, fused.calls, fused.records);
  }
}

}  // namespace

bool Link::rough() const {
  return std::ranges::any_of(calls, [](const CallTable& table) { return !table.rough.empty(); });
}

Links load_links(std::string_view bytes, const Program& program) {
  auto body = decode<Links>(bytes);
  if (!body.packed.empty()) body = decode<Links>(decompress(body.packed, kMostPackedBytes));
  const size_t carried = program.carry().size();
  bool sound = !body.failure || body.failure->sink < program.sinks.size();
  for (const CallSighting& sighting : body.misfit.sightings) {
    sound = sound && sighting.sink < program.sinks.size() &&
            sighting.values.size() == sighting.arguments.size() &&
            sighting.arguments.size() ==
                program.sinks[sighting.sink].keys + program.sinks[sighting.sink].operands;
  }
  for (const Link& link : body.links) {
    if (link.end == LinkEnd::kUnread) continue;
    sound = sound && link.end < LinkEnd::kUnread && link.carry_in.size() == carried &&
            link.carry_out.size() == carried && link.calls.size() == program.sinks.size();
    for (size_t i = 0; sound && i < link.calls.size(); ++i) {
      verify(link.calls[i], program.sinks[i]);
    }
  }
  if (!sound) throw Error(ErrorCode::kCorrupt, "a partial result does not fit its program");
  return body;
}

bool follows(const Program& program, std::span<const Value> carry, const Link& link) {
  if (link.end == LinkEnd::kUnread) return false;
  const std::vector<VariableIndex> carried = program.carry();
  bool same_per_key = true;
  bool on_new_key = false;
  for (size_t i = 0; i < carried.size(); ++i) {
    const bool same = carry[i] == link.carry_in[i];
    if (program.variables[carried[i]].role == Role::kCarried && !same) return false;
    same_per_key = same_per_key && same;
    if (carried[i] == program.current_key && link.first_key.bound()) {
      on_new_key =
          !same_key(carry[i], link.first_key) && !same_key(link.carry_in[i], link.first_key);
    }
  }
  // A link that stops at its first record has not reset the per-key state that it hands on.
  return same_per_key || (on_new_key && link.records > 0);
}

bool has_open_group(const Program& program, std::span<const Value> carry) {
  const std::vector<VariableIndex> carried = program.carry();
  return program.closing &&
         carry[std::ranges::find(carried, program.closing->label) - carried.begin()].bound();
}

bool carries_across_keys(const Program& program) {
  return std::ranges::any_of(program.variables, [&](const Variable& variable) {
    return variable.role == Role::kCarried &&
           !(variable.is_of_group && program.closing && program.closing->at_keys);
  });
}

bool starts_afresh(const Program& program, const Link& link) {
  if (link.end == LinkEnd::kUnread || carries_across_keys(program)) return false;
  if (program.closing) return !may_straddle(program.schema, link.interval.begin);
  if (!link.first_key.bound()) return false;
  const std::vector<VariableIndex> carried = program.carry();
  for (size_t i = 0; i < carried.size(); ++i) {
    if (carried[i] == program.current_key && same_key(link.carry_in[i], link.first_key)) {
      return false;
    }
  }
  return true;
}

Link span_of(std::span<const Link> chain) {
  Link whole{.interval = {chain.front().interval.begin, chain.back().interval.end},
             .end = chain.back().end,
             .stop = chain.back().stop,
             .carry_in = chain.front().carry_in,
             .carry_out = chain.back().carry_out,
             .windows = chain.back().windows};
  for (const Link& link : chain) {
    if (!whole.first_key.bound()) whole.first_key = link.first_key;
    whole.records += link.records;
    whole.native_records += link.native_records;
    for (const std::string& warning : link.warnings) {
      constexpr size_t kMostWarnings = 100;
      if (whole.warnings.size() < kMostWarnings && std::ranges::count(whole.warnings, warning) == 0)
        whole.warnings.push_back(warning);
    }
  }
  return whole;
}

Link fuse(const Program& program, std::span<const SinkOptions> options, std::span<Link> chain) {
  if (chain.size() == 1) return std::move(chain.front());
  Link fused = span_of(chain);
  std::vector<Collector> collectors;
  for (SinkIndex i = 0; i < program.sinks.size(); ++i) {
    collectors.emplace_back(program.sinks[i], i, options[i], program.classes);
  }
  uint64_t ticks = 0;
  uint64_t records = 0;
  bool is_over = false;
  std::vector<uint64_t> given(collectors.size());
  for (Link& link : chain) {
    records += link.records;
    const uint64_t offset = ticks;
    for (size_t i = 0; i < collectors.size(); ++i) {
      const CallTable table = std::move(link.calls[i]);
      collectors[i].absorb(table, offset);
      given[i] += table.size();
      if (table.size() > 0) ticks = std::max(ticks, offset + table.ticks.back() + 1);
    }
    for (WrittenRun& written : link.runs) {
      // Unsigned, as a sandbox may have sent any number.
      written.run.first_position = static_cast<int64_t>(offset + written.run.first_position);
      ticks = std::max(ticks, written.run.first_position + written.ticks);
      fused.runs.push_back(written);
    }
    is_over = std::ranges::any_of(collectors, &Collector::is_over);
    if (is_over) break;
  }
  for (Collector& collector : collectors) {
    fused.calls.push_back(collector.take());
  }
  check_sizes(options, fused.calls, records);
  CW_CHECK(!is_over);
  refuse_joins_across_runs(options, fused, given);
  drop_stragglers(options, fused.calls);
  return fused;
}

}  // namespace chunkwise
