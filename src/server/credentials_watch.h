// Reads a node's secret and certificate anew on SIGHUP, and logs when the certificate's end is
// near. A secret that another node has ended ends here too, whatever this node's file says. For the
// node's thread only.
#pragma once

#include "io/real/real_env.h"

namespace chunkwise {

class CredentialsWatch {
 public:
  explicit CredentialsWatch(RealEnv& env);
  ~CredentialsWatch() { env_.on_ended_secret({}); }

 private:
  void reload_secrets();
  void end_outdated_secret();
  void reload_certificate();
  void warn_of_end() const;

  RealEnv& env_;
  std::optional<Tls> tls_;
  std::string outdated_;  // The name of two secrets, of which the older has ended.
  TaskGroup tasks_;
};

}  // namespace chunkwise
