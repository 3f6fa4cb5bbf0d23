// All hands get the same head for an array, which covers those of all the batches. So every size is
// known before a number is read. Arrays are written in the order that they lie in, and each in the
// order of its rows, so a write that runs past its end spoils only what is yet to be written.
#include "rows/scatter.h"

#include <algorithm>
#include <array>
#include <boost/core/noinit_adaptor.hpp>
#include <utility>

#include "base/choose.h"
#include "base/error.h"
#include "base/packed_columns.h"
#include "rows/text_index.h"

namespace chunkwise::rows {
namespace {

using packed::Head;
using packed::Numbers;
using Array = Numbers packed::Column::*;

// Every hand gets a whole dictionary if it has this many rows for each entry, and the entries are
// few.
constexpr size_t kRowsPerSharedEntry = 4;
constexpr size_t kMostSharedEntries = 256;

// Its items are not zeroed when it grows.
template <class T>
using Unset = std::vector<T, boost::noinit_adaptor<std::allocator<T>>>;

// How a text column is dealt.
struct Texts {
  struct Copy {
    const char* text;
    uint32_t length;
    uint32_t hand;
  };

  Unset<uint32_t> codes;                // By row, in its hand. Empty if each has its own entry.
  Unset<Copy> copies;                   // In the order of each hand's entries.
  std::vector<packed::TextHead> sizes;  // By hand.
  Head code_head;
  Head length_head;

  void add(std::string_view text, uint32_t hand) {
    copies.push_back({text.data(), static_cast<uint32_t>(text.size()), hand});
    ++sizes[hand].entries;
    sizes[hand].bytes += text.size();
  }
};

class Scatterer {
 public:
  Scatterer(const Schema& schema, std::span<const PackedRows> batches,
            std::span<const uint32_t> routes, size_t hands)
      : schema_(schema),
        routes_(routes),
        counts_(hands),
        places_(routes.size()),
        texts_(schema.columns.size()) {
    for (const PackedRows& batch : batches) {
      batches_.push_back(packed::columns_of(schema, batch));
    }
    for (size_t row = 0; row < routes.size(); ++row) {
      places_[row] = counts_[routes[row]]++;
    }
    for (uint32_t hand = 0; hand < hands; ++hand) {
      if (counts_[hand] > 0) used_.push_back(hand);
    }
  }

  std::vector<PackedRows> run() && {
    for (ColumnIndex index = 0; index < schema_.columns.size(); ++index) {
      if (is_text(schema_.columns[index].type)) plan_texts(index);
    }
    std::vector<PackedRows> hands = make_hands();
    for (ColumnIndex index = 0; index < schema_.columns.size(); ++index) {
      const Column& column = schema_.columns[index];
      if (column.nullable) write_numbers(index, &packed::Column::nulls);
      is_text(column.type) ? write_texts(texts_[index])
                           : write_numbers(index, &packed::Column::values);
    }
    return hands;
  }

 private:
  Head head_of(ColumnIndex index, Array array) const {
    __int128 least = INT64_MAX;
    __int128 greatest = INT64_MIN;
    std::array<bool, 2> has_cents{};
    for (const auto& batch : batches_) {
      const Numbers& numbers = batch[index].*array;
      if (numbers.count == 0) continue;
      has_cents[numbers.head.in_cents != 0 ? 1 : 0] = true;
      const __int128 base = static_cast<int64_t>(numbers.head.base);
      least = std::min(least, base);
      greatest =
          std::max(greatest, base + numbers.head.span + (numbers.count - 1) * numbers.head.step);
    }
    if (has_cents[0] && has_cents[1]) return {.span = UINT64_MAX};
    return {.base = static_cast<uint64_t>(least),
            .span = static_cast<uint64_t>(std::clamp<__int128>(greatest - least, 0, UINT64_MAX)),
            .in_cents = has_cents[1] ? uint8_t{1} : uint8_t{0}};
  }

  // Calls `visit` with each batch's first row, and with the column's codes and dictionary there.
  template <class Visit>
  bool for_each_dictionary(ColumnIndex index, const Visit& visit) {
    std::vector<uint32_t> codes;
    std::vector<uint32_t> offsets;
    for (size_t first = 0; const auto& batch : batches_) {
      const packed::Column& column = batch[index];
      codes.resize(column.values.count);
      offsets.resize(column.lengths.count + 1);
      column.read_codes(codes.data());
      column.read_offsets(offsets.data() + 1);
      const ColumnView view{.offsets = offsets.data(),
                            .text = column.text.data(),
                            .dictionary_size = static_cast<uint32_t>(column.lengths.count)};
      if (!visit(std::exchange(first, first + codes.size()), codes, view)) return false;
    }
    return true;
  }

