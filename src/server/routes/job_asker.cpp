#include "server/routes/job_asker.h"

namespace chunkwise::routes {

Task<bool> JobAsker::search() {
  ApiContext& context = call_.context;
  JobSearch found = co_await context.backups.locate(name_);
  if (found.places.empty() && found.silent.empty()) {
    // This node may not have heard of the job's, and a job that moves can pass between two answers.
    co_await context.store.client().refresh(
        std::min(call_.deadline(), context.env.now() + kPatience));
    found = co_await context.backups.locate(name_);
  }
  silent_ = {};
  if (!found.places.empty()) {
    node_ = found.places.front().node;
    co_return true;
  }
  if (found.silent.empty()) throw no_such_job_error(name_.job);
  silent_ = found.silent.front();
  co_return false;
}

Error JobAsker::for_client(const Error& error) const {
  const bool lacks_it = std::string_view(error.what()) == no_such_job_error(name_.job).what();
  if (is_for_clients(error.code()) && !lacks_it) return error;
  if (lacks_it && !silent_)
    return {ErrorCode::kUnavailable, "job {} has left node {}; ask again", to_text(name_.job),
            node_};
  const bool is_another = silent_ && silent_ != node_;
  return {ErrorCode::kUnavailable,
          "node {}, which {} job {}, does not answer; the job may go on, so ask again once "
          "that node is back or has been removed",
          is_another ? silent_ : node_, is_another ? "may have" : "has", to_text(name_.job)};
}

Task<> JobAsker::check_asker() const {
  Access& access = call_.context.access;
  const Time deadline = call_.context.env.now() + kPatience;
  co_await call_.confirm_token(deadline);
  if (name_.admin) co_await access.require_admin(call_.user, deadline);
}

}  // namespace chunkwise::routes
