#include "storage/column_splicer.h"

#include <algorithm>

namespace chunkwise {

ColumnView ColumnSplicer::assemble(const BatchPlan& plan) {
  if (readers_.size() <= plan.stack.back().layer) readers_.resize(plan.stack.back().layer + 1);
  bool words = plan.decimal_words;
  for (const uint32_t depth : plan.depths) {
    const BlockIndex& block = *plan.stack[depth].index;
    ColumnReader& reader = reader_at(plan, depth);
    reader.open(block.segment(), block.number(), index_, column_);
    words &= reader.has_decimal_words();
  }
  const bool has_codes = is_text(column_.type) && !words;
  const BatchPlan::Part& main = plan.parts[plan.depths.front()];
  ColumnView out;
  if (plan.depths.size() == 1 && main.moves.size() == 1) {
    ColumnReader& reader = reader_at(plan, plan.depths.front());
    out =
        words ? reader.read_decimal_words(main.begin, main.end) : reader.read(main.begin, main.end);
  } else if (has_codes) {
    out = splice_as<uint32_t>(plan, words);
  } else if (column_.type == ColumnType::kBool) {
    out = splice_as<uint8_t>(plan, words);
  } else {
    out = splice_as<int64_t>(plan, words);
  }
  if (has_codes) dictionary_.name(out, column_.type);
  return out;
}

ColumnSplicer::Source ColumnSplicer::source_at(const BatchPlan& plan, uint32_t depth, bool words) {
  ColumnReader& reader = reader_at(plan, depth);
  const BatchPlan::Part& part = plan.parts[depth];
  Source source{{}, reader.parts().values.from(part.begin), reader.parts().nulls.from(part.begin)};
  if (reader.has_decimal_words()) {
    source.dictionary =
        words ? reader.read_decimal_words(part.begin, part.end) : reader.read(part.begin, part.end);
    const uint8_t width = words ? sizeof(int64_t) : sizeof(uint32_t);
    source.values = {static_cast<const char*>(source.dictionary.values), {.width = width}};
  } else if (is_text(column_.type)) {
    source.dictionary = reader.read(0, 0);
  }
  return source;
}

// The longest part is decoded straight to its places, and the others' few rows are then filled in.
template <class T>
ColumnView ColumnSplicer::splice_as(const BatchPlan& plan, bool words) {
  const uint32_t main_depth = plan.depths.front();
  const Source main = source_at(plan, main_depth, words);
  T* const values = values_.get<T>(plan.records);
  uint8_t* const nulls = column_.nullable ? nulls_.get<uint8_t>(plan.records) : nullptr;
  ColumnView out = main.dictionary;
  out.values = values;
  out.nulls = nulls;
  main.values.spread(plan.parts[main_depth].moves, values);
  if (nulls != nullptr) main.nulls.spread(plan.parts[main_depth].moves, nulls);
  for (const uint32_t depth : std::span(plan.depths).subspan(1)) {
    const Source source = source_at(plan, depth, words);
    const std::span<const SingleMove> moves = plan.parts[depth].rows;
    source.values.patch(moves, values);
    if (nulls != nullptr) source.nulls.patch(moves, nulls);
    if constexpr (std::is_same_v<T, uint32_t>) {
      recode(source, moves, main.dictionary, reader_at(plan, main_depth).sorted_dictionary(), out,
             values);
    }
  }
  return out;
}

// Rewrites the codes that were moved from `source` as codes of `out`, adding entries as needed.
void ColumnSplicer::recode(const Source& source, std::span<const SingleMove> moves,
                           const ColumnView& main, bool is_sorted, ColumnView& out,
                           uint32_t* codes) {
  constexpr uint32_t kUnknown = UINT32_MAX;
  constexpr size_t kEntriesClearedInOneSearch = 64;
  const ColumnView& own = source.dictionary;
  if (have_one_small_dictionary(own, main)) return;
  const bool remember = own.dictionary_size <= kEntriesClearedInOneSearch * moves.size();
  if (remember) new_codes_.assign(own.dictionary_size, kUnknown);
  for (const SingleMove move : moves) {
    uint32_t& code = codes[move.to];
    uint32_t once = kUnknown;
    uint32_t& known = remember ? new_codes_[code] : once;
    if (known == kUnknown) {
      const auto found = is_sorted ? find_in_sorted(main, own.entry(code)) : std::nullopt;
      known = found ? *found : dictionary_.add(own.entry(code), out);
    }
    code = known;
  }
}

}  // namespace chunkwise
