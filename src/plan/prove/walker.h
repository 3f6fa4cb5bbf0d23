// Follows one path through a region, symbolically. Control flow and pure operations are in
// evaluator.cpp, containers in walk_containers.cpp.
#pragma once

#include <optional>

#include "plan/prove/evaluator.h"

namespace chunkwise::analysis {

class Walker {
 public:
  // `script` has the truths of the first decisions. Later ones are true if it `may_branch`.
  Walker(Terms& terms, const RegionCode& code, const Premises& premises, std::vector<bool> script,
         bool may_branch);

  Path run();

 private:
  // An object that the region made. With no `entries` known, `maker` alone says what it is.
  struct Fresh {
    const Term* maker = nullptr;
    Kind kind = Kind::kList;
    bool is_opaque = false;
    std::vector<std::pair<const Term*, const Term*>> entries;  // A sequence's keys are null.
    bool is_sealed = false;  // A term depends on its present contents, so it must not change.
  };

  // evaluator.cpp. Once the path has ended, these return a placeholder.
  void start();
  const Instruction* run_statement(const Instruction& statement);  // Returns the jump taken.
  void skip_loop(const Instruction& loop);
  const Term* unknown(Register holder);
  const Term* argument(const Instruction& instruction, size_t position);
  const Term* evaluate(const Instruction& instruction, const TermList& arguments);
  const Term* compute(const Instruction& instruction, const TermList& arguments);
  const Term* extreme(const Instruction& call, const TermList& arguments);
  const Term* compare(const Instruction& comparison, const TermList& arguments);
  bool decide(const Term* condition);
  std::optional<bool> decided(const Term* condition) const;
  std::optional<bool> evident_truth(const Term* value);
  const Term* resolve(const Term* tree);
  const Term* give_up();
  void finish();

  // walk_containers.cpp
  const Term* slot_of(const Term* container, const Term* key);
  const Term* slot_of(const Term* owner, const std::string& attribute);
  const Term* enter(const Term* slot);
  bool has(const Term* container, const Term* key);
  bool has(const Term* slot);
  const Term* get(const Term* container, const Term* key);
  const Term* read(const Term* slot);
  void set(const Term* container, const Term* key, const Term* value);
  void write(const Term* slot, const Term* value);
  const Term* call_method(const Instruction& call, const TermList& arguments);
  const Term* change(const Instruction& call, const TermList& arguments);
  const Term* current(const Term* value);
  const Term* default_of(const Term* dict);
  std::optional<Kind> kind_of(const Term* container) const;
  Fresh* fresh(const Term* term);
  const Term** entry(Fresh& object, const Term* key);
  const Term* allocate(const Term* maker);
  const Term* thaw(const Term* value);
  const Term* freeze(const Term* value, TermList& met);
  void seal(const Term* value, TermList& met);
  void capture(Op op, const TermList& arguments);

  bool ended() const { return path_.wild || path_.stops; }

  Terms& terms_;
  const RegionCode& code_;
  const Premises& premises_;
  std::vector<bool> script_;
  bool may_branch_;

  Path path_;
  std::map<Register, const Term*> registers_;
  std::deque<Fresh> fresh_;
  TermList present_;   // Slots.
  TermList captured_;  // Mutable objects that the result of an operation may hold.
  const Behaviour* now_ = nullptr;
};

// Whether the term makes a new mutable object.
bool is_allocation(const Terms& terms, const Term* term);

// Whether reading the slot may find a default of its class, so that the first write creates it.
bool may_be_default(const Terms& terms, const Term* slot);

}  // namespace chunkwise::analysis
