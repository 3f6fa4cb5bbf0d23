#include "runtime/partial.h"

#include <algorithm>

#include "base/codec.h"
#include "base/compression.h"
#include "base/probe.h"
#include "runtime/group_index.h"
#include "runtime/rough_links.h"

namespace chunkwise {
namespace {

// Whether it begins inside a leading key, with no state for it. Seams after such a link hold only
// because nothing has touched the guess, and a repair should not have to take what follows too.
bool is_blind(const Program& program, const Link& link) {
  if (link.end == LinkEnd::kUnread || carries_across_keys(program) ||
      !may_straddle(program.schema, link.interval.begin)) {
    return false;
  }
  return program.closing ? !has_open_group(program, link.carry_in) : starts_afresh(program, link);
}

// Cuts `links`, none empty, wherever joining would lose what a repair needs, or `may_join` says no.
template <class MayJoin>
std::vector<std::span<Link>> joinable(const Program& program, std::span<Link> links,
                                      const MayJoin& may_join) {
  std::vector<std::span<Link>> chains;
  size_t first = 0;
  // Whether the chain so far has passed a seam between pieces: then its checkpoints are not needed.
  bool confirmed = false;
  for (size_t next = 1; next <= links.size(); ++next) {
    const Link& last = links[next - 1];
    const bool follows_on = next < links.size() && last.end < LinkEnd::kStop &&
                            follows(program, last.carry_out, links[next]);
    // A link that starts afresh says nothing of the guess before it.
    confirmed =
        follows_on &&
        (confirmed || (last.end == LinkEnd::kOpen &&
                       (starts_afresh(program, last) || !starts_afresh(program, links[next]))));
    if (confirmed && !is_blind(program, links[first]) && may_join(last, links[next])) continue;
    chains.push_back(links.subspan(first, next - first));
    first = next;
  }
  return chains;
}

std::vector<Link> fuse_where_possible(const Program& program, std::span<const SinkOptions> options,
                                      std::vector<Link> links) {
  std::erase_if(links, [](const Link& link) { return link.empty(); });
  const auto neither_rough = [](const Link& a, const Link& b) { return !a.rough() && !b.rough(); };
  std::vector<Link> fused;
  for (const std::span<Link> chain : joinable(program, links, neither_rough)) {
    fused.push_back(fuse(program, options, chain));
  }
  return fused;
}

std::optional<Link> condense_if_worth_it(const Program& program, std::span<const Link> chain) {
  const auto can_seed = [](const Link& link) {
    return windows_of(link.carry_out, link.windows).has_value();
  };
  if (chain.size() == 1 || !is_mostly_rough(chain) || !std::ranges::all_of(chain, can_seed))
    return std::nullopt;
  try {
    return condense(program, chain);
  } catch (const CannotFold&) {
    return std::nullopt;
  }
}

std::vector<Link> withhold_rough(const Program& program, std::vector<Link> links,
                                 std::vector<Withheld>& withheld) {
  const auto does_not_stop = [](const Link&, const Link& b) { return b.end < LinkEnd::kStop; };
  std::vector<Link> sent;
  for (const std::span<Link> chain : joinable(program, links, does_not_stop)) {
    std::optional<Link> whole = condense_if_worth_it(program, chain);
    if (!whole) {
      std::ranges::move(chain, std::back_inserter(sent));
      continue;
    }
    CW_PROBE("rough links were withheld");
    Links details;
    std::ranges::move(chain, std::back_inserter(details.links));
    withheld.push_back({whole->interval, encode(details)});
    sent.push_back(std::move(*whole));
  }
  return sent;
}

}  // namespace

bool ends_round(std::string_view body) {
  return body.ends_with(encode(true));
}

Bytes packed_body(Bytes body) {
  constexpr size_t kLeastBytes = 1 << 20;
  if (body.size() < kLeastBytes || body.size() > kMostPackedBytes || voids_round(body)) return body;
  CW_PROBE("a result was packed");
  return encode(Links{.packed = compress(body, 1), .stops = ends_round(body)});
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

std::string_view arguments_for_merges(std::string_view arguments) {
  constexpr size_t kMostBytes = 256 << 10;  // A job's process has made them.
  arguments = arguments.substr(0, kMostBytes);
  std::vector<SinkOptions> options;
  Decoder decoder(arguments);
  decoder(options);
  return arguments.substr(0, arguments.size() - decoder.remaining());
}

Bytes merge_partials(const PieceCode& code, std::span<const std::string_view> bodies,
                     std::vector<Withheld>* withheld) {
  const Program program = load_program(code.program);
  // The options lead the arguments, so that a merge need not decode the live values.
  std::vector<SinkOptions> options;
  Decoder(code.arguments)(options);
  const auto keeps_nothing = [](const SinkOptions& sink) { return sink.limit == 0; };
  if (options.size() != program.sinks.size() || std::ranges::any_of(options, keeps_nothing)) {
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
    links = fuse_where_possible(program, options, std::move(links));
    if (withheld != nullptr) links = withhold_rough(program, std::move(links), *withheld);
    return encode(
        Links{.links = std::move(links), .stops = std::ranges::any_of(bodies, ends_round)});
  } catch (Misfit& found) {
    return encode(Links{.misfit = std::move(found)});
  } catch (const FoldFailed& failed) {
    return encode(Links{.failure = FoldFailure{failed.sink, failed.what()}});
  }
}

std::vector<PlacedSeed> divide_seed(const PieceCode& code, std::string_view details,
                                    std::string_view seed_bytes) {
  const Program program = load_program(code.program);
  const auto seed = decode<Seed>(seed_bytes);
  if (seed.starts.size() != program.sinks.size()) return {};
  const std::vector<Link> chain = load_links(details, program).links;
  auto starts = guess_starts(program, chain, [&](SinkIndex sink, size_t group, auto) {
    return group < seed.starts[sink].size() ? seed.starts[sink][group] : 0;
  });
  std::vector<PlacedSeed> seeds;
  for (size_t i = 0; i < chain.size(); ++i) {
    seeds.push_back(
        {chain[i].interval, encode(Seed{.carry = i == 0 ? seed.carry : chain[i - 1].carry_out,
                                        .windows = i == 0 ? seed.windows : chain[i - 1].windows,
                                        .starts = std::move(starts[i])})});
  }
  return seeds;
}

}  // namespace chunkwise
