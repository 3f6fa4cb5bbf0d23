// Debian 12's libcurl signs a URL as it stands, and no hash of the body. So paths are encoded here,
// queries are written in the order of their names, and the hash is given as a header.
#include "server/backup/s3_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <boost/property_tree/xml_parser.hpp>
#include <thread>

#include "base/text.h"
#include "io/backoff.h"
#include "io/real/credentials.h"
#include "server/api/http.h"

namespace chunkwise {
namespace {

using Xml = boost::property_tree::ptree;

constexpr Duration kPatience = 30s;
constexpr long kConnectSeconds = 10;
constexpr long kSilentSeconds = 20;
// An attempt that was long under way when it failed has used up no patience, but counts here.
constexpr int kLeastAttempts = 3;
constexpr size_t kMostReplyBytes = size_t{2} << 30;

struct S3Request {
  std::string method;
  std::string name;   // Of the file, if it is for one.
  std::string query;  // Otherwise.
  std::string_view body;
  std::vector<std::string> headers;
};

struct S3Reply {
  CURLcode failure = CURLE_OK;
  long status = 0;
  Bytes body;
  std::string etag;
  std::string archive_status;
  Xml page;          // Of a listing.
  std::string code;  // These two are an error's.
  std::string message;

  bool ok() const { return failure == CURLE_OK && status / 100 == 2; }
  bool is_last_page() const { return page.get("IsTruncated", "") == "false"; }
  std::string next_token() const { return page.get("NextContinuationToken", ""); }
  bool may_pass() const {
    if (failure != CURLE_OK) {
      return failure != CURLE_PEER_FAILED_VERIFICATION && failure != CURLE_SSL_CACERT_BADFILE &&
             failure != CURLE_URL_MALFORMAT;
    }
    return (status >= 500 && status != 501) || status == 408 || status == 409 || status == 429 ||
           among(code,
                 {"RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch"});
  }
};

std::string encode_value(std::string_view text) {
  return absl::StrReplaceAll(percent_encode(text), {{"%7E", "~"}});
}

std::string digest_of(std::string_view bytes, const EVP_MD* kind) {
  std::string digest(EVP_MD_get_size(kind), '\0');
  EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
             kind, nullptr);
  return digest;
}

// Empty if it is no XML.
Xml parse_xml(const std::string& text) {
  std::istringstream stream(text);
  try {
    Xml xml;
    boost::property_tree::read_xml(stream, xml);
    return xml;
  } catch (const boost::property_tree::ptree_error&) {
    return {};
  }
}

size_t append_body(const char* bytes, size_t /*one*/, size_t size, Bytes* body) {
  if (body->size() + size > kMostReplyBytes) return 0;
  body->append(bytes, size);
  return size;
}

// Each thread keeps its connection.
CURL* fresh_handle() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  thread_local const std::unique_ptr<CURL, void (*)(CURL*)> handle(curl_easy_init(),
                                                                   curl_easy_cleanup);
  if (started != CURLE_OK || !handle) throw Error(ErrorCode::kInternal, "cannot start libcurl");
  curl_easy_reset(handle.get());
  return handle.get();
}

