// Counts what shuffles, joins and broadcasts send on large clusters.
#include <ranges>

#include "exchange/space.h"
#include "jobs/regrouping.h"
#include "jobs/view_source.h"

namespace chunkwise {
namespace {

struct Counts {
  uint64_t writers = 0;
  uint64_t owners = 0;
  uint64_t most_owners_in_cell = 0;
  uint64_t crowded_ranges = 0;  // Each of whose holders is an owner or is spared.
  std::map<CellId, uint64_t> owners_by_cell;
  uint64_t rows = 0;
  uint64_t deliveries = 0;
  uint64_t bytes = 0;
  uint64_t most_bytes = 0;       // From one node.
  uint64_t bytes_of_orders = 0;  // From the driver's node.
  uint64_t messages = 0;         // Of all the exchange's kinds.
  uint64_t samples = 0;
  uint64_t dealers_to_buckets = 0;
};

// What the nodes have sent since it was made, for the methods that start so.
class Traffic {
 public:
  Traffic(JobCluster& cluster, std::string_view method)
      : cluster_(cluster), method_(method), before_(cluster.size) {
    for (size_t i = 0; i < cluster.size; ++i) {
      before_[i] = of(i);
    }
  }

  MethodStatistics of(size_t node) const {
    MethodStatistics sum{-before_[node].messages_sent, -before_[node].bytes_sent};
    for (const auto& [name, own] : cluster_.machine(node).env().rpc().statistics().methods) {
      if (!name.starts_with(method_)) continue;
      sum.messages_sent += own.messages_sent;
      sum.bytes_sent += own.bytes_sent;
    }
    return sum;
  }
  MethodStatistics all() const { return fold(std::plus()); }
  MethodStatistics most() const {
    return fold([](uint64_t a, uint64_t b) { return std::max(a, b); });
  }

  void print() const {
    fmt::print("  {}: {} messages, {} kB; at most {} and {} kB from a node\n", method_,
               all().messages_sent, all().bytes_sent / 1000, most().messages_sent,
               most().bytes_sent / 1000);
  }

 private:
  MethodStatistics fold(const std::function<uint64_t(uint64_t, uint64_t)>& join) const {
    MethodStatistics joined;
    for (size_t i = 0; i < cluster_.size; ++i) {
      const MethodStatistics own = of(i);
      joined = {join(joined.messages_sent, own.messages_sent),
                join(joined.bytes_sent, own.bytes_sent)};
    }
    return joined;
  }

  JobCluster& cluster_;
  std::string_view method_;
  std::vector<MethodStatistics> before_;
};

class LargeCluster {
 public:
  explicit LargeCluster(size_t nodes, uint32_t cell_size = 32)
      : cluster({.nodes = nodes,
                 .cell_size = cell_size,
                 .ranges = static_cast<int64_t>(2 * nodes),
                 .accounts = static_cast<int64_t>(kRecordsPerNode * nodes),
                 .records_per_account = 1,
                 .jobs = {.least_piece_time = 1us, .job_memory_bytes = 1600 << 20}}) {}

  // With a `cell`, only its nodes write any rows.
  Counts shuffle(uint64_t rows_per_node, std::optional<CellId> cell = {}) {
    set_pieces([=, this](size_t node, PieceTask task) {
      const bool writes = !cell || cluster.node(node).store.view().cell() == cell;
      return write(node, std::move(task), writes ? rows_per_node : 0);
    });
    Counts counts;
    run([&](JobLink& link) { return drive(link, counts); });
    fmt::print(
        "{} rows from {} writers to {} owners, at most {} in a cell: {} messages, {} deliveries of "
        "{} bytes, "
        "at most {} kB from a node, {} bytes of orders, {} samples, {} dealers to buckets\n",
        counts.rows, counts.writers, counts.owners, counts.most_owners_in_cell, counts.messages,
        counts.deliveries, counts.bytes / std::max<uint64_t>(1, counts.deliveries),
        counts.most_bytes / 1000, counts.bytes_of_orders, counts.samples,
        counts.dealers_to_buckets);
    return counts;
  }

