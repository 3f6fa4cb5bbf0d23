#include "codegen/emit/operands.h"

#include <algorithm>

#include "base/codec.h"
#include "machine/heap.h"

namespace chunkwise::codegen {
namespace {

// These bound how many registers a value can take, and end the growth of `t = (t, x)`.
constexpr size_t kMaxSpreadDepth = 3;
constexpr size_t kMaxSpreadValues = 64;

size_t spread_depth(Ref value) {
  size_t deepest = 0;
  for (const Ref item : value->items)
    deepest = std::max(deepest, spread_depth(item));
  return value->spread ? deepest + 1 : 0;
}

size_t spread_values(Ref value) {
  size_t count = 1;
  for (const Ref item : value->items)
    count += spread_values(item);
  return count;
}

}  // namespace

Layout layout_of(Ref value) {
  Layout layout{value->type, value->spread};
  for (const Ref item : value->items)
    layout.items.push_back(layout_of(item));
  return layout;
}

llvm::Type* Operands::payload_type(Tags tags) {
  if (tags - kWordless == Tag::kFloat) return getDoubleTy();
  return tags - kWordless == Tag::kBool ? getInt1Ty() : getInt64Ty();
}

Wire Operands::convert(Wire payload, llvm::Type* type) {
  if (payload->getType() == type) return payload;
  const Wire bits = CreateZExtOrBitCast(payload, getInt64Ty());
  return type->isIntegerTy(1) ? CreateIsNotNull(bits) : CreateBitCast(bits, type);
}

Ref Operands::make(StaticType type, Wire tag, Wire payload) {
  if (!type.tags.has(kCompounds | Tag::kLibrary)) type.node = kNoNode;
  if (type.tags.count() == 1) tag = word(type.tags.first());
  if (type.tags.within(kWordless)) payload = word(0);
  return keep({.type = type, .tag = tag, .payload = convert(payload, payload_type(type.tags))});
}

Ref Operands::pooled(const Value& value) {
  if (value.text() == "builtins.range" && value.kind() == Kind::kBuilt && !is_small_range(value))
    give_up();
  const Bytes encoding = encode(value);
  Wire& address = pooled_[encoding];
  if (address == nullptr) {
    const size_t offset = manifest.constants.size() * sizeof(Cell) + offsetof(Cell, word);
    manifest.constants.push_back(value);
    address =
        hoist([&] { return load_word(load_pointer(frame(), offsetof(Frame, constants)), offset); });
  }
  const Site place = subsite(site, std::hash<Bytes>()(encoding));
  Operand operand = *make(types.import(type_of(value), place), address);
  operand.constant = value;
  operand.invariant = true;
  return keep(std::move(operand));
}

Ref Operands::literal(const Value& value) {
  const auto tag = static_cast<Tag>(value.kind());
  Operand operand;
  if (kImmediates.has(tag)) {
    operand = *make({tag}, word(value.number()));
  } else if (tag == Tag::kTuple && value.items().size() <= kMaxTuplePositions) {
    Refs items;
    for (const Value& item : value.items())
      items.push_back(literal(item));
    operand = *aggregate({}, std::move(items));
    operand.whole = pooled(value);
  } else {
    return pooled(value);
  }
  operand.constant = value;
  operand.invariant = true;
  return keep(std::move(operand));
}

Ref Operands::aggregate(Spread spread, Refs items) {
  size_t values = 0;
  for (Ref& item : items) {
    values += spread_values(item);
    if (spread_depth(item) >= kMaxSpreadDepth || values > kMaxSpreadValues) item = boxed(item);
  }
  return keep({.type = {spread.tag},
               .tag = word(spread.tag),
               .payload = word(0),
               .spread = spread,
               .items = std::move(items)});
}

Ref Operands::as_invariant(Ref value) {
  Operand operand = *value;
  operand.invariant = true;
  for (Ref& item : operand.items) {
    if (value->tags().count() == 1) item = as_invariant(item);
  }
  if (operand.whole != nullptr) operand.whole = as_invariant(operand.whole);
  return keep(std::move(operand));
}

Wire Operands::has_tag(Wire tag, Tags possible, Tags wanted) {
  const Tags yes = possible & wanted;
  const Tags no = possible - wanted;
  if (yes.empty() || no.empty()) return getInt1(!yes.empty());
  // A nullable field's tag is chosen by its null flag.
  if (auto* choice = llvm::dyn_cast<llvm::SelectInst>(tag)) {
    const auto* then = llvm::dyn_cast<llvm::ConstantInt>(choice->getTrueValue());
    if (then != nullptr && llvm::isa<llvm::ConstantInt>(choice->getFalseValue()) &&
        possible.count() == 2) {
      const bool if_true = yes.has(static_cast<Tag>(then->getZExtValue()));
      return if_true ? choice->getCondition() : CreateNot(choice->getCondition());
    }
  }
  if (yes.count() == 1) return CreateICmpEQ(tag, word(yes.first()));
  if (no.count() == 1) return CreateICmpNE(tag, word(no.first()));
  return is_among(tag, yes.bits());
}

Ref Operands::narrow(Ref value, Tags tags) {
  if (value->is(tags)) return value;
  // The view is not invariant: in the prologue its tag has not been tested.
  Operand operand = *make({value->tags() & tags, value->type.node}, value->tag, value->payload);
  operand.origin = value->root();
  if (value->spread && tags.has(value->spread->tag)) {
    operand.spread = value->spread;
    operand.items = value->items;
    if (value->whole != nullptr) operand.whole = narrow(value->whole, tags);
  }
  return keep(std::move(operand));
}

Ref Operands::expect(Ref value, Tags tags) {
  guard(has_tag(value, tags));
  return narrow(value, tags);
}

Wire Operands::as_word(Ref value) {
  if (value->spread && kAtoms.has(value->spread->tag)) value = boxed(value);
  return convert(value->payload, getInt64Ty());
}

Wire Operands::as_exact_double(Ref value) {
  if (value->is(Tag::kFloat)) return value->payload;
  auto* const tags = llvm::dyn_cast<llvm::PHINode>(value->tag);
  auto* const words = llvm::dyn_cast<llvm::PHINode>(value->payload);
  // The phi of a loop's head has one value until the loop is closed.
  if (tags == nullptr || words == nullptr || tags->getParent() != words->getParent() ||
      tags->getNumIncomingValues() < 2) {
    return nullptr;
  }
  llvm::SmallVector<Wire> doubles;
  for (llvm::BasicBlock* from : tags->blocks()) {
    const Wire tag = tags->getIncomingValueForBlock(from);
    const Wire bits = words->getIncomingValueForBlock(from);
    const auto* const literal = llvm::dyn_cast<llvm::ConstantInt>(bits);
    const auto* const cast = llvm::dyn_cast<llvm::BitCastInst>(bits);
    if (tag == word(Tag::kInt) && literal != nullptr && literal->getValue().isSignedIntN(53)) {
      doubles.push_back(CreateSIToFP(bits, getDoubleTy()));
    } else if (tag == word(Tag::kFloat) && literal != nullptr) {
      doubles.push_back(CreateBitCast(bits, getDoubleTy()));
    } else if (tag == word(Tag::kFloat) && cast != nullptr && cast->getSrcTy()->isDoubleTy()) {
      doubles.push_back(cast->getOperand(0));
    } else {
      return nullptr;
    }
  }
  auto* const merged =
      llvm::PHINode::Create(getDoubleTy(), doubles.size(), "", tags->getIterator());
  for (const auto [each, from] : llvm::zip(doubles, tags->blocks()))
    merged->addIncoming(each, from);
  return merged;
}

Wire Operands::as_double(Ref value) {
  if (const Wire exact = as_exact_double(value)) return exact;
  const Wire converted = CreateSIToFP(as_word(value), getDoubleTy());
  if (value->is(kIntegers)) return converted;
  return CreateSelect(has_tag(value, Tag::kFloat), convert(value->payload, getDoubleTy()),
                      converted);
}

Wire Operands::size_of(Ref value) {
  if (value->spread) return getInt64(value->items.size());
  const auto load = [&] { return load_word(value->payload, offsetof(Object, size)); };
  return value->invariant && value->unchecked_tag == nullptr ? hoist(load) : load();
}

Wire Operands::item_address(Ref sequence, Wire position) {
  return element(load_pointer(sequence->payload, offsetof(Sequence, items)), position,
                 sizeof(Cell));
}

Ref Operands::new_sequence(StaticType type, int64_t number, const Refs& items, int64_t least_room) {
  Refs cells;
  for (const Ref item : items)
    cells.push_back(boxed(item));
  const int64_t size = std::ssize(cells);
  const Wire sequence = call_checked(
      "new_sequence",
      {frame(), word(size), word(number), word(std::max(least_room, Heap::room_for(size)))});
  const Wire first = load_pointer(sequence, offsetof(Sequence, items));
  for (size_t i = 0; i < cells.size(); ++i)
    store_cell(cells[i], at(first, i * sizeof(Cell)));
  return make(type, sequence);
}

Ref Operands::boxed(Ref value) {
  if (!value->spread) return value;
  if (value->whole != nullptr) return value->whole;
  if (value->is_spread(Tag::kIterator | Tag::kView)) give_up();  // Memory has no form for a walk.
  const StaticType type = types.boxed(layout_of(value), site);
  const Spread spread = *value->spread;
  const auto allocate_as = [&](StaticType made) {
    if (!kAtoms.has(spread.tag)) return new_sequence(made, spread.number, value->items);
    const auto part = [&](size_t i) {
      return i < value->items.size() ? value->items[i]->payload : word(0);
    };
    return make(made, call_checked("make_built",
                                   {frame(), word(spread.number), part(0), part(1), part(2)}));
  };
  if (value->tags() == spread.tag) return allocate_as(type);
  llvm::BasicBlock* allocate = new_block();
  llvm::BasicBlock* done = new_block();
  llvm::BasicBlock* skipped = GetInsertBlock();
  const Wire other = convert(value->payload, getInt64Ty());
  branch(has_tag(value, spread.tag), allocate, done);
  SetInsertPoint(allocate);
  const Wire address = allocate_as({spread.tag})->payload;
  llvm::BasicBlock* allocated = GetInsertBlock();
  CreateBr(done);
  SetInsertPoint(done);
  llvm::PHINode* payload = CreatePHI(getInt64Ty(), 2);
  payload->addIncoming(other, skipped);
  payload->addIncoming(address, allocated);
  return make(type, value->tag, payload);
}

Ref Operands::from_cell(Wire tag, Wire word, StaticType type) {
  guard(has_tag(tag, kAnyValue | Tag::kUnbound | Tag::kFailed, type.tags));
  return make(type, tag, word);
}

Ref Operands::load_cell(Wire address, StaticType type) {
  return from_cell(load_word(address), load_word(address, offsetof(Cell, word)), type);
}

Ref Operands::load_cell(Wire address, const Layout& layout) {
  const Ref whole = load_cell(address, layout.type);
  if (!layout.spread) return whole;
  llvm::BasicBlock* unpack = new_block();
  llvm::BasicBlock* absent = new_block();
  llvm::BasicBlock* done = new_block();
  branch(has_tag(whole, layout.spread->tag), unpack, absent);

  SetInsertPoint(unpack);
  const Wire number = word(layout.spread->number);
  const bool is_built = kAtoms.has(layout.spread->tag);
  if (!is_built) {
    guard(CreateICmpEQ(load_word(whole->payload, offsetof(Object, size)),
                       getInt64(layout.items.size())));
    guard(CreateICmpEQ(load_word(whole->payload, offsetof(Object, number)), number));
  }
  std::vector<Wire> wires;
  for (size_t i = 0; i < layout.items.size(); ++i) {
    if (is_built) {
      wires.push_back(
          call_checked("built_part", {frame(), number, whole->tag, whole->payload, getInt64(i)}));
    } else {
      flatten(load_cell(item_address(whole, getInt64(i)), layout.items[i]), layout.items[i], wires);
    }
  }
  llvm::BasicBlock* unpacked = GetInsertBlock();
  CreateBr(done);
  SetInsertPoint(absent);
  CreateBr(done);

  SetInsertPoint(done);
  for (Wire& wire : wires) {
    llvm::PHINode* phi = CreatePHI(wire->getType(), 2);
    phi->addIncoming(wire, unpacked);
    phi->addIncoming(llvm::Constant::getNullValue(wire->getType()), absent);
    wire = phi;
  }
  Operand operand = *whole;
  operand.spread = layout.spread;
  operand.whole = whole;
  std::span<const Wire> rest = wires;
  for (const Layout& item : layout.items)
    operand.items.push_back(rebuild(item, rest));
  return keep(std::move(operand));
}

void Operands::store_cell(Ref value, Wire address) {
  store(value->unchecked_tag != nullptr ? value->unchecked_tag : value->tag, address);
  store(value->payload->getType()->isDoubleTy() ? value->payload : as_word(value), address,
        offsetof(Cell, word));
}

Wire Operands::spill(const Refs& values) {
  Refs cells;
  for (const Ref value : values)
    cells.push_back(boxed(value));
  const Wire array = scratch(cells.size());
  for (size_t i = 0; i < cells.size(); ++i)
    store_cell(cells[i], at(array, i * sizeof(Cell)));
  return array;
}

void Operands::flatten(Ref value, const Layout& layout, std::vector<Wire>& wires) {
  const Tags tags = layout.type.tags;
  if (value != nullptr && value->spread && !layout.spread) value = boxed(value);
  if (tags.count() > 1) wires.push_back(value != nullptr ? value->tag : word(0));
  if (!tags.within(layout.spread ? kWordless | layout.spread->tag : kWordless)) {
    wires.push_back(convert(value != nullptr ? value->payload : word(0), payload_type(tags)));
  }
  for (size_t i = 0; i < layout.items.size(); ++i) {
    flatten(value != nullptr && value->spread ? value->items[i] : nullptr, layout.items[i], wires);
  }
}

Ref Operands::rebuild(const Layout& layout, std::span<const Wire>& wires) {
  const auto next_if = [&](bool present) {
    if (!present) return word(0);
    const Wire wire = wires.front();
    wires = wires.subspan(1);
    return wire;
  };
  const Tags tags = layout.type.tags;
  const Wire tag = next_if(tags.count() > 1);
  const Wire payload =
      next_if(!tags.within(layout.spread ? kWordless | layout.spread->tag : kWordless));
  Operand operand = *make(layout.type, tag, payload);
  operand.spread = layout.spread;
  for (const Layout& item : layout.items)
    operand.items.push_back(rebuild(item, wires));
  return keep(std::move(operand));
}

Ref Operands::select(Wire condition, Ref then, Ref otherwise) {
  if (llvm::isa<llvm::ConstantInt>(condition)) return condition == getTrue() ? then : otherwise;
  Layout layout = layout_of(then);
  types.merge(layout, layout_of(otherwise), site);
  std::vector<Wire> wires;
  std::vector<Wire> others;
  flatten(then, layout, wires);
  flatten(otherwise, layout, others);
  for (size_t i = 0; i < wires.size(); ++i)
    wires[i] = CreateSelect(condition, wires[i], others[i]);
  std::span<const Wire> rest = wires;
  return rebuild(layout, rest);
}

}  // namespace chunkwise::codegen
