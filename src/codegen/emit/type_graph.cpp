#include "codegen/emit/type_graph.h"

#include <algorithm>

#include "codegen/emit/unsupported.h"
#include "machine/abi.h"
#include "machine/built_forms.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMaxNodes = 4000;

// Methods that change what operators and builtins do to an instance.
bool is_special(const std::string& method) {
  static const std::set<std::string> kHarmless = {"__init__", "__post_init__", "__repr__",
                                                  "__str__",  "__format__",    "__call__"};
  return method.starts_with("__") && method.ends_with("__") && !kHarmless.contains(method);
}

// CPython runs a method that makes text, and does not see the machine's variables.
bool may_read_state(const Program& program, FunctionIndex method) {
  bool reads = false;
  for_each_instruction(program.functions[method].body, [&](const Instruction& step) {
    reads |= step.op == Op::kCallFunction || step.op == Op::kMakeFunction ||
             (step.op == Op::kLoad && program.variables[step.index].role != Role::kConstant);
  });
  return reads;
}

}  // namespace

NodeId TypeGraph::find(NodeId id) {
  while (nodes_[id].parent != kNoNode)
    id = nodes_[id].parent;
  return id;
}

NodeId TypeGraph::node_at(Site site) {
  const auto [place, added] = sites_.try_emplace(site, nodes_.size());
  if (added) nodes_.emplace_back();
  if (nodes_.size() > kMaxNodes) throw Unsupported("the loop has too many containers");
  return place->second;
}

void TypeGraph::note_number(NodeId id, Tag tag, int64_t number) {
  Node& node = nodes_[find(id)];
  const size_t known = tag == Tag::kFunction ? program_.functions.size() : program_.classes.size();
  if (!(Tag::kFunction | Tag::kObject | kFixedFields).has(tag)) return;
  if (static_cast<size_t>(number) >= known) throw Unsupported("a variable's type is not valid");
  if (!(tag == Tag::kFunction ? node.functions : node.classes).insert(number).second) return;
  changed = true;
  if (tag == Tag::kFunction) return;
  const Class& type = program_.classes[number];
  for (const auto& [method, function] : type.methods) {
    const bool makes_text = method == "__repr__" || method == "__str__" || method == "__format__";
    if (is_special(method) || (makes_text && may_read_state(program_, function)))
      throw Unsupported("class " + type.name + " defines " + method);
  }
}

void TypeGraph::note_library(NodeId id, const std::string& name) {
  changed |= nodes_[find(id)].libraries.insert(name).second;
}

void TypeGraph::unify(NodeId left, NodeId right) {
  left = find(left);
  right = find(right);
  if (left == right) return;
  if (right < left) std::swap(left, right);
  changed = true;
  Node merged = std::exchange(nodes_[right], {.parent = left});
  nodes_[left].classes.merge(merged.classes);
  nodes_[left].functions.merge(merged.functions);
  nodes_[left].libraries.merge(merged.libraries);
  for (const auto& [part, type] : merged.parts)
    store(left, part, type);
}

StaticType TypeGraph::join(StaticType left, StaticType right) {
  if (left.node != kNoNode && right.node != kNoNode) unify(left.node, right.node);
  return {left.tags | right.tags, left.node != kNoNode ? left.node : right.node};
}

void TypeGraph::store(NodeId id, const std::string& part, StaticType type) {
  if (id == kNoNode) return;
  if (is_unknown(id)) return escape(type);
  StaticType& held = nodes_[find(id)].parts[part];
  const StaticType before = held;
  held = {before.tags | type.tags, before.node != kNoNode ? before.node : type.node};
  changed |= held.tags != before.tags || held.node != before.node;
  join(before, type);
}

StaticType TypeGraph::load(NodeId id, const std::string& part) {
  if (is_unknown(id)) return kUnknown;
  std::vector<StaticType> found;
  for (const auto& [name, type] : node(id).parts) {
    const bool matches = name.starts_with('#') || part.starts_with('#')
                             ? name == part
                             : name == part || name == kLoose || part == kLoose;
    if (matches) found.push_back(type);
  }
  StaticType all;
  for (const StaticType& type : found)
    all = join(all, type);
  return all;
}

StaticType TypeGraph::items(StaticType iterable) {
  StaticType all;
  if (iterable.tags.has(Tag::kStr)) all.tags = Tag::kStr;
  if (iterable.tags.has(Tag::kRange | Tag::kBytes)) all.tags = all.tags | Tag::kInt;
  if (iterable.tags.has(kDicts)) all = join(all, load(iterable.node, kKeys));
  if (iterable.tags.has(kIndexables | kSets | Tag::kView | Tag::kIterator)) {
    all = join(all, load(iterable.node, kLoose));
  }
  return all;
}

StaticType TypeGraph::container(Tags tags, Site site, StaticType items) {
  store(node_at(site), kLoose, items);
  return {tags, node_at(site)};
}

StaticType TypeGraph::tuple(Site site, const std::vector<StaticType>& positions) {
  for (size_t i = 0; i < positions.size(); ++i)
    store(node_at(site), part_at(i), positions[i]);
  return {Tag::kTuple, node_at(site)};
}

