#include "cluster/layout_size.h"

namespace chunkwise {
namespace {

// Of the message. Ranges stop first, so that a table can still be made.
constexpr uint64_t kBytesForPresplits = kMaxMessageBytes / 2;
constexpr uint64_t kBytesForSplits = kMaxMessageBytes / 8 * 7;
constexpr uint64_t kBytesForColumns = kMaxMessageBytes / 16 * 15;
// Likewise of a node's memory.
constexpr uint64_t kTenthsForRanges = 7;
constexpr uint64_t kTenthsForColumns = 8;

// How heavily a table counts: another's, or that of a user with a quota who asks for more.
enum class Thirds : uint8_t { kPlain = 3, kOwnForColumns = 4, kOwnForRanges = 6 };

struct Cost {
  uint64_t memory = 0;
  uint64_t encoded = 0;

  void add(Cost more, Thirds weight = Thirds::kPlain) {
    memory += more.memory * static_cast<uint64_t>(weight) / 3;
    encoded += more.encoded * static_cast<uint64_t>(weight) / 3;
  }
};

// Memory is as measured on the log's leader, which keeps the most.
Cost cost_of_ranges(const Layout& layout, TableSize size) {
  constexpr uint64_t kBytesPerRange = 2048;
  constexpr uint64_t kBytesPerReplica = 1536;
  constexpr uint64_t kShortKeyBytes = 16;  // Those figures include so much.
  constexpr uint64_t kCopiesOfKey = 16;
  constexpr uint64_t kEncodedBesideKeys = 112;
  const uint64_t nodes = std::max<size_t>(1, layout.nodes().size());
  const uint64_t long_bytes =
      size.cut_bytes - std::min(size.cut_bytes, size.ranges * kShortKeyBytes);
  return {size.ranges * (kBytesPerRange + kBytesPerReplica * layout.copies() / nodes) +
              kCopiesOfKey * long_bytes,
          size.ranges * kEncodedBesideKeys + 2 * size.cut_bytes};
}

Cost cost_of_columns(TableSize size) {
  constexpr uint64_t kBytesPerColumn = 176;
  constexpr uint64_t kCopiesOfName = 9;
  constexpr uint64_t kEncodedBesideName = 6;
  return {size.columns * kBytesPerColumn + kCopiesOfName * size.name_bytes,
          size.columns * kEncodedBesideName + size.name_bytes};
}

// What counts against the tables of one creator.
struct Taken {
  explicit Taken(const Layout& layout, const std::string& creator = "",
                 Thirds with_quota = Thirds::kPlain, TableId without_ranges_of = {})
      : own_weight(layout.users().has_quota(creator) ? with_quota : Thirds::kPlain) {
    for (const auto& [id, table] : layout.tables()) {
      const Thirds weight = table.creator == creator ? own_weight : Thirds::kPlain;
      const TableSize size = layout.size_of(id);
      columns.add(cost_of_columns(size), weight);
      if (id != without_ranges_of) ranges.add(cost_of_ranges(layout, size), weight);
    }
  }

  Thirds own_weight;
  Cost ranges;
  Cost columns;
};

struct RoomCheck {
  const Layout& layout;
  uint64_t node_memory;
  uint64_t staged;

  // A command that is going to do nothing, or to be refused for another reason, passes.
  void operator()(const auto& /*adds_nothing*/) const {}

  void operator()(const CreateTable& create) const {
    if (layout.table(create.id) != nullptr) return;
    if (!create.draft && layout.table_named(create.name) != nullptr) return;
    require_columns(create.creator, create.schema.columns);
  }

  void operator()(const AddColumn& add) const {
    const TableInfo* table = layout.table(add.table);
    if (table == nullptr || table->schema.find(add.column.name)) return;
    require_columns(table->creator, {&add.column, 1});
  }

  void operator()(const PresplitTable& presplit) const {
    const TableInfo* table = layout.table(presplit.table);
    if (table == nullptr || table->first_write) return;
    require_cuts(table->id, size_of_cuts(presplit.cuts));
  }

  void operator()(const SplitRange& split) const {
    const TableId table = layout.require_range(split.range, split.version).table;
    TableSize cuts = size_of_cuts(split.cuts);
    cuts.ranges += layout.size_of(table).ranges - 1;
    cuts.cut_bytes += layout.size_of(table).cut_bytes;
    require_cuts(table, cuts);
  }

  void require_cuts(TableId table, TableSize cuts) const {
    if (cuts.ranges < room_for_ranges(layout, node_memory, table, cuts)) return;
    throw Error(ErrorCode::kLimitExceeded, "there is no room for {} ranges", cuts.ranges + 1);
  }

