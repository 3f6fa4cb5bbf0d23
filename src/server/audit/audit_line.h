// What searches, shares and copies need to know of one line of the audit record. Plain values.
#pragma once

#include "server/inquiry.h"

namespace chunkwise {

struct AuditLine {
  // None for a line that a crash has torn.
  static std::optional<AuditLine> read(std::string_view text);
  // Without parsing the line. Later times sort later.
  static std::string_view time_of(std::string_view text);
  // The same for all lines of one event. A request may have a line for each step, and its latest
  // sorts last.
  static std::string_view event_of(std::string_view text);
  static bool is_same_event(std::string_view one, std::string_view other) {
    return event_of(one) == event_of(other);
  }
  // Whether it only says that a change was asked for.
  static bool is_arrival(std::string_view text);
  // With all its tables, and only the start of long texts. Empty unless one table is another's.
  static std::string shortened(std::string_view text);

  bool matches(const Inquiry& inquiry) const;
  // "source", "job", "refused", or a change's route.
  std::string kind() const;

  std::string user;
  std::string action;
  std::string source;
  std::set<std::string> tables;     // That it read or wrote.
  std::set<std::string> of_others;  // Those of them that another user had made.
  uint64_t status = 0;
  NodeId node;  // That served it. Releases up to 0.4 did not say.
};

}  // namespace chunkwise
