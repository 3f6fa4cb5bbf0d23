#include "storage/patch.h"

#include <algorithm>

namespace chunkwise {
namespace {

constexpr size_t kMostPrefetched = 2048;

void prefetch(const void* start, size_t bytes) {
  for (size_t offset = 0; offset < bytes + kLineBytes - 1; offset += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + std::min(offset, bytes - 1));
  }
}

}  // namespace

Patch::Patch(uint32_t begin, std::span<const Move> moves, uint32_t records)
    : begin_(begin), records_(records), moves_(moves.size()), places_(records) {
  extend(moves.size_bytes());
  std::memcpy(words_.data(), moves.data(), moves.size_bytes());
  for (const Move& move : moves) {
    places_ -= move.count;
  }
  places_at_ = extend(places_ * sizeof(uint32_t));
  auto* place = const_cast<uint32_t*>(at<uint32_t>(places_at_));
  uint32_t row = 0;
  for (const Move& move : moves) {
    while (row < move.to)
      *place++ = row++;
    row += move.count;
  }
  while (row < records)
    *place++ = row++;
}

uint32_t Patch::extend(size_t bytes) {
  const size_t start = words_.size();
  words_.resize(start + padded(bytes) / sizeof(uint64_t));
  return start;
}

template <class T>
uint32_t Patch::gather(const void* batch) {
  const uint32_t start = extend(places_ * sizeof(T));
  auto* out = reinterpret_cast<char*>(words_.data() + start);
  for (const uint32_t place : places()) {
    std::memcpy(out, static_cast<const T*>(batch) + place, sizeof(T));
    out += sizeof(T);
  }
  return start;
}

void Patch::add(Form form, const ColumnView& batch, size_t width, uint32_t own_entries) {
  Part part{form, batch.dictionary_size - own_entries};
  part.values_at = width == sizeof(uint8_t)    ? gather<uint8_t>(batch.values)
                   : width == sizeof(uint32_t) ? gather<uint32_t>(batch.values)
                                               : gather<uint64_t>(batch.values);
  if (batch.nulls != nullptr) part.nulls_at = gather<uint8_t>(batch.nulls);
  if (part.entries > 0) {
    const std::span offsets(batch.offsets + own_entries, part.entries + 1);
    const std::string_view text(batch.text + offsets.front(), batch.text + offsets.back());
    part.offsets_at = extend(offsets.size_bytes() + text.size());
    auto* const out = const_cast<uint32_t*>(at<uint32_t>(part.offsets_at));
    std::ranges::transform(offsets, out, [&](uint32_t offset) { return offset - offsets.front(); });
    std::memcpy(out + offsets.size(), text.data(), text.size());
  }
  parts_.push_back(part);
}

bool Patch::has(Form form) const {
  return std::ranges::find(parts_, form, &Part::form) != parts_.end();
}

Patch::Fields Patch::fields(Form form) const {
  const Part& part = *std::ranges::find(parts_, form, &Part::form);
  Fields fields{at<char>(part.values_at), at<uint8_t>(part.nulls_at)};
  if (part.entries == 0) return fields;
  fields.entries.offsets = at<uint32_t>(part.offsets_at);
  fields.entries.text = reinterpret_cast<const char*>(fields.entries.offsets + part.entries + 1);
  fields.entries.dictionary_size = part.entries;
  return fields;
}

void Patch::prefetch_self() const {
  // Its count of owners lies just before it.
  prefetch(reinterpret_cast<const char*>(this) - sizeof(uint64_t), sizeof(Patch));
}

void Patch::prefetch_contents() const {
  prefetch(words_.data(), std::min(words_.size() * sizeof(uint64_t), kMostPrefetched));
  prefetch(parts_.data(), parts_.size() * sizeof(Part) + 1);
}

}  // namespace chunkwise
