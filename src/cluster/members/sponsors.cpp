#include "cluster/members/sponsors.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "io/backoff.h"

namespace chunkwise {
namespace {

constexpr uint32_t kFewGuests = 16;
constexpr int kCandidates = 4;
constexpr Duration kCrowdEndsAfter = 5s;
constexpr Duration kBeforeAskingAnother = 700ms;
constexpr Duration kLongestPatience = 4s;
// A node that thousands dial at once takes seconds to get through them.
constexpr Duration kLongestWait = 20s;

}  // namespace

struct Sponsors::AskForSponsor {
  static constexpr std::string_view kMethod = "cluster.ask_for_sponsor";
  using Reply = Address;

  Address failed;  // The one that it was given before.

  CW_FIELDS(failed)
};

struct Sponsors::AwaitJoined : Empty {
  static constexpr std::string_view kMethod = "cluster.await_joined";
  static constexpr bool kCancellable = true;
  using Reply = Empty;
};

struct Sponsors::ReadView {
  static constexpr std::string_view kMethod = "cluster.read_view";
  static constexpr bool kCancellable = true;
  using Reply = WholeLayout;

  Epoch at_least;

  CW_FIELDS(at_least)
};

Sponsors::Sponsors(Env& env, ClusterView& view, const LogClient& log, PeerHealth& health,
                   const ClusterSettings& settings)
    : env_(env),
      view_(view),
      log_(log),
      health_(health),
      few_guests_(std::min(kFewGuests, 2 * settings.direct_nodes)),
      service_(env.rpc()) {
  service_.serve<AskForSponsor>(
      [this](const AskForSponsor& ask, const Address& from) { return assign(from, ask.failed); });
  service_.serve<AwaitJoined>([this](AwaitJoined) -> Task<Empty> {
    co_await with_timeout(kLongestWait, view_.reach(Epoch{1}));
    co_return Empty{};
  });
  service_.serve<ReadView>(
      [this, pool = settings.layout_pool](ReadView request) -> Task<WholeLayout> {
        co_await with_timeout(kLongestWait, view_.reach(request.at_least));
        co_return co_await pack_layout(env_, view_.horizon(), view_.layout(), log_.seen(), pool);
      });
}

Task<Address> Sponsors::find_sponsor() {
  const Address sponsor = last_sponsor_ = co_await ask_around();
  if (sponsor.empty()) co_return sponsor;
  CW_PROBE("cluster.sponsored");
  // No pings: a whole crowd may be waiting for a log that is down.
  co_await env_.rpc().call(sponsor, AwaitJoined{}, kLongestWait);
  co_return sponsor;
}

Task<WholeLayout> Sponsors::read_layout(Address sponsor, Epoch at_least) {
  return health_.call({std::move(sponsor)}, ReadView{at_least}, kLongestWait);
}

// Asks one node after another, ever more slowly, and takes the first answer.
Task<Address> Sponsors::ask_around() {
  Completions<Address> asked;
  std::vector<Address> contacts;
  for (Backoff patience(kBeforeAskingAnother, kLongestPatience); true;) {
    if (contacts.empty()) {
      contacts = log_.contacts();
      std::erase(contacts, env_.address());
      if (contacts.empty()) co_return Address();
      env_.random().shuffle(contacts);
    }
    asked.add(env_.rpc().call(contacts.back(), AskForSponsor{last_sponsor_}, kLongestWait));
    contacts.pop_back();
    auto done = co_await asked.next_within(patience.next(env_.random()));
    if (done && done->result) co_return done->result.take();
    if (done) patience.reset();
    if (done && contacts.empty()) co_await env_.sleep(env_.random().between(20ms, 200ms));
  }
}

// Choosing among the nearest hashes below gives a shallow tree, with few roots and few branches.
Address Sponsors::assign(const Address& guest, const Address& failed) {
  if (env_.now() - std::exchange(last_guest_, env_.now()) > kCrowdEndsAfter) guests_.clear();
  guests_.erase(checksum(failed));
  const auto place = guests_.insert_or_assign(checksum(guest), Guest{guest}).first;
  if (guests_.size() <= few_guests_ || place == guests_.begin()) return {};
  const auto first = std::ranges::prev(place, kCandidates, guests_.begin());
  const auto sponsor = std::ranges::min_element(
      first, place, {}, [](const auto& entry) { return entry.second.depth; });
  place->second.depth = sponsor->second.depth + 1;
  return sponsor->second.address;
}

}  // namespace chunkwise
