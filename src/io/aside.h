// Encoding and decoding that leave the node's thread when the message is long. Just touching fresh
// memory takes about a millisecond for each MiB, in which the node would answer nobody. For the
// node's thread only.
#pragma once

#include <functional>
#include <memory>

#include "base/codec.h"
#include "io/task.h"

namespace chunkwise {

inline constexpr size_t kLongMessageBytes = 2 << 20;

// As Env::offload, for code that has no Env at hand.
Task<> run_aside(std::function<void()> work);

// `value` must not change until every copy of the pointer has gone.
template <class T>
Task<Bytes> encode_long(std::shared_ptr<const T> value, uint32_t format = kFieldsFormat) {
  const auto bytes = std::make_shared<Bytes>();
  co_await run_aside(
      [value = std::move(value), bytes, format] { *bytes = encode(*value, format); });
  co_return std::move(*bytes);
}

template <class T>
Task<Bytes> encode_aside(T value, uint32_t format = kFieldsFormat) {
  if (auto bytes = encode_if_short(value, kLongMessageBytes, format)) co_return std::move(*bytes);
  co_return co_await encode_long(std::make_shared<const T>(std::move(value)), format);
}

template <class T>
Task<T> decode_aside(Bytes bytes, uint32_t format = kFieldsFormat) {
  if (bytes.size() <= kLongMessageBytes) co_return decode<T>(bytes, format);
  const auto value = std::make_shared<std::optional<T>>();
  co_await run_aside([value, format, owned = std::make_shared<Bytes>(std::move(bytes))] {
    value->emplace(decode<T>(std::exchange(*owned, {}), format));
  });
  co_return std::move(**value);
}

}  // namespace chunkwise
