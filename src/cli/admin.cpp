#include <ranges>
#include <thread>

#include "cli/commands.h"
#include "cli/printing.h"
#include "cli/streams.h"
#include "server/settings.h"

namespace chunkwise {
namespace {

void print_log(const Json& log) {
  if (log["leader"].is_null()) fmt::print("The commit log has no leader.\n");
  if (!text_of(log["waiting"]).empty()) fmt::print("{}\n", text_of(log["waiting"]));
  for (const Json& member : log["members"]) {
    if (member["standing"] == name_of(Standing::kSound) || member["term"] == 0) continue;
    fmt::print("The log's member {} is recovering ({}).\n", text_of(member["address"]),
               text_of(member["standing"]));
  }
  for (const Json& node : log.value("silent", Json())) {
    fmt::print("{} does not answer, and may have more of the log.\n", text_of(node));
  }
}

void print_copies(const Json& status) {
  const Json& count = status["ranges_short_of_copies"];
  fmt::print("Ranges short of {} {}: {}.\n", text_of(status["copies"]),
             status["copies"] == 1 ? "copy" : "copies",
             count.is_null() ? "unknown without the log's leader" : text_of(count));
}

std::string_view role_in(const Json& log, const Json& address) {
  if (log["leader"] == address) return "leader";
  return std::count(log["voters"].begin(), log["voters"].end(), address) > 0 ? "voter" : "";
}

std::string_view state_of(const Json& node) {
  if (node["up"] == false) return "down";
  if (node.value("disk_failing", false)) return "bad disk";
  if (node.value("left_behind", false)) return "behind";
  return node["draining"] == true ? "draining" : "up";
}

void print_maintenance(const Json& status) {
  std::map<std::string, std::vector<std::string>> by_end;
  for (const Json& node : status["nodes"]) {
    const Json end = node.value("maintenance_until", Json());
    if (!end.is_null()) by_end[text_of(end)].push_back(text_of(node["address"]));
  }
  for (const auto& [end, nodes] : by_end) {
    fmt::print("In maintenance until {}: {}.\n", end, fmt::join(nodes, ", "));
  }
}

void print_nodes(const Json& status) {
  constexpr std::string_view kRow = "{:>5}  {:<22} {:<9} {:>4} {:>7}  {:<7} {}\n";
  fmt::print(kRow, "node", "address", "state", "cell", "ranges", "log", "domain");
  for (const Json& node : status["nodes"]) {
    fmt::print(kRow, text_of(node["id"]), text_of(node["address"]), state_of(node),
               text_of(node["cell"]), text_of(node["ranges"]),
               role_in(status["log"], node["address"]),
               node["domain"] == node["address"] ? "" : text_of(node["domain"]));
  }
}

// What `describe` says of the nodes, each with "all nodes" or the like of "nodes 1, 4".
std::map<std::string, std::string> group_nodes(
    const Json& status, const std::function<std::string(const Json&)>& describe) {
  std::map<std::string, std::vector<std::string>> ids;
  for (const Json& node : status["nodes"]) {
    ids[describe(node)].push_back(text_of(node["id"]));
  }
  std::map<std::string, std::string> groups;
  for (const auto& [text, some] : ids) {
    groups[text] = ids.size() == 1 ? "all nodes"
                                   : fmt::format("node{} {}", some.size() > 1 ? "s" : "",
                                                 fmt::join(some, ", "));
  }
  return groups;
}

void print_software(const Json& status) {
  if (!status.contains("protocol") || status["nodes"].empty()) return;
  const auto builds = group_nodes(status, [](const Json& node) {
    const std::string build = text_of(node["build"]);
    return fmt::format("{} (protocol {})", build.empty() ? "unknown" : build,
                       text_of(node["protocol"]));
  });
  for (const auto& [build, nodes] : builds) {
    fmt::print("Build {}: {}.\n", build, nodes);
  }
  const auto is_newer = [&](const Json& node) { return node["protocol"] > status["protocol"]; };
  if (std::ranges::any_of(status["nodes"], is_newer)) {
    fmt::print(
        "Protocol {} is in force, so the upgrade can be rolled back until `chunkwise "
        "finish-upgrade`.\n",
        text_of(status["protocol"]));
  }
  const auto crews = group_nodes(status, [](const Json& node) { return text_of(node["crew"]); });
  if (crews.size() > builds.size()) {
    fmt::print("Python, time zones or packages differ, so jobs run apart on: {}.\n",
               fmt::join(std::views::values(crews), "; "));
  }
  if (!status["nodes"].front().contains("settings")) return;
  const auto settings = group_nodes(status, [](const Json& node) {
    return fmt::to_string(fmt::join(node["settings"].get<std::vector<std::string>>(), " "));
  });
  for (const auto& [given, nodes] : settings) {
    fmt::print("Settings of {}: {}\n", nodes, given.empty() ? "the defaults" : given);
  }
}

// A node that cannot tell how its cluster is still knows the log's members, which may.
Json ask_status(Target target) {
  Json status = target.connect()->get("/v1/status");
  if (!status["serving"].is_null()) return status;
  for (const Json& member : status["log"]["members"]) {
    target.addresses = {text_of(member["address"])};
    try {
      const auto client = target.connect();
      if (!client->health()) continue;
      Json other = client->get("/v1/status");
      if (other["serving"] != true) continue;
      other["trouble"] = status["trouble"];
      return other;
    } catch (const Error&) {
      continue;  // The first answer says more than this one's failure.
    }
  }
  return status;
}

}  // namespace

void print_status(const Target& target, bool as_json) {
  const Json status = ask_status(target);
  if (as_json) return fmt::print("{}\n", status.dump(2));

  if (const std::string trouble = status.value("trouble", ""); !trouble.empty()) {
    fmt::print("{}.\n", trouble);
  }
  if (status["serving"].is_null()) {
    return fmt::print(
        "The commit log works, but no node that was asked can tell whether the cluster serves.\n");
  }
  fmt::print("The cluster is {} at epoch {}.\n",
             status["serving"] == true ? "serving" : "not serving", text_of(status["epoch"]));
  print_log(status["log"]);
  print_copies(status);
  for (const Json& reason : status.value("holding_writes", Json())) {
    fmt::print("Writes are held up, as {}.\n", text_of(reason));
  }
  for (const Json& range : status.value("ranges_lost", Json::array())) {
    fmt::print("Lost, with no copy in reach: {}. See `chunkwise give-up-ranges`.\n",
               text_of(range));
  }
  for (const Json& range : status["ranges_without_majority"]) {
    fmt::print("No majority: {}.\n", text_of(range));
  }
  for (const Json& node : status["nodes"]) {
    if (node["draining"] == false || node["ranges"] != 0 || node["up"] == false) continue;
    fmt::print(
        "{} has no ranges left. It leaves once its jobs have ended and their results have been "
        "picked up; `chunkwise jobs` lists them, and `chunkwise cancel` ends one.\n",
        text_of(node["address"]));
  }
  print_maintenance(status);
  print_software(status);
  fmt::print("\n");
  print_nodes(status);
  if (!status["tables"].empty()) fmt::print("\n");
  for (const Json& table : status["tables"]) {
    fmt::print("table {}: {} columns, key ({}), ranges: {}\n", text_of(table["name"]),
               table["columns"].size(),
               fmt::join(table["key"].get<std::vector<std::string>>(), ", "),
               text_of(table["ranges"]));
  }
  std::ranges::for_each(status["streams"], print_stream);
  for (const Json& tag : status.value("tags", Json::array())) {
    fmt::print("tag {}: snapshot {}, keeps {} bytes\n", text_of(tag["name"]),
               text_of(tag["snapshot"]), text_of(tag["bytes"]));
  }
}

void print_settings() {
  ServerSettings defaults;
  Settings settings;
  defaults.declare(settings);
  std::string_view previous;
  for (const auto& [name, entry] : settings.entries()) {
    if (std::exchange(previous, name) != name)
      fmt::print("{}={}\n    {}\n", name, entry.show(), entry.help);
  }
}

void drain_node(const Target& target, const Address& node, bool cancel) {
  target.connect()->change("POST", "/v1/drain", {{"address", node}, {"draining", !cancel}});
  if (cancel) return fmt::print("{} takes data again.\n", node);
  fmt::print("{} is draining. Stop it once `chunkwise status` no longer lists it{}.\n", node,
             target.folder.empty() ? "" : ", with `chunkwise down --node " + node + "`");
}

void set_maintenance(const Target& target, const Address& address, const std::string& domain,
                     Duration time) {
  const Json body = {{"address", address},
                     {"domain", domain},
                     {"seconds", std::chrono::ceil<std::chrono::seconds>(time).count()}};
  const Json answer = target.connect()->change("POST", "/v1/maintenance", body);
  const auto nodes = answer["nodes"].get<std::vector<std::string>>();
  if (answer["until"].is_null()) return fmt::print("Back in use: {}.\n", fmt::join(nodes, ", "));
  fmt::print("In maintenance until {}: {}. Ask `chunkwise can-stop` before you stop any.\n",
             text_of(answer["until"]), fmt::join(nodes, ", "));
}

void wait_until_stoppable(const Target& target, const Address& address, const std::string& domain,
                          Duration patience) {
  constexpr Duration kPollInterval = 100ms;
  const auto client = target.connect();
  const Time deadline = std::chrono::steady_clock::now() + patience;
  const Json nodes = domain.empty() ? Json{{"address", address}} : Json{{"domain", domain}};
  while (true) {
    const Json answer = client->post("/v1/can-stop", nodes);
    if (answer["safe"] == true) return;
    if (std::chrono::steady_clock::now() >= deadline) {
      throw Error(ErrorCode::kUnavailable, "it is not safe to stop {}: {}", address + domain,
                  text_of(answer["reason"]));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void finish_upgrade(const Target& target) {
  const Json answer = target.connect()->change("POST", "/v1/finish-upgrade", Json::object());
  fmt::print("Protocol {} is in force. Builds that do not speak it can no longer join.\n",
             text_of(answer["protocol"]));
}

void trust_disks(const Target& target, const std::vector<Address>& gone) {
  const Json log = target.connect()->post("/v1/trust-disks", {{"gone", gone}});
  for (const Json& member : log["members"]) {
    fmt::print("{}: {}\n", text_of(member["address"]), text_of(member["standing"]));
  }
  if (!log.contains("went_on_from")) return;
  const Json& source = log["went_on_from"];
  fmt::print("The commit log serves. It went on from epoch {}, as {} had it.\n",
             text_of(source["epoch"]), text_of(source["address"]));
  if (source["last_known_epoch"] > source["epoch"]) {
    fmt::print("It had reached epoch {} or later, and the writes since are lost.\n",
               text_of(source["last_known_epoch"]));
  }
}

void make_credentials(const std::filesystem::path& folder, const std::vector<std::string>& hosts) {
  const bool is_new = Credentials::create(folder);
  Credentials::certify(folder, hosts);
  fmt::print(
      "{} in {}.\n"
      "  Each node needs secret, ca.pem and node.pem.\n"
      "  Each client needs token and ca.pem.\n"
      "  Keep ca.key to yourself, for adding hosts later.\n",
      is_new ? "Made credentials" : "Made a new node.pem, and kept the existing cluster's secret,",
      folder.string());
}

void rotate_secret(const std::filesystem::path& folder) {
  const bool has_begun = Credentials::rotate_secret(folder);
  fmt::print(
      "{} in {}.\n"
      "  Give every node the file secret, and send it SIGHUP. Each logs \"secrets in force: {}\".\n"
      "  {}\n",
      has_begun ? "Put a new secret beside the old one" : "Ended the old secret and token",
      folder.string(), Credentials(folder).name_of_secrets(),
      has_begun ? "When all have, run this command again."
                : "The file token has the cluster's new token. Users keep theirs.");
}

void replace_secret(const std::filesystem::path& folder) {
  Credentials::replace_secret(folder);
  fmt::print(
      "Replaced the secret and the token in {}.\n"
      "  Stop every node, give each the new secret, and start them. Until then the old ones work.\n"
      "  Every user then needs a new token, from `chunkwise token add`.\n",
      folder.string());
}

}  // namespace chunkwise