// Of the last reply; empty if it had none.
std::string header_of(CURL* curl, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(curl, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value
                                                                                 : "";
}

void require_plain(std::string_view what, std::string_view text, std::string_view marks) {
  const auto is_plain = [&](char c) {
    return absl::ascii_isalnum(c) || marks.find(c) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return;
  throw Error(ErrorCode::kInvalidInput, "{} must consist of letters, digits and {}", what, marks);
}

std::string url_of_bucket(const std::string& bucket, const S3Access& access) {
  require_plain("a bucket's name", bucket, ".-_");
  require_plain("AWS_REGION", access.region, "-_");
  if (!access.endpoint.empty()) {
    require_plain("AWS_ENDPOINT_URL", access.endpoint, ".-_:/[]");
    if (!access.endpoint.starts_with("http://") && !access.endpoint.starts_with("https://")) {
      throw Error(ErrorCode::kInvalidInput, "AWS_ENDPOINT_URL must start with https:// or http://");
    }
    return fmt::format("{}{}{}", access.endpoint, access.endpoint.ends_with('/') ? "" : "/",
                       bucket);
  }
  // Amazon's certificates do not cover a name with a dot in it.
  if (bucket.find('.') != std::string::npos) {
    return fmt::format("https://s3.{}.amazonaws.com/{}", access.region, bucket);
  }
  return fmt::format("https://{}.s3.{}.amazonaws.com", bucket, access.region);
}

class S3Store final : public ObjectStore {
 public:
  explicit S3Store(const BackupPlace& place) : place_(place) {
    const std::string path = place.url.substr(kS3Scheme.size()) + "/";
    bucket_url_ = url_of_bucket(path.substr(0, path.find('/')), place.access);
    prefix_ = path.substr(path.find('/') + 1);
    for (const char* step : {"//", "/./", "/../"}) {
      if (path.find(step) == std::string::npos) continue;
      throw Error(ErrorCode::kInvalidInput, "the path in a bucket cannot have '{}'", step);
    }
    const S3Access& access = place.access;
    if (access.key_id.empty() || access.secret.empty() ||
        !std::ranges::all_of(access.key_id + access.session_token, absl::ascii_isgraph)) {
      throw Error(ErrorCode::kInvalidInput,
                  "{} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, each as one word",
                  place.url);
    }
  }

  std::optional<Object> get(const std::string& name) override {
    const S3Request request{"GET", name};
    S3Reply reply = send(request);
    if (reply.code == "NoSuchKey") return std::nullopt;
    require_success(request, reply);
    return Object{std::move(reply.body), std::move(reply.etag)};
  }

  // No file comes near the 5 GB above which S3 wants several parts.
  void put(const std::string& name, std::string_view bytes) override {
    if (bytes.size() > kMostReplyBytes) {
      throw Error(ErrorCode::kLimitExceeded,
                  "a record takes {} MiB, and no file of over {} MiB can be read back from S3; "
                  "back up to a folder",
                  bytes.size() >> 20, kMostReplyBytes >> 20);
    }
    const S3Request request{"PUT", name, "", bytes};
    require_success(request, send(request));
  }

  bool put_if(const std::string& name, std::string_view bytes,
              const std::optional<std::string>& version,
              const std::function<void()>& check) override {
    check();
    const S3Request request{
        "PUT", name, "", bytes, {version ? "if-match: " + *version : "if-none-match: *"}};
    const S3Reply reply = send(request);
    if (reply.status == 412 || reply.code == "NoSuchKey") return false;
    require_success(request, reply);
    return true;
  }

  void remove(const std::string& name) override {
    const S3Request request{"DELETE", name};
    const S3Reply reply = send(request);
    if (reply.code != "NoSuchKey") require_success(request, reply);
  }

  // A page may be short, or empty, and still not be the last.
  Entries list(const std::string& prefix) override {
    const std::string query = "list-type=2&prefix=" + encode_value(prefix_ + prefix);
    Entries files;
    for (S3Request request{"GET", "", query}; true;) {
      const S3Reply reply = send(request);
      require_success(request, reply);
      for (const auto& [tag, entry] : reply.page) {
        const std::string key = entry.get("Key", "");
        if (tag != "Contents" || !key.starts_with(prefix_) || key == prefix_) continue;
        const std::string storage = entry.get("StorageClass", "");
        files[key.substr(prefix_.size())] = {entry.get<uint64_t>("Size", 0),
                                             among(storage, {"GLACIER", "DEEP_ARCHIVE"}),
                                             storage == "INTELLIGENT_TIERING"};
      }
      if (reply.is_last_page()) return files;
      request.query =
          fmt::format("continuation-token={}&{}", encode_value(reply.next_token()), query);
    }
  }

  bool is_in_archive_tier(const std::string& name) override {
    const S3Request request{"HEAD", name};
    const S3Reply reply = send(request);
    require_success(request, reply);
    return !reply.archive_status.empty();
  }

 private:
  S3Reply send(S3Request request) const {
    request.headers.push_back("x-amz-content-sha256: " +
                              absl::BytesToHexString(digest_of(request.body, EVP_sha256())));
    if (request.method == "PUT") {
      request.headers.emplace_back("content-type: application/octet-stream");
      // A bucket with Object Lock requires it.
      request.headers.push_back("content-md5: " +
                                absl::Base64Escape(digest_of(request.body, EVP_md5())));
    }
    if (!place_.access.session_token.empty()) {
      request.headers.push_back("x-amz-security-token: " + place_.access.session_token);
    }
    S3Reply reply = send_once(request);
    Random random(secure_random_number());
    Backoff backoff(100ms, 5s);
    const Time deadline = std::chrono::steady_clock::now() + kPatience;
    for (int attempts = 1; !reply.ok() && reply.may_pass(); ++attempts) {
      if (attempts >= kLeastAttempts && std::chrono::steady_clock::now() > deadline) break;
      std::this_thread::sleep_for(backoff.next(random));
      reply = send_once(request);
    }
    return reply;
  }

  S3Reply send_once(const S3Request& request) const {
    const S3Access& access = place_.access;
    const std::string path =
        absl::StrReplaceAll(encode_value(prefix_ + request.name), {{"%2F", "/"}});
    const std::string url = bucket_url_ + "/" + (request.name.empty() ? "?" + request.query : path);
    curl_slist* headers = nullptr;
    const absl::Cleanup free_headers = [&] { curl_slist_free_all(headers); };
    for (const std::string& header : request.headers) {
      headers = curl_slist_append(headers, header.c_str());
    }
    S3Reply reply;
    CURL* curl = fresh_handle();
    curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
    curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(curl, CURLOPT_NOBODY, request.method == "HEAD" ? 1L : 0L);
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers);
    curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", access.region).c_str());
    curl_easy_setopt(curl, CURLOPT_USERNAME, access.key_id.c_str());
    curl_easy_setopt(curl, CURLOPT_PASSWORD, access.secret.c_str());
    curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kSilentSeconds);
    curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_body);
    curl_easy_setopt(curl, CURLOPT_WRITEDATA, &reply.body);
    if (request.method == "PUT") {
      curl_easy_setopt(curl, CURLOPT_POSTFIELDS, request.body.data());
      curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE,
                       static_cast<curl_off_t>(request.body.size()));
    }
    if (!access.authorities.empty()) {
      curl_blob pem{const_cast<char*>(access.authorities.data()), access.authorities.size(),
                    CURL_BLOB_COPY};
      curl_easy_setopt(curl, CURLOPT_CAINFO_BLOB, &pem);
    }
    reply.failure = curl_easy_perform(curl);
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &reply.status);
    reply.etag = header_of(curl, "etag");
    reply.archive_status = header_of(curl, "x-amz-archive-status");
    // Status 200 does not promise a sound listing.
    if (reply.ok() && request.name.empty()) {
      const Xml none;
      reply.page = parse_xml(reply.body).get_child("ListBucketResult", none);
      if (!reply.is_last_page() && reply.next_token().empty()) {
        reply.failure = CURLE_WEIRD_SERVER_REPLY;
        reply.message = "the listing is malformed or cut short";
      }
    }
    if (reply.ok() || reply.failure != CURLE_OK) return reply;
    constexpr size_t kMostErrorBytes = 16 << 10;
    const Xml error = parse_xml(reply.body.substr(0, kMostErrorBytes));
    reply.code = error.get("Error.Code", "");
    reply.message = error.get("Error.Message", "");
    return reply;
  }

  void require_success(const S3Request& request, const S3Reply& reply) const {
    if (reply.ok()) return;
    std::string cause = reply.failure != CURLE_OK
                            ? fmt::format("{}: {}", bucket_url_, curl_easy_strerror(reply.failure))
                            : fmt::format("status {} {}", reply.status, reply.code);
    const S3Access& access = place_.access;
    if (!reply.message.empty()) {
      cause += ": " + absl::StrReplaceAll(reply.message, {{access.key_id, "..."},
                                                          {access.secret, "..."},
                                                          {access.session_token, "..."}});
    }
    if (reply.status / 100 == 3) cause += " (is AWS_REGION the bucket's?)";
    std::erase_if(cause, absl::ascii_iscntrl);
    throw Error(reply.may_pass() ? ErrorCode::kUnavailable : ErrorCode::kInvalidInput,
                "cannot {} {}: {}", request.method, place_.path_of(request.name), cause);
  }

  BackupPlace place_;
  std::string bucket_url_;
  std::string prefix_;  // Empty, or it ends with a slash.
};

}  // namespace

std::shared_ptr<ObjectStore> open_s3_store(const BackupPlace& place) {
  return std::make_shared<S3Store>(place);
}

}  // namespace chunkwise
