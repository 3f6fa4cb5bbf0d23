#include "catalog/planner.h"

#include <algorithm>
#include <limits>

#include "catalog/few_holders.h"

namespace chunkwise::catalog {
namespace {

using Entry = Catalog::Entry;

// Finding and reading a few records inside a chunk costs about as much as scanning this many.
constexpr double kSeekCost = 200;
// A piece may miss its fair share by this fraction, which saves refining down to single blocks.
constexpr double kTolerance = 0.04;
constexpr double kLevelledShares = 0.5;
constexpr double kNoLimit = std::numeric_limits<double>::infinity();

// A guess at reading part of a chunk that the catalog knows nothing finer about.
double partial_cost(const Entry& entry, Intervals needed) {
  const bool reaches_an_edge = needed.front().begin < entry.keys.begin || !needed.back().end ||
                               (entry.keys.end && *entry.keys.end < *needed.back().end);
  const double seeks = kSeekCost * static_cast<double>(needed.size());
  return std::min(entry.cost, seeks + (reaches_an_edge ? entry.cost / 2 : 0));
}

// A chunk of the cover, before it is given to anybody.
struct Choice {
  const Entry* entry;
  double cost;
  size_t group;  // An index into Chooser::groups.
};

// Finds the largest chunks that are worth reading whole.
class Chooser {
 public:
  static constexpr size_t kUnheld = 0;

  struct Group {
    Holders holders;
    double cost = 0;
  };

  Chooser(const Catalog& catalog, const CoverPolicy& policy) : catalog_(catalog), policy_(policy) {}

  // Parts with holders of their own replace a parent that costs more than `too_big`.
  void choose(const KeySet& needed, double too_big) {
    choices.clear();
    for (Group& group : groups) {
      group.cost = 0;
    }
    total = 0;
    too_big_ = too_big;
    visit(catalog_.root(), needed.intervals(), kUnheld);
  }

  std::vector<Choice> choices;
  std::vector<Group> groups{1};
  double total = 0;

 private:
  void visit(const Entry& entry, Intervals needed, size_t enclosing_group) {
    needed = overlapping(needed, entry.keys);
    if (needed.empty()) return;
    size_t group = usable_group(entry.group);
    if (group == kUnheld) group = enclosing_group;
    const bool kept = policy_.keep_whole && group != kUnheld && !entry.synthetic;
    const bool whole = kept || needed.front().contains(entry.keys);
    const bool only_wraps = entry.size == ChunkSize::kSpan && entry.part_count == 1;
    const bool parts_are_better =
        entry.mixed && (group == kUnheld || entry.cheapest < entry.cost || entry.cost > too_big_);
    if (entry.part_count > 0 && !kept && (!whole || only_wraps || parts_are_better)) {
      const std::span<const Entry> parts = catalog_.parts(entry);
      auto part = std::ranges::partition_point(parts, [&](const Entry& each) {
        return each.keys.end && *each.keys.end <= needed.front().begin;
      });
      const std::optional<Key>& end = needed.back().end;
      for (; part != parts.end() && (!end || part->keys.begin < *end); ++part) {
        visit(*part, needed, group);
      }
      return;
    }
    const double cost = whole ? entry.cost : partial_cost(entry, needed);
    choices.push_back({&entry, cost, group});
    groups[group].cost += cost;
    total += cost;
  }

  size_t usable_group(Catalog::Group group) {
    auto [found, added] = known_.try_emplace(group, kUnheld);
    if (added && group != Catalog::kNobody) {
      const Holders& all = catalog_.holders(group);
      if (Holders usable = policy_.usable ? policy_.usable(all) : all; !usable.empty()) {
        found->second = groups.size();
        groups.push_back({std::move(usable)});
      }
    }
    return found->second;
  }

