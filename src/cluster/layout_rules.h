// What each command about nodes, tables and ranges does to a layout, and when it is refused. Every
// function returns the change to apply, which may be empty, or throws the refusal.
#pragma once

#include "cluster/state/commands.h"

namespace chunkwise {

inline constexpr size_t kMaxExpiries = 256;  // Of a table, apart from one for each tag.

inline constexpr size_t kMaxTables = 10'000;
inline constexpr size_t kMaxTags = 128;
inline constexpr size_t kMaxTagsOfUser = 32;

// The last ids given out. None is ever used again.
struct IdCounters {
  NodeId node;
  RangeId range;

  CW_FIELDS(node, range)
};

struct LayoutRules {
  const Layout& layout;
  IdCounters& ids;
  Epoch epoch;
  Epoch trim;
  Epoch retention;
  bool shares_by_user = true;  // See ClusterState.

  LayoutChange operator()(const JoinNode& join) const;
  LayoutChange operator()(const FinishUpgrade& finish) const;
  LayoutChange operator()(const DrainNode& drain) const;
  LayoutChange operator()(const SetMaintenance& set) const;
  LayoutChange operator()(const DedicateNodes& dedicate) const;
  LayoutChange operator()(const RemoveNode& remove) const;
  LayoutChange operator()(const CreateTable& create) const;
  LayoutChange operator()(const PublishDraft& publish) const;
  LayoutChange operator()(const DiscardDraft& discard) const;
  LayoutChange operator()(const PresplitTable& presplit) const;
  LayoutChange operator()(const DropTable& drop) const;
  LayoutChange operator()(const AddColumn& add) const;
  LayoutChange operator()(const SetRetention& set) const;
  LayoutChange operator()(const ExpireRecords& expire) const;
  LayoutChange operator()(const NoteTime& note) const;
  LayoutChange operator()(const AddTag& add) const;
  LayoutChange operator()(const RemoveTag& remove) const;
  LayoutChange operator()(const AgeTag& age) const;
  LayoutChange operator()(const PurgeTable& purge, Epoch changed) const;
  LayoutChange operator()(const SplitRange& split) const;
  LayoutChange operator()(const MergeRanges& merge) const;
  LayoutChange operator()(const MoveRange& move) const;
  LayoutChange operator()(const GiveUpRanges& give_up) const;
};

// Throws kStale unless the layout has the node in this incarnation.
const NodeInfo& require_incarnation(const Layout& layout, NodeId node, Incarnation incarnation);
bool still_vouch(const Layout& layout, const Witnesses& witnesses);

}  // namespace chunkwise
