// Tags: names for snapshots that are to stay readable.
#include "cluster/expirer.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr uint64_t kMaxKeepSeconds = uint64_t{200} * 366 * 86'400;

Json describe(const SnapshotTag& tag) {
  const auto show = [](int64_t time) {
    return time == 0 ? Json() : Json(to_text(absl::FromUnixSeconds(time)));
  };
  return {{"name", tag.name},
          {"snapshot", tag.snapshot.value},
          {"owner", tag.owner},
          {"made", show(tag.made)},
          {"expires", show(tag.expires)}};
}

}  // namespace

Task<Json> describe_tags(ApiContext& context) {
  const Layout& layout = context.store.view().layout();
  Json tags = Json::array();
  if (layout.tags().empty()) co_return tags;
  std::map<std::string, uint64_t> bytes;  // By snapshot.
  const Findings costs = co_await context.inquirer.ask_all({Topic::kTags});
  for (const Finding& finding : costs.found) {
    const Json node = Json::parse(finding.json);
    for (const auto& [snapshot, own] : node.items()) {
      bytes[snapshot] += own.get<uint64_t>();
    }
  }
  for (const auto& [name, tag] : layout.tags()) {
    if (tag.removed) continue;
    tags.push_back(describe(tag));
    tags.back()["bytes"] = bytes[fmt::to_string(tag.snapshot.value)];
  }
  co_return tags;
}

Task<HttpResponse> list_tags(ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  const Json tags = co_await describe_tags(call.context);
  co_return json_response({{"tags", tags}});
}

Task<HttpResponse> add_tag(ApiCall& call) {
  const JsonObject body = call.json_body({"name", "keep_seconds"});
  AddTag add{body.text("name"), call.user};
  if (!is_tag_name(add.name)) {
    throw Error(ErrorCode::kInvalidInput,
                "'{:.200}' is not a tag's name: use up to {} letters, digits, '_', and after the "
                "first character '-' and '.', but not digits alone",
                add.name, kMaxNameBytes);
  }
  const bool expires = body.count("keep_seconds", 0) > 0;
  const uint64_t keep = body.count("keep_seconds", 1);
  if (keep == 0 || keep > kMaxKeepSeconds) {
    throw Error(ErrorCode::kInvalidInput, "'keep_seconds' must be from 1 to {}", kMaxKeepSeconds);
  }
  StoreNode& store = call.context.store;
  const Layout& layout = store.view().layout();
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        const auto is_readable = [&](const auto& table) { return call.may_read(table.first); };
        if (!call.is_admin() && std::ranges::none_of(layout.tables(), is_readable)) {
          throw Error(ErrorCode::kDenied, "{} may read no table, and so may make no tag",
                      call.user);
        }
        add.made = (co_await agreed_time(call.context.env, layout, store.log().members())).time;
        // That time is rounded down.
        if (expires) add.expires = add.made + 1 + static_cast<int64_t>(keep);
        co_return co_await call.make_change(change, add);
      });
  call.audited_outcome = {{"snapshot", outcome.epoch.value}};
  const SnapshotTag* tag = layout.tag(add.name);
  co_return json_response(
      describe(tag != nullptr && tag->snapshot == outcome.epoch
                   ? *tag
                   : SnapshotTag{add.name, outcome.epoch, add.owner, add.made, add.expires}));
}

Task<HttpResponse> remove_tag(ApiCall& call) {
  co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
    StoreNode& store = call.context.store;
    const Epoch snapshot = co_await store.snapshots().find_tag(call.subject, call.deadline());
    if (const std::string& owner = store.view().layout().tag(call.subject)->owner;
        owner != call.user) {
      if (!call.is_admin()) {
        throw Error(ErrorCode::kDenied, "only {} or an administrator may remove the tag '{}'",
                    owner, call.subject);
      }
      change.right = Right::kAdmin;
    }
    if (call.says_when_it_began() && snapshot > change.attempt.first_tried_after) {
      throw Error(ErrorCode::kCancelled, "the tag '{}' was made after the first attempt",
                  call.subject);
    }
    call.note_setting(change, "removal of the tag " + call.subject);
    co_return co_await call.make_change(change, RemoveTag{call.subject, snapshot});
  });
  co_return json_response(Json::object());
}

}  // namespace chunkwise::routes
