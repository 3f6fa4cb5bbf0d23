#include "collections/held/held_remote.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/probe.h"
#include "base/size_cap.h"
#include "collections/held/amend.h"
#include "collections/held/arrange.h"
#include "collections/held/census.h"
#include "collections/held/entry_stream.h"
#include "cpython/set_clone.h"
#include "frontend/classes.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

// A list's first items are read without numbering the rest.
constexpr SizeCap kHeadRows{4096};

// Writing a change to the cluster costs as much as filling this many entries.
constexpr uint64_t kCostOfChange = 8;
constexpr uint64_t kFewChanges = 64;

// For each entry of Holding::threshold.
constexpr uint64_t kTinyBytesPerEntry = 8;

// What may be sent to every piece by choice, for each entry of Holding::threshold.
constexpr uint64_t kMostSentPerEntry = 256;
// Every worker takes in all of a copy, but only its share of an exchange.
constexpr uint64_t kRowsPerSentEntry = 16;
constexpr uint64_t kLookupsWorthACopy = 4;
constexpr uint64_t kBytesInAllWorkers = 1000;  // For one entry or item of a copy, on eight.
constexpr uint64_t kBytesPerItem = 9;

// What Python's objects take, roughly.
constexpr uint64_t kBytesPerEntry = 150;
constexpr uint64_t kLeastBytesPerEntry = 32;
constexpr uint64_t kGrowthOfBytes = 8;
constexpr uint64_t kGrowthOfCopy = 6;
constexpr uint64_t kBytesPerUnitOfCost = 32;

Key key_of_rank(const HeldCollection& held, int64_t rank) {
  const Field field = rank;
  return make_key(held.table->schema(), std::span(&field, 1));
}

// Builds the set once, lets go of what that took, and gives each caller a set of its own.
std::function<py::object()> once(std::function<py::object()> build) {
  const auto state = std::make_shared<std::pair<std::function<py::object()>, py::object>>();
  state->first = std::move(build);
  return [state] {
    if (!state->second) state->second = state->first();
    state->first = nullptr;
    return clone_set(state->second);
  };
}

// As holds_mutables, but that named tuples and a second table's records count as tuples.
bool holds_changeable(const Type& type, const HeldCollection& held) {
  return std::ranges::any_of(type.shapes, [&](const Shape& shape) {
    const bool is_tuple = shape.kind == Kind::kTuple ||
                          (shape.kind == Kind::kObject &&
                           outline_of(held.classes.at(shape.number)).has_fixed_fields());
    const auto changes = [&](const Type& part) { return holds_changeable(part, held); };
    return is_tuple ? std::ranges::any_of(shape.parts, changes) : holds_mutables({{shape}});
  });
}

Type type_in(const HeldCollection& held, const std::optional<Packing>& packing) {
  return packing ? type_of(*packing, held.format.schema) : Type();
}

}  // namespace

HeldRemote::HeldRemote(const StreamContext& context, HeldCollection::Ptr held)
    : context_(context), rows_{std::move(held)}, size_(rows_.held->size()) {}

HeldRemote::Ptr HeldRemote::make(const StreamContext& context, HeldCollection::Ptr held,
                                 const std::string& name, const Kinship& kin) {
  // A second table's records are kObject values, so any kRecord that it gains is of the job's
  // table.
  const StreamContext& home = context.home != nullptr ? *context.home : context;
  if (held->records != &home.records) {
    const auto moved = std::make_shared<HeldCollection>(*held);
    moved->job = &home.table;
    moved->records = &home.records;
    held = moved;
  }
  Ptr remote(new HeldRemote(home, std::move(held)));
  if (holds_mutables(remote->value_type())) remote->kin_ = Kinship(name, home.records);
  remote->kin_.add(kin);
  if (!holds_changeable(remote->value_type(), *remote->rows_.held)) remote->kin_.allow_repeats();
  return remote;
}

