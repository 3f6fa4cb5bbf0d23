#include "server/streams/kafka_verifier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <span>

namespace chunkwise {
namespace {

// The fetch that librdkafka sends ahead holds up the next reading for this long.
constexpr Duration kFetchWait = 5ms;
constexpr int64_t kFirstStepBack = 16;
constexpr int64_t kLongestStepBack = 1 << 16;

OffsetSpan with_anchor(const KafkaVerifier::Claim& claim) {
  return {claim.anchor && claim.checks_past ? claim.anchor->offset : claim.offsets.begin,
          claim.offsets.end};
}

Error silence_error(const KafkaConsumer& consumer) {
  return {ErrorCode::kUnreachable,
          "cannot read the topic '{}': no broker answers for the partition", consumer.topic()};
}

}  // namespace

KafkaVerifier::KafkaVerifier(const KafkaSource& source, FetchRoom room)
    : consumer_(source, room, kFetchWait) {}

std::map<int32_t, Result<KafkaVerifier::Verdict>> KafkaVerifier::verify(
    const std::map<int32_t, Claim>& claims) {
  OffsetSpans spans;
  for (const auto& [partition, claim] : claims) {
    spans[partition] = with_anchor(claim);
  }
  std::map<int32_t, Result<Verdict>> verdicts;
  for (auto& each : read(spans)) {
    const int32_t partition = each.first;
    const auto verdict = [&] {
      return judge(partition, claims.at(partition), std::move(each.second));
    };
    verdicts.emplace(partition, capture(verdict));
  }
  return verdicts;
}

KafkaVerifier::Verdict KafkaVerifier::judge(int32_t partition, const Claim& claim,
                                            Reading reading) {
  const auto bounds = [&] { return consumer_.bounds({partition}).at(partition); };
  OffsetSpan span = with_anchor(claim);
  if (reading.is_out_of_range) {  // The anchor may have expired.
    const OffsetSpan log = bounds();
    if (claim.offsets.begin < log.begin || claim.offsets.begin > log.end) return {.outside = log};
    span.begin = std::max(span.begin, log.begin);
    reading = read({{partition, span}}).at(partition);
  }
  const std::vector<RecordFingerprint>& found = reading.whole();
  const bool has_anchor = !found.empty() && found.front() == claim.anchor;
  const auto rest = std::span(found).subspan(has_anchor ? 1 : 0);
  if (!rest.empty() && rest.front().offset < claim.offsets.begin) return {.is_other_log = true};
  if (!std::ranges::equal(rest, claim.records)) {
    throw Error(ErrorCode::kUnavailable, "its records changed while they were being read");
  }
  if (has_anchor) return {.anchor_time = reading.first_time};
  if (!claim.checks_past) return {};
  const OffsetSpan log = span.begin == 0 ? OffsetSpan{} : bounds();
  const auto earlier = last_records({{partition, {log.begin, span.begin}}});
  if (!earlier.empty()) return {.unknown_record = earlier.at(partition)};
  return {.has_no_past = claim.anchor && claim.anchor != nothing_before(claim.anchor->offset),
          .is_refilled = log.begin > 0 && log.end > claim.offsets.begin};
}

bool KafkaVerifier::has_answered(int32_t partition, int64_t offset) {
  if (answered_.contains(partition) || consumer_.end_of(partition)) {
    consumer_.stop(partition);
    return true;
  }
  const Time now = std::chrono::steady_clock::now();
  if (!consumer_.started().contains(partition)) {
    consumer_.start(partition, offset);
    hailed_[partition] = now;
  }
  if (now < hailed_.at(partition) + KafkaConsumer::kAnswerTime || consumer_.is_held_up())
    return false;
  consumer_.stop(partition);
  throw silence_error(consumer_);
}

std::map<int32_t, RecordFingerprint> KafkaVerifier::last_records(OffsetSpans spans) {
  std::map<int32_t, RecordFingerprint> last;
  for (int64_t step = kFirstStepBack; true; step = std::min(4 * step, kLongestStepBack)) {
    OffsetSpans tails;
    for (auto& [partition, span] : spans) {
      if (span.begin >= span.end || last.contains(partition)) continue;
      const int64_t cut = std::max(span.begin, span.end - step);
      tails[partition] = {cut, std::exchange(span.end, cut)};
    }
    if (tails.empty()) return last;
    for (const auto& [partition, reading] : read(tails)) {
      if (!reading.whole().empty()) last[partition] = reading.records.back();
    }
  }
}

// Partitions are started afresh, so nothing that it gives was fetched before the call.
std::map<int32_t, KafkaVerifier::Reading> KafkaVerifier::read(const OffsetSpans& spans) {
  const auto note_answer = [&](const rd_kafka_message_t& message) {
    answered_.insert(message.partition);
    consumer_.stop(message.partition);
  };
  // This also drops what was fetched ahead, which would count against the queue's size.
  while (const KafkaConsumer::Message message = consumer_.next(0s)) {
    note_answer(*message);
  }
  std::set<int32_t> awaited;
  const absl::Cleanup stop = [&] {
    for (const int32_t partition : awaited) {
      consumer_.stop(partition);
    }
  };
  for (const auto& [partition, span] : spans) {
    consumer_.stop(partition);
    consumer_.start(partition, span.begin);
    awaited.insert(partition);
  }
  std::map<int32_t, Reading> readings;
  while (!awaited.empty()) {
    const KafkaConsumer::Message message = consumer_.next(KafkaConsumer::kAnswerTime);
    if (!message && !consumer_.is_busy()) break;
    if (!message) continue;
    if (!awaited.contains(message->partition)) {
      note_answer(*message);
      continue;
    }
    Reading& reading = readings[message->partition];
    const int64_t end = spans.at(message->partition).end;
    if (message->err == RD_KAFKA_RESP_ERR_NO_ERROR) {
      if (reading.records.empty())
        reading.first_time = rd_kafka_message_timestamp(message.get(), nullptr);
      if (message->offset < end) reading.records.push_back(fingerprint_of(*message));
      if (message->offset + 1 < end) continue;
    } else if (message->err != RD_KAFKA_RESP_ERR__PARTITION_EOF || message->offset < end) {
      reading.failure = Error(ErrorCode::kUnavailable, "cannot check the topic's records: {}",
                              rd_kafka_message_errstr(message.get()));
      reading.is_out_of_range = message->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET ||
                                message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
    }
    consumer_.stop(message->partition);
    awaited.erase(message->partition);
  }
  for (const int32_t partition : awaited) {
    readings[partition].failure = silence_error(consumer_);
  }
  return readings;
}

const std::vector<RecordFingerprint>& KafkaVerifier::Reading::whole() const {
  if (failure) throw Error(*failure);
  return records;
}

}  // namespace chunkwise
