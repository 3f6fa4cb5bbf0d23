// Length-prefixed messages, with descriptors, over a local stream socket. The same class serves
// both ends: a child blocks, and the node waits through its Env. Not thread-safe.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/fields.h"
#include "io/env.h"
#include "io/image.h"

namespace chunkwise::worker {

inline constexpr size_t kMaxFrameBytes = size_t{1} << 30;
inline constexpr size_t kMaxDescriptorsPerMessage = 128;

// Throws kUnreachable, naming `what` and errno, if `result` is negative; or kOverloaded for want
// of descriptors.
int check_call(long result, std::string_view what);

// Every call throws kUnreachable once the other end has gone.
class Pipe {
 public:
  explicit Pipe(Descriptor socket) : socket_(std::move(socket)) {}

  // The two ends of a new connection.
  static std::pair<Descriptor, Descriptor> connect();

  int descriptor() const { return socket_.get(); }

  // For a child.
  void send_now(std::string_view message);
  Bytes receive_now();
  bool is_quiet() const;  // Nothing has been sent to this end that it has not taken.
  bool has_message() const { return !messages_.empty(); }
  // Descriptors arrive in order, no later than the message that they were sent with.
  Descriptor take_descriptor();

  // For the node, which accepts no descriptors. A send that is cancelled spoils the pipe; a receive
  // does not. A message past the limit throws kLimitExceeded.
  Task<> send(Env& env, Bytes message, std::vector<Descriptor> descriptors = {});
  Task<Bytes> receive(Env& env);

  // A longer message throws kOutOfMemory before it takes any, and nothing more can be received.
  void receive_at_most(uint64_t bytes) { most_received_ = bytes; }

 private:
  class Frame;
  enum class Side : uint8_t { kChild, kNode };

  // These two return false if the node would have to wait.
  bool write_some(Frame& frame, Side side);
  bool read_some(Side side);
  void begin_message();
  Bytes take_message();

  Descriptor socket_;
  uint64_t most_received_ = UINT64_MAX;
  std::deque<Bytes> messages_;
  std::optional<size_t> length_;  // Of the next message.
  Bytes part_;                    // Of that message, or of its length.
  std::deque<Descriptor> descriptors_;
};

}  // namespace chunkwise::worker