HeldRemote::Ptr HeldRemote::of(py::handle object) {
  return std::static_pointer_cast<HeldRemote>(HeldEntries::of(object));
}

HeldRemote::Ptr HeldRemote::relative(HeldCollection::Ptr held) const {
  Ptr remote(new HeldRemote(context_, std::move(held)));
  if (holds_mutables(remote->value_type())) remote->kin_ = kin_;
  return remote;
}

HeldCollection::Ptr HeldRemote::whole() {
  const RowFormat& format = rows_.held->format;
  if (is_list() &&
      (size_ != rows_.held->size() || format.schema.key != std::vector{format.position})) {
    rows_ = {ranked(*rows_.held, rows_.keys)};
    first_rank_ = 0;
  }
  return rows_.held;
}

HeldRows HeldRemote::in_order() {
  if (is_list()) return rows_;
  HeldCollection::Ptr& ordered = *ordered_;
  if (!ordered && rows_.held->format.value) ordered = put_in_order(rows_.held);
  if (!ordered && !is_ordered_by_value() && rows_give_order()) ordered = in_set_order(rows_.held);
  if (!ordered) ordered = uploaded_keys(*rows_.held, fill(py::set()));
  return {ordered};
}

HeldRows HeldRemote::as_they_came() {
  if (is_list() || rows_.held->format.value) return in_order();
  return build_ ? rows_ : HeldRows{put_in_order(rows_.held)};
}

uint64_t HeldRemote::bytes() const {
  const ScratchTable& table = rows_.held->table->table();
  return size_ == table.rows ? table.bytes : table.bytes / table.rows * size_;
}

uint64_t HeldRemote::bytes_in_driver() const {
  return size_ * kBytesPerEntry + bytes() * kGrowthOfBytes;
}

bool HeldRemote::fits_in_driver() const {
  return bytes_in_driver() < Holding::driver_memory / 2;
}

bool HeldRemote::rows_give_order() const {
  return !build_ && is_plain_type(key_type());
}

bool HeldRemote::order_fits_in_driver() const {
  return *ordered_ ||
         (rows_give_order() ? size_ * kLeastBytesPerEntry + bytes() < Holding::driver_memory / 2
                            : fits_in_driver());
}

bool HeldRemote::is_ordered_by_value() {
  if (!*ordered_ && (!build_ || is_built_by_adding_) && size_ > Holding::threshold) {
    *ordered_ = in_order_if_dense(*rows_.held);
  }
  return *ordered_ != nullptr;
}

bool HeldRemote::is_tiny() const {
  // To fill a set that operators made, the driver would build their operands.
  return !build_ && bytes() < kTinyBytesPerEntry * Holding::threshold;
}

uint64_t HeldRemote::weight() const {
  return size_ + (!kin_.empty() ? bytes() / kBytesPerItem : 0);
}

Sending HeldRemote::sending(uint64_t source_weight) const {
  // Filling it would take far more memory, and it would then be sent all the same.
  if (!fits_in_driver()) {
    return bytes() * kGrowthOfCopy < Holding::driver_memory / 2 ? Sending::kIfNeeded
                                                                : Sending::kNever;
  }
  if (bytes() < always_sent_bytes) return Sending::kOverGathers;
  // A join reads only the entries that are looked up.
  if (weight() / kMostSentPerEntry >= Holding::threshold ||
      weight() > Holding::driver_memory / kBytesInAllWorkers ||
      source_weight < kLookupsWorthACopy * size_) {
    return Sending::kIfNeeded;
  }
  return weight() * kRowsPerSentEntry <= source_weight ? Sending::kOverJoins
                                                       : Sending::kOverGathers;
}

// Its rows do not give the order of a set that they were not added to one by one.
void HeldRemote::succeed(const HeldRemote& before, const std::string& name) {
  if (!before.build_) return;
  operands_bytes_ = before.bytes_with_operands();
  build_ = [name]() -> py::object {
    give_up_holding(name, "its order is needed after a pass has changed it");
  };
}

