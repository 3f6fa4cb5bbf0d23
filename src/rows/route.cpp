#include "rows/route.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <ranges>
#include <utility>

#include "rows/hashed_keys.h"
#include "rows/head_search.h"
#include "rows/text_head.h"

namespace chunkwise::rows {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr size_t kHashFilterBits = 1 << 14;

// The str or bytes that `key` starts with, as it was before it was encoded.
std::optional<Bytes> leading_text(std::string_view key) {
  Bytes text;
  for (size_t i = 0; i + 1 < key.size(); ++i) {
    if (key[i] == '\0' && key[i + 1] != '\xff') {
      return key[i + 1] == '\1' ? std::optional(text) : std::nullopt;
    }
    text += key[i];
    if (key[i] == '\0') ++i;
  }
  return std::nullopt;
}

class Router {
 public:
  Router(const Schema& schema, std::span<const Key> cuts) : schema_(schema), cuts_(cuts) {
    const ColumnType type = schema.columns[schema.key.front()].type;
    if (type == ColumnType::kStr || type == ColumnType::kBytes) take_heads_from_texts();
    for (size_t i = 0; !stem_ && i < cuts.size(); ++i) {
      heads_.push_back(head_of(cuts[i].bytes));
    }
    take_seconds();
    take_places();
  }

  void route_all(ColumnBatch rows, std::span<uint32_t> hands) {
    rows_ = std::move(rows);
    if (stem_) return route_texts(hands);
    const auto load = [&](size_t first, std::span<uint64_t> heads) {
      settle_hot_keys(first, heads.size());
      load_heads(first, heads);
    };
    route(hands, load, [&](size_t row, size_t below) { return route_tie(row, below); });
  }

 private:
  static constexpr size_t kRowsAtOnce = 256;
  // Marks the hand of a head or a text that some cuts may lie inside: that of its first rows.
  static constexpr uint32_t kDivided = 1U << 31;

  template <class Load, class Untie>
  void route(std::span<uint32_t> hands, const Load& load, const Untie& untie) const {
    std::array<uint64_t, kRowsAtOnce> buffer{};
    for (size_t first = 0; first < hands.size(); first += kRowsAtOnce) {
      const auto heads = std::span(buffer).first(std::min(kRowsAtOnce, hands.size() - first));
      load(first, heads);
      search_->find(heads, &hands[first]);
      for (size_t i = 0; i < heads.size(); ++i) {
        uint32_t& hand = hands[first + i];
        hand = by_place_[hand];
        if (hand >= kDivided) [[unlikely]]
          hand = untie(first + i, hand - kDivided);
      }
    }
  }

  void take_places() {
    std::vector<uint64_t> distinct;
    for (uint32_t cut = 0; cut < heads_.size(); ++cut) {
      if (cut > 0 && heads_[cut - 1] == heads_[cut]) continue;
      distinct.push_back(heads_[cut]);
      by_place_.insert(by_place_.end(), {cut, cut | kDivided});
      if (seconds_.empty()) continue;
      if (seconds_[tie_ends_[cut] - 1] == 0) {
        by_place_.back() = tie_ends_[cut];
      } else {
        hot_places_.push_back(by_place_.size() - 1);
      }
    }
    by_place_.resize(by_place_.size() + 2, heads_.size());
    search_.emplace(std::move(distinct));
  }

  // Neighbours' positions lie close together, so all of them at a hot key mostly have one hand.
  void settle_hot_keys(size_t first, size_t count) {
    if (hot_places_.empty()) return;
    const auto [least, greatest] = std::ranges::minmax(std::span(last_keys() + first, count));
    for (const size_t place : hot_places_) {
      const uint32_t below = by_place_[place - 1];
      const uint32_t hand = hand_at(below, least);
      by_place_[place] = hand == hand_at(below, greatest) ? hand : below | kDivided;
    }
  }