  void plan_texts(ColumnIndex index) {
    uint64_t entries = 0;
    for (const auto& batch : batches_) {
      entries += batch[index].lengths.count;
    }
    Texts& texts = texts_[index];
    texts.sizes.resize(counts_.size());
    texts.codes.resize(routes_.size());
    if (entries * kRowsPerSharedEntry > routes_.size() || !share_dictionary(index)) {
      divide_dictionaries(index);
    }
    uint32_t shortest = UINT32_MAX;
    uint32_t longest = 0;
    uint64_t bytes = 0;
    for (const Texts::Copy& copy : texts.copies) {
      shortest = std::min(shortest, copy.length);
      longest = std::max(longest, copy.length);
      bytes += copy.length;
    }
    if (bytes > UINT32_MAX) throw Error(ErrorCode::kLimitExceeded, "rows hold over 4 GiB of text");
    texts.length_head = {shortest, longest - shortest};
    const uint32_t most = std::ranges::max(texts.sizes, {}, &packed::TextHead::entries).entries;
    texts.code_head = texts.codes.empty() ? Head{.step = 1} : Head{.span = most - 1};
  }

  bool share_dictionary(ColumnIndex index) {
    const size_t most =
        std::min(kMostSharedEntries, routes_.size() / used_.size() / kRowsPerSharedEntry);
    Texts& texts = texts_[index];
    TextIndex shared;
    std::vector<uint32_t> recoded;
    const auto recode = [&](size_t first, std::span<const uint32_t> codes, const ColumnView& view) {
      recoded.resize(view.dictionary_size);
      for (uint32_t code = 0; code < view.dictionary_size; ++code) {
        recoded[code] = shared.insert(view.entry(code));
        if (shared.texts().size() > most) return false;
      }
      std::ranges::transform(codes, texts.codes.data() + first,
                             [&](uint32_t code) { return recoded[code]; });
      return true;
    };
    if (!for_each_dictionary(index, recode)) return false;
    for (const uint32_t hand : used_) {
      for (const std::string_view text : shared.texts()) {
        texts.add(text, hand);
      }
    }
    return true;
  }

  // An entry is copied once for each hand that has it, if the pairs are few. Otherwise it is copied
  // again whenever one of its rows goes to another hand than the last did.
  void divide_dictionaries(ColumnIndex index) {
    Texts& texts = texts_[index];
    texts.copies.resize(routes_.size() + 1);
    size_t copied = 0;
    std::vector<uint64_t> lasts;  // A hand plus one, over the entry's code there.
    for_each_dictionary(index, [&](size_t first, std::span<const uint32_t> codes, ColumnView view) {
      const bool by_hand = view.dictionary_size * counts_.size() <= codes.size();
      const size_t stride = by_hand ? counts_.size() : 1;
      const uint32_t hand_mask = by_hand ? UINT32_MAX : 0;
      lasts.assign(view.dictionary_size * stride, 0);
      uint64_t* const known = lasts.data();
      const uint32_t* const routes = routes_.data() + first;
      uint32_t* const out = texts.codes.data() + first;
      packed::TextHead* const sizes = texts.sizes.data();
      Texts::Copy* copy = texts.copies.data() + copied;
      // It has no branch on the codes, which would be mispredicted.
      for (size_t row = 0; row < codes.size(); ++row) {
        const uint32_t hand = routes[row];
        const std::string_view text = view.entry(codes[row]);
        uint64_t& last = known[codes[row] * stride + (hand & hand_mask)];
        const uint32_t is_new = last >> 32 != hand + 1 ? 1 : 0;
        const packed::TextHead size = sizes[hand];
        const uint32_t code = choose(is_new, size.entries, static_cast<uint32_t>(last));
        last = uint64_t{hand + 1} << 32 | code;
        *copy = {text.data(), static_cast<uint32_t>(text.size()), hand};
        sizes[hand] = {size.entries + is_new, size.bytes + is_new * copy->length};
        copy += is_new;
        out[row] = code;
      }
      copied = copy - texts.copies.data();
      return true;
    });
    texts.copies.resize(copied);
    if (copied == routes_.size()) texts.codes.clear();
  }

