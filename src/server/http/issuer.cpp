#include "server/http/issuer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <cjose/cjose.h>
#include <curl/curl.h>
#include <openssl/err.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "server/api/json.h"

namespace chunkwise {
namespace {

// A key that the issuer withdraws is trusted for this long, or for kKeysTrusted if it is away.
constexpr Duration kKeysFresh = 5min;
constexpr Duration kKeysTrusted = 24h;
// Anybody can send a token that no key fits.
constexpr Duration kBetweenFetches = 1s;
constexpr long kFetchSeconds = 5;
constexpr size_t kMostDocumentBytes = 1 << 20;

bool is_safe_to_fetch(const std::string& url) {
  static const std::regex loopback(R"(http://(127(\.\d+){3}|localhost|\[::1\])(:\d+)?(/.*)?)");
  return url.starts_with("https://") || std::regex_match(url, loopback);
}

size_t keep_bytes(char* bytes, size_t /*one*/, size_t size, void* body) {
  return static_cast<Bytes*>(body)->append(bytes, size).size() <= kMostDocumentBytes ? size : 0;
}

Json fetch(const std::string& url, const std::string& ca_file) {
  if (!is_safe_to_fetch(url)) throw Error(ErrorCode::kUnavailable, "{} is not https", url);
  const std::unique_ptr<CURL, void (*)(CURL*)> curl(curl_easy_init(), curl_easy_cleanup);
  Bytes body;
  char why[CURL_ERROR_SIZE] = "";
  curl_easy_setopt(curl.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl.get(), CURLOPT_ERRORBUFFER, why);
  curl_easy_setopt(curl.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(curl.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl.get(), CURLOPT_TIMEOUT, kFetchSeconds);
  curl_easy_setopt(curl.get(), CURLOPT_WRITEFUNCTION, keep_bytes);
  curl_easy_setopt(curl.get(), CURLOPT_WRITEDATA, &body);
  if (!ca_file.empty()) curl_easy_setopt(curl.get(), CURLOPT_CAINFO, ca_file.c_str());
  if (curl_easy_perform(curl.get()) != CURLE_OK) {
    throw Error(ErrorCode::kUnavailable, "{}: {}", url, why);
  }
  Json document = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) throw Error(ErrorCode::kUnavailable, "{} is no JSON object", url);
  return document;
}

// Only public keys: a published secret would let anybody sign.
std::vector<std::string> published_keys(const IssuerSettings& settings) {
  const std::string base(absl::StripSuffix(settings.url, "/"));
  Json issuer = fetch(base + "/.well-known/openid-configuration", settings.ca_file);
  if (issuer["issuer"] != settings.url || !issuer["jwks_uri"].is_string()) {
    throw Error(ErrorCode::kUnavailable, "it calls itself {}, and has its keys at {}",
                to_text(issuer["issuer"]), to_text(issuer["jwks_uri"]));
  }
  std::vector<std::string> keys;
  for (Json set = fetch(issuer["jwks_uri"], settings.ca_file); Json & key : set["keys"]) {
    if (!key.is_object() || (key.contains("use") && key["use"] != "sig")) continue;
    if (key["kty"] == "RSA" || key["kty"] == "EC") keys.push_back(to_text(key));
  }
  return keys;
}

bool is_signed(const std::string& token, std::span<const std::string> keys) {
  static const std::regex asymmetric("(RS|PS|ES)(256|384|512)");
  for (const std::string& text : keys) {
    const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> jws(
        cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
    if (!jws) break;
    const char* algorithm = cjose_header_get(cjose_jws_get_protected(jws.get()), "alg", nullptr);
    if (algorithm == nullptr || !std::regex_match(algorithm, asymmetric)) break;
    const std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> key(
        cjose_jwk_import(text.data(), text.size(), nullptr), cjose_jwk_release);
    const bool fits = key && cjose_jws_verify(jws.get(), key.get(), nullptr);
    ERR_clear_error();
    if (fits) return true;
  }
  return false;
}

enum class Part : uint8_t { kHeader, kClaims };

// Empty unless it is a JSON object.
Json part_of(std::string_view token, Part part) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(token), '.');
  std::string text;
  absl::WebSafeBase64Unescape(parts.at(static_cast<size_t>(part)), &text);
  Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  return json.is_object() ? json : Json::object();
}

[[noreturn]] void deny(std::string_view why) {
  throw Error(ErrorCode::kDenied, "the sign-on token {}", why);
}

int64_t time_in(Json& claims, const char* name) {
  if (!claims[name].is_number()) deny(fmt::format("has no time as its claim '{}'", name));
  return static_cast<int64_t>(std::clamp<double>(claims[name], 1, kLastExpiry));
}

// A claim of several values may be just one.
Json list_in(Json& claims, const std::string& name) {
  const Json& value = claims[name];
  return value.is_array() || value.is_null() ? value : Json::array({value});
}

// The media type without its `application/`, in small letters.
std::string type_in(Json& members) {
  const Json& type = members["typ"];
  if (type.is_null()) return "";
  const std::string name = absl::AsciiStrToLower(type.is_string() ? type.get<std::string>() : "?");
  return std::string(absl::StripPrefix(name, "application/"));
}

// The issuer signs other things with the same keys, and tokens that need more than their bearer.
void require_credential(Json& header, Json& claims, const std::string& audience) {
  static const std::set<std::string> kinds = {"",       "jwt", "jose",        "at+jwt",
                                              "bearer", "id",  "id_token+jwt"};
  if (header.contains("crit")) deny("has extensions in `crit`, which this cluster does not know");
  if (claims.contains("cnf")) deny("is bound to a key (`cnf`); ask the issuer for a bearer token");
  if (claims.contains("events")) deny("tells of an event, and is no ID token or access token");
  for (Json* members : {&header, &claims}) {
    if (kinds.contains(type_in(*members))) continue;
    deny(fmt::format("has the type {}, and is no ID token or access token",
                     to_text((*members)["typ"])));
  }
  // An access token's `azp` is whichever program asked for it.
  const bool is_for_access = type_in(header) == "at+jwt" || type_in(claims) == "bearer" ||
                             claims.contains("scope") || claims.contains("scp");
  if (!is_for_access && list_in(claims, "aud").size() > 1 && claims.contains("azp") &&
      claims["azp"] != audience) {
    deny(fmt::format("is an ID token that was issued to {}", to_text(claims["azp"])));
  }
}

Account account_of(Json& claims) {
  const Json& subject = claims["sub"];
  if (subject.is_null() || !claims["iss"].is_string()) return {};
  Account account{claims["iss"],
                  subject.is_string() ? subject.get<std::string>() : to_text(subject)};
  if (!capture([&] { validate_subject(account.subject); })) deny("has an empty or too long `sub`");
  return account;
}

std::vector<std::string> admitted_domains(const IssuerSettings& settings) {
  return absl::StrSplit(settings.domains, absl::ByAnyChar(", "), absl::SkipEmpty());
}

bool has_verified_email(Json& claims, const IssuerSettings& settings) {
  const Json& verified = claims["email_verified"];
  if (!claims["email"].is_string()) return false;
  if (verified.is_string()) return absl::EqualsIgnoreCase(verified.get<std::string>(), "true");
  return verified.is_null() ? settings.trusts_emails : verified == true;
}

bool is_of_admitted_domain(Json& claims, const IssuerSettings& settings) {
  const std::string email = has_verified_email(claims, settings) ? claims["email"] : "";
  return std::ranges::any_of(admitted_domains(settings), [&](const std::string& domain) {
    return domain == "*" || absl::EndsWithIgnoreCase(email, "@" + domain);
  });
}

// Empty if the claim can name the user.
std::string why_unnamed(Json& claims, const IssuerSettings& settings) {
  const Json name = claims[settings.user_claim];
  if (!name.is_string())
    return fmt::format("has no claim '{}' to name its user", settings.user_claim);
  if (settings.user_claim == "email" && !has_verified_email(claims, settings)) {
    return "has an email address that the issuer has not verified. An administrator can give its "
           "subject to `chunkwise user bind`; if the issuer never sends `email_verified`, see "
           "sign_on_trusts_emails";
  }
  const Result<> valid = capture([&] { validate_user_name(name); });
  return valid ? "" : fmt::format("names the user {}, but {}", to_text(name), valid.error().what());
}

// None if the token says that it leaves them out.
std::optional<std::set<std::string>> groups_in(Json& claims, const std::string& claim) {
  if (claims[claim].is_null() && (claims["_claim_names"].contains(claim) ||
                                  (claim == "groups" && claims.contains("hasgroups"))))
    return std::nullopt;
  std::set<std::string> groups;
  // One that could not be granted anything is left out.
  for (const Json& group : list_in(claims, claim)) {
    if (group.is_string()) capture([&] { groups.insert(group_named(group)); });
  }
  if (groups.size() <= kMaxGroupsPerUser) return groups;
  deny(fmt::format("has over {} groups; have the issuer send fewer", kMaxGroupsPerUser));
}

SignOn read_token(std::string_view token, const IssuerSettings& settings) {
  Json header = part_of(token, Part::kHeader);
  Json claims = part_of(token, Part::kClaims);
  if (claims["iss"] != settings.url) deny(fmt::format("is not from {}", settings.url));
  if (const Json to = list_in(claims, "aud");
      std::find(to.begin(), to.end(), settings.audience) == to.end()) {
    deny(fmt::format("is for {}, and not for \"{}\"", to_text(claims["aud"]), settings.audience));
  }
  require_credential(header, claims, settings.audience);
  SignOn sign_on{.account = account_of(claims),
                 .why_unnamed = why_unnamed(claims, settings),
                 .is_of_domain = is_of_admitted_domain(claims, settings),
                 .groups = groups_in(claims, settings.groups_claim),
                 .issued = time_in(claims, "iat"),
                 .expires = time_in(claims, "exp")};
  const int64_t begins = claims.contains("nbf") ? time_in(claims, "nbf") : 0;
  if (std::max(begins, sign_on.issued) > unix_seconds() + kIssuersLeeway) {
    deny("is not valid yet; check the clocks of the node and the issuer");
  }
  if (sign_on.expires <= unix_seconds()) deny("has expired; sign on again");
  if (sign_on.why_unnamed.empty()) sign_on.name = claims[settings.user_claim];
  return sign_on;
}

}  // namespace

