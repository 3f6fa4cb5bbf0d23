// How any node changes the cluster: commands to the log, and the tables that users see. For the
// node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "cluster/settings.h"
#include "cluster/state/commands.h"
#include "log/client.h"

namespace chunkwise {

inline constexpr size_t kMaxCuts = 100'000;  // Of one presplit.

class ClusterClient {
 public:
  ClusterClient(Env& env, LogClient& log, ClusterView& view) : env_(env), log_(log), view_(view) {}

  // Throws the command's refusal (kStale when its condition failed, which a repeat of a command
  // that succeeded may also get), or what LogClient::propose throws.
  Task<CommandResult> submit(Command command, Time deadline);

  // The command, but refused if it adds more to the log's state than nodes like this one can hold.
  Command within_room(Command command) const;

  // Brings the view up to every epoch committed before the call. Throws kUnavailable.
  Task<Epoch> refresh(Time deadline);
  Task<> reach(Epoch epoch, Time deadline);

  // The same, but only as far as the names and columns of tables need it.
  Task<> refresh_schemas(Time deadline);

  // The first attempt of a change that no client has given an id.
  ChangeAttempt new_attempt() const;
  // Commits `command`, unless an attempt has made the change already. It throws as `submit` does.
  // A refusal holds for this sending alone, until `end_attempt` has said that there is no outcome.
  Task<ChangeOutcome> make_change(ClientChange change, std::optional<Command> command,
                                  Time deadline);
  // Throws kOutcomeUnknown if it cannot tell.
  Task<std::optional<ChangeOutcome>> end_attempt(ChangeAttempt ended, Time deadline);
  // Also renews `attempt`, so that the log need not remember what came before now.
  Task<std::optional<ChangeOutcome>> recall(ChangeAttempt& attempt, Time deadline);
  // The epoch of a batch, if the log remembers that it has committed.
  Task<std::optional<Epoch>> recall(BatchId batch, Time deadline);
  Task<bool> is_abandoned(LoadId load, Time deadline);

  // Bad names and schemas get kInvalidInput.
  CreateTable plan_table(std::string name, Schema schema, std::string creator, DraftId draft) const;

  // These return once this node's view shows the change.
  Task<TableInfo> create_table(std::string name, Schema schema, Time deadline,
                               std::vector<Key> cuts = {}, std::string creator = {},
                               DraftId draft = {});
  Task<> drop_table(TableId table, Time deadline);
  // Spreads a table that has never been written to over the cluster, ahead of a bulk load.
  // Thousands of cuts take several epochs, so a failure may leave only some of them made.
  // Throws kLimitExceeded if the layout has no room for them.
  Task<Epoch> presplit(TableId table, std::vector<Key> cuts, Time deadline,
                       ClientChange permit = {});
  // The records that the table has read None in it.
  Task<> add_column(TableId table, Column column, Time deadline);
  // With no rule, records stop expiring. Those that have expired stay deleted.
  Task<> set_retention(TableId table, std::optional<RetentionRule> rule, Time deadline);
  // From the view if it is there, otherwise after a refresh. Throws kInvalidInput if there is none.
  Task<TableInfo> find_table(std::string name, Time deadline);
  Task<TableInfo> find_table(TableId id, Time deadline);

 private:
  Task<Epoch> change(Command command, Time deadline);
  Task<> split_at(TableId table, std::span<const Key> cuts, Time deadline, ClientChange permit);
  PresplitTable plan_presplit(TableId table, std::vector<Key> cuts) const;
  HolderRuns choose_holders(size_t ranges) const;
  std::vector<NodeId> nodes_to_avoid() const;

  Env& env_;
  LogClient& log_;
  ClusterView& view_;
};

}  // namespace chunkwise
