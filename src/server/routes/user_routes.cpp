#include <absl/strings/ascii.h>

#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr size_t kTokenDigits = 48;
constexpr size_t kMaxUserNameBytes = 64;
constexpr size_t kMaxLabelBytes = 200;
constexpr std::string_view kAllTables = "*";

// Changes the user, who is None if there is none.
using Edit = std::function<void(std::optional<UserInfo>&)>;

const Layout& layout_of(const ApiCall& call) {
  return call.context.store.view().layout();
}

UserInfo& existing(std::optional<UserInfo>& user, const std::string& name) {
  if (user) return *user;
  throw Error(ErrorCode::kInvalidInput, "there is no user '{}'", name);
}

// None if the edit changes nothing.
std::optional<Command> plan_change(const Layout& layout, const std::string& name,
                                   const Edit& edit) {
  std::optional<UserInfo> before;
  if (const UserInfo* found = layout.users().named(name)) before = *found;
  std::optional<UserInfo> after = before;
  edit(after);
  if (after == before) return std::nullopt;
  if (!after) return EditUser{name, before, after};
  if (!before && layout.users().is_retired(name)) {
    throw Error(ErrorCode::kInvalidInput,
                "a removed user was called '{}', and a new one would see that user's jobs; choose "
                "another name",
                name);
  }
  std::erase_if(after->rights, [&](const auto& right) {
    return right.second == Right::kNone || layout.table(right.first) == nullptr;
  });
  return EditUser{name, before, after};
}

Task<ChangeOutcome> edit_user(const ApiCall& call, ClientChange change, std::string name,
                              Edit edit) {
  validate_user_name(name);
  co_return co_await call.make_change(std::move(change), plan_change(layout_of(call), name, edit));
}

// When this returns, no node goes by what was there before.
Task<> outlast_leases(const ApiCall& call) {
  co_await call.context.env.sleep(kAccessLease);
}

// It follows from the change's note and the cluster's secret, so that a retry gets the same one.
struct NewToken {
  NewToken(const ApiCall& call, uint64_t note)
      : token("cw_" + call.context.env.credentials()
                          .sign("new token", fmt::to_string(note))
                          .substr(0, kTokenDigits)),
        digest(call.context.access.digest_of(token)) {}

  HttpResponse response(const std::string& user) const {
    return json_response(
        {{"user", user}, {"token", token}, {"id", digest.substr(0, kTokenIdDigits)}});
  }

  std::string token;
  std::string digest;
};

std::string label_in(const JsonObject& body) {
  std::string label = body.text("label", "");
  if (label.size() <= kMaxLabelBytes) return label;
  throw Error(ErrorCode::kInvalidInput, "a token's label has up to {} bytes", kMaxLabelBytes);
}

Task<> require_self_or_admin(const ApiCall& call, ClientChange& change) {
  if (call.subject == call.user) co_return;
  co_await call.context.access.require_admin(call.user, call.deadline());
  change.right = Right::kAdmin;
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
    if (table != nullptr && !table->draft) rights.emplace_back(table->name, name_of(right));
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
  const std::string name = body.text("name");
  const std::string label = label_in(body);
  const ChangeOutcome outcome = co_await call.change_once([&](ClientChange change) {
    change.right = Right::kAdmin;
    change.note = secure_random_number();
    const UserInfo wanted{.name = name,
                          .admin = body.flag("admin", false),
                          .tokens = {{NewToken(call, change.note).digest, label}}};
    return edit_user(call, change, name, [wanted](std::optional<UserInfo>& user) {
      if (!std::exchange(user, wanted)) return;
      throw Error(ErrorCode::kInvalidInput,
                  "the user '{0}' exists; `chunkwise token add {0}` makes another token",
                  wanted.name);
    });
  });
  co_return NewToken(call, outcome.note).response(name);
}

Task<HttpResponse> remove_user(ApiCall& call) {
  co_await call.change_once([&](ClientChange change) {
    change.right = Right::kAdmin;
    return edit_user(call, change, call.subject, [&](std::optional<UserInfo>& user) {
      existing(user, call.subject);
      user.reset();
    });
  });
  co_await outlast_leases(call);
  co_return json_response(Json::object());
}

Task<HttpResponse> add_token(ApiCall& call) {
  const std::string label = label_in(call.json_body({"label"}));
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        co_await require_self_or_admin(call, change);
        change.note = secure_random_number();
        co_return co_await edit_user(
            call, change, call.subject, [&](std::optional<UserInfo>& user) {
              auto& tokens = existing(user, call.subject).tokens;
              tokens.emplace(NewToken(call, change.note).digest, label);
              if (tokens.size() <= kMaxTokensPerUser) return;
              throw Error(ErrorCode::kLimitExceeded, "a user can have {} tokens; revoke some",
                          kMaxTokensPerUser);
            });
      });
  co_return NewToken(call, outcome.note).response(call.subject);
}

Task<HttpResponse> revoke_token(ApiCall& call) {
  const std::string id = call.json_body({"id"}).text("id");
  const auto revoke = [&](std::optional<UserInfo>& user) {
    const auto revoked = [&](const auto& token) {
      return id == "all" || token.first.substr(0, kTokenIdDigits) == id;
    };
    if (std::erase_if(existing(user, call.subject).tokens, revoked) > 0 || id == "all") return;
    throw Error(ErrorCode::kInvalidInput,
                "{} has no token with that id; `chunkwise token list` shows the ids", call.subject);
  };
  co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
    co_await require_self_or_admin(call, change);
    co_return co_await edit_user(call, change, call.subject, revoke);
  });
  co_await outlast_leases(call);
  co_return json_response(Json::object());
}

Task<HttpResponse> grant(ApiCall& call) {
  const JsonObject body = call.json_body({"table", "right"});
  call.audited_table = body.text("table").substr(0, kMaxNameBytes);
  const Right right = parse_right(body.text("right"));
  Access& access = call.context.access;
  bool raised = false;
  const ChangeOutcome outcome = co_await call.change_once([&](ClientChange change)
                                                              -> Task<ChangeOutcome> {
    change.right = Right::kAdmin;
    if (body.text("table") == kAllTables) {
      co_await access.require_admin(call.user, call.deadline());
    } else {
      const TableInfo found =
          co_await call.context.store.client().find_table(body.text("table"), call.deadline());
      co_await access.require(call.user, Right::kAdmin, found, call.deadline());
      // It names no id, and may have been meant for an earlier table of that name.
      if (call.says_when_it_began() && found.created > change.attempt.first_tried_after) {
        throw Error(ErrorCode::kCancelled, "table {} was made after the first attempt", found.name);
      }
      change.table = found.id;
    }
    const TableId table = change.table;
    change.note = table.value;
    call.note_setting(change, fmt::format("right of {} on {}", call.subject, body.text("table")));
    co_return co_await edit_user(call, change, call.subject, [&](std::optional<UserInfo>& user) {
      UserInfo& info = existing(user, call.subject);
      raised = std::exchange(table ? info.rights[table] : info.on_all_tables, right) < right;
      if (table && right == Right::kNone) info.rights.erase(table);
    });
  });
  // If it was as wanted already, another attempt or request may have only just lowered it.
  if (!raised) co_await outlast_leases(call);
  const Right in_effect = access.right_on(call.subject, TableId{outcome.note});
  co_return json_response({{"right", name_of(in_effect)}});
}

}  // namespace chunkwise::routes
