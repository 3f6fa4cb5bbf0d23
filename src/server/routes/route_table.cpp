#include "server/routes/route_table.h"

#include "server/routes/routes.h"

namespace chunkwise {
namespace {

using enum Need;
using enum Audit;

constexpr std::string_view kWriterParameters = "writer sequence first_tried_after";
constexpr std::string_view kJobParameters =
    "snapshot sample seed start_timeout progress stream keep detach replaces";
constexpr Duration kLongestWait = 24h * 30;

constexpr ApiRoute kRoutes[] = {
    {"GET", "/", routes::web_file, kNothing},
    {"GET", "/web/*", routes::web_file, kNothing},
    {"GET", "/health", routes::health, kNothing},
    {"GET", "/ready", routes::ready, kNothing},
    {"GET", "/metrics", routes::metrics, kLastKnownUser},
    {"GET", "/v1/nodes", routes::live_nodes, kUser},
    {"GET", "/v1/status", routes::status, kUser},
    {"GET", "/v1/node", routes::node_counters, kUser},
    {"GET", "/v1/vitals", routes::vitals, kUser},
    {"GET", "/v1/usage", routes::usage, kUser},
    {"POST", "/v1/drain", routes::drain, kAdmin, kAudited},
    {"POST", "/v1/maintenance", routes::maintenance, kAdmin, kAudited},
    {"POST", "/v1/can-stop", routes::can_stop, kAdmin},
    {"POST", "/v1/finish-upgrade", routes::finish_upgrade, kAdmin, kAudited},
    {"POST", "/v1/trust-disks", routes::trust_disks, kAdmin, kAudited},

    {"GET", "/v1/users", routes::list_users, kUser},
    {"POST", "/v1/users", routes::add_user, kAdmin, kAudited},
    {"DELETE", "/v1/users/*", routes::remove_user, kAdmin, kAudited, "keep_made"},
    {"POST", "/v1/users/*/tokens", routes::add_token, kUser, kAudited},
    {"POST", "/v1/users/*/revoke", routes::revoke_token, kUser, kAudited},
    {"POST", "/v1/users/*/account", routes::bind_account, kAdmin, kAudited},
    {"POST", "/v1/users/*/groups", routes::set_group, kAdmin, kAudited},
    {"POST", "/v1/users/*/grant", routes::grant, kUser, kAudited},
    {"GET", "/v1/audit", routes::read_audit, kUser, kQuiet, "user table limit source"},

    {"GET", "/v1/tables", routes::list_tables, kUser},
    {"POST", "/v1/tables", routes::create_table, kUser, kAudited, "draft"},
    {"GET", "/v1/drafts/*", routes::show_draft, kUser},
    {"POST", "/v1/drafts/*/publish", routes::publish_draft, kUser, kAudited, "with"},
    {"DELETE", "/v1/drafts/*", routes::discard_draft, kUser, kAudited},
    {"GET", "/v1/tables/*", routes::show_table, kRead},
    {"DELETE", "/v1/tables/*", routes::drop_table, kTableAdmin, kAudited},
    {"POST", "/v1/tables/*/columns", routes::add_column, kTableAdmin, kAudited},
    {"GET", "/v1/tables/*/retention", routes::show_retention, kRead},
    {"POST", "/v1/tables/*/retention", routes::set_retention, kTableAdmin, kAudited},
    {"DELETE", "/v1/tables/*/retention", routes::clear_retention, kTableAdmin, kAudited},
    {"GET", "/v1/tables/*/lost-ranges", routes::list_lost_ranges, kTableAdmin},
    {"POST", "/v1/tables/*/give-up-ranges", routes::give_up_ranges, kTableAdmin, kAudited},
    {"POST", "/v1/tables/*/refill", routes::refill, kTableAdmin, kAudited, "", 10min},
    {"POST", "/v1/tables/*/write", routes::write, kWrite, kQuiet, kWriterParameters},
    {"POST", "/v1/tables/*/delete", routes::delete_keys, kWrite, kQuiet, kWriterParameters},
    {"POST", "/v1/tables/*/update", routes::update, kWrite, kAuditedWithoutBody, kWriterParameters},
    {"POST", "/v1/tables/*/delete-prefix", routes::delete_prefix, kWrite, kAuditedWithoutBody},
    {"POST", "/v1/tables/*/purge", routes::purge, kTableAdmin, kAudited, "wait", 10min},
    {"GET", "/v1/tables/*/purge", routes::show_purge, kTableAdmin, kQuiet, "epoch snapshot"},
    {"POST", "/v1/tables/*/presplit", routes::presplit, kWrite, kQuiet, "bytes ranges"},
    {"POST", "/v1/tables/*/stage", routes::stage, kWrite, kQuiet, "load page update"},
    {"GET", "/v1/tables/*/load", routes::show_load, kWrite, kQuiet, "load"},
    {"POST", "/v1/tables/*/commit", routes::commit, kWrite, kAudited, "load pages first_after"},
    {"POST", "/v1/tables/*/abandon", routes::abandon, kWrite, kQuiet, "load"},
    {"POST", "/v1/tables/*/get", routes::get, kRead, kQuiet, "snapshot"},
    {"POST", "/v1/tables/*/scan", routes::scan, kRead, kQuiet, "snapshot sample seed"},
    {"POST", "/v1/tables/*/count", routes::count, kRead, kQuiet, "snapshot sample seed"},
    {"GET", "/v1/tags", routes::list_tags, kUser},
    {"POST", "/v1/tags", routes::add_tag, kUser, kAudited},
    {"DELETE", "/v1/tags/*", routes::remove_tag, kUser, kAudited},
    {"GET", "/v1/snapshot", routes::latest_snapshot, kUser, kQuiet, "attempt"},

    {"POST", "/v1/backup", routes::begin_backup, kAdmin, kAudited},
    {"POST", "/v1/tables/*/export", routes::export_page, kRead, kQuiet, "snapshot"},
    {"GET", "/v1/tables/*/cuts", routes::list_cuts, kRead, kQuiet, "parts"},
    {"POST", "/v1/tables/*/cut", routes::cut_table, kWrite},
    {"POST", "/v1/tables/*/import", routes::import_page, kWrite, kQuiet,
     "load page deletes update"},
    // These name a place for the nodes to use, and their bodies have its keys.
    {"POST", "/v1/tables/*/save-layer", routes::save_layer, kAdmin, kQuiet, "snapshot"},
    {"POST", "/v1/tables/*/restore-page", routes::restore_page, kAdmin, kQuiet,
     "load page deletes"},
    {"POST", "/v1/tables/*/stream/end", routes::note_stream_end, kAdmin, kQuiet},
    {"POST", "/v1/import-users", routes::import_users, kAdmin, kAudited, "draft"},

    {"GET", "/v1/streams", routes::list_streams, kUser},
    {"POST", "/v1/tables/*/stream/add", routes::add_stream, kAdmin, kAuditedWithoutProperties},
    {"POST", "/v1/tables/*/stream/change", routes::change_stream, kAdmin,
     kAuditedWithoutProperties},
    {"POST", "/v1/tables/*/stream/remove", routes::remove_stream, kAdmin,
     kAuditedWithoutProperties},
    {"POST", "/v1/tables/*/stream/skip", routes::skip_in_stream, kAdmin, kAuditedWithoutProperties},

    {"POST", "/v1/tables/*/jobs", routes::run_job, kRead, kQuiet, kJobParameters, 10min},
    {"GET", "/v1/jobs", routes::list_jobs, kUser, kQuiet, "user table limit"},
    {"GET", "/v1/jobs/*", routes::show_job, kUser},
    {"GET", "/v1/jobs/*/result", routes::job_result, kUser, kQuiet, "progress", kLongestWait},
    {"GET", "/v1/jobs/*/shares", routes::job_shares, kUser, kQuiet, "last_round"},
    {"POST", "/v1/jobs/*/cancel", routes::cancel_job, kUser, kAudited},
};

// What stands for the * in `pattern`. None if `path` does not match.
std::optional<std::string_view> match(std::string_view pattern, std::string_view path) {
  const size_t star = pattern.find('*');
  if (star == std::string_view::npos) return pattern == path ? std::optional("") : std::nullopt;
  if (!path.starts_with(pattern.substr(0, star))) return std::nullopt;
  const size_t end = std::min(path.size(), path.find('/', star));
  if (path.substr(end) != pattern.substr(star + 1)) return std::nullopt;
  return path.substr(star, end - star);
}

}  // namespace

bool ApiRoute::hands_out_data() const {
  return (need == kRead && handler != routes::run_job) || handler == routes::save_layer ||
         handler == routes::begin_backup || handler == routes::read_audit;
}

bool ApiRoute::reads_records() const {
  constexpr std::array kReaders = {routes::get,         routes::scan,      routes::count,
                                   routes::export_page, routes::list_cuts, routes::save_layer};
  return std::ranges::count(kReaders, handler) > 0;
}

Right right_for(Need need) {
  return need == kRead ? Right::kRead : need == kWrite ? Right::kWrite : Right::kAdmin;
}

RouteMatch find_route(const HttpRequest& request) {
  const auto path = std::string_view(request.target).substr(0, request.target.find('?'));
  RouteMatch found;
  for (const ApiRoute& route : kRoutes) {
    const std::optional<std::string_view> subject = match(route.path, path);
    if (!subject) continue;
    if (route.method == request.method) return {&route, percent_decode(*subject)};
    found.status = 405;
  }
  return found;
}

}  // namespace chunkwise
