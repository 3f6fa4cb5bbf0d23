#include "server/streams/kafka_client.h"

#include <algorithm>
#include <numeric>

#include "server/streams/kafka_verifier.h"

namespace chunkwise {
namespace {

using enum KafkaEvent::Kind;
using Clock = std::chrono::steady_clock;

constexpr Duration kFetchWait = 100ms;
constexpr Duration kHoleFetchWait = 5ms;
constexpr Duration kHoleFinderLife = 5s;
constexpr Duration kIdleWait = 200ms;
// From a batch's first record on.
constexpr Duration kLinger = 20ms;
// A quiet partition is asked for its end this often, and less often for its anchor, which comes
// with a whole batch of Kafka's.
constexpr Duration kSightingInterval = 2s;
constexpr Duration kAnchorInterval = 15s;
// No topic is made anew, filled and expired between two sightings that are this close.
constexpr Duration kUnbrokenWatch = 20s;
constexpr Duration kWatchInterval = 5s;
constexpr const char* kShortLog =
    "the partition ends before the stream's offset. If its broker is only out of date, it goes on "
    "by "
    "itself. If the topic was truncated or made anew, remove the stream, and add it again with "
    "--from";
constexpr const char* kOtherCluster =
    "the brokers are of another Kafka cluster than the stream's offsets; to move there, remove the "
    "stream, and add it again with --from";
constexpr const char* kNoTopicId =
    "no broker tells the topic's id any more, so a topic that was made anew could pass for it. It "
    "goes on by itself once one does. If they no longer can, as with Kerberos or Kafka before 2.8, "
    "`stream skip` at the stream's offset goes on without that check, and leaves out nothing";

std::optional<Bytes> copy_of(const void* bytes, size_t size) {
  if (bytes == nullptr) return std::nullopt;
  return Bytes(static_cast<const char*>(bytes), size);
}

KafkaEvent failure(int32_t partition, const char* cause) {
  return {kFailure, partition, 0, {}, cause};
}

// For a position outside the log.
KafkaEvent out_of_range(int32_t partition, int64_t position, OffsetSpan log) {
  if (position > log.end) return failure(partition, kShortLog);
  return {kExpired, partition, log.begin, {}, {}, nothing_before(log.begin)};
}

struct Gap {
  OffsetSpan offsets;
  RecordFingerprint anchor;  // The last record before it.
};

// The first that ends after `from`. Transactions leave gaps, as compaction does.
std::optional<Gap> first_gap(const KafkaVerifier::Claim& claim, int64_t from) {
  Gap gap{claim.offsets, claim.anchor.value_or(nothing_before(claim.offsets.begin))};
  for (const RecordFingerprint& record : claim.records) {
    if (record.offset > std::max(gap.offsets.begin, from)) {
      gap.offsets.end = record.offset;
      break;
    }
    gap.anchor = record;
    gap.offsets.begin = record.offset + 1;
  }
  return std::max(gap.offsets.begin, from) < gap.offsets.end ? std::optional(gap) : std::nullopt;
}

}  // namespace

struct KafkaClient::Impl {
  using Claims = std::map<int32_t, KafkaVerifier::Claim>;

  struct Cursor {
    int64_t position = 0;
    std::optional<RecordFingerprint> last;
    Time seen;
    BacklogAge backlog;
    // When it was last read again, or started, and when that last took in its anchor.
    Time checked = Clock::now();
    std::optional<Time> anchor_checked;
    bool is_at_end = false;
    bool has_events = false;
    bool is_late = false;  // Its broker has yet to answer since it was put back.
  };

  Impl(std::shared_ptr<TopicWatch> shared, FetchRoom room)
      : watch(std::move(shared)),
        room(room),
        consumer(source, room, kFetchWait),
        verifier(source, room) {}

  bool is_other_cluster(const KafkaConsumer& client) const {
    return !source.cluster_id.empty() && client.cluster_id() != source.cluster_id;
  }

