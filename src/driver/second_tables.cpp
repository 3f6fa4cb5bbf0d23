#include "driver/second_tables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "cpython/convert.h"
#include "driver/guard/guards.h"
#include "frontend/hooks/positions.h"

namespace chunkwise {
namespace {

std::string generator_name(const SecondTable& table) {
  return fmt::format("_records_{}", table.id);
}

std::string maker_name(const SecondTable& table) {
  return fmt::format("_record_{}", table.id);
}

// Whether it is `type(x)`, where x may be a record.
bool asks_class(const Node* node) {
  if (node->kind != Syntax::kCall || !node->at("func").is_name("type")) return false;
  const Nodes given = node->list("args");
  return given.size() == 1 && !given[0]->is_name("self") && given[0]->kind != Syntax::kConstant;
}

// Each table's records have a class of their own, where `scan`'s share one.
bool may_compare_classes(const Node& node) {
  if (node.is_name("type") && node.role == "args") return node.parent->at("func").is_name("map");
  if (!asks_class(&node)) return false;
  const Node& user = *node.parent;
  if (user.kind == Syntax::kCompare) {
    return std::ranges::count_if(user.list("comparators"), asks_class) +
               (asks_class(&user.at("left")) ? 1 : 0) >
           1;
  }
  if (user.kind == Syntax::kCall) {
    return node.role != "func" && !among(user.at("func").word("id"), {"print", "repr", "str"});
  }
  return user.kind != Syntax::kAttribute && user.kind != Syntax::kFormattedValue;
}

void refuse_comparing_classes() {
  for (const auto& unit : current_run().source.units()) {
    for (const Node& node : unit->tree->nodes) {
      if (!may_compare_classes(node)) continue;
      refuse_at(fmt::format("{}, line {}", node.filename(), node.line),
                "keep or compare what type() gives if it has a second table, as each table's "
                "records have a class of their own; use its __name__, or isinstance");
    }
  }
}

class SecondLink final : public TableLink {
 public:
  SecondLink(TableLink& job, const SecondTable& table) : job_(job), table_(table) {}

  TableId id() const { return table_.id; }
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
        "def {}(records):\n"
        "    for record in records:\n"
        "        yield {}(record.{})\n",
        generator_name(table), maker_name(table), fmt::join(names, ", record."));
  }
  if (request.sources.empty()) return request;
  // In the job's own module, since a collection that crosses to another is brought to the driver.
  SourceUnit unit{request.sources.back().module, kSecondTablesFile,
                  fmt::to_string(fmt::join(std::views::values(definitions), ""))};
  request.sources.insert(request.sources.begin(), std::move(unit));
  return request;
}

TableId SecondTables::id_of(const TableLink* link) const {
  const auto found =
      std::ranges::find_if(opened_, [&](const auto& each) { return &each->link == link; });
  return found != opened_.end() ? (*found)->link.id() : TableId();
}

py::object SecondTables::open(const SecondTable& table, const std::string& module,
                              const StreamContext& home) {
  if (opened_.empty()) refuse_comparing_classes();
  const std::shared_ptr<Opened> opened =
      opened_.emplace_back(std::make_shared<Opened>(table, home));
  const py::module_ names = py::module_::import(module.c_str());
  py::handle(PyModule_GetDict(names.ptr()))[maker_name(table).c_str()] =
      record_maker(make_second_record_class(table.schema, true));
  const py::object generator = names.attr(generator_name(table).c_str());
  const auto open = [opened = std::weak_ptr(opened)] {
    if (opened.expired())
      throw Error(ErrorCode::kRefused, "the table was used after its job ended");
    return open_stream(opened.lock()->context);
  };
  const py::object object = second_table({open, generator, &table.schema});
  // Each loop makes its own records, which such a job could tell apart.
  const std::optional<RareFeature>& feature = current_run().rare_feature;
  return feature && feature->sees_identity ? Table::as_list(object) : Table::as_argument(object);
}

}  // namespace chunkwise
