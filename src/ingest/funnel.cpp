#include "ingest/funnel.h"

#include "base/probe.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

constexpr uint64_t kSmallBytes = 256 << 10;
// Long enough for an election.
constexpr Duration kLongestHold = 2s;
constexpr Duration kPrompt = 200ms;

}  // namespace

struct Funnel::ForwardWrite {
  static constexpr std::string_view kMethod = "ingest.forward_write";
  using Reply = std::pair<Epoch, Stamp>;  // The batch's epoch, and a stamp at or after it.

  BatchId id;
  Bytes batch;  // A TableBatch, squeezed.
  Duration::rep hold = 0;

  CW_FIELDS(id, batch, hold)
};

Funnel::Funnel(Env& env, const ClusterView& view, LogClient& log, Gate& gate, Packer packer,
               const IngestSettings& settings)
    : env_(env),
      view_(view),
      log_(log),
      gate_(gate),
      settings_(settings),
      window_(settings.intake_bytes, kPrompt),
      service_(env.rpc()) {
  service_.serve<ForwardWrite>([this, packer = std::move(packer)](
                                   ForwardWrite write) -> Task<ForwardWrite::Reply> {
    if (!view_.self()) throw Error(ErrorCode::kUnreachable, "{} has not joined", env_.address());
    const Time deadline = env_.now() + Duration(write.hold);
    const uint64_t bytes = unpacked_size(write.batch);
    TableBatch batch = co_await offload_if_large(env_, bytes, [packed = std::move(write.batch)] {
      return decode<TableBatch>(unsqueeze(packed));
    });
    const Epoch epoch = co_await packer(write.id, std::move(batch), deadline);
    co_return std::pair(epoch, log_.seen());
  });
}

Address Funnel::choose(uint64_t bytes) {
  const uint64_t largest = gate_.is_crowded() ? std::max(kSmallBytes, 2 * settings_.chunk_bytes)
                           : is_busy()        ? kSmallBytes
                                              : 0;
  return bytes <= largest ? gate_.choose() : Address();
}

Task<std::shared_ptr<void>> Funnel::wait_for_room(uint64_t bytes, Time deadline) {
  if (auto room = co_await until(deadline, window_.enter(bytes))) co_return std::move(*room);
  throw Error(ErrorCode::kUnavailable,
              "the cell of {} has more writes than it can take; write more slowly, or through the "
              "nodes of more cells",
              env_.address());
}

Task<Epoch> Funnel::forward(Address gate, BatchId id, TableBatch batch, Time deadline) {
  CW_PROBE("ingest.write_forwarded");
  Bytes packed = co_await offload_if_large(env_, batch.batch->byte_size(),
                                           [batch] { return squeeze(encode(batch)); });
  const Duration hold = std::min(deadline - env_.now(), kLongestHold);
  const Time sent = env_.now();
  auto reply = co_await attempt(
      gate_.call(std::move(gate), ForwardWrite{id, std::move(packed), hold.count()}, hold));
  window_.note_answer(batch.batch->byte_size(), env_.now() - sent);
  const auto [epoch, stamp] = reply.take();
  log_.note(stamp);
  co_return epoch;
}

bool Funnel::is_busy() {
  const uint64_t batches = view_.horizon().batches;
  if (!sampled_) {
    sampled_ = env_.now();
    sampled_batches_ = batches;
  }
  const Duration elapsed = env_.now() - *sampled_;
  if (elapsed < 1s) return busy_;
  busy_ = batches > sampled_batches_ && static_cast<double>(batches - sampled_batches_) >
                                            settings_.funnel_above * to_seconds(elapsed);
  sampled_ = env_.now();
  sampled_batches_ = batches;
  return busy_;
}

}  // namespace chunkwise
