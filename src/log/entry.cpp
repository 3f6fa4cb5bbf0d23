#include "log/entry.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"

namespace chunkwise::raft {

const Seat* Membership::find(const Address& address) const {
  auto seat = std::ranges::find(seats, address, &Seat::address);
  return seat == seats.end() ? nullptr : &*seat;
}

bool Membership::is_voter(const Address& address) const {
  const Seat* seat = find(address);
  return seat != nullptr && seat->votes();
}

std::vector<Address> Membership::voters() const {
  std::vector<Address> addresses;
  for (const Seat& seat : seats) {
    if (seat.votes()) addresses.push_back(seat.address);
  }
  return addresses;
}

bool Membership::is_joint() const {
  return std::ranges::any_of(seats, [](const Seat& seat) { return seat.role > Role::kVoter; });
}

std::vector<std::vector<Address>> Membership::electorates() const {
  if (!is_joint()) return {voters()};
  std::vector<std::vector<Address>> both;
  for (const Role own : {Role::kOldVoter, Role::kNewVoter}) {
    std::vector<Address>& addresses = both.emplace_back();
    for (const Seat& seat : seats) {
      if (seat.role == Role::kVoter || seat.role == own) addresses.push_back(seat.address);
    }
  }
  return both;
}

size_t Entry::bytes() const {
  size_t total = sizeof(Entry);
  for (const Bytes& command : commands) {
    total += sizeof(Bytes) + command.size();
  }
  return total;
}

void chain(Entry& entry, Stamp previous, uint32_t tag) {
  entry.stamp = {previous.epoch.next(), 0};
  const auto contents = static_cast<uint32_t>(checksum(encode(entry), previous.hash));
  entry.stamp.hash = uint64_t{tag} << 32 | contents;
}

}  // namespace chunkwise::raft
