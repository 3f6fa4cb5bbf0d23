#include "cluster/cluster_client.h"

#include "cluster/placement.h"
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

// Every node applies a change in one turn, at about a microsecond for each range.
constexpr size_t kCutsAtOnce = 8192;
constexpr size_t kCutBytesAtOnce = 1 << 20;
constexpr size_t kFirstRangesPerNode = 8;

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

size_t cuts_per_step(std::span<const Key> cuts) {
  size_t longest = 1;
  for (const Key& cut : cuts) {
    longest = std::max(longest, cut.bytes.size());
  }
  return std::clamp<size_t>(kCutBytesAtOnce / longest, 1, kCutsAtOnce);
}

// Only what repeats a whole description waits. Taking a right away never does, and nor do an
// operator's remedies, which the trim itself may be waiting for.
std::optional<ChangeAccount> account_to_await(const Layout& layout, const ClientChange& change,
                                              const Command& command) {
  if (const auto* create = std::get_if<CreateTable>(&command)) {
    return ChangeAccount::of_maker(create->creator, layout);
  }
  if (const auto* tag = std::get_if<AddTag>(&command)) {
    return ChangeAccount::of_maker(tag->owner, layout);
  }
  if (const auto* edit = std::get_if<EditUser>(&command)) {
    const auto granted = [&](const std::optional<UserInfo>& user) {
      return user && user->rights.contains(change.table) ? user->rights.at(change.table)
                                                         : Right::kNone;
    };
    if (granted(edit->after) <= granted(edit->before)) return std::nullopt;
    return ChangeAccount::of_rights(edit->name);
  }
  if (const auto* order = std::get_if<UserOrder>(&command)) {
    const auto* set = std::get_if<SetRight>(&order->what);
    if (set == nullptr || !set->table || !set->raises) return std::nullopt;
    return ChangeAccount::of_rights(order->user);
  }
  const TableInfo* table = layout.table(change.table);
  const bool has_quota = layout.users().has_quota(change.user);
  const bool repeats_table = std::holds_alternative<AddColumn>(command) ||
                             std::holds_alternative<SetRetention>(command) ||
                             (has_quota && std::holds_alternative<PurgeTable>(command));
  if (table == nullptr || !repeats_table) return std::nullopt;
  // An administrator does not wait for a user's account.
  return ChangeAccount::of_maker(has_quota ? table->creator : "", layout);
}

}  // namespace

Task<CommandResult> ClusterClient::submit(Command command, Time deadline) {
  LogReply reply = co_await log_.propose(encode_command(command), deadline);
  view_.set_scarcity(reply.notice.empty() ? Scarcity() : decode<Scarcity>(reply.notice));
  auto result = decode<CommandResult>(reply.bytes);
  result.throw_if_refused();
  co_return result;
}

Command ClusterClient::within_room(Command command) const {
  const bool adds =
      std::holds_alternative<CreateTable>(command) || std::holds_alternative<AddColumn>(command) ||
      std::holds_alternative<PresplitTable>(command) ||
      std::holds_alternative<SplitRange>(command) || std::holds_alternative<StagePage>(command);
  if (!adds) return command;
  return WithinRoom{env_.memory().limit(), encode_command(command)};
}

Task<Epoch> ClusterClient::refresh(Time deadline) {
  const Stamp stamp = co_await log_.read_index(deadline);
  co_await reach(stamp.epoch, deadline);
  co_return stamp.epoch;
}

Task<> ClusterClient::refresh_schemas(Time deadline) {
  const LogReply reply = co_await log_.query(encode(Question(AskNewestSchema{})), deadline);
  co_await reach(decode<AskNewestSchema::Answer>(reply.bytes), deadline);
}

ChangeAttempt ClusterClient::new_attempt() const {
  return {.id = {env_.random().nonzero()},
          .first_tried_after = std::max(view_.epoch(), log_.seen().epoch),
          .user = "(a node)"};
}

Task<ChangeOutcome> ClusterClient::make_change(ClientChange change, std::optional<Command> command,
                                               Time deadline) {
  if (auto account = command ? account_to_await(view_.layout(), change, *command) : std::nullopt) {
    co_await view_.await_room_in_history(std::move(*account), deadline);
  }
  if (!change.attempt.id) change.attempt = new_attempt();
  MakeChange make{std::move(change),
                  command ? encode_command(within_room(std::move(*command))) : Bytes()};
  co_return (co_await submit(std::move(make), deadline)).outcome.value();
}

Task<std::optional<ChangeOutcome>> ClusterClient::end_attempt(ChangeAttempt ended, Time deadline) {
  Result<CommandResult> result = co_await attempt(submit(EndAttempt{ended}, deadline));
  if (result) co_return result->outcome;
  throw Error(ErrorCode::kOutcomeUnknown, "the change may or may not have been made: {}",
              result.error().what());
}

Task<std::optional<ChangeOutcome>> ClusterClient::recall(ChangeAttempt& attempt, Time deadline) {
  const LogReply reply = co_await log_.query(encode(Question(AskOutcome{attempt})), deadline);
  const auto result = decode<AskOutcome::Answer>(reply.bytes);
  result.throw_if_refused();
  attempt.first_tried_after = result.epoch;
  co_return result.outcome;
}

Task<std::optional<Epoch>> ClusterClient::recall(BatchId batch, Time deadline) {
  const LogReply reply = co_await log_.query(encode(Question(AskBatch{batch})), deadline);
  co_return decode<AskBatch::Answer>(reply.bytes);
}

