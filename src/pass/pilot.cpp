#include "pass/pilot.h"

#include <algorithm>
#include <bit>

#include "base/brief_programs.h"
#include "base/codec.h"
#include "codegen/native_engine.h"
#include "cpython/decimal_context.h"
#include "plan/forecast.h"
#include "runtime/group_index.h"
#include "runtime/key_sample.h"

namespace chunkwise {
namespace {

// For each entry of Holding::threshold.
constexpr uint64_t kRecordsOfWorkerPerEntry = 40;
constexpr uint64_t kMostWorkers = 256;
// A flight ends once it has allocated this much, since the driver has no worker to lose.
constexpr uint64_t kMostBytes = 2 << 20;
constexpr uint64_t kStep = 512;  // Records between two looks at that.
constexpr uint64_t kLeastCalls = 16;
constexpr double kSurelyTooMany = 1.5;
// Beside such a sink, as one that might cost the round has little to lose.
constexpr double kMayBeTooMany = 0.5;

class NoLibrary final : public Library {
 public:
  std::optional<Value> evaluate(const Instruction& /*call*/,
                                std::span<const Value> /*arguments*/) override {
    return std::nullopt;
  }
  std::string last_raised() const override { return {}; }
  Value decimal_context() const override { return current_decimal_context(); }
};

uint64_t bytes_in(const Costs& costs) {
  uint64_t bytes = 0;
  for (const LineCost& line : costs.lines) {
    bytes += line.allocated_bytes;
  }
  return bytes;
}

Captures captures_of(const Program& program, SinkIndex sink, std::span<const Pilot::Flight> parts) {
  GroupIndex index(program.sinks[sink].keys, program.classes);
  std::vector<unsigned> seen_in;
  for (size_t part = 0; part < parts.size(); ++part) {
    if (parts[part].calls[sink].size() == 0) continue;
    const std::vector<uint32_t> groups = index.insert_all(parts[part].calls[sink]);
    seen_in.resize(index.size());
    for (const uint32_t group : groups) {
      seen_in[group] |= 1U << part;
    }
  }
  Captures captures{};
  for (const unsigned own : seen_in) {
    ++captures[std::popcount(own) - 1];
  }
  return captures;
}

// As a multiple of the most that the driver takes. Zero if too few were seen to tell.
double foresee_calls(const Program& program, SinkIndex sink, const SinkOptions& options,
                     std::span<const Pilot::Flight> parts) {
  uint64_t calls = 0;
  uint64_t records = 0;
  for (const Pilot::Flight& part : parts) {
    calls += part.calls[sink].size();
    records += part.records;
  }
  if (calls < kLeastCalls || options.all_records == 0 || options.leaders.count > 0) return 0;
  const double scale = double(options.all_records) / double(records);
  const double most = double(options.most_rows + 1);
  if (program.sinks[sink].fold == Fold::kAll) return double(calls) * scale / most;
  if (program.sinks[sink].keys == 0) return 0;
  const Captures captures = captures_of(program, sink, parts);
  const bool is_steady = options.most_per_record > 0 && captures[0] + kLeastCalls / 4 > calls;
  return (is_steady ? double(calls) * scale : foresee_groups(captures, scale)) / most;
}

// A few calls can show that an argument has few values or many, but not which of those is so for
// one in between.
bool settle_values(CallSighting& seen) {
  for (uint32_t& values : seen.values) {
    if (4 * uint64_t{values} > 3 * seen.calls) values = kFewGroups + 1;
    if (values <= kFewGroups && 2 * uint64_t{values} > seen.calls) return false;
  }
  return true;
}

}  // namespace

struct Pilot::Engines {
  Engines(const Rounds& rounds, std::string_view object)
      : code(rounds.program(), object),
        native(code.make_engine(rounds.arguments().inputs, library)) {}

