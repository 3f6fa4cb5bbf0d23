#include "runtime/piece_runner.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"
#include "runtime/float_sum.h"
#include "runtime/group_forecast.h"
#include "runtime/group_index.h"
#include "runtime/lanes.h"
#include "runtime/leaders.h"
#include "runtime/rough_links.h"
#include "runtime/row_stream.h"
#include "runtime/sealed_carry.h"

namespace chunkwise {
namespace {

constexpr uint64_t kUnlimited = UINT64_MAX;
// A piece that reads fewer records has probably skipped most of its own.
constexpr uint64_t kFewRecords = 32'768;
// Native code that gives up again within this many records hands Python a longer stretch.
constexpr uint64_t kWorthwhileStretch = 2048;

// In records of the Python engine: what it takes to copy the carry to it and back, and to make the
// groups again.
uint64_t toll_of(const Link& link) {
  uint64_t values = values_in(link.carry_out);
  for (const CallTable& table : link.calls) {
    values += table.keys.empty() ? 0 : table.size() / 4;
  }
  return 2 * values;
}

class PieceRunner {
 public:
  PieceRunner(const Program& program, const RoundArguments& arguments, Engines engines,
              const Piece& piece, RecordSource& source, RunWriter* writer, Keeping keeping)
      : program_(program),
        arguments_(arguments),
        engines_(engines),
        piece_(piece),
        source_(source),
        writer_(writer),
        columns_(program.columns()),
        position_(piece.interval.begin),
        seed_(piece.seed ? decode<Seed>(*piece.seed) : guess()),
        carry_(unseal(seed_.carry, seed_.windows)),
        sealed_(seed_.carry, arguments.is_relayed),
        kept_(arguments.outputs.empty() ? keeping : Keeping(), piece.keys) {}

  std::vector<Link> run() {
    if (seed_.only_closes) return close_last_group();
    if (std::optional<Link> link = kept_.replay(program_, piece_.interval, seed_)) {
      links_.push_back(std::move(*link));
      return finish();
    }
    if (seed_.guessed) leave_checkpoints();
    for (const Checkpoint& target : seed_.targets) {
      if (done() || !piece_.interval.contains(target.at)) continue;
      run_section(target.at, kUnlimited);
      rejoined_ = !stopped_ && digest_of(sealed_.values()) == target.digest;
      if (rejoined_) {
        CW_PROBE("repair rejoined a guess");
        return finish();
      }
    }
    if (!done()) seed_.leg ? run_leg(*seed_.leg) : run_section(piece_.interval.end, kUnlimited);
    if (stopped_) {
      links_.back().stop = *position_;
      links_.back().interval.end = piece_.interval.end;
    }
    const bool ends_as_before = !stopped_ && !seed_.targets.empty() &&
                                seed_.targets.back().digest == digest_of(sealed_.values());
    if (!hands_on() && !ends_as_before) add_last_windows();
    return page_ ? finish_page() : finish();
  }

  std::optional<Bytes> next_seed() const {
    if (!hands_on()) return std::nullopt;
    Seed next = seed_;
    next.carry = sealed_.values();
    next.windows = sealed_.windows();
    if (next.leg) next.leg->first_link = next.leg->records;
    return encode(next);
  }

  bool surely_stopped() const { return stopped_ && !seed_.guessed; }
  uint64_t records_read() const { return records_read_; }

 private:
  // How far one engine got.
  struct Progress {
    std::optional<Key> end;
    uint64_t records = 0;
    bool blocked = false;  // By the record at `end`.
    Value first_key;
  };

  bool done() const { return stopped_ || position_ == piece_.interval.end; }

  bool hands_on() const {
    const std::optional<Key>& end = piece_.interval.end;
    return !stopped_ && !rejoined_ && !ends_relay_ && end && seed_.lane &&
           seed_.lane->contains(*end);
  }

  Seed guess() const {
    Seed seed{.guessed = (program_.current_key || program_.closing) &&
                         may_straddle(program_.schema, piece_.interval.begin)};
    for (const VariableIndex index : program_.carry()) {
      seed.carry.push_back(arguments_.inputs.values[index]);
    }
    seed.guessed = seed.guessed || carries_across_keys(program_);
    return seed;
  }

  // A piece of a repair may reach past the keys that it reads.
  bool ends_group(const KeyInterval& stretch) const {
    const KeySet keys = program_.closing ? piece_.keys.intersect(stretch) : KeySet();
    if (keys.empty()) return false;
    const std::optional<Key>& cut = keys.intervals().back().end;
    return !cut || (program_.closing->at_keys && !may_straddle(program_.schema, *cut));
  }

