// Sends or fetches the pages of a load or backup from several threads at once, or one at a time if
// the link or the node cannot take them together. Thread-safe.
#pragma once

#include <atomic>
#include <shared_mutex>

#include "server/api/client.h"

namespace chunkwise {

class Uplink {
 public:
  // Throws what ApiClient::send throws.
  HttpResponse send(ApiClient& client, const std::string& target, const Bytes& page,
                    std::string_view type);

 private:
  std::shared_mutex turn_;
  std::atomic<bool> is_narrow_ = false;
  std::optional<Error> failure_;  // Of a page that was sent alone.
};

}  // namespace chunkwise
