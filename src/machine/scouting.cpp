#include "machine/scouting.h"

#include <cstring>
#include <ranges>

#include "base/probe.h"
#include "machine/session.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kLongestDistance = 63;
constexpr int kBlocksWithoutScout = 3;

// Sets the bit `distance` rows before each that is set.
void spread_back(RowBits& bits, size_t distance) {
  for (size_t i = 0; i < bits.words.size(); ++i) {
    const uint64_t next = i + 1 < bits.words.size() ? bits.words[i + 1] : 0;
    bits.words[i] |= bits.words[i] >> distance | next << (64 - distance);
  }
}

void spread_one_on(RowBits& bits) {
  uint64_t carry = 0;
  for (uint64_t& word : bits.words)
    word |= word << 1 | std::exchange(carry, word >> 63);
}

}  // namespace

Scouting::Scouting(Session& session, Kernel scout) : session_(session), scout_(scout) {
  const std::optional<ScoutPlan>& plan = session.manifest.scout;
  if (!plan) return;
  const Cell limit = plan->limit_variable ? session.variables[*plan->limit_variable]
                                          : session.machine.to_cell(plan->limit);
  if (limit.tag != Tag::kInt || limit.word < 1 || limit.word > kLongestDistance) return;
  distance_ = limit.word - (plan->counts_itself ? 1 : 0);
}

// Leaves a bit for each row from `first` in the frame's filter_bits.
// UBSan would look for a signature in front of the kernel.
[[clang::no_sanitize("function")]] bool Scouting::run_scout(const ColumnBatch& batch, size_t first,
                                                            size_t groups) {
  const Schema& schema = session_.machine.program().schema;
  columns_ = batch.columns;
  columns_.resize(schema.columns.size());
  for (const ColumnIndex index : {schema.key[0], schema.key[1]}) {
    const auto values = reinterpret_cast<uintptr_t>(batch.columns[index].values);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): it may lie before the array, which is not read.
    columns_.push_back({reinterpret_cast<const void*>(values - distance_ * sizeof(int64_t))});
  }
  Frame& frame = session_.frame;
  const int64_t base = std::exchange(frame.base, first);
  const ColumnView* const views = std::exchange(frame.columns, columns_.data());
  frame.filter_groups = static_cast<int64_t>(groups);
  frame.ahead = session_.lookahead.take(session_.manifest.scout->lines * groups);
  const bool ran = scout_(&frame, 0) == 0;
  frame.filter_groups = 0;
  frame.columns = views;
  frame.base = base;
  return ran;
}

size_t Scouting::start_of_last_key(const ColumnBatch& batch, size_t base, size_t rows) const {
  const Schema& schema = session_.machine.program().schema;
  const auto key_of = [&](size_t row) {
    return batch.columns[schema.key[0]].field(schema.columns[schema.key[0]].type, base + row);
  };
  return *std::ranges::partition_point(std::views::iota(size_t{0}, rows),
                                       [&](size_t row) { return key_of(row) != key_of(rows - 1); });
}

const RowBits* Scouting::rows_needed(const ColumnBatch& batch, size_t base, size_t rows) {
  const size_t unseen = (distance_ + kFilterLanes - 1) / kFilterLanes;  // Groups, at the start.
  const size_t groups = rows / kFilterLanes;
  if (distance_ == 0 || groups <= 2 * unseen || blocks_to_skip_-- > 0) return nullptr;
  blocks_to_skip_ = 0;
  if (!run_scout(batch, base + unseen * kFilterLanes, groups - unseen)) return nullptr;
  needed_ = {};
  std::memcpy(reinterpret_cast<char*>(&needed_) + unseen, &session_.frame.filter_bits,
              groups - unseen);
  needed_.set(0, unseen * kFilterLanes);
  // The filter took each row to leave the carry as the scout would, and the body may not.
  spread_one_on(needed_);
  // The last row needs its window too, for the next block or whoever reads the carry.
  needed_.set(std::min(groups * kFilterLanes, rows - 1), rows);
  for (size_t covered = 0; covered < distance_;) {
    const size_t step = std::min(covered + 1, distance_ - covered);
    spread_back(needed_, step);
    covered += step;
  }
  // The last item may then be any number of rows back.
  if (!session_.manifest.scout->takes_every_row)
    needed_.set(start_of_last_key(batch, base, rows), rows);
  if (needed_.count() > rows - rows / 8) {
    blocks_to_skip_ = kBlocksWithoutScout;
  } else {
    CW_PROBE("codegen.scouted_block");
  }
  return &needed_;
}

}  // namespace chunkwise::codegen
