#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/printing.h"

namespace chunkwise {
namespace {

std::string user_path(const std::string& user, std::string_view action = "") {
  return fmt::format("/v1/users/{}{}", percent_encode(user), action);
}

// The token alone goes to standard output, for scripts.
void print_token(const Json& made) {
  fmt::print(
      stderr, "This token for {} (id {}) {}, and is shown only now:\n", text_of(made["user"]),
      text_of(made["id"]),
      made["expires"].is_null() ? "never expires" : "expires at " + text_of(made["expires"]));
  fmt::print("{}\n", text_of(made["token"]));
}

Json terms_of_token(const UserOptions& options, Json body) {
  body["label"] = options.label;
  if (options.days) body["days"] = *options.days;
  return body;
}

void print_what_is_left(const Json& reply) {
  for (const Json& note : reply.value("left", Json::array())) {
    fmt::print(stderr, "note: {}\n", text_of(note));
  }
}

}  // namespace

void list_users(const Target& target, bool as_json) {
  Json users = target.connect()->get("/v1/users")["users"];
  if (as_json) return fmt::print("{}\n", users.dump(2));
  for (Json& user : users) {
    std::vector<std::string> rights;
    if (user["admin"] == true) rights.emplace_back("administrator");
    for (const auto& [table, right] : user["rights"].items()) {
      rights.push_back(fmt::format("{} {}", text_of(right), table));
    }
    std::vector<std::string> tokens;
    for (const Json& token : user["tokens"]) {
      const std::string label = text_of(token["label"]);
      tokens.push_back(text_of(token["id"]) + (label.empty() ? "" : " (" + label + ")"));
    }
    auto groups = user["groups"].get<std::set<std::string>>();
    groups.merge(user["sign_on_groups"].get<std::set<std::string>>());
    user["subject"] = user.contains("account") ? user["account"]["subject"] : Json("");
    user["groups"] = fmt::to_string(fmt::join(groups, ", "));
    user["rights"] = fmt::to_string(fmt::join(rights, ", "));
    user["tokens"] = fmt::to_string(fmt::join(tokens, ", "));
  }
  print_rows(users, {"name", "rights", "tokens", "groups", "subject"});
}

void list_tokens(const Target& target, const std::string& only_user, bool as_json) {
  const Json users = target.connect()->get("/v1/users")["users"];
  Json tokens = Json::array();
  bool is_known = only_user.empty();
  for (const Json& user : users) {
    if (!only_user.empty() && user["name"] != only_user) continue;
    is_known = true;
    for (const Json& token : user["tokens"]) {
      tokens.push_back({{"user", user["name"]}});
      tokens.back().update(token);
    }
  }
  if (!is_known) {
    throw Error(ErrorCode::kInvalidInput, "there is no user '{}' whose tokens you may see",
                only_user);
  }
  if (as_json) return fmt::print("{}\n", tokens.dump(2));
  for (Json& token : tokens) {
    if (!token.value("traced", true))
      token["made_by"] = text_of(token["made_by"]) + " (not traced)";
  }
  print_rows(tokens, {"user", "id", "label", "expires", "made_by"});
}

void add_user(const Target& target, const UserOptions& options) {
  print_token(target.connect()->change(
      "POST", "/v1/users",
      terms_of_token(options, {{"name", options.name}, {"admin", options.admin}})));
}

void remove_user(const Target& target, const UserOptions& options) {
  const Json reply = target.connect()->change(
      "DELETE", user_path(options.name, options.keeps_made ? "?keep_made=true" : ""));
  if (!reply.contains("left") && !options.keeps_made) {
    throw Error(ErrorCode::kInvalidInput,
                "{0} has been removed, but by a node of 0.6, which leaves the tokens that they "
                "made; run `chunkwise token revoke {0} all` through a node that has been upgraded",
                options.name);
  }
  const auto count = reply.value("revoked", uint64_t{0});
  fmt::print("removed {}{}\n", options.name,
             count > 1 ? fmt::format(", and revoked {} tokens", count) : "");
  print_what_is_left(reply);
}

void bind_user(const Target& target, const UserOptions& options) {
  target.connect()->change("POST", user_path(options.name, "/account"),
                           {{"subject", options.subject}});
  fmt::print("{} signs on as the subject {}\n", options.name, options.subject);
}

void add_token(const Target& target, const UserOptions& options) {
  print_token(target.connect()->change("POST", user_path(options.name, "/tokens"),
                                       terms_of_token(options, Json::object())));
}

void revoke_token(const Target& target, const UserOptions& options) {
  const Json reply =
      target.connect()->change("POST", user_path(options.name, "/revoke"),
                               {{"id", options.token_id}, {"keep_made", options.keeps_made}});
  const auto count = reply["revoked"].get<uint64_t>();
  fmt::print("revoked{}\n", count > 1 ? fmt::format(" {} tokens", count) : "");
  print_what_is_left(reply);
}

void set_group(const Target& target, const UserOptions& options, bool member) {
  target.connect()->change("POST", user_path(options.name, "/groups"),
                           {{"group", options.group}, {"member", member}});
  fmt::print("{} {} {}\n", options.name, member ? "is in" : "has left", options.group);
}

void grant(const Target& target, const UserOptions& options) {
  const Json reply = target.connect()->change("POST", user_path(options.name, "/grant"),
                                              {{"table", options.table}, {"right", options.right}});
  const std::string right = reply["right"];
  fmt::print("{}'s right on {} is {}{}\n", options.name, options.table, right,
             right == options.right ? "" : ", through a right on all tables or of a group");
}

}  // namespace chunkwise
