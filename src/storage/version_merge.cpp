#include "storage/version_merge.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/error.h"
#include "storage/block_index.h"

namespace chunkwise {
namespace {

// Versions by key, and newest first.
class Input {
 public:
  virtual ~Input() = default;

  // Moves to the first or next version; false at the end.
  virtual bool advance(SegmentWriter& writer) = 0;

  ColumnBatch batch;
  size_t row = 0;
  std::string_view key;
  Epoch epoch;
  bool is_delete = false;
  bool is_large = false;  // Of the batch.
};

// The start of a key, which settles nearly every comparison.
std::pair<uint64_t, uint64_t> start_of(std::string_view key) {
  std::array<uint64_t, 2> words{};
  if (key.size() >= sizeof words) {
    std::memcpy(words.data(), key.data(), sizeof words);
  } else {
    key.copy(reinterpret_cast<char*>(words.data()), sizeof words);
  }
  return {__builtin_bswap64(words[0]), __builtin_bswap64(words[1])};
}

// Hundreds of batches may each have a few rows here, and they have long left the processor's cache.
// Copying those rows together first reads each batch once, in order.
class BatchesInput final : public Input {
 public:
  BatchesInput(const MergeRules& rules, std::span<const Change> changes) {
    std::deque<ColumnBatch> views;
    std::vector<BatchRows> parts;
    for (const Change& change : changes) {
      const WriteBatch& writes = *std::get<std::shared_ptr<const WriteBatch>>(change.content);
      const size_t begin = writes.lower_bound(rules.keys.begin);
      const size_t end = rules.keys.end ? writes.lower_bound(*rules.keys.end) : writes.size();
      if (begin >= end) continue;
      parts.push_back({&views.emplace_back(writes.records().view(rules.schema)), begin, end});
      for (size_t i = begin; i < end; ++i) {
        order_.push_back({start_of(writes.key(i)), versions_.size()});
        versions_.push_back({writes.key(i), change.epoch, writes.is_delete(i)});
      }
    }
    std::ranges::sort(order_, [&](const Place& a, const Place& b) {
      if (a.start != b.start) return a.start < b.start;
      return std::pair(versions_[a.row].key, b.row) < std::pair(versions_[b.row].key, a.row);
    });
    copy_together(rules, parts);
  }

  bool advance(SegmentWriter& /*writer*/) override {
    if (next_ == order_.size()) return false;
    row = order_[next_++].row;
    key = versions_[row].key;
    epoch = versions_[row].epoch;
    is_delete = versions_[row].is_delete;
    return true;
  }

 private:
  struct Version {
    std::string_view key;
    Epoch epoch;
    bool is_delete = false;
  };
  struct Place {
    std::pair<uint64_t, uint64_t> start;
    size_t row = 0;
  };

  void copy_together(const MergeRules& rules, std::span<const BatchRows> parts) {
    const ColumnSet stored = rules.options.stored_columns(rules.schema);
    std::vector<ColumnIndex> columns = rules.schema.all_columns();
    std::erase_if(columns, [&](ColumnIndex column) { return !stored[column]; });
    records_ = RecordBatch::with_columns(rules.schema, columns);
    for (ColumnData& column : records_.columns) {
      column.text.reserve(text_bytes(parts, column.index));
      column.offsets.reserve(is_text(column.type) ? versions_.size() + 1 : 0);
      column.append(parts);
    }
    batch = records_.view(rules.schema);
    is_large = has_large_fields(batch);
  }

  // An estimate, with a little to spare.
  static size_t text_bytes(std::span<const BatchRows> parts, ColumnIndex index) {
    size_t bytes = 0;
    for (const BatchRows& part : parts) {
      const ColumnView& column = part.batch->columns[index];
      if (column.dictionary_size == 0) return bytes;
      bytes += column.offsets[column.dictionary_size] * (part.end - part.begin) / part.batch->size;
    }
    return bytes + bytes / 8;
  }

