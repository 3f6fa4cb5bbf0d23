// A load reads its files twice, each time on several threads: to survey them, and to send them.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <deque>
#include <future>

#include "base/key.h"
#include "base/key_hashes.h"
#include "cli/commands.h"
#include "cli/interruption.h"
#include "cli/load/file_list.h"
#include "cli/load/inference.h"
#include "cli/load/repeats.h"
#include "cli/load/totals.h"
#include "cli/printing.h"
#include "cli/table_draft.h"
#include "cli/uplink.h"
#include "io/real/real_env.h"
#include "server/api/packed.h"

namespace chunkwise {
namespace {

// Less than this is one write; more takes the bulk path.
constexpr size_t kMostWriteBytes = 16 << 20;
constexpr size_t kMostWriteRecords = 400'000;
constexpr size_t kMostWriteFields = 4'000'000;
constexpr size_t kStoredRecordsSeen = 10'000;
constexpr size_t kMostSampleBytes = 16 << 20;
constexpr uint32_t kMostThreads = 12;
// Small blocks keep all threads busy, and large pages make few segments.
constexpr size_t kSmallBlockBytes = 4 << 20;
constexpr size_t kLargestPageBytes = 16 << 20;

std::string describe(const std::vector<Column>& columns) {
  std::vector<std::string> parts;
  parts.reserve(columns.size());
  for (const Column& column : columns) {
    parts.push_back(fmt::format("{}: {}", column.name, column.type_name()));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

// Runs `work` on each block of each file, on several threads, and `take` on the results in order.
template <class Work, class Take>
void map_blocks(std::vector<SurveyedFile>& files, BlockSize size, const Work& work,
                const Take& take) {
  using Value = std::invoke_result_t<Work, size_t, const TextBlock&, uint64_t>;
  std::deque<std::pair<size_t, std::future<Value>>> running;
  const auto take_oldest = [&] {
    take(files[running.front().first], running.front().second.get());
    running.pop_front();
  };
  uint64_t number = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const RowFile& file = files[index].rows;
    file.for_each_block(size, [&](TextBlock block) {
      if (running.size() >= std::min(usable_cores() + 1, kMostThreads)) take_oldest();
      running.emplace_back(index, std::async(std::launch::async,
                                             [&, index, at = number++, block = std::move(block)] {
                                               try {
                                                 return work(index, block, at);
                                               } catch (const Error& error) {
                                                 throw files[index].rows.blame(error);
                                               }
                                             }));
    });
  }
  while (!running.empty()) {
    take_oldest();
  }
}

// All that is kept of a page once it has been sent.
std::vector<uint64_t> sorted_key_hashes(const Schema& schema, const RecordBatch& records) {
  std::vector<uint64_t> hashes = key_hashes(schema, records);
  std::ranges::sort(hashes);
  return hashes;
}

class Loader {
 public:
  Loader(const Target& target, const LoadOptions& options)
      : target_(target), options_(options), client_(target.connect()) {}

  void run() {
    validate_table_name(options_.table);
    if (!options_.totals_lines.empty() && options_.files.size() > 1) {
      throw Error(ErrorCode::kInvalidInput, "--totals takes lines only for a load of one file");
    }
    find_table();
    if (options_.is_update && !exists_) {
      throw Error(ErrorCode::kInvalidInput, "there is no table '{}' to update", options_.table);
    }
    survey_files();
    decide();
    number_lines();
    if (options_.dry_run) {
      rehearse();
      return fmt::print("would load {} records into {} ({})\n", rows_, options_.table,
                        describe(schema_.columns));
    }
    const Interruption interruption;
    const Json ack = exists_ ? send_records() : make_table();
    bar_.clear();
    if (options_.is_update) {
      return fmt::print("applied {} updates to {} at snapshot {}\n", sent_, options_.table,
                        to_text(ack["snapshot"]));
    }
    fmt::print("loaded {} records into {} at snapshot {}\n", sent_, options_.table,
               to_text(ack["snapshot"]));
  }

 private:
  static void note(const std::string& text) { fmt::print(stderr, "note: {}\n", text_of(text)); }

  void find_table() {
    const Json listing = client_->get("/v1/tables");
    for (const Json& table : listing["tables"]) {
      if (table["name"] != options_.table) continue;
      exists_ = true;
      table_ = table;
      schema_ = schema_from_json(table["columns"], table["key"]);
      key_ = table["key"];
      for (const Column& column : schema_.columns) {
        names_.add_known(column.name);
      }
    }
    if (!options_.table_id.empty() && (!exists_ || table_["id"] != options_.table_id)) {
      throw Error(ErrorCode::kInvalidInput,
                  "the table '{}' has been dropped or made anew; open it again", options_.table);
    }
    std::vector<std::string> key;
    for (const std::string& name : options_.key) {
      names_.add_known(key.emplace_back(names_.resolve(name, true)));
    }
    if (key.empty() && !exists_ && !options_.line_column.empty()) key = {options_.line_column};
    if (exists_ && !key.empty() && key != key_) {
      throw Error(ErrorCode::kInvalidInput, "the table '{}' exists with the key {}", options_.table,
                  to_text(key_));
    }
    if (!exists_) key_ = key;
  }

  void survey_files() {
    std::vector<std::string> in_header = key_;
    std::erase(in_header, options_.line_column);
    std::vector<std::string> spelt_key = key_;
    for (const auto& [heading, name] : options_.renamed) {
      names_.rename(heading, name);
    }
    for (std::vector<std::string>* key : {&in_header, &spelt_key}) {
      std::ranges::transform(*key, key->begin(),
                             std::bind_front(&ColumnNames::heading_of, &names_));
    }
    for (const std::filesystem::path& path : options_.files) {
      stamps_.push_back(stamp_of(path));
      files_.push_back({RowFile(path, options_, in_header, names_)});
    }
    check_second_headers();
    map_blocks(
        files_, {kSmallBlockBytes, kMostWriteRecords},
        [&](size_t file, const TextBlock& block, uint64_t /*number*/) {
          return files_[file].rows.survey(block, spelt_key);
        },
        [&](SurveyedFile& file, Survey survey) {
          rows_ += survey.rows;
          bytes_ += survey.bytes;
          file.survey.merge(std::move(survey));
          if (file.survey.is_last) file.survey.thin_sample(files_.size());
          bar_.show(fmt::format("checking: {} records", rows_), std::nullopt);
        });
    rows_ = 0;
    know_chosen_members();
    for (SurveyedFile& file : files_) {
      file.rows.settle(file.survey, names_);
      rows_ += file.survey.rows;
    }
    names_.require_all_renamed();
    check_ignored();
    if (options_.totals != "load") check_for_summing_rows();
    bar_.clear();
  }

  // Reports each have their totals, where only a few of many parts add up by chance.
  void check_for_summing_rows() const {
    std::vector<std::pair<const RowFile*, SummingRows>> found;
    for (const SurveyedFile& file : files_) {
      SummingRows rows = file.rows.find_summing_rows(file.survey);
      if (!rows.lines.empty()) found.emplace_back(&file.rows, std::move(rows));
    }
    for (const auto& [file, rows] : found) {
      if (2 * found.size() < files_.size() && !rows.stand_out_among(files_.size())) continue;
      throw file->blame(LineError(
          rows.lines[0],
          fmt::format(
              "this looks like a row of totals, since it holds the exact sum of other rows; "
              "{}give the lines of all totals, as in --totals {}, to leave them out, or say "
              "--totals {} if all rows are records",
              files_.size() > 1 ? "load that file alone, and " : "",
              lines_to_give(options_.totals_lines, rows.lines, false),
              option_to_load(options_.totals_lines))));
    }
  }

  // A mistyped word would let in the very column that was to stay out.
  void check_ignored() const {
    for (const std::string& word : options_.ignored) {
      const auto is_below_it = [&](const std::filesystem::path& file) {
        return std::ranges::any_of(absolute(file), [&](const std::string& part) {
          return part.find('=') != part.npos &&
                 fold_name(part.substr(0, part.find('='))) == fold_name(word);
        });
      };
      if (names_.has_ignored(word) || std::ranges::any_of(options_.files, is_below_it)) continue;
      const std::string unmet = fmt::format("--ignore names \"{}\", which the files lack", word);
      // Records of JSON may leave out a member, and the table takes none that it does not have.
      const auto is_json = [](const SurveyedFile& file) { return file.survey.is_json; };
      if (rows_ > 0 && !(exists_ && std::ranges::all_of(files_, is_json))) {
        throw Error(ErrorCode::kInvalidInput, "{}; spell it as they do", unmet);
      }
      note(unmet);
    }
  }

  // Otherwise what is sent may be parts of two files, or values that the survey never saw.
  void check_unchanged() const {
    for (size_t i = 0; i < stamps_.size(); ++i) {
      if (stamp_of(options_.files[i]) == stamps_[i]) continue;
      throw Error(ErrorCode::kInvalidInput, "{} changed while it was being read; load it again",
                  options_.files[i].string());
    }
  }

  void check_second_headers() const {
    const RowFile* first = nullptr;
    for (const SurveyedFile& file : files_) {
      if (!file.rows.skips_second_header()) continue;
      if (first == nullptr) first = &file.rows;
      file.rows.check_second_header(*first);
    }
  }

  // The JSON members that --type spells are columns, whichever file has them.
  void know_chosen_members() {
    std::set<std::string> chosen;
    for (const std::string& assignment : options_.types) {
      const std::string name = assignment.substr(0, assignment.find('='));
      const auto has_it = [&](const SurveyedFile& file) { return file.survey.find(name); };
      if (is_column_name(name) && !names_.is_known(name) && std::ranges::any_of(files_, has_it)) {
        chosen.insert(name);
      }
    }
    for (const std::string& name : chosen) {
      names_.add_known(name);
    }
  }

  bool lines_are_in_key() const { return std::ranges::count(key_, options_.line_column) > 0; }

  // No line's number may come twice, or its record would replace the other.
  void number_lines() {
    uint64_t before = exists_ && lines_are_in_key() ? last_line_in_table() : 0;
    if (before > 0) {
      note(
          fmt::format("the table has lines up to {}, so these are numbered on from there", before));
    }
    for (SurveyedFile& file : files_) {
      file.lines_before = before;
      before += std::max(file.survey.lines, file.survey.last_line);
    }
  }

  uint64_t last_line_in_table() {
    int64_t last = 0;
    Json request = {{"columns", Json::array({options_.line_column})}};
    while (true) {
      const Json page = client_->post(path_of(table_, "scan"), request);
      if (!request.contains("resume")) numbered_at_ = page["snapshot"].get<uint64_t>();
      for (const Json& row : page["rows"]) {
        if (!row.front().is_number_integer()) {
          throw Error(ErrorCode::kInvalidInput, "--line-column needs an int column, unlike '{}'",
                      options_.line_column);
        }
        last = std::max(last, row.front().get<int64_t>());
      }
      if (page["resume"].is_null()) return last;
      request["resume"] = page["resume"];
    }
  }

  void decide() {
    std::map<std::string, std::string> chosen;
    for (const std::string& assignment : options_.types) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(assignment, '=');
      chosen[names_.resolve(parts.first, true)] = parts.second;
    }
    Inference::StoredText stored;
    if (exists_) stored = std::bind_front(&Loader::stored_text, this);
    Inference inference(files_, options_, std::move(chosen), stored);
    if (exists_) {
      inference.check_chosen(schema_);
    } else {
      make_schema(inference.columns());
    }
    for (const SurveyedFile& file : files_) {
      spellings_.push_back(inference.spellings(file, schema_));
      std::ranges::for_each(file.rows.notes(file.survey), note);
    }
    std::ranges::for_each(inference.notes(), note);
  }

  std::vector<std::string> stored_text(const std::string& column) const {
    std::vector<std::string> texts;
    Json request = {{"columns", Json::array({column})}, {"limit", kStoredRecordsSeen}};
    for (size_t seen = 0; seen < kStoredRecordsSeen;) {
      const Json page = client_->post(table_path(options_.table, "scan"), request);
      for (const Json& row : page["rows"]) {
        if (row.front().is_string()) texts.push_back(row.front());
        ++seen;
      }
      if (page["resume"].is_null()) break;
      request["resume"] = page["resume"];
    }
    return texts;
  }

  void make_schema(std::vector<Column> columns) {
    if (rows_ == 0) {
      throw Error(ErrorCode::kInvalidInput, "the files hold no records to make the table '{}' from",
                  options_.table);
    }
    if (key_.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "the new table '{}' needs a key; name the columns that tell its records apart "
                  "with --key, or number them with --line-column NAME. It has {}",
                  options_.table, describe(columns));
    }
    if (!options_.line_column.empty()) columns.push_back({options_.line_column, ColumnType::kInt});
    // So that a missing key is reported with its line.
    for (Column& column : columns) {
      if (std::ranges::count(key_, column.name) > 0) column.nullable = false;
    }
    schema_ = Schema::make(std::move(columns), key_);
  }

