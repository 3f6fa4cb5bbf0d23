#include "runtime/group_index.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/choose.h"
#include "base/optimisation.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

using Classes = std::span<const Class>;

constexpr uint32_t kUnknown = UINT32_MAX;

bool has_hash(uint64_t slot, uint64_t hash) {
  return slot >> 32 == static_cast<uint32_t>(hash);
}

// Most keys are short, and calling memcmp costs more than comparing them.
[[gnu::always_inline]] inline bool same_text(std::string_view left, std::string_view right) {
  constexpr size_t kWord = sizeof(uint64_t);
  if (left.size() != right.size() || left.size() - kWord > kWord) return left == right;
  const size_t last = left.size() - kWord;
  return std::memcmp(left.data(), right.data(), kWord) == 0 &&
         std::memcmp(left.data() + last, right.data() + last, kWord) == 0;
}

uint64_t checked(std::optional<uint64_t> hash) {
  if (!hash) throw CannotFold("a key is NaN, or only CPython can tell its equals");
  return *hash;
}

uint64_t with_next_key(uint64_t hash, uint64_t part) {
  return std::rotl(hash, 23) * 3 + part;
}

// The hash_key of each row.
std::vector<uint64_t> hash_column(const ValueColumn& column, Classes classes) {
  std::vector<uint64_t> hashes(column.size(), static_cast<uint64_t>(Kind::kTuple));
  if (!column.items().empty() && column.whole().kind == Kind::kTuple) {
    for (const ValueColumn& item : column.items()) {
      std::ranges::transform(hashes, hash_column(item, classes), hashes.begin(), mix_hash);
    }
  } else if (const auto* integers = column.integers()) {
    std::ranges::transform(*integers, hashes.begin(), hash_integer);
  } else if (const std::optional<ScalarsView> view = column.scalars()) {
    const bool has_texts = has_entries(view->kind);
    const bool shares_entries = has_texts && view->offsets.size() <= hashes.size();
    std::vector<uint64_t> by_entry(shares_entries ? view->offsets.size() - 1 : 0);
    for (size_t entry = 0; entry < by_entry.size(); ++entry) {
      by_entry[entry] = hash_text(view->kind, view->entry(entry));
    }
    for (size_t row = 0; row < hashes.size(); ++row) {
      hashes[row] = !has_texts || view->is_none(row) ? checked(hash_key(view->at(row)))
                    : shares_entries                 ? by_entry[view->word(row)]
                                                     : hash_text(view->kind, view->text_at(row));
    }
  } else {
    for (size_t row = 0; row < hashes.size(); ++row) {
      hashes[row] = checked(hash_key(column.at(row), classes));
    }
  }
  return hashes;
}

// Compares rows of two lists of columns, without making Values where their words tell.
class KeyComparer {
 public:
  KeyComparer(std::span<const ValueColumn> left, std::span<const ValueColumn> right,
              Classes classes)
      : classes_(classes) {
    add(left, right);
  }

  bool are_same(size_t left_row, size_t right_row) const {
    for (const auto& [left, right] : flat_) {
      if (!same_scalar(left, left_row, right, right_row)) return false;
    }
    return same_others(left_row, right_row);
  }

  // `lefts` are by right row. No row's loads wait for another's, so their cache misses overlap.
  void forget_unlike(std::span<uint32_t> lefts) const {
    const auto keep_if = [&](const auto& is_same) {
      for (size_t row = 0; row < lefts.size(); ++row) {
        if (lefts[row] != kUnknown && !is_same(lefts[row], row)) lefts[row] = kUnknown;
      }
    };
    for (const auto& [left, right] : flat_) {
      if (has_entries(left.kind)) prefetch_texts(left, lefts);
      keep_if(
          [left, right](size_t one, size_t other) { return same_scalar(left, one, right, other); });
    }
    if (!others_.empty())
      keep_if([&](size_t one, size_t other) { return same_others(one, other); });
  }

 private:
  [[gnu::always_inline]] static bool same_scalar(const ScalarsView& left, size_t left_row,
                                                 const ScalarsView& right, size_t right_row) {
    if (left.is_none(left_row) || right.is_none(right_row)) {
      return left.is_none(left_row) == right.is_none(right_row);
    }
    return has_entries(left.kind) ? same_text(left.text_at(left_row), right.text_at(right_row))
                                  : left.word(left_row) == right.word(right_row);
  }

