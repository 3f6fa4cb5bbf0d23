#include "codegen/emit/row_before.h"

#include <numeric>

#include "base/optimisation.h"
#include "codegen/emit/texts.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMaxBlocks = 250;

// A value that is right in the `known` rows.
struct PartlyKnown {
  Wire value = nullptr;
  Wire known = nullptr;
};

class CarryTracer {
 public:
  CarryTracer(Flow& f, const RowLoop& loop, VectorLoop vector_loop)
      : f_(f),
        loop_(loop),
        vector_loop_(vector_loop),
        paths_(f, loop),
        lanes_(f, vector_loop, paths_, {.texts = true}) {}

  std::map<Wire, LaggedValue> run() {
    std::map<llvm::PHINode*, PartlyKnown> left;
    for (llvm::PHINode& phi : loop_.head->phis()) {
      if (is_worth_tracing(phi)) left[&phi];
    }
    if (left.empty() || paths_.order().size() > kMaxBlocks || !CW_OPTIMISE("row_before")) return {};
    // Rows with effects leave values too, so every path counts.
    for (llvm::BasicBlock* block : paths_.order()) {
      paths_.enter(lanes_, *block);
      paths_.leave(lanes_, *block, [](llvm::BasicBlock*) { return true; });
    }
    std::map<Wire, LaggedValue> lagged;
    for (llvm::PHINode& phi : loop_.head->phis()) {
      if (left.contains(&phi)) left[&phi] = trace(after(phi));
    }
    for (llvm::PHINode& phi : loop_.head->phis()) {
      if (!left.contains(&phi) || left[&phi].known == lanes_.none()) continue;
      const Wire value = left[&phi].value;
      const Wire known = f_.both(left[&phi].known, f_.CreateNot(lanes_.in_doubt()));
      const Wire before = shifted(value);
      lagged[&phi] = {before, f_.both(f_.both(known, shifted(known)), same_bits(before, value))};
    }
    return lagged;
  }

 private:
  Wire after(llvm::PHINode& phi) const { return phi.getIncomingValueForBlock(loop_.latch); }

  bool is_worth_tracing(llvm::PHINode& phi) const {
    if (llvm::is_contained(loop_.counters, &phi)) return false;
    const Wire value = after(phi);
    std::set<Wire> seen;
    if (llvm::isa<llvm::PHINode>(value)) return !may_be(value, &phi, seen);
    // Any other field or result is seldom the same in two neighbours.
    return llvm::isa<llvm::Constant>(value) || value->getType()->isIntegerTy(1) ||
           as_text_read(value) || f_.reads.leading_keys.contains(value);
  }

  bool may_be(Wire value, Wire wanted, std::set<Wire>& seen) const {
    auto* phi = llvm::dyn_cast<llvm::PHINode>(value);
    if (phi == nullptr || phi->getParent() == loop_.head) return value == wanted;
    return seen.insert(phi).second && llvm::any_of(phi->incoming_values(), [&](Wire incoming) {
             return may_be(incoming, wanted, seen);
           });
  }

  PartlyKnown trace(Wire value) {
    if (const auto known = traced_.find(value); known != traced_.end()) return known->second;
    if (const Wire lanes = lanes_.widen(value)) return {f_.CreateFreeze(lanes), lanes_.all()};
    PartlyKnown merged{llvm::Constant::getNullValue(lanes_of(value->getType())), lanes_.none()};
    auto* phi = llvm::dyn_cast<llvm::PHINode>(value);
    if (phi == nullptr || phi->getParent() == loop_.head || !paths_.in_loop(phi->getParent()) ||
        paths_.starts_inner_loop(phi->getParent())) {
      return merged;
    }
    // A row that may come along several edges is known if they all bring one value.
    Wire arrived = lanes_.none();
    Wire unknown = lanes_.none();
    for (unsigned i = 0; i < phi->getNumIncomingValues(); ++i) {
      const Wire rows = paths_.into(*phi, i).rows;
      if (rows == nullptr) continue;
      const PartlyKnown brought = trace(phi->getIncomingValue(i));
      const Wire clash = f_.both(arrived, f_.CreateNot(same_bits(brought.value, merged.value)));
      unknown = f_.either(unknown, f_.both(rows, f_.either(f_.CreateNot(brought.known), clash)));
      merged.value = f_.CreateSelect(rows, brought.value, merged.value);
      if (brought.known != lanes_.none()) arrived = f_.either(arrived, rows);
    }
    merged.known = f_.both(arrived, f_.CreateNot(unknown));
    return traced_[value] = merged;
  }

  Wire same_bits(Wire left, Wire right) {
    llvm::Type* bits = llvm::VectorType::getInteger(llvm::cast<llvm::VectorType>(left->getType()));
    return f_.CreateICmpEQ(f_.CreateBitCast(left, bits), f_.CreateBitCast(right, bits));
  }

  // Each lane gets the one before it. The block's first row gets zero.
  Wire shifted(Wire lanes) {
    llvm::BasicBlock* block = f_.GetInsertBlock();
    auto* earlier = llvm::PHINode::Create(lanes->getType(), 2, "", block->begin());
    earlier->addIncoming(llvm::Constant::getNullValue(lanes->getType()), vector_loop_.preheader);
    earlier->addIncoming(lanes, block);
    std::array<int, kFilterLanes> places{};
    std::iota(places.begin(), places.end(), kFilterLanes - 1);
    return f_.CreateShuffleVector(earlier, lanes, places);
  }

  Flow& f_;
  const RowLoop& loop_;
  const VectorLoop vector_loop_;
  Paths paths_;
  Lanes lanes_;
  std::map<Wire, PartlyKnown> traced_;
};

}  // namespace

std::map<Wire, LaggedValue> emit_lagged_carry(Flow& f, const RowLoop& loop,
                                              VectorLoop vector_loop) {
  return CarryTracer(f, loop, vector_loop).run();
}

}  // namespace chunkwise::codegen
