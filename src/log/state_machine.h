// What the commit log replicates. Every member applies the same commands at the same epochs, so an
// implementation must be deterministic. Called on the node's thread only.
#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/stamp.h"

namespace chunkwise {

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Called once for each epoch, in order; the log's own entries have no commands. Returns one
  // reply for each command. A command that is refused gets a reply saying so. It throws only
  // for one that this build cannot read, which stops the node.
  virtual std::vector<Bytes> apply(Stamp stamp, std::span<const Bytes> commands) = 0;

  // Throws if this build cannot read the command. A leader then keeps it out of the log.
  // Otherwise this may take out of it what can no longer have any effect.
  virtual void vet(Bytes& /*command*/) const {}

  // Changes nothing. An Error that it throws reaches the caller of LogClient::query.
  virtual Bytes query(std::string_view question) const = 0;

  virtual Bytes save() const = 0;
  // What `save` would give now, from a function that is called once, later and on another thread.
  virtual std::function<Bytes()> freeze() const {
    return [saved = save()]() mutable { return std::move(saved); };
  }
  // Replaces the whole state with one saved at `stamp`, here or on another member.
  virtual void restore(Stamp stamp, std::string_view saved) = 0;
};

}  // namespace chunkwise
