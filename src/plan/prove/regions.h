// Takes the code that touches the driver's variables out of a loop's body, region by region.
//
// A *region* is a run of such code that no value read from the state outlives, other than a
// reference to a container. It becomes updates with folds if that can be proved. If not, it is
// logged: its own code is the handler, and every call is kept.
#pragma once

#include "analysis/taint.h"
#include "plan/classify/sharing.h"
#include "plan/prove/update.h"

namespace chunkwise::analysis {

struct Region {
  SourceLine line() const { return code.statements.back()->line; }

  RegionCode code;
  std::optional<Proof> proof;  // None if it is logged.
  IndexSet variables;          // The driver's that it uses.
  bool in_try = false;
  // Regions with the same number run one after another, on the same keys, or not at all.
  uint32_t run = 0;
};

struct Regions {
  // The body, with a kEmit named kRegionMark, whose index is into `regions`, in place of each.
  Block body;
  std::vector<Region> regions;
};

inline constexpr std::string_view kRegionMark = "region";

class RegionFinder {
 public:
  // Successive uses of the `merged` variables are kept in one region.
  RegionFinder(Terms& terms, const IndexSet& driver_variables, IndexSet merged);

  // Finds the regions in which every use of `logged` is logged, and adds to those variables the
  // ones that the logged regions use.
  Regions find(IndexSet& logged);

  const Taint& taint() const { return taint_; }

 private:
  struct Pending;

  bool visit(const Block& block, References references, bool in_try, Block& out);
  bool pass(const Instruction& statement, Pending& pending, References& references, Block& out);
  bool may_overtake(const Instruction& statement, const Pending& pending) const;
  bool can_be_reread(const Pending& pending) const;
  bool try_to_close(Pending& pending, std::span<const Instruction> rest, References& references,
                    Block& out);
  bool is_continued(const Pending& pending, const Outcomes& outcomes,
                    std::span<const Instruction> rest) const;
  IndexSet variables_of(const Instruction& statement, const References& references) const;
  std::optional<References> references_after(const Outcomes& outcomes, const IndexSet& live) const;
  bool close(const Pending& pending, const Outcomes& outcomes, Block& out);
  bool changes_shared(const IndexSet& variables) const;
  bool can_hand_over(const Region& region);
  void check_references(const Region& region, const References& references, const Live& live);

  Terms& terms_;
  const Inference& inference_;
  IndexSet driver_variables_;
  IndexSet merged_;
  Liveness liveness_;
  Taint taint_;
  Sharing sharing_;

  IndexSet logged_;
  Regions found_;
  uint32_t run_ = 0;
};

}  // namespace chunkwise::analysis
