#include "machine/word_indexes.h"

#include <bit>
#include <random>

#include "machine/builtins.h"
#include "machine/order.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kMostKeys = 1 << 21;
constexpr uint32_t kFree = UINT32_MAX;

// These may equal an int without being one.
constexpr Tags kLookalikes = Tag::kBool | Tag::kFloat | Tag::kDecimal | Tag::kBuilt | Tag::kObject;

// Gives each slot the number of its key. False if these multipliers will not do.
bool place(const WordIndex& index, std::span<const int64_t> keys, bool may_repeat,
           std::vector<uint32_t>& slots) {
  constexpr int kMostEvictions = 200;
  constexpr size_t kAhead = 16;
  slots.assign((UINT64_MAX >> index.shift) + 1, kFree);
  const auto slot_of = [&](size_t number, int choice) {
    return keys[number] * index.multipliers[choice] >> index.shift;
  };
  for (uint32_t number = 0; number < keys.size(); ++number) {
    if (number + kAhead < keys.size()) {
      __builtin_prefetch(&slots[slot_of(number + kAhead, 0)]);
      __builtin_prefetch(&slots[slot_of(number + kAhead, 1)]);
    }
    const auto has_it = [&](int choice) {
      const uint32_t other = slots[slot_of(number, choice)];
      return other != kFree && keys[other] == keys[number];
    };
    if (may_repeat && (has_it(0) || has_it(1))) continue;
    size_t slot = slot_of(number, slots[slot_of(number, 0)] == kFree ? 0 : 1);
    uint32_t homeless = std::exchange(slots[slot], number);
    for (int evictions = 0; homeless != kFree; ++evictions) {
      if (evictions == kMostEvictions) return false;
      slot ^= slot_of(homeless, 0) ^ slot_of(homeless, 1);
      std::swap(homeless, slots[slot]);
    }
  }
  return true;
}

// Sets the multipliers and the shift. Empty if none were found.
std::vector<uint32_t> arrange(WordIndex& index, std::span<const int64_t> keys, bool may_repeat) {
  constexpr int kMostDoublings = 2;
  // A small table is read by permuting (small_gathers.h), so it is worth many tries.
  constexpr size_t kMostSmallKeys = kSmallTableSize * 3 / 4;
  const bool is_small = keys.size() <= kMostSmallKeys;
  index.shift =
      std::countl_zero(is_small ? kSmallTableSize : std::bit_ceil(keys.size() * 9 / 4)) + 1;
  std::mt19937_64 random;  // NOLINT(cert-msc51-cpp, cert-msc32-c): any odd numbers will do.
  std::vector<uint32_t> slots;
  for (int doublings = 0; doublings <= kMostDoublings; ++doublings, --index.shift) {
    for (int tries = is_small ? 32 : 4; tries > 0; --tries) {
      index.multipliers = {random() | 1, random() | 1};
      if (place(index, keys, may_repeat, slots)) return slots;
    }
  }
  return {};
}

}  // namespace

// With the first multipliers and shift, no key is led to itself.
WordIndexes::Arrays::Arrays() {
  resize(0, 0);
  keys[0] = -1;
}

void WordIndexes::Arrays::resize(size_t slots, size_t values) {
  keys.resize(std::max(slots, kSmallTableSize));
  tags.resize(std::max(values, kSmallTableSize));
  words.resize(tags.size());
  index.keys = keys.data();
  index.tags = tags.data();
  index.words = words.data();
}

bool WordIndexes::Arrays::fill(const Machine& machine, Cell container, Tag key) {
  const bool is_dict = is(container, kDicts);
  std::vector<int64_t> own_keys;
  std::vector<Cell> values;
  Cell at_none;
  bool is_whole = true;
  const auto add = [&](Cell each, Cell value) {
    each = plain_form(machine, each);
    is_whole &= !is(each, kLookalikes) && value.tag != Tag::kFailed;
    if (each.tag == Tag::kNone) at_none = value;
    if (each.tag != key) return;
    own_keys.push_back(each.word);
    if (is_dict) values.push_back(value);
  };
  if (is(container, kTables)) {
    for_each_entry(table_of(container), add);
  } else {
    for (const Cell item : sequence_of(container).cells())
      add(item, Cell::none());
  }
  if (!is_whole) return false;
  const auto slots = own_keys.empty() ? std::vector<uint32_t>()
                                      : arrange(index, own_keys, is(container, kIndexables));
  if (slots.empty() != own_keys.empty()) return false;

  resize(slots.size(), is_dict ? slots.size() + 1 : 0);
  const auto set_value = [&](size_t slot, Cell value) {
    tags[slot] = static_cast<int64_t>(value.tag);
    words[slot] = value.word;
  };
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    const uint32_t number = slots[slot] == kFree ? 0 : slots[slot];
    keys[slot] = own_keys[number];
    if (is_dict) set_value(slot, values[number]);
  }
  if (is_dict) set_value(slots.size(), at_none);
  index.none = at_none.bound() ? std::ssize(slots) : WordIndex::kAbsent;
  index.is_whole = 1;
  return true;
}

const WordIndex& WordIndexes::of(Cell container, Tag key) {
  if (!is(container, kDicts | kSets | kIndexables) || object_of(container).size > kMostKeys)
    return blank();
  const auto [known, is_new] = arrays_.try_emplace({container.word, key});
  if (auto made = is_new ? std::make_unique<Arrays>() : nullptr;
      made && made->fill(machine_, container, key))
    known->second = std::move(made);
  return known->second ? known->second->index : blank();
}

int64_t WordIndexes::find(Cell container, Cell key) {
  if (!is(container, kTables)) return contains(machine_, container, key) ? 0 : WordIndex::kAbsent;
  const Cell* const value = codegen::find(machine_, table_of(container), key);
  if (value == nullptr) return WordIndex::kAbsent;
  blank_.tags[0] = static_cast<int64_t>(value->tag);
  blank_.words[0] = value->word;
  return 0;
}

}  // namespace chunkwise::codegen
