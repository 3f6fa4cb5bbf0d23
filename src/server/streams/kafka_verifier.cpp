#include "server/streams/kafka_verifier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <span>

namespace chunkwise {
namespace {

// The fetch that librdkafka sends ahead holds up the next reading for this long.
constexpr Duration kFetchWait = 5ms;
constexpr Duration kLeastPatience = 500ms;
constexpr int kPatiencePerWait = 4;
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
    const std::map<int32_t, Claim>& claims, bool is_in_haste) {
  OffsetSpans spans;
  for (const auto& [partition, claim] : claims) {
    spans[partition] = with_anchor(claim);
  }
  std::map<int32_t, Result<Verdict>> verdicts;
  for (auto& each : read(spans, is_in_haste ? patience() : KafkaConsumer::kAnswerTime)) {
    const int32_t partition = each.first;
    const auto verdict = [&] {
      return judge(partition, claims.at(partition), std::move(each.second));
    };
    verdicts.emplace(partition, capture(verdict));
  }
  return verdicts;
}

Duration KafkaVerifier::patience() const {
  return std::clamp<Duration>(kPatiencePerWait * longest_wait_.value_or(KafkaConsumer::kAnswerTime),
                              kLeastPatience, KafkaConsumer::kAnswerTime);
}

KafkaVerifier::Verdict KafkaVerifier::judge(int32_t partition, const Claim& claim,
                                            Reading reading) {
  if (reading.is_late) return {.is_late = true};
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
  if (has_anchor || !claim.checks_past) return {};
  const OffsetSpan log = span.begin == 0 ? OffsetSpan{} : bounds();
  const auto earlier = last_records({{partition, {log.begin, span.begin}}});
  if (!earlier.empty()) return {.unknown_record = earlier.at(partition)};
  return {.has_no_past = claim.anchor && claim.anchor != nothing_before(claim.anchor->offset),
          .is_emptied = log.begin > 0};
}

bool KafkaVerifier::has_answered(int32_t partition, int64_t offset) {
  if (answered_.contains(partition) ||
      (!late_.contains(partition) && consumer_.end_of(partition))) {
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

void KafkaVerifier::note_answer(int32_t partition) {
  answered_.insert(partition);
  // Its broker was only slow, and must not be given up on each time.
  if (late_.erase(partition) > 0) longest_wait_ = patience();
}

// Partitions are started afresh, so nothing that it gives was fetched before the call.
std::map<int32_t, KafkaVerifier::Reading> KafkaVerifier::read(const OffsetSpans& spans,
                                                              Duration patience) {
  const auto end_hail = [&](const rd_kafka_message_t& message) {
    note_answer(message.partition);
    consumer_.stop(message.partition);
  };
  // This also drops what was fetched ahead, which would count against the queue's size.
  while (const KafkaConsumer::Message message = consumer_.next(0s)) {
    end_hail(*message);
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
  for (Time since = std::chrono::steady_clock::now(); !awaited.empty();) {
    const KafkaConsumer::Message message = consumer_.next(patience);
    if (!message && !consumer_.is_busy(patience)) break;
    if (!message) continue;
    if (!awaited.contains(message->partition)) {
      end_hail(*message);
      continue;
    }
    const Time now = std::chrono::steady_clock::now();
    longest_wait_ = std::max<Duration>(longest_wait_.value_or(0s), now - std::exchange(since, now));
    note_answer(message->partition);
    Reading& reading = readings[message->partition];
    const int64_t end = spans.at(message->partition).end;
    if (message->err == RD_KAFKA_RESP_ERR_NO_ERROR) {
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
    if (patience == KafkaConsumer::kAnswerTime) continue;
    readings[partition].is_late = true;
    answered_.erase(partition);
    late_.insert(partition);
  }
  return readings;
}

const std::vector<RecordFingerprint>& KafkaVerifier::Reading::whole() const {
  if (failure) throw Error(*failure);
  return records;
}

}  // namespace chunkwise
