#include "storage/scanner.h"

#include <algorithm>

#include "base/error.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "storage/column_splicer.h"
#include "storage/stripe_walker.h"

namespace chunkwise {
namespace {

// Decoding this many unwanted rows costs about as much as starting another batch.
constexpr uint32_t kMaxGapRows = 256;
constexpr size_t kBatchesInPatch = 3;

class ViewCursor final : public BatchCursor, BytesAhead {
 public:
  ViewCursor(const View& view, const KeySet& keys, std::span<const ColumnIndex> columns,
             std::span<const ColumnBounds> bounds, size_t batch_records)
      : walker_(view, keys, bounds), batch_records_(batch_records) {
    batch_.columns.resize(view.schema.columns.size());
    batch_.ahead = this;
    splicers_.reserve(columns.size());
    for (const ColumnIndex index : columns) {
      if (index >= view.schema.columns.size()) {
        throw Error(ErrorCode::kInvalidInput, "a scan asks for a column that the table lacks");
      }
      splicers_.emplace_back(index, view.schema.columns[index]);
    }
  }

  const ColumnBatch* next() override {
    while (runs_.empty()) {
      if (!walker_.next()) return nullptr;
      plan_.stack = walker_.stack();
      if (plan_.parts.size() < plan_.stack.size()) plan_.parts.resize(plan_.stack.size());
      if (plan_from_patch()) return assemble();
      enter_stripe();
    }
    plan_batch();
    assemble();
    if (const auto name = std::exchange(name_, std::nullopt); name && runs_.empty())
      keep_patch(*name);
    return &batch_;
  }

  void allow_decimal_words() override { plan_.decimal_words = true; }

  Key key_at(size_t row) override {
    CW_CHECK(row < plan_.records);
    if (plan_.patch != nullptr) return key_in_stripe(row);
    Key key;
    for (const uint32_t depth : plan_.depths) {
      const BatchPlan::Part& part = plan_.parts[depth];
      const auto after = std::ranges::upper_bound(part.moves, row, {}, &Move::to);
      if (after == part.moves.begin()) continue;
      const Move& move = *std::prev(after);
      if (row >= move.to + move.count) continue;
      plan_.stack[depth].index->read_key(part.begin + move.from + row - move.to, key.bytes);
    }
    return key;
  }

 private:
  const ColumnBatch* assemble() {
    batch_.size = plan_.records;
    for (ColumnSplicer& splicer : splicers_) {
      batch_.columns[splicer.index()] = splicer.assemble(plan_);
    }
    return &batch_;
  }

  const BlockIndex& bottom() const { return *plan_.stack.front().index; }

  // Makes the whole stripe one batch, if it has a patch with all of the columns.
  bool plan_from_patch() {
    plan_.patch = nullptr;
    name_ = walker_.name_records();
    if (name_ && !CW_OPTIMISE("patches")) name_.reset();
    if (!name_) return false;
    auto& patches = bottom().segment().splices().patches;
    patches.prefetch_after(bottom().number());
    patch_ = patches.find(bottom().number(), *name_);
    const auto has = [&](const ColumnSplicer& each) { return patch_->has(each.form(plan_)); };
    if (!patch_ || !std::ranges::all_of(splicers_, has)) return false;
    clear_plan();
    plan_.patch = patch_.get();
    plan_.records = patch_->records();
    plan_.depths.push_back(0);
    BatchPlan::Part& part = plan_.parts.front();
    part.moves.assign(patch_->moves().begin(), patch_->moves().end());
    part.begin = patch_->begin();
    part.end = part.begin + part.moves.back().from + part.moves.back().count;
    return true;
  }

  // Of the batch just assembled, which is its whole stripe.
  void keep_patch(uint64_t name) {
    if (plan_.depths.size() < 2 || plan_.depths.front() != 0) return;
    const BatchPlan::Part& part = plan_.parts.front();
    auto patch = patch_ ? std::make_shared<Patch>(*patch_)
                        : std::make_shared<Patch>(part.begin, part.moves, plan_.records);
    for (ColumnSplicer& splicer : splicers_) {
      if (!splicer.add_to(*patch, plan_, batch_.columns[splicer.index()])) return;
    }
    CW_PROBE("storage.patch_made");
    bottom().segment().splices().patches.keep(bottom().number(), name, 0, std::move(patch));
  }

  Key key_in_stripe(size_t row) {
    Key key;
    for (const Run& run : walker_.select_runs()) {
      if (row < run.size()) {
        plan_.stack[run.depth].index->read_key(run.begin + row, key.bytes);
        break;
      }
      row -= run.size();
    }
    return key;
  }

  void enter_stripe() {
    runs_ = walker_.select_runs();
    if (runs_.empty()) return;
    row_ = runs_.front().begin;
    size_t records = 0;
    for (const Run& run : runs_) {
      records += run.size();
    }
    // Equal batches, rather than full ones and a sliver. A patch is of a whole stripe.
    const size_t most = name_ ? kBatchesInPatch * batch_records_ : batch_records_;
    const size_t batches = (records + most - 1) / most;
    stripe_batch_records_ = (records + batches - 1) / batches;
  }

