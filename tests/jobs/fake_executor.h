// Stands in for drivers and workers in the simulator. A job is a list of rounds, and a piece lists
// its records as text, a line each, so an answer shows any record that is missing, repeated or out
// of order.
#pragma once

#include <map>

#include "base/brief_programs.h"
#include "base/codec.h"
#include "base/probe.h"
#include "io/env.h"
#include "jobs/executor.h"
#include "storage/scanner.h"

namespace chunkwise {

class FakeExecutor final : public Executor {
 public:
  explicit FakeExecutor(Env& env) : env_(env) {}

  // The job's value is an encoded std::vector<RoundResult>.
  static JobRequest job_of(const std::vector<RoundRequest>& rounds) {
    return {.function = rounds.empty() ? "" : rounds.front().code.program,
            .parameters = encode(rounds)};
  }

  static JobRequest job_that_raises_at(const Key& key) {
    return {.function = kRaises, .parameters = encode(key)};
  }

  static std::string text_of(const RoundResult& result) {
    std::string text;
    for (const PartialResult& partial : result.partials) {
      text += partial.body;
    }
    return text;
  }

  size_t slots() const override { return slot_count; }
  const std::string& cpu_level() const override { return processor; }
  std::string libraries_for(const JobRequest&, const JobNeeds&) const override {
    return library_names;
  }
  std::string libraries_like(std::string_view) const override { return library_names; }
  std::vector<std::string> libraries_on_offer() const override { return {library_names}; }

  Task<JobOutcome> drive(std::string /*user*/, const JobRequest& request, JobLink& link) override {
    if (request.function == kRaises)
      co_return JobOutcome{.exception = JobException{.key = decode<Key>(request.parameters)}};
    if (before_rounds) co_await before_rounds(link);
    std::vector<RoundResult> results;
    for (RoundRequest& round : decode<std::vector<RoundRequest>>(request.parameters)) {
      results.push_back(co_await link.run_round(std::move(round)));
    }
    co_return JobOutcome{.value = encode(results)};
  }

  Task<PieceResult> run_piece(PieceTask task) override {
    CW_CHECK(task.round->object == processor);
    ++pieces_started;
    if (is_brief(task.round->code.program)) {
      CW_PROBE("a piece was hurried");
      auto plain = std::make_shared<RoundCode>(*task.round);
      plain->code.program = without_brief_mark(task.round->code.program);
      task.round = std::move(plain);
    }
    if (instead) co_return co_await instead(std::move(task));
    PartialResult result{.body = task.piece.seed.value_or("")};
    for (const View& view : task.views) {
      list_records(view, task.piece.keys.intersect(view.keys), task.round->code.columns, result);
    }
    if (amend) amend(task.piece, result);
    const auto own = times_per_record.find(task.round->code.program);
    const auto time =
        (own == times_per_record.end() ? time_per_record : own->second) * result.records;
    co_await env_.sleep(time);
    if (before_result) co_await before_result(task.piece);
    co_return PieceResult{std::move(result), time.count()};
  }

  MachineCode compile(std::string_view program) const override {
    ++compilations;
    return {processor, processor, "", is_brief(program)};
  }

  Bytes merge(const PieceCode& /*code*/, std::span<const std::string_view> bodies,
              std::vector<Withheld>* withheld) const override {
    if (withheld != nullptr) *withheld = to_withhold;
    return fmt::format("{}", fmt::join(bodies, ""));
  }

  // The details are more keys that get the same seed.
  std::vector<PlacedSeed> divide_seed(const PieceCode& /*code*/, std::string_view details,
                                      std::string_view seed) const override {
    return {{decode<KeyInterval>(details), Bytes(seed)}};
  }

  bool ends_round(std::string_view body) const override {
    return !stop_line.empty() && body.find("\n" + stop_line) != std::string_view::npos;
  }
  bool voids_round(std::string_view body) const override {
    return body.find("void\n") != std::string_view::npos;
  }
  Bytes unread_body(const KeyInterval& /*keys*/) const override { return "unread\n"; }

  std::string stop_line;  // How the record begins at which loops end.
  size_t slot_count = 2;
  std::string processor = "fake";
  std::string library_names = "fake";
  Duration time_per_record = 10us;
  std::map<Bytes, Duration> times_per_record;         // By program, in place of that.
  std::function<Task<>(const Piece&)> before_result;  // May delay a piece, or fail it.
  std::function<Task<>(JobLink&)> before_rounds;
  std::function<Task<PieceResult>(PieceTask)> instead;  // Of listing the records.
  std::function<void(const Piece&, PartialResult&)> amend;
  std::vector<Withheld> to_withhold;
  uint64_t pieces_started = 0;
  mutable uint64_t compilations = 0;

 private:
  static constexpr const char* kRaises = "raises at a key";

  static void list_records(const View& view, const KeySet& keys,
                           std::span<const ColumnIndex> columns, PartialResult& result) {
    const auto show = []<class T>(const T& field) {
      if constexpr (std::is_same_v<T, std::monostate>) {
        return std::string("None");
      } else {
        return fmt::format("{}", field);
      }
    };
    Scanner scanner(view);
    const auto cursor = scanner.scan(keys, columns);
    while (const ColumnBatch* batch = cursor->next()) {
      for (size_t row = 0; row < batch->size; ++row, ++result.records) {
        for (const ColumnIndex column : columns) {
          const ColumnType type = view.schema.columns[column].type;
          result.body += std::visit(show, batch->columns[column].field(type, row));
          result.body += column == columns.back() ? '\n' : ' ';
        }
      }
    }
  }

  Env& env_;
};

}  // namespace chunkwise