  const Catalog& catalog_;
  const CoverPolicy& policy_;
  double too_big_ = 0;
  std::map<Catalog::Group, size_t> known_;
};

// Calls `visit(part, cost)` for each part of `entry`, sharing out `cost` in proportion.
template <class Visit>
void refine(const Catalog& catalog, const Entry& entry, double cost, const Visit& visit) {
  double sum = 0;
  for (const Entry& part : catalog.parts(entry)) {
    sum += part.cost;
  }
  for (const Entry& part : catalog.parts(entry)) {
    visit(part, sum > 0 ? cost * part.cost / sum : cost / entry.part_count);
  }
}

void extend(CoverPiece& piece, const Entry& entry, double cost) {
  piece.keys.end = entry.keys.end;
  piece.cost += cost;
  piece.chunks[static_cast<size_t>(entry.size)] += entry.chunks;
}

Cover trimmed(Cover cover, const KeySet& needed) {
  for (CoverPiece& piece : cover) {
    piece.keys = trim(piece.keys, needed);
  }
  return cover;
}

// Walks the chosen chunks in key order, staying with one holder until its quota is used.
class Dealer {
 public:
  Dealer(const Catalog& catalog, const Chooser& chooser, const CoverPolicy& policy)
      : catalog_(catalog),
        nearest_(policy.nearest),
        keep_whole_(policy.keep_whole),
        demands_(number_holders(chooser)) {
    const double fair_share = chooser.total / std::max<double>(1, holders_.size());
    slack_ = std::max(policy.least_share, kTolerance * fair_share);
    std::vector<Quotas::Load> loads;
    std::optional<size_t> nearest;
    for (const Holder holder : holders_) {
      if (holder == policy.nearest) nearest = loads.size();
      loads.push_back(policy.load_of ? policy.load_of(holder) : Quotas::Load());
    }
    if (nearest_ && fair_share > policy.least_share && !loads.empty()) {
      const auto [least, most] = std::ranges::minmax(loads, {}, &Quotas::Load::backlog);
      is_for_all_ = most.backlog - least.backlog <= fair_share;
    }
    if (is_for_all_) nearest_.reset();
    if (!give_to_few(demands_, loads, nearest, policy.most_for_few, policy.entry_cost)) {
      give_each_busy_group_to_one(demands_, loads, policy.most_for_few);
      // One round does not try to level queues that are far longer than its shares.
      const double most = std::max(kLevelledShares * fair_share, policy.most_for_few);
      for (Quotas::Load& load : loads) {
        load.backlog = std::min(load.backlog, most);
      }
      const double usual = usual_backlog(loads);
      const double scale =
          usual > kLevelledShares * fair_share ? kLevelledShares * fair_share / usual : 1;
      for (Quotas::Load& load : loads) {
        load.backlog *= scale;
      }
    }
    quotas_.emplace(demands_, std::move(loads), slack_);
    used_.resize(holders_.size());
  }

  void deal(const Entry& entry, double cost, size_t group) {
    if (group == Chooser::kUnheld) return append(entry, cost, std::nullopt);
    const bool divisible = demands_[group].holders.size() > 1 && entry.part_count > 0 &&
                           cost > slack_ && (!keep_whole_ || entry.synthetic);
    const size_t holder = pick(group, divisible ? slack_ : cost);
    if (divisible && cost > quotas_->room(group, holder)) {
      return refine(catalog_, entry, cost,
                    [&](const Entry& part, double share) { deal(part, share, group); });
    }
    quotas_->take(group, holder, cost);
    used_[holder] = true;
    append(entry, cost, holders_[holder]);
  }

  Cover cover;

 private:
  std::vector<Quotas::Demand> number_holders(const Chooser& chooser) {
    std::vector<Quotas::Demand> demands;
    std::map<Holder, size_t> numbers;
    for (const Chooser::Group& group : chooser.groups) {
      Quotas::Demand& demand = demands.emplace_back();
      demand.cost = group.cost;
      for (const Holder holder : group.holders) {
        const auto [found, added] = numbers.try_emplace(holder, holders_.size());
        if (added) holders_.push_back(holder);
        demand.holders.push_back(found->second);
      }
    }
    return demands;
  }

  // Among holders with room for `cost`, the one that adds least overhead; else the emptiest. Where
  // all get a share, neither the asker nor small loads change the order, so each key is mostly read
  // from one copy, which alone is then cached.
  size_t pick(size_t group, double cost) const {
    return std::ranges::max(demands_[group].holders, {}, [&](size_t holder) {
      const double room = quotas_->room(group, holder);
      const bool fits = room >= cost;
      const bool current = !cover.empty() && cover.back().holder == holders_[holder];
      return std::tuple(fits && current, fits && holders_[holder] == nearest_,
                        fits && used_[holder], fits && is_for_all_ ? kNoLimit : room);
    });
  }