  KafkaEvent event_of(const rd_kafka_message_t& message, int64_t position) {
    const int32_t partition = message.partition;
    if (message.err == RD_KAFKA_RESP_ERR_NO_ERROR) {
      return {kRecord,
              partition,
              message.offset + 1,
              copy_of(message.key, message.key_len),
              copy_of(message.payload, message.len),
              fingerprint_of(message)};
    }
    if (message.err == RD_KAFKA_RESP_ERR__PARTITION_EOF) return {kEnd, partition, message.offset};
    if (message.err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET) {
      Result<OffsetSpan> log = capture([&] { return consumer.bounds({partition}).at(partition); });
      if (!log) return failure(partition, log.error().what());
      if (position < log->begin || position > log->end)
        return out_of_range(partition, position, *log);
    }
    return failure(partition, rd_kafka_message_errstr(&message));
  }

  void advance(const KafkaEvent& event, Claims& claims) {
    Cursor& cursor = cursors.at(event.partition);
    cursor.has_events = true;
    cursor.is_late = false;
    cursor.is_at_end = event.kind == kEnd;
    if (event.next <= cursor.position) return;
    KafkaVerifier::Claim& claim =
        claims.try_emplace(event.partition, cursor.last, OffsetSpan{cursor.position}).first->second;
    claim.offsets.end = cursor.position = event.next;
    if (event.kind == kRecord) cursor.last = claim.records.emplace_back(event.fingerprint);
  }

  // Ahead of the records, which may commit though the partition then stops.
  void tell_news_first(int32_t partition, std::vector<KafkaEvent>& events) {
    if (const auto news = cursors.at(partition).backlog.news(/*has_moved=*/false))
      events.insert(events.begin(),
                    {.kind = kCaughtUp, .partition = partition, .caught_up = *news});
  }

  void stop_at_last(std::vector<KafkaEvent>& events) {
    const int32_t partition = events.back().partition;
    consumer.stop(partition);
    if (events.back().kind != kExpired) return;
    cursors.at(partition).backlog.vouch();
    tell_news_first(partition, events);
  }

  // As if nothing of the claim had been fetched, so that the other partitions need not wait for it.
  void put_back(int32_t partition, const KafkaVerifier::Claim& claim,
                std::vector<KafkaEvent>& events) {
    std::erase_if(events, [&](const KafkaEvent& event) { return event.partition == partition; });
    Cursor& cursor = cursors.at(partition);
    cursor.position = claim.offsets.begin;
    cursor.last = claim.anchor;
    cursor.is_at_end = cursor.has_events = false;
    cursor.is_late = true;
    consumer.stop(partition);
    consumer.start(partition, cursor.position);
  }

  // A broker that is down stays so for many connections, and the others' partitions must not wait
  // for it each time. So a partition is read again only once its broker has answered.
  std::vector<int32_t> partitions_in_reach(KafkaReading& reading) {
    std::vector<int32_t> reached;
    for (const int32_t partition : std::set(consumer.started())) {
      const Cursor& cursor = cursors.at(partition);
      Result<bool> has_answered = capture([&] {
        return cursor.has_events || (!cursor.is_late && consumer.end_of(partition)) ||
               (Clock::now() >= cursor.checked + kSightingInterval &&
                verifier.has_answered(partition, cursor.position));
      });
      if (has_answered && *has_answered) reached.push_back(partition);
      if (has_answered) continue;
      consumer.stop(partition);
      reading.events.push_back(failure(partition, has_answered.error().what()));
      reading.lacks_broker = true;
    }
    return reached;
  }

  // librdkafka says nothing of a partition that is out of reach, or of a log that was replaced by
  // one of the same length. So those that are quiet get a claim of no records.
  void claim_quiet_partitions(const std::vector<int32_t>& partitions, Claims& claims) {
    const Time now = Clock::now();
    // Those that are behind mostly wait for their turn, and each look at one fetches a batch.
    bool has_one_behind = false;
    for (const int32_t partition : partitions) {
      if (claims.contains(partition)) continue;
      const Cursor& cursor = cursors.at(partition);
      const bool is_new_end = cursor.is_at_end && !cursor.anchor_checked;
      if (!is_new_end && now < cursor.checked + kSightingInterval) continue;
      if (!cursor.is_at_end &&
          (consumer.end_of(partition) > cursor.position || consumer.is_receiving())) {
        if (now < cursor.checked + kAnchorInterval || std::exchange(has_one_behind, true)) continue;
      }
      claims[partition] = {.anchor = cursor.last,
                           .offsets = {cursor.position, cursor.position},
                           .checks_past = cursor.anchor_checked < now - kAnchorInterval};
    }
  }

