#include "runtime/lanes.h"

#include <algorithm>

#include "runtime/sealed_carry.h"

namespace chunkwise {
namespace {

// A link that is this many times longer than it need be has probably been merged from many pieces.
constexpr uint64_t kLongestLink = 64;

}  // namespace

BrokenSeams::BrokenSeams(const Program& program, std::span<const Value> entry,
                         std::span<const Link> links, std::span<const size_t> broken)
    : entry_(entry), links_(links) {
  for (size_t i = 0; i < broken.size(); ++i) {
    const size_t next = i + 1 < broken.size() ? broken[i + 1] : links.size();
    Suspect suspect{broken[i], broken[i]};
    if (suspect.first > 0)
      window_ = std::max(window_, window_in(links[suspect.first - 1].carry_out));
    do {
      suspect.records += links[suspect.end++].records;
    } while (suspect.end < next && !starts_afresh(program, links[suspect.end]));
    records_ += suspect.records;
    suspects_.push_back(suspect);
  }
}

uint64_t BrokenSeams::usual_distance() const {
  std::vector<Suspect> sorted = suspects_;
  std::ranges::sort(sorted, {}, &Suspect::records);
  uint64_t passed = 0;
  return std::ranges::find_if(
             sorted,
             [&](const Suspect& suspect) { return 2 * (passed += suspect.records) >= records_; })
      ->records;
}

bool BrokenSeams::ends_idle_piece(size_t link) const {
  const Link& own = links_[link];
  return link > 0 && seems_to_end_piece(own) && own.end < LinkEnd::kStop &&
         (own.carry_out == own.carry_in || own.carry_out == links_[link - 1].carry_out);
}

bool BrokenSeams::runs_into_next(size_t suspect, const LaneReach& reach) const {
  const Suspect& own = suspects_[suspect];
  return suspect + 1 < suspects_.size() && suspects_[suspect + 1].first == own.end &&
         own.records < reach.trusted && links_[own.end].end != LinkEnd::kUnread &&
         links_[own.end - 1].end < (reach.past_stops ? LinkEnd::kUnread : LinkEnd::kStop);
}

std::vector<Rerun> BrokenSeams::lanes(const LaneReach& reach) const {
  std::vector<Rerun> lanes;
  for (size_t i = 0; i < suspects_.size(); ++i) {
    const size_t first = suspects_[i].first;
    if (first > 0 && links_[first - 1].end >= LinkEnd::kStop) continue;
    const std::span<const Value> carry = first == 0 ? entry_ : links_[first - 1].carry_out;
    Rerun& lane = lanes.emplace_back(links_[first].interval);
    lane.seed.carry.assign(carry.begin(), carry.end());
    LaneReach left = reach;
    for (uint64_t length = suspects_[i].records; length < reach.lane && runs_into_next(i, reach);
         length += suspects_[++i].records) {
      size_t idle = 0;
      for (size_t link = suspects_[i].first; link < suspects_[i].end; ++link) {
        idle += ends_idle_piece(link) ? 1 : 0;
      }
      if (idle >= left.idle_pieces) break;
      left.idle_pieces -= idle;
      lane.passes_seams = true;
    }
    end_in(suspects_[i], left, lane);
  }
  return lanes;
}

// The lane stops early where it finds the carry that one of these links began with.
void BrokenSeams::end_in(const Suspect& suspect, LaneReach reach, Rerun& lane) const {
  uint64_t covered = links_[suspect.first].records;
  const Link* last = &links_[suspect.first];
  for (const Link& link : links_.subspan(suspect.first + 1, suspect.end - suspect.first - 1)) {
    const bool is_within_reach =
        covered / 2 < reach.trusted && link.records / kLongestLink <= reach.trusted;
    if (link.end != LinkEnd::kCheckpoint && link.records > 0 && !is_within_reach) break;
    if (ends_idle_piece(last - links_.data()) && --reach.idle_pieces == 0) break;
    // It costs a copy of the window to look, and one that had only begun to fill will not match.
    if (2 * window_in(link.carry_in) >= window_) {
      lane.seed.targets.push_back({link.interval.begin, digest_of(link.carry_in)});
    }
    last = &link;
    covered += link.records;
  }
  lane.interval.end = last->interval.end;
  // A window that turns out the same need not be sent again.
  if (window_ > 0 && last->interval.end) {
    lane.seed.targets.push_back({*last->interval.end, digest_of(last->carry_out)});
  }
}

}  // namespace chunkwise