void IssuerSettings::declare(Settings& settings) {
  settings.add("sign_on_issuer", url,
               "The URL of an OpenID Connect issuer whose tokens are accepted, as they have it in "
               "`iss`.");
  settings.add("sign_on_audience", audience, "What those tokens must have in `aud`.");
  settings.add("sign_on_user_claim", user_claim, "The claim that names the user.");
  settings.add("sign_on_groups_claim", groups_claim, "The claim that lists the user's groups.");
  settings.add("sign_on_domains", domains,
               "The domains, between commas, whose verified addresses become users by signing on. "
               "`*` admits every account of the issuer.");
  settings.add("sign_on_trusts_emails", trusts_emails,
               "Whether an address with no `email_verified` counts as verified. Only for an issuer "
               "at which nobody can choose their own.");
  settings.add("sign_on_ca_file", ca_file,
               "The authority of the issuer's certificate, if the system does not trust it.");
}

void IssuerSettings::check() const {
  if (url.empty() != audience.empty()) {
    throw Error(ErrorCode::kInvalidInput, "sign_on_issuer and sign_on_audience need each other");
  }
  if (!url.empty() && !is_safe_to_fetch(url)) {
    throw Error(ErrorCode::kInvalidInput, "sign_on_issuer must begin with https://");
  }
  for (const std::string& domain : admitted_domains(*this)) {
    if (domain == "*" || domain.find_first_of("*@/:\"'[;") == std::string::npos) continue;
    throw Error(
        ErrorCode::kInvalidInput,
        "sign_on_domains takes whole domains, as in example.com,example.org, or *; not '{}'",
        domain);
  }
}

