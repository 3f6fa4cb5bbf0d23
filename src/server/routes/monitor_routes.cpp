#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr Duration kReadyTimeout = 1s;

struct WebFile {
  std::string_view name;
  std::string_view text;
};

constexpr WebFile kWebFiles[] = {
#include "web_files.inc"
};

// The page may run and fetch nothing but the node's own files, whatever text it is shown.
constexpr const char* kContentPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

std::string content_type_of(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  return name.ends_with(".css") ? "text/css; charset=utf-8" : "text/html; charset=utf-8";
}

}  // namespace

Task<HttpResponse> web_file(ApiCall& call) {
  const std::string name = call.subject.empty() ? "index.html" : call.subject;
  const auto* file = std::ranges::find(kWebFiles, name, &WebFile::name);
  if (file == std::end(kWebFiles)) {
    co_return error_response(Error(ErrorCode::kInvalidInput, "the page has no such file"), 404);
  }
  co_return HttpResponse{{{{"content-type", content_type_of(name)},
                           {"content-security-policy", kContentPolicy},
                           {"x-content-type-options", "nosniff"},
                           {"cache-control", "no-cache"}},
                          Bytes(file->text)}};
}

Task<HttpResponse> ready(ApiCall& call) {
  co_await health(call);
  co_await call.context.store.client().refresh(call.context.env.now() + kReadyTimeout);
  const ClusterView& view = call.context.store.view();
  const NodeInfo* self = view.layout().node(view.self());
  if (view.failing_disks().contains(view.self())) {
    throw Error(ErrorCode::kUnavailable, "the disk of {} is full, hung or broken",
                call.context.env.address());
  }
  if (self != nullptr && self->is_staying()) co_return json_response(Json::object());
  throw Error(ErrorCode::kUnavailable, "{} is {}", call.context.env.address(),
              self == nullptr || self->draining ? "leaving the cluster" : "in maintenance");
}

Task<HttpResponse> metrics(ApiCall& call) {
  co_await call.context.inquirer.find_down_nodes();
  const std::vector<Vital> vitals = co_await read_vitals(call.context);
  co_return HttpResponse{
      {{{"content-type", "text/plain; version=0.0.4"}},
       call.user.empty() ? Metrics::render_alerts(vitals) : call.context.metrics.render(vitals)}};
}

Task<HttpResponse> vitals(ApiCall& call) {
  call.require_joined();
  co_await call.context.inquirer.find_down_nodes();
  co_return (co_await call.context.inquirer.ask_all({Topic::kVitals})).to_response("nodes");
}

Task<HttpResponse> usage(ApiCall& call) {
  call.require_joined();
  const Inquiry inquiry{.topic = Topic::kUsage, .user = call.is_admin() ? "" : call.user};
  co_return (co_await call.context.inquirer.ask_all(inquiry))
      .to_response("usage", {{"of_everyone", inquiry.user.empty()}});
}

}  // namespace chunkwise::routes
