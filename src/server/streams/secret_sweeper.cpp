#include "server/streams/secret_sweeper.h"

#include "cluster/state/state.h"

namespace chunkwise {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kQueryTimeout = 5s;

Task<Epoch> ask_last_secret(Env& env, StoreNode& store) {
  const LogReply reply =
      co_await store.log().query(encode(Question(AskLastSecret{})), env.now() + kQueryTimeout);
  co_return decode<AskLastSecret::Answer>(reply.bytes);
}

}  // namespace

Task<> sweep_secrets_forever(Env& env, StoreNode& store) {
  co_await store.ready();
  LogMember& member = store.member();
  // A lone voter's damaged file may be all that is left of its log, so an old secret is no reason.
  Epoch swept = member.voters().size() == 1 ? store.leader_streams().last_secret() : Epoch{};
  std::optional<Epoch> told;
  for (Epoch known; true; co_await env.sleep(kInterval)) {
    // A former member keeps its file, and gets no more entries.
    const bool is_behind = member.applied().epoch < std::exchange(known, store.view().epoch());
    if (!told || (is_behind && !member.voters().empty())) {
      Result<Epoch> answer = co_await attempt(ask_last_secret(env, store));
      if (!answer) continue;
      told = *answer;
    }
    const Epoch last = std::max(*told, store.leader_streams().last_secret());
    if (!last || !member.compact_through(last) || last <= swept) continue;
    if (co_await attempt(member.remove_unused_files())) swept = last;
  }
}

}  // namespace chunkwise