  // Of arguments that compress to half. Returns the most bytes that one node sent.
  uint64_t broadcast(size_t bytes, size_t driver = 0) {
    Bytes arguments(bytes, '\0');
    std::ranges::generate(arguments, [&] { return cluster.simulator.random().below(16); });
    set_pieces([this, arguments](size_t node, PieceTask task) {
      const RoundCode& round = *task.round;
      EXPECT_TRUE((round.broadcast ? round.broadcast->bytes() : round.code.arguments) == arguments);
      return write(node, std::move(task), 0);
    });
    const Traffic orders(cluster, "jobs.run");
    const Traffic slices(cluster, "exchange.fetch_slice");
    run([&](JobLink& link) -> Task<> { co_await link.run_round(round_of(arguments)); }, driver);
    fmt::print("arguments of {} kB\n", bytes / 1000);
    orders.print();
    slices.print();
    return std::max(orders.most().bytes_sent, slices.most().bytes_sent);
  }

  // Joins the table to a side that has a row for each account. Returns the most messages of a node.
  uint64_t join(const std::function<void()>& before_round = [] {}) {
    int64_t sum = 0;
    set_pieces([&](size_t node, PieceTask task) -> Task<PieceResult> {
      const auto source = jobs::open_views(task.views, {}, task.sides);
      const auto cursor = source->scan(task.piece.keys, std::vector<ColumnIndex>{3});
      int64_t own = 0;
      while (const ColumnBatch* batch = cursor->next()) {
        for (size_t row = 0; row < batch->size; ++row) {
          own += std::get<int64_t>(batch->columns[3].field(ColumnType::kInt, row));
        }
      }
      PieceResult result = co_await write(node, task, 0);
      result.partial.body = encode(own);
      co_return result;
    });
    const Traffic fetches(cluster, "exchange.fetch_part");
    run([&](JobLink& link) -> Task<> {
      const Schema schema{.columns = {{"account"}, {"value"}}, .key = {0}};
      RecordBatch rows = RecordBatch::with_all_columns(schema);
      for (; rows.size < kRecordsPerNode * cluster.size; ++rows.size) {
        const auto value = static_cast<int64_t>(cluster.simulator.random().below(1 << 30));
        rows.columns[0].append(static_cast<int64_t>(rows.size));
        rows.columns[1].append(value);
        sum += value;
      }
      const RowRun uploaded = co_await link.write(RunRows::of(schema, rows));
      RoundRequest request = round_of("");
      request.source.sides = {{(co_await link.gather({schema, {uploaded}})).id, {1}}};
      before_round();
      for (const PartialResult& partial : (co_await link.run_round(request)).partials) {
        sum -= decode<int64_t>(partial.body);
      }
    });
    EXPECT_EQ(sum, 0);
    fetches.print();
    return fetches.most().messages_sent;
  }

  // The questions that nodes ask about a job that left them runs, while others go on.
  uint64_t questions_after_a_job() {
    set_pieces([this](size_t node, PieceTask task) { return write(node, std::move(task), 200); });
    cluster.simulator.run_for(70s);
    const Traffic questions(cluster, "exchange.take_inventory");
    run([](JobLink& link) -> Task<> { co_await link.run_round(round_of("")); });
    set_pieces([this](size_t node, PieceTask task) { return write(node, std::move(task), 0); });
    for (int jobs = 0; jobs < 40; ++jobs) {
      run([](JobLink& link) -> Task<> { co_await link.run_round(round_of("")); },
          cluster.simulator.random().below(cluster.size));
    }
    cluster.simulator.run_for(20s);
    for (size_t i = 0; i < cluster.size; ++i) {
      EXPECT_EQ(cluster.node(i).jobs.spill_store().resident_bytes(), 0);
    }
    questions.print();
    return questions.all().messages_sent;
  }

  JobCluster cluster;
  bool deals = false;  // Pieces deal their rows to buckets.

 private:
  static constexpr uint64_t kRecordsPerNode = 20;

  static RoundRequest round_of(Bytes arguments) {
    return {.code = {"write", std::move(arguments), {0}}, .keys = KeySet::all(), .merge = false};
  }

  void set_pieces(std::function<Task<PieceResult>(size_t node, PieceTask)> piece) {
    piece_ = std::move(piece);
    for (size_t i = 0; i < cluster.size; ++i) {
      cluster.node(i).executor.instead = std::bind_front(std::ref(piece_), i);
    }
  }

