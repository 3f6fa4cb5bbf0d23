#include "server/streams/kafka_consumer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <span>

#include "base/checksum.h"
#include "base/error.h"

namespace chunkwise {
namespace {

constexpr int kAnswerMilliseconds = KafkaConsumer::kAnswerTime / 1ms;
constexpr int kReplyMilliseconds = 60'000;
constexpr int kFirstVersionWithSoundScram = 0x02060100;
constexpr uint64_t kBytesPerQueuedRecord = 512;
// librdkafka unpacks each reply whole, whatever room its queue has. A short record takes a byte or
// two when it is compressed, and some hundreds there.
constexpr uint64_t kUnpackedPerFetchedByte = 256;
constexpr uint64_t kLeastFetchBytes = 2 << 10;
constexpr uint64_t kLeastPartitionFetchBytes = 64;
// Holes are sought in so many partitions at once. Each has a queue, and they share the room.
constexpr size_t kHoleSearches = 16;
constexpr int kStallMilliseconds = 100;
constexpr size_t kErrorBytes = 512;

// Others could load code into a node, run a command, or undo what exactly-once rests on.
constexpr std::string_view kAllowedProperties[] = {"client.id",
                                                   "client.rack",
                                                   "enable.ssl.certificate.verification",
                                                   "sasl.kerberos.service.name",
                                                   "sasl.mechanism",
                                                   "sasl.mechanisms",
                                                   "sasl.password",
                                                   "sasl.username",
                                                   "security.protocol",
                                                   "ssl.ca.location",
                                                   "ssl.ca.pem",
                                                   "ssl.certificate.location",
                                                   "ssl.certificate.pem",
                                                   "ssl.cipher.suites",
                                                   "ssl.crl.location",
                                                   "ssl.endpoint.identification.algorithm",
                                                   "ssl.key.location",
                                                   "ssl.key.password",
                                                   "ssl.key.pem",
                                                   "ssl.keystore.location",
                                                   "ssl.keystore.password"};

std::map<std::string, std::string> properties_for(const KafkaSource& source, FetchRoom room,
                                                  Duration fetch_wait, KafkaConsumer::Sees sees) {
  for (const auto& [name, value] : source.properties) {
    if (std::ranges::count(kAllowedProperties, name) > 0) continue;
    throw Error(ErrorCode::kInvalidInput, "a stream cannot set '{}'; it takes: {}", name,
                fmt::join(kAllowedProperties, ", "));
  }
  // A broker sends its first batch whole, however little is asked for.
  const uint64_t fetch_bytes =
      std::max(room.queue_bytes / kUnpackedPerFetchedByte,
               kLeastFetchBytes + room.partitions * kLeastPartitionFetchBytes);
  const bool seeks_holes = sees == KafkaConsumer::Sees::kAborted;
  const size_t at_once = seeks_holes ? std::min(room.partitions, kHoleSearches) : room.partitions;
  const uint64_t queue_bytes = room.queue_bytes / (seeks_holes ? at_once : 1);
  std::map<std::string, std::string> all = source.properties;
  all.insert({{"bootstrap.servers", source.brokers},
              {"client.id", "chunkwise"},
              {"isolation.level", seeks_holes ? "read_uncommitted" : "read_committed"},
              {"consume.callback.max.messages", "1"},
              {"auto.offset.reset", "error"},
              {"enable.partition.eof", "true"},
              {"auto.commit.enable", "false"},
              {"enable.auto.commit", "false"},
              {"enable.auto.offset.store", "false"},
              {"allow.auto.create.topics", "false"},
              {"check.crcs", "true"},
              {"sasl.kerberos.min.time.before.relogin", "0"},  // Or it runs kinit in a shell.
              {"socket.timeout.ms", fmt::to_string(kReplyMilliseconds)},
              {"fetch.wait.max.ms", fmt::to_string(fetch_wait / 1ms)},
              {"fetch.error.backoff.ms", "100"},
              {"reconnect.backoff.max.ms", "2000"},
              {"fetch.max.bytes", fmt::to_string(fetch_bytes)},
              {"message.max.bytes", fmt::to_string(fetch_bytes)},  // The least for the above.
              {"max.partition.fetch.bytes", fmt::to_string(fetch_bytes / at_once)},
              {"queued.min.messages", fmt::to_string(1 + queue_bytes / kBytesPerQueuedRecord)},
              {"queued.max.messages.kbytes", fmt::to_string(1 + (queue_bytes >> 10))}});
  return all;
}

using Settings = KafkaConsumer::Owned<rd_kafka_conf_t>;

Settings settings_with(const std::map<std::string, std::string>& properties) {
  std::array<char, kErrorBytes> error{};
  Settings settings(rd_kafka_conf_new(), rd_kafka_conf_destroy);
  for (const auto& [name, value] : properties) {
    if (rd_kafka_conf_set(settings.get(), name.c_str(), value.c_str(), error.data(),
                          error.size()) != RD_KAFKA_CONF_OK) {
      throw Error(ErrorCode::kInvalidInput, "{}", error.data());
    }
  }
  rd_kafka_conf_set_log_cb(settings.get(), nullptr);
  return settings;
}

// A client that starts owns the settings.
KafkaConsumer::Owned<rd_kafka_t> start_client(rd_kafka_conf_t* settings) {
  std::array<char, kErrorBytes> error{};
  rd_kafka_t* const client = rd_kafka_new(RD_KAFKA_CONSUMER, settings, error.data(), error.size());
  if (client == nullptr) throw Error(ErrorCode::kInvalidInput, "{}", error.data());
  return {client, rd_kafka_destroy};
}

// A client that fails to start frees the interceptors of its settings, which can then only be
// leaked. So one without interceptors, and with no broker to call, meets the failure first.
void require_that_client_starts(std::map<std::string, std::string> properties) {
  properties.erase("bootstrap.servers");
  Settings settings = settings_with(properties);
  const auto trial = start_client(settings.get());
  std::ignore = settings.release();
}

// A broker refuses the faulty nonce in the same words as a wrong password.
std::string login_advice_for(const KafkaSource& source) {
  const bool uses_scram = std::ranges::any_of(source.properties, [](const auto& each) {
    return each.first.starts_with("sasl.mechanism") && each.second.starts_with("SCRAM");
  });
  if (!uses_scram || rd_kafka_version() >= kFirstVersionWithSoundScram) return "";
  return fmt::format(
      ". If the password is right, the cause is this node's librdkafka {}, whose SCRAM nonce Kafka "
      "4 refuses: give the nodes librdkafka 2.6.1 or later, or log in with PLAIN over TLS or a "
      "client certificate",
      rd_kafka_version_str());
}

}  // namespace

RecordFingerprint fingerprint_of(const rd_kafka_message_t& record) {
  auto sum = static_cast<uint64_t>(rd_kafka_message_timestamp(&record, nullptr));
  for (const auto& [bytes, size] :
       {std::pair(record.key, record.key_len), std::pair(record.payload, record.len)}) {
    sum = bytes == nullptr ? ~sum
                           : checksum(std::string_view(static_cast<const char*>(bytes), size), sum);
  }
  return {record.offset, sum};
}

KafkaConsumer::KafkaConsumer(const KafkaSource& source, FetchRoom room, Duration fetch_wait,
                             Sees sees)
    : name_(source.topic), login_advice_(login_advice_for(source)), traffic_(room.partitions) {
  const auto properties = properties_for(source, room, fetch_wait, sees);
  require_that_client_starts(properties);
  Settings settings = settings_with(properties);
  rd_kafka_conf_set_opaque(settings.get(), this);
  rd_kafka_conf_set_error_cb(settings.get(), note_error);
  watch_traffic(settings.get());
  client_ = start_client(settings.release());
  topic_.reset(rd_kafka_topic_new(client_.get(), name_.c_str(), nullptr));
  if (!topic_) require(rd_kafka_last_error());
  queue_.reset(rd_kafka_queue_new(client_.get()));
}

KafkaConsumer::~KafkaConsumer() {
  while (!started_.empty()) {
    stop(*started_.begin());
  }
}

KafkaConsumer::Owned<const rd_kafka_metadata_t> KafkaConsumer::metadata() {
  const rd_kafka_metadata_t* metadata = nullptr;
  ask([&](int wait) { return rd_kafka_metadata(client_.get(), 0, topic_.get(), &metadata, wait); });
  Owned<const rd_kafka_metadata_t> owned(metadata, rd_kafka_metadata_destroy);
  require(metadata->topic_cnt == 1 ? metadata->topics->err
                                   : RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART);
  return owned;
}

TopicShape KafkaConsumer::shape() {
  const auto known = metadata();
  TopicShape shape{known->topics->partition_cnt, known->broker_cnt};
  for (const rd_kafka_metadata_broker_t& broker : std::span(known->brokers, known->broker_cnt)) {
    const std::string host = broker.host;
    const bool is_ipv6 = host.find(':') != std::string::npos && !host.starts_with('[');
    shape.addresses.push_back(fmt::format("{}:{}", is_ipv6 ? "[" + host + "]" : host, broker.port));
  }
  return shape;
}

// rd_kafka_query_watermark_offsets sends the same requests, but ignores its timeout before 2.3.
OffsetSpans KafkaConsumer::bounds(const std::vector<int32_t>& partitions) {
  OffsetSpans bounds;
  for (const int64_t side : {RD_KAFKA_OFFSET_BEGINNING, RD_KAFKA_OFFSET_END}) {
    Owned<rd_kafka_topic_partition_list_t> list(nullptr, rd_kafka_topic_partition_list_destroy);
    ask([&](int wait) {
      list.reset(rd_kafka_topic_partition_list_new(1));
      for (const int32_t partition : partitions) {
        rd_kafka_topic_partition_list_add(list.get(), name_.c_str(), partition)->offset = side;
      }
      return rd_kafka_offsets_for_times(client_.get(), list.get(), wait);
    });
    for (const rd_kafka_topic_partition_t& each : std::span(list->elems, list->cnt)) {
      require(each.err);
      if (each.offset < 0) require(RD_KAFKA_RESP_ERR_LEADER_NOT_AVAILABLE);
      OffsetSpan& span = bounds[each.partition];
      (side == RD_KAFKA_OFFSET_END ? span.end : span.begin) = each.offset;
    }
  }
  return bounds;
}

std::map<std::string, std::string> KafkaConsumer::topic_settings(int32_t partition) {
  const auto known = metadata();
  int32_t leader = -1;
  for (const auto& each : std::span(known->topics->partitions, known->topics->partition_cnt)) {
    if (each.id == partition) leader = each.leader;
  }
  if (leader < 0) require(RD_KAFKA_RESP_ERR_LEADER_NOT_AVAILABLE);
  rd_kafka_ConfigResource_t* topic =
      rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, name_.c_str());
  const absl::Cleanup destroy = [&] { rd_kafka_ConfigResource_destroy(topic); };
  const Owned<rd_kafka_queue_t> replies(rd_kafka_queue_new(client_.get()), rd_kafka_queue_destroy);
  Owned<rd_kafka_event_t> reply(nullptr, rd_kafka_event_destroy);
  ask([&](int wait) {
    const Owned<rd_kafka_AdminOptions_t> options(
        rd_kafka_AdminOptions_new(client_.get(), RD_KAFKA_ADMIN_OP_DESCRIBECONFIGS),
        rd_kafka_AdminOptions_destroy);
    rd_kafka_AdminOptions_set_request_timeout(options.get(), wait, nullptr, 0);
    rd_kafka_AdminOptions_set_broker(options.get(), leader, nullptr, 0);
    rd_kafka_DescribeConfigs(client_.get(), &topic, 1, options.get(), replies.get());
    reply.reset(rd_kafka_queue_poll(replies.get(), 2 * wait));
    const rd_kafka_resp_err_t code =
        reply ? rd_kafka_event_error(reply.get()) : RD_KAFKA_RESP_ERR__TIMED_OUT;
    return code == RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE ? RD_KAFKA_RESP_ERR_NO_ERROR : code;
  });
  std::map<std::string, std::string> settings;
  if (rd_kafka_event_error(reply.get()) != RD_KAFKA_RESP_ERR_NO_ERROR) return settings;
  size_t count = 0;
  const auto* topics = rd_kafka_DescribeConfigs_result_resources(
      rd_kafka_event_DescribeConfigs_result(reply.get()), &count);
  if (count != 1) return settings;
  const auto* entries = rd_kafka_ConfigResource_configs(*topics, &count);
  for (const rd_kafka_ConfigEntry_t* entry : std::span(entries, count)) {
    if (const char* value = rd_kafka_ConfigEntry_value(entry))
      settings[rd_kafka_ConfigEntry_name(entry)] = value;
  }
  return settings;
}

