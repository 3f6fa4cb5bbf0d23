#include "server/streams/topic_watch.h"

#include <absl/strings/str_split.h>

#include "server/streams/kafka_consumer.h"

namespace chunkwise {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint16_t kFirstMetadataWithIds = 10;
constexpr size_t kIdBytes = 16;
// Brokers that give no ids may be upgraded.
constexpr Duration kUnservedLife = 10min;
constexpr Duration kSettingsLife = 1min;

std::string read_topic_id(BrokerLink& link, const std::string& topic) {
  const Bytes no_id(kIdBytes, '\0');
  // A name has up to 249 bytes, so its length, plus one, takes one or two as a varint.
  Bytes length(1, static_cast<char>(topic.size() + 1));
  if (topic.size() + 1 > 127) length += '\1';
  // No tags, and a list of one topic. Then no tags, three flags that are off, and no tags.
  const Bytes request = Bytes{0, 2} + no_id + length + topic + Bytes(5, '\0');
  KafkaReply reply = link.call(BrokerLink::Request::kMetadata, kFirstMetadataWithIds, request);
  reply.skip_tags();
  reply.take(4);  // The throttle's time.
  for (size_t brokers = reply.length(); brokers > 0; --brokers) {
    reply.take(4);  // Its id, host, port and rack.
    reply.text();
    reply.take(4);
    reply.text();
    reply.skip_tags();
  }
  reply.text();  // The cluster's id, and its controller.
  reply.take(4);
  if (reply.length() != 1 || reply.number(2) != 0 || reply.text() != topic) return "";
  const Bytes id = reply.take(kIdBytes);
  return id == no_id ? "" : id;
}

}  // namespace

std::string TopicWatch::id_since(Time time, bool insists) {
  const auto known = [&] {
    const std::lock_guard lock(mutex_);
    return id_asked_ >= time ? std::optional(id_) : std::nullopt;
  };
  if (auto id = known()) return *id;
  const std::lock_guard asking(link_mutex_);
  if (auto id = known()) return *id;
  const Time began = Clock::now();
  if (insists) unserved_until_ = Time::min();
  const std::string id = ask_id();
  const std::lock_guard lock(mutex_);
  id_asked_ = began;
  return id_ = id;
}

void TopicWatch::note_brokers(std::vector<std::string> addresses) {
  const std::lock_guard lock(mutex_);
  brokers_ = std::move(addresses);
}

// Over the link that it has, and then from each broker in turn.
std::string TopicWatch::ask_id() {
  if (!BrokerLink::can_log_in(source_) || Clock::now() < unserved_until_) return "";
  std::vector<std::string> brokers =
      absl::StrSplit(source_.brokers, absl::ByAnyChar(", "), absl::SkipEmpty());
  for (const std::lock_guard lock(mutex_); const std::string& address : brokers_) {
    if (std::ranges::count(brokers, address) == 0) brokers.push_back(address);
  }
  size_t too_old = 0;
  const auto ask = [&] {
    if (!link_) {
      link_.emplace(source_, brokers[next_broker_++ % brokers.size()]);
      if (!link_->serves(BrokerLink::Request::kMetadata, kFirstMetadataWithIds)) {
        ++too_old;
        return std::string();
      }
      link_->log_in();
    }
    return read_topic_id(*link_, source_.topic);
  };
  for (size_t tries = brokers.size() + link_.has_value(); tries > 0; --tries) {
    if (Result<std::string> id = capture(ask); id && !id->empty()) return id.take();
    link_.reset();
  }
  if (too_old > 0) unserved_until_ = Clock::now() + kUnservedLife;
  return "";
}

void TopicWatch::look_at_settings(KafkaConsumer& consumer, int32_t partition, Duration age) {
  const Time began = Clock::now();
  if (const std::lock_guard lock(mutex_);
      !settings_.empty() && settings_.back().first > began - age)
    return;
  const auto told = consumer.topic_settings(partition);
  const std::lock_guard lock(mutex_);
  settings_.emplace_back(Clock::now(), TombstoneSettings::of(told));
  while (settings_.front().first < began - kSettingsLife) {
    settings_.pop_front();
  }
}

std::vector<TombstoneSettings> TopicWatch::recent_settings() const {
  std::vector<TombstoneSettings> recent;
  const Time oldest = Clock::now() - kSettingsLife;
  const std::lock_guard lock(mutex_);
  for (const auto& [time, settings] : settings_) {
    if (time > oldest) recent.push_back(settings);
  }
  return recent;
}

}  // namespace chunkwise
