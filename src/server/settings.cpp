#include "server/settings.h"

namespace chunkwise {

ServerSettings ServerSettings::from(const std::vector<std::string>& assignments) {
  ServerSettings values;
  Settings settings;
  values.declare(settings);
  for (const std::string& assignment : assignments) {
    settings.apply(assignment);
  }
  return values;
}

void ServerSettings::declare(Settings& settings) {
  io.declare(settings);
  store.declare(settings);
  balance.declare(settings);
  jobs.declare(settings);
  worker.declare(settings);
  settings.add("request_memory_bytes", request_memory_bytes,
               "The most bytes of clients' requests that a node works on at once. Others wait.", 1);
}

}  // namespace chunkwise