  // Turns one file's rows into records.
  LineSink adder(size_t file, RecordBuilder& records) const {
    return [&, &spellings = spellings_[file], lines_before = files_[file].lines_before,
            scratch = std::vector<Bytes>(spellings_[file].size() + 1),
            numbered = std::vector<Cell>()](std::span<Cell> row, uint64_t line) mutable {
      for (size_t i = 0; i < row.size(); ++i) {
        const bool in_place = i < spellings.size() && spellings[i].column == row[i].column;
        const auto spelling = in_place
                                  ? spellings.begin() + static_cast<ptrdiff_t>(i)
                                  : std::ranges::find(spellings, row[i].column, &Spelling::column);
        if (spelling != spellings.end()) spelling->apply(row[i], scratch[i]);
      }
      if (options_.line_column.empty()) return records.add(row);
      numbered.assign(row.begin(), row.end());
      scratch.back() = fmt::to_string(lines_before + line);
      numbered.push_back({options_.line_column, Cell::Kind::kNumber, scratch.back()});
      records.add(numbered);
    };
  }

  // The table appears with its records, unless another of its name and columns gets there first.
  Json make_table() {
    Json wanted = {{"name", options_.table}};
    wanted.update(to_json(schema_));
    TableDraft draft(*client_);
    Result<Json> made = capture([&] { return draft.add(wanted); });
    if (made) {
      table_ = *made;
      send_records();
      made = capture([&] { return draft.publish(); });
    }
    if (made) fmt::print("created {} ({})\n", options_.table, describe(schema_.columns));
    if (made || made.error().code() != ErrorCode::kInvalidInput) return made.take();
    Result<Json> other = capture([&] { return client_->get(table_path(options_.table)); });
    if (!other || schema_from_json(other->at("columns"), other->at("key")) != schema_) {
      return made.take();
    }
    table_ = *other;
    return send_records();
  }

