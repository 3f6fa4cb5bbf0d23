#include "pass/picks.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/size_cap.h"
#include "frontend/interrupt.h"
#include "pass/copies.h"
#include "pass/rounds.h"

namespace chunkwise {
namespace {

// The share that is picked is judged by no fewer records, as the first may be unlike the rest.
constexpr uint64_t kLeastJudged = 10'000;
constexpr uint64_t kSamplesInTable = 16;
// More keys than this are worth compiling a program for, which all workers run at once.
constexpr SizeCap kMostKeysInPages{1024};
constexpr SizeCap kPageRecords{65'536};

Output output_for(const Schema& schema, std::span<const ColumnIndex> columns) {
  Output output{.copies_rows = true};
  for (const ColumnIndex column : columns) {
    output.arguments.emplace_back(Packing{static_cast<ColumnIndex>(output.arguments.size())});
    output.schema.columns.push_back(schema.columns[column]);
  }
  return output;
}

Program copying_program(const Schema& schema, std::span<const ColumnIndex> columns) {
  const auto count = static_cast<uint32_t>(columns.size());
  Function body{.name = "copy", .registers = count};
  std::vector<Register> fields;
  for (const ColumnIndex column : columns) {
    body.body.push_back(
        {.op = Op::kField, .result = fields.emplace_back(fields.size()), .index = column});
  }
  body.body.push_back({.op = Op::kEmit, .arguments = std::move(fields)});
  return {.schema = schema,
          .files = {""},
          .functions = {std::move(body)},
          .sinks = {{.name = "the records", .operands = count}}};
}

// Their columns have the numbers that they have in the job's table.
RecordBatch records_of(const Program& program, const Output& output, const Link& link,
                       std::span<const ColumnIndex> columns) {
  RecordBatch records = link.calls.empty() ? RecordBatch::with_all_columns(output.schema)
                                           : rows_in_order(program, {&output, 1}, link.calls);
  for (ColumnData& column : records.columns) {
    column.index = columns[column.index];
  }
  return records;
}

// None unless they are a good part of the records from the first to the last, which are then read
// sooner than each is looked up.
std::optional<RecordBatch> read_if_dense(TableLink& table, std::span<const Key> keys,
                                         std::span<const ColumnIndex> columns) {
  constexpr uint64_t kMostReadPerWanted = 3;
  const Schema& schema = table.schema();
  const KeySet around(KeyInterval{keys.front(), keys.back().successor()});
  const uint64_t most = kMostReadPerWanted * keys.size();
  std::vector<uint32_t> rows;
  uint32_t read = 0;
  Bytes key;
  for (KeySet unread = around; !unread.empty();) {
    if (read >= most) return std::nullopt;
    const Page page = table.read_page({unread, schema.key, most - read});
    unread = page.resume ? unread.intersect(KeyInterval{*page.resume}) : KeySet();
    const ColumnBatch batch = page.records.view(schema);
    for (size_t row = 0; row < batch.size && rows.size() < keys.size(); ++row, ++read) {
      key.clear();
      append_key(key, schema, batch, row);
      if (key == keys[rows.size()].bytes) rows.push_back(read);
    }
  }
  if (!CW_OPTIMISE("dense_records_in_pages")) return std::nullopt;
  RecordBatch all = read_records(table, around, columns, false);
  return rows.size() == all.size ? std::move(all) : all.select(rows);
}

bool succeeds(const auto& picking) {
  try {
    picking();
    return true;
  } catch (const Misfit&) {
    return false;
  } catch (const PassFailed&) {
    return false;
  } catch (const NotPlainData&) {
    return false;
  } catch (const Error& error) {
    // Pieces may run records that CPython never would, so their failure proves nothing.
    if (!is_over_a_limit(error.code())) throw;
    return false;
  }
}

}  // namespace

std::unique_ptr<Picks> Picks::open(const Plan& plan, std::vector<ColumnIndex> columns,
                                   const KeySet& keys, TableLink& table, Definitions& definitions,
                                   std::vector<py::object> variables,
                                   const std::function<PassReceipt&()>& receipt) {
  std::unique_ptr<Picks> picks;
  const auto start = [&] {
    refuse_given_nans(plan);
    for (size_t i = variables.size(); i < plan.program.variables.size(); ++i) {
      variables.push_back(to_python(plan.values.at(i), definitions));
    }
    Interpreter interpreter(plan.program, definitions, variables);
    const Narrowing narrowing = narrow(plan, keys, interpreter);
    const Rounds rounds(plan.program, plan.values, Caution::kNone, narrowing, table, interpreter,
                        definitions, receipt());
    picks = std::make_unique<Picks>(rounds, std::move(columns), receipt);
  };
  return succeeds(start) ? std::move(picks) : nullptr;
}

Picks::Picks(const Rounds& rounds, std::vector<ColumnIndex> columns,
             std::function<PassReceipt&()> receipt)
    : stream_(rounds, receipt),
      columns_(std::move(columns)),
      output_(output_for(rounds.table().schema(), columns_)),
      receipt_(std::move(receipt)),
      least_records_(std::max(kLeastJudged, rounds.table().rough_size() / kSamplesInTable)) {}

std::optional<RecordBatch> Picks::next_page() {
  std::optional<RecordBatch> page;
  const auto turn = [&] {
    const std::optional<Link> link = stream_.next();
    if (!link) return has_stopped_ ? void() : end_.reset();
    was_given_up_ = double(stream_.calls_made()) >
                    most_share_ * double(std::max(stream_.records_read(), least_records_));
    if (was_given_up_) return;
    page = records_of(stream_.program(), output_, *link, columns_);
    has_stopped_ = link->end == LinkEnd::kStop;
    end_ = has_stopped_ ? link->stop : link->interval.end;
    receipt_().records += link->records;
    if (link->records > 0)
      receipt_().engine = link->native_records * 2 >= link->records ? "native" : "python";
  };
  if (!was_given_up_ && !succeeds(turn)) was_given_up_ = true;
  return page;
}

RecordBatch fetch_records(TableLink& table, std::span<const Key> keys,
                          std::span<const ColumnIndex> columns) try {
  if (keys.size() > kMostKeysInPages) {
    if (std::optional<RecordBatch> dense = read_if_dense(table, keys, columns))
      return std::move(*dense);
  }
  std::vector<KeyInterval> intervals;
  for (const Key& key : keys) {
    intervals.push_back({key, key.successor()});
  }
  const Narrowing wanted{KeySet(std::move(intervals))};
  if (keys.size() <= kMostKeysInPages) return read_records(table, wanted.keys, columns, true);
  const Program program = copying_program(table.schema(), columns);
  Definitions definitions;
  std::vector<py::object> variables;
  Interpreter interpreter(program, definitions, variables);
  PassReceipt unused;
  const Link link =
      Rounds(program, {}, Caution::kNone, wanted, table, interpreter, definitions, unused)
          .run_fused({});
  return records_of(program, output_for(table.schema(), columns), link, columns);
} catch (const Error&) {
  // The job was only reading an attribute, and must not go on without it.
  note_interruption(std::current_exception());
  throw;
}

RecordBatch read_records(TableLink& table, KeySet keys, std::span<const ColumnIndex> columns,
                         bool scattered) {
  RecordBatch all = RecordBatch::with_columns(table.schema(), columns);
  while (!keys.empty()) {
    const Page page = table.read_page({.keys = keys,
                                       .columns = {columns.begin(), columns.end()},
                                       .max_records = kPageRecords,
                                       .scattered = scattered});
    all.append(page.records.view(table.schema()), 0, page.records.size);
    keys = page.resume ? keys.intersect(KeyInterval{*page.resume}) : KeySet();
  }
  return all;
}

}  // namespace chunkwise
