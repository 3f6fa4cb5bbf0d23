#include "cluster/users_edit.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr size_t kTokenDigits = 48;
constexpr uint64_t kUsualTokenDays = 90;
constexpr uint64_t kMostTokenDays = 36'500;
constexpr int64_t kSecondsInDay = 86'400;
constexpr size_t kMaxLabelBytes = 200;
constexpr std::string_view kAllTables = "*";

const Layout& layout_of(const ApiCall& call) {
  return call.context.store.view().layout();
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

Task<ChangeOutcome> give_order(const ApiCall& call, ClientChange change, std::string user,
                               decltype(UserOrder::what) what) {
  std::holds_alternative<SetRight>(what) ? validate_grantee(user) : validate_user_name(user);
  auto [command, note] = command_for(layout_of(call), {user, unix_seconds(), std::move(what)});
  change.note = note.value_or(change.note);
  co_return co_await call.make_change(std::move(change), std::move(command));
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

  GiveToken order_for(const std::string& user, const JsonObject& body) const {
    const std::string label = body.text("label", "");
    const uint64_t days = body.count("days", kUsualTokenDays);
    if (label.size() > kMaxLabelBytes) {
      throw Error(ErrorCode::kInvalidInput, "a token's label has up to {} bytes", kMaxLabelBytes);
    }
    if (days > kMostTokenDays) {
      throw Error(ErrorCode::kInvalidInput, "a token lasts up to {} days, or for ever with 0",
                  kMostTokenDays);
    }
    TokenTerms terms{.maker = call.user, .made_with = call.bearer.digest};
    if (days > 0) terms.expires = unix_seconds() + static_cast<int64_t>(days) * kSecondsInDay;
    // Or else whoever had a token could keep it for ever.
    const int64_t most = user == call.user ? call.bearer.expires : 0;
    if (most != 0 && (days == 0 || terms.expires > most)) terms.expires = most;
    return {digest, label, terms};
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

// Release 0.5 kept no chain from a token to those that it came from, and 0.6 none past one that
// had gone.
bool is_traced(const Users& users, const UserInfo& user, const std::string& digest) {
  const auto terms = user.terms.find(digest);
  if (terms == user.terms.end()) return false;
  const auto is_sign_on = [](const std::string& maker) { return maker.starts_with(kSignOnMark); };
  return terms->second.made_with.empty() || users.with_token(terms->second.made_with) != nullptr ||
         std::ranges::any_of(terms->second.earlier_makers, is_sign_on);
}

// Of those that `subject` may have made.
size_t count_untraced(const Users& users, const UserInfo& subject) {
  size_t count = 0;
  for (const auto& [name, user] : users.all()) {
    if (!subject.admin && name != subject.name) continue;
    for (const auto& [digest, label] : user.tokens) {
      count += is_traced(users, user, digest) ? 0 : 1;
    }
  }
  return count;
}

// Answers with how many tokens it has ended, and what it could not end.
Task<HttpResponse> revoke(ApiCall& call, RevokeTokens order) {
  order.asker = call.bearer.digest;
  UserInfo subject{call.subject, /*admin=*/true};  // A removed user may have been one.
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        co_await require_self_or_admin(call, change);
        if (order.removes_user) change.right = Right::kAdmin;
        if (const UserInfo* known = layout_of(call).users().named(call.subject))
          subject.admin = known->admin;
        co_return co_await give_order(call, change, call.subject, order);
      });
  const Revoked revoked = Revoked::from_note(outcome.note);
  std::vector<std::string> left;
  if (revoked.has_spared_asker) {
    left.push_back(fmt::format(
        "the token that asked ({}) came from one that has ended, and stays with those made with it",
        order.asker.substr(0, kTokenIdDigits)));
  }
  const size_t unknown = count_untraced(layout_of(call).users(), subject);
  if (unknown > 0 && !order.keeps_made) {
    left.push_back(fmt::format(
        "an earlier release did not record where {} of the remaining tokens came from; `chunkwise "
        "token list` shows them as not traced",
        unknown));
  }
  if (subject.admin) {
    left.push_back(fmt::format(
        "any users, accounts, rights and streams that {0} has added stay; `chunkwise audit --user "
        "{0}` shows them",
        call.subject));
  }
  const UserInfo* user = layout_of(call).users().named(call.subject);
  if (user != nullptr && (user->account || user->groups_issued != 0)) {
    left.push_back(fmt::format("{} can sign on again while the issuer lets them", call.subject));
  }
  co_await outlast_leases(call);
  co_return json_response({{"revoked", revoked.tokens}, {"left", left}});
}

}  // namespace

