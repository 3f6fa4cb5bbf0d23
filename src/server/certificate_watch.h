// Looks after a node's certificate: reads it anew on SIGHUP, and logs when its end is near. For the
// node's thread only.
#pragma once

#include "io/real/real_env.h"

namespace chunkwise {

class CertificateWatch {
 public:
  explicit CertificateWatch(RealEnv& env);

 private:
  void reload();
  void warn_of_end() const;

  std::optional<Tls> tls_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