  // Each entry of the dictionary is routed once.
  void route_texts(std::span<uint32_t> hands) {
    const ColumnView& leading = rows_.columns[schema_.key.front()];
    std::vector<uint32_t> by_code(leading.dictionary_size);
    const auto load = [&](size_t first, std::span<uint64_t> heads) {
      for (size_t i = 0; i < heads.size(); ++i) {
        heads[i] = head_after_stem(leading.entry(first + i));
      }
    };
    route(by_code, load, [&](size_t code, size_t below) {
      const std::string_view text = leading.entry(code);
      uint32_t hand = std::lower_bound(&texts_[below], &texts_.back() + 1, text) - texts_.data();
      const auto has_text = [&] { return hand < texts_.size() && texts_[hand] == text; };
      if (has_text() && rests_[hand].empty()) ++hand;
      return has_text() ? hand | kDivided : hand;
    });
    const auto* const codes = static_cast<const uint32_t*>(leading.values);
    for (size_t row = 0; row < hands.size(); ++row) {
      hands[row] = by_code[codes[row]];
      if (hands[row] >= kDivided) hands[row] = route_within_text(row, hands[row] - kDivided);
    }
  }

  // The row has the text of cut `first`, which lies inside it.
  uint32_t route_within_text(size_t row, uint32_t first) {
    const ColumnIndex last = schema_.key.back();
    if (schema_.key.size() != 2 || schema_.columns[last].type != ColumnType::kInt) {
      return route_by_key(row, first);
    }
    const uint64_t second =
        static_cast<const uint64_t*>(rows_.columns[last].values)[row] ^ kSignBit;
    uint32_t hand = first;
    for (; hand < text_ends_[first]; ++hand) {
      if (rests_[hand].size() != kIntKeyBytes) return route_by_key(row, first);
      if (head_of(rests_[hand]) > second) break;
    }
    return hand;
  }

  // Encoding a text is slow, and texts often start alike. So their heads are the eight bytes after
  // what all the cuts share.
  void take_heads_from_texts() {
    std::vector<Bytes> texts;
    for (const Key& cut : cuts_) {
      std::optional<Bytes> text = leading_text(cut.bytes);
      if (!text) return;
      texts.push_back(std::move(*text));
    }
    // One cut shares all of itself, and every row before it would then tie with it.
    const size_t shared =
        std::ranges::mismatch(texts.front(), texts.back()).in1 - texts.front().begin();
    stem_ =
        texts.front().substr(0, shared == texts.front().size() && shared > 0 ? shared - 1 : shared);
    for (const Bytes& text : texts) {
      heads_.push_back(head_after_stem(text));
      text_ends_.push_back(std::ranges::upper_bound(texts, text) - texts.begin());
    }
    for (const std::string_view cut : cuts_ | std::views::transform(&Key::bytes)) {
      rests_.push_back(cut.substr(leading_prefix(schema_, cut).size()));
    }
    texts_ = std::move(texts);
  }

  uint64_t head_after_stem(std::string_view text) const {
    const std::string_view stem = *stem_;
    // Stems are short, and calling memcmp costs more than this.
    for (size_t i = 0; i < stem.size(); ++i) {
      if (i == text.size()) return 0;
      if (text[i] != stem[i]) return uint8_t(text[i]) < uint8_t(stem[i]) ? 0 : UINT64_MAX;
    }
    return head_of(text.substr(stem_->size()));
  }

  void load_heads(size_t first, std::span<uint64_t> heads) {
    const Column& column = schema_.columns[schema_.key.front()];
    const ColumnView& leading = rows_.columns[schema_.key.front()];
    if (is_word(column.type)) {
      const uint64_t* values = static_cast<const uint64_t*>(leading.values) + first;
      for (size_t i = 0; i < heads.size(); ++i) {
        heads[i] = values[i] ^ kSignBit;
      }
      return;
    }
    for (size_t i = 0; i < heads.size(); ++i) {
      heads[i] = head_of(key_of(first + i));
    }
  }

  std::string_view key_of(size_t row) {
    key_.clear();
    append_key(key_, schema_, rows_, row);
    return key_;
  }

  const int64_t* last_keys() const {
    return static_cast<const int64_t*>(rows_.columns[schema_.key.back()].values);
  }

  // The row's head is that of the cut after those `below` it.
  uint32_t route_tie(size_t row, size_t below) {
    return seconds_.empty() ? route_by_key(row, below) : hand_at(below, last_keys()[row]);
  }

