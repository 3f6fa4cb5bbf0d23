// Up to 128 numbers in as few bits each as they need: their distances from the least, or from one
// to the next. Pure.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace chunkwise::packed {

inline constexpr size_t kBlockNumbers = 128;
using NumberBlock = std::array<uint64_t, kBlockNumbers>;

// Whole words are read and written, and so up to this many bytes past the end.
inline constexpr size_t kSlack = 8;
inline constexpr size_t kMostVarintBytes = 10;
inline constexpr size_t kMostBlockBytes = 2 + 2 * kMostVarintBytes + sizeof(NumberBlock) + kSlack;

// Floats are often whole hundredths, and times whole seconds or milliseconds.
enum class Meaning : uint8_t { kInt, kFloat, kTime };

// These two return the end of what they wrote. `numbers` are used up, and `count` is not 0.
char* write_block(char* out, NumberBlock& numbers, size_t count, Meaning meaning);
char* write_varint(char* out, uint64_t number);

// Throws kInvalidInput unless it is true.
void require(bool is_sound);

// Reads bytes that may be anything, and are followed by kSlack more. Throws kInvalidInput.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  std::string_view take(size_t bytes);
  uint64_t read_varint();
  void read_block(uint64_t* numbers, size_t count);
  bool is_at_end() const { return rest_.empty(); }

 private:
  std::string_view rest_;
};

}  // namespace chunkwise::packed