std::string KafkaConsumer::cluster_id() const {
  char* id = rd_kafka_clusterid(client_.get(), kAnswerMilliseconds);
  if (id == nullptr) return "";
  const absl::Cleanup free_id = [&] { rd_kafka_mem_free(client_.get(), id); };
  return id;
}

void KafkaConsumer::start(int32_t partition, int64_t offset) {
  if (rd_kafka_consume_start_queue(topic_.get(), partition, offset, queue_.get()) != 0) {
    require(rd_kafka_last_error());
  }
  started_.insert(partition);
}

void KafkaConsumer::stop(int32_t partition) {
  if (started_.erase(partition) > 0) rd_kafka_consume_stop(topic_.get(), partition);
}

KafkaConsumer::Message KafkaConsumer::next(Duration wait) {
  const int milliseconds = static_cast<int>(std::max<int64_t>(0, wait / 1ms));
  while (true) {
    Message message(rd_kafka_consume_queue(queue_.get(), milliseconds), rd_kafka_message_destroy);
    if (!message) rd_kafka_poll(client_.get(), 0);  // Or the client's errors would pile up.
    if (!message || started_.contains(message->partition)) return message;
  }
}

std::map<int32_t, Result<std::optional<int64_t>>> KafkaConsumer::first_holes(
    const OffsetSpans& spans) {
  std::map<int32_t, Result<std::optional<int64_t>>> holes;
  std::deque<rd_kafka_resp_err_t> starts;  // Of this partition, and those that are fetched with it.
  auto ahead = spans.begin();
  for (const auto& span : spans) {
    for (; ahead != spans.end() && starts.size() < kHoleSearches; ++ahead) {
      const bool fails =
          rd_kafka_consume_start(topic_.get(), ahead->first, ahead->second.begin) != 0;
      starts.push_back(fails ? rd_kafka_last_error() : RD_KAFKA_RESP_ERR_NO_ERROR);
    }
    const auto search = [&] {
      require(starts.front());
      return read_to_hole(span.first, span.second);
    };
    holes.emplace(span.first, capture(search));
    starts.pop_front();
  }
  return holes;
}

