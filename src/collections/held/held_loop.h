// The held collections around one lowered loop: the one that it goes through, those that it looks
// into or changes, and those that its pass leaves in the cluster. For the driver's thread only.
#pragma once

#include "collections/held/held_remote.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

// A source that is a copy of the driver's items. CPython can always run the loop on those instead.
struct DriversItems {
  py::handle container;
  // The container has been emptied, and the loop may append to it. Those items go here instead.
  bool is_queue = false;
  py::object appends = py::list();
  HeldRemote::Ptr held_appends;
};

// A pass over DriversItems would need what their loop does not. Nothing has been changed.
struct LeftToDriver {
  std::string reason;
};

// What a loop over a held collection reads.
struct HeldSource {
  EntrySource for_lowering() const;

  py::object owner;
  EntryPart part = EntryPart::kKeys;
  HeldRemote::Ptr remote;
  HeldRows rows;          // Those that remain.
  bool is_whole = false;  // No entry has been given yet.
  bool write_back = false;
  DriversItems* own = nullptr;
};

class HeldLoop {
 public:
  // `source` is null for a loop over the table. All must outlive this.
  HeldLoop(const StreamContext& context, const Nest& nest, LiveLoop& loop, HeldSource* source);

  // True if it has filled a collection or changed the source, so the nest must be lowered again.
  bool prepare();
  // After that: why no pass can read the source; else empty.
  const std::string& obstacle() const { return obstacle_; }

  // Each is false if there was nothing to fill. `why` is as for StandIn::fill.
  bool fill_variables(const std::string& why);
  bool fill(std::span<const VariableIndex> variables, const std::string& why);

  // For each attempt at the pass.
  Holding holding() const;
  // Puts stand-ins in the variables that the pass has left held.
  void commit(const PassResult& result);

 private:
  // A held collection whose elements the loop sees.
  struct Origin {
    py::object stand_in;
    HeldRemote::Ptr remote;
    std::optional<VariableIndex> variable;  // None for the source.
    bool changed = false;                   // One of its elements may be.
    std::vector<VariableIndex> receivers;   // The variables that may get one.
  };

  uint64_t source_weight() const;
  bool is_optional() const { return source_ != nullptr && source_->own != nullptr; }
  void guard_container();
  bool expect_no_insertions();
  void trace_elements();
  bool settle(const Origin& origin);
  bool is_wanted_afterwards() const;
  StandIn& install(VariableIndex variable, const HeldCollection::Ptr& held, bool was_held,
                   const Kinship& kin);
  void commit_elements(Origin& origin, const PassResult& result,
                       std::map<VariableIndex, Kinship>& kin);
  void lend_new_objects(Kinship& kin, VariableIndex receiver, Kinship::Outlet outlet);
  void commit_groups(const PassResult& result, std::map<VariableIndex, Kinship>& kin);
  void write_back(const PassResult& result, const Kinship& kin);

  const StreamContext& context_;
  const Nest& nest_;
  LiveLoop& loop_;
  HeldSource* source_;
  std::vector<Origin> origins_;
  std::string obstacle_;
  std::optional<VariableIndex> queue_;
  std::map<const void*, py::object> old_objects_;  // The receivers' mutable ones, at loop entry.
};

}  // namespace chunkwise
