// Runs a loop, with all of its state as carry, in native code and in the Python engine.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/record_batch.h"
#include "codegen/native_engine.h"
#include "cpython/python_engine.h"

namespace chunkwise {

struct TestTable {
  Schema schema;
  RecordBatch records;

  // `columns` are "name type". A key column comes before them.
  explicit TestTable(const std::vector<std::string>& columns);
  void add(const std::vector<Field>& fields);
  // Gives each text one entry, as storage does.
  void merge_repeated_texts();
};

// The first loop of `def job(txns): body`. Variables with capitalised names are constants.
struct TestLoop {
  Program program;
  EngineInputs inputs;

  TestLoop(const std::string& body, const Schema& schema);

  // With the analysis's own choice of sinks and carry.
  static TestLoop planned(const std::string& body, const Schema& schema);

  // Turns each call of `function` into a call of `sink`, which is left out if there is none.
  void add_sink(Sink sink, SinkOptions options = {}, std::string_view function = "math.ulp");
};

// After a CPU level, or alone for this one's: the program is marked as brief.
inline constexpr const char* kBrief = "brief";

class EnginePair {
 public:
  // Throws if the loop does not compile.
  EnginePair(TestLoop loop, const TestTable& table, const std::string& cpu_level);

  // Each row alone. Expects equal answers, and returns how many rows only CPython could finish.
  // Results that hold a big int do not count.
  size_t compare_rows();
  // All rows as one stretch, which native code must finish. Those of `more` follow as another
  // batch.
  void compare_stretch(const TestTable* more = nullptr);
  // The same in batches of a scan's size, whose late columns are right only where asked for.
  void compare_batches();
  // As many rows as native code can finish, and returns how many that is.
  size_t compare_prefix();
  std::vector<ColumnIndex> late_columns() const { return native_->late_columns(); }

 private:
  bool start(Engine& engine) const;
  std::optional<Stretch> run(Engine& engine, size_t begin, size_t end,
                             const TestTable* more = nullptr);
  void expect_same(const std::optional<Stretch>& native,
                   const std::optional<Stretch>& python) const;
  std::string describe(size_t row) const;

  const TestLoop loop_;
  const ColumnBatch batch_;
  PythonEngine python_;
  NativeCode code_;
  std::unique_ptr<Engine> native_;
};

}  // namespace chunkwise