  Json send_records() {
    sent_ = 0;
    repeats_ = {};
    load_id_ = secure_random_number() | 1;
    const bool small = bytes_ <= kMostWriteBytes && rows_ <= kMostWriteRecords &&
                       rows_ * schema_.columns.size() <= kMostWriteFields;
    return small && (rows_ == 0 || !lines_are_in_key()) ? write() : bulk_load();
  }

  RecordBuilder make_builder() const {
    return options_.is_update ? RecordBuilder(schema_)
                              : RecordBuilder(schema_, schema_.all_columns());
  }

  Json write() {
    RecordBuilder records = make_builder();
    for (size_t file = 0; file < files_.size(); ++file) {
      const RowFile& rows = files_[file].rows;
      try {
        rows.for_each_block({kSmallBlockBytes, kMostWriteRecords}, [&](const TextBlock& block) {
          rows.read(block, adder(file, records));
        });
      } catch (const Error& error) {
        throw rows.blame(error);
      }
    }
    count(sorted_key_hashes(schema_, records.records()));
    check_keys();
    check_unchanged();
    Interruption::check();
    return client_->write(path_of(table_, options_.is_update ? "update" : "write"),
                          pack(schema_, records.records()), kPackedType);
  }

  // A field that a record leaves out takes no text, but it does take room in a page.
  BlockSize page_size() const {
    return {std::clamp<size_t>(bytes_ / (2 * kMostThreads), kSmallBlockBytes, kLargestPageBytes),
            std::min(kMostWriteRecords, kMostWriteFields / schema_.columns.size())};
  }