  std::vector<Version> versions_;  // By row.
  std::vector<Place> order_;
  RecordBatch records_;
  size_t next_ = 0;
};

class LayerInput final : public Input {
 public:
  LayerInput(const Schema& schema, const ColumnSet& columns, const Layer& layer)
      : schema_(schema),
        columns_(columns),
        layer_(layer),
        readers_(schema.columns.size()),
        next_block_(layer.segment->find_block(layer.keys.begin.bytes)) {
    batch.columns.resize(schema.columns.size());
    std::ranges::for_each(readers_, &ColumnReader::keep_small);
  }

  bool advance(SegmentWriter& writer) override {
    do {
      while (next_ >= end_) {
        writer.release();
        if (!open_next_block()) return false;
      }
      row = next_++;
      epoch = layer_.bulk ? layer_.through : index_.epoch(row);
    } while (epoch > layer_.through);
    index_.read_key(row, key_bytes_);
    key = key_bytes_;
    is_delete = index_.is_delete(row);
    return true;
  }

 private:
  bool open_next_block() {
    const Segment& segment = *layer_.segment;
    const std::optional<Key>& end = layer_.keys.end;
    if (next_block_ == segment.blocks().size()) return false;
    if (end && *end <= segment.blocks()[next_block_].first_key) return false;
    index_.open(segment, next_block_++);
    next_ = index_.lower_bound(layer_.keys.begin.bytes);
    end_ = end ? index_.lower_bound(end->bytes) : index_.size();
    for (ColumnIndex i = 0; i < readers_.size(); ++i) {
      if (!columns_[i]) continue;
      readers_[i].open(segment, index_.number(), i, schema_.columns[i]);
      batch.columns[i] = readers_[i].read(0, index_.size());
    }
    is_large = has_large_fields(batch);
    return true;
  }

  const Schema& schema_;
  const ColumnSet columns_;
  const Layer& layer_;
  BlockIndex index_;
  std::vector<ColumnReader> readers_;
  size_t next_block_;
  uint32_t next_ = 0;
  uint32_t end_ = 0;
  Bytes key_bytes_;
};

// Passes on the versions that some snapshot at or above the horizon can see.
class VersionFilter {
 public:
  VersionFilter(const MergeRules& rules, SegmentWriter& writer) : rules_(rules), writer_(writer) {}

  void offer(const Input& version) {
    if (newer_ && version.key == key_) {
      if (*newer_ <= std::max(rules_.horizon, version.epoch)) return;
    } else {
      key_ = version.key;
    }
    newer_ = version.epoch;
    bool is_delete = version.is_delete;
    bool may_expire = false;
    for (const Expiry& expiry : rules_.expiries) {
      if (!expiry.matches(version.batch.columns[expiry.column], version.row)) continue;
      may_expire = true;
      is_delete |= version.epoch <= expiry.last_write() && expiry.epoch <= rules_.horizon;
    }
    const bool settled = rules_.bottom && version.epoch <= rules_.horizon;
    if (settled && is_delete) return;
    // Settled versions get epoch 0, which takes no space, unless an expiry could then mistake them.
    writer_.add(version.batch, version.row, version.key,
                settled && !may_expire ? Epoch{} : version.epoch, is_delete, version.is_large);
  }

 private:
  const MergeRules& rules_;
  SegmentWriter& writer_;
  Bytes key_;
  std::optional<Epoch> newer_;
};

// An input's place in the heap.
struct Head {
  std::pair<uint64_t, uint64_t> start;
  size_t input = 0;

