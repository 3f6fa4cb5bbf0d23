#include "exchange/outbox.h"

#include <ranges>

#include "base/optimisation.h"

namespace chunkwise::exchange {
namespace {

constexpr uint64_t kLeastMessageBytes = 64 << 10;
constexpr uint64_t kMessageBytes = 512 << 10;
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
    if (target.node) waiting_[target];
  }
  if (waiting_.empty() || !CW_OPTIMISE("pooled_deliveries")) return;
  message_bytes_ =
      std::min({kMessageBytes, room / waiting_.size(), kIncomingBytes / std::max(senders, 1U)});
}

Task<> Outbox::add(std::vector<std::vector<PackedRows>> hands) {
  for (size_t i = 0; i < hands.size(); ++i) {
    if (!targets_[i].node) continue;
    Waiting& waiting = waiting_.at(targets_[i]);
    for (PackedRows& rows : hands[i]) {
      if (targets_[i].owner) counts_[targets_[i].owner] += rows.size;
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
    if (!waiting.rows.empty() || !target.owner) rest.push_back(target);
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
    Deliver call{step_, target.owner};
    call.step.id = env_.random().next() | uint64_t{1} << 63;
    uint64_t bytes = 1;
    for (; next != waiting.rows.end() && bytes <= std::max(message_bytes_, kLeastMessageBytes);
         ++next) {
      bytes += call.rows.emplace_back(std::move(*next)).bytes.size();
    }
    call.is_last = is_last && next == waiting.rows.end();
    const Semaphore::Permit permit = co_await window_.acquire(bytes);
    co_await send_(target.node, std::move(call));
  } while (next != waiting.rows.end());
}

}  // namespace chunkwise::exchange
