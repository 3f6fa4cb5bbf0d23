// Cheap bounds on floats that come from libm, so that a comparison such as "is this score below the
// threshold?" can be decided without calling it. They are scalars or vectors, as the subclass
// likes.
#pragma once

#include <set>

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// If both ends are finite, the float lies between them. Null if there are none.
struct Bounds {
  Wire low = nullptr;
  Wire high = nullptr;

  bool is_point() const { return low == high; }
};

class Bounder {
 protected:
  // `floats` is the type of an end. Unless it `takes_loose` bounds, only exp, log, squares and
  // square roots have any.
  Bounder(Flow& f, llvm::Type* floats, bool takes_loose)
      : f_(f), floats_(floats), takes_loose_(takes_loose) {}
  ~Bounder() = default;

  // Of an operand.
  virtual Bounds bounds(Wire value) = 0;
  // The same, and in doubt unless they are finite or a point.
  virtual Bounds finite_bounds(llvm::Instruction& user, unsigned operand) = 0;
  // Where this does not hold, the bounds of `where` may be wrong.
  virtual void doubt_unless(llvm::Instruction& where, Wire holds) = 0;

  // Of a call or of arithmetic.
  Bounds bound_instruction(llvm::Instruction& instruction);
  Wire are_finite(Bounds x) {
    return f_.CreateFCmpOLT(f_.CreateFSub(x.high, x.low), splat(INFINITY));
  }
  Wire splat(double value) { return llvm::ConstantFP::get(floats_, value); }

  Flow& f_;
  std::set<Wire> known_finite_;  // Values whose bounds are, unless they are in doubt.

 private:
  llvm::Type* words() const { return floats_->getWithNewType(f_.getInt64Ty()); }
  Bounds bound_product(llvm::Instruction& instruction);
  Bounds bound_call(llvm::CallInst& call);
  Bounds bound_logarithm(llvm::CallInst& call, Bounds x, double scale);
  Bounds bound_exponential(llvm::CallInst& call, Bounds x, double scale);
  Bounds bound_wave(llvm::CallInst& call, Bounds x, double phase);
  Bounds bound_power(llvm::CallInst& call, Bounds x);
  Bounds bound_arcsine(Bounds x);
  Bounds bound_angle(Bounds y, Bounds x, Bounds otherwise);
  Bounds bound_loosely(llvm::CallInst& call, llvm::StringRef name, Bounds x);
  void doubt_outside(llvm::CallInst& call, Bounds x, double first, double last);

  llvm::Type* floats_;
  bool takes_loose_;
};

}  // namespace chunkwise::codegen
