// The file, the mark, and what a member makes of them when it starts.
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "log/quorum.h"
#include "log/recovery.h"

namespace chunkwise::raft {
namespace {

const HardState kState{{7}, "n0", {42}, Standing::kSound, {3}, "n1"};
const Identity kIdentity{{7}, "n0", {43}};

// A snapshot frame, then one frame for each of the epochs 1 to 4.
std::vector<Bytes> frames() {
  std::vector<Bytes> written{encode_write({{1, 1}, kState, Snapshot{}})};
  Stamp last;
  for (uint64_t count = 2; count <= 5; ++count) {
    Entry entry{.term = {3}, .commands = {"a command"}};
    chain(entry, last, 9);
    last = entry.stamp;
    written.push_back(encode_write({{1, count}, kState, std::nullopt, {entry}}));
  }
  return written;
}

Bytes file_of(size_t count) {
  Bytes bytes;
  for (size_t i = 0; i < count; ++i) {
    bytes += frames()[i];
  }
  return bytes;
}

TEST(Format, ATornLastFrameIsDroppedAndIsNotDamage) {
  const Bytes whole = file_of(5);
  EXPECT_EQ(read_file(whole).log.last(), Epoch{4});
  for (size_t size = file_of(4).size(); size < whole.size(); ++size) {
    for (const Bytes& torn :
         {whole.substr(0, size), whole.substr(0, size) + Bytes(whole.size() - size, '\0')}) {
      const FileContents contents = read_file(torn);
      EXPECT_EQ(contents.log.last(), Epoch{3});
      EXPECT_FALSE(contents.damaged);
    }
  }
}

TEST(Format, EveryFlippedBitIsNoticed) {
  const Bytes whole = file_of(5);
  const size_t last_frame = file_of(4).size();
  for (size_t bit = 0; bit < whole.size() * 8; ++bit) {
    Bytes bytes = whole;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
    const FileContents contents = read_file(bytes);
    EXPECT_LT(contents.log.last(), Epoch{4});
    EXPECT_EQ(contents.damaged, bit / 8 < last_frame);
  }
}

TEST(Format, AMissingFrameOrAnEmptyFileIsDamage) {
  EXPECT_TRUE(read_file(file_of(2) + frames()[3]).damaged);
  EXPECT_TRUE(read_file(frames()[1]).damaged);
  EXPECT_TRUE(read_file("").damaged);
}

Bytes with_version(Bytes frame, char version) {
  frame[4] = version;
  return frame.replace(24, 8, encode(checksum(frame.substr(0, 24))));
}

TEST(Format, ALaterVersionIsRefusedByName) {
  const Bytes bytes = with_version(file_of(1), 3);
  EXPECT_THAT([&] { read_file(bytes); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("format version 3")));
}

// If this changes, kFormatVersion must.
TEST(Format, IsStable) {
  Bytes of_version_1;
  for (const Bytes& frame : frames()) {
    EXPECT_EQ(frame, with_version(frame, 2));
    of_version_1 += with_version(frame, 1);
  }
  EXPECT_EQ(checksum(of_version_1), 10730069237819883259U);
  EXPECT_EQ(read_file(of_version_1).log.last(), Epoch{4});
  EXPECT_EQ(encode(Role::kLearner) + encode(Role::kVoter), encode(false) + encode(true));
}

TEST(Start, IsOrdinaryOnlyIfTheDiskIsAtLeastAsNewAsTheMark) {
  const Mark mark{{1, 4}, kState, {{3}, {3}}, 1};
  for (const size_t count : {4, 5}) {
    const Start start = recover(kIdentity, read_file(file_of(count)), mark);
    EXPECT_EQ(start.state.standing, Standing::kSound);
    EXPECT_EQ(start.state.incarnation, kState.incarnation);
  }
  for (auto file : {std::optional(read_file(file_of(3))), std::optional<FileContents>()}) {
    const HardState state = recover(kIdentity, std::move(file), mark).state;
    EXPECT_EQ(state.standing, Standing::kDoubtful);
    EXPECT_EQ(state.incarnation, kIdentity.fresh);
    EXPECT_EQ(std::tie(state.term, state.vote, state.floor),
              std::tie(kState.term, kState.vote, mark.last));
  }
}

TEST(Start, WithoutAMarkIsDoubtfulOrBlank) {
  EXPECT_EQ(recover(kIdentity, read_file(file_of(5)), {}).state.standing, Standing::kDoubtful);
  EXPECT_EQ(recover(kIdentity, read_file("junk"), {}).state.standing, Standing::kBlank);
  EXPECT_FALSE(recover(kIdentity, {}, {}).has_history);
  EXPECT_THROW(recover({{8}, "n0", {43}}, read_file(file_of(5)), {}), Error);
}

TEST(Quorum, IsASoundMajorityOrAllWithOneMoreDisk) {
  using enum Standing;
  auto reached = [](std::vector<Reached<int>> voters) {
    for (size_t i = 0; i < voters.size(); ++i) {
      voters[i].voter = std::string_view("abcde").substr(i, 1);
    }
    return quorum_value(std::move(voters)).value_or(0);
  };
  EXPECT_EQ(reached({{3, kSound}, {2, kSound}, {1, kSound}}), 2);
  EXPECT_EQ(reached({{3, kSound}, {2, kDoubtful}, {1, kSound}}), 1);
  EXPECT_EQ(reached({{3, kSound}, {2, kDoubtful}, {1, kDoubtful}}), 1);
  EXPECT_EQ(reached({{3, kSound}, {2, kDoubtful}, {1, kBlank}}), 0);
  EXPECT_EQ(reached({{3, kSound}, {2, kTrusted}, {1, kBlank}}), 2);
  EXPECT_EQ(reached({{5, kSound}, {4, kSound}, {3, kDoubtful}, {2, kDoubtful}, {1, kSound}}), 1);
}

TEST(Quorum, AsksNoLessOfVotersThatShareAHost) {
  using enum Standing;
  const auto elects = [](const std::vector<Address>& voters, std::vector<Standing> standings) {
    Tally tally(voters, Hosts());
    for (size_t i = 0; i < voters.size(); ++i) {
      tally.add(standings[i]);
    }
    return tally.has_quorum();
  };
  const std::vector<Address> spread{"a:1", "b:1", "a:2", "b:2", "c:1"};
  EXPECT_TRUE(elects(spread, {kBlank, kDoubtful, kDoubtful, kDoubtful, kDoubtful}));
  EXPECT_FALSE(elects(spread, {kBlank, kDoubtful, kBlank, kDoubtful, kDoubtful}));
  EXPECT_FALSE(elects(spread, {kBlank, kBlank, kDoubtful, kDoubtful, kDoubtful}));
  EXPECT_FALSE(elects(spread, {kBlank, kDoubtful, kBlank, kDoubtful, kBlank}));
  for (const Address third : {"a:3", "b:1"}) {
    EXPECT_FALSE(elects({"a:1", "a:2", third}, {kDoubtful, kDoubtful, kDoubtful}));
    EXPECT_TRUE(elects({"a:1", "a:2", third}, {kWitnessed, kWitnessed, kWitnessed}));
  }
}

}  // namespace
}  // namespace chunkwise::raft
