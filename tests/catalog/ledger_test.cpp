#include "catalog/ledger.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "catalog/support.h"

namespace chunkwise::catalog {
namespace {

// Its body lists the needed keys that it covers, one byte each.
Tile tile_of(const KeyInterval& interval, const KeySet& needed) {
  Tile tile{.partial = {.interval = interval}};
  for (int number = 0; number <= kKeys; ++number) {
    if (interval.contains(key(number)) && needed.contains(key(number))) {
      tile.partial.body += static_cast<char>(number);
    }
  }
  return tile;
}

RC_GTEST_PROP(Ledger, CountsEveryKeyOnceWhateverArrives, ()) {
  const KeySet needed = any_keys();
  Ledger ledger(needed);
  size_t offered = 0;
  for (int strays = any_number(0, 30); strays > 0; --strays, ++offered) {
    ledger.offer(tile_of(any_interval(), needed));
    RC_ASSERT(ledger.complete() == ledger.gaps().empty());
  }
  for (const KeyInterval& gap : ledger.gaps()) {
    RC_ASSERT(!ledger.complete());
    RC_ASSERT(ledger.offer(tile_of(gap, needed)));
    RC_ASSERT(!ledger.offer(tile_of(gap, needed)));
    offered += 2;
  }
  RC_ASSERT(ledger.complete());
  const uint64_t dropped = ledger.dropped();
  const std::vector<Tile> tiles = std::move(ledger).finish();
  Bytes all;
  for (const Tile& tile : tiles) {
    all += tile.partial.body;
  }
  RC_ASSERT(all == tile_of({}, needed).partial.body);
  RC_ASSERT(dropped + tiles.size() == offered);
}

TEST(Ledger, AWholeResultReplacesTheHalvesThatItEncloses) {
  const KeySet needed(interval(0, 30));
  Ledger ledger(needed);
  EXPECT_TRUE(ledger.offer(tile_of(interval(0, 10), needed)));
  EXPECT_FALSE(ledger.offer(tile_of(interval(5, 30), needed)));
  EXPECT_TRUE(ledger.offer(tile_of(interval(0, 30), needed)));
  EXPECT_TRUE(ledger.complete());
  EXPECT_EQ(ledger.dropped(), 2);
}

TEST(Ledger, GapsLeaveOutWhatIsExpectedAndSpanKeysThatAreNotNeeded) {
  const Ledger ledger(KeySet({interval(1, 2), interval(5, 6), interval(10, 12), interval(20, 21)}));
  EXPECT_EQ(ledger.gaps(std::vector{interval(8, 11)}),
            (std::vector{interval(1, 6), interval(11, 21)}));
}

}  // namespace
}  // namespace chunkwise::catalog
