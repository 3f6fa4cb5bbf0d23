// What the verifier and the printer know of each op.
#pragma once

#include <cstdint>
#include <string_view>

#include "program/ir.h"

namespace chunkwise {

// What an instruction's `index` names.
enum class IndexUse : uint8_t {
  kNone,
  kColumn,
  kVariable,
  kCount,
  kClass,
  kFunction,
  kSink,
  kBox,
  kNewLabel,
  kLabel,
};

struct OpTraits {
  std::string_view name;
  uint32_t min_arguments = 0;
  uint32_t max_arguments = 0;
  IndexUse index = IndexUse::kNone;
  uint32_t blocks = 0;
  std::string_view names;  // If not empty, the `name`s allowed, each between commas.
};

const OpTraits& traits_of(Op op);

}  // namespace chunkwise
