// Writes parts of a generated table to standard output, as pages: each is a 64-bit length and then
// records in the HTTP API's packed format.

#include <CLI/CLI.hpp>
#include <cstdio>

#include "generator/payments.h"
#include "generator/txns.h"
#include "server/api/packed.h"

namespace chunkwise {
namespace {

struct Options {
  std::string table = "txns";
  uint64_t records = 1;
  uint64_t seed = 0;
  std::vector<std::string> columns;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  uint64_t page_records = 65'536;
  uint64_t stride = 1;
  uint64_t writer = 0;
  uint64_t writers = 0;
  bool hot_account = true;
  bool one_account = false;
};

void write_page(const Schema& schema, const RecordBatch& records) {
  const Bytes page = pack(schema, records);
  const uint64_t size = page.size();
  if (std::fwrite(&size, sizeof size, 1, stdout) != 1 ||
      std::fwrite(page.data(), size, 1, stdout) != 1 || std::fflush(stdout) != 0) {
    throw Error(ErrorCode::kDiskFailure, "cannot write to standard output");
  }
}

template <class Table>
void generate(const Options& options) {
  const Table table(options.records, options.seed, options.hot_account);
  std::vector<ColumnIndex> columns;
  columns.reserve(options.columns.size());
  for (const std::string& name : options.columns) {
    columns.push_back(Table::schema().index_of(name));
  }
  if (columns.empty()) columns = Table::schema().all_columns();

  if (options.writers > 0) {
    const GeneratedTable::Traffic traffic{options.writers, options.page_records,
                                          options.one_account};
    for (uint64_t number = options.begin; number < options.end; ++number) {
      write_page(Table::schema(), table.batch(traffic, options.writer, number, columns));
    }
    return;
  }
  const uint64_t end = std::min(options.end, options.records);
  const uint64_t step = options.page_records * options.stride;
  for (uint64_t begin = options.begin; begin < end; begin += step) {
    write_page(Table::schema(),
               table.page(begin, std::min(begin + step, end), columns, options.stride));
  }
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Generates a benchmark's table, or a writer's batches of live traffic.");
  app.add_option("--table", options.table)->check(CLI::IsMember({"txns", "payments"}));
  app.add_option("--records", options.records, "The size of the whole table")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option("--columns", options.columns, "All, unless given")->delimiter(',');
  app.add_option("--begin", options.begin, "The first record in key order, or the first batch");
  app.add_option("--end", options.end, "One past the last");
  app.add_option("--page-records", options.page_records)->check(CLI::PositiveNumber);
  app.add_option("--stride", options.stride, "Take every Nth record")->check(CLI::PositiveNumber);
  app.add_option("--writers", options.writers, "Make live traffic, shared by this many writers");
  app.add_option("--writer", options.writer, "Whose batches to make, from 0");
  app.add_option("--hot-account", options.hot_account, "0 leaves out the largest account");
  app.add_option("--one-account", options.one_account, "1 sends live traffic to one account");
  CLI11_PARSE(app, argc, argv);
  if (options.table == "txns") {
    generate<Txns>(options);
  } else {
    generate<Payments>(options);
  }
  return 0;
}

}  // namespace
}  // namespace chunkwise

int main(int argc, char** argv) {
  try {
    return chunkwise::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "generate_txns: %s\n", error.what());
    return 1;
  }
}