  // The id must be from after the fetch, wherever no anchor shows which log that came from.
  std::string topic_id_for(int32_t partition, Result<KafkaVerifier::Verdict>& verdict,
                           Time fetched) {
    if (!verdict) return "";
    std::string id = watch->id_since(verdict->is_emptied ? fetched : connected);
    // The brokers may have been away when they were last asked.
    const bool asks_again =
        id.empty() && !cursors.at(partition).backlog.caught_up().topic_id.empty();
    return asks_again ? watch->id_since(fetched, /*insists=*/true) : id;
  }

  std::optional<KafkaEvent> objection_to(int32_t partition, const KafkaVerifier::Claim& claim,
                                         Result<KafkaVerifier::Verdict>& verdict,
                                         const std::string& topic_id) const {
    const int64_t from = claim.offsets.begin;
    if (!verdict) return failure(partition, verdict.error().what());
    if (is_other_cluster(verifier.consumer())) return failure(partition, kOtherCluster);
    if (const auto log = verdict->outside) return out_of_range(partition, from, *log);
    if (verdict->is_other_log) return KafkaEvent{kRewound, partition};
    std::optional<RecordFingerprint> unknown = verdict->unknown_record;
    const Cursor& cursor = cursors.at(partition);
    const std::string& own_id = cursor.backlog.caught_up().topic_id;
    const bool has_ids = !own_id.empty();
    if (has_ids && topic_id != own_id) {
      return KafkaEvent{.kind = kOtherTopic,
                        .partition = partition,
                        .value = topic_id.empty() ? std::optional<Bytes>(kNoTopicId) : std::nullopt,
                        .fingerprint = claim.anchor.value_or(nothing_before(from))};
    }
    const bool may_be_new = verdict->has_no_past ||
                            (verdict->is_emptied && !has_ids && !cursor.backlog.is_vouched_for());
    if (may_be_new && cursor.seen < Clock::now() - kUnbrokenWatch) {
      unknown = nothing_before(from);
    }
    if (!unknown) return std::nullopt;
    return KafkaEvent{.kind = kUnproven, .partition = partition, .fingerprint = *unknown};
  }

  // It is from the first gap that may have held a tombstone.
  std::optional<BacklogAge::Doubt> doubt_about(int32_t partition,
                                               const KafkaVerifier::Claim& claim) {
    if (!first_gap(claim, 0)) return std::nullopt;
    watch->look_at_settings(consumer, partition, 2 * kWatchInterval);
    BacklogAge& backlog = cursors.at(partition).backlog;
    backlog.note_settings(watch->recent_settings());
    if (!claim.anchor) backlog.begin_first_reading();
    const auto doubt = backlog.doubt_about_gaps(/*is_first_batch=*/!claim.anchor);
    const std::optional<Gap> gap = doubt ? first_gap(claim, doubt->from) : std::nullopt;
    if (!gap) return std::nullopt;
    return BacklogAge::Doubt{std::max(gap->offsets.begin, doubt->from), doubt->reason};
  }

