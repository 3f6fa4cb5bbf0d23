#include "server/streams/broker_link.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <openssl/hmac.h>
#include <poll.h>

#include <filesystem>

#include "base/error.h"
#include "io/real/credentials.h"

namespace chunkwise {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kAnswerTime = 5s;
constexpr size_t kMostReplyBytes = 16 << 20;
constexpr int kMostScramRounds = 1'000'000;
constexpr size_t kNonceBytes = 18;

void require(bool holds, std::string_view otherwise) {
  if (!holds) throw Error(ErrorCode::kUnavailable, "{}", otherwise);
}

void require(CURLcode code) {
  require(code == CURLE_OK, curl_easy_strerror(code));
}

Bytes big_endian(uint64_t number, size_t size) {
  Bytes bytes(size, '\0');
  for (; size > 0; number >>= 8) {
    bytes[--size] = static_cast<char>(number);
  }
  return bytes;
}

Bytes with_size(std::string_view bytes, size_t size_of_size) {
  return big_endian(bytes.size(), size_of_size).append(bytes);
}

std::string property(const KafkaSource& source, const std::string& name,
                     const std::string& otherwise = "") {
  const auto found = source.properties.find(name);
  return found == source.properties.end() ? otherwise : found->second;
}

// librdkafka takes a choice in either case.
std::string choice(const KafkaSource& source, const std::string& name) {
  return absl::AsciiStrToLower(property(source, name));
}

// Empty without SASL. The second name is an alias, which librdkafka is given last.
std::string mechanism_of(const KafkaSource& source) {
  if (!choice(source, "security.protocol").starts_with("sasl")) return "";
  return property(source, "sasl.mechanisms", property(source, "sasl.mechanism", "GSSAPI"));
}

const unsigned char* unsigned_of(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// It has the digest's size, and `fill` writes it.
Bytes digest_by(const EVP_MD* kind, const std::function<void(unsigned char*)>& fill) {
  Bytes digest(EVP_MD_get_size(kind), '\0');
  fill(reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

Bytes hmac(const EVP_MD* kind, std::string_view key, std::string_view text) {
  return digest_by(kind, [&](unsigned char* out) {
    HMAC(kind, key.data(), static_cast<int>(key.size()), unsigned_of(text), text.size(), out,
         nullptr);
  });
}

}  // namespace

Bytes KafkaReply::take(size_t size) {
  require(size <= bytes_.size() - taken_, "the broker's reply ends too early");
  return bytes_.substr(std::exchange(taken_, taken_ + size), size);
}

uint64_t KafkaReply::number(size_t size) {
  uint64_t number = 0;
  for (const unsigned char byte : take(size)) {
    number = number << 8 | byte;
  }
  return number;
}

uint64_t KafkaReply::varint() {
  uint64_t value = 0;
  for (int shift = 0; true; shift += 7) {
    require(shift < 35, "the broker's reply has too long a number");
    const uint64_t byte = number(1);
    value |= (byte & 127) << shift;
    if (byte < 128) return value;
  }
}

void KafkaReply::skip_tags() {
  for (uint64_t left = varint(); left > 0; --left) {
    varint();
    take(varint());
  }
}

bool BrokerLink::can_log_in(const KafkaSource& source) {
  const std::string mechanism = mechanism_of(source);
  return mechanism.empty() || mechanism == "PLAIN" || mechanism.starts_with("SCRAM-");
}

// libcurl only connects, and does the TLS.
BrokerLink::BrokerLink(KafkaSource source, std::string_view broker)
    : source_(std::move(source)), curl_(curl_easy_init(), curl_easy_cleanup) {
  require(curl_ != nullptr, "cannot start libcurl");
  if (const size_t scheme = broker.find("://"); scheme != std::string_view::npos)
    broker.remove_prefix(scheme + 3);
  const bool has_port = broker.find(':') != std::string_view::npos && !broker.ends_with(']');
  const bool has_tls = choice(source_, "security.protocol").ends_with("ssl");
  const std::string url =
      fmt::format("{}://{}{}", has_tls ? "https" : "http", broker, has_port ? "" : ":9092");
  CURL* curl = curl_.get();
  require(curl_easy_setopt(curl, CURLOPT_URL, url.c_str()));
  curl_easy_setopt(curl, CURLOPT_CONNECT_ONLY, 1L);
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT_MS, kAnswerTime / 1ms);
  if (has_tls) set_tls();
  require(curl_easy_perform(curl));
}

// It must trust no broker that librdkafka would not.
void BrokerLink::set_tls() {
  CURL* curl = curl_.get();
  const auto set = [&](CURLoption option, const std::string& name) {
    const std::string value = property(source_, name);
    if (!value.empty()) require(curl_easy_setopt(curl, option, value.c_str()));
    return !value.empty();
  };
  const auto set_pem = [&](CURLoption option, const std::string& name) {
    std::string value = property(source_, name);
    curl_blob pem{value.data(), value.size(), CURL_BLOB_COPY};
    if (!value.empty()) require(curl_easy_setopt(curl, option, &pem));
    return !value.empty();
  };
  curl_easy_setopt(curl, CURLOPT_SSL_ENABLE_ALPN, 0L);
  curl_easy_setopt(curl, CURLOPT_SSL_OPTIONS, long{CURLSSLOPT_NO_PARTIALCHAIN});
  const std::string authorities = property(source_, "ssl.ca.location", "probe");
  const bool has_pem = set_pem(CURLOPT_CAINFO_BLOB, "ssl.ca.pem");
  if (has_pem || authorities != "probe") {
    curl_easy_setopt(curl, CURLOPT_CAINFO, nullptr);
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
    std::error_code unknown;
    const bool is_folder = std::filesystem::is_directory(authorities, unknown);
    if (!has_pem) set(is_folder ? CURLOPT_CAPATH : CURLOPT_CAINFO, "ssl.ca.location");
  }
  set(CURLOPT_CRLFILE, "ssl.crl.location");
  set(CURLOPT_SSL_CIPHER_LIST, "ssl.cipher.suites");
  if (set(CURLOPT_SSLCERT, "ssl.keystore.location")) {
    curl_easy_setopt(curl, CURLOPT_SSLCERTTYPE, "P12");
    set(CURLOPT_KEYPASSWD, "ssl.keystore.password");
  } else {
    set(CURLOPT_SSLCERT, "ssl.certificate.location");
    set_pem(CURLOPT_SSLCERT_BLOB, "ssl.certificate.pem");
    set(CURLOPT_SSLKEY, "ssl.key.location");
    set_pem(CURLOPT_SSLKEY_BLOB, "ssl.key.pem");
    set(CURLOPT_KEYPASSWD, "ssl.key.password");
  }
  bool verifies = true;
  std::ignore =
      absl::SimpleAtob(property(source_, "enable.ssl.certificate.verification"), &verifies);
  if (!verifies) curl_easy_setopt(curl, CURLOPT_SSL_VERIFYPEER, 0L);
  if (!verifies || choice(source_, "ssl.endpoint.identification.algorithm") == "none")
    curl_easy_setopt(curl, CURLOPT_SSL_VERIFYHOST, 0L);
}

bool BrokerLink::serves(Request request, uint16_t version) {
  KafkaReply reply = call(Request::kVersions, 0, "");
  require(reply.number(2) == 0, "the broker does not tell its versions");
  for (uint64_t left = reply.number(4); left > 0; --left) {
    const uint64_t kind = reply.number(2);
    const uint64_t oldest = reply.number(2);
    const uint64_t newest = reply.number(2);
    if (kind == static_cast<uint8_t>(request)) return oldest <= version && version <= newest;
  }
  return false;
}

void BrokerLink::log_in() {
  const std::string mechanism = mechanism_of(source_);
  if (mechanism.empty()) return;
  require(call(Request::kGreet, 1, with_size(mechanism, 2)).number(2) == 0,
          "the broker refuses the SASL mechanism");
  if (mechanism != "PLAIN") return log_in_by_scram(mechanism.ends_with("512"));
  exchange_login('\0' + property(source_, "sasl.username") + '\0' +
                 property(source_, "sasl.password"));
}

Bytes BrokerLink::exchange_login(std::string_view message) {
  KafkaReply reply = call(Request::kLogIn, 0, with_size(message, 4));
  require(reply.number(2) == 0, "the broker refuses the login");
  reply.take(std::max<int16_t>(0, static_cast<int16_t>(reply.number(2))));
  return reply.take(reply.number(4));
}

// RFC 5802.
void BrokerLink::log_in_by_scram(bool is_512) {
  const EVP_MD* kind = is_512 ? EVP_sha512() : EVP_sha256();
  const std::string nonce = absl::Base64Escape(secure_random_bytes(kNonceBytes));
  const std::string first = fmt::format(
      "n={},r={}",
      absl::StrReplaceAll(property(source_, "sasl.username"), {{"=", "=3D"}, {",", "=2C"}}), nonce);
  const Bytes challenge = exchange_login("n,," + first);
  std::map<std::string, std::string> told;
  for (const auto part : absl::StrSplit(challenge, ',')) {
    told.insert(absl::StrSplit(part, absl::MaxSplits('=', 1)));
  }
  Bytes salt;
  int rounds = 0;
  require(told["r"].starts_with(nonce) && absl::Base64Unescape(told["s"], &salt) &&
              absl::SimpleAtoi(told["i"], &rounds) && rounds > 0 && rounds <= kMostScramRounds,
          "the broker's SCRAM challenge is malformed");
  const std::string password = property(source_, "sasl.password");
  const Bytes salted = digest_by(kind, [&](unsigned char* out) {
    PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), unsigned_of(salt),
                      static_cast<int>(salt.size()), rounds, kind, EVP_MD_get_size(kind), out);
  });
  const std::string last = "c=biws,r=" + told["r"];
  const std::string all = fmt::format("{},{},{}", first, challenge, last);
  Bytes proof = hmac(kind, salted, "Client Key");
  const Bytes stored = digest_by(kind, [&](unsigned char* out) {
    EVP_Digest(proof.data(), proof.size(), out, nullptr, kind, nullptr);
  });
  std::ranges::transform(proof, hmac(kind, stored, all), proof.begin(), std::bit_xor<char>());
  const Bytes signature = hmac(kind, hmac(kind, salted, "Server Key"), all);
  require(exchange_login(last + ",p=" + absl::Base64Escape(proof))
              .starts_with("v=" + absl::Base64Escape(signature)),
          "the broker does not prove that it knows the password");
}

