#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr size_t kTokenBytes = 24;
constexpr size_t kTokenIdDigits = 12;
constexpr size_t kMaxUserNameBytes = 64;
constexpr size_t kMaxLabelBytes = 200;
constexpr std::string_view kAllTables = "*";

// Changes the user, who is None if there is none. It may be called more than once.
using Edit = std::function<void(std::optional<UserInfo>&)>;

const Layout& layout_of(const ApiCall& call) {
  return call.context.store.view().layout();
}

UserInfo& existing(std::optional<UserInfo>& user, const std::string& name) {
  if (user) return *user;
  throw Error(ErrorCode::kInvalidInput, "there is no user '{}'", name);
}

// None if the edit changes nothing.
std::optional<UsersChange> plan_change(const Layout& layout, const std::string& name,
                                       const Edit& edit) {
  std::optional<UserInfo> before;
  if (const UserInfo* found = layout.users().named(name)) before = *found;
  std::optional<UserInfo> after = before;
  edit(after);
  if (after == before) return std::nullopt;
  if (!after) return UsersChange{.version = layout.users().version(), .removed = {name}};
  if (!before && layout.users().is_retired(name)) {
    throw Error(ErrorCode::kInvalidInput,
                "a removed user was called '{}', and a new one would see that user's jobs; choose "
                "another name",
                name);
  }
  if (!before && layout.users().all().size() >= kMaxUsers) {
    throw Error(ErrorCode::kLimitExceeded, "a cluster can have {} users; remove some", kMaxUsers);
  }
  std::erase_if(after->rights, [&](const auto& right) {
    return right.second == Right::kNone || layout.table(right.first) == nullptr;
  });
  return UsersChange{.version = layout.users().version(), .users = {*after}};
}

Task<> edit_user(const ApiCall& call, std::string name, Edit edit) {
  validate_user_name(name);
  ClusterClient& client = call.context.store.client();
  for (bool sent = false;; sent = true) {
    co_await client.refresh(call.deadline());
    auto change = capture([&] { return plan_change(layout_of(call), name, edit); });
    // The log may have applied the last attempt, and refused only a repeat of it.
    if (!change.ok() && sent && change.error().code() == ErrorCode::kInvalidInput) co_return;
    if (!*change) co_return;
    auto result = co_await attempt(client.submit(ChangeUsers{**change}, call.deadline()));
    if (!result.ok() && result.error().code() == ErrorCode::kStale) continue;
    co_return co_await call.context.store.view().reach(result.take().epoch);
  }
}

// When this returns, no node goes by what was there before.
Task<> outlast_leases(const ApiCall& call) {
  co_await call.context.env.sleep(kAccessLease);
}

struct NewToken {
  NewToken(const ApiCall& call, std::string label)
      : digest(call.context.access.digest_of(token)), label(std::move(label)) {
    if (this->label.size() <= kMaxLabelBytes) return;
    throw Error(ErrorCode::kInvalidInput, "a token's label has up to {} bytes", kMaxLabelBytes);
  }

  HttpResponse response(const std::string& user) const {
    return json_response(
        {{"user", user}, {"token", token}, {"id", digest.substr(0, kTokenIdDigits)}});
  }

  std::string token = "cw_" + absl::BytesToHexString(secure_random_bytes(kTokenBytes));
  std::string digest;
  std::string label;
};

Task<> require_self_or_admin(const ApiCall& call) {
  if (call.subject != call.user)
    co_await call.context.access.require_admin(call.user, call.deadline());
}

}  // namespace

void validate_user_name(const std::string& name) {
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("_-.@").find(c) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxUserNameBytes || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, allowed)) {
    throw Error(
        ErrorCode::kInvalidInput,
        "a user's name is up to {} ASCII letters and digits, with _ - . and @ after the first",
        kMaxUserNameBytes);
  }
  if (name == kRootUser) {
    throw Error(ErrorCode::kInvalidInput,
                "'{}' stands for the cluster's own token, and cannot be changed", name);
  }
}

Json describe_user(const Layout& layout, const UserInfo& user) {
  Json json = {{"name", user.name},
               {"admin", user.admin},
               {"rights", Json::object()},
               {"tokens", Json::array()}};
  if (user.on_all_tables != Right::kNone) {
    json["rights"][std::string(kAllTables)] = name_of(user.on_all_tables);
  }
  auto& rights = json["rights"].get_ref<Json::object_t&>();
  for (const auto& [id, right] : user.rights) {
    const TableInfo* table = layout.table(id);
    if (table != nullptr && !table->is_pending()) rights.emplace_back(table->name, name_of(right));
  }
  for (const auto& [digest, label] : user.tokens) {
    json["tokens"].push_back({{"id", digest.substr(0, kTokenIdDigits)}, {"label", label}});
  }
  return json;
}

