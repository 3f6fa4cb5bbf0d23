#include "pass/consumer.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/codec.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "codegen/native_engine.h"
#include "cpython/python_engine.h"
#include "frontend/client.h"
#include "frontend/scoped.h"
#include "runtime/piece_runner.h"

namespace chunkwise {
namespace {

class StreamedRows {
 public:
  StreamedRows(OrderedStream stream, std::span<const Output> outputs, ColumnIndex position)
      : stream_(std::move(stream)), outputs_(outputs), position_(position) {}

  Page read(const Key& from) try {
    while (!starts_.empty() && from < key_at(next_)) {
      next_ = starts_.back();
      starts_.pop_back();
    }
    if (starts_.size() < stream_.links_given()) stream_.rewind(starts_.size());
    const std::optional<Link> link = stream_.next();
    if (!link) return {};
    if (link->end == LinkEnd::kStop) throw PassFailed{.reason = "its state is not plain data"};
    RecordBatch rows = rows_in_order(stream_.program(), outputs_, link->calls);
    auto* const positions = reinterpret_cast<int64_t*>(rows.columns[position_].values.data());
    std::iota(positions, positions + rows.size, starts_.emplace_back(next_));
    next_ += static_cast<int64_t>(rows.size);
    return {std::move(rows), key_at(next_)};
  } catch (Misfit& misfit) {
    throw StreamMisfit{outputs_.data(), std::move(misfit)};
  } catch (const FoldFailed& failed) {
    throw PassFailed{.reason = failed.what()};
  }

 private:
  Key key_at(int64_t position) const {
    return make_key(outputs_.front().schema, std::array{Field(position)});
  }

  OrderedStream stream_;
  std::span<const Output> outputs_;
  ColumnIndex position_;
  std::vector<int64_t> starts_;  // The first position of each link that was given.
  int64_t next_ = 0;
};

// Keeps its page from one cursor to the next, since an engine that gives up a record goes back.
// Only the newest cursor may be used.
class PagedSource final : public RecordSource {
 public:
  PagedSource(const Schema& schema, const ReadRows& read) : schema_(schema), read_(read) {}

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> /*columns*/) override {
    return std::make_unique<Cursor>(*this, keys);
  }

 private:
  class Cursor final : public BatchCursor {
   public:
    Cursor(PagedSource& source, KeySet keys) : source_(source), keys_(std::move(keys)) {}

    const ColumnBatch* next() override {
      // Calls become rows, and are counted, between batches.
      constexpr SizeCap kBatchRows{8192};
      for (begin_ += batch_.size; begin_ == end_;) {
        batch_.size = 0;
        if (keys_.empty()) return nullptr;
        const KeyInterval wanted = keys_.intervals().front();
        source_.turn_to(wanted.begin);
        begin_ = source_.row_at(wanted.begin);
        end_ = source_.row_at(wanted.end);
        keys_ = keys_.subtract(wanted.intersect(source_.covered_));
        ++pages_;
      }
      batch_ = source_.view_;
      batch_.size = std::min<uint64_t>(kBatchRows, end_ - begin_);
      for (ColumnIndex i = 0; i < batch_.columns.size(); ++i) {
        ColumnView& column = batch_.columns[i];
        column.values = static_cast<const char*>(column.values) +
                        begin_ * value_width(source_.schema_.columns[i].type);
        if (column.nulls != nullptr) column.nulls += begin_;
        column.dictionary_id = pages_;
      }
      return &batch_;
    }

    Key key_at(size_t row) override { return source_.key_at(begin_ + row); }

   private:
    PagedSource& source_;
    KeySet keys_;
    ColumnBatch batch_;
    size_t begin_ = 0;
    size_t end_ = 0;
    uint64_t pages_ = 0;
  };

  void turn_to(const Key& key) {
    while (!covered_.contains(key)) {
      page_ = read_(key);
      view_ = page_.records.view(schema_);
      covered_ = {key, page_.resume};
    }
  }

  Key key_at(size_t row) const {
    Key key;
    append_key(key.bytes, schema_, view_, row);
    return key;
  }

  size_t row_at(const std::optional<Key>& key) const {
    const auto rows = std::views::iota(size_t{0}, view_.size);
    const auto is_before = [&](size_t row) { return !key || key_at(row) < *key; };
    return static_cast<size_t>(std::ranges::partition_point(rows, is_before) - rows.begin());
  }

  const Schema& schema_;
  const ReadRows& read_;
  Page page_;
  ColumnBatch view_;
  KeyInterval covered_{Key(), Key()};
};

}  // namespace

ReadRows rows_of(OrderedStream stream, std::span<const Output> outputs, ColumnIndex position) {
  CW_PROBE("a log was streamed");
  return std::bind_front(&StreamedRows::read,
                         std::make_shared<StreamedRows>(std::move(stream), outputs, position));
}

ReadRows rows_of(TableLink& table) {
  static constexpr SizeCap kPageRows{1 << 17};
  return [&table](const Key& from) {
    return table.read_page({KeySet(KeyInterval{from}), table.schema().all_columns(), kPageRows});
  };
}

RoundResult Consumer::run_round(const RoundRequest& request) {
  if (wish_for_pages) wish_for_pages(true);
  const Scoped leaving(on_new_character, OnNewCharacter::kRaise);
  const Program program = load_program(request.code.program);
  const auto arguments = decode<RoundArguments>(request.code.arguments);
  PythonEngine python(program);
  python.set_inputs(arguments.inputs);
  std::optional<NativeCode> code;
  if (const Bytes object = job_.machine_code(request.code.program); !object.empty())
    code.emplace(program, object);
  const std::unique_ptr<Engine> native =
      code ? code->make_engine(arguments.inputs, python) : nullptr;

  PagedSource source(schema_, read_);
  RoundResult result;
  CW_CHECK(request.seeds.contains(request.keys.intervals().front().begin));
  for (auto seed = request.seeds.begin(); seed != request.seeds.end(); ++seed) {
    KeyInterval keys{seed->first};
    if (std::next(seed) != request.seeds.end()) keys.end = std::next(seed)->first;
    result.partials.push_back(run_piece(program, arguments, {native.get(), python},
                                        {keys, request.keys.intersect(keys), seed->second}, source,
                                        job_.scratch()));
  }
  return result;
}

Page Consumer::read_page(const PageRequest& /*request*/) {
  throw Error(ErrorCode::kInternal, "a consumer's rows are only for its rounds");
}

}  // namespace chunkwise
