#include "pass/ordered_stream.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "base/probe.h"
#include "pass/held_collection.h"
#include "pass/warnings.h"

namespace chunkwise {
namespace {

// In terms of Holding::threshold, which follows the job's memory.
constexpr uint64_t kPageBytesPerEntry = 128;
// Each page waits for a round, so they are larger where memory allows.
constexpr uint64_t kMostPageBytesPerEntry = 512;
constexpr uint64_t kMemoryPerPageByte = 64;
constexpr uint64_t kFirstPagesInThreshold = 4;
constexpr uint64_t kFewCallsInThreshold = 512;

constexpr uint64_t kPageGrowth = 16;
constexpr size_t kMostPieces = 256;

uint64_t page_bytes() {
  return std::clamp(Holding::driver_memory / kMemoryPerPageByte,
                    Holding::threshold * kPageBytesPerEntry,
                    Holding::threshold * kMostPageBytesPerEntry);
}

uint64_t calls_in(const auto& links) {
  uint64_t calls = 0;
  for (const Link& link : links) {
    for (const CallTable& table : link.calls) {
      calls += table.size();
    }
  }
  return calls;
}

bool is_unread(const Link& link) {
  return link.end == LinkEnd::kUnread;
}

}  // namespace

OrderedStream::OrderedStream(const Rounds& rounds, std::function<PassReceipt&()> receipt)
    : program_(rounds.program()),
      table_(rounds.table()),
      receipt_(std::move(receipt)),
      page_calls_(Holding::threshold / kFirstPagesInThreshold + 1) {
  RoundArguments arguments = rounds.arguments();
  const auto records = static_cast<double>(table_.rough_size());
  arguments.page = {.calls = Holding::threshold / kFewCallsInThreshold,
                    .calls_per_record = records > 0 ? double(Holding::threshold) / records : 0,
                    .keeps_calls = false};
  whole_ = {.code = {encode(program_), encode(arguments), program_.columns()},
            .keys = rounds.keys(),
            .bounds = rounds.bounds()};
  // The first round goes to all the holders. Where calls are rare it is the only one, and elsewhere
  // it cuts the keys into pieces.
  std::ranges::move(run(whole_), std::back_inserter(ahead_));
}

bool OrderedStream::is_spent() const {
  for (const Link& link : ahead_) {
    if (is_unread(link) || calls_in(std::span(&link, 1)) > 0) return false;
    if (link.end == LinkEnd::kStop) break;
  }
  return true;
}

std::optional<Link> OrderedStream::next() {
  while (!ahead_.empty() && is_unread(ahead_.front())) {
    turn_page();
  }
  if (ahead_.empty()) return std::nullopt;
  Link link = std::move(ahead_.front());
  link.end == LinkEnd::kStop ? ahead_.clear() : ahead_.pop_front();
  given_.push_back(link.interval);
  return link;
}

void OrderedStream::rewind(size_t links) {
  CW_PROBE("a stream went back");
  for (; given_.size() > links; given_.pop_back()) {
    ahead_.push_front({given_.back(), LinkEnd::kUnread});
  }
}

OrderedStream::Asked OrderedStream::plan_page() const {
  // Later pieces wait while the first has much more to give than they had.
  const size_t pieces = calls_in(ahead_) > 2 * page_calls_ ? 1 : page_pieces_;
  const Bytes seed = encode(Seed{.page = PageLimit{page_calls_ / (pieces / 2 + 1)}});
  Asked asked{
      .request = {.code = whole_.code, .bounds = whole_.bounds, .keep_cuts = true, .merge = false}};
  for (const Link& link : ahead_) {
    if (!is_unread(link)) continue;
    const KeySet keys = whole_.keys.intersect(asked.intervals.emplace_back(link.interval));
    if (!keys.empty()) asked.request.seeds[keys.intervals().front().begin] = seed;
    if (asked.intervals.size() == pieces) break;
  }
  asked.request.keys = whole_.keys.intersect(KeySet(asked.intervals));
  return asked;
}

void OrderedStream::turn_page() {
  CW_PROBE("a stream turned a page");
  const Asked asked = plan_page();
  const uint64_t bytes_before = receipt_().result_bytes;
  std::vector<Link> links = run(asked.request);

  // Every page costs its pieces the decoding of the arguments.
  const uint64_t room = std::max(page_bytes(), whole_.code.arguments.size());
  const uint64_t calls = calls_in(links);
  const uint64_t fitting = room * calls / (receipt_().result_bytes - bytes_before + 1);
  if (calls > 0) page_calls_ = std::clamp<uint64_t>(fitting, 1, page_calls_ * kPageGrowth);
  const size_t filling = asked.intervals.size() * page_calls_ / (calls + 1);
  page_pieces_ =
      std::ranges::any_of(links, is_unread)
          ? (page_pieces_ + 1) / 2
          : std::clamp<size_t>(filling, 1, std::min(page_pieces_ * kPageGrowth, kMostPieces));

  std::deque<Link> spliced;
  auto fresh = links.begin();
  size_t left = asked.intervals.size();
  for (Link& old : ahead_) {
    if (!is_unread(old) || left == 0) {
      spliced.push_back(std::move(old));
      continue;
    }
    --left;
    // A piece may reach into the gaps between the intervals, where it read nothing.
    for (; fresh != links.end() && (!old.interval.end || fresh->interval.begin < *old.interval.end);
         ++fresh) {
      fresh->interval = fresh->interval.intersect(old.interval);
      if (!fresh->interval.empty()) spliced.push_back(std::move(*fresh));
    }
  }
  // Nothing after a stop is wanted, and the round may have left it out.
  const auto stop = std::ranges::find(spliced, LinkEnd::kStop, &Link::end);
  if (stop != spliced.end()) spliced.erase(stop + 1, spliced.end());
  ahead_ = std::move(spliced);
}

std::vector<Link> OrderedStream::run(const RoundRequest& request) {
  std::vector<Link> links = links_of_round(program_, request, table_, receipt_());
  give_warnings(links, receipt_().line);
  calls_made_ += calls_in(links);
  for (const Link& link : links) {
    records_read_ += link.records;
  }
  return links;
}

}  // namespace chunkwise
