#include "cluster/state/state.h"

#include <absl/container/flat_hash_set.h>

#include "base/codec.h"
#include "base/probe.h"
#include "cluster/layout_size.h"

namespace chunkwise {
namespace {

// Of a batch, a load, or ranges that were given up.
Epoch last_write_of(const TableInfo& table, const std::map<TableId, Epoch>& last_writes) {
  const auto found = last_writes.find(table.id);
  return found == last_writes.end() ? Epoch{} : found->second;
}

// Of anything that gives the table other records.
Epoch last_change_of(const TableInfo& table, const std::map<TableId, Epoch>& last_writes) {
  return std::max({last_write_of(table, last_writes), table.created, table.last_expiry()});
}

// The command that it wraps, if any.
std::string_view inner_of(const Command& command) {
  if (const auto* make = std::get_if<MakeChange>(&command)) return make->command;
  if (const auto* bounded = std::get_if<WithinRoom>(&command)) return bounded->command;
  return {};
}

}  // namespace

Error snapshot_expired_error(Epoch snapshot, Epoch retention) {
  return {ErrorCode::kSnapshotExpired,
          "snapshot {} has expired; the oldest one left is {}. Use a newer snapshot. To keep one "
          "for longer, tag it, or raise the snapshot_retention setting",
          snapshot, retention};
}

Error purged_error(const TableInfo& table, Epoch snapshot) {
  return {
      ErrorCode::kSnapshotExpired,
      "snapshot {} of {} has expired, as the table has been purged. Use snapshot {} or a newer one",
      snapshot, table.name, table.last_purge.snapshot};
}

std::vector<Bytes> ClusterState::apply(Stamp stamp, std::span<const Bytes> commands) {
  writes_.horizon.epoch = stamp.epoch;
  commit_kept();
  std::vector<Bytes> replies;
  for (const Bytes& bytes : commands) {
    // Refusing one that this build cannot read would set this member apart from the others.
    const Command command = decode_command(bytes);
    note_secrets(command);
    CommandResult result{epoch()};
    try {
      std::visit([&](const auto& each) { run(each, result); }, command);
    } catch (const Error& error) {
      result = {epoch(), error.code(), error.what()};
    }
    note_protocol_in_force(layout_.protocol());
    holds_.end_those_of_closed(writes_.loads);
    if (shares_by_user_) writes_.loads.forget_excess();
    replies.push_back(encode(result));
  }
  return replies;
}

// This also throws if it cannot read a command that is wrapped.
void ClusterState::note_secrets(const Command& command) {
  if (!inner_of(command).empty()) note_secrets(decode_command(inner_of(command)));
  if (const auto* add = std::get_if<AddStream>(&command))
    streams_.note_properties_of(add->stream, epoch());
}

void ClusterState::check(std::string_view command) const {
  const Command decoded = decode_command(command);
  if (!inner_of(decoded).empty()) check(inner_of(decoded));
}

Bytes ClusterState::query(std::string_view question) const {
  return std::visit([&](const auto& ask) { return encode(answer(ask)); },
                    decode<Question>(question));
}

std::function<Bytes()> ClusterState::freeze() const {
  Bytes rest;
  const uint32_t format = format_of_protocol(layout_.protocol());
  Encoder encoder(rest);
  encoder.set_format(format);
  encoder(writes_, holds_, streams_, shares_by_user_, last_deletes_, draft_users_);
  return [format, layout = layout_.freeze(), rest = std::move(rest)]() mutable {
    Bytes saved = encode(std::pair(format, std::move(layout).as_change()), format);
    saved += std::exchange(rest, {});
    return saved;
  };
}

void ClusterState::restore(Stamp stamp, std::string_view saved) {
  Decoder decoder(saved);
  uint32_t format = 0;
  decoder(format);
  if (format == 0 || format > format_of_protocol(kProtocol)) {
    throw Error(ErrorCode::kInternal,
                "the commit log's state has format {}, and this build reads up to {}; upgrade it",
                format, format_of_protocol(kProtocol));
  }
  decoder.set_format(format);
  LayoutChange whole;
  writes_ = {};
  holds_ = {};
  streams_ = {};
  draft_users_ = {};
  last_deletes_ = {};
  decoder(whole, writes_);
  writes_.loads.count_memory();
  if (format >= 3) decoder(holds_, streams_);
  shares_by_user_ = false;
  if (format >= 4) decoder(shares_by_user_, last_deletes_, draft_users_);
  layout_ = {};
  layout_.apply(whole);
  note_protocol_in_force(layout_.protocol());
  CW_CHECK(epoch() == stamp.epoch);
}

bool ClusterState::holds_chunks(NodeId node) const {
  auto held = [&](const CommittedChunk& chunk) { return chunk.info.held_by(node); };
  return std::ranges::any_of(writes_.chunks, held) || std::ranges::any_of(writes_.kept, held) ||
         std::ranges::any_of(writes_.loads.staged(), held);
}

template <class LayoutCommand>
void ClusterState::run(const LayoutCommand& command, CommandResult& /*result*/) {
  change_layout(rules()(command));
}

void ClusterState::run(const MakeChange& make, CommandResult& result) {
  const ClientChange& change = make.change;
  if (change.attempt.id) result.outcome = writes_.outcomes.recall_or_refuse(change.attempt);
  if (result.outcome) return;
  layout_.users().require(change.user, change.table, change.right);
  if (layout_.users().is_revoked(change.user, change.token)) {
    throw Error(ErrorCode::kDenied, "the token was revoked while the request was under way");
  }
  std::optional<Epoch> scope;
  if (const TableInfo* table = layout_.table(change.table)) scope = table->created;
  if (!change.table && change.right == Right::kAdmin) scope = Epoch{};
  if (change.attempt.user.empty()) scope.reset();
  if (change.must_be_latest &&
      writes_.outcomes.last_set(change.setting, scope) > change.attempt.first_tried_after) {
    CW_PROBE("cluster.change_overtaken");
    throw Error(ErrorCode::kCancelled, "another request has set this since the first attempt");
  }
  if (!make.command.empty()) {
    std::visit([&](const auto& each) { run(each, result); }, decode_command(make.command));
  }
  if (!change.attempt.id) return;
  // A load may have committed before, under another id.
  if (!result.outcome)
    result.outcome = {result.batches.empty() ? epoch() : result.batches.front().epoch, change.note};
  writes_.outcomes.remember(change.attempt, *result.outcome, epoch());
  if (change.setting) writes_.outcomes.note_set(change, scope, epoch());
  writes_.outcomes.forget_dropped_tables(layout_);
}

void ClusterState::run(const WithinRoom& bounded, CommandResult& result) {
  const Command command = decode_command(bounded.command);
  if (const auto* stage = std::get_if<StagePage>(&command)) {
    return run(*stage, result, bounded.node_memory);
  }
  const StagingRoom pages(layout_, bounded.node_memory);
  require_room(layout_, bounded.node_memory, pages.memory_of(writes_.loads.size_of_all()), command);
  std::visit([&](const auto& each) { run(each, result); }, command);
}

void ClusterState::run(const EndAttempt& end, CommandResult& result) {
  result.outcome = writes_.outcomes.recall(end.attempt);
  if (!result.outcome) writes_.outcomes.end(end.attempt, epoch());
}

void ClusterState::run(const CreateTable& create, CommandResult& /*result*/) {
  // A late repeat must not bring a dropped table back.
  if (writes_.dropped_tables.contains(create.id)) return;
  change_layout(rules()(create));
}

void ClusterState::run(const ChangeUsers& command, CommandResult& /*result*/) {
  if (command.change.version != layout_.users().version()) {
    throw Error(ErrorCode::kStale, "the users have changed since epoch {}", command.change.version);
  }
  LayoutChange change{.users = command.change};
  change.users.version = epoch();
  change_layout(std::move(change));
}

void ClusterState::run(const EditUser& edit, CommandResult& /*result*/) {
  const UserInfo* user = layout_.users().named(edit.name);
  if (user != nullptr ? *user != edit.before
                      : edit.before || layout_.users().is_retired(edit.name)) {
    CW_PROBE("cluster.user_edit_overtaken");
    throw Error(ErrorCode::kStale, "the user {} has changed", edit.name);
  }
  if (user == nullptr && layout_.users().all().size() >= kMaxUsers) throw too_many_users_error();
  change_layout({.users = edit.after ? UsersChange{epoch(), {*edit.after}}
                                     : UsersChange{epoch(), {}, {edit.name}}});
}

void ClusterState::run(const UserOrder& order, CommandResult& result) {
  UsersPlan plan = plan_order(layout_, order);
  if (plan.note) result.outcome = {epoch(), *plan.note};
  if (plan.change.empty()) return;
  plan.change.version = epoch();
  change_layout({.users = std::move(plan.change)});
}

void ClusterState::run(const StageUsers& stage, CommandResult& /*result*/) {
  draft_users_.stage(stage, layout_);
}

LayoutChange ClusterState::publication(const PublishDraft& publish) {
  return draft_users_.publish(publish.draft, rules()(publish), layout_, epoch());
}

void ClusterState::run(const PublishDraft& publish, CommandResult& /*result*/) {
  change_layout(publication(publish));
}

void ClusterState::run(const RemoveNode& remove, CommandResult& /*result*/) {
  if (holds_chunks(remove.node)) {
    throw Error(ErrorCode::kStale, "node {} still holds intake chunks", remove.node);
  }
  change_layout(rules()(remove));
}

void ClusterState::run(const AddColumn& add, CommandResult& /*result*/) {
  change_layout(rules()(add));
  writes_.horizon.last_table_change = epoch();
}

void ClusterState::run(const ExpireRecords& expire, CommandResult& /*result*/) {
  change_layout(rules()(expire));
  holds_.end_all_of(expire.table);
  writes_.last_write = epoch();
}

void ClusterState::run(const PurgeTable& purge, CommandResult& /*result*/) {
  const TableInfo* table = layout_.table(purge.table);
  change_layout(
      rules()(purge, table == nullptr ? Epoch{} : last_change_of(*table, writes_.last_writes)));
  writes_.horizon.last_table_change = epoch();
}

void ClusterState::run(const DisownChunks& disown, CommandResult& /*result*/) {
  std::erase_if(writes_.disowned, [&](const auto& entry) { return entry.second < epoch(); });
  for (const ChunkId id : disown.chunks) {
    writes_.disowned[id] = std::max(writes_.disowned[id], disown.expiry);
  }
}

void ClusterState::on_stray_chunk(std::function<void(Epoch)> listener) {
  stray_listener_ = std::move(listener);
  if (stray_listener_) stray_listener_(least_stray_expiry_);
}

void ClusterState::note_stray(const ChunkInfo& chunk) {
  if (chunk.bounds.empty()) return;
  least_stray_expiry_ = std::min(least_stray_expiry_, chunk.expiry);
  if (stray_listener_) stray_listener_(chunk.expiry);
}

bool ClusterState::is_too_late(const ChunkInfo& chunk) const {
  if (!writes_.disowned.contains(chunk.id)) return chunk.expiry < epoch();
  CW_PROBE("cluster.chunk_disowned");
  return true;
}

void ClusterState::run(const CommitChunk& commit, CommandResult& result, bool is_patient) {
  if (meets_emptying(commit)) run(DisownChunks{{commit.chunk.id}, commit.chunk.expiry}, result);
  CommittedChunk chunk{commit.chunk, epoch(), {}, commit.is_unvouched};
  for (uint32_t index = 0; index < commit.batches.size(); ++index) {
    bool is_new = false;
    result.batches.push_back(commit_batch(commit.batches[index], commit, is_patient, is_new));
    if (!is_new) chunk.skipped.push_back(index);
  }
  // A late repeat of this command must not find the right given back, or the hold gone.
  if (std::ranges::any_of(result.batches, [](const BatchOutcome& outcome) {
        return outcome.fate == BatchFate::kDenied || outcome.fate == BatchFate::kHeld;
      })) {
    run(DisownChunks{{commit.chunk.id}, commit.chunk.expiry}, result);
  }
  if (!chunk.skipped.empty()) note_stray(commit.chunk);
  if (chunk.skipped.size() == commit.batches.size()) return;
  writes_.horizon.untrimmed_bytes += chunk.info.bytes;
  writes_.chunks.push_back(std::move(chunk));
}

BatchOutcome ClusterState::commit_batch(const BatchInfo& batch, const CommitChunk& commit,
                                        bool is_patient, bool& is_new) {
  const std::string account = shares_by_user_ ? batch.user : "";
  if (auto outcome = writes_.writers.recall(batch.id, account)) return *outcome;
  if (layout_.table(batch.table) == nullptr) return {BatchFate::kNoTable};
  const Users& users = layout_.users();
  if (!users.allows(batch.user, batch.table, Right::kWrite) ||
      users.is_revoked(batch.user, batch.token)) {
    return {BatchFate::kDenied};
  }
  if (batch.advance && !streams_.can_advance(*batch.advance)) return {BatchFate::kOvertaken};
  if (is_too_late(commit.chunk)) {
    CW_PROBE("cluster.chunk_expired");
    return {BatchFate::kExpired};
  }
  if (!still_vouch(layout_, commit.witnesses)) return {BatchFate::kExpired};
  if (is_patient && holds_.meet(batch.table, commit.chunk)) return {BatchFate::kHeld, epoch()};
  holds_.end_those_met(batch.table, commit.chunk);
  if (batch.advance) streams_.advance(*batch.advance);
  is_new = true;
  ++writes_.horizon.batches;
  writes_.writers.remember(batch.id, account, epoch(), commit.max_writers);
  note_write(batch.table, /*is_load=*/false, batch.may_delete);
  return {BatchFate::kCommitted, epoch()};
}

void ClusterState::run(const AddStream& add, CommandResult& /*result*/) {
  streams_.add(add, layout_, epoch());
}

void ClusterState::run(const RemoveStream& remove, CommandResult& /*result*/) {
  streams_.remove(remove, epoch());
}

void ClusterState::run(const StreamEnd& end, CommandResult& /*result*/) {
  if (layout_.table(end.table) == nullptr) throw table_dropped_error();
  streams_.note(end);
}

void ClusterState::run(const AdvanceStream& advance, CommandResult& /*result*/) {
  if (!streams_.can_advance(advance)) throw stream_overtaken_error();
  streams_.advance(advance);
}

void ClusterState::run(const StagePage& stage, CommandResult& /*result*/,
                       std::optional<uint64_t> node_memory) {
  const auto load = writes_.loads.all().find(stage.load);
  const bool has_ended = load != writes_.loads.all().end() && load->second.closed;
  for (const ChunkInfo& part : stage.parts) {
    if (has_ended || is_too_late(part)) note_stray(part);
  }
  if (layout_.table(stage.table) == nullptr) {
    throw table_dropped_error();
  }
  for (const Witnesses& witnesses : stage.witnesses) {
    if (still_vouch(layout_, witnesses)) continue;
    throw Error(ErrorCode::kStale, "a node restarted while it was storing the page");
  }
  const bool late =
      std::ranges::any_of(stage.parts, [&](const ChunkInfo& part) { return is_too_late(part); });
  std::optional<StagingRoom> room;
  if (node_memory) room.emplace(layout_, *node_memory);
  writes_.loads.stage(stage, epoch(), late, layout_.users().has_quota(stage.user), room);
}

void ClusterState::run(const CommitLoad& commit, CommandResult& result) {
  const Load* open = writes_.loads.find(commit.load, {});
  const bool may_delete = open == nullptr || open->may_delete;
  std::vector<CommittedChunk> parts = writes_.loads.commit(commit, epoch());
  const Load& load = writes_.loads.all().at(commit.load);
  result.batches.push_back({BatchFate::kCommitted, load.committed});
  if (parts.empty()) return;
  note_write(load.table, /*is_load=*/true, may_delete);
  for (CommittedChunk& part : parts) {
    holds_.end_those_met(load.table, part.info);
    if (shares_by_user_) part.staged = part.epoch;
    part.epoch = epoch();
    writes_.chunks.push_back(std::move(part));
  }
}

void ClusterState::run(const CommitNextLoad& next, CommandResult& result) {
  const auto found = writes_.loads.all().find(next.commit.load);
  const bool is_open = found != writes_.loads.all().end() && !found->second.closed;
  const TableInfo* table = is_open ? layout_.table(found->second.table) : nullptr;
  if (table != nullptr) check_fence(*table, {.loads = next.after});
  run(next.commit, result);
}

void ClusterState::run(const FinishLoad& finish, CommandResult& result) {
  if (finish.publish) publication(*finish.publish);  // For its refusal.
  const Load* load = writes_.loads.find(finish.commit.load, {});
  const bool replaces_all = finish.fence.writes && (load == nullptr || !load->committed);
  finish_load(finish, result);
  if (replaces_all) note_clearing({finish.table});
  if (finish.publish) run(*finish.publish, result);
}

void ClusterState::run(const HoldKeys& hold, CommandResult& /*result*/) {
  const Load* load = writes_.loads.find(hold.load, hold.table);
  if (load != nullptr && !load->closed) holds_.take(hold, epoch());
}

void ClusterState::run(const FinishCheckedLoad& finish, CommandResult& result) {
  const auto& [after, through, clears_hold] = finish.checked;
  std::optional<Clearing> clearing;
  const LoadId id = finish.finish.commit.load;
  if (const Load* load = writes_.loads.find(id, {}); load != nullptr && !load->closed) {
    require_unexpired(load->table, after);
    if (const TableInfo& table = *layout_.table(load->table); after < table.last_purge.snapshot) {
      throw purged_error(table, after);
    }
    if (!holds_.has_stood_since(id, through)) {
      throw Error(ErrorCode::kStale, "the table has changed since the load's keys were checked");
    }
    if (clears_hold) clearing = {load->table, holds_.keys_of(id)};
  }
  run(finish.finish, result);
  if (clearing) note_clearing(std::move(*clearing));
}

void ClusterState::run(const UnlessHeld& patient, CommandResult& result) {
  if (const auto* chunk = std::get_if<CommitChunk>(&patient.commit)) {
    return run(*chunk, result, /*is_patient=*/true);
  }
  const auto& finish = std::get<FinishLoad>(patient.commit);
  if (const Load* load = writes_.loads.find(finish.commit.load, {})) {
    for (const CommittedChunk& part : load->pages | std::views::values | std::views::join) {
      if (!holds_.meet(load->table, part.info)) continue;
      throw Error(ErrorCode::kStale, "a save is about to commit among the load's keys");
    }
  }
  run(finish, result);
}

void ClusterState::finish_load(const FinishLoad& finish, CommandResult& result) {
  const Load* load = writes_.loads.find(finish.commit.load, finish.table);
  if (load != nullptr && load->committed) return run(finish.commit, result);
  if (finish.table) {
    const TableInfo* table = layout_.table(finish.table);
    if (table == nullptr) throw table_dropped_error();
    try {
      check_fence(*table, finish.fence);
    } catch (const Error&) {
      writes_.loads.abandon(finish.commit.load, epoch());
      throw;
    }
  }
  if (load == nullptr && finish.commit.pages == 0) return;
  if (load != nullptr) load->check_numbers(/*may_have_series=*/shares_by_user_);
  if (!still_vouch(layout_, finish.witnesses)) {
    throw Error(ErrorCode::kStale, "a node that holds a staged page has restarted");
  }
  run(finish.commit, result);
}

void ClusterState::check_fence(const TableInfo& table, const LoadFence& fence) const {
  // What a draft took counts from when it was published.
  const auto is_after = [&](Epoch last, std::optional<Epoch> limit) {
    return limit && last && std::max(last, table.created) > *limit;
  };
  const bool by_load = is_after(table.last_load, fence.loads);
  const bool by_write = is_after(last_write_of(table, writes_.last_writes), fence.writes);
  if (!by_load && !by_write) return;
  throw Error(ErrorCode::kInvalidInput,
              "another {} reached the table '{}' first, so this one wrote nothing; run it again",
              by_load ? "load" : "write", table.name);
}

void ClusterState::run(const AbandonLoad& abandon, CommandResult& /*result*/) {
  const std::string user = layout_.users().has_quota(abandon.user) ? abandon.user : "";
  if (abandon.table) writes_.loads.reserve(abandon.load, abandon.table, user);
  writes_.loads.abandon(abandon.load, epoch());
}

void ClusterState::run(const RehomeChunks& rehome, CommandResult& /*result*/) {
  require_incarnation(layout_, rehome.to, rehome.incarnation);
  for (const ChunkRef& ref : rehome.chunks) {
    for (CommittedChunk& chunk :
         std::ranges::equal_range(writes_.chunks, ref.epoch, {}, &CommittedChunk::epoch)) {
      if (chunk.info.id == ref.id && chunk.info.rehome(rehome.from, rehome.to)) {
        CW_PROBE("cluster.chunk_rehomed");
      }
    }
  }
  writes_.loads.rehome(rehome);
}

void ClusterState::change_layout(LayoutChange change) {
  if (change.empty()) return;
  for (const NodeInfo& node : change.nodes) {
    shares_by_user_ |= node.protocol >= 5;
  }
  for (TableId table : change.removed_tables) {
    // Nodes send CreateTable within MakeChange, which stops a repeat that comes later still.
    if (shares_by_user_ && writes_.dropped_tables.size() >= kMaxTables)
      writes_.dropped_tables.erase(writes_.dropped_tables.begin());
    writes_.dropped_tables.insert(table);
    writes_.last_writes.erase(table);
    last_deletes_.erase(table);
    for (const auto& [id, load] : writes_.loads.all()) {
      if (load.table == table) writes_.loads.abandon(id, epoch());
    }
  }
  if (shares_by_user_) keep_tags_for_readers(change);
  streams_.follow(change, layout_, epoch());
  change.epoch = epoch();
  layout_.apply(change);
  if (!change.tables.empty() || !change.removed_tables.empty()) draft_users_.forget_ended(layout_);
  if (listener_) listener_(change);
  writes_.changes.push_back(std::move(change));
}

void ClusterState::note_write(TableId table, bool is_load, bool may_delete) {
  if (may_delete) {
    last_deletes_.erase(table);
  } else {
    last_deletes_.try_emplace(table, writes_.last_writes[table]);
  }
  writes_.last_write = writes_.last_writes[table] = epoch();
  const TableInfo& known = *layout_.table(table);
  if (known.first_write && !is_load) return;
  if (known.first_write && shares_by_user_) return change_layout({.loaded = table});
  TableInfo info = known;
  if (!info.first_write) info.first_write = epoch();
  if (is_load) info.last_load = epoch();
  change_layout({.tables = {std::move(info)}});
}

CommandResult ClusterState::answer(const AskOutcome& ask) const {
  try {
    return {.epoch = epoch(), .outcome = writes_.outcomes.recall_or_refuse(ask.attempt)};
  } catch (const Error& error) {
    return {epoch(), error.code(), error.what()};
  }
}

std::optional<Epoch> ClusterState::answer(const AskBatch& ask) const {
  const std::optional<BatchOutcome> outcome = writes_.writers.recall(ask.id, "");
  if (!outcome || outcome->fate != BatchFate::kCommitted) return std::nullopt;
  return outcome->epoch;
}

Epoch ClusterState::answer(const AskNewestSchema& /*ask*/) const {
  Epoch newest = horizon().last_table_change;
  for (const auto& [id, table] : layout_.tables()) {
    newest = std::max(newest, table.created);
  }
  return newest;
}

AskLastChanges::Answer ClusterState::answer(const AskLastChanges& ask) const {
  AskLastChanges::Answer last;
  for (const auto& [id, table] : layout_.tables()) {
    const bool is_earlier = ask.removals_only && last_deletes_.contains(id);
    last[id] = last_change_of(table, is_earlier ? last_deletes_ : writes_.last_writes);
  }
  return last;
}

Incarnation ClusterState::answer(const AskIncarnation& ask) const {
  const NodeInfo* node = layout_.node_at(ask.address);
  return node == nullptr ? Incarnation{} : node->incarnation;
}

std::set<ChunkId> ClusterState::answer(const AskNeededParts& ask) const {
  std::set<ChunkId> needed;
  absl::flat_hash_set<uint64_t> asked;
  for (const ChunkId id : ask.parts) {
    asked.insert(id.value);
  }
  auto note = [&](const CommittedChunk& chunk) {
    if (asked.contains(chunk.info.id.value)) needed.insert(chunk.info.id);
  };
  std::ranges::for_each(writes_.chunks, note);
  std::ranges::for_each(writes_.kept, note);
  std::ranges::for_each(writes_.loads.staged(), note);
  return needed;
}

AskLoadParts::Answer ClusterState::answer(const AskLoadParts& ask) const {
  const auto load = writes_.loads.all().find(ask.load);
  if (load == writes_.loads.all().end()) return {};
  AskLoadParts::Answer staged{.table = load->second.table};
  std::set<RangeId> touched;
  std::vector<KeyInterval> keys;
  for (const CommittedChunk& part : load->second.pages | std::views::values | std::views::join) {
    staged.described_bytes += part.info.described_bytes();
    staged.parts[part.info.holders].push_back(part.info.id);
    for (const auto& [table, bounds] : part.info.bounds) {
      for (const Range* range : layout_.ranges_in(table, bounds)) {
        if (touched.insert(range->id).second) keys.push_back(range->keys);
      }
    }
  }
  staged.keys = KeySet(std::move(keys));
  return staged;
}

AskLoadProgress::Answer ClusterState::answer(const AskLoadProgress& ask) const {
  const Load* load = writes_.loads.find(ask.load, {});
  if (load == nullptr || load->table != ask.table) return {};
  const auto pages = std::views::keys(load->pages);
  return {load->closed, load->committed, {pages.begin(), pages.end()}};
}

bool ClusterState::answer(const AskIfAbandoned& ask) const {
  const Load* load = writes_.loads.find(ask.load, {});
  return load != nullptr && load->closed && !load->committed;
}

}  // namespace chunkwise