uint64_t HeldRemote::fill_cost() const {
  return fits_in_driver() ? size_ + bytes() / kBytesPerUnitOfCost : UINT64_MAX;
}

py::object HeldRemote::fill(py::handle collection) {
  if (build_) return build_();
  kin_.lend_unwatched(outlet_);
  chunkwise::fill(size_ == rows_.held->size() ? *rows_.held : *whole(), collection);
  return py::reinterpret_borrow<py::object>(collection);
}

void HeldRemote::rank() {
  if (!first_rank_) rank_from_zero();
}

void HeldRemote::rank_from_zero() {
  if (first_rank_ == 0) return;
  rows_ = {ranked(*rows_.held, rows_.keys)};
  first_rank_ = 0;
}

// A key has none if it cannot be there.
std::optional<std::vector<std::optional<Key>>> HeldRemote::row_keys(
    std::span<const py::object> keys) {
  if (is_list()) rank();
  const HeldCollection& held = *rows_.held;
  Definitions definitions{.records = held.records};
  std::vector<std::optional<Key>> rows;
  for (const py::object& key : keys) {
    if (is_list()) {
      rows.emplace_back(key_of_rank(held, *first_rank_ + key.cast<int64_t>()));
      continue;
    }
    const std::optional<Value> group =
        held.format.grouping.group_of(to_value(key, definitions), {});
    if (!group || group->text().size() > kMaxKeyBytes / 4) return std::nullopt;
    const Field field = group->bound() ? group->as_field() : Field();
    rows.push_back(group->bound() ? std::optional(make_key(held.table->schema(), {&field, 1}))
                                  : std::nullopt);
  }
  return rows;
}

py::object HeldRemote::lent(py::object value) {
  if (!value) return py::bool_(true);
  kin_.lend(outlet_, value);
  return value;
}

std::vector<py::object> HeldRemote::fetch_head(std::span<const py::object> indexes, uint64_t end) {
  std::vector<py::object> head;
  for (EntryReader reader(rows_.held, rows_.keys, end); head.size() < end && reader.advance();) {
    head.push_back(reader.entry().value);
  }
  std::vector<py::object> items;
  for (const py::object& index : indexes) {
    items.push_back(lent(head.at(index.cast<size_t>())));
  }
  return items;
}

std::optional<std::vector<py::object>> HeldRemote::fetch(std::span<const py::object> keys) {
  if (is_list() && !first_rank_) {
    const auto last = std::ranges::max(keys, {}, [](auto& key) { return py::cast<uint64_t>(key); });
    if (last.cast<uint64_t>() < kHeadRows + 2 * keys.size())
      return fetch_head(keys, last.cast<uint64_t>() + 1);
  }
  const auto rows = row_keys(keys);
  if (!rows) return std::nullopt;
  std::map<Key, size_t> wanted;
  std::vector<KeyInterval> intervals;
  for (size_t i = 0; i < keys.size(); ++i) {
    const std::optional<Key>& row = (*rows)[i];
    if (row && wanted.emplace(*row, i).second) intervals.push_back(KeyInterval::with_prefix(*row));
  }
  std::vector<py::object> values(keys.size());
  EntryReader reader(rows_.held, KeySet(std::move(intervals)), keys.size() + 1, true);
  while (reader.advance()) {
    values[std::prev(wanted.upper_bound(reader.row_key()))->second] = lent(reader.entry().value);
  }
  return values;
}