  // Stops where the load would, and sends nothing.
  void rehearse() {
    map_blocks(
        files_, page_size(),
        [&](size_t file, const TextBlock& block, uint64_t /*number*/) {
          RecordBuilder page = make_builder();
          files_[file].rows.read(block, adder(file, page));
          return sorted_key_hashes(schema_, page.records());
        },
        [&](SurveyedFile&, const std::vector<uint64_t>& hashes) { count(hashes); });
    check_keys();
  }

  Json bulk_load() {
    client_->send("POST", path_of(table_, fmt::format("presplit?bytes={}", bytes_)),
                  pack(schema_, sample_keys()), kPackedType);
    // If this fails too, the cluster drops the pages by itself after a while.
    absl::Cleanup abandon = [this] {
      capture([&] { client_->post(load_path("abandon"), Json::object()); });
    };
    uint64_t pages = 0;
    map_blocks(files_, page_size(), std::bind_front(&Loader::stage, this),
               [&](SurveyedFile&, const std::vector<uint64_t>& hashes) {
                 Interruption::check();
                 ++pages;
                 count(hashes);
                 bar_.show(fmt::format("loading: {} records", sent_),
                           static_cast<double>(sent_) / static_cast<double>(rows_));
               });
    check_keys();
    check_unchanged();
    std::string parameters = fmt::format("&pages={}", pages);
    if (lines_are_in_key()) parameters += fmt::format("&first_after={}", numbered_at_);
    Json ack = client_->change("POST", load_path("commit", parameters));
    std::move(abandon).Cancel();
    return ack;
  }

