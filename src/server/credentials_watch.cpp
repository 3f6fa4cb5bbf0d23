#include "server/credentials_watch.h"

#include <spdlog/spdlog.h>

namespace chunkwise {
namespace {

constexpr std::chrono::days kNotice{30};
constexpr Duration kBetweenWarnings = 1h;
constexpr std::string_view kRemedy =
    "Renew node.pem and ca.pem, as with `chunkwise init`, and send the node SIGHUP";

}  // namespace

CredentialsWatch::CredentialsWatch(RealEnv& env) : env_(env), tls_(env.credentials().tls()) {
  tasks_.spawn(env.reactor().on_each_hangup([this] {
    reload_secrets();
    reload_certificate();
  }));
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
  spdlog::info("secrets in force: {}", env_.credentials().name_of_secrets());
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
