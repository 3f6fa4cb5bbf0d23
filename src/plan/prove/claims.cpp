#include "plan/prove/claims.h"

#include <algorithm>

#include "plan/prove/folds.h"

namespace chunkwise::analysis {
namespace {

enum class Access : uint8_t {
  // After each of these calls, kept or dropped, the slot is exactly as in the plain loop.
  kTouch,
  kCreate,
  kFillNone,
  kFillFalse,
  kCount,
  kAppend,
  kReplay,  // A gate's code reads and writes it.
  kRead,
  kGate,
  // These leave it right only at the end.
  kSum,
  kLast,
  kSelect,
  kSole,
};

struct Claim {
  size_t site = 0;
  TermList path;
  Access access = Access::kTouch;
  bool is_beside = false;  // Set along with another slot's creation.
  bool may_write_none = true;
};

bool is_in(Access access, std::initializer_list<Access> list) {
  return std::ranges::find(list, access) != list.end();
}

Access access_of(const Terms& terms, const Update& update, size_t slot) {
  using enum Access;
  if (update.is_sole) return kSole;
  switch (update.action) {
    case Action::kTouch:
      return kTouch;
    case Action::kCreate:
    case Action::kFill:
      if (const Term* beside = update.slots[slot]; slot > 0) {
        const bool may_be_new = beside->form == Form::kItem && !terms.always_there(beside) &&
                                (terms.object_kinds(beside->parent()) & kSequences) == 0;
        return may_be_new ? kCreate : kSole;
      }
      if (update.action == Action::kCreate) return kCreate;
      if (update.counts) return kCount;
      return Vacancy::of(update.test->parts[0])->is_none() ? kFillNone : kFillFalse;
    case Action::kSum:
      return kSum;
    case Action::kLast:
      return kLast;
    case Action::kAppend:
      return kAppend;
    case Action::kSelect:
      return kSelect;
    case Action::kGate:
      return update.only_creates ? kCreate : kGate;
  }
  return kSole;
}

// `outer` is on a container, and `inner` on a slot inside it.
bool agree_nested(Access outer, Access inner) {
  using enum Access;
  if (outer == kRead) return inner <= kGate;
  if (outer == kAppend || outer == kReplay) return is_in(inner, {kAppend, kReplay, kRead});
  return outer <= kFillFalse;
}

bool agree(Access left, Access right) {
  using enum Access;
  if (left > right) std::swap(left, right);
  if (right == kSole) return false;
  if (left == kRead || right == kRead) return right <= kGate;
  if (left <= kCreate) return true;
  if (left == kFillNone) return is_in(right, {kFillNone, kSum, kAppend});
  if (left == kFillFalse || left == kCount) return right == left;
  return (left == right && left >= kSum) || right <= kReplay;
}

class Reconciler {
 public:
  Reconciler(Terms& terms, const std::vector<Region>& regions) : terms_(terms) {
    for (const Region& region : regions) {
      if (!region.proof) continue;
      for (const Update& update : region.proof->updates) {
        add(region, update);
      }
    }
  }

  std::vector<Site> run(IndexSet& conflicted) {
    for (size_t i = 0; i < claims_.size(); ++i) {
      for (size_t j = 0; j < i; ++j) {
        if (!settle(claims_[j], claims_[i])) conflicted.insert(claims_[i].path[0]->variable());
      }
    }
    for (size_t i = 0; i < sites_.size(); ++i) {
      const size_t family = sites_[i].family = family_of(i);
      if (family != i) sites_[i].has_family = sites_[family].has_family = true;
    }
    return std::move(sites_);
  }

 private:
  void add(const Region& region, const Update& update) {
    const size_t site = sites_.size();
    const auto is_whole = [](const Term* term) { return term->type.only(kWhole); };
    sites_.push_back({.region = &region,
                      .update = &update,
                      .family = site,
                      .commutes = update.action == Action::kSum && is_whole(update.slots[0]) &&
                                  update.values[0]->form != Form::kChoice &&
                                  update.more_keys.empty() &&
                                  std::ranges::all_of(update.operands, is_whole)});
    const bool creates = update.action == Action::kCreate || update.action == Action::kFill;
    for (size_t i = 0; i < update.slots.size(); ++i) {
      const Term* slot = update.slots[i];
      const bool may_write_none =
          update.values.empty() ||
          !Vacancy{terms_.is_none(slot), slot, true}.is_ended_by(terms_, update.values[i]);
      claims_.push_back(
          {site, slot->path(), access_of(terms_, update, i), creates && i > 0, may_write_none});
    }
    for (const Term* slot : update.replayed) {
      claims_.push_back({site, slot->path(), Access::kReplay});
    }
    if (update.reads_anything) {
      claims_.push_back({site, {update.slots[0]->path()[0]}, Access::kRead});
    }
  }

