#include "server/http/refusals.h"

#include "server/routes/routes.h"

namespace chunkwise {
namespace {

// Clients wait a little longer than this for the answer to their last attempt.
constexpr Duration kTimeToEndAttempt = 1500ms;

// A job that is being picked up may be alive elsewhere, and must stay able to commit.
bool may_be_new_save(const ApiRoute& route, const ApiCall& call) {
  return route.handler == routes::run_job && !call.request.header("chunkwise-attempt").empty() &&
         call.request.header("chunkwise-resumes").empty();
}

// Of a job, by what `skim` has kept.
bool only_reads(const Bytes& body) {
  return body.size() < 2 * kHashedAtEachEnd && body.find("save_as") == body.npos;
}

// Gives the request at least the ends of its body.
Task<> skim(ApiCall& call, Time deadline) {
  if (!call.request.body.empty()) co_return;
  auto ends = co_await until(deadline, call.connection.skim_body(kHashedAtEachEnd));
  if (!ends) throw Error(ErrorCode::kUnavailable, "the request's body did not arrive");
  call.request.body = std::move(*ends);
}

// Sets the open attempt of a request that was refused unread, if it can have one. Its id takes only
// the ends of the body, so no memory is set aside. Any error but kUnavailable is one that every
// copy gets too, as for a wrong token.
Task<> find_attempt(const ApiRoute& route, ApiCall& call) {
  const Time deadline = std::max(call.deadline(), call.context.env.now() + kLeastTimeForBody);
  call.user = co_await call.context.access.identify(call.request.header("authorization"), deadline);
  co_await skim(call, deadline);
  if (route.handler != routes::run_job || !only_reads(call.request.body))
    call.open_attempt = call.change_attempt();
}

// A save need not say when it began, and then only its body tells.
Task<bool> may_be_change(const ApiRoute& route, ApiCall& call) {
  if (is_named_change(route, call)) co_return true;
  if (!may_be_new_save(route, call)) co_return false;
  const Result<> skimmed = co_await attempt(skim(call, call.context.env.now() + kLeastTimeForBody));
  co_return !skimmed || !only_reads(call.request.body);
}

Error in_doubt(const Error& error) {
  return {ErrorCode::kOutcomeUnknown, "{}; a copy of this request may still make the change",
          error.what()};
}

}  // namespace

bool is_named_change(const ApiRoute& route, const ApiCall& call) {
  if (call.request.header("chunkwise-attempt").empty()) return false;
  if (route.handler == routes::run_job) return call.says_when_it_began();
  constexpr std::array kOthers = {routes::update, routes::begin_backup, routes::cancel_job,
                                  routes::discard_draft, routes::trust_disks};
  return route.audit != Audit::kQuiet && std::ranges::count(kOthers, route.handler) == 0;
}

Task<Error> rule_out_copies(const ApiRoute& route, ApiCall& call, bool was_read, Error error) {
  ApiContext& context = call.context;
  if (error.code() == ErrorCode::kOutcomeUnknown || call.is_settled) co_return error;
  const bool is_change = is_named_change(route, call);
  const bool was_admitted = !call.user.empty();
  if (!was_read) {
    if (error.code() == ErrorCode::kUnavailable) {
      if (co_await may_be_change(route, call)) co_return in_doubt(error);
      co_return error;
    }
    if (route.handler == routes::run_job ? !may_be_new_save(route, call) : !is_change)
      co_return error;
    const Result<> found = co_await attempt(find_attempt(route, call));
    if (!found && found.error().code() == ErrorCode::kUnavailable) {
      if (co_await may_be_change(route, call)) co_return in_doubt(error);
    }
  }
  if (!call.open_attempt) co_return error;
  if (!context.joined) co_return in_doubt(error);
  // Users who are over their rate take turns, or they could flood the log.
  std::optional<Semaphore::Permit> turn;
  if (!was_admitted) {
    turn = co_await until(call.deadline(), context.over_their_rate.acquire());
    if (!turn) co_return in_doubt(error);
  }
  auto made = co_await attempt(context.store.client().end_attempt(
      *call.open_attempt, context.env.now() + kTimeToEndAttempt));
  if (made && !*made) co_return error;
  // Another copy has made it, and a retry would only be refused again.
  call.is_final = made && is_for_clients(error.code()) && error.code() != ErrorCode::kUnavailable &&
                  was_admitted;
  co_return in_doubt(error);
}

}  // namespace chunkwise
