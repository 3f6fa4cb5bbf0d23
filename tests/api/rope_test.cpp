#include "server/api/rope.h"

#include <gtest/gtest.h>

namespace chunkwise {
namespace {

TEST(Rope, ReadsAcrossBlocks) {
  Rope rope("abc");
  rope.append("");
  rope.append(Rope("defg"));
  const std::string flat = "abcdefg";
  for (size_t offset = 0; offset <= flat.size(); ++offset) {
    for (size_t most = 0; most < 9; ++most) {
      EXPECT_EQ(rope.read(offset, most), flat.substr(offset, most));
    }
  }
  const Rope copy = rope;
  EXPECT_EQ(rope.take_front(2), "ab");
  EXPECT_EQ(rope.take_front(3), "cde");
  EXPECT_EQ(rope.take_front(9), "fg");
  EXPECT_TRUE(rope.empty());
  EXPECT_EQ(copy.read(0, copy.size()), flat);
}

}  // namespace
}  // namespace chunkwise
