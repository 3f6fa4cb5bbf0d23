#include "jobs/context.h"

#include "base/compression.h"
#include "ingest/offload.h"

namespace chunkwise::jobs {
namespace {

// With less, the bytes that are saved cost less than starting the compressor.
constexpr size_t kLeastPackedBytes = 3 << 10;
// The copies that packing makes are not counted as the job's memory.
constexpr size_t kMostPackedBytes = 4 << 20;

size_t bytes_of(const std::vector<catalog::Tile>& tiles) {
  size_t bytes = 0;
  for (const catalog::Tile& tile : tiles) {
    bytes += tile.partial.body.size();
  }
  return bytes;
}

size_t bytes_of(const Share& share) {
  size_t bytes = 0;
  for (const KeyInterval& keys : share.keys.intervals()) {
    bytes += 2 * (sizeof(uint32_t) + keys.begin.bytes.size());
  }
  for (const auto& [key, seed] : share.seeds) {
    bytes += key.bytes.size() + seed.size();
  }
  return bytes;
}

// Takes `value` out, unless it returns nothing.
template <class T>
Task<Bytes> pack(Context& context, T& value) {
  const size_t bytes = bytes_of(value);
  // The nodes of a single cell may share a machine, where a byte costs next to nothing.
  if (context.view.layout().cells().size() < 2 || bytes < kLeastPackedBytes ||
      bytes > kMostPackedBytes) {
    co_return Bytes();
  }
  auto work = [plain = std::exchange(value, {})] { return compress(encode(plain), /*level=*/1); };
  co_return co_await offload_if_large(context.env, bytes, std::move(work), Haste::kJob);
}

template <class T>
Task<> unpack(Env& env, Bytes packed, T& value) {
  if (packed.empty()) co_return;
  const size_t bytes = decompressed_size(packed, kMaxMessageBytes);
  auto work = [bytes, packed = std::move(packed)] { return decode<T>(decompress(packed, bytes)); };
  value = co_await offload_if_large(env, bytes, std::move(work), Haste::kJob);
}

}  // namespace

template <class Call>
Task<Answer> Context::send(NodeId node, Order order) {
  const auto [name, is_known] = programs.introduce(*order.round, node);
  const Address address = view.address_of(node);
  const NodeInfo* info = view.layout().node(node);
  const bool is_near = info != nullptr && info->cell == view.cell();
  Call request{{.order = std::move(order), .program_name = name}};
  SentOrder& sent = request.sent;
  const Round& round = *sent.order.round;
  sent.source = round.source.narrow(sent.order.share.runs);
  sent.packed_share = co_await pack(*this, sent.order.share);
  if (!is_known) sent.packed_program = programs.pack(round);
  const auto call = [&](uint64_t order_name) {
    const Duration left = sent.order.deadline - env.now();
    sent.nanoseconds_left = left.count();
    sent.name = order_name;
    sent.ended = scratch.ended_jobs();
    if (is_near) sent.loads = load.tell();
    return env.rpc().call(address, request, left + 1s);
  };
  Answer answer = co_await deliveries.deliver(address, call);
  if (answer.lacks_program) {
    sent.packed_program = programs.pack(round);
    answer = co_await deliveries.deliver(address, call);
  }
  load.hear(answer.loads);
  scratch.note_ended(answer.ended);
  co_await unpack(env, std::exchange(answer.packed_tiles, {}), answer.tiles);
  co_return answer;
}

template Task<Answer> Context::send<RunInCell>(NodeId, Order);
template Task<Answer> Context::send<RunOnHolder>(NodeId, Order);

Task<Answer> Context::receive(SentOrder sent, std::function<Task<Answer>(Order)> run) {
  load.hear(sent.loads);
  scratch.note_ended(sent.ended);
  const std::shared_ptr<Round> round =
      programs.complete(*sent.order.round, sent.program_name, std::move(sent.packed_program));
  if (!round) co_return Answer{.lacks_program = true};
  round->source = std::move(sent.source);
  const Duration left(sent.nanoseconds_left);
  sent.order.round = round;
  sent.order.deadline = env.now() + left;
  const auto work = [&]() -> Task<Answer> {
    co_await unpack(env, std::move(sent.packed_share), sent.order.share);
    Answer answer = co_await run(std::move(sent.order));
    // A stored table's pages are a stream, which the compressor would slow.
    if (round->page_records == 0 || round->source.table)
      answer.packed_tiles = co_await pack(*this, answer.tiles);
    co_return answer;
  };
  Answer answer = co_await deliveries.serve(sent.name, with_timeout(left, work()));
  if (sent.loads.cell == view.cell()) answer.loads = load.tell();
  answer.ended = scratch.ended_jobs();
  std::erase_if(answer.ended,
                [&](const auto& job) { return std::ranges::count(sent.ended, job) > 0; });
  co_return answer;
}

}  // namespace chunkwise::jobs
