#pragma once

#include "io/real/real_env.h"

namespace chunkwise {

// On a free port of this machine.
inline std::unique_ptr<RealEnv> make_env(const std::filesystem::path& folder,
                                         const std::filesystem::path& credentials,
                                         const IoSettings& settings = {}) {
  Descriptor socket = listen_on("127.0.0.1:0");
  Reactor reactor;
  const Address address = Listener(reactor, socket.duplicate()).address();
  return std::make_unique<RealEnv>(address, std::move(socket), folder, Credentials(credentials),
                                   settings);
}

}  // namespace chunkwise