// librdkafka hands out no marker. But a call with a callback serves one at a time, and a marker
// then moves the position.
std::optional<int64_t> KafkaConsumer::read_to_hole(int32_t partition, OffsetSpan offsets) {
  using Served = std::optional<std::pair<rd_kafka_resp_err_t, int64_t>>;
  Served served;
  const auto serve = [&](int wait) {
    served.reset();
    const auto note = [](rd_kafka_message_t* message, void* place) {
      static_cast<Served*>(place)->emplace(message->err, message->offset);
    };
    return rd_kafka_consume_callback(topic_.get(), partition, wait, note, &served) > 0;
  };
  const Owned<rd_kafka_topic_partition_list_t> list(rd_kafka_topic_partition_list_new(1),
                                                    rd_kafka_topic_partition_list_destroy);
  const auto* position = rd_kafka_topic_partition_list_add(list.get(), name_.c_str(), partition);
  const auto serve_next = [&] {
    if (serve(kStallMilliseconds)) return true;
    // Once a queue has been full, librdkafka sleeps for a second unless it has a request to send.
    bounds({partition});
    return serve(kAnswerMilliseconds);
  };
  const absl::Cleanup stop = [&] {
    rd_kafka_consume_stop(topic_.get(), partition);
    while (serve(0)) {
    }
  };
  while (offsets.begin < offsets.end) {
    if (!serve_next()) {
      if (!is_busy()) require(RD_KAFKA_RESP_ERR__TIMED_OUT);
    } else if (!served) {
      rd_kafka_position(client_.get(), list.get());
      if (position->offset == offsets.begin + 1) ++offsets.begin;
    } else {
      const auto [code, offset] = *served;
      if (code != RD_KAFKA_RESP_ERR__PARTITION_EOF || offset < offsets.end) require(code);
      if (offset > offsets.begin) return offsets.begin;
      offsets.begin = std::max(offsets.begin, offset + 1);
    }
  }
  return std::nullopt;
}