  std::vector<Link> close_last_group() {
    Link& link = links_.emplace_back(idle_link(piece_.interval.end, LinkEnd::kStop));
    for (Engine* const engine : {engines_.native, &engines_.python}) {
      const bool closes =
          program_.closing && engine != nullptr && engine->start(carry_) && engine->close_group();
      std::optional<Stretch> stretch = closes ? engine->take() : std::nullopt;
      if (!stretch) continue;
      link.end = LinkEnd::kClosed;
      link.calls = std::move(stretch->calls);
      link.carry_out = std::move(stretch->carry);
      break;
    }
    link.carry_in.assign(carry_.size(), Value());
    return finish();
  }

  // Only counts the records, by which the driver tells a hot key.
  void skip(const KeyInterval& keys) {
    Link link{keys, LinkEnd::kUnread};
    const ColumnIndex leading = program_.schema.key.front();
    const ColumnType type = program_.schema.columns[leading].type;
    const auto cursor = source_.scan(piece_.keys.intersect(keys), std::vector{leading});
    while (const ColumnBatch* batch = cursor->next()) {
      link.first_key = Value::of_field(type, batch->columns[leading].field(type, 0));
      link.records += batch->size;
    }
    if (link.records == 0) return;
    links_.push_back(std::move(link));
    position_ = keys.end;
  }

  void leave_checkpoints() {
    const Key first{Bytes(leading_prefix(program_.schema, piece_.interval.begin.bytes))};
    const KeyInterval of_first_key = piece_.interval.intersect(KeyInterval::with_prefix(first));
    if (program_.keys_grow && may_straddle(program_.schema, piece_.interval.begin)) {
      skip(of_first_key);
    }
    // From the second key on, per-key state owes nothing to the guess.
    const bool is_per_key =
        (program_.current_key || program_.closing) && !carries_across_keys(program_);
    const KeyInterval& touched = is_per_key ? of_first_key : piece_.interval;
    for (uint64_t length = kCheckpointGrowth; !stopped_ && position_ != touched.end;
         length *= kCheckpointGrowth) {
      run_section(touched.end, length);
      if (!done()) links_.back().end = LinkEnd::kCheckpoint;
    }
    // Many such pieces would merge into one link, which only one lane through them all can repair.
    const bool is_idle = done() && records_read_ < kFewRecords && !links_.empty() &&
                         links_.back().end == LinkEnd::kOpen && carry_ == seed_.carry;
    if (is_idle && piece_.interval.end) links_.back().end = LinkEnd::kCheckpoint;
  }

  void run_leg(const Leg& leg) {
    constexpr uint64_t kLinkGrowth = 2;
    uint64_t left = leg.records;
    for (uint64_t length = leg.first_link; !done() && !ends_relay_; length *= kLinkGrowth) {
      run_section(piece_.interval.end, std::min(length, left));
      left -= links_.back().records;
      ends_relay_ = (left == 0 && !done()) || values_in(sealed_.values()) > leg.values;
    }
  }

  bool overfills_page(uint64_t more_calls, uint64_t more_records) const {
    return double(page_calls_ + more_calls) >
           double(page_->calls) + page_->calls_per_record * double(records_read_ + more_records);
  }

  bool ends_page(const Engine& engine, uint64_t records) {
    uint64_t calls = 0;
    for (SinkIndex sink = 0; sink < program_.sinks.size(); ++sink) {
      calls += engine.least_calls(sink);
    }
    return is_page_full_ = overfills_page(calls, records);
  }

  std::vector<Link> finish_page() {
    if (!page_->keeps_calls && overfills_page(0, 0)) {
      stopped_ = false;
      return {{piece_.interval, LinkEnd::kUnread}};
    }
    std::vector<Link> links = finish();
    if (!done()) links.push_back({{*position_, piece_.interval.end}, LinkEnd::kUnread});
    return links;
  }