  static void prefetch_texts(const ScalarsView& column, std::span<const uint32_t> rows) {
    if (column.size == 0) return;
    for (const uint32_t row : rows) {
      const uint32_t known = std::min<uint32_t>(row, column.size - 1);
      __builtin_prefetch(column.text.data() + column.offsets[column.word(known)]);
    }
  }

  bool same_others(size_t left_row, size_t right_row) const {
    return std::ranges::all_of(others_, [&](const auto& pair) {
      return same_key(pair.first->at(left_row), pair.second->at(right_row), classes_);
    });
  }

  void add(std::span<const ValueColumn> lefts, std::span<const ValueColumn> rights) {
    for (size_t i = 0; i < lefts.size(); ++i) {
      const ValueColumn& left = lefts[i];
      const ValueColumn& right = rights[i];
      const std::optional<ScalarsView> own = left.scalars();
      const std::optional<ScalarsView> other = right.scalars();
      if (own && other && own->kind == other->kind && own->kind != Kind::kFloat &&
          own->kind != Kind::kDecimal) {
        flat_.emplace_back(*own, *other);
      } else if (!left.items().empty() && left.items().size() == right.items().size() &&
                 left.whole().kind == Kind::kTuple && right.whole().kind == Kind::kTuple) {
        add(left.items(), right.items());
      } else {
        others_.emplace_back(&left, &right);
      }
    }
  }

  Classes classes_;
  std::vector<std::pair<ScalarsView, ScalarsView>> flat_;
  std::vector<std::pair<const ValueColumn*, const ValueColumn*>> others_;
};

// False unless they are all flat and have no Nones.
bool list_flat(std::span<const ValueColumn> columns, std::vector<ScalarsView>& flat) {
  return std::ranges::all_of(columns, [&](const ValueColumn& column) {
    if (!column.items().empty()) return list_flat(column.items(), flat);
    const std::optional<ScalarsView> view = column.scalars();
    return view && view->nones == nullptr && (flat.push_back(*view), true);
  });
}

struct Repeats {
  std::vector<uint32_t> firsts;  // The rows that are like no earlier one, or not plainly so.
  std::vector<uint32_t> likes;   // By row: its place among those.
};

// Where rows share the entries of a text, most have the very words of that entry's last row. None
// if too few do.
std::optional<Repeats> find_repeats(const CallTable& table) {
  constexpr size_t kLeastRowsPerEntry = 4;
  std::vector<ScalarsView> flat;
  if (table.size() == 0 || !list_flat(table.keys, flat) || flat.empty()) return std::nullopt;
  const auto entries_of = [](const ScalarsView& view) { return view.offsets.size(); };
  std::swap(*std::ranges::max_element(flat, {}, entries_of), flat.back());
  const ScalarsView texts = flat.back();
  flat.pop_back();
  if (!has_entries(texts.kind) || entries_of(texts) * kLeastRowsPerEntry > table.size() ||
      !CW_OPTIMISE("repeats_by_entry")) {
    return std::nullopt;
  }
  Repeats repeats{std::vector<uint32_t>(table.size() + 1), std::vector<uint32_t>(table.size())};
  std::vector<uint32_t> by_entry(entries_of(texts));  // A place among the firsts, plus one.
  uint32_t count = 0;
  // It has no branch on the keys, which would be mispredicted.
  for (uint32_t row = 0; row < repeats.likes.size(); ++row) {
    uint32_t& last = by_entry[texts.word(row)];
    const uint32_t known = repeats.firsts[std::max(last, 1U) - 1];
    uint64_t differences = last == 0 ? 1 : 0;
    for (const ScalarsView& other : flat) {
      differences |= other.word(known) ^ other.word(row);
    }
    repeats.firsts[count] = row;
    const uint32_t is_new = differences != 0 ? 1 : 0;
    count += is_new;
    last = choose(is_new, count, last);
    repeats.likes[row] = last - 1;
  }
  repeats.firsts.resize(count);
  if (count > table.size() - table.size() / 4) return std::nullopt;
  return repeats;
}

}  // namespace

std::vector<uint64_t> hash_keys(const CallTable& table, Classes classes) {
  std::vector<uint64_t> hashes(table.size());
  for (const ValueColumn& column : table.keys) {
    std::ranges::transform(hashes, hash_column(column, classes), hashes.begin(), with_next_key);
  }
  return hashes;
}