  // The same share of the next block as the batch has of this one.
  std::span<const std::string_view> bytes_ahead() override {
    const BatchPlan::Part& part = plan_.parts[plan_.depths.front()];
    const BlockIndex& block = *plan_.stack[plan_.depths.front()].index;
    ahead_.clear();
    for (const ColumnSplicer& splicer : splicers_) {
      const std::string_view next = block.segment().next_bytes(block.number(), splicer.index());
      ahead_.push_back(next.substr(next.size() * part.begin / block.size(),
                                   next.size() * (part.end - part.begin) / block.size()));
    }
    return ahead_;
  }

  void clear_plan() {
    for (const uint32_t depth : plan_.depths) {
      plan_.parts[depth].moves.clear();
    }
    plan_.depths.clear();
    plan_.records = 0;
  }

  void plan_batch() {
    clear_plan();
    while (!runs_.empty() && plan_.records < stripe_batch_records_ && take_run()) {
    }
    const auto length = [&](uint32_t depth) {
      return plan_.parts[depth].end - plan_.parts[depth].begin;
    };
    std::iter_swap(plan_.depths.begin(), std::ranges::max_element(plan_.depths, {}, length));
    if (plan_.depths.size() > 1) list_rows();
  }

  // Short moves differ in length, so a loop over each would be mispredicted, for every column.
  void list_rows() {
    constexpr uint32_t kAtOnce = 8;
    auto* next = rows_.get<SingleMove>(plan_.records + kAtOnce);
    for (const uint32_t depth : std::span(plan_.depths).subspan(1)) {
      const SingleMove* const first = next;
      for (const Move move : plan_.parts[depth].moves) {
        for (uint32_t done = 0; done < move.count; done += kAtOnce) {
          for (uint32_t lane = 0; lane < kAtOnce; ++lane) {
            next[done + lane] = {move.from + done + lane, move.to + done + lane};
          }
        }
        next += move.count;
      }
      plan_.parts[depth].rows = {first, next};
    }
  }

  // Adds as much of the next run as fits; false if it is too far from the others.
  bool take_run() {
    const Run& next = runs_.front();
    BatchPlan::Part& part = plan_.parts[next.depth];
    if (part.moves.empty()) {
      plan_.depths.push_back(next.depth);
      part.begin = row_;
    } else if (row_ - part.end > kMaxGapRows) {
      return false;
    }
    const auto count = static_cast<uint32_t>(
        std::min<size_t>(next.end - row_, stripe_batch_records_ - plan_.records));
    part.end = row_ + count;
    part.moves.push_back({row_ - part.begin, static_cast<uint32_t>(plan_.records), count});
    plan_.records += count;
    row_ = part.end;
    if (row_ == next.end) {
      runs_ = runs_.subspan(1);
      if (!runs_.empty()) row_ = runs_.front().begin;
    }
    return true;
  }

  StripeWalker walker_;
  size_t batch_records_;
  std::vector<ColumnSplicer> splicers_;

  // What is left of the stripe: `runs_`, from `row_` of the first.
  std::span<const Run> runs_;
  uint32_t row_ = 0;
  size_t stripe_batch_records_ = 0;

  std::optional<uint64_t> name_;        // Of the stripe's records, until its first batch is made.
  std::shared_ptr<const Patch> patch_;  // Of that name, though it may lack columns.

  Scratch rows_;
  BatchPlan plan_;
  std::vector<std::string_view> ahead_;
  ColumnBatch batch_;
};

}  // namespace

Scanner::Scanner(View view, std::vector<ColumnBounds> bounds, size_t batch_records)
    : view_(std::move(view)), bounds_(std::move(bounds)), batch_records_(batch_records) {
  CW_CHECK(batch_records_ > 0);
}

std::unique_ptr<BatchCursor> Scanner::scan(const KeySet& keys,
                                           std::span<const ColumnIndex> columns) {
  view_.require(columns);
  if (!keys.empty())
    view_.require(KeyInterval{keys.intervals().front().begin, keys.intervals().back().end});
  return std::make_unique<ViewCursor>(view_, keys, columns, bounds_, batch_records_);
}

Page read_page(RecordSource& source, const Schema& schema, const PageRequest& request,
               size_t max_bytes) {
  constexpr size_t kRecordsBetweenSizeChecks = 256;
  const auto cursor = source.scan(request.keys, request.columns);
  Page page{RecordBatch::with_columns(schema, request.columns)};
  RecordBatch& records = page.records;
  const uint64_t max_records = std::max<uint64_t>(request.max_records, 1);
  while (const ColumnBatch* batch = cursor->next()) {
    for (size_t row = 0; row < batch->size;) {
      if (records.size == max_records || (records.size > 0 && records.byte_size() >= max_bytes)) {
        page.resume = cursor->key_at(row);
        return page;
      }
      // Steps start small, as the records may be huge.
      const size_t count = std::min({batch->size - row, max_records - records.size,
                                     records.size + 1, kRecordsBetweenSizeChecks});
      records.append(*batch, row, row + count);
      row += count;
    }
  }
  return page;
}

}  // namespace chunkwise