  uint32_t hand_at(size_t below, int64_t last_key) const {
    const uint64_t second = static_cast<uint64_t>(last_key) ^ kSignBit;
    size_t hand = below;
    for (size_t step = std::bit_floor(tie_ends_[below] - below); step > 0; step /= 2) {
      const size_t probe = std::min(hand + step, tie_ends_[below]) - 1;
      hand = seconds_[probe] <= second ? probe + 1 : hand;
    }
    return hand;
  }

  // For a key of one or two ints, and cuts with one or both.
  void take_seconds() {
    const auto is_int = [&](ColumnIndex i) { return is_word(schema_.columns[i].type); };
    const auto has_whole_fields = [&](const Key& cut) {
      return cut.bytes.size() == kIntKeyBytes ||
             cut.bytes.size() == kIntKeyBytes * schema_.key.size();
    };
    if (schema_.key.size() > 2 || !std::ranges::all_of(schema_.key, is_int) ||
        !std::ranges::all_of(cuts_, has_whole_fields)) {
      return;
    }
    const auto heads = std::span(heads_).first(cuts_.size());
    for (size_t i = 0; i < cuts_.size(); ++i) {
      seconds_.push_back(head_of(std::string_view(cuts_[i].bytes).substr(kIntKeyBytes)));
      tie_ends_.push_back(std::ranges::upper_bound(heads, heads[i]) - heads.begin());
    }
  }

  uint32_t route_by_key(size_t row, size_t below) {
    const auto text_of = [](const Key& cut) { return std::string_view(cut.bytes); };
    return std::ranges::upper_bound(cuts_.subspan(below), key_of(row), {}, text_of) - cuts_.begin();
  }

