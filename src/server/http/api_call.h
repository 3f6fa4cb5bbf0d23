// One request to the client API, with the parts of the node that answer it. Bad input throws
// kInvalidInput. For the node's thread only.
#pragma once

#include "server/audit/audit_tallies.h"
#include "server/backup/transfers.h"
#include "server/findings.h"
#include "server/http/client_pool.h"
#include "server/jobs/job_backups.h"
#include "server/missed_purges.h"
#include "server/settings.h"
#include "server/streams/stream_service.h"
#include "server/tag_costs.h"

namespace chunkwise {

// However short its timeout, a request has this long to arrive.
inline constexpr Duration kLeastTimeForBody = 1s;
// Of a body, for a change's id. All of a long one would hold the node's thread up.
inline constexpr size_t kHashedAtEachEnd = 64 << 10;

struct ApiContext {
  RealEnv& env;
  StoreNode& store;
  JobService& jobs;
  const ServerSettings& settings;
  std::filesystem::path folder;
  Access access{env, env.credentials(), store, settings};
  ClientPool clients{env, settings.io.max_client_connections, settings.request_memory_bytes};
  Metrics metrics{env, jobs.usage()};
  AuditLog audit{env, env.credentials(), store.view(), folder, settings.audit_bytes};
  AuditTallies tallies{env, audit};
  MissedPurges missed_purges{env, store, settings.store.cluster, [this](Inquiry inquiry) {
                               return inquirer.ask_all(std::move(inquiry));
                             }};
  JobOpener opener{store, access, missed_purges};
  JobBook book{env, store, jobs, access, audit, metrics, settings};
  JobBackups backups{env, store, jobs, opener, book};
  Inquirer inquirer{env, store.view(),
                    [this](Inquiry inquiry) { return find_locally(*this, std::move(inquiry)); }};
  Transfers transfers{env, store, jobs, settings};
  StreamService streams{env, store};
  std::map<std::string, Semaphore> audit_turns;  // Each user reads the record once at a time.
  bool joined = false;
  Epoch scratch_purged;  // No job that a purge through this epoch ended has files here.
  std::multiset<std::string> attempts;  // The Chunkwise-Attempt of each request under way.
  // For clients that name no writer. Reusing them keeps real writers in the log's memory.
  std::vector<BatchId> idle_writers;
  uint64_t ranges_asked_for = 0;     // By presplits that are under way,
  uint64_t cut_bytes_asked_for = 0;  // and the bytes of their keys.
  Semaphore large_presplits{1};
  TagCosts tag_costs{env, store};
  Semaphore over_their_rate{1};  // See rule_out_copies.
  TaskGroup janitor;             // Cleans up after requests.
};

// For the bodies of routes that take them with ApiCall::take_body. Throws kInvalidInput.
inline constexpr size_t kMaxLongJsonBytes = 16 << 20;
JsonObject parse_long_json(std::string_view body, std::initializer_list<std::string_view> allowed,
                           std::vector<std::string_view> unread = {});

// As for a table, but no number.
bool is_tag_name(std::string_view name);

class ApiCall {
 public:
  // `allowed` lists the query's parameters, besides timeout, between spaces.
  ApiCall(ApiContext& context, HttpConnection& connection, ClientPool::Client& client,
          HttpRequest request, std::string subject, std::string_view allowed,
          Duration default_timeout);

  // Empty if it is absent.
  std::string text(const std::string& parameter) const;
  bool flag(const std::string& parameter) const;
  std::optional<uint64_t> number(const std::string& parameter) const;
  uint64_t required_number(const std::string& parameter, uint64_t least) const;
  Time deadline() const { return started_ + timeout_; }
  void extend_timeout(Duration more) { started_ += more; }
  // For a route whose body is short enough to be read on the node's thread.
  JsonObject json_body(std::initializer_list<std::string_view> allowed) const;
  // Takes the body, and gives what `read` makes of it, on another thread if it is long.
  template <class Read>
  auto take_body(Read read) {
    const size_t size = request.body.size();
    return compute(size, [read = std::move(read), body = std::move(request.body)]() mutable {
      return read(std::exchange(body, {}));
    });
  }

