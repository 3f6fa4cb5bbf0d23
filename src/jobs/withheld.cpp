#include "jobs/withheld.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "catalog/intervals.h"

namespace chunkwise::jobs {
namespace {

constexpr uint64_t kJobMemoryPerByte = 32;
constexpr uint64_t kLeastRounds = 4;
constexpr Duration kLongestKept = 1min;

uint64_t name_of(const PieceCode& code) {
  return checksum(code.arguments, checksum(code.program));
}

}  // namespace

uint64_t WithheldResults::capacity() const {
  return context_.settings.job_memory_bytes / kJobMemoryPerByte;
}

bool WithheldResults::has_room_for(uint64_t bytes) const {
  return bytes <= capacity() / kLeastRounds;
}

void WithheldResults::keep(const Order& order, std::vector<Withheld> withheld) {
  const Time now = context_.env.now();
  const uint64_t code = withheld.empty() ? 0 : name_of(order.round->code);
  for (Withheld& each : withheld) {
    bytes_ += each.details.size();
    entries_.push_back({order.round->job, code, catalog::trim(each.keys, order.share.keys).begin,
                        std::move(each.details), now});
  }
  while (!entries_.empty() && (bytes_ > capacity() || now - entries_.front().kept > kLongestKept)) {
    bytes_ -= entries_.front().details.size();
    entries_.pop_front();
  }
}

Task<> WithheldResults::divide_seeds(Order& order) {
  std::map<Key, Bytes>& seeds = order.share.seeds;
  if (!order.round->keep_cuts || order.round->relay) co_return;
  // By where they begin: the latest details, and their seed.
  std::map<Key, std::pair<Bytes, Bytes>> found;
  std::erase_if(entries_, [&](Entry& entry) {
    const auto seed = entry.job == order.round->job ? seeds.find(entry.begin) : seeds.end();
    if (seed == seeds.end() || entry.code != name_of(order.round->code)) return false;
    bytes_ -= entry.details.size();
    found[entry.begin] = {std::move(entry.details), seed->second};
    return true;
  });
  if (found.empty()) co_return;
  CW_PROBE("jobs.seed_divided");
  auto work = [&executor = context_.executor, round = order.round, found = std::move(found)] {
    std::vector<PlacedSeed> divided;
    for (const auto& [begin, both] : found) {
      std::ranges::move(executor.divide_seed(round->code, both.first, both.second),
                        std::back_inserter(divided));
    }
    return divided;
  };
  for (PlacedSeed& placed : co_await context_.env.offload(std::move(work))) {
    const KeyInterval keys = catalog::trim(placed.keys, order.share.keys);
    if (!keys.empty()) seeds[keys.begin] = std::move(placed.seed);
  }
}

}  // namespace chunkwise::jobs
