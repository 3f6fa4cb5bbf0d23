#include "cluster/cluster_client.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxCuts = 100'000;

std::vector<Key> checked_cuts(std::vector<Key> cuts) {
  if (cuts.size() > kMaxCuts) {
    throw Error(ErrorCode::kLimitExceeded, "a table can be cut at up to {} keys at once, not {}",
                kMaxCuts, cuts.size());
  }
  std::erase(cuts, Key{});
  std::ranges::sort(cuts);
  cuts.erase(std::ranges::unique(cuts).begin(), cuts.end());
  return cuts;
}

}  // namespace

Task<CommandResult> ClusterClient::submit(Command command, Time deadline) {
  LogReply reply = co_await log_.propose(encode_command(command), deadline);
  auto result = decode<CommandResult>(reply.bytes);
  result.throw_if_refused();
  co_return result;
}

Task<Epoch> ClusterClient::refresh(Time deadline) {
  const Stamp stamp = co_await log_.read_index(deadline);
  co_await reach(stamp.epoch, deadline);
  co_return stamp.epoch;
}

Task<TableInfo> ClusterClient::create_table(std::string name, Schema schema, Time deadline,
                                            std::vector<Key> cuts, std::string creator) {
  validate_table_name(name);
  schema.validate();
  const TableInfo table{TableId{env_.random().nonzero()}, std::move(name), std::move(schema)};
  co_await change(CreateTable{table.id, table.name, table.schema, checked_cuts(std::move(cuts)),
                              suspects(), std::move(creator), /*far_sets=*/true},
                  deadline);
  co_return table;
}

Task<TableInfo> ClusterClient::create_pending_table(TableId id, std::string name, Schema schema,
                                                    Time deadline, std::string creator) {
  validate_table_name(name);
  schema.validate();
  const TableInfo table{id, pending_name(name, id), std::move(schema)};
  co_await change(
      CreateTable{
          id, table.name, table.schema, {}, suspects(), std::move(creator), /*far_sets=*/true},
      deadline);
  CW_PROBE("cluster.pending_table_made");
  co_return table;
}

Task<> ClusterClient::discard_table(TableId table, Time deadline) {
  return change(DiscardTable{table}, deadline);
}

Task<> ClusterClient::drop_table(TableId table, Time deadline) {
  return change(DropTable{table}, deadline);
}

Task<> ClusterClient::presplit(TableId table, std::vector<Key> cuts, Time deadline) {
  co_await change(
      PresplitTable{table, checked_cuts(std::move(cuts)), suspects(), /*far_sets=*/true}, deadline);
}

Task<> ClusterClient::add_column(TableId table, Column column, Time deadline) {
  return change(AddColumn{table, std::move(column)}, deadline);
}

Task<> ClusterClient::set_retention(TableId table, std::optional<RetentionRule> rule,
                                    Time deadline) {
  co_await refresh(deadline);
  const TableInfo known = co_await find_table(table, deadline);
  co_await change(SetRetention{table, rule, known.retention_set}, deadline);
}

Task<TableInfo> ClusterClient::find_table(std::string name, Time deadline) {
  if (view_.layout().table_named(name) == nullptr) co_await refresh(deadline);
  const TableInfo* table = view_.layout().table_named(name);
  if (table == nullptr) throw Error(ErrorCode::kInvalidInput, "there is no table '{}'", name);
  co_return *table;
}

Task<TableInfo> ClusterClient::find_table(TableId id, Time deadline) {
  if (view_.layout().table(id) == nullptr) co_await refresh(deadline);
  const TableInfo* table = view_.layout().table(id);
  if (table == nullptr) throw table_dropped_error();
  co_return *table;
}

Task<> ClusterClient::change(Command command, Time deadline) {
  const CommandResult result = co_await submit(std::move(command), deadline);
  // It has happened, so this node's lag is no reason to say that it failed.
  co_await until(deadline, view_.reach(result.epoch));
}

Task<> ClusterClient::reach(Epoch epoch, Time deadline) {
  if (view_.epoch() >= epoch || co_await until(deadline, view_.reach(epoch))) co_return;
  throw Error(ErrorCode::kUnavailable, "{} has not caught up with the cluster; try another node",
              env_.address());
}

std::vector<NodeId> ClusterClient::suspects() const {
  return {view_.suspects().begin(), view_.suspects().end()};
}

}  // namespace chunkwise
