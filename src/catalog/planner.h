// The planner chooses a cover: chunks that hold each needed key exactly once, cheaply and evenly.
// It works from the top of the catalog and refines a chunk only while it is too big or only partly
// needed, so its work follows the number of pieces and not the amount of data. Pure functions.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/intervals.h"
#include "catalog/quotas.h"

namespace chunkwise::catalog {

// Neighbouring chunks of a cover that go to one place.
struct CoverPiece {
  KeyInterval keys;  // Both ends are trimmed to the needed keys.
  double cost = 0;
  std::optional<Holder> holder;  // None: the catalog knows of nobody who can serve it.
  std::array<uint32_t, kChunkSizes> chunks{};
};

// In key order and disjoint, with every needed key in exactly one piece.
using Cover = std::vector<CoverPiece>;

struct CoverPolicy {
  // Those of a chunk's holders that may be asked. Unset: all of them.
  std::function<Holders(const Holders&)> usable;
  // Unset: all are idle and alike.
  std::function<Quotas::Load(Holder)> load_of;
  // Less work than this is not worth bringing in another holder.
  double least_share = 0;
  // If holders are busy and none could be given more than this, few are used (few_holders.h).
  double most_for_few = 0;
  // What each holder must do before its share. Few are used if no share could be more.
  double entry_cost = 0;
  // The holder that is cheapest to ask.
  std::optional<Holder> nearest;
  // Never cut a chunk that somebody can serve, however big it is or however little is needed.
  bool keep_whole = false;
};

// Divides `needed` among holders, so that each gets about the same work, in long runs of keys.
Cover plan_cover(const Catalog& catalog, const KeySet& needed, const CoverPolicy& policy);

// Cuts `needed` into pieces of about equal cost, whoever holds them. `count` is given the total
// cost and says how many pieces are wanted; there are fewer if the chunks are too coarse.
// A piece also ends at each of the sorted `barriers`, which must be where chunks begin.
Cover cut_evenly(const Catalog& catalog, const KeySet& needed,
                 const std::function<size_t(double)>& count, std::span<const Key> barriers = {});

// The cost of the cheapest cover of `needed`.
double predict_cost(const Catalog& catalog, const KeySet& needed);

}  // namespace chunkwise::catalog
