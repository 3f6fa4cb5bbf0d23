#include "codegen/native_engine.h"

#include <algorithm>

#include "base/codec.h"
#include "base/decimal_word.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "codegen/loader.h"
#include "machine/builtins.h"
#include "machine/scouting.h"
#include "machine/session.h"
#include "machine/sinks/passing_keys.h"
#include "runtime/progress.h"

namespace chunkwise {
namespace codegen {
namespace {

constexpr size_t kLeastTalliedRows = 48;
// With fewer rows than this passing the filter, the body is quicker than working out every row.
constexpr size_t kLeastShareOfRows = 12;
constexpr size_t kBlocksToForget = 32;

// When to try a step that pays on some blocks. Those often lie together, so pauses start short.
class Trials {
 public:
  bool is_due() { return blocks_to_skip_-- <= 0; }
  bool note(bool has_paid) {
    constexpr int kLongestPause = 31;
    blocks_to_skip_ = has_paid ? 0 : pause_ / 2;
    pause_ = has_paid ? 0 : std::min(2 * pause_ + 1, 2 * kLongestPause);
    return has_paid;
  }

 private:
  int blocks_to_skip_ = 0;
  int pause_ = 0;
};

struct Entries {
  Kernel body = nullptr;
  Kernel finish = nullptr;
  Kernel scout = nullptr;
  Kernel close = nullptr;
};

class NativeEngine : public Engine {
 public:
  NativeEngine(const Program& program, const Manifest& manifest, Entries entries,
               const EngineInputs& inputs, Library& library)
      : entries_(entries),
        carry_(program.carry()),
        session_(program, manifest, inputs, library),
        passing_(program, manifest) {}

  bool fits(VariableIndex variable) const {
    return Tags::of_bits(session_.manifest.variable_tags[variable])
        .has(session_.variables[variable].tag);
  }

  void add_costs(Costs& costs) {
    session_.machine.heap().meter.add_to(costs, session_.machine.program());
  }

  void prepare_to_run_once(uint64_t room) {
    runs_once_ = true;
    session_.machine.heap().allow(room);
  }

  bool start(std::span<const Value> carry) override {
    session_.clear_calls();
    passing_.clear();
    session_.dictionaries.begin_cursor();
    if (session_.machine.heap().collection_due()) session_.collect_garbage();
    try {
      if (session_.manifest.computes_decimals && session_.machine.decimal_context().is_roomy) {
        session_.frame.decimal_room = 2 * kMaxCoefficient + 1;
      }
      for (size_t i = 0; i < carry_.size(); ++i) {
        session_.set_variable(carry_[i], carry[i], runs_once_);
      }
    } catch (const Raised&) {
      return false;
    }
    for (size_t i = session_.machine.program().variables.size(); i < session_.variables.size();
         ++i) {
      if (!fits(i)) return false;
    }
    return std::ranges::all_of(carry_, [&](VariableIndex variable) { return fits(variable); });
  }

  bool reads_decimal_words() const override { return true; }

  std::vector<ColumnIndex> late_columns() const override {
    const Manifest& manifest = session_.manifest;
    if (!manifest.has_filter || manifest.scout) return {};
    const Program& program = session_.machine.program();
    const VectorLoopPlan& first = manifest.search ? *manifest.search
                                  : manifest.gate ? *manifest.gate
                                                  : manifest.filter;
    std::vector<ColumnIndex> late = program.columns();
    std::erase_if(late, [&](ColumnIndex column) {
      return column == program.schema.key.front() ||
             std::ranges::binary_search(first.columns, column);
    });
    return !late.empty() && CW_OPTIMISE("late_columns") ? late : std::vector<ColumnIndex>();
  }

