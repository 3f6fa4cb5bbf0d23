// Writes the instructions that compute terms: in a piece, or in a handler, where the terms that
// depend on the record become parameters.
#pragma once

#include <map>

#include "analysis/edit.h"
#include "analysis/term.h"

namespace chunkwise::analysis {

class TermWriter {
 public:
  enum class Place : uint8_t { kPiece, kDriver };

  TermWriter(Terms& terms, Builder& out, Place place) : terms_(terms), out_(out), place_(place) {}

  Register value(const Term* term);
  // Runs `then` where the guard holds, or where the tree is true.
  void under(const Guard& guard, const Builder::Fill& then, size_t from = 0);
  void when(const Term* tree, const Builder::Fill& then);

  // The rest is for the driver.
  Register key(const Term* slot);
  void bind_key(const Term* slot, Register holder) { keys_[slot] = holder; }
  Register parameter(const Term* term);  // A new one, even for a constant.
  void bind(const Term* term, Register holder) { bound_[term] = holder; }
  void assign(const Term* slot, const Term* tree);
  void put(const Term* slot, Register value);

  // What the piece must pass, and the handler's registers for it.
  TermList arguments;
  std::vector<Register> parameters;

 private:
  Register compute(const Term* term);
  Register read(const Term* slot);
  void branch(const Term* condition, const Builder::Fill& then, const Builder::Fill& otherwise);
  bool is_made_in_driver(const Term* term) const;

  Terms& terms_;
  Builder& out_;
  Place place_;
  std::map<const Term*, Register> known_;  // In the current branch.
  std::map<const Term*, Register> bound_;
  std::map<const Term*, Register> keys_;  // By slot.
};

}  // namespace chunkwise::analysis
