// Decides which lines leave an audit record that is full. The users who have most lose theirs, down
// to one level. Within a user the same goes for kinds of event, within a kind for others' tables
// and the rest, and within those for tables. Only then does age count. So a flood pushes out only
// its own like. A user can make up any number of names, but none of another's table. Not
// thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace chunkwise {

class AuditShares {
 public:
  // Give every line to each of these three in turn, then fit, then date every line, and then ask
  // about each. They may come in any order, as copies do when they are mended.
  void weigh(std::string_view text);
  void find_answer(std::string_view line);
  void count(std::string_view line);
  void fit_into(uint64_t room) { cut(all_, room, 0); }
  void date(std::string_view line);
  // Empty if it goes. A line on another's table that is longer than its whole share is shortened.
  std::string what_stays_of(std::string_view line);
  bool has_excess() const { return accounts_in_excess_ > 0 || outdated_lines_ > 0; }

 private:
  struct Share {
    uint64_t bytes = 0;
    uint64_t excess = 0;
    // By time, the bytes that are to go: the oldest so far, and no more than the excess.
    std::map<std::string, uint64_t> oldest;
    uint64_t oldest_bytes = 0;
    std::map<std::string, Share> parts;
  };

  // The user, the kind, whose tables, the tables and the day.
  using Account = std::array<std::string, 5>;

  // The arrival of a request that was answered. It goes first, as it is in another share than a
  // refusal, and by itself would say that the change may have been made.
  bool is_outdated(std::string_view line) const;
  Account account_of(std::string_view text);
  Share& share_of(std::string_view line, uint64_t bytes);
  void cut(Share& share, uint64_t room, size_t depth);

  // By user and kind, the bytes of the lines that name each of others' tables.
  std::map<std::pair<std::string, std::string>, std::map<std::string, uint64_t>> weights_;
  // Checksums of events.
  absl::flat_hash_set<uint64_t> arrived_;
  absl::flat_hash_set<uint64_t> answered_;
  int64_t outdated_lines_ = 0;
  Share all_;
  size_t accounts_in_excess_ = 0;
};

}  // namespace chunkwise