  std::vector<PackedRows> make_hands() {
    size_t heads = packed::kSlack;
    size_t packed_row = 0;
    size_t plain_row = 0;
    const auto add = [&](const Head& head, size_t plain) {
      heads += sizeof head;
      packed_row += head.width();
      plain_row += plain;
    };
    for (ColumnIndex index = 0; const Column& column : schema_.columns) {
      if (column.nullable) add(head_of(index, &packed::Column::nulls), 1);
      add(is_text(column.type) ? texts_[index].code_head : head_of(index, &packed::Column::values),
          value_width(column.type));
      ++index;
    }
    std::vector<PackedRows> hands(counts_.size());
    next_.resize(counts_.size());
    for (const uint32_t index : used_) {
      PackedRows& hand = hands[index];
      hand = {.size = counts_[index], .plain_bytes = counts_[index] * plain_row};
      size_t bytes = heads + hand.size * packed_row;
      for (const Texts& texts : texts_) {
        if (texts.sizes.empty()) continue;
        const packed::TextHead size = texts.sizes[index];
        bytes += sizeof size + sizeof(Head) + size.entries * texts.length_head.width() + size.bytes;
        hand.plain_bytes += (size.entries + size_t{1}) * sizeof(uint32_t) + size.bytes;
      }
      hand.bytes.resize(bytes);
      next_[index] = hand.bytes.data();
    }
    return hands;
  }

  // `fill` gets a function that writes a row's distance from the head's base.
  template <class Fill>
  void write_array(const Head& head, const Fill& fill) {
    for (const uint32_t hand : used_) {
      packed::put(next_[hand], head);
    }
    const size_t width = head.width();
    if (width == 0) return;
    fill([starts = next_.data(), routes = routes_.data(), places = places_.data(), width](
             size_t row, uint64_t distance) {
      packed::put_distance(starts[routes[row]] + places[row] * width, distance);
    });
    for (const uint32_t hand : used_) {
      next_[hand] += counts_[hand] * width;
    }
  }

  void write_numbers(ColumnIndex index, Array array) {
    const Head head = head_of(index, array);
    write_array(head, [&](const auto write) {
      for (size_t first = 0; const auto& batch : batches_) {
        const Numbers& numbers = batch[index].*array;
        if (numbers.head.in_cents != 0 && head.in_cents == 0) {
          numbers.for_each(0, [=](size_t i, uint64_t cents) {
            write(first + i, packed::float_of_cents(cents));
          });
        } else {
          numbers.for_each(-head.base,
                           [=](size_t i, uint64_t distance) { write(first + i, distance); });
        }
        first += numbers.count;
      }
    });
  }

  void write_texts(const Texts& texts) {
    write_array(texts.code_head, [&](const auto write) {
      for (size_t row = 0; const uint32_t code : texts.codes) {
        write(row++, code);
      }
    });
    for (const uint32_t hand : used_) {
      packed::put(next_[hand], texts.sizes[hand]);
      packed::put(next_[hand], texts.length_head);
    }
    char** const next = next_.data();
    if (const size_t width = texts.length_head.width(); width > 0) {
      for (const Texts::Copy copy : texts.copies) {
        packed::put_distance(std::exchange(next[copy.hand], next[copy.hand] + width),
                             copy.length - texts.length_head.base);
      }
    }
    for (const Texts::Copy copy : texts.copies) {
      char* const to = std::exchange(next[copy.hand], next[copy.hand] + copy.length);
      // A copy of a fixed size needs no call.
      if (copy.length <= packed::kSlack) {
        std::memcpy(to, copy.text, packed::kSlack);
      } else {
        std::memcpy(to, copy.text, copy.length);
      }
    }
  }

  const Schema& schema_;
  std::vector<std::vector<packed::Column>> batches_;
  std::span<const uint32_t> routes_;
  std::vector<uint32_t> counts_;  // By hand.
  Unset<uint32_t> places_;        // By row, in its hand.
  std::vector<uint32_t> used_;    // The hands with rows.
  std::vector<Texts> texts_;      // By column.
  std::vector<char*> next_;       // By hand: where its next array goes.
};

}  // namespace

std::vector<PackedRows> scatter(const Schema& schema, std::span<const PackedRows> batches,
                                std::span<const uint32_t> routes, size_t hands, bool with_samples) {
  if (routes.empty()) return std::vector<PackedRows>(hands);
  std::vector<PackedRows> dealt = Scatterer(schema, batches, routes, hands).run();
  for (PackedRows& hand : dealt) {
    packed::describe(schema, hand, with_samples);
  }
  return dealt;
}

}  // namespace chunkwise::rows
