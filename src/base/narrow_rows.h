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

// So few rows are much alike, and enough to pay for the description of their lanes.
inline constexpr size_t kBlockRows = 128;

// Floats are often whole hundredths, and times whole seconds or milliseconds.
enum class Meaning : uint8_t { kInt, kFloat, kTime };

void append_varint(Bytes& out, uint64_t number);

[[noreturn]] void refuse_rows();
// Throws kInvalidInput unless it is true.
inline void require(bool is_sound) {
  if (!is_sound) [[unlikely]]
    refuse_rows();
}

// What a lane's numbers count.
enum class Unit : uint8_t { kOnes, kCents, kThousands, kMillions };

// The largest unit, up to `most`, in which all are whole. Unless that is kOnes, `numbers` then
// points into `counts`.
Unit to_units(const uint64_t*& numbers, size_t count, Meaning meaning, Unit most,
              Unset<uint64_t>& counts);

// Of signed numbers.
struct Range {
  uint64_t span() const { return static_cast<uint64_t>(greatest) - static_cast<uint64_t>(least); }

  int64_t least = INT64_MAX;
  int64_t greatest = INT64_MIN;
};

Range range_of(const uint64_t* numbers, size_t count);

struct Lane {
  // Puts it after a row's first `row_bits`, which then include it.
  void follow(uint32_t& row_bits);

  uint64_t base = 0;
  uint64_t before = 0;  // The number to which the first difference is added.
  uint32_t offset = 0;  // In bits.
  uint8_t bits = 0;
  Unit unit = Unit::kOnes;
  bool has_differences = false;
};

// Rows that are being made. Each *plane* has one word of every row.
class Planes {
 public:
  // Lanes come in turn.
  void place(const Lane& lane, const uint64_t* numbers, size_t count);
  const uint64_t* operator[](size_t word) const { return planes_[word].data(); }

 private:
  std::vector<Unset<uint64_t>> planes_;
};

// Writes rows in their order, so that a lane may hold differences. It is given the lanes in turn.
class NarrowWriter {
 public:
  void begin(size_t rows);
  void add(const uint64_t* numbers, Meaning meaning = Meaning::kInt);
  void add_counts(const uint64_t* numbers, Unit unit);
  void add_constant(uint64_t number, Unit unit);
  void append(Bytes& out);

 private:
  size_t rows_ = 0;
  uint32_t bits_ = 0;
  std::vector<Lane> lanes_;
  Planes planes_;
  Unset<uint64_t> counts_;
  Unset<uint64_t> differences_;
  Unset<char> out_;
};

struct NarrowRows {
  void read(const Lane& lane, uint64_t* numbers) const;
  // Its counts, without the processor's vectors.
  void read_plainly(const Lane& lane, uint64_t* __restrict numbers) const;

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
  // Takes the next byte if it is zero, with which no rows begin.
  bool take_zero() {
    if (rest_.empty() || rest_[0] != 0) return false;
    rest_.remove_prefix(1);
    return true;
  }
  // From one to `most` rows.
  NarrowRows read_rows(std::span<Lane> lanes, uint64_t most);
  bool is_at_end() const { return rest_.empty(); }

 private:
  std::string_view rest_;
};

}  // namespace chunkwise::packed