  std::vector<KafkaEvent> objections_to_gaps(const std::vector<int32_t>& partitions,
                                             const Claims& claims) {
    std::vector<KafkaEvent> objections;
    OffsetSpans spans;
    std::map<int32_t, std::string> reasons;
    for (const int32_t partition : partitions) {
      auto doubt = capture([&] { return doubt_about(partition, claims.at(partition)); });
      if (!doubt) objections.push_back(failure(partition, doubt.error().what()));
      if (!doubt || !*doubt) continue;
      spans[partition] = {(*doubt)->from, claims.at(partition).offsets.end};
      reasons[partition] = (*doubt)->reason;
    }
    if (spans.empty()) return objections;
    if (!hole_finder)
      hole_finder.emplace(source, room, kHoleFetchWait, KafkaConsumer::Sees::kAborted);
    for (auto& [partition, hole] : hole_finder->first_holes(spans)) {
      if (!hole) objections.push_back(failure(partition, hole.error().what()));
      if (!hole || !*hole) continue;
      if (const std::optional<Gap> gap = first_gap(claims.at(partition), **hole))
        objections.push_back(
            {kOldGap, partition, gap->offsets.end, {}, reasons.at(partition), gap->anchor});
    }
    holes_sought = Clock::now();
    return objections;
  }

  void accept(int32_t partition, const KafkaVerifier::Claim& claim, Time began,
              KafkaReading& reading) {
    Cursor& cursor = cursors.at(partition);
    cursor.seen = began;
    cursor.checked = Clock::now();
    if (claim.checks_past) cursor.anchor_checked = cursor.checked;
    const std::optional<int64_t> end = verifier.consumer().end_of(partition);
    if (!end) return;
    reading.sightings[partition] = {began, *end};
    cursor.backlog.note(cursor.position, *end, Clock::now() - began);
    if (const auto news = cursor.backlog.news(claim.offsets.begin < claim.offsets.end)) {
      reading.events.push_back({.kind = kCaughtUp, .partition = partition, .caught_up = *news});
    }
  }

  // Replaces the events of each partition whose claim does not hold.
  void verify(const Claims& claims, KafkaReading& reading) {
    std::vector<KafkaEvent>& events = reading.events;
    const auto object = [&](const KafkaEvent& objection) {
      std::erase_if(events, [&](const KafkaEvent& event) {
        const bool comes_first =
            objection.kind == kOldGap && event.kind != kEnd && event.next < objection.next;
        return event.partition == objection.partition && !comes_first;
      });
      events.push_back(objection);
      stop_at_last(events);
    };
    const Time began = Clock::now();
    std::vector<int32_t> verified;
    for (auto& [partition, verdict] : verifier.verify(claims, cursors.size() > 1)) {
      const KafkaVerifier::Claim& claim = claims.at(partition);
      if (verdict && verdict->is_late) {
        put_back(partition, claim, events);
        continue;
      }
      const std::string topic_id = topic_id_for(partition, verdict, began);
      if (const auto objection = objection_to(partition, claim, verdict, topic_id)) {
        object(*objection);
        reading.lacks_broker |= !verdict && verdict.error().code() == ErrorCode::kUnreachable;
        continue;
      }
      Cursor& cursor = cursors.at(partition);
      if (verdict->has_no_past) {
        const RecordFingerprint anchor = nothing_before(claim.offsets.begin);
        events.insert(events.begin(),
                      {.kind = kEmptied, .partition = partition, .fingerprint = anchor});
        if (claim.records.empty()) cursor.last = anchor;
      }
      cursor.backlog.note_settings(watch->recent_settings());
      if (!claim.anchor) cursor.backlog.begin_first_reading();
      cursor.backlog.note_sighting(topic_id);
      tell_news_first(partition, events);
      verified.push_back(partition);
    }
    std::ranges::for_each(objections_to_gaps(verified, claims), object);
    for (const int32_t partition : verified) {
      accept(partition, claims.at(partition), began, reading);
    }
    if (holes_sought < began - kHoleFinderLife) hole_finder.reset();
  }

