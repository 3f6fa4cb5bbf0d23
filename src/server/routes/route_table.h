// Which handler answers which request, and who may make it.
#pragma once

#include "server/http/api_call.h"

namespace chunkwise {

enum class Need : uint8_t {
  kNothing,
  kUser,  // The handler checks anything more.
  // The same. But if the log cannot say whether a token that was good still is, the handler is
  // called with no user.
  kLastKnownUser,
  // On the table that the path names. The handler must get it from ApiCall, which checks.
  kRead,
  kWrite,
  kTableAdmin,
  kAdmin,  // Of the cluster.
};

Right right_for(Need need);

enum class Audit : uint8_t {
  kQuiet,  // Unless it is denied.
  kAudited,
  kAuditedWithoutProperties,  // A member of the body, with secrets.
  kAuditedWithoutBody,        // Which has records or keys, and no purge would reach it.
};

struct ApiRoute {
  std::string_view method;
  std::string_view path;  // With * for its subject.
  Task<HttpResponse> (*handler)(ApiCall&);
  Need need = Need::kAdmin;
  Audit audit = Audit::kQuiet;
  std::string_view parameters;
  Duration timeout = 30s;

  // Apart from jobs, which see to their own rights.
  bool hands_out_data() const;
  // Those that the audit record sums.
  bool reads_records() const;
  bool is_on_table() const { return path.starts_with("/v1/tables/"); }
};

struct RouteMatch {
  const ApiRoute* route = nullptr;
  std::string subject;
  unsigned status = 404;  // If there is no route.
};

RouteMatch find_route(const HttpRequest& request);

}  // namespace chunkwise
