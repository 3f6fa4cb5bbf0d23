#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "cluster/state/state.h"
#include "server/routes/routes.h"
#include "server/streams/backlog_age.h"
#include "server/streams/stream_batch.h"

namespace chunkwise::routes {
namespace {

constexpr Duration kReportTimeout = 1s;
constexpr uint64_t kRejectsAtOnce = 10'000;
constexpr size_t kMostTopicBytes = 249;
constexpr size_t kMostSettingBytes = 512 << 10;

// None if the leader does not answer.
Task<AskStreamReports::Reply> ask_reports(const ApiCall& call) {
  const Address leader = call.context.store.log().leader();
  if (leader.empty()) co_return AskStreamReports::Reply{};
  auto reports =
      co_await attempt(call.context.env.rpc().call(leader, AskStreamReports{}, kReportTimeout));
  co_return reports ? reports.take() : AskStreamReports::Reply{};
}

// The topic may be left out if the table has one stream.
Task<StreamInfo> find_stream(const ApiCall& call, std::string topic) {
  const TableInfo table = co_await call.find_table();
  AskStreams::Answer streams = co_await ask_streams(call, call.deadline());
  std::erase_if(streams, [&](const auto& each) {
    return each.second.table != table.id || (!topic.empty() && each.second.source.topic != topic);
  });
  if (streams.size() == 1) co_return streams.begin()->second;
  throw Error(ErrorCode::kInvalidInput, "'{}' has {}", table.name,
              streams.empty() ? "no such stream" : "several streams; name the topic");
}

// librdkafka's own words, which follow the colon, name the brokers.
std::string reason_for(const ApiCall& call, const std::string& reason) {
  const bool quotes_library =
      reason.starts_with("cannot read the topic") || reason.starts_with("cannot check the topic");
  return quotes_library && !call.is_admin() ? reason.substr(0, reason.find(':')) : reason;
}

Json describe_partition(const ApiCall& call, int32_t partition, int64_t offset,
                        const PartitionReport& report) {
  Json json = {{"partition", partition},
               {"offset", offset % kRewoundMark},
               {"lag", nullptr},
               {"node", report.node},
               {"stopped", nullptr}};
  if (report.end && offset < kRewoundMark) json["lag"] = std::max<int64_t>(0, *report.end - offset);
  if (!report.trouble.empty()) json["stopped"] = reason_for(call, report.trouble);
  if (report.stop && report.stop->offset == offset)
    json["stopped"] = reason_for(call, report.stop->reason);
  if (offset >= kRewoundMark) json["stopped"] = rewound_reason();
  return json;
}

Json describe_stream(const ApiCall& call, const StreamInfo& stream, PartitionReports reports) {
  const Layout& layout = call.context.store.view().layout();
  const TableInfo* table = layout.table(stream.table);
  if (table == nullptr || !call.may_read(table->id)) return {};
  const TableInfo* rejects = layout.table(stream.rejects);
  for (const auto& [partition, offset] : stream.offsets) {
    reports.try_emplace(partition);
  }
  Json partitions = Json::array();
  Json lag = 0;
  for (const auto& [partition, report] : reports) {
    partitions.push_back(describe_partition(call, partition, stream.offset_of(partition), report));
    const Json& own = partitions.back().at("lag");
    lag = lag.is_null() || own.is_null() ? Json() : Json(lag.get<int64_t>() + own.get<int64_t>());
  }
  return {
      {"table", table->name},
      {"topic", stream.source.topic},
      {"brokers", call.is_admin() ? Json(stream.source.brokers) : Json()},
      {"rejects", rejects != nullptr && call.may_read(rejects->id) ? Json(rejects->name) : Json()},
      {"ignore", stream.ignored},
      {"lag", lag},
      {"has_topic_id",
       std::ranges::any_of(stream.caught_up,
                           [](const auto& each) { return !each.second.topic_id.empty(); })},
      {"partitions", partitions}};
}

// The keys of all the rejects that the stream may yet write.
KeySet future_rejects(std::string_view table, const StreamInfo& stream) {
  const Schema schema = rejects_schema();
  const auto key = [&](auto... numbers) {
    const Field fields[] = {table, std::string_view(stream.source.topic), int64_t{numbers}...};
    return make_key(schema, fields);
  };
  KeySet keys(KeyInterval::with_prefix(key()));
  for (const auto& [partition, offset] : stream.offsets) {
    keys = keys.subtract({key(partition), key(partition, offset)});
  }
  return keys;
}

// The brokers' time counts only against a timeout that the client has named.
Task<bool> would_keep(ApiCall& call, const StreamInfo& stream, RecordBatch rejects) {
  Task<bool> check = call.context.streams.would_keep(stream, std::move(rejects));
  const Time began = call.context.env.now();
  if (call.text("timeout").empty()) {
    const absl::Cleanup extend = [&] { call.extend_timeout(call.context.env.now() - began); };
    co_return co_await std::move(check);
  }
  if (const auto keeps = co_await until(call.deadline(), std::move(check))) co_return *keeps;
  throw Error(ErrorCode::kUnavailable,
              "the old rejects were not compared with the topic within the timeout; name none");
}

// They may be the last copies of records that an earlier topic of that name had at those offsets.
Task<> refuse_to_replace_rejects(ApiCall& call, const StreamInfo& stream, std::string name) {
  for (PageRequest request{future_rejects(call.subject, stream), rejects_schema().all_columns(),
                           kRejectsAtOnce};
       true;) {
    // One snapshot might not last.
    const ReadOptions options{.timeout = call.deadline() - call.context.env.now()};
    const ReadPoint point = co_await call.context.jobs.open(name, options);
    if (point.table.id != stream.rejects) throw table_dropped_error();
    Page page = co_await call.context.jobs.read_page(point, request);
    if (!co_await would_keep(call, stream, std::move(page.records))) break;
    if (!page.resume) co_return;
    request.keys = request.keys.intersect(KeyInterval{*page.resume});
  }
  throw Error(ErrorCode::kInvalidInput,
              "'{}' has rejects from a topic named '{}' at offsets that this stream has yet to "
              "read, and new ones would replace them; name another table, or delete those first",
              name, stream.source.topic);
}

// Anybody may make a table, and rejects are the raw messages of another.
void require_no_outsider(const Users& users, const TableInfo& rejects, const ApiCall& call,
                         TableId table) {
  for (const auto& [name, user] : users.all()) {
    const auto given = user.rights.find(rejects.id);
    const Right right = given == user.rights.end() ? Right::kNone : given->second;
    const bool controls = right == Right::kAdmin || name == rejects.creator;
    const Right needed = controls ? Right::kAdmin : std::min(right, Right::kRead);
    if (users.right_on(user, table) >= needed) continue;
    throw Error(ErrorCode::kInvalidInput,
                "the user {} {} '{}', and lacks the right {} on '{}', whose messages would go "
                "there; name a new table for the rejects",
                name, controls ? "controls" : "may read", rejects.name, name_of(needed),
                call.subject);
  }
}

// Makes the table if need be.
Task<TableId> find_rejects(ApiCall& call, StreamInfo stream, std::string name) {
  if (name.empty()) co_return TableId{};
  StoreNode& store = call.context.store;
  const TableInfo* table = store.view().layout().table_named(name);
  if (table == nullptr)
    co_return (co_await store.client().create_table(name, rejects_schema(), call.deadline())).id;
  if (table->schema != rejects_schema() || name == call.subject) {
    throw Error(ErrorCode::kInvalidInput, "'{}' is not a table of rejects; name a new one", name);
  }
  const TableId id = table->id;
  if (std::exchange(stream.rejects, id) == id) co_return id;
  require_no_outsider(store.view().layout().users(), *table, call, stream.table);
  co_await refuse_to_replace_rejects(call, stream, name);
  co_return id;
}

// It takes the other nodes to be like this one, and the other streams' Kafka clusters too.
Task<> require_place(const ApiCall& call, const StreamInfo& stream, TopicShape shape) {
  const size_t nodes = call.context.store.view().layout().nodes().size();
  size_t readers = std::min<size_t>(nodes, shape.partitions);
  const AskStreams::Answer others = co_await ask_streams(call, call.deadline());
  for (const auto& [id, other] : others) {
    if (other.table == stream.table && other.source.topic == stream.source.topic) {
      throw stream_exists_error(call.subject, stream.source.topic);
    }
    readers += std::min(nodes, other.offsets.size());
  }
  const uint64_t most = call.context.streams.most_readers(shape.brokers);
  if (readers <= nodes * most) co_return;
  throw Error(ErrorCode::kLimitExceeded,
              "a node has memory for {} streams from {} brokers; raise node_memory_bytes, or "
              "remove a stream",
              most, shape.brokers);
}

// Sets what the body names, and what the brokers say. They give offsets only if it is to `choose`.
Task<TopicSurvey> apply_settings(const ApiCall& call, const JsonObject& body, StreamInfo& stream,
                                 ChooseOffsets choose) {
  KafkaSource& source = stream.source;
  source.brokers = body.text("brokers", source.brokers);
  if (source.brokers.empty())
    throw Error(ErrorCode::kInvalidInput, "name the brokers, as HOST:PORT");
  if (const Json* properties = body.find("properties", Json::value_t::object)) {
    if (!std::ranges::all_of(*properties, &Json::is_string)) {
      throw Error(ErrorCode::kInvalidInput, "the values of 'properties' must be strings");
    }
    properties->get_to(source.properties);
  }
  stream.ignored = body.texts("ignore").value_or(stream.ignored);
  std::erase(stream.ignored, "");
  const Schema schema = (co_await call.find_table()).schema;
  for (const std::string& name : stream.ignored) {
    if (const auto column = schema.find(name); !column || schema.columns[*column].nullable)
      continue;
    throw Error(ErrorCode::kInvalidInput, "the column '{}' cannot be None, so it cannot be ignored",
                name);
  }
  if (encode(stream).size() > kMostSettingBytes) {
    throw Error(ErrorCode::kLimitExceeded, "a stream's settings can take {} KiB",
                kMostSettingBytes >> 10);
  }
  TopicSurvey survey = co_await call.context.streams.survey(source, std::move(choose));
  source.cluster_id = survey.cluster_id;
  co_return survey;
}

// "earliest", "latest", or "PARTITION:OFFSET,...".
std::map<int32_t, int64_t> first_offsets(const std::string& from, bool has_records,
                                         const OffsetSpans& bounds) {
  std::map<int32_t, int64_t> offsets;
  for (const auto& [partition, span] : bounds) {
    offsets[partition] = from == "latest" ? span.end : span.begin;
  }
  if (from == "earliest" || from == "latest") return offsets;
  OffsetSpans left_out = bounds;
  for (const auto part : absl::StrSplit(from, ',')) {
    const std::pair<std::string, std::string> words = absl::StrSplit(part, absl::MaxSplits(':', 1));
    int32_t partition = 0;
    int64_t offset = 0;
    if (!absl::SimpleAtoi(words.first, &partition) || !absl::SimpleAtoi(words.second, &offset) ||
        offset < 0) {
      throw Error(ErrorCode::kInvalidInput,
                  "a stream starts from earliest, latest or PARTITION:OFFSET,...");
    }
    if (!offsets.contains(partition) || offset > bounds.at(partition).end) {
      throw Error(ErrorCode::kInvalidInput, "the topic has no offset {} in partition {}", offset,
                  partition);
    }
    offsets[partition] = offset;
    left_out.erase(partition);
  }
  for (const auto& [partition, span] : left_out) {
    if (!has_records || span.begin == 0) continue;
    throw Error(ErrorCode::kInvalidInput,
                "the brokers no longer have the start of partition {0}, so the table may lack "
                "records and deletes; to accept that, add {0}:{1} to --from",
                partition, span.begin);
  }
  return offsets;
}

// The log checks a start against the end of the table's last stream from the topic, if it has that.
// Otherwise the records may be of any offsets, as in a copy or a restored tag.
Task<> require_known_start(const ApiCall& call, const StreamInfo& stream) {
  if (std::ranges::all_of(stream.offsets, [](const auto& start) { return start.second == 0; }))
    co_return;
  const LogReply reply = co_await call.context.store.log().query(
      encode(Question(AskStreamsAndEnds{})), call.deadline());
  const auto streams = decode<Streams>(reply.bytes);
  for (const StreamEnd& end : streams.ended()) {
    if (end.table == stream.table && end.topic == stream.source.topic) co_return;
  }
  throw Error(ErrorCode::kInvalidInput,
              "'{}' has records, nothing tells how far they go in the topic, and the brokers no "
              "longer have its start, so the table may lack records and deletes. Read the topic "
              "into an empty table, or accept that with --from {}",
              call.subject, absl::StrJoin(stream.offsets, ",", absl::PairFormatter(":")));
}

// Commits the command that `plan` gives, once, if the user is still an administrator.
Task<HttpResponse> change_streams(ApiCall& call, std::function<Task<Command>()> plan) {
  co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
    change.right = Right::kAdmin;
    call.note_setting(change, "streams of " + call.subject);
    co_return co_await call.make_change(change, co_await plan());
  });
  co_return json_response(Json::object());
}