  // Adds one link, which ends at `until`, after `limit` records, or at a stop.
  void run_section(const std::optional<Key>& until, uint64_t limit) {
    std::vector<Link> parts;
    do {
      parts.push_back(run_stretch(until, limit, parts.empty()));
      limit -= parts.back().records;
      position_ = parts.back().interval.end;
      carry_ = parts.back().carry_out;
      stopped_ = parts.back().end == LinkEnd::kStop;
      for (const CallTable& table : parts.back().calls) {
        page_calls_ += table.size();
      }
    } while (!stopped_ && position_ != until && limit > 0 && !is_page_full_);
    Link& link = links_.emplace_back(fuse(program_, arguments_.inputs.sinks, parts));
    link.carry_in = sealed_.values();
    sealed_ = SealedCarry(carry_, arguments_.is_relayed);
    link.carry_out = sealed_.values();
    // The second round of a float sum starts at every link.
    const auto has_addends = [](const CallTable& table) {
      return !table.addend_rows.empty() || !table.rough.empty();
    };
    if (seed_.wants_windows || std::ranges::any_of(link.calls, has_addends))
      link.windows = sealed_.windows();
  }

  Link run_stretch(const std::optional<Key>& until, uint64_t limit, bool begins_link) {
    streaming_ = begins_link;
    if (engines_.native != nullptr && !python_next_ && engines_.native->start(carry_)) {
      if (auto link = try_engine(*engines_.native, until, limit)) {
        link->native_records = link->records;
        if (link->end == LinkEnd::kStop) {
          CW_PROBE("native code handed a record to Python");
          link->end = LinkEnd::kOpen;
          python_next_ = true;
          const uint64_t toll = toll_of(*link);
          python_budget_ =
              link->records > kWorthwhileStretch + toll ? 1 : std::max(python_budget_, toll);
        }
        return std::move(*link);
      }
    }
    if (engines_.native != nullptr) {
      limit = std::min(limit, python_budget_);
      python_budget_ = std::min(python_budget_ * 4, kUnlimited / 4);
    }
    python_next_ = false;
    if (engines_.python.start(carry_)) {
      if (auto link = try_engine(engines_.python, until, limit)) return std::move(*link);
    }
    // The state is not plain data, so the driver must go on from here.
    const Progress first = feed(nullptr, until, 0);
    return idle_link(first.end, first.end == until ? LinkEnd::kOpen : LinkEnd::kStop);
  }

  Link idle_link(std::optional<Key> end, LinkEnd how) const {
    return {.interval = {*position_, std::move(end)},
            .end = how,
            .carry_in = carry_,
            .carry_out = carry_,
            .calls = std::vector<CallTable>(program_.sinks.size())};
  }

  // The engine has been started. The link ends in a stop where the engine was blocked.
  std::optional<Link> try_engine(Engine& engine, const std::optional<Key>& until, uint64_t limit) {
    streams_.clear();
    engines_.take_warnings();  // They are of records that were given up.
    const Progress progress = feed(&engine, until, limit, page_.has_value());
    if (progress.blocked) streams_.clear();
    streaming_ = false;
    Link link = idle_link(progress.end, progress.blocked ? LinkEnd::kStop : LinkEnd::kOpen);
    link.first_key = progress.first_key;
    link.records = progress.records;
    if (link.records == 0) {
      if (progress.blocked || !has_open_group(program_, carry_) || !ends_group(link.interval))
        return link;
      link.end = LinkEnd::kClosed;
    }
    // A group that cannot be closed here stays open, for the next record to try.
    const bool is_spoiled =
        progress.blocked || (ends_group(link.interval) && !engine.close_group());
    if (is_spoiled && link.records == 0) return idle_link(progress.end, LinkEnd::kOpen);
    if (is_spoiled) {
      streams_.clear();
      engines_.take_warnings();
    }
    if (is_spoiled && (!engine.start(carry_) || feed(&engine, link.interval.end, limit).blocked)) {
      return std::nullopt;
    }
    std::optional<Stretch> stretch = take(engine);
    if (!stretch) return std::nullopt;
    link.calls = std::move(stretch->calls);
    link.warnings = engines_.take_warnings();
    if (rows_) link.runs = rows_->finish(link.calls, *writer_);
    link.carry_out = std::move(stretch->carry);
    records_read_ += link.records;
    return link;
  }