Task<HttpResponse> list_users(ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  Listing listing(call, {{"you", call.user}, {"admin", call.is_admin()}});
  auto names = call.is_admin() ? keys_of(layout_of(call).users().all()) : std::vector{call.user};
  co_await listing.add("users", std::move(names), [&](const std::string& name) {
    const UserInfo* user = layout_of(call).users().named(name);
    return user != nullptr ? describe_user(layout_of(call), *user) : Json();
  });
  co_return listing.finish();
}

Task<HttpResponse> add_user(ApiCall& call) {
  const JsonObject body = call.json_body({"name", "admin", "label"});
  const NewToken token(call, body.text("label", ""));
  const UserInfo wanted{.name = body.text("name"),
                        .admin = body.flag("admin", false),
                        .tokens = {{token.digest, token.label}}};
  co_await edit_user(call, wanted.name, [&](std::optional<UserInfo>& user) {
    if (!user) user = wanted;
  });
  const UserInfo* added = layout_of(call).users().with_token(token.digest);
  if (added != nullptr) co_return token.response(wanted.name);
  throw Error(ErrorCode::kInvalidInput,
              "the user '{0}' exists; `chunkwise token add {0}` makes another token", wanted.name);
}

Task<HttpResponse> remove_user(ApiCall& call) {
  co_await edit_user(call, call.subject, [&](std::optional<UserInfo>& user) {
    existing(user, call.subject);
    user.reset();
  });
  co_await outlast_leases(call);
  co_return json_response(Json::object());
}

Task<HttpResponse> add_token(ApiCall& call) {
  co_await require_self_or_admin(call);
  const NewToken token(call, call.json_body({"label"}).text("label", ""));
  co_await edit_user(call, call.subject, [&](std::optional<UserInfo>& user) {
    auto& tokens = existing(user, call.subject).tokens;
    tokens.emplace(token.digest, token.label);
    if (tokens.size() <= kMaxTokensPerUser) return;
    throw Error(ErrorCode::kLimitExceeded, "a user can have {} tokens; revoke some",
                kMaxTokensPerUser);
  });
  co_return token.response(call.subject);
}

Task<HttpResponse> revoke_token(ApiCall& call) {
  co_await require_self_or_admin(call);
  const std::string id = call.json_body({"id"}).text("id");
  co_await edit_user(call, call.subject, [&](std::optional<UserInfo>& user) {
    const auto revoked = [&](const auto& token) {
      return id == "all" || token.first.substr(0, kTokenIdDigits) == id;
    };
    if (std::erase_if(existing(user, call.subject).tokens, revoked) > 0 || id == "all") return;
    throw Error(ErrorCode::kInvalidInput,
                "{} has no token with that id; `chunkwise token list` shows the ids", call.subject);
  });
  co_await outlast_leases(call);
  co_return json_response(Json::object());
}

Task<HttpResponse> grant(ApiCall& call) {
  const JsonObject body = call.json_body({"table", "right"});
  const Right right = parse_right(body.text("right"));
  Access& access = call.context.access;
  std::optional<TableId> table;
  if (body.text("table") == kAllTables) {
    co_await access.require_admin(call.user, call.deadline());
  } else {
    co_await call.context.store.client().refresh(call.deadline());
    const TableInfo found =
        co_await call.context.store.client().find_table(body.text("table"), call.deadline());
    co_await access.require(call.user, Right::kAdmin, found, call.deadline());
    table = found.id;
  }
  bool lowered = false;
  co_await edit_user(call, call.subject, [&](std::optional<UserInfo>& user) {
    UserInfo& info = existing(user, call.subject);
    lowered |= std::exchange(table ? info.rights[*table] : info.on_all_tables, right) > right;
    if (table && right == Right::kNone) info.rights.erase(*table);
  });
  if (lowered) co_await outlast_leases(call);
  const Right in_effect = access.right_on(call.subject, table.value_or(TableId()));
  co_return json_response({{"right", name_of(in_effect)}});
}

}  // namespace chunkwise::routes
