#include "cluster/members/member_link.h"

namespace chunkwise {

Address MemberLink::target() {
  if (!log_.leader().empty() && !failed_.contains(log_.leader())) return log_.leader();
  lost_.notify();
  std::vector<Address> members = log_.members();
  std::erase_if(members, [&](const Address& member) { return failed_.contains(member); });
  if (!members.empty()) return env_.random().pick(members);
  failed_.clear();
  return env_.address();
}

std::vector<Address> MemberLink::followers() const {
  std::vector<Address> members = log_.members();
  std::erase(members, log_.leader());
  return members;
}

Task<> MemberLink::find_leader() {
  while (true) {
    co_await lost_.wait();
    if (co_await attempt(log_.read_index(env_.now() + 2s))) failed_.clear();
    co_await env_.sleep(100ms);
  }
}

}  // namespace chunkwise