  void append(const Entry& entry, double cost, std::optional<Holder> holder) {
    if (cover.empty() || cover.back().holder != holder) {
      cover.push_back({.keys = entry.keys, .holder = holder});
    }
    extend(cover.back(), entry, cost);
  }

  const Catalog& catalog_;
  std::optional<Holder> nearest_;
  bool keep_whole_;
  bool is_for_all_ = false;
  Holders holders_;  // Numbered from zero for the quotas.
  std::vector<Quotas::Demand> demands_;
  double slack_ = 0;
  std::optional<Quotas> quotas_;
  std::vector<bool> used_;
};

// Walks the chosen chunks in key order, and ends a piece at each multiple of the fair share.
class Cutter {
 public:
  Cutter(const Catalog& catalog, double total, size_t count, std::span<const Key> barriers)
      : catalog_(catalog),
        share_(total / static_cast<double>(count)),
        count_(count),
        barriers_(barriers) {}

  void add(const Entry& entry, double cost) {
    for (; !barriers_.empty() && barriers_[0] <= entry.keys.begin;
         barriers_ = barriers_.subspan(1)) {
      current_.reset();
    }
    const double slack = kTolerance * share_;
    const size_t first = piece_at(position_ + std::min(slack, cost / 2));
    const bool straddles = cost > 2 * slack && piece_at(position_ + cost - slack) != first;
    const bool barred = !barriers_.empty() && entry.keys.contains(barriers_[0]);
    if (entry.part_count > 0 && (straddles || barred)) {
      return refine(catalog_, entry, cost,
                    [&](const Entry& part, double share) { add(part, share); });
    }
    const size_t piece = piece_at(position_ + cost / 2);
    if (piece != current_) cover.push_back({.keys = entry.keys});
    extend(cover.back(), entry, cost);
    current_ = piece;
    position_ += cost;
  }

  Cover cover;

 private:
  size_t piece_at(double position) const {
    return share_ > 0 ? std::min(static_cast<size_t>(position / share_), count_ - 1) : 0;
  }

  const Catalog& catalog_;
  double share_;
  size_t count_;
  std::span<const Key> barriers_;
  double position_ = 0;
  std::optional<size_t> current_;
};

}  // namespace

Cover plan_cover(const Catalog& catalog, const KeySet& needed, const CoverPolicy& policy) {
  Chooser chooser(catalog, policy);
  chooser.choose(needed, kNoLimit);
  // Only now is the total known, and with it which parents are too big for their own holders.
  if (std::ranges::any_of(chooser.choices, [](const Choice& each) { return each.entry->mixed; })) {
    const double fair_share = chooser.total / static_cast<double>(catalog.holder_count());
    chooser.choose(needed, std::max(fair_share, policy.least_share));
  }
  Dealer dealer(catalog, chooser, policy);
  for (const Choice& choice : chooser.choices) {
    dealer.deal(*choice.entry, choice.cost, choice.group);
  }
  return trimmed(std::move(dealer.cover), needed);
}

Cover cut_evenly(const Catalog& catalog, const KeySet& needed,
                 const std::function<size_t(double)>& count, std::span<const Key> barriers) {
  const CoverPolicy anybody;
  Chooser chooser(catalog, anybody);
  chooser.choose(needed, kNoLimit);
  Cutter cutter(catalog, chooser.total, std::max<size_t>(1, count(chooser.total)), barriers);
  for (const Choice& choice : chooser.choices) {
    cutter.add(*choice.entry, choice.cost);
  }
  return trimmed(std::move(cutter.cover), needed);
}

double predict_cost(const Catalog& catalog, const KeySet& needed) {
  const CoverPolicy anybody;
  Chooser chooser(catalog, anybody);
  chooser.choose(needed, kNoLimit);
  return chooser.total;
}

}  // namespace chunkwise::catalog
