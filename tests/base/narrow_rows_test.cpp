#include "base/narrow_rows.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

#include "base/narrow_dealer.h"

namespace chunkwise::packed {
namespace {

using Numbers = std::vector<uint64_t>;

// By lane.
std::vector<Numbers> read_all(Bytes bytes, size_t count) {
  bytes.append(kSlack, '\0');
  std::vector<Numbers> all(count);
  std::vector<Lane> lanes(count);
  for (Reader in(std::string_view(bytes).substr(0, bytes.size() - kSlack)); !in.is_at_end();) {
    const NarrowRows rows = in.read_rows(lanes, kBlockRows);
    for (size_t i = 0; i < count; ++i) {
      Numbers numbers(rows.size);
      rows.read(lanes[i], numbers.data());
      all[i].insert(all[i].end(), numbers.begin(), numbers.end());
      if (lanes[i].unit != Unit::kOnes) continue;
      Numbers plain(rows.size);
      rows.read_plainly(lanes[i], plain.data());
      EXPECT_EQ(plain, numbers);
    }
  }
  return all;
}

TEST(NarrowRows, OfAnyWidthAreReadAlikeWithAndWithoutVectors) {
  std::mt19937_64 random(1);
  NarrowWriter writer;
  for (int trial = 0; trial < 4000; ++trial) {
    std::vector<Numbers> lanes(1 + random() % 9, Numbers(1 + random() % kBlockRows));
    writer.begin(lanes[0].size());
    for (Numbers& lane : lanes) {
      const uint64_t mask = random() % 8 == 0 ? 0 : UINT64_MAX >> random() % 64;
      const bool rises = random() % 2 == 0;
      for (uint64_t base = random(); uint64_t& number : lane) {
        number = base + (random() & mask);
        if (rises) base = number;
      }
      writer.add(lane.data());
    }
    Bytes bytes;
    writer.append(bytes);
    ASSERT_EQ(read_all(bytes, lanes.size()), lanes) << trial;
  }
}

// A number for a row, from a lane that now and then changes its ways.
uint64_t next_number(std::mt19937_64& random, Meaning meaning, uint64_t way, uint64_t row) {
  const uint64_t count = way % 4 == 0   ? way
                         : way % 4 == 1 ? row * (way >> 40)
                         : way % 4 == 2 ? (random() >> way / 4 % 64) - way % 1000
                                        : random() % 1000 - 500;
  const bool is_odd = way % 7 == 0;
  if (meaning == Meaning::kTime) return count * (is_odd ? 1 : way % 3 == 0 ? 1000 : 1'000'000);
  if (meaning == Meaning::kInt) return count;
  const double cents = static_cast<int32_t>(count);
  return std::bit_cast<uint64_t>(count == 0 ? -0.0 : cents / (is_odd ? 3 : 100));
}

TEST(NarrowDealer, KeepsRowsThatOutgrowItsGuesses) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const size_t count = 1 + seed % 8;
    std::vector<std::vector<Numbers>> wanted(1 + seed % 5, std::vector<Numbers>(count));
    NarrowDealer dealer(wanted.size());
    Numbers ways(count, 3);
    for (uint64_t step = 0, first = 0; step < 12; ++step) {
      std::vector<uint32_t> hands(1 + random() % 400);
      std::ranges::generate(hands, [&] { return random() % wanted.size(); });
      std::vector<Numbers> lanes(count);
      for (size_t i = 0; i < count; ++i) {
        if (random() % 6 == 0) ways[i] = random();
        for (const uint32_t hand : hands) {
          const uint64_t row = first + lanes[i].size();
          lanes[i].push_back(next_number(random, Meaning(i % 3), ways[i], row));
          wanted[hand][i].push_back(lanes[i].back());
        }
      }
      const auto give = [&] {
        dealer.begin(hands.size());
        for (size_t i = 0; i < count; ++i) {
          dealer.add(lanes[i].data(), Meaning(i % 3));
        }
        return dealer.fits();
      };
      if (!give()) dealer.plan_lanes();
      ASSERT_TRUE(give()) << seed;
      dealer.deal(hands);
      first += hands.size();
    }
    for (size_t hand = 0; hand < wanted.size(); ++hand) {
      ASSERT_EQ(dealer.end(hand), wanted[hand][0].size());
      ASSERT_EQ(read_all(dealer.bytes_of(hand), count), wanted[hand]) << seed;
    }
  }
}

}  // namespace
}  // namespace chunkwise::packed