Json describe_account(const Account& account) {
  return {{"issuer", account.issuer}, {"subject", account.subject}};
}

Json describe_user(const Layout& layout, const UserInfo& user) {
  Json json = {{"name", user.name},
               {"admin", user.admin},
               {"rights", Json::object()},
               {"tokens", Json::array()},
               {"groups", names_of_groups(user.groups)},
               {"sign_on_groups", user.has_lapsed_groups(unix_seconds())
                                      ? Json::array()
                                      : names_of_groups(user.issued_groups)}};
  if (user.account) json["account"] = describe_account(user.account);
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
                              {"made_by", terms.maker},
                              {"traced", is_traced(layout.users(), user, digest)}});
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
    return give_order(
        call, change, name,
        AddUser{body.flag("admin", false), NewToken(call, change.note).order_for(name, body)});
  });
  co_return NewToken(call, outcome.note).response(name);
}

Task<HttpResponse> remove_user(ApiCall& call) {
  return revoke(call, {.id = "all", .keeps_made = call.flag("keep_made"), .removes_user = true});
}

Task<HttpResponse> add_token(ApiCall& call) {
  const JsonObject body = call.json_body({"label", "days"});
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        co_await require_self_or_admin(call, change);
        change.note = secure_random_number();
        co_return co_await give_order(call, change, call.subject,
                                      NewToken(call, change.note).order_for(call.subject, body));
      });
  co_return NewToken(call, outcome.note).response(call.subject);
}

Task<HttpResponse> revoke_token(ApiCall& call) {
  const JsonObject body = call.json_body({"id", "keep_made"});
  return revoke(call, {.id = body.text("id"), .keeps_made = body.flag("keep_made", false)});
}

Task<HttpResponse> bind_account(ApiCall& call) {
  const Account account{call.context.settings.issuer.url,
                        call.json_body({"subject"}).text("subject")};
  validate_subject(account.subject);
  if (account.issuer.empty())
    throw Error(ErrorCode::kInvalidInput, "this node has no sign_on_issuer");
  co_await call.change_once([&](ClientChange change) {
    require_accounts(layout_of(call));
    change.right = Right::kAdmin;
    call.note_setting(change, fmt::format("account of {}", call.subject));
    return give_order(call, change, call.subject, BindAccount{account});
  });
  co_await outlast_leases(call);
  co_return json_response(Json::object());
}

Task<HttpResponse> set_group(ApiCall& call) {
  const JsonObject body = call.json_body({"group", "member"});
  const std::string group = group_named(body.text("group"));
  const bool joins = body.flag("member", true);
  co_await call.change_once([&](ClientChange change) {
    change.right = Right::kAdmin;
    call.note_setting(change, fmt::format("{} in {}", call.subject, group));
    return give_order(call, change, call.subject, SetGroup{group, joins});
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
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        change.right = Right::kAdmin;
        if (body.text("table") == kAllTables) {
          co_await access.require_admin(call.user, call.deadline());
        } else {
          const TableInfo found =
              co_await call.context.store.client().find_table(body.text("table"), call.deadline());
          co_await access.require(call.user, Right::kAdmin, found, call.deadline());
          // It names no id, and may have been meant for an earlier table of that name.
          if (call.says_when_it_began() && found.created > change.attempt.first_tried_after) {
            throw Error(ErrorCode::kCancelled, "table {} was made after the first attempt",
                        found.name);
          }
          change.table = found.id;
        }
        const TableId table = change.table;
        change.note = table.value;
        call.note_setting(change,
                          fmt::format("right of {} on {}", call.subject, body.text("table")));
        Right had = Right::kNone;
        if (const UserInfo* user = layout_of(call).users().named(call.subject)) {
          had = !table                         ? user->on_all_tables
                : user->rights.contains(table) ? user->rights.at(table)
                                               : had;
        }
        raised = had < right;
        co_return co_await give_order(call, change, call.subject,
                                      SetRight{table, right, raised, call.is_admin()});
      });
  // If it was as wanted already, another attempt or request may have only just lowered it.
  if (!raised) co_await outlast_leases(call);
  const Right in_effect = access.right_on(call.subject, TableId{outcome.note});
  co_return json_response({{"right", name_of(in_effect)}});
}

}  // namespace chunkwise::routes
