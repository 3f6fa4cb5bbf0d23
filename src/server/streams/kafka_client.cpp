#include "server/streams/kafka_client.h"

#include <numeric>

#include "server/streams/kafka_verifier.h"

namespace chunkwise {
namespace {

using enum KafkaEvent::Kind;

constexpr Duration kFetchWait = 100ms;
constexpr Duration kIdleWait = 200ms;
// From a batch's first record on.
constexpr Duration kLinger = 20ms;
constexpr const char* kOtherCluster =
    "the brokers are of another Kafka cluster than the stream's offsets; to move there, remove the "
    "stream, and add it again with --from";

std::optional<Bytes> copy_of(const void* bytes, size_t size) {
  if (bytes == nullptr) return std::nullopt;
  return Bytes(static_cast<const char*>(bytes), size);
}

KafkaEvent failure(int32_t partition, const char* cause) {
  return {kFailure, partition, 0, {}, cause};
}

}  // namespace

struct KafkaClient::Impl {
  using Claims = std::map<int32_t, KafkaVerifier::Claim>;

  struct Cursor {
    int64_t position = 0;
    std::optional<RecordFingerprint> last;
  };

  Impl(const KafkaSource& source, uint64_t queue_bytes)
      : own_cluster(source.cluster_id),
        consumer(source, queue_bytes, kFetchWait),
        verifier(source, queue_bytes) {}

  bool is_other_cluster() const {
    return !own_cluster.empty() && consumer.cluster_id() != own_cluster;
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
      if (position < log->begin) return {kExpired, partition, log->begin, {}, {}, {log->begin}};
      if (position > log->end) return {kRewound, partition};
    }
    return failure(partition, rd_kafka_message_errstr(&message));
  }

  void advance(const KafkaEvent& event, Claims& claims) {
    Cursor& cursor = cursors.at(event.partition);
    if (event.next <= cursor.position) return;
    KafkaVerifier::Claim& claim =
        claims.try_emplace(event.partition, cursor.last, OffsetSpan{cursor.position}).first->second;
    claim.offsets.end = cursor.position = event.next;
    if (event.kind == kRecord) cursor.last = claim.records.emplace_back(event.fingerprint);
  }

  // Replaces the events of each partition whose claim does not hold.
  void verify(const Claims& claims, std::vector<KafkaEvent>& events) {
    const auto replace = [&](KafkaEvent objection) {
      std::erase_if(events,
                    [&](const auto& each) { return each.partition == objection.partition; });
      consumer.stop(objection.partition);
      events.push_back(std::move(objection));
    };
    for (auto& [partition, verdict] : verifier.verify(claims)) {
      if (!verdict) {
        replace(failure(partition, verdict.error().what()));
      } else if (verdict->is_other_log) {
        replace({kRewound, partition});
      } else if (const auto unknown = verdict->unknown_record) {
        replace({.kind = kUnproven, .partition = partition, .fingerprint = *unknown});
      }
    }
  }

  std::string own_cluster;
  KafkaConsumer consumer;
  KafkaVerifier verifier;
  std::map<int32_t, Cursor> cursors;
};

KafkaClient::KafkaClient(const KafkaSource& source, uint64_t queue_bytes)
    : impl_(std::make_unique<Impl>(source, queue_bytes)) {}

KafkaClient::~KafkaClient() = default;

int32_t KafkaClient::count_partitions() {
  return impl_->consumer.count_partitions();
}

TopicSurvey KafkaClient::survey(const ChooseOffsets& choose) {
  std::vector<int32_t> partitions(count_partitions());
  std::iota(partitions.begin(), partitions.end(), 0);
  if (impl_->is_other_cluster()) throw Error(ErrorCode::kUnavailable, "{}", kOtherCluster);
  OffsetSpans spans = impl_->consumer.bounds(partitions);
  TopicSurvey survey{impl_->consumer.cluster_id()};
  if (!choose) return survey;
  survey.offsets = choose(spans);
  for (auto& [partition, span] : spans) {
    span.end = survey.offsets.at(partition);
  }
  survey.last_records = impl_->verifier.last_records(std::move(spans));
  return survey;
}

void KafkaClient::start(int32_t partition, int64_t offset, std::optional<RecordFingerprint> last) {
  impl_->consumer.start(partition, offset);
  impl_->cursors[partition] = {offset, last};
}

void KafkaClient::stop(int32_t partition) {
  impl_->consumer.stop(partition);
}

std::vector<KafkaEvent> KafkaClient::read(size_t most_records, size_t most_bytes) {
  using Clock = std::chrono::steady_clock;
  std::vector<KafkaEvent> events;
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
      stop(event.partition);
    }
    bytes += message->len + message->key_len;
  }
  if (!events.empty() && impl_->is_other_cluster()) {
    for (KafkaEvent& event : events) {
      event = failure(event.partition, kOtherCluster);
    }
    return events;
  }
  impl_->verify(claims, events);
  return events;
}

std::optional<int64_t> KafkaClient::end_of(int32_t partition) const {
  return impl_->consumer.end_of(partition);
}

}  // namespace chunkwise
