#include "driver/table_stream.h"

#include <chrono>
#include <deque>

#include "base/probe.h"
#include "driver/view.h"
#include "frontend/deferred.h"
#include "frontend/interrupt.h"
#include "frontend/lower.h"
#include "frontend/remote/stand_in.h"
#include "frontend/table_object.h"

namespace chunkwise {
namespace {

using Clock = std::chrono::steady_clock;

// Each stop costs another scan of the rest, so a loop that keeps stopping is read in order.
constexpr int kMaxPassesPerStream = 8;
constexpr uint64_t kFewRecords = 100;
// Later passes are added to the last receipt.
constexpr size_t kMaxReceipts = 1000;

// The reason given for some stop in the loop.
std::string why_it_stops(const Program& program) {
  std::string reason;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op == Op::kStop && reason.empty()) reason = instruction.name;
    });
  }
  return reason;
}

class TableStream : public RecordStream {
 public:
  explicit TableStream(const StreamContext& context) : context_(context) {}
  TableStream(const TableStream&) = delete;
  TableStream& operator=(const TableStream&) = delete;
  ~TableStream() override { close_reader(); }

  py::object next(const Asker& asker) override {
    if (const uint64_t identity = asker.identity(); identity != asker_) change_asker(identity);
    if (state_ == State::kUndecided) decide(asker);
    if (state_ == State::kReading) return read();
    if (!picked_.empty()) {
      last_picked_ = std::move(picked_.front());
      picked_.pop_front();
      return last_picked_;
    }
    last_picked_ = {};
    return keys_.empty() ? py::object() : stop_record();
  }

 private:
  enum class State : uint8_t {
    kUndecided,  // `keys_` remain.
    kPassed,     // A pass has left `picked_`, and then `keys_`, the first of which stopped it.
    kReading,    // `reader_` has what remains.
  };

  PassReceipt& receipt() { return context_.receipts[*receipt_]; }

  void change_asker(uint64_t identity) {
    if (!out_of_step_.empty()) throw ModelUnfaithful{out_of_step_};
    asker_ = identity;
    if (state_ == State::kReading && passes_ > kMaxPassesPerStream) return;
    // What a filter skipped was of no use to the last loop, but may be to this one.
    if (last_picked_) keys_ = KeySet(KeyInterval{key_of(last_picked_).successor()});
    last_picked_ = {};
    picked_.clear();
    close_reader();
    state_ = State::kUndecided;
  }

  Key key_of(py::handle record) const {
    const Value value = context_.records.to_value(record);
    std::vector<Field> fields;
    for (const ColumnIndex column : context_.table.schema().key) {
      fields.push_back(value.items()[column].as_field());
    }
    return make_key(context_.table.schema(), fields);
  }

  void decide(const Asker& asker) {
    state_ = State::kPassed;
    if (keys_.empty()) return;
    const Nest nest = asker.nest(context_.source);
    for (const auto& level : nest) {
      if (level.out_of_step != nullptr) out_of_step_ = level.out_of_step->model;
    }
    const SourcePosition position = position_of(nest, context_.source);
    if (!receipt_) {
      if (context_.receipts.size() < kMaxReceipts) context_.receipts.emplace_back();
      receipt_ = context_.receipts.size() - 1;
    }
    receipt().filename = position.filename;
    receipt().line = position.line;
    const Clock::time_point start = Clock::now();
    const std::optional<std::string> reason = try_pass(nest, position.line);
    receipt().seconds += std::chrono::duration<double>(Clock::now() - start).count();
    if (reason) read_in_order(*reason);
  }

