// Python values in registers: making them, testing their tags, and moving them to and from cells.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "codegen/emit/code.h"
#include "codegen/emit/type_graph.h"

namespace chunkwise::codegen {

struct Operand;
using Ref = const Operand*;
using Refs = std::vector<Ref>;

struct Operand {
  StaticType type;
  Wire tag = nullptr;      // A constant if there is only one.
  Wire payload = nullptr;  // A double or an i1 if all tags with a word allow it; else the word.

  std::optional<Spread> spread;
  Refs items;
  Ref whole = nullptr;  // The same aggregate in memory, if that is at hand.

  Value constant;                // Unbound unless it is a literal.
  bool invariant = false;        // Known in the prologue, and nothing in it ever changes.
  Wire unchecked_tag = nullptr;  // An invariant's tag in the prologue, where it may be kFailed.
  Ref origin = nullptr;          // The operand that this is a narrower view of.

  // A bool that is true exactly when `tested` is one of `tested_for`.
  Wire tested = nullptr;
  Tags tested_for;

  Tags tags() const { return type.tags; }
  bool is(Tags allowed) const { return type.tags.within(allowed); }
  bool is_spread(Tags allowed) const { return spread && type.tags == spread->tag && is(allowed); }
  Ref root() const { return origin != nullptr ? origin : this; }
};

Layout layout_of(Ref value);

class Operands : public Code {
 public:
  Operands(llvm::Module& module, const char* name, const Program& program, TypeGraph& types,
           Manifest& manifest)
      : Code(module, name), program(program), types(types), manifest(manifest) {}

  const Program& program;
  TypeGraph& types;
  Manifest& manifest;
  Site site = 0;  // Of the instruction being emitted.

  Ref keep(Operand operand) { return &operands_.emplace_back(std::move(operand)); }
  // `payload` may be of any of the three forms.
  Ref make(StaticType type, Wire tag, Wire payload);
  Ref make(StaticType type, Wire payload) { return make(type, word(type.tags.first()), payload); }
  Ref integer(Wire value) { return make({Tag::kInt}, value); }
  Ref real(Wire value) { return make({Tag::kFloat}, value); }
  Ref boolean(Wire value) { return make({Tag::kBool}, value); }
  Ref none() { return literal(Value::none()); }
  Ref unbound() { return literal(Value()); }
  Ref literal(const Value& value);
  Ref aggregate(Spread spread, Refs items);
  Ref as_invariant(Ref value);

  Wire has_tag(Ref value, Tags wanted) { return has_tag(value->tag, value->tags(), wanted); }
  Wire has_tag(Wire tag, Tags possible, Tags wanted);
  // The caller has made sure that its tag is among `tags`.
  Ref narrow(Ref value, Tags tags);
  // Gives up unless it is.
  Ref expect(Ref value, Tags tags);

  // A library object that is spread is boxed, since it passes for an atom.
  Wire as_word(Ref value);
  // float(value), for a number.
  Wire as_double(Ref value);
  // The same if it is a float but for some small literals, as `x or 0` is. Otherwise null.
  Wire as_exact_double(Ref value);
  Wire size_of(Ref value);
  // The address of a sequence's item.
  Wire item_address(Ref sequence, Wire position);

  Ref boxed(Ref value);
  Ref new_sequence(StaticType type, int64_t number, const Refs& items, int64_t least_room = 0);
  // These give up on a tag outside `type`.
  Ref from_cell(Wire tag, Wire word, StaticType type);
  Ref load_cell(Wire address, StaticType type);
  Ref load_cell(Wire address, const Layout& layout);
  // `value` must not be a spread container.
  void store_cell(Ref value, Wire address);
  // The values as an array of cells, valid until the next spill.
  Wire spill(const Refs& values);

  // The wires that hold `value` in a layout that covers it, and the way back.
  void flatten(Ref value, const Layout& layout, std::vector<Wire>& wires);
  Ref rebuild(const Layout& layout, std::span<const Wire>& wires);

  // Without a branch.
  Ref select(Wire condition, Ref then, Ref otherwise);

 private:
  llvm::Type* payload_type(Tags tags);
  Wire convert(Wire payload, llvm::Type* type);
  Ref pooled(const Value& value);

  std::deque<Operand> operands_;
  std::map<Bytes, Wire> pooled_;  // The words of the manifest's constants, by their encoding.
};

}  // namespace chunkwise::codegen