  size_t run(const ColumnBatch& batch, size_t begin, size_t end) override {
    if (!session_.dictionaries.begin_batch(batch, begin, end)) return begin;
    session_.lookahead.begin_batch(batch);
    for (size_t base = begin; base < end; base += kBlockRows) {
      session_.frame.base = static_cast<int64_t>(base);
      const size_t rows = std::min(kBlockRows, end - base);
      session_.selection.select_all(session_.frame);
      // Where the body's own filter leaves few rows, a scout would cost more than it spares.
      const RowBits* const scouted =
          busy_rows_ > rows / 8 ? scouting_.rows_needed(batch, base, rows) : nullptr;
      const bool is_whole_batch = begin == 0 && end <= kBlockRows;
      const int64_t reached = is_whole_batch && rows >= kFilterLanes && scouted == nullptr
                                  ? run_whole_batch(rows)
                                  : run_block(rows, is_whole_batch, scouted);
      if (reached < 0) {
        return base +
               session_.dictionaries.origin(std::min<size_t>(
                   session_.frame.selection[std::min<size_t>(~reached, rows - 1)], rows - 1));
      }
      settle();
      passing_.advance(batch, base + rows, session_.frame, session_.indexes);
    }
    return end;
  }

  FloatAddends float_addends(SinkIndex sink) override {
    return session_.sinks[sink].addends().floats();
  }
  void drop_addends(SinkIndex sink) override { session_.sinks[sink].addends().clear(); }

  uint64_t least_calls(SinkIndex sink) const override { return session_.sinks[sink].least_calls(); }

  std::vector<int64_t> rough_totals(SinkIndex sink) override {
    return session_.sinks[sink].addends().rough_totals();
  }

  bool hands_over_calls() const override { return true; }

  std::optional<CallTable> take_calls(SinkIndex sink) override {
    for (size_t i = 0; i < session_.indexes.size(); ++i) {
      if (session_.manifest.indexes[i].sink == sink) session_.indexes[i].clear();
    }
    session_.tallies->clear();
    passing_.clear();
    try {
      return session_.sinks[sink].take();
    } catch (const Raised&) {
      return std::nullopt;
    }
  }

  void skip_to_tick(uint64_t tick) override {
    session_.frame.clock = std::max(session_.frame.clock, tick);
  }

  bool close_group() override { return call(entries_.close, 0, 1) >= 0; }

  std::optional<Stretch> take() override {
    if (entries_.finish != nullptr && call(entries_.finish, 0, 1) < 0) return std::nullopt;
    settle();
    Stretch stretch;
    try {
      for (NativeSink& sink : session_.sinks)
        stretch.calls.push_back(sink.take());
      std::vector<Cell> carry;
      for (const VariableIndex variable : carry_)
        stretch.carry.push_back(session_.value_of(variable, carry));
      session_.machine.require_trees(carry);
    } catch (const Raised&) {
      return std::nullopt;
    }
    session_.clear_calls();
    passing_.clear();
    return stretch;
  }

 private:
  // Like a Kernel, these return ~position for one that they cannot do.
  int64_t run_whole_batch(size_t rows) {
    Frame& frame = session_.frame;
    const Manifest& manifest = session_.manifest;
    if (manifest.search && search_trials_.is_due()) {
      const int64_t failure = run_filter(*manifest.search, frame.search_groups, rows);
      if (failure < 0) return failure;
      if (search_trials_.note(frame.filter_bits.count() == 0)) {
        CW_PROBE("codegen.block_ruled_out");
        return 0;
      }
    }
    if (!manifest.gate || !gate_trials_.is_due())
      return run_block(rows, /*is_whole_batch=*/true, nullptr);
    const int64_t failure = run_filter(*manifest.gate, frame.gate_groups, rows);
    if (failure < 0) return failure;
    const size_t passed = frame.filter_bits.count();
    if (!gate_trials_.note(DenseRows::gate_pays(manifest, passed, rows)))
      return run_block(rows, /*is_whole_batch=*/true, nullptr);
    CW_PROBE("codegen.gated_block");
    if (passed == 0) return 0;
    session_.dictionaries.keep_only(session_.selection.narrow(frame));
    session_.selection.select_all(frame);
    return run_block(passed, /*is_whole_batch=*/false, nullptr);
  }

