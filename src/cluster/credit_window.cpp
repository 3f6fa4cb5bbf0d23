#include "cluster/credit_window.h"

#include <algorithm>

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kRateMemory = 2s;
constexpr Duration kWaryFor = 2s;
constexpr uint64_t kLeastWindow = 512 << 10;
// Such writes may pass a full window by a quarter, so that they do not wait behind a flood.
constexpr uint64_t kSmallWrite = 16 << 10;
constexpr uint64_t kSpareChunks = 8;

}  // namespace

void CreditWindow::note_commit(Epoch epoch, uint64_t bytes, Time time) {
  undelivered_.push_back({time, bytes, epoch});
  outstanding_ += bytes;
  for (uint64_t left = bytes; left > 0 && !unspent_.empty();) {
    const uint64_t spent = std::min(left, unspent_.front().bytes);
    left -= spent;
    outstanding_ -= spent;
    if ((unspent_.front().bytes -= spent) == 0) unspent_.pop_front();
  }
}

void CreditWindow::settle(Epoch delivered, const Limits& limits, Time now) {
  limits_ = limits;
  for (; !unspent_.empty() && now - unspent_.front().time > kCreditLifetime; unspent_.pop_front()) {
    outstanding_ -= unspent_.front().bytes;
  }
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

  const Duration span = limits.span;
  const Duration lag = undelivered_.empty() ? Duration{} : now - undelivered_.front().time;
  const bool is_late = lag > span;
  // A moment's delay must not slow writes that the replicas can keep up with.
  if (lag > 2 * span || (is_late && outstanding_ >= window_)) last_late_ = now;
  if (now < excused_until_) last_late_.reset();
  const double in_span =
      std::max(delivery_rate(span, now), delivery_rate(kRateMemory, now)) * to_seconds(span);
  if (last_late_ && now - *last_late_ < kWaryFor) {
    window_ = std::max(
        {kLeastWindow, limits.least, static_cast<uint64_t>(in_span * (is_late ? 0.8 : 1.5))});
  } else {
    window_ = std::max(limits.opening, static_cast<uint64_t>(2 * in_span));
  }
  window_ = std::min(window_, limits.most);
  if (outstanding_ >= window_ - window_ / 4) scarce_until_ = now + kWaryFor;
}

double CreditWindow::delivery_rate(Duration over, Time now) const {
  uint64_t bytes = 0;
  for (const Amount& each : delivered_) {
    if (now - each.time <= over) bytes += each.bytes;
  }
  return static_cast<double>(bytes) / to_seconds(over);
}

uint64_t CreditWindow::grant(uint64_t least, uint64_t wanted, Time now) {
  const bool is_too_much = outstanding_ + least > limits_.most;
  const bool is_full = outstanding_ >= window_ || (is_too_much && outstanding_ > window_ / 4);
  if (is_full && (least > kSmallWrite || outstanding_ >= window_ + window_ / 4)) {
    CW_PROBE("cluster.credit_withheld");
    return 0;
  }
  // A little to spare saves the next few chunks a call.
  const uint64_t share = window_ / (4 * limits_.askers + 4);
  const uint64_t room = is_full ? 0 : std::min(share, window_ - outstanding_);
  const uint64_t bytes = std::max(least, std::min(room, kSpareChunks * wanted));
  unspent_.push_back({now, bytes});
  outstanding_ += bytes;
  return bytes;
}

}  // namespace chunkwise
