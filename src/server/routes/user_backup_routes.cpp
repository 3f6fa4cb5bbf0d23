// The users' part of a backup, and of a restore. Removals and revocations are in the list of users,
// which the commands of every release pass on as it is.

#include <absl/strings/numbers.h>

#include "cluster/user_import.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

using TableIds = std::map<std::string, TableId>;

// While a cluster can go back to 0.6, its backups must restore there. That refuses members which it
// does not know, but passes over rights on tables that it lacks, and no table has such a name.
constexpr std::string_view kRemovedMark = "(removed)";
constexpr std::string_view kRevokedMark = "(revoked through) ";

Json describe_removed(const Layout& layout, const std::string& name, const Account& account) {
  Json json = {{"name", name}, {"rights", Json::object()}};
  if (takes_orders(layout)) {
    json["removed"] = true;
  } else {
    json["rights"][std::string(kRemovedMark)] = "none";
  }
  if (account) json["account"] = describe_account(account);
  return json;
}

Json describe_living(const Layout& layout, const UserInfo& user) {
  Json json = describe_user(layout, user);
  json.erase("tokens");
  json.erase("sign_on_groups");
  if (user.admits_nobody) json["admits_nobody"] = true;
  if (user.revoked_through == 0) return json;
  if (takes_orders(layout)) {
    json["revoked_through"] = user.revoked_through;
  } else {
    json["rights"][fmt::format("{}{}", kRevokedMark, user.revoked_through)] = "none";
  }
  return json;
}

void parse_user(const TableIds& tables, const Json& json, SavedUsers& saved) {
  const JsonObject fields(json, {"name", "admin", "rights", "tokens", "groups", "account",
                                 "removed", "revoked_through", "admits_nobody"});
  UserInfo user{.name = fields.text("name"),
                .admin = fields.flag("admin", false),
                .admits_nobody = fields.flag("admits_nobody", false)};
  validate_grantee(user.name);
  bool is_removed = fields.flag("removed", false);
  uint64_t revoked_through = fields.count("revoked_through", 0);
  if (const Json* found = fields.find("account", Json::value_t::object)) {
    const JsonObject account(*found, {"issuer", "subject"});
    user.account = {account.text("issuer"), account.text("subject")};
    validate_subject(user.account.subject);
    validate_user_name(user.name);
  }
  for (const std::string& group : fields.texts("groups").value_or(std::vector<std::string>())) {
    user.groups.insert(group_named(group));
  }
  for (const auto& [name, value] : fields.require("rights", Json::value_t::object).items()) {
    const Right right = parse_right(value.is_string() ? value.get<std::string>() : "");
    if (name == "*") user.on_all_tables = right;
    if (const auto table = tables.find(name); table != tables.end()) {
      user.rights[table->second] = right;
    }
    is_removed |= name == kRemovedMark;
    if (name.starts_with(kRevokedMark) &&
        !absl::SimpleAtoi(name.substr(kRevokedMark.size()), &revoked_through)) {
      throw Error(ErrorCode::kInvalidInput, "'{}' does not end with a time", name);
    }
  }
  user.revoked_through = static_cast<int64_t>(std::min<uint64_t>(revoked_through, kLastExpiry));
  if (is_removed) {
    validate_user_name(user.name);
    saved.removed[user.name] = user.account;
  } else {
    saved.users[user.name] = user;
  }
}

struct Import {
  SavedUsers saved;
  std::map<TableId, std::string> creators;

  bool has_accounts() const {
    const auto is_set = [](const Account& account) { return static_cast<bool>(account); };
    return std::ranges::any_of(saved.users | std::views::values, is_set, &UserInfo::account) ||
           std::ranges::any_of(saved.removed | std::views::values, is_set);
  }
};

Import parse_import(const TableIds& tables, std::string_view text) {
  const JsonObject body = parse_long_json(text, {"users", "creators"});
  Import wanted;
  for (const Json& json : body.require("users", Json::value_t::array)) {
    parse_user(tables, json, wanted.saved);
    if (wanted.saved.users.size() > kMaxUsers) throw too_many_users_error();
  }
  if (const Json* creators = body.find("creators", Json::value_t::object)) {
    for (const auto& [name, creator] : creators->items()) {
      if (!creator.is_string())
        throw Error(ErrorCode::kInvalidInput, "the values of 'creators' must be users' names");
      if (!tables.contains(name)) throw table_dropped_error();
      if (creator != "") validate_user_name(wanted.creators[tables.at(name)] = creator);
    }
  }
  return wanted;
}

// Under protocol 6 a draft can hold only new users, so it takes those out of `change`. The rest,
// which is removals and revocations, cannot wait for the draft.
UsersByName take_new_users(const Users& known, UsersChange& change) {
  UsersByName users;
  std::erase_if(change.users, [&](const UserInfo& user) {
    return known.named(user.name) == nullptr && users.emplace(user.name, user).second;
  });
  return users;
}

}  // namespace

Task<> list_users_for_backup(const ApiCall& call, Listing& backup) {
  const ClusterView& view = call.context.store.view();
  std::vector<std::string> names = keys_of(view.layout().users().all());
  std::ranges::copy(std::views::keys(view.layout().users().retired()), std::back_inserter(names));
  co_await backup.add("users", std::move(names), [&](const std::string& name) {
    const Users& users = view.layout().users();
    const UserInfo* user = users.named(name);
    return user != nullptr ? describe_living(view.layout(), *user)
                           : describe_removed(view.layout(), name, users.retired().at(name));
  });
}

// They get no tokens. If the draft has tables, they appear only with those.
Task<HttpResponse> import_users(ApiCall& call) {
  StoreNode& store = call.context.store;
  co_await store.client().refresh(call.deadline());
  const DraftId draft = call.text("draft").empty() ? DraftId{} : call.draft(call.text("draft"));
  TableIds tables;
  for (const auto& [id, table] : store.view().layout().tables()) {
    if (table.draft == draft) tables.emplace(table.name, id);
  }
  const bool is_staged = draft && !tables.empty();
  const Import wanted = co_await call.take_body(
      [tables = std::move(tables)](const Bytes& body) { return parse_import(tables, body); });
  std::vector<std::string> warnings;
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        const Layout& layout = store.view().layout();
        if (wanted.has_accounts()) require_accounts(layout);
        UserImport plan = plan_import(layout, wanted.saved, /*is_restore=*/draft != DraftId{});
        plan.change.version = layout.users().version();
        warnings = std::move(plan.warnings);
        change.right = Right::kAdmin;
        change.note = plan.added;
        std::optional<Command> command;
        if (is_staged && takes_orders(layout)) {
          command = StageUsers{draft, wanted.saved.users, wanted.creators, wanted.saved.removed};
        } else if (is_staged) {
          command = StageUsers{draft, take_new_users(layout.users(), plan.change), wanted.creators};
          ClientChange first = call.permit({});
          first.right = Right::kAdmin;
          if (!plan.change.empty()) co_await call.make_change(first, ChangeUsers{plan.change});
        } else if (!plan.change.empty()) {
          command = ChangeUsers{std::move(plan.change)};
        }
        co_return co_await call.make_change(change, std::move(command));
      });
  co_return json_response({{"added", outcome.note}, {"warnings", warnings}});
}

}  // namespace chunkwise::routes
