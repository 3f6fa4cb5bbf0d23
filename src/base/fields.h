// Lists the members that base/codec.h writes for a struct, in order.
#pragma once

#include <string>

#define CW_FIELDS(...)               \
  template <class Archive>           \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }

namespace chunkwise {

using Bytes = std::string;

}  // namespace chunkwise