KafkaReply BrokerLink::call(Request request, uint16_t version, std::string_view body) {
  const Time deadline = Clock::now() + kAnswerTime;
  const Bytes whole =
      with_size(fmt::format("{}{}{}{}{}", big_endian(static_cast<uint8_t>(request), 2),
                            big_endian(version, 2), big_endian(++calls_, 4),
                            with_size(property(source_, "client.id", "chunkwise"), 2), body),
                4);
  for (std::string_view left = whole; !left.empty();) {
    size_t sent = 0;
    const CURLcode code = curl_easy_send(curl_.get(), left.data(), left.size(), &sent);
    code == CURLE_AGAIN ? await(POLLOUT, deadline) : require(code);
    left.remove_prefix(sent);
  }
  const size_t size = KafkaReply(receive(4, deadline)).number(4);
  require(size <= kMostReplyBytes, "the broker's reply is too long");
  KafkaReply reply(receive(size, deadline));
  require(reply.number(4) == calls_, "the broker answers another request");
  return reply;
}

Bytes BrokerLink::receive(size_t size, Time deadline) {
  Bytes bytes(size, '\0');
  for (size_t filled = 0, got = 0; filled < size; filled += std::exchange(got, 0)) {
    const CURLcode code = curl_easy_recv(curl_.get(), bytes.data() + filled, size - filled, &got);
    code == CURLE_AGAIN ? await(POLLIN, deadline) : require(code);
    require(code == CURLE_AGAIN || got > 0, "the broker has closed the connection");
  }
  return bytes;
}

void BrokerLink::await(int16_t event, Time deadline) {
  pollfd socket{.events = event};
  require(curl_easy_getinfo(curl_.get(), CURLINFO_ACTIVESOCKET, &socket.fd));
  const int64_t left = (deadline - Clock::now()) / 1ms;
  require(left > 0 && poll(&socket, 1, static_cast<int>(left)) != 0, "the broker does not answer");
}

}  // namespace chunkwise
