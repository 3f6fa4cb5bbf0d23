#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/printing.h"

namespace chunkwise {
namespace {

Json fetch(const Target& target, const ListOptions& options, const std::string& path,
           const std::string& member) {
  Json listing = target.connect()->get(fmt::format("{}limit={}&user={}&table={}", path,
                                                   options.limit, percent_encode(options.user),
                                                   percent_encode(options.table)));
  if (!listing["silent"].empty()) {
    fmt::print(stderr, "Nodes {} did not answer, so theirs are missing.\n",
               to_text(listing["silent"]));
  }
  return listing[member];
}

void shorten(Json& event) {
  constexpr size_t kWholeSeconds = std::string_view("2026-01-31T12:00:00").size();
  event["time"] = text_of(event["time"]).substr(0, kWholeSeconds) + 'Z';
  if (event.contains("seconds"))
    event["seconds"] = fmt::format("{:.3f}", event["seconds"].get<double>());
}

}  // namespace

void list_jobs(const Target& target, const ListOptions& options) {
  Json jobs = fetch(target, options, "/v1/jobs?", "jobs");
  if (options.as_json) return fmt::print("{}\n", jobs.dump(2));
  std::for_each(jobs.begin(), jobs.end(), shorten);
  print_rows(jobs, {"id", "time", "user", "table", "state", "seconds", "function"});
}

void cancel_job(const Target& target, const std::string& id) {
  const Json reply =
      target.connect()->post(fmt::format("/v1/jobs/{}/cancel", percent_encode(id)), Json::object());
  const std::string state = reply["state"];
  if (state == "queued" || state == "running") {
    fmt::print("job {0} is ending, but may have saved its result; `result {0}` says\n", id);
  } else {
    fmt::print("job {} {}\n", id, state == "cancelled" ? "is cancelled" : "had ended: " + state);
  }
}

void print_audit(const Target& target, const ListOptions& options) {
  const std::string path = fmt::format("/v1/audit?source={}&", percent_encode(options.source));
  Json events = fetch(target, options, path, "events");
  if (options.as_json) return fmt::print("{}\n", events.dump(2));
  if (!options.source.empty()) {
    if (events.empty()) throw Error(ErrorCode::kInvalidInput, "no node has that source on record");
    for (const Json& unit : events[0]["sources"]) {
      fmt::print("# {}\n{}\n", text_of(unit["filename"]), text_of(unit["text"], true));
    }
    return;
  }
  for (Json& event : events) {
    shorten(event);
    const bool is_job = event.contains("function");
    event["outcome"] = event[is_job ? "state" : "status"];
    for (const Json& second : event.value("tables", Json::object())) {
      event["table"] = fmt::format("{}, {}", text_of(event["table"]), text_of(second));
    }
    if (event.contains("saved_to")) {
      event["table"] = fmt::format("{} to {}", text_of(event["table"]), text_of(event["saved_to"]));
    }
    if (event.contains("requests")) {
      event["body"] = fmt::format("from {}: {} requests, {} bytes", text_of(event["address"]),
                                  text_of(event["requests"]), text_of(event["bytes"]));
    }
    event["what"] =
        is_job ? fmt::format("{} {} {} {:.200}", text_of(event["action"]), text_of(event["id"]),
                             text_of(event["function"]), text_of(event["parameters"]))
               : fmt::format("{} {:.200}", text_of(event["action"]), text_of(event["body"]));
  }
  print_rows(events, {"time", "user", "table", "outcome", "source", "what"});
}

}  // namespace chunkwise