HeldEntries::Ptr HeldRemote::amended(const Overlay& overlay, const std::string& name) {
  if (kin_.is_shared() || kin_.has_repeats() || !kin_.lends_only_through(outlet_)) return nullptr;
  std::vector<Overlay::Entry> changes = overlay.written;
  if (!is_intact()) std::ranges::copy(overlay.given, std::back_inserter(changes));
  if (changes.size() > kFewChanges + size_ / kCostOfChange && fits_in_driver()) return nullptr;
  if (!is_tree(*rows_.held, overlay)) return nullptr;
  std::vector<py::object> keys;
  for (const Overlay::Entry& change : changes) {
    if (!is_list() || !change.is_new) keys.push_back(change.key);
  }
  whole();
  const auto rows = keys.empty() ? std::vector<std::optional<Key>>() : row_keys(keys);
  if (!rows) return nullptr;
  std::vector<Amendment> amendments;
  auto row = rows->begin();
  for (const Overlay::Entry& change : changes) {
    amendments.push_back({change, is_list() && change.is_new ? std::nullopt : *row++});
  }
  HeldCollection::Ptr held = amend(*rows_.held, amendments);
  if (!held) return nullptr;
  CW_PROBE("driver.held_amended");
  const Ptr remote = make(context_, std::move(held), name);
  if (first_rank_ && std::cmp_equal(*first_rank_ + size_, rows_.held->position_bound)) {
    remote->first_rank_ = first_rank_;
  }
  for (const auto* entries : {&overlay.written, &overlay.given}) {
    for (const Overlay::Entry& entry : *entries) {
      remote->lent(entry.value);
    }
  }
  const bool has_gaps = std::ranges::count(overlay.arrivals | std::views::values, false) > 0;
  if (!rows_.held->format.value && (build_ || has_gaps || !overlay.merges.empty())) {
    remote->operands_bytes_ = bytes_with_operands();
    remote->build_ = once([before = copy(py::set()), since = Overlay{.arrivals = overlay.arrivals,
                                                                     .merges = overlay.merges}] {
      py::object set = before->fill(py::set());
      replay_arrivals(since, set);
      return set;
    });
  }
  return remote;
}

std::unique_ptr<RecordStream> HeldRemote::open(const StandInView& view) {
  return open_entry_stream(context_, view);
}

HeldShape HeldRemote::shape(Definitions& definitions) {
  return shape_of(*whole(), definitions);
}

std::optional<ItemType> HeldRemote::item_type() {
  return ItemType{value_type(), rows_.held->classes, holds_mutables(value_type())};
}

Type HeldRemote::key_type() const {
  return type_in(*rows_.held, rows_.held->format.key);
}

Type HeldRemote::value_type() const {
  return type_in(*rows_.held, rows_.held->format.value);
}

HeldEntries::Ptr HeldRemote::copy(py::handle empty) {
  const Ptr copy = relative(retyped(*rows_.held, empty));
  copy->rows_.keys = rows_.keys;
  copy->size_ = size_;
  copy->first_rank_ = first_rank_;
  copy->build_ = build_;
  copy->is_built_by_adding_ = is_built_by_adding_;
  copy->operands_bytes_ = operands_bytes_;
  if (*ordered_ && !PySet_Check(empty.ptr())) *copy->ordered_ = retyped(**ordered_, empty);
  return copy;
}

HeldEntries::Ptr HeldRemote::copy_keys(py::handle empty) {
  if (!rows_.held->format.value) return copy(empty);
  const auto keys = std::make_shared<HeldCollection>(*retyped(*rows_.held, empty));
  keys->format.value = keys->format.key;
  return relative(keys);
}

HeldEntries::Ptr HeldRemote::as_set(std::function<py::object()> build,
                                    std::vector<py::handle> operands, bool only_adds) {
  const Ptr set = relative(retyped(*rows_.held, py::set()));
  set->build_ = once(std::move(build));
  for (const py::handle operand : operands) {
    const Ptr held = of(operand);
    if (held) set->operands_bytes_ += held->bytes_with_operands();
    only_adds &= held ? !held->build_ || held->is_built_by_adding_ : py::len(operand) == 0;
  }
  set->is_built_by_adding_ = only_adds;
  return set;
}