std::string topic_in(const JsonObject& body) {
  std::string topic = body.text("topic");
  if (topic.empty() || topic.size() > kMostTopicBytes || percent_encode(topic) != topic) {
    throw Error(ErrorCode::kInvalidInput,
                "a topic's name has up to {} letters, digits, '.', '_' and '-'", kMostTopicBytes);
  }
  return topic;
}

// Its properties are secret, so the audit gets the rest.
JsonObject read_settings(ApiCall& call, std::initializer_list<std::string_view> allowed) {
  const size_t room = std::exchange(call.audited_body, {}).size();
  JsonObject body = call.json_body(allowed);
  Json shown = call.request.body.empty() ? Json::object() : parse_json(call.request.body);
  shown.erase("properties");
  call.audited_body = to_text(shown).substr(0, room);
  return body;
}

}  // namespace

Task<std::map<StreamId, StreamInfo>> ask_streams(const ApiCall& call, Time deadline) {
  const LogReply reply =
      co_await call.context.store.log().query(encode(Question(AskStreams{})), deadline);
  co_return decode<AskStreams::Answer>(reply.bytes);
}

Task<> add_streams(const ApiCall& call, std::map<StreamId, StreamInfo> streams, Listing& listing) {
  AskStreamReports::Reply reports;
  if (!streams.empty()) reports = co_await ask_reports(call);
  co_await listing.add("streams", keys_of(streams), [&](StreamId id) {
    return describe_stream(call, streams.at(id), reports[id]);
  });
}