  Head(std::string_view key, size_t input) : start(start_of(key)), input(input) {}
};

Layer hull_of(const MergeRules& rules, std::span<const Layer> layers,
              std::span<const Change> batches) {
  std::optional<Layer> hull;
  const auto cover = [&](const KeyInterval& keys, Epoch after, Epoch through) {
    if (!hull) hull = {.keys = keys, .after = after};
    hull->keys = hull->keys.hull(keys);
    hull->after = std::min(hull->after, after);
    hull->through = std::max(hull->through, through);
  };
  for (const Layer& layer : layers) {
    cover(layer.keys, layer.after, layer.through);
  }
  for (const Change& batch : batches) {
    cover(rules.keys, batch.epoch.previous(), batch.epoch);
  }
  return hull.value();
}

}  // namespace

class Merge::Impl {
 public:
  Impl(MergeRules rules, std::vector<Layer> layers, std::vector<Change> batches)
      : rules_(std::move(rules)),
        layers_(std::move(layers)),
        batches_(std::move(batches)),
        hull_(hull_of(rules_, layers_, batches_)),
        writer_({rules_.table, rules_.schema, hull_.keys, hull_.after, hull_.through},
                rules_.options) {
    for (const Layer& layer : layers_) {
      inputs_.push_back(std::make_unique<LayerInput>(
          rules_.schema, rules_.options.stored_columns(rules_.schema), layer));
    }
    if (!batches_.empty()) inputs_.push_back(std::make_unique<BatchesInput>(rules_, batches_));
    for (size_t i = 0; i < inputs_.size(); ++i) {
      if (inputs_[i]->advance(writer_)) heap_.emplace_back(inputs_[i]->key, i);
    }
  }

  const Layer& layer() const { return hull_; }
  bool done() const { return done_; }

  Bytes next_piece(uint64_t bytes) {
    // On one key, a later input's versions are newer.
    const auto comes_after = [this](const Head& a, const Head& b) {
      if (a.start != b.start) return a.start > b.start;
      const int order = inputs_[a.input]->key.compare(inputs_[b.input]->key);
      return order != 0 ? order > 0 : a.input < b.input;
    };
    const auto is_full = [&] { return writer_.finished_bytes() >= bytes; };
    std::ranges::make_heap(heap_, comes_after);
    while (!heap_.empty()) {
      if (is_full()) return writer_.take_piece();
      std::ranges::pop_heap(heap_, comes_after);
      Head& head = heap_.back();
      Input& input = *inputs_[head.input];
      bool more = false;
      do {
        filter_.offer(input);
        more = input.advance(writer_);
        if (more) head = {input.key, head.input};
      } while (more && !is_full() && (heap_.size() == 1 || comes_after(heap_.front(), head)));
      if (more) {
        std::ranges::push_heap(heap_, comes_after);
      } else {
        heap_.pop_back();
      }
    }
    done_ = true;
    writer_.release();
    // They are large, and this is the thread to free them on.
    inputs_.clear();
    batches_.clear();
    layers_.clear();
    return writer_.finish();
  }

 private:
  MergeRules rules_;
  std::vector<Layer> layers_;
  std::vector<Change> batches_;
  Layer hull_;
  SegmentWriter writer_;
  VersionFilter filter_{rules_, writer_};
  std::vector<std::unique_ptr<Input>> inputs_;
  std::vector<Head> heap_;
  bool done_ = false;
};

Merge::Merge(MergeRules rules, std::vector<Layer> layers, std::vector<Change> batches)
    : impl_(std::make_unique<Impl>(std::move(rules), std::move(layers), std::move(batches))) {}

Merge::~Merge() = default;

const Layer& Merge::layer() const {
  return impl_->layer();
}
bool Merge::done() const {
  return impl_->done();
}
Bytes Merge::next_piece(uint64_t bytes) {
  return impl_->next_piece(bytes);
}

Layer MergedLayer::in_memory() const {
  Layer opened = layer;
  opened.segment = open_segment(make_image(segment));
  return opened;
}

MergedLayer merge_versions(const MergeRules& rules, std::span<const Layer> layers,
                           std::span<const Change> batches) {
  Merge merge(rules, {layers.begin(), layers.end()}, {batches.begin(), batches.end()});
  return {merge.layer(), merge.next_piece(UINT64_MAX)};
}

Layer bulk_layer(SegmentPtr segment, const KeyInterval& keys, Epoch epoch) {
  KeyInterval inside = segment->label().keys.intersect(keys);
  return {std::move(segment), std::move(inside), epoch.previous(), epoch, true};
}

}  // namespace chunkwise
