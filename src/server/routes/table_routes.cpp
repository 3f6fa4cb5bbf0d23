#include <absl/strings/numbers.h>

#include "base/built_in_support.h"
#include "jobs/placeholder.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

// This node's view may still show a table that was dropped through another.
Task<const Layout*> fresh_layout(const ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  co_return &call.context.store.view().layout();
}

// Throws `error`, unless it is for a table that does not exist.
HttpResponse refusal(const ApiCall& call, const Error& error) {
  if (error.code() != ErrorCode::kInvalidInput ||
      call.context.store.view().layout().table_named(call.subject) != nullptr) {
    throw Error(error);
  }
  return error_response(
      Error(ErrorCode::kInvalidInput, "there is no table named '{}'", call.subject), 404);
}

// The table that a request to create one gets in place of a new one, if any.
std::optional<TableId> accepted_table(const ApiCall& call, const CreateTable& create,
                                      bool exist_ok) {
  const TableInfo* existing = call.context.store.view().layout().table_named(create.name);
  if (existing == nullptr) return std::nullopt;
  if (!exist_ok || create.draft || !call.may_read(existing->id))
    throw name_taken_error(create.name);
  if (as_declared(existing->schema) == as_declared(create.schema)) return existing->id;
  throw Error(ErrorCode::kInvalidInput, "the table '{}' exists with another schema: {}",
              create.name, to_text(to_json(existing->schema)));
}

void audit_tables_of(ApiCall& call, DraftId draft) {
  for (const auto& [id, table] : call.context.store.view().layout().tables()) {
    if (table.draft != draft) continue;
    if (call.audited_table.empty()) call.audited_table = table.name;
    if (call.audited_table != table.name) call.audited_tables[table.name] = table.name;
  }
}

}  // namespace

Json describe_table(const Layout& layout, const TableInfo& table) {
  Json json = {{"name", table.name}};
  json.update(to_json(table.schema));
  json["id"] = fmt::format("{:016x}", table.id);
  json["retention"] = describe_retention(table);
  json["ranges"] = layout.count_in(table.id);
  return json;
}

Task<> add_tables(const ApiCall& call, Listing& listing) {
  const ClusterView& view = call.context.store.view();
  std::vector<std::pair<std::string, TableId>> by_name;
  for (const auto& [id, table] : view.layout().tables()) {
    if (!table.draft && call.may_read(id)) by_name.emplace_back(table.name, id);
  }
  std::ranges::sort(by_name);
  co_await listing.add("tables", std::move(by_name), [&](const auto& named) {
    const TableInfo* table = view.layout().table(named.second);
    return table != nullptr ? describe_table(view.layout(), *table) : Json();
  });
}

Task<HttpResponse> list_tables(ApiCall& call) {
  co_await fresh_layout(call);
  Listing listing(call);
  co_await add_tables(call, listing);
  co_return listing.finish();
}

Task<HttpResponse> create_table(ApiCall& call) {
  const JsonObject body = call.json_body({"name", "columns", "key", "exist_ok", "placeholder"});
  const std::string name = body.text("name");
  call.audited_table = name.substr(0, kMaxNameBytes);
  const bool exist_ok = body.flag("exist_ok", false);
  Schema schema = schema_from_json(body.require("columns", Json::value_t::object),
                                   body.texts("key").value_or(std::vector<std::string>()));
  if (!body.flag("placeholder", false)) schema = as_declared(std::move(schema));
  const DraftId draft = call.text("draft").empty() ? DraftId{} : call.draft(call.text("draft"));
  StoreNode& store = call.context.store;
  const CreateTable create = store.client().plan_table(name, schema, call.user, draft);
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        if (!accepted_table(call, create, exist_ok)) {
          change.note = create.id.value;
          Result<ChangeOutcome> made = co_await attempt(call.make_change(change, create));
          if (made || made.error().code() != ErrorCode::kInvalidInput) co_return made.take();
          co_await fresh_layout(call);
          if (!accepted_table(call, create, exist_ok)) co_return made.take();
        }
        change.note = accepted_table(call, create, exist_ok).value().value;
        co_return co_await call.make_change(change, std::nullopt);
      });
  const Layout& layout = store.view().layout();
  const TableInfo made{TableId{outcome.note}, name, schema};
  const TableInfo* current = layout.table(made.id);
  co_return json_response(describe_table(layout, current != nullptr ? *current : made));
}

Task<HttpResponse> show_table(ApiCall& call) {
  const Layout& layout = *co_await fresh_layout(call);
  Result<TableInfo> table = co_await attempt(call.find_table());
  if (!table) co_return refusal(call, table.error());
  HttpResponse response = json_response(describe_table(layout, *table));
  response.headers["chunkwise-support"] = built_in_support_name();  // For the first job.
  co_return response;
}

Task<HttpResponse> drop_table(ApiCall& call) {
  auto dropped = co_await attempt(call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
    const TableInfo table = co_await call.table_for(change);
    co_return co_await call.make_change(change, DropTable{table.id});
  }));
  co_return dropped ? json_response(Json::object()) : refusal(call, dropped.error());
}

Task<HttpResponse> show_draft(ApiCall& call) {
  const DraftId draft = call.draft(call.subject);
  const Layout& layout = *co_await fresh_layout(call);
  Listing listing(call);
  co_await listing.add("tables", keys_of(layout.tables()), [&](TableId id) {
    const TableInfo* table = layout.table(id);
    return table != nullptr && table->draft == draft ? describe_table(layout, *table) : Json();
  });
  co_return listing.finish();
}

Task<HttpResponse> publish_draft(ApiCall& call) {
  const PublishDraft whole{call.draft(call.subject)};
  Command publish = whole;
  // The draft may have been discarded and begun anew. A load of no pages only needs its table.
  if (TableId table; !call.text("with").empty()) {
    if (!absl::SimpleHexAtoi(call.text("with"), &table.value) || !table) {
      throw Error(ErrorCode::kInvalidInput, "the parameter 'with' must be a table's id");
    }
    publish = FinishLoad{.table = table, .publish = whole};
  }
  const auto act = [&](ClientChange change) {
    audit_tables_of(call, whole.draft);
    return call.make_change(std::move(change), publish);
  };
  co_return co_await call.acknowledge(
      as_task([&]() -> Task<Epoch> { co_return (co_await call.change_once(act)).epoch; }));
}

Task<HttpResponse> discard_draft(ApiCall& call) {
  const DiscardDraft discard{call.draft(call.subject)};
  co_await fresh_layout(call);
  audit_tables_of(call, discard.draft);
  co_await call.context.store.client().submit(if_allowed(call.permit({}), discard),
                                              call.deadline());
  co_return json_response(Json::object());
}

}  // namespace chunkwise::routes
