#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

// This node's view may still show a table that was dropped through another.
Task<const Layout*> fresh_layout(const ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  co_return &call.context.store.view().layout();
}

HttpResponse no_such_table(const std::string& name) {
  return error_response(Error(ErrorCode::kInvalidInput, "there is no table named '{}'", name), 404);
}

}  // namespace

Json describe_table(const Layout& layout, const TableInfo& table) {
  Json json = {{"name", table.name}};
  json.update(to_json(table.schema));
  json["id"] = fmt::format("{:016x}", table.id);
  json["retention"] = describe_retention(table);
  json["ranges"] = layout.ranges_in(table.id).size();
  return json;
}

Task<> add_tables(const ApiCall& call, Listing& listing) {
  const ClusterView& view = call.context.store.view();
  std::vector<std::pair<std::string, TableId>> by_name;
  for (const auto& [id, table] : view.layout().tables()) {
    if (call.may_read(id) && !table.is_pending()) by_name.emplace_back(table.name, id);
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
  const JsonObject body = call.json_body({"name", "columns", "key", "exist_ok", "pending"});
  const std::string name = body.text("name");
  const bool exist_ok = body.flag("exist_ok", false);
  const Schema schema = schema_from_json(body.require("columns", Json::value_t::object),
                                         body.texts("key").value_or(std::vector<std::string>()));
  StoreNode& store = call.context.store;
  if (body.flag("pending", false)) {
    if ((co_await fresh_layout(call))->table_named(name) != nullptr) {
      throw Error(ErrorCode::kInvalidInput, "there is already a table named '{}'", name);
    }
    const TableInfo pending = co_await store.client().create_pending_table(
        TableId{call.context.env.random().nonzero()}, name, schema, call.deadline(), call.user);
    co_return json_response(describe_table(store.view().layout(), pending));
  }
  Result<TableInfo> created =
      co_await attempt(store.client().create_table(name, schema, call.deadline(), {}, call.user));
  if (!created && exist_ok && created.error().code() == ErrorCode::kInvalidInput) {
    const TableInfo* existing = (co_await fresh_layout(call))->table_named(name);
    if (existing != nullptr && !call.may_read(existing->id)) existing = nullptr;
    if (existing != nullptr && existing->schema != schema) {
      throw Error(ErrorCode::kInvalidInput, "the table '{}' exists with another schema: {}", name,
                  to_text(to_json(existing->schema)));
    }
    if (existing != nullptr) created = Result<TableInfo>(*existing);
  }
  co_return json_response(describe_table(store.view().layout(), *created));
}

Task<HttpResponse> show_table(ApiCall& call) {
  const Layout& layout = *co_await fresh_layout(call);
  const TableInfo* table = layout.table_named(call.subject);
  if (table == nullptr) co_return no_such_table(call.subject);
  const TableInfo allowed = co_await call.find_table();
  co_return json_response(describe_table(layout, allowed));
}

Task<HttpResponse> drop_table(ApiCall& call) {
  const TableInfo* table = (co_await fresh_layout(call))->table_named(call.subject);
  if (table == nullptr) co_return no_such_table(call.subject);
  const TableInfo allowed = co_await call.find_table();
  ClusterClient& client = call.context.store.client();
  co_await (allowed.is_pending() ? client.discard_table(allowed.id, call.deadline())
                                 : client.drop_table(allowed.id, call.deadline()));
  co_return json_response(Json::object());
}

}  // namespace chunkwise::routes
