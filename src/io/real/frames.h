// How messages share one connection. Each size of message has a lane, and the lanes take turns a
// frame at a time, so a heartbeat never waits for more than a few frames of a large message. Not
// thread-safe.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <utility>

#include "base/fields.h"
#include "base/ids.h"

namespace chunkwise {

inline constexpr size_t kLanes = 3;

// A frame without payload, but for that of an empty message, is a signal. In the first lane it is a
// receipt, and in the others it withdraws the message that has begun.
struct FrameHeader {
  uint32_t size = 0;          // Of the payload that follows.
  uint32_t message_size = 0;  // It also decides the lane.
  uint64_t checksum = 0;      // Of the payload, both sizes and the cluster's id.
};

class FrameWriter {
 public:
  explicit FrameWriter(ClusterId cluster) : cluster_(cluster) {}

  // False if the message's lane is full.
  bool add(Bytes message);
  // Drops the large messages that have this beginning, even one that is partly sent.
  void withdraw(std::string_view beginning);
  // Tells the other side that more of its large message has arrived.
  void add_receipt() { owes_receipt_ = true; }
  // Whether a message that may take many frames is waiting.
  bool has_large() const { return lanes_[1].bytes + lanes_[2].bytes > 0; }
  // The next frames to send, about `most` bytes from every lane; empty if there are none.
  Bytes take(size_t most = SIZE_MAX);

 private:
  struct Lane {
    std::deque<Bytes> messages;
    size_t bytes = 0;
    size_t sent_of_first = 0;
  };

  ClusterId cluster_;
  std::array<Lane, kLanes> lanes_;
  Bytes withdrawals_;
  bool owes_receipt_ = false;
};

class FrameReader {
 public:
  explicit FrameReader(ClusterId cluster) : cluster_(cluster) {}

  // Whether a message that takes many frames has begun.
  bool has_large() const { return !partial_[1].empty() || !partial_[2].empty(); }
  // Consumes `input` up to the end of the next message, or all of it. Throws kCorrupt.
  std::optional<Bytes> read(std::string_view& input);
  // Whether one has been read since the last call.
  bool take_receipt() { return std::exchange(has_receipt_, false); }

 private:
  void begin_frame();

  ClusterId cluster_;
  FrameHeader header_;
  size_t header_bytes_read_ = 0;
  size_t payload_bytes_read_ = 0;
  std::array<Bytes, kLanes> partial_;
  bool has_receipt_ = false;
};

}  // namespace chunkwise
