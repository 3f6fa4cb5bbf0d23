// A stage whose state is tangled runs in the driver's own process, natively if it compiles. It
// reads its rows a page at a time, and its state stays in the engine from the first to the last.
#pragma once

#include <functional>
#include <memory>

#include "pass/ordered_stream.h"

namespace chunkwise {

// Says that a start with a page file would help, if the job runs out of memory from now on.
// False takes one such wish back.
inline std::function<void(bool)> wish_for_pages;

// All the columns of the rows from a key on, as far as the page goes. It may have earlier rows too.
using ReadRows = std::function<Page(const Key&)>;

// A streamed call does not fit the columns of its `output`.
struct StreamMisfit {
  const Output* outputs = nullptr;
  Misfit misfit;
};

// The rows of a log's `outputs`, which must outlive the result. Their key is the `position`.
// Reading them throws StreamMisfit and PassFailed.
ReadRows rows_of(OrderedStream stream, std::span<const Output> outputs, ColumnIndex position);
ReadRows rows_of(TableLink& table);

// A table whose rounds have one piece for each seed, which the driver runs.
class Consumer final : public TableLink {
 public:
  Consumer(TableLink& job, Schema schema, ReadRows read)
      : job_(job), schema_(std::move(schema)), read_(std::move(read)) {}

  const Schema& schema() const override { return schema_; }
  RoundResult run_round(const RoundRequest& request) override;
  Page read_page(const PageRequest& request) override;
  ScratchSpace* scratch() override { return job_.scratch(); }

 private:
  TableLink& job_;
  Schema schema_;
  ReadRows read_;
};

}  // namespace chunkwise
