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
  return {claim.anchor ? claim.anchor->offset : claim.offsets.begin, claim.offsets.end};
}

}  // namespace

KafkaVerifier::KafkaVerifier(const KafkaSource& source, uint64_t queue_bytes)
    : consumer_(source, queue_bytes, kFetchWait) {}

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
  const auto first_offset = [&] { return consumer_.bounds({partition}).at(partition).begin; };
  OffsetSpan span = with_anchor(claim);
  if (reading.is_out_of_range) {  // The anchor may have expired.
    span.begin = std::clamp(first_offset(), span.begin, claim.offsets.begin);
    reading = read({{partition, span}}).at(partition);
  }
  const std::vector<RecordFingerprint>& found = reading.whole();
  const bool has_anchor = !found.empty() && found.front() == claim.anchor;
  const auto rest = std::span(found).subspan(has_anchor ? 1 : 0);
  if (!rest.empty() && rest.front().offset < claim.offsets.begin) return {.is_other_log = true};
  if (!std::ranges::equal(rest, claim.records)) {
    throw Error(ErrorCode::kUnavailable, "its records changed while they were being read");
  }
  if (has_anchor || span.begin == 0) return {};
  // Whichever log this is, nothing is passed over if it has no earlier record.
  const auto earlier = last_records({{partition, {first_offset(), span.begin}}});
  return earlier.empty() ? Verdict{} : Verdict{.unknown_record = earlier.at(partition)};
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
  consumer_.next(0s);  // Drops what was fetched ahead, which would count against the queue's size.
  const absl::Cleanup stop = [&] { consumer_.stop_all(); };
  for (const auto& [partition, span] : spans) {
    consumer_.start(partition, span.begin);
  }
  std::map<int32_t, Reading> readings;
  while (!consumer_.started().empty()) {
    const uint64_t fetches = consumer_.large_fetches();
    const KafkaConsumer::Message message = consumer_.next(KafkaConsumer::kAnswerTime);
    if (!message && consumer_.large_fetches() == fetches) break;
    if (!message) continue;
    Reading& reading = readings[message->partition];
    const int64_t end = spans.at(message->partition).end;
    if (message->err == RD_KAFKA_RESP_ERR_NO_ERROR) {
      if (message->offset < end) reading.records.push_back(fingerprint_of(*message));
      if (message->offset + 1 < end) continue;
    } else if (message->err != RD_KAFKA_RESP_ERR__PARTITION_EOF || message->offset < end) {
      reading.failure = rd_kafka_message_errstr(message.get());
      reading.is_out_of_range = message->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET;
    }
    consumer_.stop(message->partition);
  }
  for (const int32_t partition : consumer_.started()) {
    readings[partition].failure = "a partition's broker does not answer";
  }
  return readings;
}

const std::vector<RecordFingerprint>& KafkaVerifier::Reading::whole() const {
  if (failure.empty()) return records;
  throw Error(ErrorCode::kUnavailable, "cannot check the topic's records: {}", failure);
}

}  // namespace chunkwise
