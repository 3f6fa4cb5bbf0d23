#include "storage/delta_writer.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/decimal_word.h"
#include "base/probe.h"
#include "storage/batch_dictionary.h"
#include "storage/scanner.h"
#include "storage/stripe_walker.h"

namespace chunkwise {
namespace {

using namespace delta;

constexpr size_t kMostBytes = size_t{1} << 30;
// Besides its first contents, it takes this many times as much before it is worn.
constexpr size_t kWear = 2;
// A scan copies a leaf's texts, and nothing reserves memory for that. A read of a few records does
// it on the node's thread.
constexpr size_t kMostTextBytes = 64 << 10;
constexpr size_t kMostTextBytesInLeaf = 4 << 20;
constexpr uint32_t kRecordsInBlock = 4096;
constexpr size_t kMostEditsAtOnce = 1024;
static_assert(kMostEditsAtOnce <= kBatchRecords, "a full leaf is cut in two");
// A leaf with fewer entries of its own than this does not repeat them.
constexpr uint32_t kFewEntries = 64;

void shift(std::span<Move> moves, std::span<OwnRow> own, int by) {
  for (Move& move : moves) {
    move.to += by;
  }
  for (OwnRow& row : own) {
    row.to += by;
  }
}

}  // namespace

// Returns how many moves then lie below `place`.
uint32_t DeltaWriter::Draft::cut_moves_at(uint32_t place) {
  const auto after = std::ranges::lower_bound(moves, place, {}, &Move::to);
  const auto below = static_cast<uint32_t>(after - moves.begin());
  if (below == 0) return below;
  Move& last = moves[below - 1];
  if (const uint32_t count = place - last.to; count < last.count) {
    const Move rest{last.from + count, place, last.count - count};
    last.count = count;
    moves.insert(after, rest);
  }
  return below;
}

void DeltaWriter::Draft::erase(uint32_t place) {
  auto row = std::ranges::lower_bound(own, place, {}, &OwnRow::to);
  const uint32_t below = cut_moves_at(place);
  if (row != own.end() && row->to == place) {
    row = own.erase(row);
  } else {
    cut_moves_at(place + 1);
    moves.erase(moves.begin() + below);
  }
  shift(std::span(moves).subspan(below), {row, own.end()}, -1);
  --leaf.records;
}

void DeltaWriter::Draft::insert(uint32_t place, uint32_t row) {
  const auto next = std::ranges::lower_bound(own, place, {}, &OwnRow::to);
  const uint32_t below = cut_moves_at(place);
  shift(std::span(moves).subspan(below), {next, own.end()}, 1);
  own.insert(next, {static_cast<uint16_t>(row), static_cast<uint16_t>(place)});
  ++leaf.records;
}

DeltaWriter::DeltaWriter(const DeltaSource& source, size_t room)
    : schema_(source.rules.schema),
      keys_(source.rules.keys),
      base_(source.base),
      image_(make_growing_image(kMostBytes)),
      data_(image_->data()),
      capacity_(kMostBytes / 2) {
  lay_out(source.rules);
  cover_base(source.rules);
  add_upper(source);
  publish(source.last_write);
  add(source.later);
  write_footer(source.rules.table, room);
}

void DeltaWriter::lay_out(const MergeRules& rules) {
  const size_t count = schema_.columns.size();
  new (data_ + allocate(sizeof(Head), alignof(Head))) Head{};
  shape_ = {static_cast<uint32_t>(base_.size()),
            rules.expiries.empty() ? Epoch() : rules.expiries.back().epoch,
            std::vector<DeltaColumn>(count)};
  row_bytes_ = sizeof(Text);
  const auto take = [&](size_t width) { return std::exchange(row_bytes_, row_bytes_ + width); };
  const ColumnSet stored = rules.options.stored_columns(schema_);
  for (ColumnIndex index = 0; index < count; ++index) {
    if (!stored[index]) continue;
    const Column& column = schema_.columns[index];
    DeltaColumn& places = shape_.columns[index];
    places.number = kept_.size();
    places.value_bytes = value_width(column.type);
    places.values = take(places.value_bytes);
    if (column.nullable) places.nulls = take(1);
    if (is_text(column.type)) places.entries = take(sizeof(Text));
    if (column.type == ColumnType::kDecimal) places.words = take(sizeof(int64_t));
    kept_.push_back({index, places});
  }
}

DeltaWriter::Draft DeltaWriter::empty_draft() const {
  return {.checksums = std::vector<uint32_t>(kept_.size()),
          .filling = {std::vector<uint16_t>(kept_.size())}};
}

// Makes leaves of the base's live rows.
void DeltaWriter::cover_base(const MergeRules& rules) {
  const View view{rules.table, schema_, keys_, rules.horizon, base_, rules.expiries};
  std::vector<DecodedBlock> decoded(base_.size());
  std::vector<Run> taken;
  for (StripeWalker walker(view, KeySet(keys_), {}); walker.next();) {
    uint64_t records = 0;
    for (const Run& run : walker.runs()) {
      records += run.size();
    }
    const uint64_t leaves = (records + kBatchRecords - 1) / kBatchRecords;
    const auto share = static_cast<uint32_t>((records + leaves - 1) / leaves);
    uint32_t room = share;
    for (Run rest : walker.runs()) {
      while (rest.size() > 0) {
        const uint32_t count = std::min(room, rest.size());
        taken.push_back({rest.depth, rest.begin, rest.begin + count});
        rest.begin += count;
        records -= count;
        room -= count;
        if (room > 0 && records > 0) continue;
        add_leaf(walker.stack(), taken, decoded);
        taken.clear();
        room = share;
      }
    }
  }
  if (!leaves_.empty()) return;
  draft_ = empty_draft();
  draft_.leaf.first_key = store(keys_.begin.bytes);
  leaves_.push_back(store(draft_));
  fillings_.push_back(std::move(draft_.filling));
}

// It names the block that gives most of the runs, and copies the others' rows.
void DeltaWriter::add_leaf(BlockStack stack, std::span<const Run> runs,
                           std::span<DecodedBlock> decoded) {
  std::vector<uint32_t> given(stack.size());
  for (const Run& run : runs) {
    given[run.depth] += run.size();
  }
  const auto main = static_cast<uint32_t>(std::ranges::max_element(given) - given.begin());
  draft_ = empty_draft();
  Leaf& leaf = draft_.leaf;
  leaf.layer = stack[main].layer;
  leaf.block = stack[main].index->number();
  leaf.begin = std::ranges::find(runs, main, &Run::depth)->begin;
  open_block();
  if (!leaves_.empty()) stack[runs[0].depth].index->read_key(runs[0].begin, key_);
  leaf.first_key = store(leaves_.empty() ? keys_.begin.bytes : key_);
  move_rows(draft_, (std::reduce(given.begin(), given.end(), size_t{0}) - given[main]) * 5 / 4);
  for (const Run& run : runs) {
    if (run.depth == main) {
      draft_.moves.push_back({run.begin - leaf.begin, leaf.records, run.size()});
      leaf.records += run.size();
      continue;
    }
    CW_PROBE("storage.delta_leaf_of_several_layers");
    BlockIndex& block = *stack[run.depth].index;
    const ColumnBatch& batch = decode_block(block, decoded[stack[run.depth].layer]);
    for (uint32_t row = run.begin; row < run.end; ++row) {
      block.read_key(row, key_);
      draft_.insert(leaf.records, leaf.used);
      append_row(batch, {key_, row});
    }
  }
  leaves_.push_back(store(draft_));
  fillings_.push_back(std::move(draft_.filling));
}

const ColumnBatch& DeltaWriter::decode_block(const BlockIndex& block, DecodedBlock& decoded) const {
  if (std::exchange(decoded.block, &block.block()) == &block.block()) return decoded.batch;
  decoded.readers.resize(kept_.size());
  decoded.batch.columns.resize(schema_.columns.size());
  for (size_t i = 0; i < kept_.size(); ++i) {
    const ColumnIndex column = kept_[i].index;
    decoded.readers[i].open(block.segment(), block.number(), column, schema_.columns[column]);
    decoded.batch.columns[column] = decoded.readers[i].read(0, block.size());
  }
  return decoded.batch;
}

void DeltaWriter::add_upper(const DeltaSource& source) {
  if (source.upper.empty() && source.batches.empty()) return;
  MergeRules rules = source.rules;
  rules.options.compress = false;
  rules.bottom = false;
  const SegmentPtr newest = merge_versions(rules, source.upper, source.batches).in_memory().segment;
  DecodedBlock decoded;
  std::vector<Bytes> keys;
  std::vector<Edit> edits;
  BlockIndex index;
  for (size_t number = 0; number < newest->blocks().size(); ++number) {
    index.open(*newest, number);
    keys.resize(std::max<size_t>(keys.size(), index.size()));
    edits.clear();
    for (uint32_t row = 0; row < index.size(); ++row) {
      index.read_key(row, keys[row]);
      edits.push_back({keys[row], row, index.is_delete(row)});
    }
    apply(decode_block(index, decoded), edits);
  }
}

// Blocks that say roughly how many lie where. They have no bounds, which later writes would break.
std::vector<Block> DeltaWriter::describe_own_rows() const {
  std::vector<Block> blocks;
  for (const Offset offset : leaves_) {
    const LeafView leaf = LeafView::at(image(), offset);
    if (blocks.empty() || blocks.back().records >= kRecordsInBlock) {
      blocks.push_back({Key{Bytes(leaf.first_key())}});
    }
    blocks.back().records += leaf.own.size();
  }
  for (Block& block : blocks) {
    block.records = std::max(block.records, 1U);
    block.columns.resize(schema_.columns.size() + kHiddenColumns);
    for (const Kept& kept : kept_) {
      ColumnBlock& column = block.columns[kept.index];
      column.text_bytes = kept.text_bytes * block.records / std::max<uint64_t>(written_, 1);
      column.size = uint64_t{kept.places.value_bytes} * block.records + column.text_bytes;
      block.plain_bytes += column.size;
    }
  }
  return blocks;
}

void DeltaWriter::write_footer(TableId table, size_t room) {
  uint64_t records = 0;
  for (const Offset offset : leaves_) {
    records += LeafView::at(image(), offset).leaf->records;
  }
  most_written_ = written_ + kRecordsInBlock + records / 4;
  worn_at_ = std::min(used_ * (1 + kWear) + room, kMostBytes / 4);
  capacity_ = std::min(2 * worn_at_, capacity_);
  if (is_worn()) throw Error(ErrorCode::kLimitExceeded, "a delta is too large");
  Bytes footer = encode(DeltaFooter{{{table, schema_, keys_}, describe_own_rows()}, shape_});
  const SegmentTrailer trailer{footer.size(), checksum(footer, kSegmentFormat), kSegmentFormat,
                               kDeltaMagic};
  footer.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  footer.copy(data_ + capacity_, footer.size());
  image_->seal(capacity_ + footer.size());
  layer_ = {.segment = open_segment(image_), .keys = keys_, .through = newest_};
}

void DeltaWriter::add(std::span<const Change> batches) {
  std::vector<Edit> edits;
  for (size_t i = 0; i < batches.size(); ++i) {
    const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(batches[i].content);
    const size_t end = keys_.end ? batch.lower_bound(*keys_.end) : batch.size();
    edits.clear();
    for (auto row = static_cast<uint32_t>(batch.lower_bound(keys_.begin)); row < end; ++row) {
      edits.push_back({batch.key(row), row, batch.is_delete(row)});
    }
    ColumnBatch records{.columns = std::vector<ColumnView>(schema_.columns.size())};
    for (const ColumnData& column : batch.records().columns) {
      // The table may have gained columns.
      if (column.index < records.columns.size()) records.columns[column.index] = column.view();
    }
    apply(records, edits);
    const Epoch epoch = batches[i].epoch;
    if (i + 1 == batches.size() || batches[i + 1].epoch != epoch) publish(epoch);
  }
}

void DeltaWriter::publish(Epoch epoch) {
  const Offset at = allocate(sizeof(Root) + std::span(leaves_).size_bytes(), alignof(Root));
  const std::string_view list(reinterpret_cast<const char*>(leaves_.data()),
                              std::span(leaves_).size_bytes());
  auto* const root = new (data_ + at) Root{.leaves_checksum = checksum_of(list),
                                           .epoch = epoch,
                                           .previous = std::exchange(root_, at),
                                           .leaves = static_cast<uint32_t>(leaves_.size())};
  root->checksum = checksum_of_rest(root, sizeof(Root));
  std::ranges::copy(leaves_, reinterpret_cast<Offset*>(root + 1));
  reinterpret_cast<Head*>(data_)->newest_root.store(at, std::memory_order_release);
  newest_ = epoch;
  image_->note_used(used_);
}

void DeltaWriter::apply(const ColumnBatch& batch, std::span<const Edit> edits) {
  while (!edits.empty()) {
    const size_t number = find_leaf(image(), leaves_, edits.front().key);
    size_t count = std::min(edits.size(), kMostEditsAtOnce);
    if (number + 1 < leaves_.size()) {
      const std::string_view next = first_key_at(image(), leaves_[number + 1]);
      count = std::ranges::lower_bound(edits.first(count), next, {}, &Edit::key) - edits.begin();
    }
    open(number);
    if (draft_.leaf.used + count > draft_.leaf.capacity) {
      move_rows(draft_, (draft_.own.size() + count) * 3 / 2);
    }
    for (const Edit& each : edits.first(count)) {
      edit(batch, each);
    }
    close(number);
    edits = edits.subspan(count);
  }
}

void DeltaWriter::open(size_t number) {
  const LeafView leaf = LeafView::at(image(), leaves_[number]);
  draft_.leaf = *leaf.leaf;
  draft_.moves.assign(leaf.moves.begin(), leaf.moves.end());
  draft_.own.assign(leaf.own.begin(), leaf.own.end());
  draft_.checksums.assign(leaf.checksums.begin(), leaf.checksums.end());
  draft_.summed = draft_.leaf.used;
  draft_.filling = std::move(fillings_[number]);
  open_block();
}

void DeltaWriter::open_block() {
  const Leaf& leaf = draft_.leaf;
  if (leaf.layer != kNoLayer) block_.open(*base_[leaf.layer].segment, leaf.block);
}

void DeltaWriter::edit(const ColumnBatch& batch, const Edit& edit) {
  const LeafView leaf = view_of(draft_);
  const uint32_t place = leaf.rank(block_, edit.key);
  if (place < draft_.leaf.records && leaf.has_key_at(block_, place, edit.key)) draft_.erase(place);
  if (edit.is_delete) return;
  draft_.insert(place, draft_.leaf.used);
  append_row(batch, edit);
}

void DeltaWriter::close(size_t number) {
  const uint32_t records = draft_.leaf.records;
  if (records <= kBatchRecords) {
    leaves_[number] = store(draft_);
    fillings_[number] = std::move(draft_.filling);
    return;
  }
  const std::optional<uint32_t> growing = growing_place();
  const uint32_t cut = growing.value_or(records / 2);
  Draft left = part_of_draft(0, cut);
  Draft right = part_of_draft(cut, records);
  CW_PROBE("storage.delta_leaf_split");
  if (growing) {
    // The left one keeps the rows, and the right one will fill up as it did.
    CW_PROBE("storage.delta_leaf_cut_where_it_grows");
    move_rows(right, right.own.size() * 2 + kBatchRecords - right.leaf.records);
  } else {
    move_rows(left, left.own.size() * 3 / 2);
    move_rows(right, right.own.size() * 3 / 2);
  }
  const auto next = static_cast<ptrdiff_t>(number + 1);
  leaves_[number] = store(left);
  fillings_[number] = std::move(left.filling);
  leaves_.insert(leaves_.begin() + next, store(right));
  fillings_.insert(fillings_.begin() + next, std::move(right.filling));
}

std::optional<uint32_t> DeltaWriter::growing_place() const {
  // The rest is for writes that come a little out of order.
  constexpr uint32_t kFullLeaf = kBatchRecords / 8 * 7;
  const auto first_new = std::ranges::find_if(
      draft_.own, [&](OwnRow row) { return row.row >= draft_.summed || row.to >= kFullLeaf; });
  const auto older = static_cast<size_t>(first_new - draft_.own.begin());
  if (first_new == draft_.own.end() || older < kBatchRecords / 4 || older < draft_.leaf.used / 2)
    return std::nullopt;
  const uint32_t place = first_new->to;
  if (std::max(place, draft_.leaf.records - place) > kBatchRecords) return std::nullopt;
  return place;
}

DeltaWriter::Draft DeltaWriter::part_of_draft(uint32_t begin, uint32_t end) {
  Draft part{draft_.leaf, {}, {}, draft_.checksums, draft_.summed, draft_.filling};
  part.leaf.records = end - begin;
  if (begin > 0) {
    view_of(draft_).read_key(block_, begin, key_);
    part.leaf.first_key = store(key_);
  }
  const uint32_t first = draft_.cut_moves_at(begin);
  const uint32_t last = draft_.cut_moves_at(end);
  for (const Move& move : std::span(draft_.moves).subspan(first, last - first)) {
    const uint32_t skipped = draft_.moves[first].from;
    part.leaf.begin = draft_.leaf.begin + skipped;
    part.moves.push_back({move.from - skipped, move.to - begin, move.count});
  }
  for (const OwnRow row : draft_.own) {
    if (row.to < begin || row.to >= end) continue;
    part.own.push_back({row.row, static_cast<uint16_t>(row.to - begin)});
  }
  return part;
}

void DeltaWriter::sum_new_rows(Draft& draft) const {
  const uint32_t begin = std::exchange(draft.summed, draft.leaf.used);
  if (begin == draft.leaf.used) return;
  const LeafView leaf = view_of(draft);
  for (const Kept& kept : kept_) {
    draft.checksums[kept.places.number] ^=
        leaf.checksum_of_rows(kept.places, begin, begin) ^
        leaf.checksum_of_rows(kept.places, begin, draft.leaf.used);
  }
}

Offset DeltaWriter::store(Draft& draft) {
  sum_new_rows(draft);
  draft.leaf.moves = draft.moves.size();
  draft.leaf.own = draft.own.size();
  draft.leaf.columns = draft.checksums.size();
  const Offset at = allocate(draft.leaf.bytes(), alignof(Leaf));
  auto* const leaf = new (data_ + at) Leaf(draft.leaf);
  Move* const moves_end = std::ranges::copy(draft.moves, reinterpret_cast<Move*>(leaf + 1)).out;
  OwnRow* const own_end = std::ranges::copy(draft.own, reinterpret_cast<OwnRow*>(moves_end)).out;
  std::ranges::copy(draft.checksums, reinterpret_cast<uint32_t*>(own_end));
  leaf->checksum = checksum_of_rest(leaf, leaf->bytes());
  return at;
}

void DeltaWriter::move_rows(Draft& draft, size_t capacity) {
  sum_new_rows(draft);
  for (const Kept& kept : kept_) {
    view_of(draft).check(kept.places);
  }
  std::ranges::fill(draft.checksums, 0);
  draft.summed = 0;
  const Leaf old = draft.leaf;
  Leaf& leaf = draft.leaf;
  leaf.capacity = padded(capacity);
  leaf.rows = allocate(size_t{leaf.capacity} * row_bytes_, sizeof(int64_t));
  const auto gather = [&]<class T>(uint32_t place, T /*width*/) {
    std::ranges::transform(draft.own, array<T>(leaf, place),
                           [&](OwnRow row) { return array<T>(old, place)[row.row]; });
  };
  gather(0, Text());
  std::vector<uint32_t> new_codes;
  draft.filling.text_bytes = 0;
  for (size_t i = 0; i < kept_.size(); ++i) {
    const DeltaColumn& places = kept_[i].places;
    if (places.nulls != 0) gather(places.nulls, uint8_t());
    if (places.words != 0) gather(places.words, int64_t());
    if (places.entries == 0) {
      const bool is_bool = schema_.columns[kept_[i].index].type == ColumnType::kBool;
      is_bool ? gather(places.values, uint8_t()) : gather(places.values, int64_t());
      continue;
    }
    gather(places.values, uint32_t());
    uint16_t& entries = draft.filling.entries[i];
    new_codes.assign(std::exchange(entries, 0), 0);
    for (uint32_t& code : std::span(array<uint32_t>(leaf, places.values), draft.own.size())) {
      if (code < kOwnEntry) continue;
      uint32_t& known = new_codes[code - kOwnEntry];
      if (known == 0) {
        const Text entry = array<Text>(old, places.entries)[code - kOwnEntry];
        array<Text>(leaf, places.entries)[entries] = entry;
        draft.filling.text_bytes += entry.size;
        known = kOwnEntry + entries++;
      }
      code = known;
    }
  }
  leaf.used = 0;
  for (OwnRow& row : draft.own) {
    row.row = leaf.used++;
  }
}

void DeltaWriter::append_row(const ColumnBatch& batch, const Edit& edit) {
  const Leaf& leaf = draft_.leaf;
  const uint32_t row = draft_.leaf.used++;
  ++written_;
  array<Text>(leaf, 0)[row] = store(edit.key);
  for (size_t i = 0; i < kept_.size(); ++i) {
    const DeltaColumn& places = kept_[i].places;
    const Column& column = schema_.columns[kept_[i].index];
    const ColumnView& from = batch.columns[kept_[i].index];
    const bool is_blank = from.values == nullptr || (column.nullable && from.nulls[edit.row] != 0);
    if (column.nullable) array<uint8_t>(leaf, places.nulls)[row] = is_blank ? 1 : 0;
    if (is_text(column.type)) {
      const auto entry = is_blank ? std::string_view(places.words != 0 ? "0" : "")
                                  : from.entry(static_cast<const uint32_t*>(from.values)[edit.row]);
      kept_[i].text_bytes += entry.size();
      array<uint32_t>(leaf, places.values)[row] = code_of(i, entry);
      if (places.words != 0) array<int64_t>(leaf, places.words)[row] = parse_plain_decimal(entry);
    } else if (is_blank) {
      continue;
    } else if (column.type == ColumnType::kBool) {
      array<uint8_t>(leaf, places.values)[row] = static_cast<const uint8_t*>(from.values)[edit.row];
    } else {
      array<int64_t>(leaf, places.values)[row] = static_cast<const int64_t*>(from.values)[edit.row];
    }
  }
}

// Only if that is quickly found.
std::optional<uint32_t> DeltaWriter::code_in_block(ColumnIndex index, std::string_view entry) {
  if (draft_.leaf.layer == kNoLayer || index >= block_.segment().label().schema.columns.size()) {
    return std::nullopt;
  }
  const ColumnBlock& described = block_.block().columns[index];
  if (!described.sorted_dictionary || described.compressed_bytes != 0 ||
      described.text_bytes > kSmallDictionaryBytes) {
    return std::nullopt;
  }
  Dictionary& copy = dictionaries_[&described];
  if (copy.offsets.empty()) {
    ColumnReader reader;
    reader.open(block_.segment(), block_.number(), index, schema_.columns[index]);
    const ColumnView stored = reader.read(0, 0);
    copy.text.assign(stored.text, stored.offsets[stored.dictionary_size]);
    copy.offsets.assign(stored.offsets, stored.offsets + stored.dictionary_size + 1);
    dictionary_bytes_ += copy.text.size() + std::span(copy.offsets).size_bytes();
  }
  return find_in_sorted({.offsets = copy.offsets.data(),
                         .text = copy.text.data(),
                         .dictionary_size = static_cast<uint32_t>(copy.offsets.size() - 1)},
                        entry);
}

// The block's own code if it can be had, so that scans need not extend its dictionary.
uint32_t DeltaWriter::code_of(size_t column, std::string_view entry) {
  const Leaf& leaf = draft_.leaf;
  const Kept& kept = kept_[column];
  if (const auto code = code_in_block(kept.index, entry)) return *code;
  Text* const entries = array<Text>(leaf, kept.places.entries);
  const uint32_t sum = checksum_of(entry);
  uint16_t& count = draft_.filling.entries[column];
  for (uint32_t code = 0; count < kFewEntries && code < count; ++code) {
    if (entries[code].checksum == sum && text_at(image(), entries[code]) == entry) {
      return kOwnEntry + code;
    }
  }
  draft_.filling.text_bytes += entry.size();
  if (draft_.filling.text_bytes > kMostTextBytesInLeaf) {
    throw Error(ErrorCode::kLimitExceeded, "neighbouring records have too much text");
  }
  entries[count] = store(entry);
  return kOwnEntry + count++;
}

Offset DeltaWriter::allocate(size_t bytes, size_t alignment) {
  const size_t at = (used_ + alignment - 1) / alignment * alignment;
  if (at + bytes > capacity_) throw Error(ErrorCode::kLimitExceeded, "a delta is full");
  used_ = at + bytes;
  return static_cast<Offset>(at);
}

Text DeltaWriter::store(std::string_view text) {
  if (text.size() > kMostTextBytes) throw Error(ErrorCode::kLimitExceeded, "a text is too long");
  const Offset at = allocate(text.size(), 1);
  text.copy(data_ + at, text.size());
  return {at, static_cast<uint32_t>(text.size()), checksum_of(text)};
}

}  // namespace chunkwise
