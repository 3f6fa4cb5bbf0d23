#include "runtime/link.h"

#include <algorithm>

#include "base/codec.h"
#include "program/compare.h"
#include "runtime/leaders.h"
#include "runtime/partial.h"

namespace chunkwise {

bool Link::rough() const {
  return std::ranges::any_of(calls, [](const CallTable& table) { return !table.rough.empty(); });
}

Links load_links(std::string_view bytes, const Program& program) {
  auto body = decode<Links>(bytes);
  const size_t carried = program.carry().size();
  bool sound = !body.failure || body.failure->sink < program.sinks.size();
  for (const CallSighting& sighting : body.misfit.sightings) {
    sound = sound && sighting.sink < program.sinks.size() &&
            sighting.is_varied.size() == sighting.arguments.size() &&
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
  bool starts_afresh = false;
  for (size_t i = 0; i < carried.size(); ++i) {
    const bool same = carry[i] == link.carry_in[i];
    if (program.variables[carried[i]].role == Role::kCarried && !same) return false;
    same_per_key = same_per_key && same;
    if (carried[i] == program.current_key && link.first_key.bound()) {
      starts_afresh =
          !same_key(carry[i], link.first_key) && !same_key(link.carry_in[i], link.first_key);
    }
  }
  // A link that stops at its first record has not reset the per-key state that it hands on.
  return same_per_key || (starts_afresh && link.records > 0);
}

Link fuse(const Program& program, std::span<const SinkOptions> options, std::span<Link> chain) {
  if (chain.size() == 1) return std::move(chain.front());
  Link fused{.interval = {chain.front().interval.begin, chain.back().interval.end},
             .end = chain.back().end,
             .stop = chain.back().stop,
             .carry_in = chain.front().carry_in,
             .carry_out = chain.back().carry_out};
  std::vector<Collector> collectors;
  for (SinkIndex i = 0; i < program.sinks.size(); ++i) {
    collectors.emplace_back(program.sinks[i], i, options[i], program.classes);
  }
  uint64_t ticks = 0;
  bool is_over = false;
  for (Link& link : chain) {
    if (!fused.first_key.bound()) fused.first_key = link.first_key;
    fused.records += link.records;
    fused.native_records += link.native_records;
    const uint64_t offset = ticks;
    for (size_t i = 0; i < collectors.size(); ++i) {
      const CallTable table = std::move(link.calls[i]);
      collectors[i].absorb(table, offset);
      if (table.size() > 0) ticks = std::max(ticks, offset + table.ticks.back() + 1);
    }
    for (WrittenRun& written : link.runs) {
      written.run.first_position += static_cast<int64_t>(offset);
      ticks = std::max(ticks, written.run.first_position + written.ticks);
      fused.runs.push_back(written);
    }
    is_over = std::ranges::any_of(collectors, &Collector::is_over);
    if (is_over) break;
  }
  for (Collector& collector : collectors) {
    fused.calls.push_back(collector.take());
  }
  check_sizes(options, fused.calls);
  CW_CHECK(!is_over);
  drop_stragglers(options, fused.calls);
  return fused;
}

std::vector<Link> fuse_where_possible(const Program& program, std::span<const SinkOptions> options,
                                      std::vector<Link> links) {
  std::erase_if(links, [](const Link& link) { return link.empty(); });
  std::vector<Link> fused;
  size_t first = 0;
  // Whether the chain so far has passed a seam between pieces: then its checkpoints are not needed.
  bool confirmed = false;
  for (size_t next = 1; next <= links.size(); ++next) {
    const Link& last = links[next - 1];
    const bool chains = next < links.size() && last.end < LinkEnd::kStop &&
                        follows(program, last.carry_out, links[next]);
    confirmed = chains && (confirmed || last.end == LinkEnd::kOpen);
    if (confirmed && !last.rough() && !links[next].rough()) continue;
    fused.push_back(fuse(program, options, std::span(links).subspan(first, next - first)));
    first = next;
  }
  return fused;
}

bool ends_round(std::string_view body) {
  return body.ends_with(encode(true));
}

Bytes unread_body(const KeyInterval& keys) {
  return encode(Links{.links = {{keys, LinkEnd::kUnread}}});
}

bool voids_round(std::string_view body) {
  // Only a body without links can, and so most need not be decoded.
  static const Bytes no_links = encode(std::vector<Link>());
  if (!body.starts_with(no_links)) return false;
  const auto decoded = decode<Links>(body);
  return decoded.failure || !decoded.misfit.sightings.empty();
}

Bytes merge_partials(const PieceCode& code, std::span<const std::string_view> bodies) {
  const Program program = load_program(code.program);
  // The options lead the arguments, so that a merge need not decode the live values.
  std::vector<SinkOptions> options;
  Decoder(code.arguments)(options);
  if (options.size() != program.sinks.size()) {
    throw Error(ErrorCode::kCorrupt, "a round's arguments do not fit its program");
  }
  std::vector<Link> links;
  Misfit misfit;
  for (const std::string_view bytes : bodies) {
    Links body = load_links(bytes, program);
    if (body.failure) return Bytes(bytes);
    std::ranges::move(body.links, std::back_inserter(links));
    for (const CallSighting& sighting : body.misfit.sightings) {
      misfit.add(sighting);
    }
  }
  if (!misfit.sightings.empty()) return encode(Links{.misfit = std::move(misfit)});
  try {
    return encode(Links{.links = fuse_where_possible(program, options, std::move(links)),
                        .stops = std::ranges::any_of(bodies, ends_round)});
  } catch (Misfit& found) {
    return encode(Links{.misfit = std::move(found)});
  } catch (const FoldFailed& failed) {
    return encode(Links{.failure = FoldFailure{failed.sink, failed.what()}});
  }
}

}  // namespace chunkwise