  void require_columns(const std::string& creator, std::span<const Column> columns) const {
    TableSize added;
    added.set_columns(columns);
    Taken taken(layout, creator, Thirds::kOwnForColumns);
    taken.columns.add(cost_of_columns(added), taken.own_weight);
    const uint64_t tenth = node_memory / 10;
    const auto fits_beside = [&](uint64_t pages) {
      return std::min(taken.ranges.memory + pages, kTenthsForRanges * tenth) +
                 taken.columns.memory <=
             kTenthsForColumns * tenth;
    };
    // Pages have a quarter whatever the tables take (StagingRoom), so only the rest is at their
    // cost.
    const bool fits_memory = fits_beside(staged - std::min(staged, node_memory / 4));
    const bool fits_message =
        std::min(taken.ranges.encoded, kBytesForSplits) + taken.columns.encoded <= kBytesForColumns;
    if (fits_memory && fits_message) return;
    if (fits_message && fits_beside(0)) {
      throw Error(ErrorCode::kLimitExceeded,
                  "node_memory_bytes ({} MiB) leaves no room for more columns beside the loads "
                  "under way; try again when they have committed, been abandoned or timed out",
                  node_memory >> 20);
    }
    throw Error(ErrorCode::kLimitExceeded,
                "{} leaves no room for more columns beside those of {}; drop a table first, or use "
                "fewer columns with shorter names",
                fits_message ? fmt::format("node_memory_bytes ({} MiB)", node_memory >> 20)
                             : "the limit on all tables' descriptions",
                taken.own_weight != Thirds::kPlain
                    ? fmt::format("all tables, of which {} may have three quarters", creator)
                    : "all tables");
  }
};

}  // namespace

uint64_t room_for_ranges(const Layout& layout, uint64_t node_memory, TableId table, TableSize like,
                         TableSize pending) {
  Taken taken(layout, layout.table(table) != nullptr ? layout.table(table)->creator : "",
              Thirds::kOwnForRanges, table);
  taken.ranges.add(cost_of_ranges(layout, pending));
  like.ranges = std::max<uint64_t>(1, like.ranges);
  Cost cost;
  cost.add(cost_of_ranges(layout, like), taken.own_weight);
  const auto room_in = [&](uint64_t limit, uint64_t used, uint64_t cost_of_like) {
    return (std::max(limit, used) - used) / (cost_of_like / like.ranges);
  };
  return std::max<uint64_t>(
      1, std::min({room_in(node_memory / 10 * kTenthsForRanges,
                           taken.ranges.memory + taken.columns.memory, cost.memory),
                   room_in(kBytesForPresplits, taken.ranges.encoded, cost.encoded),
                   room_in(kBytesForSplits, taken.ranges.encoded + taken.columns.encoded,
                           cost.encoded)}));
}

TableSize size_of_cuts(std::span<const Key> cuts) {
  TableSize size{.ranges = cuts.size()};
  for (const Key& cut : cuts) {
    size.cut_bytes += cut.bytes.size();
  }
  return size;
}

uint64_t described_bytes(const LayoutChange& change) {
  uint64_t bytes = 256 * (change.nodes.size() + change.users.users.size());
  for (const TableInfo& table : change.tables) {
    TableSize size;
    size.set_columns(table.schema.columns);
    bytes += 64 * size.columns + size.name_bytes + sizeof(Expiry) * table.expiries.size();
  }
  for (const UserInfo& user : change.users.users) {
    bytes += 48 * user.rights.size() + 256 * (user.tokens.size() + user.terms.size()) +
             128 * (user.groups.size() + user.issued_groups.size()) + user.account.issuer.size() +
             user.account.subject.size();
  }
  for (const SnapshotTag& tag : change.tags) {
    bytes += 256 + (tag.tables ? sizeof(TableId) * tag.tables->size() : 0);
  }
  for (const Range& range : change.ranges) {
    bytes += 128 + 2 * range.keys.begin.bytes.size();
  }
  bytes += sizeof(LeasedTables::value_type) * change.leased.size();
  return bytes + sizeof(RangeId) * change.removed_ranges.size();
}

uint64_t memory_of_layout(const Layout& layout) {
  const Taken taken(layout);
  return taken.ranges.memory + taken.columns.memory;
}

bool has_room_for_splits(const Layout& layout) {
  const Taken taken(layout);
  return taken.ranges.encoded + taken.columns.encoded < kBytesForSplits;
}

void require_room(const Layout& layout, uint64_t node_memory, uint64_t staged,
                  const Command& command) {
  std::visit(RoomCheck{layout, node_memory, staged}, command);
}

}  // namespace chunkwise