  // Returns why it could not be done.
  std::optional<std::string> try_pass(const Nest& nest, uint32_t line) {
    PassFailed& setback = context_.setbacks
                              .try_emplace({nest.empty() ? nullptr : nest.front().loop, line},
                                           PassFailed{.next = Caution::kNone})
                              .first->second;
    const auto unlowered = [&](const std::string& reason) {
      // If this costs the loop its model, the next run sees no nest, and should still say why.
      context_.setbacks[{nullptr, line}] = {.next = Caution::kSequential, .reason = reason};
      review_nest(nest, nullptr, nullptr);
      return reason;
    };
    if (++passes_ > kMaxPassesPerStream) return unlowered(too_many_stops_);
    if (setback.next == Caution::kSequential) return unlowered(setback.reason);
    auto lowered = lower_nest(nest, context_.source, context_.records);
    if (const auto* failure = std::get_if<NotLowered>(&lowered)) return unlowered(failure->reason);
    auto& loop = std::get<LiveLoop>(lowered);
    if (!loop.stand_ins.empty()) {
      for (const auto& [index, stand_in] : std::exchange(loop.stand_ins, {})) {
        real_object(stand_in, "a loop over the table");
      }
      --passes_;
      return try_pass(nest, line);
    }
    const Plan plan = plan_loop(loop.lowered);
    if (review_nest(nest, &loop, &plan)) return try_pass(nest, line);
    if (context_.explanation != nullptr) context_.explanation->add(loop.lowered, plan);
    if (plan.mode == Mode::kSequential) return plan.reason;
    if (make_views(context_, loop, plan, keys_, *receipt_)) return keys_ = {}, std::nullopt;
    if (std::string reason = why_it_stops(plan.program); !reason.empty()) {
      too_many_stops_ = std::move(reason);
    }
    while (setback.next != Caution::kSequential) {
      try {
        run(plan, setback.next, loop);
        return std::nullopt;
      } catch (const PassFailed& failure) {
        CW_PROBE("driver.pass_failed");
        setback = failure;
        if (failure.spoiled) throw StartOver{};
      }
    }
    return setback.reason;
  }

  void run(const Plan& plan, Caution caution, LiveLoop& loop) {
    std::vector<py::object> variables;
    for (const Place& place : loop.places) {
      variables.push_back(place.get());
    }
    PassReceipt updated = receipt();
    Holding holding{&context_.table};
    PassOutcome outcome = run_pass(plan, caution, keys_, context_.table, loop.definitions,
                                   variables, holding, updated);
    // A few records taken by hand beforehand do not make it sequential.
    if (read_in_order_ > kFewRecords) {
      updated.mode = "partly";
      updated.reason = receipt().reason;
    }
    receipt() = std::move(updated);
    for (size_t i = 0; i < loop.places.size(); ++i) {
      if (!loop.places[i].is_fixed()) loop.places[i].set(variables[i]);
    }
    if (loop.printed) py::handle(PySys_GetObject("stdout")).attr("writelines")(loop.printed);
    for (const auto& [list, pairs] : loop.shortlists) {
      // Items that come later might not be ordered with those that were dropped.
      if (outcome.stop) throw ModelUnfaithful{kShortlists};
      for (py::handle pair : pairs) {
        list.get().attr("append")(pair[py::int_(1)]);
      }
    }
    picked_.assign(outcome.picked.begin(), outcome.picked.end());
    keys_ = outcome.stop ? keys_.intersect(KeyInterval{*outcome.stop}) : KeySet();
  }

  py::object stop_record() {
    CW_PROBE("driver.stop_record");
    const Key key = keys_.intervals().front().begin;
    py::object record =
        TableReader(context_.table, context_.records, KeySet({key, key.successor()})).next();
    CW_CHECK(record);
    keys_ = keys_.intersect(KeyInterval{key.successor()});
    state_ = State::kUndecided;
    ++receipt().records;
    return record;
  }

  void read_in_order(const std::string& reason) {
    receipt().mode = "sequential";
    receipt().engine = "python";
    receipt().reason = reason;
    reader_ = std::make_unique<TableReader>(context_.table, context_.records, keys_);
    reading_since_ = Clock::now();
    state_ = State::kReading;
  }

  py::object read() {
    py::object record = reader_->next();
    if (record) {
      ++receipt().records;
      ++read_in_order_;
    } else {
      close_reader();
      keys_ = {};
      state_ = State::kPassed;
    }
    return record;
  }

  void close_reader() {
    if (!reader_) return;
    receipt().seconds += std::chrono::duration<double>(Clock::now() - reading_since_).count();
    keys_ = std::exchange(reader_, nullptr)->remaining();
  }

  const StreamContext& context_;
  State state_ = State::kUndecided;
  uint64_t asker_ = 0;
  std::string out_of_step_;  // A model that may have read ahead, so that no other loop can follow.
  KeySet keys_ = KeySet::all();
  std::deque<py::object> picked_;
  py::object last_picked_;
  std::unique_ptr<TableReader> reader_;
  Clock::time_point reading_since_;
  std::optional<size_t> receipt_;
  int passes_ = 0;
  uint64_t read_in_order_ = 0;
  std::string too_many_stops_ = "the loop is left and entered again too often";
};

}  // namespace

std::unique_ptr<RecordStream> open_stream(const StreamContext& context) {
  return std::make_unique<TableStream>(context);
}

}  // namespace chunkwise