  const Schema& schema_;
  ColumnBatch rows_;
  std::span<const Key> cuts_;
  std::vector<uint64_t> heads_;
  std::vector<uint64_t> seconds_;  // By cut, as are these:
  std::vector<size_t> tie_ends_;   // The first cut with a greater head.
  std::optional<HeadSearch> search_;
  std::vector<uint32_t> by_place_;  // The hand for each place that the search gives.
  std::vector<size_t> hot_places_;  // Of heads with cuts inside. Their hands depend on the batch.
  std::optional<Bytes> stem_;
  // With a stem, by cut: its leading text, what follows that, and the first with a greater text.
  std::vector<Bytes> texts_;
  std::vector<std::string_view> rests_;
  std::vector<size_t> text_ends_;
  Bytes key_;
};

// Whether each cut that goes on after its hash does so with the value of the rows with that hash.
bool cuts_agree(const Column& column, const ColumnView& leading, std::span<const int64_t> hashes,
                std::span<const Key> cuts) {
  std::vector<std::pair<int64_t, std::string_view>> inner;
  std::bitset<kHashFilterBits> may_be_inner;
  for (const Key& cut : cuts) {
    if (cut.bytes.size() <= kIntKeyBytes) continue;
    inner.emplace_back(read_key_int(cut.bytes), cut.bytes);
    may_be_inner.set(static_cast<uint64_t>(inner.back().first) % kHashFilterBits);
  }
  Bytes key;
  const auto starts_with = [&](std::string_view cut, const Field& field) {
    key.clear();
    append_key_field(key, column, field);
    return cut.starts_with(key);
  };
  if (!is_text(column.type) || inner.empty()) {
    return std::ranges::all_of(std::views::values(inner), [&](std::string_view cut) {
      return cut.size() >= 2 * kIntKeyBytes &&
             starts_with(cut, read_key_int(cut.substr(kIntKeyBytes)));
    });
  }
  std::vector<std::optional<int64_t>> by_code(leading.dictionary_size);
  for (size_t row = 0; row < hashes.size(); ++row) {
    by_code[static_cast<const uint32_t*>(leading.values)[row]] = hashes[row];
  }
  for (uint32_t code = 0; code < by_code.size(); ++code) {
    const std::optional<int64_t> hash = by_code[code];
    if (!hash || !may_be_inner[static_cast<uint64_t>(*hash) % kHashFilterBits]) continue;
    const auto hash_of = [](const auto& cut) { return cut.first; };
    for (const auto& [same, cut] : std::ranges::equal_range(inner, *hash, {}, hash_of)) {
      if (!starts_with(cut, leading.entry(code))) return false;
    }
  }
  return true;
}

// For cuts that are only hashes. Those fall evenly, so a table of the high bits nearly routes them.
void route_between_hashes(ColumnType type, const ColumnView& leading, std::span<const Key> cuts,
                          std::span<uint32_t> hands) {
  constexpr int kMoreBits = 5;
  std::vector<uint64_t> lasts;  // By hand: the greatest that it may have.
  for (const Key& cut : cuts) {
    lasts.push_back(head_of(cut.bytes) - 1);
  }
  const uint64_t least = lasts.front();
  const uint64_t greatest = lasts.back() + 1;
  lasts.push_back(UINT64_MAX);
  const int shift = std::max(
      0, int(std::bit_width(greatest - least)) - int(std::bit_width(cuts.size())) - kMoreBits);
  std::vector<uint32_t> firsts(((greatest - least) >> shift) + 1);
  for (uint64_t i = 0, hand = 0; i < firsts.size(); firsts[i++] = hand) {
    while (lasts[hand] < least + (i << shift)) {
      ++hand;
    }
  }
  const auto hand_of = [=, lasts = lasts.data(), firsts = firsts.data()](int64_t hash) {
    const uint64_t head = static_cast<uint64_t>(hash) ^ kSignBit;
    uint32_t hand = firsts[(std::clamp(head, least, greatest) - least) >> shift];
    while (lasts[hand] < head) {
      ++hand;
    }
    return hand;
  };
  if (!is_text(type)) {
    const std::span words(static_cast<const int64_t*>(leading.values), hands.size());
    std::array<int64_t, 256> buffer{};
    for (size_t first = 0; first < words.size(); first += buffer.size()) {
      const auto hashes = std::span(buffer).first(std::min(buffer.size(), words.size() - first));
      find_leading_hashes(type, {&words[first]}, hashes);
      std::ranges::transform(hashes, &hands[first], hand_of);
    }
    return;
  }
  std::vector<uint32_t> by_code(leading.dictionary_size);
  for (uint32_t code = 0; code < by_code.size(); ++code) {
    by_code[code] = hand_of(leading_hash(leading.entry(code)));
  }
  const std::span codes(static_cast<const uint32_t*>(leading.values), hands.size());
  std::ranges::transform(codes, hands.begin(), [&](uint32_t code) { return by_code[code]; });
}

bool are_hashes(const Schema& schema, std::span<const Key> cuts) {
  const auto is_hash = [](const Key& cut) { return cut.bytes.size() == kIntKeyBytes; };
  return schema.is_hashed() && std::ranges::all_of(cuts, is_hash) &&
         head_of(cuts.front().bytes) > 0;
}

void route_by_hash(const Schema& schema, const ColumnBatch& rows, std::span<const Key> cuts,
                   std::span<uint32_t> hands) {
  const ColumnIndex leading = schema.key.front();
  if (are_hashes(schema, cuts)) {
    return route_between_hashes(schema.columns[leading].type, rows.columns[leading], cuts, hands);
  }
  const HashedKeys hashed(schema, rows);
  if (!cuts_agree(schema.columns[leading], rows.columns[leading], hashed.hashes, cuts)) {
    for (size_t row = 0; row < rows.size; ++row) {
      Key key;
      append_key(key.bytes, schema, rows, row);
      hands[row] = std::ranges::upper_bound(cuts, key) - cuts.begin();
    }
    return;
  }
  std::vector<Key> shortened;
  for (const auto& [cut] : cuts) {
    shortened.push_back(
        {cut.substr(0, kIntKeyBytes) + cut.substr(leading_prefix(schema, cut).size())});
  }
  Router(hashed.schema, shortened).route_all(hashed.rows, hands);
}

}  // namespace

void route(const Schema& schema, const ColumnBatch& rows, std::span<const Key> cuts,
           std::span<uint32_t> hands) {
  if (cuts.empty()) {
    std::ranges::fill(hands, 0);
  } else if (schema.is_hashed()) {
    route_by_hash(schema, rows, cuts, hands);
  } else {
    Router(schema, cuts).route_all(rows, hands);
  }
}

}  // namespace chunkwise::rows