  Progress feed(Engine* engine, const std::optional<Key>& until, uint64_t limit,
                bool is_paged = false) {
    Progress progress{.end = until};
    const KeySet keys = piece_.keys.intersect(KeyInterval{*position_, until});
    const auto cursor = source_.scan(keys, columns_);
    forecasts_.assign(program_.sinks.size(), {});
    rows_.reset();
    // A fold would join a later stretch's last calls to an earlier one's, across its rows.
    if (streaming_ && engine != nullptr && RowStream::suits(*engine, arguments_.outputs)) {
      rows_.emplace(program_, arguments_.outputs, arguments_.portion);
    }
    if (engine != nullptr && engine->reads_decimal_words()) cursor->allow_decimal_words();
    if (engine != nullptr) cursor->allow_late(engine->late_columns());
    while (const ColumnBatch* batch = cursor->next()) {
      if (is_by_key_ && progress.records == 0) {
        const ColumnIndex leading = program_.schema.key.front();
        const ColumnType type = program_.schema.columns[leading].type;
        progress.first_key = Value::of_field(type, batch->columns[leading].field(type, 0));
        if (engine != nullptr && program_.current_key)
          leave_earlier_key(*engine, progress.first_key);
      }
      if (is_paged && ends_page(*engine, progress.records)) limit = progress.records;
      const size_t wanted = std::min<uint64_t>(batch->size, limit - progress.records);
      const bool goes_on =
          wanted > 0 && !gives_up_early(*engine, progress) && (!rows_ || rows_->drain(*engine));
      const size_t reached = goes_on ? engine->run(*batch, 0, wanted) : 0;
      progress.records += reached;
      if (streaming_ && reached == wanted && engine != nullptr) stream_addends(*engine);
      if (reached < batch->size) {
        progress.end = cursor->key_at(reached);
        progress.blocked = reached < wanted;
        break;
      }
    }
    return progress;
  }

  // Throws Misfit once a sink is past what the driver takes, since the round will be run again.
  // True if the engine has lost its calls in finding that out.
  bool gives_up_early(Engine& engine, const Progress& progress) {
    bool is_over = false;
    for (SinkIndex sink = 0; sink < early_limits_.size(); ++sink) {
      SinkOptions& limits = early_limits_[sink];
      const uint64_t calls = engine.least_calls(sink);
      if (limits.leaders.count > 0
              ? foretells_no_leaders(engine, sink, progress.records)
              : forecasts_[sink].foretells_too_many(limits, calls, progress.records)) {
        CW_PROBE("a log was foretold to be too large");
        limits.most_rows = 0;
      }
      is_over = is_over || limits.is_too_many(calls, progress.records);
    }
    if (!is_over) return false;
    records_read_ += progress.records;
    const std::vector<SinkOptions> limits = std::exchange(early_limits_, {});
    if (std::optional<Stretch> stretch = take(engine)) {
      throw misfit_of(limits, stretch->calls, progress.records);
    }
    return true;
  }

  // Groups that are all alike would all be merged, which pays only up to a part of the limit for
  // leaders (journal/leaders.md).
  bool foretells_no_leaders(Engine& engine, SinkIndex sink, uint64_t records) {
    constexpr uint64_t kPartsInLimit = 4;
    const SinkOptions& own = arguments_.inputs.sinks[sink];
    const SinkOptions limits{.most_rows = own.most_rows / kPartsInLimit,
                             .all_records = own.all_records};
    return forecasts_[sink].foretells_too_many(limits, engine.least_calls(sink), records) &&
           are_flat(own.leaders, engine.rough_totals(sink));
  }

  // Rows and leaders are taken out of a link only at its end.
  std::vector<SinkOptions> find_early_limits() const {
    std::vector<SinkOptions> limits = arguments_.inputs.sinks;
    for (SinkIndex sink = 0; sink < limits.size(); ++sink) {
      if (limits[sink].leaders.count > 0 || has_output(sink)) limits[sink].most_rows = UINT64_MAX;
    }
    return limits;
  }

  bool has_output(SinkIndex sink) const {
    return std::ranges::count(arguments_.outputs, sink, &Output::sink) != 0;
  }

  std::optional<Stretch> take(Engine& engine) {
    std::optional<Stretch> stretch = engine.take();
    for (const auto& [sink, stream] : streams_) {
      if (stretch && stream) stream->finish(stretch->calls[sink]);
    }
    return stretch;
  }

  // Only a stretch that is a whole link may do this: its groups then come in the order that the
  // link's had in the first round, and it is never fused with another.
  void stream_addends(Engine& engine) {
    for (SinkIndex sink = 0; sink < program_.sinks.size(); ++sink) {
      const FloatAddends addends = engine.float_addends(sink);
      if (addends.values.empty() || program_.sinks[sink].fold != Fold::kSum) continue;
      std::unique_ptr<AddendStream>& stream = streams_[sink];
      if (!stream && worth_summarising(addends, arguments_.min_summarised) && !has_output(sink)) {
        stream = open_stream(*position_, sink);
      }
      if (!stream) continue;
      stream->add(addends);
      engine.drop_addends(sink);
    }
  }

