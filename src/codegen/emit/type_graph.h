// What the compiler knows about values: their possible tags, and what containers hold.
//
// Containers that may meet in one place share a node, and a node's parts cover all that is stored
// in any of them. The graph only grows; the program is emitted again until it stops. Code checks
// every tag that it loads, so a gap here costs a record's speed and never an answer.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "machine/cell.h"
#include "program/program.h"

namespace chunkwise::codegen {

using NodeId = uint32_t;
inline constexpr NodeId kNoNode = 0;
inline constexpr NodeId kUnknownNode = 1;  // Holds anything.

// Names a place in the program, the same in every emission.
using Site = uint64_t;
constexpr Site subsite(Site site, uint64_t part) {
  return (std::rotl(site, 27) ^ (part + 1)) * 0x9e3779b97f4a7c15;
}

struct StaticType {
  Tags tags;
  NodeId node = kNoNode;
};

inline constexpr StaticType kUnknown{kAnyValue, kUnknownNode};

// An immutable aggregate whose items are held in registers is *spread*.
struct Spread {
  Tag tag = Tag::kTuple;
  int64_t number = 0;  // Its class, its function or its BuiltForm.

  bool operator==(const Spread&) const = default;
};

// How a value is held in registers.
struct Layout {
  StaticType type;
  std::optional<Spread> spread;  // Applies when the value has that tag.
  std::vector<Layout> items;
};

// A part of a node is a position, an attribute, a constant key, or one of these.
inline const std::string kLoose;           // Items and values stored anywhere.
inline const std::string kKeys = "#keys";  // A dict's.
inline const std::string kFactory = "#factory";
inline std::string part_named(std::string_view name) {
  return "." + std::string(name);
}
inline std::string part_at(size_t position) {
  return std::to_string(position);
}

class TypeGraph {
 public:
  struct Node {
    NodeId parent = kNoNode;
    std::map<std::string, StaticType> parts;
    std::set<int64_t> classes;
    std::set<int64_t> functions;
    std::set<std::string> libraries;
  };

  explicit TypeGraph(const Program& program) : program_(program), nodes_(2) {}

  bool changed = false;

  NodeId node_at(Site site);
  const Node& node(NodeId id) { return nodes_[find(id)]; }
  bool is_unknown(NodeId id) { return find(id) == kUnknownNode; }
  void note_number(NodeId id, Tag tag, int64_t number);
  void note_library(NodeId id, const std::string& name);

  void store(NodeId id, const std::string& part, StaticType type);
  // With kLoose, whatever is at any position or name.
  StaticType load(NodeId id, const std::string& part);
  // What iterating gives.
  StaticType items(StaticType iterable);
  // A new container of `items`.
  StaticType container(Tags tags, Site site, StaticType items);
  StaticType tuple(Site site, const std::vector<StaticType>& positions);
  // From here on anything may be stored in it.
  void escape(StaticType type) { join(type, kUnknown); }

  StaticType join(StaticType left, StaticType right);
  // Widens `into` to hold `from` too, and says whether that changed how it is held.
  bool merge(Layout& into, const Layout& from, Site site);
  // The type of the value once it is in memory.
  StaticType boxed(const Layout& layout, Site site);

  StaticType import(const Type& type, Site site);
  Layout import_layout(const Type& type, Site site);

 private:
  NodeId find(NodeId id);
  void unify(NodeId left, NodeId right);
  Tag tag_of(const Shape& shape) const;
  void import_parts(const Shape& shape, NodeId id, Site site);

  const Program& program_;
  std::deque<Node> nodes_;
  std::map<Site, NodeId> sites_;
};

}  // namespace chunkwise::codegen
