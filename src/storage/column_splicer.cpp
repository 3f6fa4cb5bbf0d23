#include "storage/column_splicer.h"

#include <algorithm>
#include <ranges>

#include "base/vector_clones.h"

namespace chunkwise {
namespace {

// Comparing dictionaries is worth it only while it costs little beside a batch.
constexpr size_t kMaxComparedBytes = 16 << 10;

std::span<const uint32_t> offsets_of(const ColumnView& view) {
  return {view.offsets, view.dictionary_size + 1};
}

std::string_view text_of(const ColumnView& view) {
  return {view.text, view.offsets[view.dictionary_size]};
}

bool is_small(const ColumnView& view) {
  return offsets_of(view).size_bytes() + text_of(view).size() <= kMaxComparedBytes;
}

bool has_dictionary(const ColumnView& view, std::span<const uint32_t> offsets,
                    std::string_view text) {
  return std::ranges::equal(offsets_of(view), offsets) && text_of(view) == text;
}

std::optional<uint32_t> find_in_sorted(const ColumnView& view, std::string_view entry) {
  const auto codes = std::views::iota(uint32_t{0}, view.dictionary_size);
  const auto found =
      std::ranges::partition_point(codes, [&](uint32_t code) { return view.entry(code) < entry; });
  if (found == codes.end() || view.entry(*found) != entry) return std::nullopt;
  return *found;
}

// Copies whole lines, so that the usual short run takes no branch that depends on its length. The
// excess is harmless: a Scratch has a spare line, and in a segment the footer follows all columns.
CW_VECTOR_CLONES void concatenate(const BatchPlan& plan, const void* const* starts, size_t width,
                                  char* to) {
  for (const Run& run : plan.runs) {
    const size_t skipped = (run.begin - plan.spans[run.depth].begin) * width;
    const char* from = static_cast<const char*>(starts[run.depth]) + skipped;
    const size_t bytes = run.size() * width;
    size_t done = 0;
    do {
      std::memcpy(to + done, from + done, kLineBytes);
      done += kLineBytes;
    } while (done < bytes);
    to += bytes;
  }
}

}  // namespace

ColumnView ColumnSplicer::assemble(const BatchPlan& plan) {
  if (sources_.size() <= plan.stack.back().layer) sources_.resize(plan.stack.back().layer + 1);
  bool words = plan.decimal_words;
  for (const Run& span : plan.spans) {
    if (span.size() == 0) continue;
    const BlockIndex& block = *plan.stack[span.depth].index;
    ColumnReader& reader = source_at(plan, span.depth).reader;
    reader.open(block.segment(), block.number(), index_, column_);
    words &= reader.has_decimal_words();
  }
  for (const Run& span : plan.spans) {
    if (span.size() == 0) continue;
    Source& source = source_at(plan, span.depth);
    source.view = words ? source.reader.read_decimal_words(span.begin, span.end)
                        : source.reader.read(span.begin, span.end);
  }
  ColumnView out = source_at(plan, plan.main_depth).view;
  const bool has_codes = is_text(column_.type) && !words;
  if (has_codes) {
    for (const Run& span : plan.spans) {
      if (span.size() == 0 || span.depth == plan.main_depth) continue;
      recode(source_at(plan, span.depth), span.size(), source_at(plan, plan.main_depth), out);
    }
    name_dictionary(out);
  }
  if (plan.runs.size() == 1) return out;

  if (column_.nullable) out.nulls = copy_runs<uint8_t>(plan, &ColumnView::nulls, nulls_);
  if (has_codes) {
    out.values = copy_runs<uint32_t>(plan, &ColumnView::values, values_);
  } else if (column_.type == ColumnType::kBool) {
    out.values = copy_runs<uint8_t>(plan, &ColumnView::values, values_);
  } else {
    out.values = copy_runs<uint64_t>(plan, &ColumnView::values, values_);
  }
  return out;
}

template <class T, class Member>
const T* ColumnSplicer::copy_runs(const BatchPlan& plan, Member member, Scratch& scratch) {
  starts_.resize(plan.spans.size());
  for (const Run& span : plan.spans) {
    starts_[span.depth] = source_at(plan, span.depth).view.*member;
  }
  T* const out = scratch.get<T>(plan.records);
  concatenate(plan, starts_.data(), sizeof(T), reinterpret_cast<char*>(out));
  return out;
}

// Rewrites the first `count` codes of `source` as codes of `out`, adding entries as needed.
void ColumnSplicer::recode(Source& source, size_t count, const Source& main, ColumnView& out) {
  constexpr uint32_t kUnknown = UINT32_MAX;
  ColumnView& view = source.view;
  if (is_small(view) && has_dictionary(view, offsets_of(main.view), text_of(main.view))) return;
  new_codes_.assign(view.dictionary_size, kUnknown);
  auto* codes = source.codes.get<uint32_t>(count);
  for (size_t i = 0; i < count; ++i) {
    const uint32_t code = static_cast<const uint32_t*>(view.values)[i];
    if (new_codes_[code] == kUnknown) {
      std::optional<uint32_t> found;
      if (main.reader.sorted_dictionary()) found = find_in_sorted(main.view, view.entry(code));
      new_codes_[code] = found ? *found : add_entry(view.entry(code), out);
    }
    codes[i] = new_codes_[code];
  }
  view.values = codes;
}

uint32_t ColumnSplicer::add_entry(std::string_view entry, ColumnView& out) {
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

void ColumnSplicer::name_dictionary(ColumnView& out) {
  if (!is_small(out)) return;
  if (!has_dictionary(out, named_offsets_, named_text_)) {
    named_offsets_.assign(offsets_of(out).begin(), offsets_of(out).end());
    named_text_ = text_of(out);
    ++dictionary_id_;
  }
  out.dictionary_id = dictionary_id_;
}

}  // namespace chunkwise