Task<HttpResponse> list_streams(ApiCall& call) {
  auto streams = co_await ask_streams(call, call.deadline());
  co_await call.context.store.client().refresh(call.deadline());
  Listing listing(call);
  co_await add_streams(call, std::move(streams), listing);
  co_return listing.finish();
}

Task<HttpResponse> add_stream(ApiCall& call) {
  const JsonObject body =
      read_settings(call, {"topic", "brokers", "properties", "rejects", "ignore", "from"});
  const std::string topic = topic_in(body);
  co_return co_await change_streams(call, [&]() -> Task<Command> {
    co_await call.context.store.client().refresh(call.deadline());
    const TableInfo table = co_await call.find_table();
    StreamInfo stream{{call.context.env.random().nonzero()}, table.id};
    stream.source.topic = topic;
    const std::string from = body.text("from", "earliest");
    const ChooseOffsets choose =
        std::bind_front(first_offsets, from, static_cast<bool>(table.first_write));
    TopicSurvey survey = co_await apply_settings(call, body, stream, choose);
    stream.offsets = std::move(survey.offsets);
    stream.last_records = std::move(survey.last_records);
    // A table with records may have been behind for any time, as after a restore or a removal.
    const bool may_need_deletes = table.first_write && from != "latest";
    for (const auto& [partition, offset] : stream.offsets) {
      CatchUp known = fresh_start_at(may_need_deletes ? offset : survey.bounds.at(partition).end);
      if (may_need_deletes) known.time = long_ago_at(offset).time;
      BacklogAge start(known);
      start.note_settings(survey.settings);
      start.note_sighting(survey.topic_id);
      stream.caught_up[partition] = start.caught_up();
    }
    co_await require_place(call, stream, survey.shape);
    const bool must_go_on = may_need_deletes && from == "earliest";
    if (must_go_on) co_await require_known_start(call, stream);
    stream.rejects = co_await find_rejects(call, stream, body.text("rejects", ""));
    // That may have taken minutes, and the stream answers for its topic only from now on.
    for (auto& [partition, start] : stream.caught_up) {
      start.vouched = calendar_now();
    }
    co_return AddStream{stream, must_go_on};
  });
}