bool Issuer::may_have_made(std::string_view token) const {
  return !settings_.url.empty() && std::ranges::count(token, '.') == 2;
}

Account Issuer::account_in(std::string_view token) {
  Json claims = part_of(token, Part::kClaims);
  return account_of(claims);
}

Task<SignOn> Issuer::verify(std::string token) {
  // The second try is for a key that the issuer has just begun to use.
  for (const Duration age : {kKeysFresh, kBetweenFetches}) {
    co_await fetch_keys(age);
    if (co_await env_.offload([token, keys = keys_] { return is_signed(token, keys); }))
      co_return read_token(token, settings_);
  }
  if (trouble_.empty()) deny(fmt::format("is not signed by a key of {}", settings_.url));
  throw Error(ErrorCode::kUnavailable, "{} cannot fetch the keys of the issuer {}: {}",
              env_.address(), settings_.url, trouble_);
}

Task<> Issuer::fetch_keys(Duration age) {
  const auto is_recent = [&] { return asked_at_ && env_.now() - *asked_at_ < age; };
  if (is_recent() && age > kBetweenFetches) co_return;
  const Time wanted = env_.now();
  const Semaphore::Permit turn = co_await fetching_.acquire();
  if (asked_at_ && *asked_at_ >= wanted) co_return;
  if (is_recent()) co_await env_.sleep_until(*asked_at_ + age);
  auto keys = co_await attempt(env_.offload([copy = settings_] { return published_keys(copy); }));
  asked_at_ = env_.now();
  trouble_ = keys ? "" : keys.error().what();
  if (keys) {
    keys_ = keys.take();
    fetched_at_ = env_.now();
    co_return;
  }
  spdlog::warn("cannot fetch the keys of the issuer {}: {}", settings_.url, trouble_);
  if (env_.now() - fetched_at_ > kKeysTrusted) keys_.clear();
}

}  // namespace chunkwise
