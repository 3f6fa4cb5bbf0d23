// What one release stores in the commit log, every later one must read. stored_log.inc has a line
// for each command as it was first written, and one for the state after them. Once released, a line
// never changes: give a changed command a new name, and add a line for it.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "cluster/state/state.h"
#include "io/task.h"

namespace chunkwise {
namespace {

const std::map<std::string_view, std::string_view> kStored = {
#include "cluster/stored_log.inc"
};

constexpr TableId kTable{7};

// One of each command, in an order in which all succeed.
std::vector<Command> history() {
  const Key cut{"m"};
  const NodeId node{1};
  const Witnesses witnesses{{node, Incarnation{11}}};
  const auto chunk = [&](uint64_t id, ChunkKind kind) {
    return ChunkInfo{ChunkId{id}, kind, 31, 32, Epoch{99}, {node}, {{kTable, {Key{"a"}, cut}}}};
  };
  const RetentionRule rule{1, 60, 1000, 2001};
  const UserInfo user{"ann", false, {{"digest", "label"}}, {{kTable, Right::kWrite}}, Right::kRead};
  return {
      JoinNode{"n1", "rack", Incarnation{11}, {}, 32, 1},
      CreateTable{
          kTable, "t", Schema::make({{"key"}}, {"key"}), {}, {NodeId{9}}, "", {}, 0, {{node}}},
      PresplitTable{kTable, {cut}, {NodeId{9}}, {{node}}},
      MergeRanges{RangeId{2}, Epoch{3}, RangeId{3}, Epoch{3}},
      SplitRange{RangeId{4}, Epoch{4}, {cut}},
      MoveRange{RangeId{5}, Epoch{5}, {NodeId{9}}, {}},
      AddColumn{kTable, {"at", ColumnType::kInt, true}},
      SetRetention{kTable, rule, {}},
      ExpireRecords{kTable, rule, 5000, {}, Epoch{7}},
      Trim{{}, Epoch{2}, Epoch{9}},
      CommitChunk{
          chunk(21, ChunkKind::kBatches), witnesses, {{kTable, {WriterId{5}, 6, Epoch{7}}}}, 10},
      StagePage{LoadId{8}, kTable, 0, {chunk(22, ChunkKind::kLoadPart)}, {witnesses}},
      CommitLoad{LoadId{8}, 1},
      AbandonLoad{LoadId{9}},
      RehomeChunks{{{ChunkId{21}, Epoch{11}}}, NodeId{9}, node, Incarnation{11}},
      DisownChunks{{ChunkId{23}}, Epoch{99}},
      RenewLease{Incarnation{11}, Epoch{12}},
      AdvanceRetention{Epoch{13}},
      ChangeUsers{{{}, {user}, {"bob"}}},
      DedicateNodes{{node}},
      DrainNode{node, true},
      DropTable{TableId{8}},
      RemoveNode{NodeId{9}, Incarnation{19}}};
}

std::string_view name_of(const Command& command) {
  return std::visit([](const auto& each) { return each.kName; }, command);
}

// Other tests may have put a later protocol in force, which cannot be undone.
Bytes as_of_06(const Command& command) {
  const auto fields = [](const auto& each) { return encode(each, kFieldsFormat); };
  Bytes bytes = fmt::format("{} {}", name_of(command), std::visit(fields, command));
  EXPECT_TRUE(protocol_in_force() > kFirstRollingProtocol || bytes == encode_command(command));
  return bytes;
}

// With the line to add, if there is none.
Bytes stored(std::string_view name, const Bytes& written) {
  const auto found = kStored.find(name);
  const std::string hex = absl::BytesToHexString(written);
  EXPECT_TRUE(found != kStored.end() && found->second == hex)
      << fmt::format(R"(this build writes {{"{}", "{}"}},)", name, hex);
  return found == kStored.end() ? written : absl::HexStringToBytes(std::string(found->second));
}

TEST(Formats, StoredCommandsAndStateStayReadable) {
  ClusterState state;
  std::set<std::string_view> names;
  for (const Command& command : history()) {
    names.insert(name_of(command));
    const Bytes bytes = stored(name_of(command), as_of_06(command));
    const auto result =
        decode<CommandResult>(state.apply({state.horizon().epoch.next()}, {&bytes, 1}).front());
    // A node that could be removed would need a second JoinNode.
    EXPECT_EQ(result.refusal.has_value(), std::holds_alternative<RemoveNode>(command))
        << name_of(command) << ": " << result.reason;
  }
  // Commands that are newer than the saved state below.
  const ChangeAttempt attempt{ChangeId{3}, 1, Epoch{2}};
  for (const Command& newer : std::vector<Command>{
           CommitNextLoad{{LoadId{8}, 1}, Epoch{7}},
           PublishDraft{DraftId{4}, kTable},
           StageUsers{DraftId{4}, {{"ann", {"ann"}}}, {{kTable, "ann"}}},
           DiscardDraft{DraftId{4}},
           FinishUpgrade{7},
           EndAttempt{attempt},
           NoteTime{kTable, Epoch{5}, 6},
           FinishLoad{{LoadId{8}, 1}, kTable, {Epoch{5}, Epoch{6}}, {{NodeId{1}, Incarnation{11}}}},
           EditUser{"ann", UserInfo{.name = "ann"}, UserInfo{.name = "ann", .admin = true}},
           UserOrder{"ann", 5, RevokeTokens{"all", "digest", true, true}},
           HoldKeys{LoadId{8}, kTable, {Key{"a"}, Key{"m"}}},
           FinishCheckedLoad{{{LoadId{8}, 1}, kTable}, {Epoch{5}, Epoch{6}}},
           UnlessHeld{FinishLoad{{LoadId{8}, 1}, kTable}},
           GiveUpRanges{kTable,
                        {{RangeId{5}, Epoch{6}, KeySet(KeyInterval{Key{"a"}})}},
                        {{NodeId{1}, Incarnation{11}}},
                        {NodeId{2}},
                        {NodeId{3}}},
           AddStream{{StreamId{2},
                      kTable,
                      TableId{8},
                      {"b:1", "topic", {{"k", "v"}}, "c"},
                      {"x"},
                      {{0, 5}},
                      {{0, {4, 9}}}}},
           RemoveStream{StreamId{2}},
           StreamEnd{kTable, "t", {{0, 5}}},
           AdvanceStream{StreamId{2}, {{0, 5, 6, RecordFingerprint{5, 9}}}},
           AddTag{"q4", "ann", 5, 6},
           RemoveTag{"q4", Epoch{5}},
           AgeTag{"q4", Epoch{5}, 6},
           PurgeTable{kTable, Epoch{5}},
           ChangeRanges{{SplitRange{RangeId{4}, Epoch{4}, {Key{"m"}}},
                         MergeRanges{RangeId{2}, Epoch{3}, RangeId{3}, Epoch{3}},
                         MoveRange{RangeId{5}, Epoch{5}, {NodeId{9}}, {}}}},
           WithinRoom{7, "DropTable"},
           SetMaintenance{{NodeId{1}}, Maintenance{5000, 60}, Maintenance{4000, 30}},
           MakeChange{{attempt, "ann", kTable, Right::kWrite, 9}, "DropTable"}}) {
    names.insert(name_of(decode_command(stored(name_of(newer), as_of_06(newer)))));
  }
  EXPECT_EQ(names.size(), std::variant_size_v<Command>);
  ClusterState restored;
  restored.restore({state.horizon().epoch},
                   absl::HexStringToBytes(std::string(kStored.at("state, format 2"))));
  EXPECT_EQ(restored.save(), state.save());

  const Range& range = state.layout().ranges().front().second;
  const Bytes give_up =
      as_of_06(GiveUpRanges{kTable, {{range.id, range.version, KeySet(range.keys)}}});
  state.apply({state.horizon().epoch.next()}, {&give_up, 1});
  const std::vector purge_and_tag{as_of_06(PurgeTable{kTable, Epoch{5}}),
                                  as_of_06(AddTag{"q4", "ann", 5, 6})};
  state.apply({state.horizon().epoch.next()}, purge_and_tag);
  restored.restore({state.horizon().epoch},
                   absl::HexStringToBytes(std::string(kStored.at("state, format 3"))));
  EXPECT_EQ(restored.save(), state.save());
  restored.restore({state.horizon().epoch},
                   absl::HexStringToBytes(std::string(kStored.at("state, format 4"))));
  EXPECT_EQ(restored.save(), state.save());
  restored.restore({state.horizon().epoch}, stored("state, format 5", state.save()));
  EXPECT_EQ(restored.save(), state.save());
  EXPECT_EQ(restored.layout().emptyings().size(), 1U);
  EXPECT_EQ(restored.layout().tags().size(), 1U);
  EXPECT_EQ(restored.layout().table(kTable)->last_purge.snapshot, Epoch{5});
}

TEST(Formats, EveryEarlierNameOfACommandIsRead) {
  for (const auto& [name, hex] : kStored) {
    if (name.starts_with("state")) continue;
    const Command command = decode_command(absl::HexStringToBytes(std::string(hex)));
    EXPECT_TRUE(name_of(command).starts_with(name.substr(0, name.find('.'))));
  }
}

TEST(Formats, AStreamsBatchOfFormat3IsReadInsideAnotherCommand) {
  const auto fields = [](std::string_view name) {
    return absl::HexStringToBytes(std::string(kStored.at(name))).substr(name.size() + 1);
  };
  // The stored chunk ends with a flag that `advance` is missing, and `max_writers`.
  Bytes chunk = fields("CommitChunk.3");
  chunk.replace(chunk.size() - sizeof(uint32_t) - 1, 1, encode(false) + fields("AdvanceStream"));
  const Command command = decode_command("UnlessHeld " + encode(uint32_t{0}) + chunk);
  const BatchInfo& batch =
      std::get<CommitChunk>(std::get<UnlessHeld>(command).commit).batches.at(0);
  EXPECT_EQ(batch.advance.value_or(AdvanceStream()).stream, StreamId{2});
}

TEST(Formats, RetentionOfFormat1KeepsItsMeaning) {
  const auto old = [](std::string_view name) {
    return absl::HexStringToBytes(std::string(kStored.find(name)->second));
  };
  ClusterState state;
  for (const Command& command : history()) {
    const Bytes bytes = old(name_of(command).substr(0, name_of(command).find('.')));
    state.apply({state.horizon().epoch.next()}, {&bytes, 1});
  }
  ClusterState restored;
  restored.restore({state.horizon().epoch}, old("state, format 1"));
  for (const ClusterState* each : {&state, &restored}) {
    const TableInfo& table = *each->layout().table_named("t");
    EXPECT_EQ(table.retention, (RetentionRule{1, 60, 1000}));
    EXPECT_EQ(table.expiries.at(0).last_write(), Epoch{9});
  }
  // Format 1 does not say when a table was made, or last written to. All else is the same.
  LayoutChange replayed = state.layout().as_change();
  replayed.tables.at(0).created = {};
  EXPECT_EQ(encode(restored.layout().as_change()), encode(replayed));
  EXPECT_EQ(encode(restored.horizon()), encode(state.horizon()));
  EXPECT_EQ(encode(restored.chunks()), encode(state.chunks()));
  EXPECT_EQ(encode(restored.loads()), encode(state.loads()));
}

TEST(Formats, AnExpiryNeedsItsCheckedSnapshot) {
  ClusterState state;
  const auto run = [&](const Command& command) {
    const Bytes bytes = as_of_06(command);
    return decode<CommandResult>(state.apply({state.horizon().epoch.next()}, {&bytes, 1}).front());
  };
  std::ranges::for_each(history(), run);
  const RetentionRule rule = *state.layout().table(kTable)->retention;
  const Epoch oldest = state.horizon().retention;
  EXPECT_TRUE(run(ExpireRecords{kTable, rule, 6000, Epoch{9}, Epoch{oldest.value - 1}}).refusal);
  EXPECT_FALSE(run(ExpireRecords{kTable, rule, 6000, Epoch{9}, oldest}).refusal);
}

// LogMember stops the node on this. A refusal would leave it with a state of its own.
TEST(Formats, AnEntryThatCannotBeReadIsNeverSkipped) {
  const Bytes longer = as_of_06(DropTable{kTable}) + "a new field";
  for (const auto& [bytes, name] :
       {std::pair(Bytes("Teleport "), "'Teleport'"), std::pair(longer, "'DropTable'")}) {
    ClusterState state;
    const auto applied = capture([&] { state.apply({Epoch{1}}, {&bytes, 1}); });
    ASSERT_FALSE(applied.ok());
    EXPECT_THAT(applied.error().what(), testing::HasSubstr(name));
  }
}

}  // namespace
}  // namespace chunkwise
