#include "jobs/scheduling/brief_rounds.h"

#include <algorithm>

#include "base/brief_programs.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kFewKeys = 256;

}  // namespace

bool reads_few_records(const RoundRequest& request, const Layout& layout, const TableInfo& table,
                       uint64_t records) {
  if (request.source.table) return is_brief(request.code.program);
  if (records <= kFewRecords) return true;
  const auto is_one_small_key = [&](const KeyInterval& keys) {
    if (keys.begin.bytes.empty()) return false;
    const Key leading{Bytes(leading_prefix(table.schema, keys.begin.bytes))};
    return KeyInterval::with_prefix(leading).contains(keys) &&
           layout.ranges_in(table.id, keys).size() == 1;
  };
  return request.keys.intervals().size() <= kFewKeys &&
         std::ranges::all_of(request.keys.intervals(), is_one_small_key);
}

}  // namespace chunkwise::jobs