Task<HttpResponse> change_stream(ApiCall& call) {
  const JsonObject body =
      read_settings(call, {"topic", "brokers", "properties", "rejects", "ignore"});
  co_return co_await change_streams(call, [&]() -> Task<Command> {
    co_await call.context.store.client().refresh(call.deadline());
    StreamInfo stream = co_await find_stream(call, body.text("topic", ""));
    co_await apply_settings(call, body, stream, nullptr);
    if (body.find("rejects", Json::value_t::string) != nullptr) {
      stream.rejects = co_await find_rejects(call, stream, body.text("rejects"));
    }
    ++stream.version;
    co_return AddStream{stream.without_progress()};
  });
}

Task<HttpResponse> remove_stream(ApiCall& call) {
  const JsonObject body = read_settings(call, {"topic"});
  co_return co_await change_streams(call, [&]() -> Task<Command> {
    co_return RemoveStream{(co_await find_stream(call, body.text("topic", ""))).id,
                           /*keeps_offsets=*/true};
  });
}

Task<HttpResponse> note_stream_end(ApiCall& call) {
  const JsonObject body = call.json_body({"topic", "offsets"});
  StreamEnd end{.topic = topic_in(body)};
  for (const Json& pair : body.require("offsets", Json::value_t::array)) {
    if (!pair.is_array() || pair.size() != 2 ||
        !std::ranges::all_of(pair, &Json::is_number_unsigned)) {
      throw Error(ErrorCode::kInvalidInput, "'offsets' has pairs of a partition and an offset");
    }
    end.offsets[pair.at(0)] = pair.at(1);
  }
  co_return co_await change_streams(call, [&]() -> Task<Command> {
    const TableInfo table = co_await call.find_table();
    if (!table.draft) {
      throw Error(ErrorCode::kInvalidInput, "only a table in a draft takes a stream's end");
    }
    end.table = table.id;
    co_return end;
  });
}