StaticType TypeGraph::boxed(const Layout& layout, Site site) {
  if (!layout.spread || kAtoms.has(layout.spread->tag)) return layout.type;
  std::vector<StaticType> positions;
  for (size_t i = 0; i < layout.items.size(); ++i) {
    positions.push_back(boxed(layout.items[i], subsite(site, i)));
  }
  const NodeId id = tuple(site, positions).node;
  note_number(id, layout.spread->tag, layout.spread->number);
  return join({layout.type.tags, id}, layout.type);
}

bool TypeGraph::merge(Layout& into, const Layout& from, Site site) {
  const Layout* spread = into.spread ? &into : &from;
  const Layout* other = into.spread ? &from : &into;
  const bool alike = into.spread == from.spread && into.items.size() == from.items.size();
  const bool apart = !other->spread && spread->spread && !other->type.tags.has(spread->spread->tag);
  const StaticType before = into.type;
  bool reshaped = false;
  if (alike || apart) {
    into.type = join(into.type, from.type);
    if (alike) {
      for (size_t i = 0; i < into.items.size(); ++i) {
        reshaped |= merge(into.items[i], from.items[i], subsite(site, i));
      }
    } else if (!into.spread) {
      into = {into.type, from.spread, from.items};
      reshaped = true;
    }
  } else {
    reshaped = into.spread.has_value();
    into = {join(boxed(into, site), boxed(from, site))};
  }
  return reshaped || into.type.tags != before.tags ||
         (before.node == kNoNode && into.type.node != kNoNode);
}

Tag TypeGraph::tag_of(const Shape& shape) const {
  if (shape.kind == Kind::kObject && static_cast<size_t>(shape.number) < program_.classes.size()) {
    return tag_of_instances(program_.classes[shape.number]);
  }
  if (shape.kind == Kind::kBuilt && shape.names == std::vector<std::string>{"builtins.range"}) {
    return Tag::kRange;
  }
  return static_cast<Tag>(shape.kind);
}

void TypeGraph::import_parts(const Shape& shape, NodeId id, Site site) {
  const Tag tag = tag_of(shape);
  note_number(id, tag, shape.number);
  if (tag == Tag::kLibrary && !shape.names.empty()) note_library(id, shape.names[0]);
  for (size_t i = 0; i < shape.parts.size(); ++i) {
    std::string part = kLoose;
    if (kDicts.has(tag) && i != 1) part = i == 0 ? kKeys : kFactory;
    if (tag == Tag::kObject && i < shape.names.size()) part = part_named(shape.names[i]);
    if ((kTuples | kFixedFields | Tag::kFunction).has(tag) && shape.number != kAnyLength)
      part = part_at(i);
    store(id, part, import(shape.parts[i], subsite(site, i)));
  }
  for (size_t i = 0; tag == Tag::kRecord && i < program_.record_columns.size(); ++i) {
    const Column& column = program_.record_schema().columns[program_.record_columns[i]];
    const Tags tags = codegen::tag_of(column.type);
    store(id, part_at(i), {column.nullable ? tags | Tag::kNone : tags});
  }
}

StaticType TypeGraph::import(const Type& type, Site site) {
  StaticType all;
  for (const Shape& shape : type.shapes) {
    const Tag tag = tag_of(shape);
    all.tags = all.tags | tag;
    if (!(kCompounds | Tag::kLibrary).has(tag)) continue;
    all.node = node_at(site);
    import_parts(shape, all.node, site);
  }
  return all;
}

Layout TypeGraph::import_layout(const Type& type, Site site) {
  const auto is_compound = [&](const Shape& shape) { return kCompounds.has(tag_of(shape)); };
  Layout layout{import(type, site)};
  for (const BuiltForm form : {BuiltForm::kFloat64, BuiltForm::kInt64, BuiltForm::kBool8}) {
    if (type == Type{{{.kind = Kind::kBuilt, .names = {std::string(numpy_name(form))}}}})
      return {layout.type, Spread{Tag::kBuilt, static_cast<int64_t>(form)}, {{{Tag::kInt}}}};
  }
  if (std::ranges::count_if(type.shapes, is_compound) != 1) return layout;
  const Shape& shape = *std::ranges::find_if(type.shapes, is_compound);
  const Tag tag = tag_of(shape);
  if (tag == Tag::kRecord) {
    layout.spread = Spread{tag};
    for (size_t i = 0; i < program_.record_columns.size(); ++i) {
      layout.items.push_back({load(layout.type.node, part_at(i))});
    }
  } else if ((kTuples | kFixedFields | Tag::kFunction).has(tag) && shape.number != kAnyLength &&
             shape.parts.size() <= kMaxTuplePositions) {
    layout.spread = Spread{tag, tag == Tag::kTuple ? 0 : shape.number};
    for (size_t i = 0; i < shape.parts.size(); ++i) {
      layout.items.push_back(import_layout(shape.parts[i], subsite(site, i)));
    }
  }
  return layout;
}

}  // namespace chunkwise::codegen