  // The body logs a key's state when the next key begins. The stretch before this one has logged
  // it already, and what this one holds of it may be a wrong guess that no seam check will see.
  void leave_earlier_key(Engine& engine, const Value& first_key) const {
    std::vector<Value> carry = carry_;
    const std::vector<VariableIndex> carried = program_.carry();
    for (size_t i = 0; i < carried.size(); ++i) {
      if (carried[i] == program_.current_key && carry[i] == first_key) return;
      if (program_.variables[carried[i]].role == Role::kPerKey) {
        carry[i] = arguments_.inputs.values[carried[i]];
      }
    }
    if (carry != carry_) CW_CHECK(engine.start(carry));
  }

  // The next piece's repair starts from them. Merges drop empty links.
  void add_last_windows() {
    const auto last = std::ranges::find_if_not(links_.rbegin(), links_.rend(), &Link::empty);
    Link& link = last == links_.rend() ? links_.back() : *last;
    if (link.windows.empty() && link.end != LinkEnd::kUnread) link.windows = sealed_.windows();
  }

  std::vector<Link> finish() {
    const std::span read = std::span(links_).subspan(links_[0].end == LinkEnd::kUnread ? 1 : 0);
    for (Link& link : read) {
      if (arguments_.outputs.empty()) break;
      std::ranges::move(write_outputs(program_, arguments_.outputs, link.calls, *writer_),
                        std::back_inserter(link.runs));
    }
    for (Link& link : read) {
      if (!seed_.only_closes) summarise(link);
      drop_stragglers(arguments_.inputs.sinks, link.calls);
      check_sizes(arguments_.inputs.sinks, link.calls, link.records);
      if (link.rough()) keep_only_rough_sums(link);
    }
    return std::move(links_);
  }

  void summarise(Link& link) {
    for (const SinkIndex sink : sums_to_summarise(arguments_, link, !seed_.starts.empty())) {
      if (auto stream = open_stream(link.interval.begin, sink)) stream->finish(link.calls[sink]);
    }
    kept_.keep(link);
  }

  // Null if the second round has no guesses for this sum, which then stays listed.
  std::unique_ptr<AddendStream> open_stream(const Key& link_begin, SinkIndex sink) {
    if (seed_.starts.empty()) return kept_.record(link_begin, sink);
    const std::vector<double>& guesses = seed_.starts.at(sink);
    return guesses.empty() ? nullptr : make_summariser(guesses);
  }

  const Program& program_;
  const RoundArguments& arguments_;
  Engines engines_;
  const Piece& piece_;
  RecordSource& source_;
  RunWriter* writer_;
  const std::vector<ColumnIndex> columns_;
  const bool is_by_key_ =
      program_.current_key ||
      (program_.closing && std::ranges::count(columns_, program_.schema.key.front()) > 0);

  std::optional<Key> position_;  // None: past every key.
  const Seed seed_;
  const std::optional<PageLimit> page_ = seed_.page ? seed_.page : arguments_.page;
  std::vector<Value> carry_;
  SealedCarry sealed_;  // The carry where the last link ended.
  KeptAddends kept_;
  std::vector<Link> links_;
  std::vector<SinkOptions> early_limits_ = find_early_limits();
  std::map<SinkIndex, std::unique_ptr<AddendStream>> streams_;  // Of the stretch being run.
  std::vector<GroupForecast> forecasts_;                        // Likewise, by sink.
  std::optional<RowStream> rows_;                               // Likewise.
  bool streaming_ = false;
  bool stopped_ = false;
  bool rejoined_ = false;
  bool ends_relay_ = false;
  uint64_t page_calls_ = 0;
  bool is_page_full_ = false;
  bool python_next_ = false;
  uint64_t python_budget_ = 1;
  uint64_t records_read_ = 0;
};

}  // namespace

PartialResult run_piece(const Program& program, const RoundArguments& arguments, Engines engines,
                        const Piece& piece, RecordSource& source, RunWriter* writer,
                        Keeping keeping) {
  CW_CHECK(writer != nullptr || arguments.outputs.empty());
  PieceRunner runner(program, arguments, engines, piece, source, writer, keeping);
  Links body;
  std::optional<Bytes> next_seed;
  try {
    body.links = runner.run();
    body.stops = runner.surely_stopped();
    next_seed = runner.next_seed();
  } catch (const FoldFailed& failed) {
    body.failure = FoldFailure{failed.sink, failed.what()};
  } catch (Misfit& misfit) {
    body.misfit = std::move(misfit);
  }
  return {piece.interval, runner.records_read(), encode(body), std::move(next_seed)};
}

}  // namespace chunkwise
