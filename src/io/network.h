// Messages between nodes. Protocol code uses rpc.h, not this. For the node's thread only.
#pragma once

#include <string>

#include "base/fields.h"
#include "io/clock.h"

namespace chunkwise {

// Where a node listens for other nodes: "host:port", or any name in the simulator.
using Address = std::string;

inline constexpr size_t kMaxMessageBytes = size_t{256} << 20;
inline constexpr size_t kMaxOvertakingBytes = size_t{32} << 10;

// A message arrives whole and unchanged, or not at all; late, twice or out of order is possible.
// Small messages overtake large ones.
class Network {
 public:
  class Receiver {
   public:
    virtual void on_message(const Address& from, Bytes message) = 0;
    // Messages to and from `peer` may have been lost.
    virtual void on_disconnect(const Address& peer, const std::string& reason) = 0;

   protected:
    ~Receiver() = default;
  };

  virtual ~Network() = default;

  virtual const Address& address() const = 0;
  // False if too much is already queued for `to`. Never calls the receiver before it returns.
  virtual bool send(const Address& to, Bytes message) = 0;
  // Sends no more of the large messages to `to` that have this beginning. They may still arrive.
  virtual void withdraw(const Address& /*to*/, std::string_view /*beginning*/) {}
  // For how long, in all, large messages have been moving to or from `peer`.
  virtual Duration transfer_time(const Address& /*peer*/) const { return {}; }
  virtual void set_receiver(Receiver* receiver) = 0;
};

}  // namespace chunkwise
