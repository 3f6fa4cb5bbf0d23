// A small service for tests of RPC.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "io/env.h"

namespace chunkwise {

struct Echo {
  static constexpr std::string_view kMethod = "test.echo";
  static constexpr bool kCancellable = true;
  using Reply = std::string;
  std::string text;
  Duration::rep delay = 0;
  CW_FIELDS(text, delay)
};

class EchoServer {
 public:
  explicit EchoServer(Env& env) : service_(env.rpc()) {
    service_.serve<Echo>([this, &env](Echo request) -> Task<std::string> {
      ++running;
      const absl::Cleanup leave = [this] { --running; };
      co_await env.sleep(Duration(request.delay));
      if (request.text == "fail") throw Error(ErrorCode::kDenied, "asked to fail");
      if (request.text == "halt") env.halt("asked to halt");
      co_return std::move(request.text);
    });
  }

  int running = 0;

 private:
  Service service_;
};

}  // namespace chunkwise
