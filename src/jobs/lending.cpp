#include "jobs/lending.h"

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

// The message may have been lost. After this the holders are asked anew.
constexpr Duration kLendingTimeout = 10s;

}  // namespace

Task<Answer> ask_for_pages(Context& context, NodeId holder, Order order) {
  const Round& round = *order.round;
  const LendPages call{.table = round.table,
                       .snapshot = round.snapshot,
                       .columns = round.code.columns,
                       .bounds = round.bounds,
                       .sample = round.sample,
                       .changed_after = round.changed_after,
                       .page_records = round.page_records,
                       .page_bytes = round.page_bytes,
                       .page_room = round.page_room,
                       .runs = std::move(order.share.runs),
                       .keys = std::move(order.share.keys),
                       .layout = order.layout};
  LentPages lent =
      co_await context.env.rpc().call(context.view.address_of(holder), call, kLendingTimeout);
  Answer answer{.refusals = std::move(lent.refusals), .receipt = lent.receipt};
  for (auto& [keys, page] : lent.pages) {
    answer.tiles.push_back({.partial = {.interval = std::move(keys), .body = std::move(page)}});
  }
  co_return answer;
}

Task<LentPages> lend_pages(Context& context, LendPages call,
                           std::function<Task<Answer>(Order)> run) {
  CW_PROBE("jobs.pages_lent");
  Round round{.table = call.table,
              .snapshot = call.snapshot,
              .code = {.columns = std::move(call.columns)},
              .bounds = std::move(call.bounds),
              .keep_cuts = true,
              .page_records = std::max<uint64_t>(call.page_records, 1),
              .page_bytes = call.page_bytes,
              .page_room = call.page_room,
              .changed_after = call.changed_after,
              .sample = call.sample,
              .source = {.own_columns = UINT32_MAX}};
  Answer answer = co_await run({std::make_shared<const Round>(std::move(round)),
                                {.runs = std::move(call.runs), .keys = std::move(call.keys)},
                                context.env.now() + kLendingTimeout,
                                call.layout});
  LentPages lent{.refusals = std::move(answer.refusals), .receipt = answer.receipt};
  for (catalog::Tile& tile : answer.tiles) {
    lent.pages.emplace_back(std::move(tile.partial.interval), std::move(tile.partial.body));
  }
  co_return lent;
}

}  // namespace chunkwise::jobs
