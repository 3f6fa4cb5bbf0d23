#include "driver/second_tables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "cpython/convert.h"
#include "cpython/record_dicts.h"
#include "cpython/second_records.h"
#include "driver/support.h"
#include "frontend/hooks/table_object.h"

namespace chunkwise {
namespace {

std::string generator_name(const SecondTable& table) {
  return fmt::format("_records_{}", table.id);
}

std::string class_name(const SecondTable& table) {
  return fmt::format("Record_{:016x}", table.id);
}

class SecondLink final : public TableLink {
 public:
  SecondLink(TableLink& job, const SecondTable& table) : job_(job), table_(table) {}

  const Schema& schema() const override { return table_.schema; }
  RoundResult run_round(const RoundRequest& request) override {
    return job_.run_round(aimed(request));
  }
  Page read_page(const PageRequest& request) override { return job_.read_page(aimed(request)); }
  Bytes machine_code(const Bytes& program) override { return job_.machine_code(program); }
  ScratchSpace* scratch() override { return job_.scratch(); }

 private:
  template <class Request>
  Request aimed(Request request) const {
    request.source.second = table_.id;
    return request;
  }

  TableLink& job_;
  const SecondTable& table_;
};

}  // namespace

struct SecondTables::Opened {
  Opened(const SecondTable& table, const StreamContext& home)
      : link(home.table, table),
        records(make_record_class(link, table.schema.all_columns())),
        context{.table = link,
                .source = home.source,
                .records = records,
                .setbacks = home.setbacks,
                .receipts = home.receipts,
                .explanation = home.explanation,
                .home = &home} {}

  SecondLink link;
  RecordClass records;
  StreamContext context;
};

JobRequest with_second_tables(JobRequest request) {
  std::map<TableId, std::string> definitions;
  for (const SecondTable& table : request.tables) {
    std::vector<std::string> names;
    for (const Column& column : table.schema.columns) {
      names.push_back(column.name);
    }
    definitions[table.id] = fmt::format(
        "{0} = __import__('collections').namedtuple('{0}', '{1}')\n"
        "{0}.__qualname__ = '<tables>.{0}'\n"  // So a result describes the class to its client.
        "def {2}(records):\n"
        "    for record in records:\n"
        "        yield {0}(record.{3})\n",
        class_name(table), fmt::join(names, " "), generator_name(table),
        fmt::join(names, ", record."));
  }
  if (request.sources.empty()) return request;
  // In the job's own module, since a collection that crosses to another is brought to the driver.
  SourceUnit unit{request.sources.back().module, kSecondTablesFile,
                  fmt::to_string(fmt::join(std::views::values(definitions), ""))};
  request.sources.insert(request.sources.begin(), std::move(unit));
  return request;
}

py::object SecondTables::open(const SecondTable& table, const std::string& module,
                              const StreamContext& home) {
  const std::shared_ptr<Opened> opened =
      opened_.emplace_back(std::make_shared<Opened>(table, home));
  const py::module_ names = py::module_::import(module.c_str());
  const py::object type = names.attr(class_name(table).c_str());
  make_second_record_class(type, true);
  watch_hashes(home.records, type, true);
  for (const py::object& other : classes_) {
    watch_if_reordered(type, other);
  }
  classes_.push_back(type);
  // So that the job's own pickles find the class by its qualified name.
  py::handle(PyModule_GetDict(names.ptr()))[kSecondTablesFile] = names;
  const py::object generator = names.attr(generator_name(table).c_str());
  const auto iterate = [generator, opened = std::weak_ptr(opened)] {
    if (opened.expired())
      throw Error(ErrorCode::kRefused, "the table was used after its job ended");
    return generator(iterator_over(open_stream(opened.lock()->context)));
  };
  py::object object = NativeType<Table>::make({.iterate = iterate});
  // A named tuple hashes by all its fields, and an equal record of the client's by its key.
  const py::object sent = from_support("scanned_columns");
  const py::set columns(type.attr("_fields"));
  const auto are_same = [&](py::handle others) { return columns.equal(py::set(py::iter(others))); };
  if (sent && std::any_of(sent.begin(), sent.end(), are_same)) require_second_tables_as_dicts();
  if (has_second_tables_as_dicts()) {
    py::list records;
    for (const py::handle record : object) {
      records.append(make_record_dict(fields_of_second_record(record), table.schema));
    }
    return records;
  }
  // Each loop makes its own tuples, which such a job could tell apart.
  const std::optional<RareFeature>& feature = current_run().rare_feature;
  return feature && feature->sees_identity ? Table::as_list(object) : object;
}

}  // namespace chunkwise