  int64_t run_block(size_t rows, bool is_whole_batch, const RowBits* scouted) {
    const Manifest& manifest = session_.manifest;
    const bool may_tally =
        scouted == nullptr && rows >= kLeastTalliedRows && session_.tallies->is_worth_trying();
    const auto goes_dense = [&] {
      return may_tally && is_whole_batch && manifest.has_filter &&
             passed_rows_ >= kLeastTalliedRows &&
             DenseRows::pays(manifest, std::max(passed_rows_, filtered_rows_), rows) &&
             CW_OPTIMISE("dense_rows");
    };
    if (may_tally && busy_rows_ * kLeastShareOfRows >= rows && !goes_dense()) {
      const int64_t reached = tally_block(rows);
      passed_rows_ = session_.tallies->rows_with_effects();
      filtered_rows_ -= filtered_rows_ / kBlocksToForget;
      return reached;
    }
    Selection& selection = session_.selection;
    RowBits& bits = session_.frame.filter_bits;
    busy_rows_ = passed_rows_ = rows;
    if (manifest.has_filter && rows >= kFilterLanes && selection.wants_filter()) {
      const int64_t failure = run_filter(manifest.filter, session_.frame.filter_groups, rows);
      if (failure < 0) return failure;
      selection.note_filtered(busy_rows_ = passed_rows_ = filtered_rows_ = bits.count(), rows);
    } else if (scouted != nullptr) {
      bits = {};
      bits.set(0, rows);
    } else {
      if (!manifest.has_filter) look_ahead(manifest.filter.lines, rows);
      return session_.dictionaries.read_late({}) ? run_positions(0, static_cast<int64_t>(rows))
                                                 : ~0;
    }
    if (scouted != nullptr) bits &= *scouted;
    const std::span<const uint16_t> passed = selection.narrow(session_.frame);
    if (passed.empty()) return 0;
    if (passed.size() < rows && goes_dense()) {
      session_.dictionaries.keep_only(passed);
      selection.select_all(session_.frame);
      return tally_block(passed.size());
    }
    return prepare_body(passed) ? run_positions(0, std::ssize(passed)) : ~0;
  }

  bool prepare_body(std::span<const uint16_t> rows) {
    if (!session_.dictionaries.read_late(rows)) return false;
    session_.dictionaries.intern_for(session_.frame.base, rows);
    return true;
  }

  // The rows after the last whole group are taken as the end of one more group.
  int64_t run_filter(const VectorLoopPlan& plan, int64_t& request, size_t rows) {
    if (!session_.dictionaries.read_late_whole(plan.columns)) return ~0;
    look_ahead(plan.lines, rows);
    Frame& frame = session_.frame;
    const size_t groups = rows / kFilterLanes;
    uint64_t last_bits = 0;
    if (const size_t rest = rows % kFilterLanes; rest > 0) {
      const int64_t base =
          std::exchange(frame.base, frame.base + static_cast<int64_t>(rows) - kFilterLanes);
      const int64_t failure = run_vector_loop(request, 1);
      frame.base = base;
      if (failure < 0) return failure;
      last_bits = frame.filter_bits.group(0) >> (kFilterLanes - rest);
    }
    const int64_t failure = run_vector_loop(request, groups);
    frame.filter_bits.clear_from(groups);
    for (; last_bits != 0; last_bits &= last_bits - 1)
      frame.filter_bits.set(groups * kFilterLanes + std::countr_zero(last_bits));
    return failure;
  }

  // `request` is the member of the frame that asks for it.
  int64_t run_vector_loop(int64_t& request, size_t groups) {
    request = static_cast<int64_t>(groups);
    const int64_t failure = call(entries_.body, 0, 0);
    request = 0;
    return failure;
  }

  int64_t run_positions(int64_t position, int64_t end) {
    while (position >= 0 && position < end)
      position = call(entries_.body, position, end);
    return position;
  }

  int64_t tally_block(size_t rows) {
    Frame& frame = session_.frame;
    Tallies& tallies = *session_.tallies;
    if (!session_.dictionaries.read_late_whole(session_.manifest.tally_loop.columns)) return ~0;
    look_ahead(session_.manifest.tally_loop.lines, rows);
    const int64_t failure = run_vector_loop(frame.tally_groups, rows / kFilterLanes);
    if (failure < 0) return failure;
    const bool takes_turns = tallies.prepare(rows);
    busy_rows_ = tallies.calls();
    frame.filter_bits.set(rows - rows % kFilterLanes, rows);
    const std::span<const uint16_t> for_body = session_.selection.narrow(frame);
    const int64_t size = std::ssize(for_body);
    if (size > 0 && !prepare_body(for_body)) return ~0;
    if (!takes_turns) return run_positions(0, size);
    for (int64_t position = 0; position < size;) {
      const uint16_t* const selected = frame.selection;
      int64_t end = position + 1;
      while (end < size && selected[end] == selected[end - 1] + 1)
        ++end;
      tallies.advance(selected[position]);
      position = run_positions(position, end);
      if (position < 0) return position;
    }
    tallies.advance(rows);
    return size;
  }

