#include "jobs/arguments.h"

#include "base/compression.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kLeastPackedBytes = 1 << 10;
// Workers map larger ones.
constexpr size_t kMostInOrder = 256 << 10;
// In all the orders from the driver's node. A broadcast spares it that, but costs every node a
// call.
constexpr size_t kMostInAllOrders = 2 << 20;
constexpr int kPackingLevel = 3;

// The nodes that may get an order.
std::set<NodeId> readers_of(const Layout& layout, const Round& round, const KeySet& keys) {
  std::set<NodeId> nodes;
  if (const auto& table = round.source.table) {
    for (size_t i = 0; i < table->nodes.size(); ++i) {
      if (keys.overlaps(table->interval(i))) nodes.insert(table->nodes[i]);
    }
  } else if (!keys.empty() && layout.table(round.table) != nullptr) {
    const KeyInterval hull = keys.intervals().front().hull(keys.intervals().back());
    for (const Range* range : layout.ranges_in(round.table, hull)) {
      if (nodes.size() == layout.nodes().size()) break;
      if (keys.overlaps(range->keys))
        std::ranges::copy(range->nodes(), std::inserter(nodes, nodes.end()));
    }
  }
  return nodes;
}

}  // namespace

Task<> pack_arguments(Context& context, exchange::Space& space, Round& round, const KeySet& keys) {
  Bytes& arguments = round.code.arguments;
  if (arguments.size() < kLeastPackedBytes) co_return;
  const Layout& layout = context.view.layout();
  const size_t most_orders = context.view.cell_size() + layout.cells().size() - 1;
  const bool fits_order = arguments.size() <= kMostInOrder;
  if (fits_order && most_orders < exchange::kLeastReadersToCompressFor) co_return;

  const Bytes start(context.executor.arguments_for_merges(arguments));
  if (fits_order) {
    Bytes sent = start + compress(arguments, kPackingLevel);
    if (sent.size() * most_orders <= kMostInAllOrders ||
        sent.size() * readers_of(layout, round, keys).size() <= kMostInAllOrders) {
      if (sent.size() >= arguments.size()) co_return;
      round.packed_from = start.size();
      arguments = std::move(sent);
      co_return;
    }
  }
  round.broadcast = co_await space.broadcast(std::move(arguments), readers_of(layout, round, keys));
  arguments = start + encode(*round.broadcast);
}

Task<> unpack_arguments(Context& context, const Round& round, RoundCode& code) {
  if (round.packed_from) {
    code.code.arguments =
        decompress(std::string_view(round.code.arguments).substr(*round.packed_from), kMostInOrder);
  } else if (round.broadcast) {
    code.broadcast =
        co_await context.scratch.open_broadcast(round.source.inventory, *round.broadcast);
    code.broadcast_id = code.broadcast->id();
  }
}

}  // namespace chunkwise::jobs