  bool is_admin() const { return context.access.is_admin(user); }
  bool may_read(TableId table) const {
    return context.access.right_on(user, table) >= Right::kRead;
  }
  // Throws kDenied unless the user has the route's right on it, as do the next two. They throw
  // kUnavailable for a read, write or job while the node has a missed purge of it to do.
  Task<> check_right(const TableInfo& table) const;
  // Throws kDenied if the token has been revoked since the request was admitted.
  Task<> confirm_token(Time deadline) const {
    return context.access.confirm(bearer, request.header("authorization"), deadline);
  }
  // Throws kDenied if the token, or the right on the table that it has checked, has gone since.
  Task<> confirm_access() const;
  // With the parameter `id` it must be that very table, and this one then finds drafts too.
  Task<TableInfo> find_table() const;
  // The table at the snapshot that the client asked for.
  Task<ReadPoint> open_table() const;
  // Waits until the client holds `bytes` in all. Throws kLimitExceeded if it never can.
  Task<> reserve_response(uint64_t bytes) const;
  // Waits for the memory that writing so many bytes of records takes.
  Task<> reserve_for_records(uint64_t bytes) const;
  // Reads a page when there is memory for it.
  Task<Page> read_page(const ReadPoint& point, PageRequest page) const;
  // Runs `write`, which gives an epoch, and answers with it. First it checks, as reads do, that
  // the log still has all that the client has seen.
  Task<HttpResponse> acknowledge(Task<Epoch> write, Json body = Json::object()) const;

  // Throws kUnavailable, with what the node waits for.
  void require_joined() const;

  // Which attempt of what change the request is. A body that has been taken does not count.
  ChangeAttempt change_attempt() const;
  // The request's token, for the log to check; empty for the cluster's own.
  std::string token_digest() const { return context.access.name_for_log(bearer); }
  bool says_when_it_began() const { return !request.header("chunkwise-began").empty(); }
  // For `act`: says what the change sets, so that a copy whose client has given up cannot undo a
  // later change of it. A table goes by its name, since its id changes when a save fills it. A
  // client that is still there gets kUnavailable, and begins anew.
  void note_setting(ClientChange& change, std::string_view setting) const;
  // Makes the change that the request asks for, unless another attempt has. `act` sees a current
  // view, fills in the ClientChange and commits it, and is called again if it throws kStale. Any
  // other refusal is thrown only once no attempt so far can make the change.
  using Act = std::function<Task<ChangeOutcome>(ClientChange)>;
  Task<ChangeOutcome> change_once(Act act);
  // The same, but in a cluster of two it returns while only the voter's log has the change.
  Task<ChangeOutcome> commit_once(Act act);
  // Commits for `act`.
  Task<ChangeOutcome> make_change(ClientChange change, std::optional<Command> command) const {
    return context.store.client().make_change(std::move(change), std::move(command), deadline());
  }
  // For `act`: the table, on which the change then needs the route's right.
  Task<TableInfo> table_for(ClientChange& change) const;
  // For `if_allowed`: what the route needs of the caller.
  ClientChange permit(TableId table) const {
    return {.user = user,
            .table = table,
            .right = table ? right : Right::kNone,
            .token = token_digest()};
  }
  // The user's own draft of this number.
  DraftId draft(std::string_view number) const;

  // Runs `work`, which owns all that it uses, on another thread if `bytes` of input make it worth
  // the trip.
  template <class Work>
  Task<std::invoke_result_t<Work&>> compute(size_t bytes, Work work,
                                            Haste haste = Haste::kJob) const {
    constexpr size_t kLargestInline = 32 << 10;
    if (bytes <= kLargestInline) co_return work();
    co_return co_await context.env.offload(std::move(work), haste);
  }

  ApiContext& context;
  HttpConnection& connection;
  ClientPool::Client& client;
  HttpRequest request;
  const std::string subject;  // What the path names: a table, a user or a job.
  std::string user;
  Bearer bearer;
  std::string address;  // The client's, without its port.
  Right right = Right::kAdmin;
  Bytes audited_body;
  std::string audited_table;     // If the path does not name it.
  Json audited_tables;           // A job's second tables, by parameter, or a draft's further ones.
  mutable Json audited_outcome;  // What `acknowledge` answered.
  std::function<void()> on_commit;  // Called, if set, once the change is known to have been made.
  bool is_settled = false;          // Its refusal holds for its earlier attempts too.
  bool is_final = false;            // And for all later ones.
  std::optional<ChangeAttempt> open_attempt;  // To be ended before it is refused.

 private:
  TableId wanted_table() const;
  Error missing_table_error() const;

  std::map<std::string, std::string> parameters_;
  mutable TableId checked_table_;
  Time started_;
  Duration timeout_;
};

// An empty response with the headers that tell a client what it has read.
HttpResponse response_for(const ReadPoint& point, std::string_view content_type);

}  // namespace chunkwise
