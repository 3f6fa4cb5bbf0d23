#include "exchange/spill_store.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/row_reader.h"
#include "io/error_code.h"
#include "io/make_env.h"
#include "io/scratch_folder.h"

namespace chunkwise::exchange {
namespace {

namespace fs = std::filesystem;

// Two parcels in one file, on a real disk.
class SpilledRows : public testing::Test {
 protected:
  SpilledRows() {
    Credentials::create(root / "keys");
    env = make_env(root / "node", root / "keys");
    for (uint64_t row = 0; row < rows.size; ++row) {
      rows.columns[0].append(Field(static_cast<int64_t>(row * row)));
    }
    env->run(as_task([this]() -> Task<> {
      SpillStore spill_store(*env, /*job_allowance=*/0, /*node_allowance=*/0);
      parcels =
          co_await spill_store.keep(std::make_shared<std::atomic<uint64_t>>(),
                                    {PackedRows::of(schema, rows), PackedRows::of(schema, rows)});
    }));
    file = fs::directory_iterator(root / "node" / kScratchFolder)->path();
  }
  ~SpilledRows() override {
    fs::remove_all(RealMarks::folder_of(env->cluster_id()));
    fs::remove_all(root);
  }

  void expect_only_the_second_lost() {
    ColumnData column;
    packed::RowReader reader(schema);
    reader.open(std::array{parcels[0].view()});
    reader.read(0, column);
    EXPECT_TRUE(column.values == rows.columns[0].values);
    EXPECT_EQ(error_code_of([&] { parcels[1].view(); }), ErrorCode::kScratchLost);
  }

  fs::path root = fs::temp_directory_path() / fmt::format("chunkwise-{}", secure_random_number());
  std::unique_ptr<RealEnv> env;
  const Schema schema{.columns = {{"n"}}, .key = {0}};
  RecordBatch rows{.size = 10'000, .columns = {{}}};
  std::vector<StoredRows> parcels;
  fs::path file;
};

TEST_F(SpilledRows, AreLostIfTheirBytesChange) {
  std::fstream(file).seekp(static_cast<std::streamoff>(fs::file_size(file) * 3 / 4)) << "damage";
  expect_only_the_second_lost();
}

// A bad sector acts the same.
TEST_F(SpilledRows, AreLostIfTheirFileIsCutShortAndTheNodeLivesOn) {
  fs::resize_file(file, fs::file_size(file) * 3 / 4);
  expect_only_the_second_lost();
}

}  // namespace
}  // namespace chunkwise::exchange
