#include "storage/batch_dictionary.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace chunkwise {
namespace {

std::span<const uint32_t> offsets_of(const ColumnView& view) {
  return {view.offsets, view.dictionary_size + 1};
}

std::string_view text_of(const ColumnView& view) {
  return {view.text, view.offsets[view.dictionary_size]};
}

bool is_small(const ColumnView& view) {
  return offsets_of(view).size_bytes() + text_of(view).size() <= kSmallDictionaryBytes;
}

bool has_dictionary(const ColumnView& view, std::span<const uint32_t> offsets,
                    std::string_view text) {
  return std::ranges::equal(offsets_of(view), offsets) && text_of(view) == text;
}

}  // namespace

uint32_t BatchDictionary::add(std::string_view entry, ColumnView& out) {
  if (out.offsets != offsets_.data()) {
    offsets_.assign(offsets_of(out).begin(), offsets_of(out).end());
    text_ = text_of(out);
  }
  text_ += entry;
  offsets_.push_back(static_cast<uint32_t>(text_.size()));
  out.offsets = offsets_.data();
  out.text = text_.data();
  return out.dictionary_size++;
}

void BatchDictionary::name(ColumnView& out, ColumnType type) {
  // A reader writes the text of short decimals into a buffer of its own.
  const bool is_stored = out.offsets != offsets_.data() && type != ColumnType::kDecimal;
  const bool is_same_block =
      std::exchange(stored_offsets_, is_stored ? out.offsets : nullptr) == out.offsets;
  if (!is_same_block && !(is_small(out) && has_dictionary(out, named_offsets_, named_text_))) {
    named_offsets_.clear();
    if (is_small(out)) {
      named_offsets_.assign(offsets_of(out).begin(), offsets_of(out).end());
      named_text_ = text_of(out);
    }
    ++id_;
  }
  out.dictionary_id = id_;
}

bool have_one_small_dictionary(const ColumnView& a, const ColumnView& b) {
  return is_small(a) && has_dictionary(a, offsets_of(b), text_of(b));
}

std::optional<uint32_t> find_in_sorted(const ColumnView& view, std::string_view entry) {
  const auto codes = std::views::iota(uint32_t{0}, view.dictionary_size);
  const auto found =
      std::ranges::partition_point(codes, [&](uint32_t code) { return view.entry(code) < entry; });
  if (found == codes.end() || view.entry(*found) != entry) return std::nullopt;
  return *found;
}

}  // namespace chunkwise
