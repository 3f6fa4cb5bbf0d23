#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr size_t kTokenDigits = 48;
constexpr uint64_t kUsualTokenDays = 90;
constexpr uint64_t kMostTokenDays = 36'500;
constexpr int64_t kSecondsInDay = 86'400;
constexpr size_t kMaxLabelBytes = 200;
constexpr std::string_view kAllTables = "*";

// Changes the user, who is None if there is none.
using Edit = std::function<void(std::optional<UserInfo>&)>;

const Layout& layout_of(const ApiCall& call) {
  return call.context.store.view().layout();
}

Error no_user_error(const std::string& name) {
  return {ErrorCode::kInvalidInput, "there is no user '{}'", name};
}

UserInfo& existing(std::optional<UserInfo>& user, const std::string& name) {
  if (!user) throw no_user_error(name);
  return *user;
}

// Only administrators may name a group that nobody is in, since each takes a user's place.
UserInfo new_group(const ApiCall& call) {
  const auto is_in_it = [&](const auto& user) {
    return user.second.groups.contains(call.subject) ||
           user.second.issued_groups.contains(call.subject);
  };
  if (call.is_admin() || std::ranges::any_of(layout_of(call).users().all(), is_in_it)) {
    return {.name = call.subject};
  }
  throw Error(ErrorCode::kInvalidInput, "no user is in '{}'", call.subject);
}

Json names_of_groups(const std::set<std::string>& groups) {
  Json names = Json::array();
  for (const std::string& group : groups) {
    names.push_back(group.substr(kGroupPrefix.size()));
  }
  return names;
}

Json expiry_of(const TokenTerms& terms) {
  return terms.expires != 0 ? Json(format_unix_seconds(terms.expires)) : Json();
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
      : call(call),
        token("cw_" + call.context.env.credentials()
                          .sign("new token", fmt::to_string(note))
                          .substr(0, kTokenDigits)),
        digest(call.context.access.digest_of(token)) {}

  void give_to(UserInfo& user, const JsonObject& body) const {
    const std::string label = body.text("label", "");
    const uint64_t days = body.count("days", kUsualTokenDays);
    if (label.size() > kMaxLabelBytes) {
      throw Error(ErrorCode::kInvalidInput, "a token's label has up to {} bytes", kMaxLabelBytes);
    }
    if (days > kMostTokenDays) {
      throw Error(ErrorCode::kInvalidInput, "a token lasts up to {} days, or for ever with 0",
                  kMostTokenDays);
    }
    TokenTerms terms{.maker = call.user, .made_with = call.token_digest()};
    if (days > 0) terms.expires = unix_seconds() + static_cast<int64_t>(days) * kSecondsInDay;
    // Or else whoever had a token could keep it for ever.
    const int64_t most = user.terms_of(terms.made_with).expires;
    if (most != 0 && (days == 0 || terms.expires > most)) terms.expires = most;
    add_token_to(user, digest, label, terms);
  }

  HttpResponse response(const std::string& name) const {
    const UserInfo* user = layout_of(call).users().with_token(digest);
    return json_response(
        {{"user", name},
         {"token", token},
         {"id", digest.substr(0, kTokenIdDigits)},
         {"expires", user != nullptr ? expiry_of(user->terms_of(digest)) : Json()}});
  }

  const ApiCall& call;
  std::string token;
  std::string digest;
};

Task<> require_self_or_admin(const ApiCall& call, ClientChange& change) {
  if (call.subject == call.user) co_return;
  co_await call.context.access.require_admin(call.user, call.deadline());
  change.right = Right::kAdmin;
}

}  // namespace

Json describe_user(const Layout& layout, const UserInfo& user) {
  Json json = {{"name", user.name},
               {"admin", user.admin},
               {"rights", Json::object()},
               {"tokens", Json::array()},
               {"groups", names_of_groups(user.groups)},
               {"sign_on_groups", names_of_groups(user.issued_groups)}};
  if (user.on_all_tables != Right::kNone) {
    json["rights"][std::string(kAllTables)] = name_of(user.on_all_tables);
  }
  auto& rights = json["rights"].get_ref<Json::object_t&>();
  for (const auto& [id, right] : user.rights) {
    const TableInfo* table = layout.table(id);
    if (table != nullptr && !table->draft) rights.emplace_back(table->name, name_of(right));
  }
  for (const auto& [digest, label] : user.tokens) {
    const TokenTerms terms = user.terms_of(digest);
    if (terms.issued != 0 && terms.has_expired(unix_seconds())) continue;
    json["tokens"].push_back({{"id", digest.substr(0, kTokenIdDigits)},
                              {"label", label},
                              {"expires", expiry_of(terms)},
                              {"made_by", terms.maker}});
  }
  return json;
}