bool HeldRemote::can_join(const HeldEntries& other) const {
  const RowFormat& own = rows_.held->format;
  const RowFormat& theirs = static_cast<const HeldRemote&>(other).rows_.held->format;
  return own.schema.key == std::vector<ColumnIndex>{0} && own.schema.key == theirs.schema.key &&
         have_like_keys(own, theirs);
}

Census HeldRemote::count_among(std::span<const HeldEntries::Ptr> others) {
  if (others.empty()) return {{0, size_}};
  std::vector<uint64_t> numbers = {table_number()};
  std::vector<HeldCollection::Ptr> tables;
  for (const HeldEntries::Ptr& other : others) {
    numbers.push_back(other->table_number());
    tables.push_back(static_cast<HeldRemote&>(*other).rows_.held);
  }
  HeldCollection::Censuses& known = *rows_.held->censuses;
  if (!known.contains(numbers)) known[numbers] = chunkwise::count_among(*rows_.held, tables);
  return known[numbers];
}

HeldEntries::Ptr HeldRemote::slice(uint64_t begin, uint64_t end) {
  rank();
  const Ptr slice = relative(rows_.held);
  slice->size_ = end - begin;
  slice->first_rank_ = *first_rank_ + begin;
  slice->rows_.keys = KeySet({key_of_rank(*rows_.held, *slice->first_rank_),
                              key_of_rank(*rows_.held, *first_rank_ + end)});
  return slice;
}

HeldEntries::Ptr HeldRemote::sorted(bool paired, bool reverse) {
  HeldCollection::Ptr held = sorted_list(*rows_.held, rows_.keys, paired, reverse);
  return held ? relative(std::move(held)) : nullptr;
}

HeldEntries::Ptr HeldRemote::reversed() {
  const RowFormat& format = rows_.held->format;
  if (format.schema.key != std::vector{format.position}) rank();
  return relative(reversed_list(*rows_.held, rows_.keys));
}

HeldEntries::Ptr HeldRemote::zipped(std::span<const HeldEntries::Ptr> others) {
  std::vector<HeldRemote*> all = {this};
  for (const HeldEntries::Ptr& other : others) {
    all.push_back(static_cast<HeldRemote*>(other.get()));
  }
  if (std::ranges::any_of(all, holds_mutables, &HeldRemote::value_type)) return nullptr;
  std::vector<HeldCollection::Ptr> lists;
  uint64_t shortest = size_;
  for (HeldRemote* list : all) {
    list->rank_from_zero();
    lists.push_back(list->rows_.held);
    shortest = std::min(shortest, list->size_);
  }
  const Key end = key_of_rank(*rows_.held, static_cast<int64_t>(shortest));
  return relative(zipped_lists(lists, KeySet({{}, end})));
}

HeldEntries::Ptr HeldRemote::column(size_t index, size_t width) {
  const Packing& row = *rows_.held->format.value;
  if (row.column || row.whole.kind != Kind::kTuple || row.items.size() != width ||
      holds_mutables(value_type())) {
    return nullptr;
  }
  const auto part = std::make_shared<HeldCollection>(*rows_.held);
  part->format.value = row.items[index];
  const Ptr list = relative(part);
  std::tie(list->rows_.keys, list->size_, list->first_rank_) =
      std::tie(rows_.keys, size_, first_rank_);
  return list;
}

std::optional<ColumnType> HeldRemote::column_type() const {
  const Packing& item = *rows_.held->format.value;
  if (!item.column || item.boxed || !rows_.held->in_order) return std::nullopt;
  const Column& column = rows_.held->format.schema.columns[*item.column];
  return column.nullable ? std::nullopt : std::optional(column.type);
}

void HeldRemote::read_column(const std::function<void(const ColumnView&, size_t rows)>& take) {
  for_each_page(*rows_.held, rows_.keys,
                [&](const RecordBatch& page) { take(page.columns[0].view(), page.size); });
}

HeldEntries::Ptr HeldRemote::list_of_ints(py::handle ints) {
  return relative(uploaded_ints(*rows_.held, ints));
}

}  // namespace chunkwise
