#include "program/own_functions.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/error.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr size_t kWords = 624;
constexpr uint64_t kBlocksPerCheckpoint = 1024;

// A Mersenne Twister that goes to any position. std::mt19937 takes four times as long to skip.
class Twister {
 public:
  using Block = std::array<uint32_t, kWords>;

  explicit Twister(std::string_view state) : state_(state) {
    CW_CHECK(state.size() == sizeof block_ + sizeof first_);
    std::memcpy(block_.data(), state.data(), sizeof block_);
    std::memcpy(&first_, state.data() + sizeof block_, sizeof first_);
    checkpoints_.push_back(block_);
  }

  std::string_view state() const { return state_; }

  uint32_t word(uint64_t n) {
    go_to((first_ + n) / kWords);
    uint32_t word = block_[(first_ + n) % kWords];
    word ^= word >> 11;
    word ^= word << 7 & 0x9d2c5680;
    word ^= word << 15 & 0xefc60000;
    return word ^ word >> 18;
  }

  // CPython makes a block only when it needs a word of it.
  std::string after(uint64_t words) {
    if (words == 0) return state_;
    go_to((first_ + words - 1) / kWords);
    const auto next = static_cast<uint32_t>((first_ + words - 1) % kWords + 1);
    return std::string(reinterpret_cast<const char*>(block_.data()), sizeof block_)
        .append(reinterpret_cast<const char*>(&next), sizeof next);
  }

 private:
  void go_to(uint64_t number) {
    if (number == number_) return;
    const uint64_t nearest =
        std::min<uint64_t>(number / kBlocksPerCheckpoint, checkpoints_.size() - 1);
    if (number < number_ || nearest * kBlocksPerCheckpoint > number_) {
      block_ = checkpoints_[nearest];
      number_ = nearest * kBlocksPerCheckpoint;
    }
    while (number_ < number) {
      twist();
      if (++number_ == checkpoints_.size() * kBlocksPerCheckpoint) checkpoints_.push_back(block_);
    }
  }

  void twist() {
    constexpr size_t kFar = 397;
    const auto step = [&](size_t i, size_t next, size_t far) {
      const uint32_t mixed = (block_[i] & 0x80000000) | (block_[next] & 0x7fffffff);
      block_[i] = block_[far] ^ mixed >> 1 ^ (-(mixed & 1) & 0x9908b0df);
    };
    for (size_t i = 0; i < kWords - kFar; ++i)
      step(i, i + 1, i + kFar);
    for (size_t i = kWords - kFar; i < kWords - 1; ++i)
      step(i, i + 1, i + kFar - kWords);
    step(kWords - 1, 0, kFar - 1);
  }

  std::string state_;
  uint32_t first_ = 0;
  Block block_{};
  uint64_t number_ = 0;
  std::vector<Block> checkpoints_;
};

}  // namespace

Instruction operation_in_context(const Name& name, size_t arguments) {
  const bool is_word = name.text().find_first_of("+-*/%") == std::string::npos;
  const Op op = among(name, {Operation::kRound, Operation::kAbs}) ? Op::kCallLibrary
                : is_word                                         ? Op::kCallMethod
                : arguments == 1                                  ? Op::kUnary
                                                                  : Op::kBinary;
  return {.op = op, .name = name};
}

int64_t library_tuple_number(std::string_view maker) {
  const auto* const found = std::ranges::find(kLibraryTuples, maker, &LibraryTuple::maker);
  return found == kLibraryTuples.end() ? 0 : 1 + (found - kLibraryTuples.begin());
}

uint32_t random_word(std::string_view state, uint64_t hash, uint64_t n) {
  constexpr size_t kMostKept = 8;
  struct Kept {
    const char* address;
    uint64_t hash;
    Twister twister;
  };
  thread_local std::vector<Kept> kept;
  for (Kept& each : kept) {
    if (each.hash != hash || (each.address != state.data() && each.twister.state() != state))
      continue;
    each.address = state.data();
    return each.twister.word(n);
  }
  if (kept.size() == kMostKept) kept.erase(kept.begin());
  return kept.emplace_back(state.data(), hash, Twister(state)).twister.word(n);
}

std::string advanced_generator(std::string_view state, uint64_t words) {
  return Twister(state).after(words);
}

}  // namespace chunkwise