Task<HttpResponse> list_users(ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  Listing listing(call, {{"you", call.user}, {"admin", call.is_admin()}});
  const Users& users = layout_of(call).users();
  auto names = call.is_admin() ? keys_of(users.all()) : std::vector<std::string>();
  if (const UserInfo* you = users.named(call.user); you != nullptr && !you->admin) {
    for (const UserInfo* grantee : users.grantees(*you)) {
      if (std::ranges::count(names, grantee->name) == 0) names.push_back(grantee->name);
    }
  }
  co_await listing.add("users", std::move(names), [&](const std::string& name) {
    const UserInfo* user = layout_of(call).users().named(name);
    return user != nullptr ? describe_user(layout_of(call), *user) : Json();
  });
  co_return listing.finish();
}

Task<HttpResponse> add_user(ApiCall& call) {
  const JsonObject body = call.json_body({"name", "admin", "label", "days"});
  const std::string name = body.text("name");
  const ChangeOutcome outcome = co_await call.change_once([&](ClientChange change) {
    change.right = Right::kAdmin;
    change.note = secure_random_number();
    UserInfo wanted{.name = name, .admin = body.flag("admin", false)};
    NewToken(call, change.note).give_to(wanted, body);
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
  const JsonObject body = call.json_body({"label", "days"});
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        co_await require_self_or_admin(call, change);
        change.note = secure_random_number();
        co_return co_await edit_user(
            call, change, call.subject, [&](std::optional<UserInfo>& user) {
              NewToken(call, change.note).give_to(existing(user, call.subject), body);
            });
      });
  co_return NewToken(call, outcome.note).response(call.subject);
}

Task<HttpResponse> revoke_token(ApiCall& call) {
  const JsonObject body = call.json_body({"id", "keep_made"});
  const Revocation revocation{call.subject, body.text("id"), call.token_digest(),
                              body.flag("keep_made", false)};
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        co_await require_self_or_admin(call, change);
        validate_user_name(call.subject);
        const Users& users = layout_of(call).users();
        if (users.named(call.subject) == nullptr) throw no_user_error(call.subject);
        const UsersChange after{users.version(), revoked(users, revocation)};
        for (const UserInfo& user : after.users) {
          change.note += users.named(user.name)->tokens.size() - user.tokens.size();
        }
        co_return co_await call.make_change(change, ChangeUsers{after});
      });
  co_await outlast_leases(call);
  co_return json_response({{"revoked", outcome.note}});
}

Task<HttpResponse> set_group(ApiCall& call) {
  const JsonObject body = call.json_body({"group", "member"});
  const std::string group = group_named(body.text("group"));
  const bool joins = body.flag("member", true);
  co_await call.change_once([&](ClientChange change) {
    change.right = Right::kAdmin;
    call.note_setting(change, fmt::format("{} in {}", call.subject, group));
    return edit_user(call, change, call.subject, [&](std::optional<UserInfo>& user) {
      UserInfo& info = existing(user, call.subject);
      if (joins) {
        info.groups.insert(group);
      } else if (info.groups.erase(group) == 0 && info.issued_groups.contains(group)) {
        throw Error(ErrorCode::kInvalidInput, "the sign-on issuer puts {} in {}; change it there",
                    info.name, group);
      }
      if (info.groups.size() <= kMaxGroupsPerUser) return;
      throw Error(ErrorCode::kLimitExceeded, "a user can be in {} groups", kMaxGroupsPerUser);
    });
  });
  if (!joins) co_await outlast_leases(call);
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
    validate_grantee(call.subject);
    const Edit edit = [&](std::optional<UserInfo>& user) {
      if (!user && call.subject.starts_with(kGroupPrefix)) user = new_group(call);
      UserInfo& info = existing(user, call.subject);
      raised = std::exchange(table ? info.rights[table] : info.on_all_tables, right) < right;
      if (table && right == Right::kNone) info.rights.erase(table);
    };
    co_return co_await call.make_change(change, plan_change(layout_of(call), call.subject, edit));
  });
  // If it was as wanted already, another attempt or request may have only just lowered it.
  if (!raised) co_await outlast_leases(call);
  const Right in_effect = access.right_on(call.subject, TableId{outcome.note});
  co_return json_response({{"right", name_of(in_effect)}});
}

}  // namespace chunkwise::routes
