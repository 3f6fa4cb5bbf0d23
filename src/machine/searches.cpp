#include "machine/searches.h"

#include <algorithm>

#include "base/probe.h"
#include "base/vector_clones.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kWordBits = 32;

CW_VECTOR_CLONES void spread_bits(uint32_t bits, const uint32_t* codes, size_t count,
                                  uint8_t* __restrict rows) {
  for (size_t row = 0; row < count; ++row)
    rows[row] = bits >> codes[row] % kWordBits & 1;
}

}  // namespace

std::span<const uint32_t> Searches::codes_in_loop(ColumnIndex column) const {
  const size_t groups =
      frame_.search_groups + frame_.gate_groups + frame_.filter_groups + frame_.tally_groups;
  return {static_cast<const uint32_t*>(frame_.columns[column].values) + frame_.base,
          groups * kFilterLanes};
}

SoughtCode Searches::find_code(ColumnIndex column, Cell text) {
  const ColumnView& view = frame_.columns[column];
  SoughtCode found{.codes = reinterpret_cast<uintptr_t>(view.values)};
  if (text.tag != dictionaries_.tag_of_column(column) || dictionaries_.is_unread(column))
    return found;
  auto sought = std::ranges::find_if(texts_, [&](const Text& each) {
    return each.column == column && each.text == text_of(text);
  });
  if (sought == texts_.end()) sought = texts_.insert(sought, {column, std::string(text_of(text))});
  if (sought->changes != dictionaries_.changes(column)) {
    find_entries(view, sought->text, sought->codes);
    sought->changes = dictionaries_.changes(column);
  }
  if (!sought->codes.empty()) found.code = sought->codes.front();
  if (sought->codes.size() <= 1) return found;

  CW_PROBE("codegen.repeated_entry_sought");
  std::vector<uint8_t> is_it(view.dictionary_size + 1);
  for (const uint32_t code : sought->codes)
    is_it[code] = 1;
  sought->rows.resize(kBlockRows);
  // The code of a None means nothing.
  std::ranges::transform(codes_in_loop(column), sought->rows.begin(), [&](uint32_t code) {
    return is_it[std::min(code, view.dictionary_size)];
  });
  return {1, reinterpret_cast<uintptr_t>(sought->rows.data()) - frame_.base * sizeof(uint32_t)};
}

const TextSet& Searches::text_set(const Machine& machine, Cell container) {
  return sets_.try_emplace(container.word, machine, container).first->second;
}

const uint8_t* Searches::members(ColumnIndex column, const TextSet& set) {
  auto own = std::ranges::find_if(
      members_, [&](const Members& each) { return each.column == column && each.set == &set; });
  if (own == members_.end()) own = members_.insert(own, {column, &set});
  // The prologue asks for every loop, also for one that does without the column.
  if (own->changes != dictionaries_.changes(column) && !dictionaries_.is_unread(column)) {
    const ColumnView& view = frame_.columns[column];
    own->by_code.assign(view.dictionary_size + 1, 0);
    own->has_any = set.mark_members(view, own->by_code.data());
    own->changes = dictionaries_.changes(column);
  }
  return own->by_code.data();
}

uintptr_t Searches::by_row(ColumnIndex column, const uint8_t* members) {
  Members& own = *std::ranges::find(members_, members,
                                    [](const Members& each) { return each.by_code.data(); });
  uint8_t* const rows = own.rows.data();
  const size_t last = own.by_code.size() - 1;
  if (!own.has_any || dictionaries_.is_unread(column)) {
    std::ranges::fill(own.rows, 0);
  } else if (const std::span<const uint32_t> codes = codes_in_loop(column); last <= kWordBits) {
    uint32_t bits = 0;
    for (size_t code = 0; code < last; ++code)
      bits |= uint32_t{members[code]} << code;
    spread_bits(bits, codes.data(), codes.size(), rows);
  } else {
#pragma unroll 8
    for (size_t row = 0; row < codes.size(); ++row)
      rows[row] = members[std::min<size_t>(codes[row], last)];
  }
  return reinterpret_cast<uintptr_t>(rows) - frame_.base;
}

}  // namespace chunkwise::codegen