  NoLibrary library;
  NativeCode code;
  std::unique_ptr<Engine> native;
};

Pilot::Pilot(const Rounds& rounds, Sample& sample)
    : rounds_(rounds), parts_(sample.parts(rounds.table(), rounds.program().columns())) {
  if (parts_.empty()) return;
  Bytes program = encode(rounds.program());
  // In the form that its round will need too.
  if (rounds.table().rough_size() <= kFewRecords) program = as_brief(program);
  const Bytes object = rounds.table().machine_code(program);
  if (!object.empty()) engines_ = std::make_unique<Engines>(rounds, object);
}

Pilot::~Pilot() = default;

std::optional<Pilot::Flight> Pilot::fly_over_all() {
  return fly(parts_, rounds_.entry());
}

std::optional<Pilot::Flight> Pilot::fly(std::span<const ColumnBatch> parts,
                                        std::span<const Value> carry) try {
  Engine* const engine = engines_ ? engines_->native.get() : nullptr;
  // Gives the records that it has run, and whether the engine could not run the next.
  const auto run = [&](uint64_t most) {
    uint64_t records = 0;
    Costs costs;
    NativeCode::add_costs(*engine, costs);
    costs = {};
    for (const ColumnBatch& part : parts) {
      for (size_t row = 0; row < part.size;) {
        if (records == most || bytes_in(costs) > kMostBytes) return std::pair(records, false);
        // Steps start small, as a record may make much.
        const size_t end = row + std::min({part.size - row, most - records, records + 1, kStep});
        const size_t reached = engine->run(part, row, end);
        records += reached - std::exchange(row, reached);
        if (reached < end) return std::pair(records, true);
        NativeCode::add_costs(*engine, costs);
      }
    }
    return std::pair(records, false);
  };
  if (engine == nullptr || !engine->start(carry)) return std::nullopt;
  const auto [records, is_blocked] = run(UINT64_MAX);
  if (is_blocked && (!engine->start(carry) || run(records).second)) return std::nullopt;
  std::optional<Stretch> stretch = engine->take();
  if (!stretch) return std::nullopt;
  return Flight{std::move(stretch->calls), std::move(stretch->carry), records};
} catch (const FoldFailed&) {
  return std::nullopt;
}

// Two parts give the state its shape, and then the first is run from two starts.
bool Pilot::never_forgets(uint64_t values) {
  if (!engines_) return false;
  std::vector<Flight> flights = {{.carry = rounds_.entry()}};
  for (const size_t part : {0, 1, 0, 0}) {
    std::optional<Flight> flight = fly(parts_.subspan(part, 1), flights.back().carry);
    if (!flight) return false;
    if (values_in(flight->carry) > values) throw CarryGrew();
    flights.push_back(std::move(*flight));
  }
  const auto carry = [&](size_t flight) { return Value::tuple(flights[flight].carry); };
  const std::array<CarrySample, 2> samples = {{{carry(2), carry(3)}, {carry(3), carry(4)}}};
  return flights[3].records == flights[4].records && defies_forecasts(samples);
}

Misfit Pilot::foresee() try {
  if (!engines_) return {};
  std::vector<Flight> flights;
  for (const ColumnBatch& part : parts_) {
    std::optional<Flight> flight = fly({&part, 1}, rounds_.entry());
    if (!flight) return {};
    flights.push_back(std::move(*flight));
  }
  const std::vector<SinkOptions>& options = rounds_.arguments().inputs.sinks;
  std::vector<double> sizes;
  for (SinkIndex sink = 0; sink < options.size(); ++sink) {
    sizes.push_back(foresee_calls(rounds_.program(), sink, options[sink], flights));
  }
  if (std::ranges::none_of(sizes, [](double size) { return size > kSurelyTooMany; })) return {};
  std::vector<SinkOptions> verdicts(options.size());
  for (SinkIndex sink = 0; sink < options.size(); ++sink) {
    if (sizes[sink] > kMayBeTooMany) verdicts[sink].most_rows = 0;
  }
  const std::optional<Flight> all = fly_over_all();
  if (!all) return {};
  Misfit misfit = misfit_of(verdicts, all->calls, all->records);
  const uint64_t workers = std::clamp<uint64_t>(
      rounds_.table().rough_size() / (kRecordsOfWorkerPerEntry * Holding::threshold + 1), 1,
      kMostWorkers);
  for (CallSighting& seen : misfit.sightings) {
    if (!settle_values(seen)) return {};
    seen.first_keys = sample_keys(all->calls[seen.sink], workers * kSampledKeys);
  }
  return misfit;
} catch (const CannotFold&) {
  return {};
}

}  // namespace chunkwise
