#include "base/serial_parts.h"

#include <fmt/format.h>

#include <algorithm>

namespace chunkwise {
namespace {

constexpr uint64_t kNoticeable = 200'000'000;
// Pieces are cut to be about equal, so one that takes this many times the others could not be cut.
constexpr uint64_t kOutsize = 4;

std::string seconds(uint64_t nanoseconds) {
  return fmt::format("{:.1f} s", static_cast<double>(nanoseconds) / 1e9);
}

SerialPart part_of(const PassReceipt& pass) {
  const Costs& costs = pass.statistics.costs;
  const CriticalPath& path = costs.path;
  SerialPart part{pass.filename, pass.line};
  const uint64_t others = costs.nanoseconds - std::min(costs.nanoseconds, path.piece_nanoseconds);
  if (path.steps > kOutsize && path.nanoseconds > 2 * path.piece_nanoseconds) {
    part.nanoseconds = path.nanoseconds;
    part.text = fmt::format(
        "{} pieces ran one after another for {}, each from the state that the last left. That "
        "grows "
        "with their records",
        path.steps, seconds(part.nanoseconds));
  } else if (path.piece_nanoseconds * pass.statistics.pieces > kOutsize * others) {
    part.nanoseconds = path.piece_nanoseconds;
    part.text = fmt::format(
        "one piece took {}, and all the others together {}. That grows with the records of its "
        "key, or with the updates that depend on one another",
        seconds(part.nanoseconds), seconds(others));
  }
  return part;
}

std::string describe_driver(std::span<const PassReceipt> passes, uint64_t nanoseconds) {
  constexpr uint64_t kManyRecords = 100'000;
  constexpr uint64_t kManyBytes = 4'000'000;
  std::string text = fmt::format("the driver worked alone for {}", seconds(nanoseconds));
  const auto read_alone = [](const PassReceipt& pass) {
    return pass.mode == "sequential" ? pass.records : 0;
  };
  const auto reader = std::ranges::max_element(passes, {}, read_alone);
  const auto sender = std::ranges::max_element(passes, {}, &PassReceipt::result_bytes);
  if (reader != passes.end() && read_alone(*reader) >= kManyRecords) {
    text += fmt::format(". It read {} records at line {}, which grows with the table",
                        reader->records, reader->line);
  }
  if (sender != passes.end() && sender->result_bytes >= kManyBytes) {
    text += fmt::format(". The loop at line {} sent it {} MB", sender->line,
                        sender->result_bytes / 1'000'000);
  }
  return text;
}

}  // namespace

void own_up_to_driver(std::span<PassReceipt> passes, uint64_t driver_nanoseconds) {
  // With less, the driver's time is that of importing packages.
  constexpr uint64_t kManyRecords = 1'000'000;
  constexpr uint64_t kLong = 1'000'000'000;
  const auto largest = std::ranges::max_element(passes, {}, &PassReceipt::records);
  uint64_t pieces = 0;
  for (const PassReceipt& pass : passes) {
    if (pass.mode != "parallel" && pass.records >= largest->records / 2) return;
    pieces += pass.statistics.costs.nanoseconds;
  }
  if (passes.empty() || largest->records < kManyRecords ||
      driver_nanoseconds < std::max(kLong, pieces))
    return;
  largest->mode = "partly";
  largest->reason = fmt::format("the job's driver worked alone for {}, and all its pieces for {}",
                                seconds(driver_nanoseconds), seconds(pieces));
}

std::vector<SerialPart> find_serial_parts(std::span<const PassReceipt> passes,
                                          uint64_t driver_nanoseconds) {
  std::vector<SerialPart> parts;
  std::ranges::transform(passes, std::back_inserter(parts), part_of);
  parts.push_back(
      {.nanoseconds = driver_nanoseconds, .text = describe_driver(passes, driver_nanoseconds)});
  std::erase_if(parts, [](const SerialPart& part) { return part.nanoseconds < kNoticeable; });
  std::ranges::sort(parts, std::greater(), &SerialPart::nanoseconds);
  return parts;
}

}  // namespace chunkwise
