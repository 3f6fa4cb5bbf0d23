#include "driver/table_stream.h"

#include "base/loop_place.h"
#include "base/probe.h"
#include "collections/loop_runner.h"
#include "driver/picker.h"
#include "driver/reached_record.h"
#include "frontend/hooks/positions.h"
#include "pass/pass_clock.h"

namespace chunkwise {
namespace {

class TableStream : public KeyedStream {
 public:
  explicit TableStream(const StreamContext& context)
      : context_(context), runner_(context), picker_(context) {}
  TableStream(const TableStream&) = delete;
  TableStream& operator=(const TableStream&) = delete;
  ~TableStream() override { count_reading_time(); }

  void keep_to(const KeyInterval& keys) override { keys_ = KeySet(keys); }

  py::object next(const Asker& asker) override {
    reached_.note(false);
    if (given_ < kBetweenTimings && asker.identity() == 0) skip_idle_time();
    py::object record = advance(asker);
    reached_.note(static_cast<bool>(record));
    if (++given_ < kBetweenTimings || given_ % kBetweenTimings == 0) read_until_ = PassClock::now();
    return record;
  }

  py::object advance(const Asker& asker) {
    if (runner_.take_asker(asker)) change_asker();
    if (state_ == State::kPicked && !picker_.are_current()) {
      leave_picks();
      read_in_order(asker, why_in_order_);
    }
    if (state_ == State::kReading && trial_ > 0 && --trial_ == 0) {
      close_reader();
      read_in_order(asker, why_in_order_);
    }
    if (state_ == State::kUndecided) decide(asker);
    if (state_ == State::kPicked) {
      if (py::object record = reader_->next()) return record;
      end_picks(asker);
    }
    if (state_ == State::kReading) return read();
    return keys_.empty() ? py::object() : stop_record();
  }

 private:
  static constexpr uint64_t kBetweenTimings = 64;

  enum class State : uint8_t {
    kUndecided,  // `keys_` remain.
    kPassed,     // A pass has left `keys_`, the first of which stopped it.
    kReading,    // `reader_` has what remains.
    kPicked,     // It has those that matter to the asker.
  };

  void change_asker() {
    skip_idle_time();
    stops_ = 0;
    horizon_.reset();
    if (state_ == State::kReading && !runner_.may_try_again()) return;
    state_ == State::kPicked ? leave_picks() : close_reader();
    state_ = State::kUndecided;
  }

  void decide(const Asker& asker) {
    state_ = State::kPassed;
    if (keys_.empty()) return;
    move_horizon();
    const auto result = runner_.run(asker, keys_, horizon_);
    const auto* outcome = std::get_if<PassOutcome>(&result);
    if (outcome == nullptr) return read_in_order(asker, std::get<std::string>(result));
    keys_ = outcome->stop ? keys_.intersect(KeyInterval{*outcome->stop}) : KeySet();
    stops_ = outcome->stop == horizon_ ? 1 : stops_ + 1;
  }

  // A loop that goes on after its second stop will probably soon meet a third. Its next passes end
  // a few records ahead, so that each asks one holder and not all.
  void move_horizon() {
    constexpr uint64_t kHorizonsInThreshold = 2;
    if (horizon_ && !keys_.contains(*horizon_)) horizon_.reset();
    if (horizon_ || stops_ < 2 || !context_.is_large()) return;
    const Schema& schema = context_.table.schema();
    const Page page = context_.table.read_page(
        {keys_, schema.key, Holding::threshold / kHorizonsInThreshold + 1});
    if (page.records.size < 2) return;
    append_key(horizon_.emplace().bytes, schema, page.records.view(schema), page.records.size - 1);
  }

  py::object stop_record() {
    CW_PROBE("driver.stop_record");
    const Key& key = stop_key_ = keys_.intervals().front().begin;
    py::object record =
        TableReader(context_.table, context_.records, KeySet({key, key.successor()})).next();
    CW_CHECK(record);
    keys_ = keys_.intersect(KeyInterval{key.successor()});
    state_ = State::kUndecided;
    ++runner_.receipt().records;
    return record;
  }

  void read_in_order(const Asker& asker, std::string reason) {
    Picks* picks = nullptr;
    if (context_.is_large()) {
      const Nest nest = asker.nest(context_.source);
      trial_ = picker_.take_trial(nest);
      if (trial_ == 0)
        picks = picker_.pick(nest, keys_, [this]() -> PassReceipt& { return runner_.receipt(); });
    }
    if (picks != nullptr) {
      PassReceipt& receipt = runner_.receipt();
      const bool is_first = receipt.mode.empty() || receipt.mode == "parallel";
      receipt.engine = receipt.statistics.not_native.empty() ? "native" : "python";
      receipt.mode = picks->is_empty() && is_first ? "parallel" : "partly";
      receipt.reason = receipt.mode == "parallel" ? "" : reason;
    } else {
      runner_.report_sequential(reason);
    }
    why_in_order_ = std::move(reason);
    current_loop = {runner_.receipt().filename, runner_.receipt().line};
    state_ = picks != nullptr ? State::kPicked : State::kReading;
    reader_ = std::make_unique<TableReader>(context_.table, context_.records, keys_, picks);
    reading_since_ = PassClock::now();
  }

  void end_picks(const Asker& asker) {
    const std::optional<Key> end = picker_.picks().end();
    const bool reads_rest = picker_.picks().was_given_up();
    read_until_ = PassClock::now();
    leave_picks();
    keys_ = end ? keys_.intersect(KeyInterval{*end}) : KeySet();
    state_ = State::kPassed;
    if (reads_rest) read_in_order(asker, why_in_order_);
  }

  void leave_picks() {
    close_reader();
    state_ = State::kUndecided;
    picker_.finish();
  }

  py::object read() {
    py::object record = reader_->next();
    if (record) {
      runner_.count_read_in_order();
    } else {
      read_until_ = PassClock::now();
      drop_reader();
      keys_ = {};
      state_ = State::kPassed;
    }
    return record;
  }

  void close_reader() {
    if (reader_) keys_ = reader_->remaining();
    drop_reader();
  }

  void drop_reader() {
    count_reading_time();
    reader_.reset();
  }

  ReachedRecord::Place place() const {
    if (reader_) return {&context_.table, reader_->last_key()};
    return {&context_.table, [key = stop_key_] { return key; }};
  }

  // What the job does between two loops, or between its first calls of `next`, is the driver's.
  void skip_idle_time() {
    count_reading_time();
    reading_since_ = PassClock::now();
  }

  // The job may keep an iterator long after its last use.
  void count_reading_time() {
    if (!reader_ || read_until_ < reading_since_) return;
    runner_.receipt().seconds += PassClock::charge(reading_since_, read_until_);
  }

  const StreamContext& context_;
  LoopRunner runner_;
  Picker picker_;
  std::string why_in_order_;
  uint64_t trial_ = 0;  // The records that are left to read before picking.
  int stops_ = 0;       // Of this asker's passes, since one reached the horizon.
  std::optional<Key> horizon_;
  State state_ = State::kUndecided;
  KeySet keys_ = KeySet::all();
  std::unique_ptr<TableReader> reader_;
  double reading_since_ = 0;
  double read_until_ = 0;
  uint64_t given_ = 0;
  Key stop_key_;
  ReachedRecord reached_{[this] { return place(); }};
};

}  // namespace

std::unique_ptr<RecordStream> open_stream(const StreamContext& context) {
  return std::make_unique<TableStream>(context);
}

}  // namespace chunkwise
