// Rows of numbers, all of one width. Each number is in a *lane* that has only the bits which its
// range needs. So a row is a word or two, and is moved as a whole whatever it holds. Pure.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/fields.h"
#include "base/unset.h"

namespace chunkwise::packed {

// Whole words are read and written, and so up to this many bytes past the end.
inline constexpr size_t kSlack = 8;

// Floats are often whole hundredths, and times whole seconds or milliseconds.
enum class Meaning : uint8_t { kInt, kFloat, kTime };

void append_varint(Bytes& out, uint64_t number);

[[noreturn]] void refuse_rows();
// Throws kInvalidInput unless it is true.
inline void require(bool is_sound) {
  if (!is_sound) [[unlikely]]
    refuse_rows();
}

// Is given its lanes in turn, and then writes the rows. It keeps its memory for the next ones.
class NarrowWriter {
 public:
  // Rows that `keep_order` are written by append(), and may hold their numbers' differences.
  void begin(size_t rows, bool keep_order);
  // For the next lane's numbers, if they are nowhere else.
  uint64_t* room() { return renew(numbers_, rows_); }
  void add(const uint64_t* numbers, Meaning meaning = Meaning::kInt);

  void append(Bytes& out);

  // Moves each row to its hand. `sizes` says how many each gets.
  void deal(std::span<const uint32_t> hands, std::span<const uint32_t> sizes);
  void append_hand(size_t hand, size_t size, Bytes& out) const;

 private:
  uint64_t* plane(size_t index) { return planes_[index].data(); }
  size_t row_bytes() const { return (bits_ + 7) / 8; }

  size_t rows_ = 0;
  bool keeps_order_ = false;
  size_t bits_ = 0;
  Bytes lanes_;                         // Their description.
  std::vector<Unset<uint64_t>> planes_;  // Each has one word of every row.
  Unset<uint64_t> numbers_;
  Unset<uint64_t> cents_;
  Unset<uint64_t> differences_;
  Unset<char> out_;
  std::vector<char*> ends_;  // By hand.
};

struct Lane {
  uint64_t base = 0;
  uint64_t before = 0;  // The number to which the first difference is added.
  uint32_t offset = 0;  // In bits.
  uint8_t bits = 0;
  uint8_t form = 0;
};

struct NarrowRows {
  void read(const Lane& lane, uint64_t* __restrict numbers) const;

  const char* bytes = nullptr;
  uint32_t size = 0;
  uint32_t row_bits = 0;
};

// Reads bytes that may be anything, and are followed by kSlack more. Throws kInvalidInput.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  std::string_view take(size_t bytes) {
    require(bytes <= rest_.size());
    const std::string_view taken(rest_.data(), bytes);
    rest_.remove_prefix(bytes);
    return taken;
  }
  uint64_t read_varint();
  // From one to `most` rows.
  NarrowRows read_rows(std::span<Lane> lanes, uint64_t most);
  bool is_at_end() const { return rest_.empty(); }

 private:
  uint64_t read_signed(size_t bytes);

  std::string_view rest_;
};

}  // namespace chunkwise::packed
