// Reads a node's secret and certificate anew on SIGHUP, and logs when the certificate's end is
// near. For the node's thread only.
#pragma once

#include "io/real/real_env.h"

namespace chunkwise {

class CredentialsWatch {
 public:
  explicit CredentialsWatch(RealEnv& env);

 private:
  void reload_secrets();
  void reload_certificate();
  void warn_of_end() const;

  RealEnv& env_;
  std::optional<Tls> tls_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
