#include "cluster/credit_bank.h"

#include "base/probe.h"
#include "cluster/heartbeats.h"

namespace chunkwise {
namespace {

constexpr Duration kBetweenSettlements = 10ms;
// On top of the time that word of a delivery takes to get here.
constexpr Duration kToleratedLag = 250ms;
constexpr Duration kRateMemory = 2s;
constexpr Duration kWaryFor = 2s;
constexpr Duration kStoppedAfter = 2s;
constexpr Duration kStoppedAfterEachByte{20};
// What may come at once after a lull: about a second of what small machines deliver.
constexpr uint64_t kOpeningBytes = uint64_t{24} << 20;
constexpr uint64_t kOpeningBytesEachNode = 160 << 10;
constexpr uint64_t kLeastWindow = 512 << 10;
// Such writes may pass a full window by a quarter, so that they do not wait behind a flood.
constexpr uint64_t kSmallWrite = 16 << 10;
constexpr uint64_t kSpareChunks = 8;

}  // namespace

void CreditBank::note_progress(NodeId node, Epoch epoch) {
  Epoch& known = nodes_[node];
  known = std::max(known, epoch);
}

void CreditBank::settle(const std::set<NodeId>& suspects, Time now) {
  if (settled_ && now - *settled_ < kBetweenSettlements) return;
  settled_ = now;
  count_new_chunks(now);
  for (; !unspent_.empty() && now - unspent_.front().time > kCreditLifetime; unspent_.pop_front()) {
    outstanding_ -= unspent_.front().bytes;
  }
  const Epoch delivered = delivered_through(suspects, now);
  uint64_t bytes = 0;
  for (; !undelivered_.empty() && undelivered_.front().epoch <= delivered;
       undelivered_.pop_front()) {
    bytes += undelivered_.front().bytes;
  }
  outstanding_ -= bytes;
  if (bytes > 0) delivered_.push_back({now, bytes});
  while (!delivered_.empty() && now - delivered_.front().time > kRateMemory) {
    delivered_.pop_front();
  }

  const Duration span = kToleratedLag + progress_interval(state_.layout(), settings_);
  const Duration lag = undelivered_.empty() ? Duration{} : now - undelivered_.front().time;
  const bool is_late = lag > span;
  // A moment's delay must not slow writes that the cells can keep up with.
  if (lag > 2 * span || (is_late && outstanding_ >= window_)) last_late_ = now;
  const double in_span =
      std::max(delivery_rate(span, now), delivery_rate(kRateMemory, now)) * to_seconds(span);
  if (last_late_ && now - *last_late_ < kWaryFor) {
    window_ = std::max(kLeastWindow, static_cast<uint64_t>(in_span * (is_late ? 0.8 : 1.5)));
  } else {
    window_ = std::max({kOpeningBytes, kOpeningBytesEachNode * state_.layout().nodes().size(),
                        static_cast<uint64_t>(2 * in_span)});
  }
  window_ = std::min(window_, settings_.most_undelivered_bytes);
}

void CreditBank::count_new_chunks(Time now) {
  const auto& chunks = state_.chunks();
  auto chunk = std::ranges::upper_bound(chunks, counted_, {}, &CommittedChunk::epoch);
  for (; chunk != chunks.end(); ++chunk) {
    if (chunk->info.kind != ChunkKind::kBatches) continue;
    const uint64_t cost = chunk->info.bytes + kCreditForChunk;
    undelivered_.push_back({now, cost, chunk->epoch});
    outstanding_ += cost;
    for (uint64_t left = cost; left > 0 && !unspent_.empty();) {
      const uint64_t spent = std::min(left, unspent_.front().bytes);
      left -= spent;
      outstanding_ -= spent;
      if ((unspent_.front().bytes -= spent) == 0) unspent_.pop_front();
    }
  }
  counted_ = state_.horizon().epoch;
}

Epoch CreditBank::delivered_through(const std::set<NodeId>& suspects, Time now) {
  const Layout& layout = state_.layout();
  if (nodes_.size() > layout.nodes().size()) {
    std::erase_if(nodes_, [&](const auto& entry) { return layout.node(entry.first) == nullptr; });
  }
  const Duration patience = kStoppedAfter + kStoppedAfterEachByte * outstanding_;
  Epoch least = kLastEpoch;
  std::vector<Epoch> epochs;
  for (const auto& [cell, nodes] : layout.cells()) {
    // One or two slow nodes are no reason to wait: their ranges have other holders.
    if (nodes.size() < layout.copies()) continue;
    epochs.clear();
    for (const NodeId node : nodes) {
      const auto found = nodes_.find(node);
      if (found != nodes_.end() && !suspects.contains(node)) epochs.push_back(found->second);
    }
    if (epochs.empty()) continue;
    const auto middle = epochs.begin() + std::ssize(epochs) / 2;
    std::ranges::nth_element(epochs, middle);
    CellProgress& progress = cells_.try_emplace(cell, Epoch{}, now).first->second;
    if (*middle > progress.epoch || *middle >= counted_) progress = {*middle, now};
    if (now - progress.moved > patience || *middle >= least) continue;
    least = *middle;
    if (least < counted_) slowest_cell_ = cell;
  }
  return least;
}

double CreditBank::delivery_rate(Duration over, Time now) const {
  uint64_t bytes = 0;
  for (const Amount& each : delivered_) {
    if (now - each.time <= over) bytes += each.bytes;
  }
  return static_cast<double>(bytes) / to_seconds(over);
}

uint64_t CreditBank::grant(const AskCredit& ask, Time now) {
  const bool is_too_much = outstanding_ + ask.least > settings_.most_undelivered_bytes;
  const bool is_full = outstanding_ >= window_ || (is_too_much && outstanding_ > window_ / 4);
  if (is_full && (ask.least > kSmallWrite || outstanding_ >= window_ + window_ / 4)) {
    CW_PROBE("cluster.credit_withheld");
    return 0;
  }
  // A little to spare saves the next few chunks a call.
  const uint64_t share = window_ / (4 * state_.layout().cells().size() + 4);
  const uint64_t room = is_full ? 0 : std::min(share, window_ - outstanding_);
  const uint64_t bytes = std::max(ask.least, std::min(room, kSpareChunks * ask.wanted));
  unspent_.push_back({now, bytes});
  outstanding_ += bytes;
  return bytes;
}

}  // namespace chunkwise
