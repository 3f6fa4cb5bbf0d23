// Counts what one shuffle sends and reads on large clusters.
#include "exchange/space.h"
#include "jobs/job_cluster.h"
#include "jobs/view_source.h"

namespace chunkwise {
namespace {

struct Counts {
  uint64_t writers = 0;
  uint64_t owners = 0;
  uint64_t rows = 0;
  uint64_t deliveries = 0;
  uint64_t bytes = 0;
  uint64_t bytes_of_orders = 0;  // From the driver's node.
  uint64_t samples = 0;
  uint64_t dealers_to_buckets = 0;
};

class LargeCluster {
 public:
  explicit LargeCluster(size_t nodes)
      : cluster_({.nodes = nodes,
                  .ranges = static_cast<int64_t>(2 * nodes),
                  .accounts = static_cast<int64_t>(kRecordsPerNode * nodes),
                  .records_per_account = 1,
                  .jobs = {.least_piece_time = 1us, .job_memory_bytes = 1600 << 20}}) {
    for (size_t i = 0; i < nodes; ++i) {
      cluster_.node(i).executor.instead = [this, i](PieceTask task) { return write(i, task); };
    }
  }

  Counts shuffle(uint64_t rows_per_node) {
    rows_per_record_ = rows_per_node / kRecordsPerNode;
    Counts counts;
    cluster_.node(0).executor.before_rounds = [&](JobLink& link) { return drive(link, counts); };
    const auto job = cluster_.wait(cluster_.start(0, {}, {.timeout = 5min}));
    EXPECT_FALSE(job.report.outcome.failure) << job.report.outcome.failure->message;
    fmt::print(
        "{} rows from {} writers to {} owners: {} deliveries of {} bytes, {} bytes of orders, {} "
        "samples, {} dealers to buckets\n",
        counts.rows, counts.writers, counts.owners, counts.deliveries,
        counts.bytes / counts.deliveries, counts.bytes_of_orders, counts.samples,
        counts.dealers_to_buckets);
    return counts;
  }

 private:
  static constexpr uint64_t kRecordsPerNode = 20;

  Task<PieceResult> write(size_t node, PieceTask task) {
    PieceResult result;
    const auto source = jobs::open_views(task.views, {}, task.sides);
    const auto cursor = source->scan(task.piece.keys, task.round->code.columns);
    while (const ColumnBatch* batch = cursor->next()) {
      result.partial.records += batch->size;
    }
    Random& random = cluster_.simulator.random();
    RecordBatch rows = RecordBatch::with_all_columns(schema_);
    for (; rows.size < result.partial.records * rows_per_record_; ++rows.size) {
      rows.columns[0].append(static_cast<int64_t>(random.below(1 << 24)));
      rows.columns[1].append(static_cast<int64_t>(rows.size));
      rows.columns[2].append(static_cast<int64_t>(random.below(1 << 20)));
    }
    result.runs.push_back(RunRows::of(schema_, rows));
    result.partial.body = encode(result.runs.back().describe(task.first_run));
    result.nanoseconds = Duration(1ms).count() * result.partial.records;
    co_await cluster_.machine(node).env().sleep(Duration(result.nanoseconds));
    co_return result;
  }

  Task<> drive(JobLink& link, Counts& counts) {
    GatherRequest request{
        .schema = schema_, .position = 1, .whole_keys = true, .is_for_one_pass = true};
    const RoundResult result = co_await link.run_round(
        {.code = {"write", "", {0}}, .keys = KeySet::all(), .merge = false});
    std::set<NodeId> writers;
    for (const PartialResult& partial : result.partials) {
      RowRun& run = request.runs.emplace_back(decode<RowRun>(partial.body));
      run.first_position = static_cast<int64_t>(std::exchange(counts.rows, counts.rows + run.rows));
      writers.insert(run.id.node);
    }
    const MethodStatistics deliveries = sent("exchange.deliver", cluster_.size);
    const MethodStatistics orders = sent("exchange.shuffle", 1);
    const ProbeCount samples("exchange.runs_sampled");
    const ProbeCount deals("optimisation.senders_deal_to_buckets");
    const ScratchTable table = co_await link.space().gather(std::move(request));
    co_await link.space().prepare({table.id}, /*for_round=*/false);
    EXPECT_EQ(table.rows, counts.rows);
    counts.writers = writers.size();
    counts.owners = link.space().place({table.id}, link.schema()).table->nodes.size();
    const MethodStatistics after = sent("exchange.deliver", cluster_.size);
    counts.deliveries = (after.messages_sent - deliveries.messages_sent) / 2;  // Half are replies.
    counts.bytes = after.bytes_sent - deliveries.bytes_sent;
    counts.bytes_of_orders = sent("exchange.shuffle", 1).bytes_sent - orders.bytes_sent;
    counts.samples = samples();
    counts.dealers_to_buckets = deals();
  }

  // By the first `nodes`, for the methods that start so.
  MethodStatistics sent(std::string_view method, size_t nodes) {
    MethodStatistics all;
    for (size_t i = 0; i < nodes; ++i) {
      for (const auto& [name, own] : cluster_.machine(i).env().rpc().statistics().methods) {
        if (!std::string_view(name).starts_with(method)) continue;
        all.messages_sent += own.messages_sent;
        all.bytes_sent += own.bytes_sent;
      }
    }
    return all;
  }

  const Schema schema_{.columns = {{.name = "key", .is_hashed = true}, {"position"}, {"amount"}},
                       .key = {0, 1}};
  JobCluster cluster_;
  uint64_t rows_per_record_ = 0;
};

void expect_few_large_messages(size_t nodes) {
  LargeCluster cluster(nodes);
  const Counts small = cluster.shuffle(200);
  EXPECT_GT(small.writers, nodes * 3 / 4);
  EXPECT_LT(small.deliveries, small.writers * 5 / 4);
  const Counts large = cluster.shuffle(50'000);
  EXPECT_LT(large.deliveries, 7 * large.writers);
  EXPECT_GT(large.bytes / large.deliveries, 96 << 10);
  EXPECT_LT(large.bytes, 15 * large.rows);
  EXPECT_LT(large.bytes_of_orders, 500 * nodes);
  EXPECT_EQ(large.samples, 0);
  EXPECT_GT(large.dealers_to_buckets, 16);
}

TEST(ExchangeAtScale, TwoHundredNodesSendFewLargeMessages) {
  expect_few_large_messages(200);
}

// Starting so many takes half a minute.
TEST(ExchangeAtScale, DISABLED_AThousandNodesSendFewLargeMessages) {
  expect_few_large_messages(1000);
}

}  // namespace
}  // namespace chunkwise