void GroupIndex::reserve(size_t groups) {
  if (groups * 2 <= slots_.size()) return;
  const size_t mask = std::bit_ceil(std::max<size_t>(groups * 3, 16)) - 1;
  for (const uint64_t taken : std::exchange(slots_, std::vector<uint64_t>(mask + 1))) {
    if (taken == 0) continue;
    size_t slot = taken >> 32 & mask;
    while (slots_[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots_[slot] = taken;
  }
}

template <class Matches, class Add>
uint32_t GroupIndex::find_or_add(uint64_t hash, Matches matches, Add add) {
  if ((size() + 1) * 2 > slots_.size()) reserve(size() + 1);
  const size_t mask = slots_.size() - 1;
  size_t slot = hash & mask;
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    const uint32_t group = static_cast<uint32_t>(slots_[slot]) - 1;
    if (has_hash(slots_[slot], hash) && matches(group)) return group;
  }
  add();
  slots_[slot] = hash << 32 | ++size_;
  return size() - 1;
}

void GroupIndex::find_likely(std::span<const uint64_t> hashes, std::span<uint32_t> groups) const {
  constexpr size_t kRowsAhead = 16;
  const uint64_t* const slots = slots_.data();
  const size_t mask = slots_.size() - 1;
  for (size_t row = 0; row < groups.size(); ++row) {
    __builtin_prefetch(&slots[hashes[std::min(row + kRowsAhead, hashes.size() - 1)] & mask]);
    size_t slot = hashes[row] & mask;
    while (slots[slot] != 0 && !has_hash(slots[slot], hashes[row])) {
      slot = (slot + 1) & mask;
    }
    groups[row] = static_cast<uint32_t>(slots[slot]) - 1;
  }
}

uint32_t GroupIndex::insert(std::span<const Value> keys) {
  uint64_t hash = 0;
  for (const Value& key : keys) {
    hash = with_next_key(hash, checked(hash_key(key, classes_)));
  }
  const auto matches = [&](uint32_t group) {
    for (size_t i = 0; i < keys.size(); ++i) {
      if (!same_key(keys_[i].at(group), keys[i], classes_)) return false;
    }
    return true;
  };
  return find_or_add(hash, matches, [&] {
    for (size_t i = 0; i < keys.size(); ++i) {
      keys_[i].push_back(keys[i]);
    }
  });
}

std::vector<uint32_t> GroupIndex::insert_all(const CallTable& table) {
  std::optional<Repeats> repeats = find_repeats(table);
  if (!repeats) return insert_each(table);
  CallTable firsts{.ticks = std::vector<uint64_t>(repeats->firsts.size())};
  for (const ValueColumn& column : table.keys) {
    firsts.keys.push_back(pick(column, repeats->firsts));
  }
  return pick(insert_each(firsts), repeats->likes);
}

std::vector<uint32_t> GroupIndex::insert_each(const CallTable& table) {
  std::vector<uint32_t> groups(table.size(), kUnknown);
  if (groups.empty()) return groups;
  reserve(std::max(size(), groups.size()));
  const std::vector<uint64_t> hashes = hash_keys(table, classes_);
  const size_t known = size();
  const KeyComparer with_known(keys_, table.keys, classes_);
  const KeyComparer with_added(table.keys, table.keys, classes_);
  if (known > 0) {
    find_likely(hashes, groups);
    with_known.forget_unlike(groups);
  }
  std::vector<uint32_t> added;
  for (uint32_t row = 0; row < groups.size(); ++row) {
    constexpr size_t kRowsAhead = 8;
    if (groups[row] != kUnknown) continue;
    if (row + kRowsAhead < hashes.size()) {
      __builtin_prefetch(&slots_[hashes[row + kRowsAhead] & (slots_.size() - 1)]);
    }
    const auto matches = [&](uint32_t group) {
      return group < known ? with_known.are_same(group, row)
                           : with_added.are_same(added[group - known], row);
    };
    groups[row] = find_or_add(hashes[row], matches, [&] { added.push_back(row); });
  }
  for (size_t i = 0; i < keys_.size(); ++i) {
    keys_[i].append(table.keys[i], added);
  }
  return groups;
}

std::vector<ValueColumn> GroupIndex::take_keys() {
  size_ = 0;
  slots_.clear();
  return std::exchange(keys_, std::vector<ValueColumn>(keys_.size()));
}

}  // namespace chunkwise
