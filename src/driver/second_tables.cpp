#include "driver/second_tables.h"

#include <fmt/ranges.h>

#include <ranges>

#include "cpython/convert.h"
#include "frontend/hooks/table_object.h"

namespace chunkwise {
namespace {

std::string generator_name(const SecondTable& table) {
  return fmt::format("_records_{}", table.id);
}

// The Python client knows these names too.
std::string class_name(const SecondTable& table) {
  return fmt::format("Record_{:016x}", table.id);
}

// A subscript that is no str must act as on any tuple, since pieces take it to.
std::string definition_of(const SecondTable& table) {
  std::vector<std::string> names;
  std::vector<std::string> fields;
  std::string by_name;
  for (const Column& column : table.schema.columns) {
    names.push_back(column.name);
    fields.push_back(attribute_name(column));
    by_name += fmt::format("        if key == '{}': return self.{}\n", names.back(), fields.back());
  }
  const std::string keys =
      table.schema.find(kRecordKeys)
          ? ""
          : fmt::format("    def keys(self): return dict.fromkeys(('{}',)).keys()\n",
                        fmt::join(names, "', '"));
  return fmt::format(
      "class {0}(__import__('collections').namedtuple('{0}', '{1}')):\n"
      "    __slots__ = ()\n"
      "    def __getitem__(self, key):\n"
      "{2}"
      "        if isinstance(key, str): raise KeyError(key)\n"
      "        return (self.{3},)[key]\n"
      "{4}"
      "def {5}(records):\n"
      "    for record in records:\n"
      "        yield {0}(record.{6})\n",
      class_name(table), fmt::join(fields, " "), by_name, fmt::join(fields, ", self."), keys,
      generator_name(table), fmt::join(fields, ", record."));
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
    definitions[table.id] = definition_of(table);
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
  const py::object generator =
      py::module_::import(module.c_str()).attr(generator_name(table).c_str());
  const auto iterate = [generator, opened = std::weak_ptr(opened)] {
    if (opened.expired())
      throw Error(ErrorCode::kRefused, "the table was used after its job ended");
    return generator(iterator_over(open_stream(opened.lock()->context)));
  };
  py::object object = NativeType<Table>::make({.iterate = iterate});
  // Each loop makes its own tuples, which such a job could tell apart.
  const std::optional<RareFeature>& feature = current_run().rare_feature;
  return feature && feature->sees_identity ? Table::as_list(object) : object;
}

}  // namespace chunkwise
