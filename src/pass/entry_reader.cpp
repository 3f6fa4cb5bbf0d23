#include "pass/entry_reader.h"

#include <set>

#include "base/size_cap.h"

namespace chunkwise {
namespace {

constexpr SizeCap kMaxPageRows{65'536};

}  // namespace

void for_each_page(const HeldCollection& held, const KeySet& keys,
                   const std::function<void(RecordBatch)>& visit) {
  std::set<ColumnIndex> used;
  for (const std::optional<Packing>& packing : {held.format.key, held.format.value}) {
    if (packing) for_each_leaf(*packing, [&](const Packing& leaf) { used.insert(*leaf.column); });
  }
  if (!held.in_order || used.empty()) used.insert(held.format.position);
  for (std::optional<Key> from = Key(); from && !keys.intersect(KeyInterval{*from}).empty();) {
    Page page = held.table->read_page(
        {keys.intersect(KeyInterval{*from}), {used.begin(), used.end()}, kMaxPageRows});
    if (page.records.size > 0) visit(std::move(page.records));
    from = page.resume;
  }
}

EntryReader::EntryReader(HeldCollection::Ptr held, KeySet keys, uint64_t first_page, bool scattered)
    : held_(std::move(held)),
      page_(held_->table->schema(), {.records = held_->records, .classes = held_->classes}, false),
      keys_(keys),
      unread_(std::move(keys)),
      page_rows_(std::min<uint64_t>(first_page, kMaxPageRows)),
      scattered_(scattered) {}

bool EntryReader::advance() {
  const Schema& schema = held_->table->schema();
  while (next_row_ == view_.size) {
    if (unread_.empty()) return false;
    Page page = held_->table->read_page({.keys = unread_,
                                         .columns = schema.all_columns(),
                                         .max_records = page_rows_,
                                         .scattered = scattered_});
    unread_ = page.resume ? unread_.intersect(KeyInterval{*page.resume}) : KeySet();
    page_rows_ = std::min<uint64_t>(page_rows_ * 4, kMaxPageRows);
    if (page.records.size == 0) continue;
    page_.turn_to(std::move(page.records));
    next_row_ = 0;
  }
  ++next_row_;
  return true;
}

Entry EntryReader::entry() {
  const auto object = [&](const std::optional<Packing>& packing) {
    return packing ? page_.make(*packing, next_row_ - 1) : py::object();
  };
  return {object(held_->format.key), object(held_->format.value)};
}

Value EntryReader::key() const {
  const std::optional<Packing>& packing = held_->format.key;
  return packing ? unpack(*packing, held_->table->schema(), view_, next_row_ - 1) : Value();
}

Value EntryReader::value() const {
  const std::optional<Packing>& packing = held_->format.value;
  return packing ? unpack(*packing, held_->table->schema(), view_, next_row_ - 1) : Value();
}

int64_t EntryReader::position() const {
  return static_cast<const int64_t*>(view_.columns[held_->format.position].values)[next_row_ - 1];
}

Key EntryReader::row_key() const {
  Key key;
  append_key(key.bytes, held_->table->schema(), view_, next_row_ - 1);
  return key;
}

KeySet EntryReader::remaining() const {
  return view_.size == 0 ? unread_ : keys_.intersect(KeyInterval{row_key().successor()});
}

}  // namespace chunkwise