  void run(std::function<Task<>(JobLink&)> job, size_t driver = 0) {
    cluster.node(driver).executor.before_rounds = std::move(job);
    const auto failure =
        cluster.wait(cluster.start(driver, {}, {.timeout = 5min})).report.outcome.failure;
    EXPECT_FALSE(failure) << failure->message;
  }

  Task<PieceResult> write(size_t node, PieceTask task, uint64_t rows_per_node) {
    PieceResult result;
    const auto source = jobs::open_views(task.views, {}, task.sides);
    const auto cursor = source->scan(task.piece.keys, task.round->code.columns);
    while (const ColumnBatch* batch = cursor->next()) {
      result.partial.records += batch->size;
    }
    Random& random = cluster.simulator.random();
    RecordBatch rows = RecordBatch::with_all_columns(schema_);
    for (; rows.size <
           (result.partial.records * rows_per_node + kRecordsPerNode / 2) / kRecordsPerNode;
         ++rows.size) {
      rows.columns[0].append(static_cast<int64_t>(random.below(1 << 24)));
      rows.columns[1].append(static_cast<int64_t>(rows.size));
      rows.columns[2].append(static_cast<int64_t>(random.below(1 << 20)));
    }
    if (rows.size > 0) {
      result.runs.push_back(deals ? dealt_run(schema_, rows) : RunRows::of(schema_, rows));
      result.partial.body = encode(result.runs.back().describe(task.first_run));
    }
    result.nanoseconds = Duration(1ms).count() * result.partial.records;
    co_await cluster.machine(node).env().sleep(Duration(result.nanoseconds));
    co_return result;
  }

  Task<> drive(JobLink& link, Counts& counts) {
    GatherRequest request{
        .schema = schema_, .position = 1, .whole_keys = true, .is_for_one_pass = true};
    const RoundResult result = co_await link.run_round(round_of(""));
    std::set<NodeId> writers;
    for (const PartialResult& partial : result.partials) {
      if (partial.body.empty()) continue;
      RowRun& run = request.runs.emplace_back(decode<RowRun>(partial.body));
      run.first_position = static_cast<int64_t>(std::exchange(counts.rows, counts.rows + run.rows));
      writers.insert(run.id.node);
    }
    const Traffic deliveries(cluster, "exchange.deliver");
    const Traffic orders(cluster, "exchange.shuffle");
    const Traffic exchange(cluster, "exchange.");
    const ProbeCount samples("exchange.runs_sampled");
    const ProbeCount deals("exchange.dealt_by_sender");
    const ScratchTable table = co_await link.space().gather(std::move(request));
    co_await link.space().prepare({table.id}, /*for_round=*/false);
    EXPECT_EQ(table.rows, counts.rows);
    counts.writers = writers.size();
    const exchange::Placement placement = *link.space().place({table.id}, link.schema()).table;
    counts.owners = placement.nodes.size();
    for (const NodeId node : placement.nodes) {
      counts.most_owners_in_cell = std::max(
          counts.most_owners_in_cell, ++counts.owners_by_cell[cluster.layout().node(node)->cell]);
    }
    const auto is_busy = [&](NodeId node) {
      return std::ranges::count(placement.nodes, node) > 0 ||
             cluster.node(0).store.view().is_spared(*cluster.layout().node(node));
    };
    for (const Range* range : cluster.layout().ranges_in(cluster.table)) {
      if (std::ranges::all_of(range->nodes(), is_busy)) ++counts.crowded_ranges;
    }
    counts.deliveries = deliveries.all().messages_sent / 2;  // Half are replies.
    counts.bytes = deliveries.all().bytes_sent;
    counts.most_bytes = deliveries.most().bytes_sent;
    counts.bytes_of_orders = orders.of(0).bytes_sent;
    counts.messages = exchange.all().messages_sent;
    counts.samples = samples();
    counts.dealers_to_buckets = deals();
  }