  void look_ahead(size_t lines_per_group, size_t rows) {
    session_.frame.ahead = session_.lookahead.take(lines_per_group * (rows / kFilterLanes + 1));
  }

  void settle() {
    for (NativeSink& sink : session_.sinks) {
      sink.flush();
      sink.addends().settle();
    }
  }

  // UBSan would look for a signature in front of the kernel.
  [[clang::no_sanitize("function")]] int64_t call(Kernel kernel, int64_t begin, int64_t end) {
    if (session_.machine.heap().collection_due()) session_.collect_garbage();
    session_.machine.heap().drop_loose();
    session_.frame.end = end;
    const int64_t reached = kernel(&session_.frame, begin);
    note_progress();
    session_.machine.require_sound();
    if (session_.fold_failure) std::rethrow_exception(session_.fold_failure);
    return reached;
  }

  const Entries entries_;
  const std::vector<VariableIndex> carry_;
  Session session_;
  PassingKeys passing_;
  Scouting scouting_{session_, entries_.scout};
  bool runs_once_ = false;
  // Of the last block: its rows that did anything, and the same with each tallied call counted.
  size_t passed_rows_ = kBlockRows;
  size_t busy_rows_ = kBlockRows;
  // What the filter last passed, which with rows in doubt may be far more. It fades.
  size_t filtered_rows_ = 0;
  Trials search_trials_;
  Trials gate_trials_;
};

}  // namespace
}  // namespace codegen

struct NativeCode::Loaded {
  const Program& program;
  const codegen::Manifest manifest;
  const codegen::LoadedObject object{manifest.machine_code};
};

NativeCode::NativeCode(const Program& program, std::string_view object)
    : loaded_(new Loaded{program, decode<codegen::Manifest>(object)}) {}

NativeCode::~NativeCode() = default;

std::unique_ptr<Engine> NativeCode::make_engine(const EngineInputs& inputs,
                                                Library& library) const {
  using namespace codegen;  // NOLINT(google-build-using-namespace)
  const Program& program = loaded_->program;
  const Entries entries{reinterpret_cast<Kernel>(loaded_->object.symbol(kBodySymbol)),
                        reinterpret_cast<Kernel>(loaded_->object.symbol(kFinishSymbol)),
                        reinterpret_cast<Kernel>(loaded_->object.symbol(kScoutSymbol)),
                        reinterpret_cast<Kernel>(loaded_->object.symbol(kCloseSymbol))};
  try {
    auto engine =
        std::make_unique<NativeEngine>(program, loaded_->manifest, entries, inputs, library);
    for (VariableIndex i = 0; i < program.variables.size(); ++i) {
      if (program.variables[i].role == Role::kConstant && !engine->fits(i)) return nullptr;
    }
    return engine;
  } catch (const Raised&) {
    return nullptr;
  }
}

void NativeCode::add_costs(Engine& engine, Costs& costs) {
  static_cast<codegen::NativeEngine&>(engine).add_costs(costs);
}

std::optional<std::vector<Value>> NativeCode::run_once(const EngineInputs& inputs, Library& library,
                                                       uint64_t room) const {
  const Program& program = loaded_->program;
  std::vector<Value> carry;
  for (const VariableIndex variable : program.carry()) {
    carry.push_back(inputs.values.at(variable));
  }
  try {
    const std::unique_ptr<Engine> engine = make_engine(inputs, library);
    if (!engine) return std::nullopt;
    static_cast<codegen::NativeEngine&>(*engine).prepare_to_run_once(room);
    const ColumnBatch nothing{1, std::vector<ColumnView>(program.schema.columns.size())};
    if (!engine->start(carry) || engine->run(nothing, 0, 1) != 1) return std::nullopt;
    std::optional<Stretch> stretch = engine->take();
    return stretch ? std::optional(std::move(stretch->carry)) : std::nullopt;
  } catch (const std::bad_alloc&) {
    return std::nullopt;
  }
}

}  // namespace chunkwise
