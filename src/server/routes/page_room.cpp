#include "server/routes/page_room.h"

#include "cluster/state/load_room.h"

namespace chunkwise::routes {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kTimeToAsk = 500ms;

Task<bool> waits_for_room(const ApiContext& context, LoadId load) {
  Completions<bool> answers;
  for (const Address& member : context.store.log().members()) {
    answers.add(context.env.rpc().call(member, AskIfLoadWaits{load}, kTimeToAsk));
  }
  for (size_t left = context.store.log().members().size(); left > 0; --left) {
    if (Result<bool> waits = (co_await answers.next()).result) co_return *waits;
  }
  co_return false;
}

Task<> throw_when_in_the_way(const ApiCall& call, LoadId load) {
  while (true) {
    co_await call.context.env.sleep(kLookEvery);
    if (!call.client.would_wait_for(call.client.held() + 1)) continue;
    if (!co_await waits_for_room(call.context, load)) continue;
    throw Error(ErrorCode::kUnavailable,
                "other loads have as many parts as node_memory_bytes has room for, and the page "
                "cannot wait in memory that other requests need; send it again");
  }
}

}  // namespace

Task<> stage_or_give_way(const ApiCall& call, LoadId load, Task<> staging) {
  Completions<void> race;
  race.add(std::move(staging));
  race.add(throw_when_in_the_way(call, load));
  (co_await race.next()).result.take();
}

}  // namespace chunkwise::routes
