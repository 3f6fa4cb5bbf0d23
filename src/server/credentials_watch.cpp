#include "server/credentials_watch.h"

#include <spdlog/spdlog.h>

namespace chunkwise {
namespace {

constexpr std::chrono::days kNotice{30};
constexpr Duration kBetweenWarnings = 1h;
constexpr std::string_view kRemedy =
    "Renew node.pem and ca.pem, as with `chunkwise init`, and send the node SIGHUP";
constexpr char kOutdatedFile[] = "outdated-secrets";

}  // namespace

CredentialsWatch::CredentialsWatch(RealEnv& env) : env_(env), tls_(env.credentials().tls()) {
  tasks_.spawn(env.reactor().on_each_hangup([this] {
    reload_secrets();
    reload_certificate();
  }));
  env.on_ended_secret([this] {
    outdated_ = env_.credentials().name_of_secrets();
    end_outdated_secret();
    // For a restart while every node that has the newest file is down.
    tasks_.spawn(
        [this]() -> Task<> { co_await attempt(env_.disk().replace(kOutdatedFile, outdated_)); });
  });
  tasks_.spawn([this]() -> Task<> {
    Result<std::optional<Bytes>> read = co_await attempt(env_.disk().read(kOutdatedFile));
    if (read && outdated_.empty()) outdated_ = read->value_or("");
    end_outdated_secret();
  });
  if (!tls_) return;
  tasks_.spawn([this, &env]() -> Task<> {
    for (; true; co_await env.sleep(kBetweenWarnings)) {
      warn_of_end();
    }
  });
}

void CredentialsWatch::reload_secrets() {
  if (const Result<> loaded = capture([&] { env_.reload_secrets(); }); !loaded) {
    return spdlog::error("the node keeps the secrets that it had: {}", loaded.error().what());
  }
  end_outdated_secret();
  spdlog::info("secrets in force: {}", env_.credentials().name_of_secrets());
}

void CredentialsWatch::end_outdated_secret() {
  if (env_.credentials().name_of_secrets() != outdated_) return;
  env_.end_older_secret();
  spdlog::warn(
      "another node has ended the older of this node's two secrets, so this one has too. Give it "
      "the newest file `secret`, and send it SIGHUP");
}

void CredentialsWatch::reload_certificate() {
  if (!tls_) return;
  if (const Result<> loaded = capture([&] { tls_->reload(); }); !loaded) {
    return spdlog::error("the node keeps the certificate that it had: {}", loaded.error().what());
  }
  spdlog::info("new connections use the certificates that are now on disk");
  warn_of_end();
}

void CredentialsWatch::warn_of_end() const {
  const std::chrono::seconds left = tls_->time_left();
  if (left <= 0s) {
    spdlog::error("this node's certificate has expired, so nobody can connect. {}", kRemedy);
  } else if (left < kNotice) {
    spdlog::warn("this node's certificate expires in {} hours. {}", left / 1h, kRemedy);
  }
}

}  // namespace chunkwise