  const Schema schema_{.columns = {{.name = "key", .is_hashed = true}, {"position"}, {"amount"}},
                       .key = {0, 1}};
  std::function<Task<PieceResult>(size_t node, PieceTask)> piece_;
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

TEST(ExchangeAtScale, RowsThatPiecesHaveDealtTakeFewMoreBytesOrMessages) {
  for (const size_t nodes : {24, 200}) {
    const auto shuffle = [&](bool deals) {
      LargeCluster cluster(nodes);
      cluster.deals = deals;
      return cluster.shuffle(50'000);
    };
    const Counts plain = shuffle(false);
    const Counts dealt = shuffle(true);
    EXPECT_LT(dealt.bytes, plain.bytes * 115 / 100) << nodes;
    EXPECT_LT(dealt.messages, plain.messages * 11 / 10) << nodes;
  }
}

void expect_no_busy_node(size_t nodes, uint32_t cell_size) {
  LargeCluster large(nodes, cell_size);
  const size_t cells = large.cluster.layout().cells().size();
  large.shuffle(20);  // Heads learn that every holder is worth an order.
  EXPECT_EQ(large.shuffle(1).messages, 0);
  EXPECT_LE(large.shuffle(100).messages, 5 * cells);
  EXPECT_LT(large.shuffle(2000).messages, nodes);
  const Counts spread = large.shuffle(50'000);
  EXPECT_GT(spread.owners, cells);
  EXPECT_LE(spread.most_owners_in_cell, 2 + spread.owners / cells);
  const Counts hot =
      large.shuffle(200'000, std::next(large.cluster.layout().cells().begin())->first);
  EXPECT_LT(hot.most_bytes, hot.bytes / 8);

  EXPECT_LT(large.broadcast(20'000), 15'000 * (cells + cell_size));
  EXPECT_LT(large.broadcast(250'000), 1'500'000);
  EXPECT_LT(large.broadcast(300'000), 1'500'000);
  EXPECT_LT(large.broadcast(1'000'000, nodes - 1), 2'500'000);
  EXPECT_LT(large.join(), 3 * (cells + cell_size));
  EXPECT_LT(large.questions_after_a_job(), nodes / 4);
}

TEST(ExchangeAtScale, NoNodeOfThirteenCellsDoesMuchOfAJobsSending) {
  expect_no_busy_node(150, 12);
}

TEST(ExchangeAtScale, OwnersLeaveEachRangeAHolderForOtherJobs) {
  for (const size_t nodes : {64, 192}) {
    const Counts counts = LargeCluster(nodes).shuffle(200'000);
    EXPECT_GT(counts.owners, nodes / 4);
    EXPECT_EQ(counts.crowded_ranges, 0);
  }
}

TEST(ExchangeAtScale, ASmallCellOwnsNothingWhileOthersHaveRoom) {
  LargeCluster large(76, 12);
  const auto& [small, nodes] = *large.cluster.layout().cells().rbegin();
  ASSERT_EQ(nodes.size(), 4);
  const CellId cell = small;
  const Counts counts = large.shuffle(50'000);
  EXPECT_GT(counts.owners, 12);
  EXPECT_FALSE(counts.owners_by_cell.contains(cell));
}

TEST(ExchangeAtScale, MirrorsOfBroadcastsAndSidesMayFallSilent) {
  const ProbeCount slices("exchange.mirror_passed_over");
  const ProbeCount parts("exchange.side_mirror_passed_over");
  LargeCluster large(48, 8);
  large.shuffle(20);
  Simulator& simulator = large.cluster.simulator;
  for (size_t victim = 1; victim < 24; ++victim) {
    SCOPED_TRACE(victim);
    const auto pause = [&] { large.cluster.machine(victim).pause(); };
    for (const bool joins : {false, true}) {
      const Time began = simulator.now();
      if (!joins) pause();
      joins ? large.join(pause) : large.broadcast(600'000);
      EXPECT_LT(to_seconds(simulator.now() - began), 3);
      large.cluster.machine(victim).resume();
      simulator.run_for(5s);
    }
  }
  EXPECT_GT(slices(), 0);
  EXPECT_GT(parts(), 0);
}

// Starting so many takes half a minute.
TEST(ExchangeAtScale, DISABLED_AThousandNodesSendFewLargeMessages) {
  expect_few_large_messages(1000);
}

TEST(ExchangeAtScale, DISABLED_NoNodeOfAThousandDoesMuchOfAJobsSending) {
  expect_no_busy_node(1000, 32);
}

}  // namespace
}  // namespace chunkwise
