// The one call by which a node reads records from a holder of another build. Unlike an Order it is
// a message of the store, and follows the protocol in force. For the node's thread only.
#pragma once

#include "jobs/calls.h"
#include "jobs/context.h"

namespace chunkwise::jobs {

struct LentPages {
  std::vector<std::pair<KeyInterval, Bytes>> pages;  // Each is an encoded Page.
  std::vector<Refusal> refusals;
  uint64_t receipt = 0;  // As in Answer.

  CW_FIELDS(pages, refusals, receipt)
};

// The fields are as in Round, Share and Order.
struct LendPages {
  static constexpr std::string_view kMethod = "jobs.lend_pages";
  static constexpr bool kCancellable = true;
  static constexpr bool kCarriesData = true;
  using Reply = LentPages;

  TableId table;
  Epoch snapshot;
  std::vector<ColumnIndex> columns;
  std::vector<ColumnBounds> bounds;
  std::optional<KeySample> sample;
  std::optional<Epoch> changed_after;
  uint64_t page_records = 0;
  uint64_t page_bytes = 0;
  uint64_t page_room = 0;
  std::vector<KeyInterval> runs;
  KeySet keys;
  Epoch layout;

  CW_FIELDS(table, snapshot, columns, bounds, sample, changed_after, page_records, page_bytes,
            page_room, runs, keys, layout)
};

// As Context::send, for an order that is a plain scan.
Task<Answer> ask_for_pages(Context& context, NodeId holder, Order order);
// The other end.
Task<LentPages> lend_pages(Context& context, LendPages call,
                           std::function<Task<Answer>(Order)> run);

}  // namespace chunkwise::jobs
