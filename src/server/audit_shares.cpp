#include "server/audit_shares.h"

#include <fmt/ranges.h>

#include <ranges>

#include "server/audit_line.h"

namespace chunkwise {
namespace {

// Further tables have one share together, or a user could make each smaller than a line.
constexpr size_t kMostTables = 1000;
constexpr size_t kDayBytes = std::string_view("2026-01-31").size();

// The user, the kind, the tables and the day.
using Account = std::array<std::string, 4>;
constexpr size_t kDepthOfTables = 2;
constexpr size_t kDepthOfDays = 3;

Account account_of(std::string_view text) {
  const AuditLine line = AuditLine::read(text).value_or(AuditLine());
  return {line.user, line.kind(),
          fmt::to_string(fmt::join(line.tables, " ")).substr(0, 2 * kMaxNameBytes),
          std::string(AuditLine::time_of(text).substr(0, kDayBytes))};
}

}  // namespace

// It adds `bytes` to each share on the way.
AuditShares::Share& AuditShares::share_of(std::string_view line, uint64_t bytes) {
  Share* share = &all_;
  share->bytes += bytes;
  for (size_t depth = 0; const std::string& name : account_of(line)) {
    const bool is_crowded = depth++ == kDepthOfTables && share->parts.size() >= kMostTables;
    share = &share->parts[is_crowded && !share->parts.contains(name) ? "*" : name];
    share->bytes += bytes;
  }
  return *share;
}

void AuditShares::cut(Share& share, uint64_t room, size_t depth) {
  if (share.bytes <= room) return;
  if (share.parts.empty()) {
    share.excess = share.bytes - room;
    ++accounts_in_excess_;
    return;
  }
  std::vector<Share*> parts;
  for (Share& part : share.parts | std::views::values | std::views::reverse) {
    parts.push_back(&part);
  }
  // Later days take all that they need. Others take an equal part of what smaller ones have left.
  const bool are_equals = depth != kDepthOfDays;
  if (are_equals) std::ranges::sort(parts, {}, &Share::bytes);
  for (size_t left = parts.size(); Share * part : parts) {
    const uint64_t granted = std::min(part->bytes, are_equals ? room / left : room);
    cut(*part, granted, depth + 1);
    room -= granted;
    --left;
  }
}

void AuditShares::date(std::string_view line) {
  Share& share = share_of(line, 0);
  if (share.excess == 0) return;
  share.oldest[std::string(AuditLine::time_of(line))] += line.size() + 1;
  for (share.oldest_bytes += line.size() + 1; share.oldest_bytes > share.excess;) {
    const auto newest = std::prev(share.oldest.end());
    const uint64_t spared = std::min(newest->second, share.oldest_bytes - share.excess);
    share.oldest_bytes -= spared;
    newest->second -= spared;
    if (newest->second == 0) share.oldest.erase(newest);
  }
}

bool AuditShares::drops(std::string_view line) {
  if (!has_excess()) return false;
  auto& oldest = share_of(line, 0).oldest;
  const auto due = oldest.find(std::string(AuditLine::time_of(line)));
  if (due == oldest.end()) return false;
  due->second -= std::min<uint64_t>(due->second, line.size() + 1);
  if (due->second == 0) oldest.erase(due);
  if (oldest.empty()) --accounts_in_excess_;
  return true;
}

}  // namespace chunkwise
