#include "base/costs.h"

#include <fmt/format.h>

#include <algorithm>

namespace chunkwise {
namespace {

constexpr size_t kMostLines = 48;
constexpr size_t kLongestFilename = 1024;

// Less than these costs under a few nanoseconds a record, or a few milliseconds in all.
constexpr double kNotableCalls = 0.01;
constexpr double kNotableBytes = 32;
constexpr uint64_t kLeastCalls = 2000;
constexpr uint64_t kLeastBytes = 4 << 20;

}  // namespace

void CriticalPath::add_after(const CriticalPath& next) {
  add_beside({steps + next.steps, nanoseconds + next.nanoseconds, next.piece_nanoseconds,
              next.piece_records});
}

void CriticalPath::add_beside(const CriticalPath& other) {
  steps = std::max(steps, other.steps);
  nanoseconds = std::max(nanoseconds, other.nanoseconds);
  piece_nanoseconds = std::max(piece_nanoseconds, other.piece_nanoseconds);
  piece_records = std::max(piece_records, other.piece_records);
}

void Costs::add(const LineCost& line) {
  const auto same = std::ranges::find_if(lines, [&](const LineCost& each) {
    return each.line == line.line && each.filename == line.filename;
  });
  if (same != lines.end()) {
    same->python_calls += line.python_calls;
    same->allocated_bytes += line.allocated_bytes;
  } else if (lines.size() < kMostLines && line.filename.size() <= kLongestFilename) {
    lines.push_back(line);
  }
}

void Costs::add(const Costs& other) {
  records += other.records;
  python_records += other.python_records;
  nanoseconds += other.nanoseconds;
  path.add_beside(other.path);
  for (const LineCost& line : other.lines)
    add(line);
}

std::string Costs::describe(const LineCost& line) const {
  const auto each = [&](uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(std::max<uint64_t>(records, 1));
  };
  std::vector<std::string> parts;
  if (line.python_calls >= kLeastCalls && each(line.python_calls) >= kNotableCalls)
    parts.push_back(fmt::format("calls CPython {:.2f} times", each(line.python_calls)));
  if (line.allocated_bytes >= kLeastBytes && each(line.allocated_bytes) >= kNotableBytes)
    parts.push_back(fmt::format("allocates {:.0f} bytes", each(line.allocated_bytes)));
  return parts.empty() ? "" : fmt::format("{} a record", fmt::join(parts, " and "));
}

std::string Costs::describe() const {
  if (records == 0) return "";
  std::string text = fmt::format("{} ns a record", (nanoseconds + records / 2) / records);
  if (const uint64_t percent = 100 * std::min(python_records, records) / records)
    text += fmt::format("; {}% of the records ran in Python", percent);
  for (const LineCost& line : lines) {
    if (const std::string cost = describe(line); !cost.empty())
      text += fmt::format("; line {} {}", line.line, cost);
  }
  return text;
}

}  // namespace chunkwise
