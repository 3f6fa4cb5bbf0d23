#include "runtime/group_index.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "program/compare.h"
#include "program/flat_keys.h"

namespace chunkwise {
namespace {

using Classes = std::span<const Class>;

uint64_t checked(std::optional<uint64_t> hash) {
  if (!hash) throw CannotFold("a key is NaN, or only CPython can tell its equals");
  return *hash;
}

uint64_t with_next_key(uint64_t hash, uint64_t part) {
  return std::rotl(hash, 23) * 3 + part;
}

bool is_keyed_by_items(const ValueColumn& column, Classes classes) {
  return !column.items().empty() && identity_before_items(column.whole(), classes);
}

uint64_t hash_scalar(const ScalarsView& view, size_t row) {
  const Kind kind = view.kind_at(row);
  if (has_entries(kind)) return hash_text(kind, view.text_at(row));
  if (kind == Kind::kFloat || kind == Kind::kDecimal) {
    if (const std::optional<uint64_t> hash = hash_number_word(kind, view.word(row))) return *hash;
  }
  return checked(hash_key(view.at(row)));
}

// The hash_key of each row.
std::vector<uint64_t> hash_column(const ValueColumn& column, Classes classes) {
  std::vector<uint64_t> hashes(column.size(), static_cast<uint64_t>(Kind::kTuple));
  if (is_keyed_by_items(column, classes)) {
    for (const ValueColumn& item : column.items()) {
      std::ranges::transform(hashes, hash_column(item, classes), hashes.begin(), mix_hash);
    }
  } else if (const auto* integers = column.integers()) {
    std::ranges::transform(*integers, hashes.begin(), hash_integer);
  } else if (const std::optional<ScalarsView> view = column.scalars()) {
    for (size_t row = 0; row < hashes.size(); ++row) {
      hashes[row] = hash_scalar(*view, row);
    }
  } else {
    for (size_t row = 0; row < hashes.size(); ++row) {
      hashes[row] = checked(hash_key(column.at(row), classes));
    }
  }
  return hashes;
}

// Compares rows of two lists of columns, without making Values where their words tell. They have
// been hashed, so none is a NaN.
class KeyComparer {
 public:
  KeyComparer(std::span<const ValueColumn> left, std::span<const ValueColumn> right,
              Classes classes)
      : classes_(classes) {
    add(left, right);
  }

  bool are_same(size_t left_row, size_t right_row) const {
    for (const auto& [left, right] : flat_) {
      if (left.is_none(left_row) != right.is_none(right_row)) return false;
      if (left.is_none(left_row)) continue;
      if (has_entries(left.kind) ? left.text_at(left_row) == right.text_at(right_row)
                                 : left.word(left_row) == right.word(right_row)) {
        continue;
      }
      const bool has_spellings = left.kind == Kind::kFloat || left.kind == Kind::kDecimal;
      if (!has_spellings || !same_key(left.at(left_row), right.at(right_row))) return false;
    }
    return std::ranges::all_of(others_, [&](const auto& pair) {
      return same_key(pair.first->at(left_row), pair.second->at(right_row), classes_);
    });
  }

 private:
  void add(std::span<const ValueColumn> lefts, std::span<const ValueColumn> rights) {
    for (size_t i = 0; i < lefts.size(); ++i) {
      const ValueColumn& left = lefts[i];
      const ValueColumn& right = rights[i];
      const std::optional<ScalarsView> own = left.scalars();
      const std::optional<ScalarsView> other = right.scalars();
      if (own && other && own->kind == other->kind) {
        flat_.emplace_back(*own, *other);
      } else if (!left.items().empty() && left.items().size() == right.items().size() &&
                 left.whole() == right.whole() && is_keyed_by_items(left, classes_)) {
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

}  // namespace

std::vector<uint64_t> hash_keys(const CallTable& table, Classes classes) {
  std::vector<uint64_t> hashes(table.size());
  for (const ValueColumn& column : table.keys) {
    std::ranges::transform(hashes, hash_column(column, classes), hashes.begin(), with_next_key);
  }
  return hashes;
}

void GroupSlots::reserve(size_t groups) {
  if (groups * 2 <= slots_.size()) return;
  slots_.assign(std::bit_ceil(std::max<size_t>(groups * 3, 16)), 0);
  const size_t mask = slots_.size() - 1;
  for (uint32_t group = 0; group < size(); ++group) {
    size_t slot = hashes_[group] & mask;
    while (slots_[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots_[slot] = group + 1;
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
  return slots_.find_or_add(hash, matches, [&] {
    for (size_t i = 0; i < keys.size(); ++i) {
      keys_[i].push_back(keys[i]);
    }
  });
}

std::vector<uint32_t> GroupIndex::insert_all(const CallTable& table) {
  std::vector<uint32_t> groups(table.size());
  if (groups.empty()) return groups;
  slots_.reserve(std::max(size(), groups.size()));
  const std::vector<uint64_t> hashes = hash_keys(table, classes_);
  const size_t known = size();
  const KeyComparer with_known(keys_, table.keys, classes_);
  const KeyComparer with_added(table.keys, table.keys, classes_);
  std::vector<uint32_t> added;
  for (uint32_t row = 0; row < groups.size(); ++row) {
    constexpr size_t kRowsAhead = 8;
    if (row + kRowsAhead < hashes.size()) slots_.prefetch(hashes[row + kRowsAhead]);
    const auto matches = [&](uint32_t group) {
      return group < known ? with_known.are_same(group, row)
                           : with_added.are_same(added[group - known], row);
    };
    groups[row] = slots_.find_or_add(hashes[row], matches, [&] { added.push_back(row); });
  }
  for (size_t i = 0; i < keys_.size(); ++i) {
    keys_[i].append(table.keys[i], added);
  }
  return groups;
}

std::vector<ValueColumn> GroupIndex::take_keys() {
  slots_.clear();
  return std::exchange(keys_, std::vector<ValueColumn>(keys_.size()));
}

}  // namespace chunkwise