  std::shared_ptr<TopicWatch> watch;
  const KafkaSource& source = watch->source();
  const Time connected = Clock::now();
  FetchRoom room;
  KafkaConsumer consumer;
  KafkaVerifier verifier;
  std::optional<KafkaConsumer> hole_finder;  // Only while there are gaps in doubt.
  Time holes_sought;
  std::map<int32_t, Cursor> cursors;
  int32_t watched_partition = 0;  // Whose leader `tend_watch` asks.
};

KafkaClient::KafkaClient(std::shared_ptr<TopicWatch> watch, FetchRoom room)
    : impl_(std::make_unique<Impl>(std::move(watch), room)) {}

KafkaClient::~KafkaClient() = default;

TopicShape KafkaClient::shape() {
  return impl_->consumer.shape();
}

void KafkaClient::tend_watch(const TopicShape& shape) {
  TopicWatch& watch = *impl_->watch;
  watch.note_brokers(shape.addresses);
  int32_t& partition = impl_->watched_partition;
  if (!capture([&] { watch.look_at_settings(impl_->consumer, partition, kWatchInterval); }))
    partition = (partition + 1) % std::max(1, shape.partitions);
  watch.id_since(std::max(impl_->connected, Clock::now() - kWatchInterval));
}

TopicSurvey KafkaClient::survey(const ChooseOffsets& choose) {
  const TopicShape topic = shape();
  std::vector<int32_t> partitions(topic.partitions);
  std::iota(partitions.begin(), partitions.end(), 0);
  if (impl_->is_other_cluster(impl_->consumer))
    throw Error(ErrorCode::kUnavailable, "{}", kOtherCluster);
  if (choose) tend_watch(topic);
  OffsetSpans spans = impl_->consumer.bounds(partitions);
  TopicSurvey survey{impl_->consumer.cluster_id(), topic, spans};
  if (!choose) return survey;
  survey.topic_id = impl_->watch->id_since(impl_->connected);
  survey.settings = impl_->watch->recent_settings();
  survey.offsets = choose(spans);
  for (auto& [partition, span] : spans) {
    span.end = survey.offsets.at(partition);
  }
  survey.last_records = impl_->verifier.last_records(std::move(spans));
  return survey;
}

void KafkaClient::start(const StreamInfo& stream, int32_t partition, Time seen) {
  Impl::Cursor cursor{.position = stream.offset_of(partition), .seen = seen};
  if (stream.last_records.contains(partition)) cursor.last = stream.last_records.at(partition);
  // The log has none if the topic has gained the partition, or the stream is of 0.4.
  cursor.backlog = stream.caught_up.contains(partition) ? BacklogAge(stream.caught_up.at(partition))
                                                        : BacklogAge::undated(cursor.position);
  impl_->consumer.start(partition, cursor.position);
  impl_->cursors[partition] = cursor;
}

void KafkaClient::stop(int32_t partition) {
  impl_->consumer.stop(partition);
}

KafkaReading KafkaClient::read(size_t most_records, size_t most_bytes) {
  KafkaReading reading;
  std::vector<KafkaEvent>& events = reading.events;
  Impl::Claims claims;
  Time deadline = Clock::now() + kIdleWait;
  for (size_t bytes = 0; events.size() < most_records && bytes < most_bytes;) {
    const KafkaConsumer::Message message = impl_->consumer.next(deadline - Clock::now());
    if (!message) break;
    if (events.empty()) deadline = Clock::now() + kLinger;
    const int64_t position = impl_->cursors.at(message->partition).position;
    const KafkaEvent& event = events.emplace_back(impl_->event_of(*message, position));
    if (event.kind == kRecord || event.kind == kEnd) {
      impl_->advance(event, claims);
    } else {
      impl_->stop_at_last(events);
    }
    bytes += message->len + message->key_len;
  }
  if (!events.empty() && impl_->is_other_cluster(impl_->consumer)) {
    for (KafkaEvent& event : events) {
      event = failure(event.partition, kOtherCluster);
    }
    return reading;
  }
  impl_->claim_quiet_partitions(impl_->partitions_in_reach(reading), claims);
  impl_->verify(claims, reading);
  const auto has_events = [&](int32_t partition) {
    return impl_->cursors.at(partition).has_events;
  };
  reading.may_be_passing_over =
      !std::ranges::all_of(impl_->consumer.started(), has_events) && impl_->consumer.is_busy();
  return reading;
}

}  // namespace chunkwise
