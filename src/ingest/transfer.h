// Tells a chunk that is crossing a slow link from one whose peer has stopped. Asking yet another
// node helps only with the second. For the node's thread only.
#pragma once

#include "io/env.h"

namespace chunkwise {

class Transfer {
 public:
  Transfer(Env& env, Address peer, uint64_t bytes)
      : env_(&env), peer_(std::move(peer)), bytes_(bytes) {}

  const Address& peer() const { return peer_; }
  // For most of its time so far. A small one would have overtaken whatever moves.
  bool is_moving() const { return bytes_ > kMaxOvertakingBytes && 2 * moved() > age(); }
  // The first sign of progress takes a while on a slow link.
  bool may_be_moving() const {
    const auto grace = std::min<Duration>(bytes_ * kGracePerByte, kLongestGrace);
    return is_moving() || (peer_ != env_->address() && age() < grace);
  }

 private:
  static constexpr Duration kGracePerByte = 1us;
  static constexpr Duration kLongestGrace = 1s;

  Duration age() const { return env_->now() - began_; }
  Duration moved() const { return env_->rpc().transfer_time(peer_) - moved_before_; }

  Env* env_;
  Address peer_;
  uint64_t bytes_;
  Time began_ = env_->now();
  Duration moved_before_ = env_->rpc().transfer_time(peer_);
};

}  // namespace chunkwise