  std::vector<uint64_t> stage(size_t file, const TextBlock& block, uint64_t number) const {
    RecordBuilder page = make_builder();
    files_[file].rows.read(block, adder(file, page));
    uplink_.send(*target_.connect(),
                 load_path("stage", fmt::format("&page={}{}", number,
                                                options_.is_update ? "&update=1" : "")),
                 pack(schema_, page.records()), kPackedType);
    return sorted_key_hashes(schema_, page.records());
  }

  // A row that does not fit is left for the load itself, which can name its line.
  RecordBatch sample_keys() const {
    RecordBatch keys = RecordBatch::with_columns(schema_, schema_.key);
    for (size_t file = 0; file < files_.size(); ++file) {
      RecordBuilder builder(schema_, schema_.key);
      const LineSink add = adder(file, builder);
      const bool fits = capture([&] {
                          for (const auto& [line, cells] : files_[file].survey.sample) {
                            std::vector<Cell> row;
                            for (const Survey::OwnedCell& cell : cells) {
                              row.push_back({cell.column, cell.kind, cell.text});
                            }
                            add(row, line);
                          }
                        }).ok();
      if (fits) keys.append(builder.records().view(schema_), 0, builder.records().size);
    }
    if (const size_t step = keys.byte_size() / kMostSampleBytes + 1; step > 1) {
      std::vector<uint32_t> rows;
      for (size_t row = 0; row < keys.size; row += step) {
        rows.push_back(static_cast<uint32_t>(row));
      }
      return keys.select(rows);
    }
    return keys;
  }

