#include "server/audit/audit_shares.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/checksum.h"
#include "cluster/layout_rules.h"
#include "server/audit/audit_line.h"

namespace chunkwise {
namespace {

// Further tables have one share together, or a user could make each smaller than a line.
constexpr size_t kMostTables = 1000;
constexpr size_t kDayBytes = std::string_view("2026-01-31").size();

constexpr size_t kDepthOfOwners = 2;
constexpr size_t kDepthOfTables = 3;
constexpr size_t kDepthOfDays = 4;

}  // namespace

void AuditShares::weigh(std::string_view text) {
  if (AuditLine::is_arrival(text)) arrived_.insert(checksum(AuditLine::event_of(text)));
  if (text.find(R"("of_others":)") == text.npos) return;
  const AuditLine line = AuditLine::read(text).value_or(AuditLine());
  auto& weights = weights_[{line.user, line.kind()}];
  for (const std::string& table : line.of_others) {
    if (weights.size() < kMaxTables || weights.contains(table)) weights[table] += text.size();
  }
}

void AuditShares::find_answer(std::string_view line) {
  const uint64_t event = checksum(AuditLine::event_of(line));
  if (arrived_.contains(event) && !AuditLine::is_arrival(line)) answered_.insert(event);
}

bool AuditShares::is_outdated(std::string_view line) const {
  return AuditLine::is_arrival(line) && answered_.contains(checksum(AuditLine::event_of(line)));
}

void AuditShares::count(std::string_view line) {
  if (is_outdated(line)) {
    ++outdated_lines_;
  } else {
    share_of(line, line.size() + 1);
  }
}

// A line on several of others' tables counts for the one with least, so that a flood on another
// leaves it alone.
AuditShares::Account AuditShares::account_of(std::string_view text) {
  const AuditLine line = AuditLine::read(text).value_or(AuditLine());
  const std::string day(AuditLine::time_of(text).substr(0, kDayBytes));
  if (line.of_others.empty()) {
    return {line.user, line.kind(), "",
            fmt::to_string(fmt::join(line.tables, " ")).substr(0, 2 * kMaxNameBytes), day};
  }
  const auto& weights = weights_[{line.user, line.kind()}];
  const auto weight = [&](const std::string& table) {
    return weights.contains(table) ? weights.at(table) : 0;
  };
  return {line.user, line.kind(), "others", std::ranges::min(line.of_others, {}, weight), day};
}

// It adds `bytes` to each share on the way.
AuditShares::Share& AuditShares::share_of(std::string_view line, uint64_t bytes) {
  Share* share = &all_;
  share->bytes += bytes;
  const Account account = account_of(line);
  const size_t most_tables = account[kDepthOfOwners].empty() ? kMostTables : kMaxTables;
  for (size_t depth = 0; const std::string& name : account) {
    const bool is_crowded = depth++ == kDepthOfTables && share->parts.size() >= most_tables;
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
  if (share.excess == 0 || is_outdated(line)) return;
  share.oldest[std::string(AuditLine::time_of(line))] += line.size() + 1;
  for (share.oldest_bytes += line.size() + 1; share.oldest_bytes > share.excess;) {
    const auto newest = std::prev(share.oldest.end());
    const uint64_t spared = std::min(newest->second, share.oldest_bytes - share.excess);
    share.oldest_bytes -= spared;
    newest->second -= spared;
    if (newest->second == 0) share.oldest.erase(newest);
  }
}

std::string AuditShares::what_stays_of(std::string_view line) {
  if (!has_excess()) return std::string(line);
  if (is_outdated(line)) {
    --outdated_lines_;
    return "";
  }
  Share& share = share_of(line, 0);
  auto& oldest = share.oldest;
  const auto due = oldest.find(std::string(AuditLine::time_of(line)));
  if (due == oldest.end()) return std::string(line);
  const uint64_t owed = std::min<uint64_t>(due->second, line.size() + 1);
  due->second -= owed;
  if (due->second == 0) oldest.erase(due);
  if (oldest.empty()) --accounts_in_excess_;
  if (owed > line.size() || line.size() < share.bytes - share.excess) return "";
  const std::string rest = AuditLine::shortened(line);
  return rest.size() + owed <= line.size() ? rest : "";
}

}  // namespace chunkwise
