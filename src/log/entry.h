// The values that make up the commit log. Plain values.
#pragma once

#include <optional>
#include <vector>

#include "io/network.h"
#include "log/state_machine.h"

namespace chunkwise::raft {

using Term = Id<struct TermTag>;

// Where a log ends. Of two logs, the one with the greater position is the more up to date.
struct Position {
  Term term;
  Epoch epoch;

  auto operator<=>(const Position&) const = default;
  CW_FIELDS(term, epoch)
};

// While several voters change in one step, a quorum of the old ones is needed, and one of the new.
enum class Role : uint8_t { kLearner, kVoter, kNewVoter, kOldVoter };

struct Seat {
  Address address;
  // The last one that a leader has seen. Finding its own here proves to a recovering member that
  // the entry was made after its restart.
  Incarnation incarnation;
  Role role = Role::kLearner;

  bool votes() const { return role != Role::kLearner; }
  CW_FIELDS(address, incarnation, role)
};

// In force on a member from when it appends the entry, committed or not.
struct Membership {
  Epoch epoch;
  std::vector<Seat> seats;

  const Seat* find(const Address& address) const;
  bool is_voter(const Address& address) const;
  std::vector<Address> voters() const;
  bool is_joint() const;
  // The sets of voters that must each give a quorum. The last is the newest.
  std::vector<std::vector<Address>> electorates() const;
  CW_FIELDS(epoch, seats)
};

struct Entry {
  Term term;
  Stamp stamp;
  std::optional<Membership> membership;
  std::vector<Bytes> commands;

  size_t bytes() const;
  CW_FIELDS(term, stamp, membership, commands)
};

// The entries of one leader. The high half of each one's hash is the reign's random tag, and the
// low half chains their contents. So a stamp can still be checked after its entry has been dropped.
struct Reign {
  Term term;
  Epoch first;
  uint32_t tag = 0;
  CW_FIELDS(term, first, tag)
};

inline uint32_t tag_of(Stamp stamp) {
  return static_cast<uint32_t>(stamp.hash >> 32);
}

// Gives `entry` the stamp that follows `previous`.
void chain(Entry& entry, Stamp previous, uint32_t tag);

// Stands for all entries through `stamp`. The default stands for none.
struct Snapshot {
  Stamp stamp;
  Membership membership;
  std::vector<Reign> reigns;
  Bytes state;
  CW_FIELDS(stamp, membership, reigns, state)
};

}  // namespace chunkwise::raft
