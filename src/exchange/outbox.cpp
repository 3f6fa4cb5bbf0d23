#include "exchange/outbox.h"

#include <algorithm>

namespace chunkwise::exchange {
namespace {

constexpr uint64_t kMessageBytes = 256 << 10;
// From all senders to one target. Its pings wait behind them.
constexpr uint64_t kIncomingBytes = 10 << 20;
constexpr uint64_t kWindowBytes = 2 << 20;

}  // namespace

Outbox::Outbox(Env& env, Step step, std::vector<Target> targets, uint32_t senders, uint64_t room,
               Send send)
    : env_(env),
      step_(std::move(step)),
      targets_(std::move(targets)),
      send_(std::move(send)),
      window_(kWindowBytes) {
  step_.schema = {};
  for (const Target& target : targets_) {
    waiting_[target];
  }
  message_bytes_ =
      std::min({kMessageBytes, room / waiting_.size(), kIncomingBytes / std::max(senders, 1U)});
}

Task<> Outbox::add(std::vector<std::vector<PackedRows>> hands) {
  for (size_t i = 0; i < hands.size(); ++i) {
    Waiting& waiting = waiting_.at(targets_[i]);
    for (PackedRows& rows : hands[i]) {
      if (targets_[i].is_owner) counts_[targets_[i].node] += rows.size;
      waiting.bytes += waiting.rows.emplace_back(std::move(rows)).bytes.size();
    }
  }
  std::vector<Target> full;
  for (const auto& [target, waiting] : waiting_) {
    if (waiting.bytes > message_bytes_) full.push_back(target);
  }
  return flush(std::move(full), false);
}

Task<RowCounts> Outbox::finish() {
  std::vector<Target> rest;
  for (const auto& [target, waiting] : waiting_) {
    // A forwarder waits to hear from each of its senders.
    if (!waiting.rows.empty() || !target.is_owner) rest.push_back(target);
  }
  co_await flush(std::move(rest), true);
  co_return counts_;
}

Task<> Outbox::flush(std::vector<Target> targets, bool is_last) {
  // Otherwise all senders would begin with the same target.
  if (!targets.empty()) {
    const auto first = static_cast<ptrdiff_t>(env_.random().below(targets.size()));
    std::ranges::rotate(targets, targets.begin() + first);
  }
  std::vector<Task<>> deliveries;
  deliveries.reserve(targets.size());
  for (const Target& target : targets) {
    deliveries.push_back(deliver(target, std::exchange(waiting_.at(target), {}), is_last));
  }
  return when_all(std::move(deliveries));
}

Task<> Outbox::deliver(Target target, Waiting waiting, bool is_last) {
  const Semaphore::Permit turn = co_await turns_.try_emplace(target, 1).first->second.acquire();
  auto next = waiting.rows.begin();
  do {
    Deliver call{step_, target.is_owner};
    call.step.id = env_.random().next() | uint64_t{1} << 63;
    uint64_t bytes = 0;
    // What would make only a small message goes along with the one before.
    for (; next != waiting.rows.end() &&
           (bytes <= kMessageBytes || waiting.bytes - bytes < kMessageBytes / 2);
         ++next) {
      bytes += call.rows.emplace_back(std::move(*next)).bytes.size();
    }
    waiting.bytes -= bytes;
    call.is_last = is_last && next == waiting.rows.end();
    const Semaphore::Permit permit = co_await window_.acquire(1 + bytes);
    co_await send_(target.node, std::move(call));
  } while (next != waiting.rows.end());
}

}  // namespace chunkwise::exchange
