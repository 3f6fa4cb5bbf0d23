// The C++ functions that compiled code may call. It can name no other symbol. None of them throws.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace chunkwise::codegen {

enum class Effects : uint8_t { kNone, kReads, kWrites };

struct Helper {
  std::string_view name;
  void* address = nullptr;
  // The result, then the parameters: w for a word or an address, d for a double, c for two words.
  std::string signature;
  Effects effects = Effects::kWrites;
};

// Compiled code knows a helper by its name after this prefix, so that LLVM does not recognise, and
// rewrite, those of libm.
inline constexpr std::string_view kHelperPrefix = "cw.";

// What a helper that returns a word gives when it fails. No address, count or Decimal is this.
inline constexpr int64_t kFailedWord = -2;

// Null if there is none. Those of libm are named as in Python: "math.exp".
const Helper* find_helper(std::string_view name);

}  // namespace chunkwise::codegen
