#include "cli/uplink.h"

#include <mutex>

#include "cli/interruption.h"

namespace chunkwise {

HttpResponse Uplink::send(ApiClient& client, const std::string& target, const Bytes& page,
                          std::string_view type) {
  const auto send_once = [&] {
    return capture([&] { return client.send("POST", target, page, type); });
  };
  if (!is_narrow_) {
    const std::shared_lock shared(turn_);
    Result<HttpResponse> sent = send_once();
    // It may have waited in vain for the memory that the others held while they crept along.
    if (sent || sent.error().code() != ErrorCode::kUnavailable) return sent.take();
    is_narrow_ = true;
  }
  const std::unique_lock alone(turn_);
  Interruption::check();
  if (!failure_) {
    Result<HttpResponse> sent = send_once();
    if (sent) return sent.take();
    failure_ = sent.error();
  }
  throw Error(*failure_);
}

}  // namespace chunkwise
