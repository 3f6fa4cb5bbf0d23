// For bytes that another build may read, and that are not a whole message or log command. They
// begin with the protocol that was in force. Plain `encode` has one format for good.
#pragma once

#include "base/codec.h"
#include "base/protocol.h"

namespace chunkwise {

template <class T>
Bytes encode_versioned(const T& value) {
  const uint32_t protocol = protocol_in_force();
  Bytes out;
  Encoder encoder(out);
  encoder.set_format(format_of_protocol(protocol));
  encoder(static_cast<uint8_t>(protocol), value);
  return out;
}

template <class T>
T decode_versioned(std::string_view bytes) {
  const auto protocol = decode<uint8_t>(bytes.substr(0, 1));
  note_protocol_in_force(protocol);
  return decode<T>(bytes.substr(1), format_of_protocol(protocol));
}

}  // namespace chunkwise
