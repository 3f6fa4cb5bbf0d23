#include "log/proposals.h"

#include "base/probe.h"

namespace chunkwise::raft {

namespace {

constexpr size_t kMaxWaiting = 16384;
constexpr uint64_t kMaxWaitingBytes = 2 * kMaxCommandBytes;
// One on the disks and one on its way to them. More would only make more epochs for the relays.
constexpr size_t kEntriesInFlight = 2;
constexpr size_t kFewSenders = 8;
constexpr Duration kGapPerFurtherSender = 400us;
constexpr Duration kLongestGap = 10ms;

}  // namespace

Future<LogReply> Proposals::add(Bytes command, const Address& from, Time now) {
  if (now - counting_from_ > 1s) {
    const size_t further = std::max(senders_.size(), kFewSenders) - kFewSenders;
    gap_ = std::min<Duration>(further * kGapPerFurtherSender, kLongestGap);
    senders_.clear();
    counting_from_ = now;
  }
  senders_.insert(from);
  if (waiting_.size() >= kMaxWaiting || waiting_bytes_ + command.size() > kMaxWaitingBytes) {
    CW_PROBE("log.overloaded");
    throw Error(ErrorCode::kOverloaded, "its leader has {} commands waiting", waiting_.size());
  }
  waiting_bytes_ += command.size();
  return waiting_.emplace_back(std::move(command)).promise.future();
}

std::optional<Time> Proposals::seal(Raft& leader, uint64_t entry_bytes, Time now) {
  while (!waiting_.empty() && sealed_.size() < kEntriesInFlight && !leader.handing_over()) {
    if (now < pacer_.ready() && waiting_bytes_ < entry_bytes) return pacer_.ready();
    if (now >= pacer_.ready()) pacer_.count(now, gap_);
    Sealed& sealed = sealed_.emplace_back();
    std::vector<Bytes> commands;
    uint64_t bytes = 0;
    for (; !waiting_.empty() && bytes < entry_bytes; waiting_.pop_front()) {
      bytes += waiting_.front().command.size();
      commands.push_back(std::move(waiting_.front().command));
      sealed.promises.push_back(std::move(waiting_.front().promise));
    }
    waiting_bytes_ -= bytes;
    sealed.stamp = leader.append(std::move(commands));
  }
  return std::nullopt;
}

void Proposals::answer(Stamp stamp, std::vector<Bytes> replies) {
  if (sealed_.empty() || sealed_.front().stamp != stamp) return;
  for (size_t i = 0; i < replies.size(); ++i) {
    sealed_.front().promises[i].set({stamp, std::move(replies[i])});
  }
  sealed_.pop_front();
}

void Proposals::fail_all(const Error& error) {
  for (Waiting& waiting : waiting_) {
    waiting.promise.fail(error);
  }
  for (Sealed& sealed : sealed_) {
    for (Promise<LogReply>& promise : sealed.promises) {
      promise.fail(error);
    }
  }
  *this = {};
}

}  // namespace chunkwise::raft