Task<HttpResponse> skip_in_stream(ApiCall& call) {
  const JsonObject body = read_settings(call, {"topic", "partition", "offset"});
  const uint64_t partition = body.count("partition", UINT64_MAX);
  const uint64_t offset = body.count("offset", UINT64_MAX);
  co_return co_await change_streams(call, [&]() -> Task<Command> {
    StreamInfo stream = co_await find_stream(call, body.text("topic", ""));
    AskStreamReports::Reply reports = co_await ask_reports(call);
    for (const auto& [number, report] : reports[stream.id]) {
      const PartitionStop stop = report.stop.value_or(PartitionStop{});
      if (std::cmp_equal(number, partition) && std::cmp_equal(stop.offset, offset) &&
          stream.offset_of(number) == stop.offset && stop.skipped) {
        const CatchUp& before = stream.caught_up[number];
        CatchUp after = before;
        if (stop.may_lack_deletes) {
          after = fresh_start_at(report.end.value_or(stop.skip_to));
          after.accepted_end = *after.first_end;
        }
        after.topic_id = stop.is_other_topic ? "" : before.topic_id;
        after.vouched = calendar_now();
        const OffsetStep step{number, stop.offset, stop.skip_to, stop.skipped, after};
        co_return AdvanceStream{stream.id, {step}, stream.version};
      }
    }
    throw Error(ErrorCode::kInvalidInput,
                "no bad or missing record stops that partition at that offset; see `chunkwise "
                "stream list`");
  });
}

}  // namespace chunkwise::routes
