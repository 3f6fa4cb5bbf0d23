#include "worker/rehearsal.h"

#include "driver/driver.h"
#include "driver/piece_worker.h"
#include "jobs/view_source.h"

namespace chunkwise::worker {
namespace {

constexpr const char* kSource = R"(
from collections import Counter

def rehearsal(records, least):
    counts = Counter()
    for record in records:
        if record.value >= least:
            counts[record.key] += 1
    return counts.most_common(1)
)";

class EmptyTable final : public TableLink {
 public:
  const Schema& schema() const override { return schema_; }

  RoundResult run_round(const RoundRequest& request) override {
    return {{PieceWorker().run(request.code, "", Piece{}, *jobs::open_views({}, {}, {}))}};
  }

  Page read_page(const PageRequest& request) override {
    return {RecordBatch::with_columns(schema_, request.columns)};
  }

 private:
  Schema schema_ = Schema::make({{"key"}, {"value", ColumnType::kFloat}}, {"key"});
};

}  // namespace

void rehearse() {
  EmptyTable table;
  const JobOutcome outcome = run_job({.sources = {{"rehearsal", "rehearsal.py", kSource}},
                                      .function = "rehearsal",
                                      .parameters = "{'least': 1.5}",
                                      .parameter_format = ParameterFormat::kPython,
                                      .result_format = ResultFormat::kPickle},
                                     table);
  CW_CHECK(!outcome.failure && !outcome.exception);
}

}  // namespace chunkwise::worker