  bool only_adds(const Claim& claim) const {
    return claim.access <= Access::kFillNone || sites_[claim.site].update->appends_one();
  }

  bool settle(const Claim& left, const Claim& right) {
    if (!may_alias(terms_, left.path, right.path)) return true;
    Site& first = sites_[left.site];
    Site& second = sites_[right.site];
    // The cases of one region exclude one another, and run the same code.
    const bool same_gate = first.region == second.region && first.update->action == Action::kGate &&
                           second.update->action == Action::kGate;
    if (left.site == right.site || same_gate) {
      // A gate's code must not open the gate again, for its own key or another.
      const auto is_gate = [](const Claim& claim) {
        return claim.access != Access::kReplay && claim.access != Access::kRead;
      };
      const Claim& gate = is_gate(left) ? left : right;
      const Claim& other = is_gate(left) ? right : left;
      return first.update->action != Action::kGate || is_gate(other) || !is_gate(gate) ||
             other.access == Access::kRead || other.path.size() > gate.path.size() ||
             !includes(first.update->overwritten, other.path.back());
    }
    first.is_only_use = second.is_only_use = false;
    first.only_grows &= only_adds(right);
    second.only_grows &= only_adds(left);
    if (first.region == second.region && first.update->comes_first &&
        (left.is_beside ||
         (first.update->counts && right.access == Access::kSum && left.path == right.path)) &&
        second.update->slots[0]->keys().size() >= first.update->slots[0]->keys().size() &&
        right.path.back()->is_within(left.path.back())) {
      return true;
    }
    const auto may_undo = [](const Claim& claim, const Claim& other) {
      return claim.is_beside &&
             other.path.size() >= claim.path.size() + (other.access == Access::kTouch ? 1 : 0);
    };
    first.checks_absence |= may_undo(left, right);
    second.checks_absence |= may_undo(right, left);

    const size_t depth = left.path.size();
    if (depth != right.path.size()) {
      return (depth < right.path.size() ? agree_nested(left.access, right.access)
                                        : agree_nested(right.access, left.access)) ||
             keep_apart(left, right);
    }
    const bool are_cases = first.region == second.region && left.access == Access::kSole &&
                           right.access == Access::kSole && left.path == right.path;
    const auto fills_for = [](const Claim& fill, const Claim& other) {
      return fill.access == Access::kFillNone &&
             is_in(other.access, {Access::kLast, Access::kSelect}) && !other.may_write_none;
    };
    if (!are_cases && !agree(left.access, right.access) && !fills_for(left, right) &&
        !fills_for(right, left)) {
      return keep_apart(left, right);
    }
    if (left.access >= Access::kSum && right.access >= Access::kSum &&
        !(first.commutes && second.commutes)) {
      const size_t a = family_of(left.site);
      const size_t b = family_of(right.site);
      sites_[std::max(a, b)].family = std::min(a, b);
    }
    return true;
  }

  // A key from the record seldom equals a constant that names something else in the same dict.
  bool keep_apart(const Claim& left, const Claim& right) {
    for (size_t i = 1; i < std::min(left.path.size(), right.path.size()); ++i) {
      const Term* a = left.path[i];
      const Term* b = right.path[i];
      if (a->form != Form::kItem || b->form != Form::kItem ||
          (terms_.object_kinds(a->parent()) & ~kDicts) != 0 ||
          (a->parts[1]->form == Form::kConstant) == (b->parts[1]->form == Form::kConstant)) {
        continue;
      }
      const Claim& varying = a->parts[1]->form == Form::kConstant ? right : left;
      Site& site = sites_[varying.site];
      if (site.update->action == Action::kGate) return false;
      const std::pair keys(a->parts[1], b->parts[1]);
      if (std::ranges::count(site.distinct, keys) == 0) site.distinct.push_back(keys);
      return true;
    }
    return false;
  }

  size_t family_of(size_t site) const {
    return sites_[site].family == site ? site : family_of(sites_[site].family);
  }

  Terms& terms_;
  std::vector<Site> sites_;
  std::vector<Claim> claims_;
};

}  // namespace

std::vector<Site> reconcile(Terms& terms, const std::vector<Region>& regions,
                            IndexSet& conflicted) {
  return Reconciler(terms, regions).run(conflicted);
}

}  // namespace chunkwise::analysis