  void count(const std::vector<uint64_t>& hashes) {
    sent_ += hashes.size();
    repeats_.add(hashes);
  }

  void check_keys() {
    const Repeats repeats = repeats_.find();
    if (repeats.count == 0) return;
    bar_.clear();
    const std::string found = fmt::format("{} of {} records have the key ({}) of an earlier one",
                                          repeats.count, sent_, fmt::join(key_, ", "));
    if (options_.repeats == "last" || (options_.repeats.empty() && options_.is_update)) {
      return note(found + ", and replace it");
    }
    const std::string_view other_key =
        exists_ ? ""
                : "give a --key that tells them apart, number them with --line-column NAME in "
                  "its place, or ";
    std::map<Key, std::pair<const SurveyedFile*, uint64_t>> first_places;
    map_blocks(
        files_, page_size(),
        [&](size_t file, const TextBlock& block, uint64_t /*number*/) {
          return keys_among(repeats, file, block);
        },
        [&](const SurveyedFile& file, const std::vector<KeyOnLine>& keys) {
          Interruption::check();
          for (const auto& [key, line] : keys) {
            const auto [first, is_new] = first_places.try_emplace(key, &file, line);
            if (is_new) continue;
            const auto [its_file, its_line] = first->second;
            const std::string other_file =
                its_file == &file ? "" : " of " + options_.files[its_file - &files_[0]].string();
            throw file.rows.blame(LineError(
                line, fmt::format("this record has the key {} of that on line {}{}, and would "
                                  "replace it. {}, so nothing is loaded; {}say --repeats last to "
                                  "keep the last of each",
                                  describe(schema_, key), its_line, other_file, found, other_key)));
          }
        });
  }

  using KeyOnLine = std::pair<Key, uint64_t>;

  std::vector<KeyOnLine> keys_among(const Repeats& repeats, size_t file,
                                    const TextBlock& block) const {
    RecordBuilder page = make_builder();
    std::vector<uint64_t> lines;
    files_[file].rows.read(block, [&, add = adder(file, page)](std::span<Cell> row, uint64_t line) {
      add(row, line);
      lines.push_back(line);
    });
    const std::vector<uint64_t> hashes = key_hashes(schema_, page.records());
    const ColumnBatch rows = page.records().view(schema_);
    std::vector<KeyOnLine> keys;
    for (size_t row = 0; row < rows.size; ++row) {
      if (!repeats.hashes.contains(hashes[row])) continue;
      append_key(keys.emplace_back(Key{}, lines[row]).first.bytes, schema_, rows, row);
    }
    return keys;
  }

  std::string load_path(std::string_view action, std::string_view parameters = "") const {
    return path_of(table_, fmt::format("{}?load={}{}", action, load_id_, parameters));
  }

  const Target& target_;
  const LoadOptions& options_;
  std::unique_ptr<ApiClient> client_;
  mutable Uplink uplink_;
  bool exists_ = false;
  Json table_;  // Its description.
  Schema schema_;
  std::vector<std::string> key_;
  ColumnNames names_;
  std::vector<SurveyedFile> files_;
  std::vector<std::vector<Spelling>> spellings_;  // By file.
  std::vector<std::string> stamps_;               // By file.
  uint64_t rows_ = 0;
  uint64_t bytes_ = 0;
  uint64_t sent_ = 0;
  uint64_t numbered_at_ = 0;  // The snapshot at which the table's last line was found.
  RepeatCounter repeats_;
  uint64_t load_id_ = 0;
  ProgressLine bar_;
};

}  // namespace

void load_files(const Target& target, const LoadOptions& options) {
  LoadOptions listed = options;
  listed.files = list_files(options.is_listed ? read_paths(options.files.front()) : options.files);
  Loader(target, listed).run();
}

}  // namespace chunkwise
