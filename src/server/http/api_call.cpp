#include "server/http/api_call.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "server/jobs/job_request.h"
#include "storage/scanner.h"

namespace chunkwise {
namespace {

constexpr double kMaxTimeoutSeconds = 30 * 86'400;
// Room for a table with the most columns, and the longest names.
constexpr size_t kMaxShortJsonBytes = 1 << 20;
constexpr size_t kMaxShortJsonValues = 20'000;
constexpr size_t kMaxLongJsonValues = 2'000'000;
// What a page is taken to need, until its holder says that it needs more.
constexpr uint64_t kLikelyPageBytes = kPageBytes + kPageBytes / 4;
constexpr uint64_t kLikelyRecordBytes = 512 << 10;
// It is a message, then records, then a response, which JSON makes longer.
constexpr uint64_t kCopiesOfPage = 4;
constexpr Duration kLeastTimeToEndAttempt = 250ms;
constexpr Duration kPromptRead = 1s;
constexpr uint64_t kPromptBytes = 16 << 20;  // Each of which adds as much time again.

using TextPair = std::pair<std::string, std::string>;

std::map<std::string, std::string> parse_query(const std::string& target,
                                               std::string_view allowed) {
  const std::string names = fmt::format("timeout {}", allowed);
  const std::set<std::string> known = absl::StrSplit(names, ' ', absl::SkipEmpty());
  const TextPair parts = absl::StrSplit(target, absl::MaxSplits('?', 1));
  std::map<std::string, std::string> parameters;
  for (const auto part : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    const TextPair parameter = absl::StrSplit(part, absl::MaxSplits('=', 1));
    if (!known.contains(parameter.first)) {
      throw Error(ErrorCode::kInvalidInput, "unknown parameter '{}'; {} takes: {}", parameter.first,
                  parts.first, fmt::join(known, ", "));
    }
    if (!parameters.insert(parameter).second) {
      throw Error(ErrorCode::kInvalidInput, "the parameter '{}' is given twice", parameter.first);
    }
  }
  return parameters;
}

Duration parse_timeout(const std::string& text) {
  double seconds = 0;
  if (!absl::SimpleAtod(text, &seconds) || !(seconds > 0)) {
    throw Error(ErrorCode::kInvalidInput,
                "the timeout must be a positive number of seconds, not '{}'", text);
  }
  return from_seconds(std::min(seconds, kMaxTimeoutSeconds));
}

Stamp parse_seen(const std::string& text) {
  Stamp stamp;
  if (text.empty()) return stamp;
  const TextPair parts = absl::StrSplit(text, absl::MaxSplits('.', 1));
  if (!absl::SimpleAtoi(parts.first, &stamp.epoch.value) ||
      !absl::SimpleAtoi(parts.second, &stamp.hash)) {
    throw Error(ErrorCode::kInvalidInput, "Chunkwise-Seen must be as a node sent it, not '{}'",
                text);
  }
  return stamp;
}

std::string show_seen(Stamp stamp) {
  return fmt::format("{}.{}", stamp.epoch, stamp.hash);
}

JsonObject parse_body(std::string_view body, std::initializer_list<std::string_view> allowed,
                      size_t most_bytes, const JsonLimits& limits) {
  if (body.size() > most_bytes) {
    throw Error(ErrorCode::kInvalidInput, "this request is over its limit of {} MiB",
                most_bytes >> 20);
  }
  return {body.empty() ? Json::object() : parse_json(body, limits), allowed};
}

}  // namespace

bool is_tag_name(std::string_view name) {
  return name.find_first_not_of("0123456789") != std::string_view::npos &&
         capture([&] { validate_table_name(name); }).ok();
}

JsonObject parse_long_json(std::string_view body, std::initializer_list<std::string_view> allowed,
                           std::vector<std::string_view> unread) {
  return parse_body(body, allowed, kMaxLongJsonBytes, {kMaxLongJsonValues, std::move(unread)});
}

ApiCall::ApiCall(ApiContext& context, HttpConnection& connection, ClientPool::Client& client,
                 HttpRequest request, std::string subject, std::string_view allowed,
                 Duration default_timeout)
    : context(context),
      connection(connection),
      client(client),
      request(std::move(request)),
      subject(std::move(subject)),
      parameters_(parse_query(this->request.target, allowed)),
      started_(context.env.now()),
      timeout_(parameters_.contains("timeout") ? parse_timeout(parameters_.at("timeout"))
                                               : default_timeout) {}

std::string ApiCall::text(const std::string& parameter) const {
  const auto found = parameters_.find(parameter);
  return found == parameters_.end() ? "" : percent_decode(found->second);
}

bool ApiCall::flag(const std::string& parameter) const {
  bool value = false;
  if (!parameters_.contains(parameter) || absl::SimpleAtob(text(parameter), &value)) return value;
  throw Error(ErrorCode::kInvalidInput, "the parameter '{}' must be true or false", parameter);
}

std::optional<uint64_t> ApiCall::number(const std::string& parameter) const {
  const auto found = parameters_.find(parameter);
  if (found == parameters_.end()) return std::nullopt;
  uint64_t value = 0;
  if (!absl::SimpleAtoi(found->second, &value)) {
    throw Error(ErrorCode::kInvalidInput, "the parameter '{}' must be a whole number, not '{}'",
                parameter, found->second);
  }
  return value;
}

uint64_t ApiCall::required_number(const std::string& parameter, uint64_t least) const {
  const std::optional<uint64_t> value = number(parameter);
  if (value && *value >= least) return *value;
  throw Error(ErrorCode::kInvalidInput, "give the parameter '{}', a number of at least {}",
              parameter, least);
}

JsonObject ApiCall::json_body(std::initializer_list<std::string_view> allowed) const {
  return parse_body(request.body, allowed, kMaxShortJsonBytes, {kMaxShortJsonValues});
}

Task<> ApiCall::check_right(const TableInfo& table) const {
  if (context.access.right_on(user, table.id) < right)
    co_await context.access.require(user, right, table, deadline());
  checked_table_ = table.id;
  // An operator needs the other routes to see to a purge that is stuck.
  if (right < Right::kAdmin && request.method == "POST") context.missed_purges.require_done(table);
}

Task<> ApiCall::confirm_access() const {
  co_await confirm_token(std::max(deadline(), context.env.now() + kAccessLease));
  if (checked_table_) context.store.view().layout().users().require(user, checked_table_, right);
}

TableId ApiCall::wanted_table() const {
  TableId id;
  if (!parameters_.contains("id") || (absl::SimpleHexAtoi(text("id"), &id.value) && id)) return id;
  throw Error(ErrorCode::kInvalidInput, "the parameter 'id' must be as in the table's description");
}

Error ApiCall::missing_table_error() const {
  if (context.store.view().layout().table_named(subject) == nullptr) {
    return {ErrorCode::kInvalidInput, "there is no table '{}'", subject};
  }
  return {ErrorCode::kInvalidInput, "the table '{}' has been dropped and made anew; open it again",
          subject};
}

Task<TableInfo> ApiCall::find_table() const {
  const auto look = [&, id = wanted_table()] {
    const Layout& layout = context.store.view().layout();
    const TableInfo* table = id ? layout.table(id) : layout.table_named(subject);
    return table != nullptr && table->name == subject ? table : nullptr;
  };
  const TableInfo* found = look();
  // The name may mean another table by now.
  if (found == nullptr || context.access.right_on(user, found->id) < right) {
    co_await context.store.client().refresh(deadline());
    found = look();
  }
  if (found == nullptr) throw missing_table_error();
  TableInfo table = *found;
  co_await check_right(table);
  co_return table;
}

Task<TableInfo> ApiCall::table_for(ClientChange& change) const {
  TableInfo table = co_await find_table();
  change.table = table.id;
  change.right = right;
  co_return table;
}

DraftId ApiCall::draft(std::string_view number) const {
  uint64_t value = 0;
  if (absl::SimpleAtoi(std::string(number), &value)) return {checksum(user, value) | 1};
  throw Error(ErrorCode::kInvalidInput, "a draft is named by a whole number, not '{}'", number);
}

ChangeAttempt ApiCall::change_attempt() const {
  ChangeAttempt attempt = context.store.client().new_attempt();
  attempt.user = user;
  const std::string began(request.header("chunkwise-began"));
  if (!began.empty() && !absl::SimpleAtoi(began, &attempt.first_tried_after.value)) {
    throw Error(ErrorCode::kInvalidInput, "Chunkwise-Began must be a snapshot, not '{}'", began);
  }
  const std::string label(request.header("chunkwise-attempt"));
  if (label.empty()) return attempt;
  attempt.may_be_older = began.empty();
  const TextPair parts = absl::StrSplit(label, absl::MaxSplits('.', 1));
  uint64_t call = 0;
  if (!absl::SimpleAtoi(parts.first, &call) || !absl::SimpleAtoi(parts.second, &attempt.number)) {
    throw Error(ErrorCode::kInvalidInput, "Chunkwise-Attempt must be CALL.NUMBER, not '{}'", label);
  }
  // The client chooses the number, so it must not get the outcome of some other request.
  const std::string what =
      fmt::format("{} {} {} {}", user, request.method,
                  request.target.substr(0, request.target.find('?')), text("load"));
  const std::string_view body = request.body;
  const size_t end = std::min(body.size(), kHashedAtEachEnd);
  const uint64_t start = checksum(body.substr(0, end), checksum(what, call));
  attempt.id = {checksum(body.substr(body.size() - end), start) | 1};
  return attempt;
}

void ApiCall::note_setting(ClientChange& change, std::string_view setting) const {
  change.setting = {checksum(setting) | 1};
  change.must_be_latest = says_when_it_began();
}

Task<ChangeOutcome> ApiCall::change_once(Act act) {
  const ChangeOutcome outcome = co_await commit_once(std::move(act));
  co_await context.store.wait_for_second_log(outcome.epoch, deadline());
  co_return outcome;
}

void ApiCall::require_joined() const {
  if (context.joined) return;
  throw Error(ErrorCode::kUnavailable, "{} has not joined its cluster yet, and {}",
              context.env.address(), context.store.trouble());
}

Task<ChangeOutcome> ApiCall::commit_once(Act act) {
  ClusterClient& cluster = context.store.client();
  co_await cluster.refresh(deadline());
  co_await context.store.wait_for_seeds(deadline());
  const ClientChange change{.attempt = change_attempt(), .user = user, .token = token_digest()};
  Result<ChangeOutcome> made = co_await attempt(act(change));
  while (!made && made.error().code() == ErrorCode::kStale) {
    co_await cluster.refresh(deadline());
    made = co_await attempt(act(change));
  }
  // Any other error says that no copy of this request will make the change either.
  if (!made && made.error().code() != ErrorCode::kOutcomeUnknown) {
    const ErrorCode code = made.error().code();
    const std::optional<ChangeOutcome> first = co_await cluster.end_attempt(
        change.attempt, std::max(deadline(), context.env.now() + kLeastTimeToEndAttempt));
    open_attempt.reset();
    // After a passing failure the client is to go on with its next attempt.
    is_settled = !first && is_for_clients(code) && code != ErrorCode::kUnavailable;
    if (first) made = Result<ChangeOutcome>(*first);
    if (!made && made.error().code() == ErrorCode::kCancelled) {
      throw Error(ErrorCode::kUnavailable, "{}; begin anew to set it again", made.error().what());
    }
  }
  // It has happened, so this node's lag is no reason to say that it failed.
  const ChangeOutcome outcome = made.take();
  if (on_commit) std::exchange(on_commit, {})();
  co_await until(deadline(), context.store.view().reach(outcome.epoch));
  co_return outcome;
}

Task<ReadPoint> ApiCall::open_table() const {
  ReadOptions options{.seen = parse_seen(std::string(request.header("chunkwise-seen"))),
                      .timeout = timeout_,
                      .silent = Address(request.header("chunkwise-silent")),
                      .asked = started_,
                      .user = user};
  if (const std::string snapshot = text("snapshot"); is_tag_name(snapshot)) {
    options.tag = snapshot;
  } else if (const auto epoch = number("snapshot")) {
    options.snapshot = Epoch{*epoch};
  }
  if (const std::string waited(request.header("chunkwise-waited")); !waited.empty()) {
    options.waited = parse_timeout(waited);
  }
  if (const auto found = parameters_.find("start_timeout"); found != parameters_.end()) {
    options.start_timeout = parse_timeout(found->second);
  }
  ReadPoint point = co_await context.jobs.open(subject, options);
  if (parameters_.contains("sample") || parameters_.contains("seed")) {
    point.sample = parse_sample(text("sample"), number("seed").value_or(0));
  }
  if (const TableId id = wanted_table(); id && id != point.table.id) throw missing_table_error();
  co_await check_right(point.table);
  co_return point;
}

Task<> ApiCall::reserve_response(uint64_t bytes) const {
  const uint64_t limit = context.env.memory().limit();
  if (bytes > limit / 4 * 3) {
    throw Error(ErrorCode::kLimitExceeded,
                "sending these records needs {} MiB of memory, and node_memory_bytes is {} MiB; "
                "read fewer columns, or raise it",
                bytes >> 20, limit >> 20);
  }
  co_await client.reserve(bytes, deadline());
}

Task<> ApiCall::reserve_for_records(uint64_t bytes) const {
  constexpr uint64_t kCopies = 4;  // As they came, as columns, sorted, and in a chunk.
  return client.reserve(kCopies * bytes, deadline());
}

Task<Page> ApiCall::read_page(const ReadPoint& point, PageRequest page) const {
  const uint64_t before = client.held();
  page.room =
      std::min(page.max_records, kLikelyPageBytes / kLikelyRecordBytes) * kLikelyRecordBytes;
  // A page that turns out small need not wait for memory at all.
  if (client.would_wait_for(before + kCopiesOfPage * page.room)) {
    page.room = kSmallMessageBytes / kCopiesOfPage;
  }
  for (Duration patience = kPromptRead; true;) {
    co_await reserve_response(before + kCopiesOfPage * page.room);
    std::optional<Page> read =
        co_await within(patience * static_cast<int64_t>(1 + page.room / kPromptBytes),
                        context.jobs.read_page(point, page));
    if (!read) {
      // Reads that wait for a range which is down must leave the memory to others.
      client.hold(before);
      patience *= 2;
      page.room = kSmallMessageBytes / kCopiesOfPage;
      read = co_await context.jobs.read_page(point, page);
    }
    if (read->room_needed == 0) {
      client.hold(before + kCopiesOfPage * read->records.byte_size());
      co_return std::move(*read);
    }
    CW_PROBE("server.page_needed_room");
    client.hold(before);
    // Another replica may end the page elsewhere.
    page.room = read->room_needed + read->room_needed / 16;
  }
}

Task<HttpResponse> ApiCall::acknowledge(Task<Epoch> write, Json body) const {
  LogClient& log = context.store.log();
  const Stamp seen = parse_seen(std::string(request.header("chunkwise-seen")));
  // One leader writes one history, so under the same one the write's own round trip is the check.
  if (!log.shares_leader(seen)) co_await log.verify(seen, deadline());
  const Epoch epoch = co_await write;
  Json json = {{"snapshot", epoch.value}};
  json.update(body);
  audited_outcome = json;
  HttpResponse response = json_response(json);
  if (!log.shares_leader(seen) || log.seen().epoch < seen.epoch) {
    Result<> verified = co_await attempt(log.verify(seen, deadline()));
    // The write stands. The client keeps its stamp, to be checked next time.
    if (!verified && verified.error().code() == ErrorCode::kUnavailable) co_return response;
    verified.take();
  }
  response.headers["chunkwise-seen"] =
      show_seen(co_await context.store.snapshots().stamp_for_client(epoch, deadline()));
  co_return response;
}

HttpResponse response_for(const ReadPoint& point, std::string_view content_type) {
  return {{{{"content-type", std::string(content_type)},
            {"chunkwise-snapshot", fmt::to_string(point.snapshot.epoch.value)},
            {"chunkwise-seen", show_seen(point.snapshot.for_client)}}}};
}

}  // namespace chunkwise
