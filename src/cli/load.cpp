#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <deque>
#include <future>

#include "cli/commands.h"
#include "cli/row_file.h"
#include "cli/survey.h"
#include "server/api/packed.h"

namespace chunkwise {
namespace {

// Input that fits one page is one write; more takes the bulk path.
constexpr size_t kPageBytes = 16 << 20;
constexpr size_t kPageRecords = 500'000;
constexpr size_t kPagesInFlight = 4;

void read_all(const LoadOptions& options, const RowSink& sink) {
  for (const std::filesystem::path& file : options.files) {
    read_rows(file, sink);
  }
}

std::string describe(const Schema& schema) {
  std::vector<std::string> columns;
  columns.reserve(schema.columns.size());
  for (const Column& column : schema.columns) {
    columns.push_back(fmt::format("{}: {}", column.name, column.type_name()));
  }
  return fmt::format("{}", fmt::join(columns, ", "));
}

class Loader {
 public:
  Loader(const Target& target, const LoadOptions& options)
      : target_(target), options_(options), client_(target.connect()) {}

  void run() {
    validate_table_name(options_.table);
    if (!find_table()) infer_schema();
    RecordBuilder page(schema_, schema_.all_columns());
    uint64_t records = 0;
    absl::Cleanup on_failure = [this] { abandon(); };
    read_all(options_, [&](Row row) {
      const RecordBatch& so_far = page.records();
      if (so_far.size == kPageRecords || so_far.byte_size() >= kPageBytes) stage(page.take());
      page.add(row);
      ++records;
    });
    std::move(on_failure).Cancel();
    const Json ack = pages_ == 0 ? write(page.take()) : commit(page.take());
    fmt::print("loaded {} records into {} at snapshot {}\n", records, options_.table,
               to_text(ack["snapshot"]));
  }

 private:
  bool find_table() {
    const Json listing = client_->get("/v1/tables");
    for (const Json& table : listing["tables"]) {
      if (table["name"] != options_.table) continue;
      if (!options_.key.empty() && table["key"] != Json(options_.key)) {
        throw Error(ErrorCode::kInvalidInput, "the table '{}' exists with the key {}",
                    options_.table, to_text(table["key"]));
      }
      schema_ = schema_from_json(table["columns"], table["key"]);
      exists_ = true;
    }
    return exists_;
  }

  const Survey& survey() {
    if (!survey_) {
      Survey survey;
      read_all(options_, [&](Row row) { survey.add(row); });
      survey_ = std::move(survey);
    }
    return *survey_;
  }

  void infer_schema() {
    std::map<std::string, std::string> types;
    for (const std::string& assignment : options_.types) {
      types.insert(std::pair<std::string, std::string>(absl::StrSplit(assignment, '=')));
    }
    if (survey().rows() == 0) {
      throw Error(ErrorCode::kInvalidInput, "the files hold no records to make the table '{}' from",
                  options_.table);
    }
    std::vector<Column> columns = survey().columns(types);
    if (options_.key.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "the new table '{}' needs a key; name the columns that tell its records apart "
                  "with --key. It has {}",
                  options_.table, describe(Schema{.columns = columns}));
    }
    // So that a missing key is reported with its line.
    for (Column& column : columns) {
      if (std::ranges::count(options_.key, column.name) > 0) column.nullable = false;
    }
    schema_ = Schema::make(std::move(columns), options_.key);
  }

  // As late as possible, so that a fault in a small file leaves no empty table behind.
  void create_table() {
    if (std::exchange(exists_, true)) return;
    Json request = {{"name", options_.table}, {"exist_ok", true}};
    request.update(to_json(schema_));
    client_->post("/v1/tables", request);
    fmt::print("created {} ({})\n", options_.table, describe(schema_));
  }

  Json write(const RecordBatch& records) {
    create_table();
    return client_->write(table_path(options_.table, "write"), pack(schema_, records), kPackedType);
  }

  void presplit() {
    uint64_t bytes = 0;
    for (const std::filesystem::path& file : options_.files) {
      bytes += file_size(file);
    }
    client_->send("POST", table_path(options_.table, fmt::format("presplit?bytes={}", bytes)),
                  pack(schema_, survey().sample_keys(schema_)), kPackedType);
  }

  void stage(RecordBatch page) {
    if (pages_ == 0) {
      create_table();
      presplit();
    }
    if (staging_.size() == kPagesInFlight) wait_for_oldest_page();
    const std::string target = load_path("stage", fmt::format("&page={}", pages_++));
    staging_.push_back(std::async(std::launch::async, [this, target, page = std::move(page)] {
      target_.connect()->send("POST", target, pack(schema_, page), kPackedType);
    }));
  }

  void wait_for_oldest_page() {
    staging_.front().get();
    staging_.pop_front();
  }

  Json commit(RecordBatch last_page) {
    stage(std::move(last_page));
    while (!staging_.empty()) {
      wait_for_oldest_page();
    }
    return client_->commit(load_path("commit", fmt::format("&pages={}", pages_)));
  }

  // If this fails too, the cluster drops the pages by itself after a while.
  void abandon() {
    staging_.clear();
    if (pages_ > 0) capture([&] { client_->post(load_path("abandon"), Json::object()); });
  }

  std::string load_path(std::string_view action, std::string_view parameters = "") const {
    return fmt::format("{}?load={}{}", table_path(options_.table, action), load_id_, parameters);
  }

  const Target& target_;
  const LoadOptions& options_;
  std::unique_ptr<ApiClient> client_;
  Schema schema_;
  bool exists_ = false;
  std::optional<Survey> survey_;
  uint64_t load_id_ = secure_random_number() | 1;
  uint64_t pages_ = 0;
  std::deque<std::future<void>> staging_;
};

}  // namespace

void load_files(const Target& target, const LoadOptions& options) {
  Loader(target, options).run();
}

}  // namespace chunkwise