std::optional<int64_t> KafkaConsumer::end_of(int32_t partition) const {
  int64_t low = -1;
  int64_t high = -1;
  rd_kafka_get_watermark_offsets(client_.get(), name_.c_str(), partition, &low, &high);
  return high < 0 ? std::nullopt : std::optional(high);
}

void KafkaConsumer::note_error(rd_kafka_t* /*client*/, int code, const char* reason, void* self) {
  if (code == RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN) return;
  auto& consumer = *static_cast<KafkaConsumer*>(self);
  const std::lock_guard lock(consumer.mutex_);
  consumer.last_error_ = reason;
  if (code == RD_KAFKA_RESP_ERR__AUTHENTICATION) consumer.last_error_ += consumer.login_advice_;
}

void KafkaConsumer::watch_traffic(rd_kafka_conf_t* settings) {
  traffic_.watch(settings);
  rd_kafka_conf_set_throttle_cb(
      settings, [](rd_kafka_t*, const char*, int32_t, int milliseconds, void* self) {
        static_cast<KafkaConsumer*>(self)->traffic_.note_throttle(milliseconds * 1ms);
      });
  rd_kafka_conf_set_closesocket_cb(settings, [](int socket, void* self) {
    static_cast<KafkaConsumer*>(self)->traffic_.note_closing(socket);
    return close(socket);
  });
}

// A request waits behind the fetches on its connection.
void KafkaConsumer::ask(const std::function<rd_kafka_resp_err_t(int)>& request) {
  const rd_kafka_resp_err_t code = request(kAnswerMilliseconds);
  rd_kafka_poll(client_.get(), 0);
  require(code == RD_KAFKA_RESP_ERR__TIMED_OUT && is_busy() ? request(kReplyMilliseconds) : code);
}

void KafkaConsumer::require(rd_kafka_resp_err_t code) {
  rd_kafka_poll(client_.get(), 0);
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) return;
  const std::lock_guard lock(mutex_);
  const bool is_local = code < RD_KAFKA_RESP_ERR__END && !last_error_.empty();
  throw Error(ErrorCode::kUnavailable, "cannot read the topic '{}': {}", name_,
              is_local ? last_error_ : rd_kafka_err2str(code));
}

}  // namespace chunkwise