Task<bool> ClusterClient::is_abandoned(LoadId load, Time deadline) {
  const LogReply reply = co_await log_.query(encode(Question(AskIfAbandoned{load})), deadline);
  co_return decode<AskIfAbandoned::Answer>(reply.bytes);
}

CreateTable ClusterClient::plan_table(std::string name, Schema schema, std::string creator,
                                      DraftId draft) const {
  validate_table_name(name);
  schema.validate();
  return {.id = {env_.random().nonzero()},
          .name = std::move(name),
          .schema = std::move(schema),
          .avoid = nodes_to_avoid(),
          .creator = std::move(creator),
          .draft = draft,
          .quota = kMaxTables / 2,
          .holders = choose_holders(1)};
}

Task<TableInfo> ClusterClient::create_table(std::string name, Schema schema, Time deadline,
                                            std::vector<Key> cuts, std::string creator,
                                            DraftId draft) {
  co_await view_.await_room_in_history(ChangeAccount::of_maker(creator, view_.layout()), deadline);
  CreateTable create = plan_table(std::move(name), std::move(schema), std::move(creator), draft);
  create.cuts = checked_cuts(std::move(cuts));
  create.holders = choose_holders(create.cuts.size() + 1);
  const TableInfo table{create.id, create.name, create.schema};
  co_await change(within_room(std::move(create)), deadline);
  co_return table;
}

Task<> ClusterClient::drop_table(TableId table, Time deadline) {
  co_await change(DropTable{table}, deadline);
}

Task<Epoch> ClusterClient::presplit(TableId table, std::vector<Key> cuts, Time deadline,
                                    ClientChange permit) {
  cuts = checked_cuts(std::move(cuts));
  co_await refresh(deadline);  // So that nodes which have just joined get their share.
  const size_t spread = kFirstRangesPerNode * view_.layout().nodes().size();
  const size_t at_once = cuts_per_step(cuts);
  if (cuts.size() <= std::max(at_once, spread)) {
    co_return co_await change(
        if_allowed(permit, within_room(plan_presplit(table, std::move(cuts)))), deadline);
  }
  // Neighbours share their holders anyway, so a few cuts spread it, and the others follow in steps.
  std::vector<Key> first;
  for (size_t index = 1; index < spread; ++index) {
    first.push_back(cuts[index * cuts.size() / spread]);
  }
  Epoch epoch = co_await change(
      if_allowed(permit, within_room(plan_presplit(table, std::move(first)))), deadline);
  co_await reach(epoch, deadline);
  const TableInfo* info = view_.layout().table(table);
  if (info == nullptr || (info->first_write && info->first_write < epoch)) co_return epoch;
  for (size_t done = 0; done < cuts.size();) {
    const auto step = std::span(cuts).subspan(done, std::min(at_once, cuts.size() - done));
    Result<> split = co_await attempt(split_at(table, step, deadline, permit));
    if (split || split.error().code() != ErrorCode::kStale) {
      split.take();
      done += step.size();
    }
    epoch = co_await refresh(deadline);
  }
  co_return epoch;
}

// Throws kStale if one of the ranges changes meanwhile.
Task<> ClusterClient::split_at(TableId table, std::span<const Key> cuts, Time deadline,
                               ClientChange permit) {
  if (view_.layout().table(table) == nullptr) throw table_dropped_error();
  std::map<RangeId, SplitRange> splits;
  for (const Key& cut : cuts) {
    const Range& range = view_.layout().range_at(table, cut);
    if (cut == range.keys.begin) continue;
    splits.try_emplace(range.id, range.id, range.version).first->second.cuts.push_back(cut);
  }
  std::vector<Task<CommandResult>> commands;
  for (auto& [id, split] : splits) {
    commands.push_back(submit(if_allowed(permit, within_room(std::move(split))), deadline));
  }
  co_await when_all(std::move(commands));
}

Task<> ClusterClient::add_column(TableId table, Column column, Time deadline) {
  co_await change(within_room(AddColumn{table, std::move(column)}), deadline);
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

Task<Epoch> ClusterClient::change(Command command, Time deadline) {
  const CommandResult result = co_await submit(std::move(command), deadline);
  // It has happened, so this node's lag is no reason to say that it failed.
  co_await until(deadline, view_.reach(result.epoch));
  co_return result.epoch;
}

Task<> ClusterClient::reach(Epoch epoch, Time deadline) {
  if (view_.epoch() >= epoch || co_await until(deadline, view_.reach(epoch))) co_return;
  throw Error(ErrorCode::kUnavailable, "{} has not caught up with the cluster; try another node",
              env_.address());
}

PresplitTable ClusterClient::plan_presplit(TableId table, std::vector<Key> cuts) const {
  HolderRuns holders = choose_holders(cuts.size() + 1);
  return {table, std::move(cuts), nodes_to_avoid(), std::move(holders)};
}

HolderRuns ClusterClient::choose_holders(size_t ranges) const {
  return choose_runs(view_.layout(), ranges, nodes_to_avoid());
}

std::vector<NodeId> ClusterClient::nodes_to_avoid() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : view_.layout().nodes()) {
    if (!view_.can_store(id) || node.left_behind) nodes.push_back(id);
  }
  return nodes;
}

}  // namespace chunkwise
