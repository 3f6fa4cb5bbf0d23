// The timeouts of calls on a link that is busy with large messages.
#include <gtest/gtest.h>

#include "io/echo.h"
#include "io/error_code.h"
#include "io/sim/simulator.h"

namespace chunkwise {
namespace {

struct Upload : Empty {
  static constexpr std::string_view kMethod = "test.upload";
  static constexpr bool kCarriesData = true;
  using Reply = Empty;
};

// It moves data to "busy" for a minute, and nobody ever answers.
class SlowLink final : public Network {
 public:
  explicit SlowLink(Env& env) : env_(env), began_(env.now()) {}

  const Address& address() const override { return env_.address(); }
  bool send(const Address& /*to*/, Bytes /*message*/) override { return true; }
  Duration transfer_time(const Address& peer) const override {
    return peer == "busy" ? std::min<Duration>(env_.now() - began_, 1min) : Duration{};
  }
  void set_receiver(Receiver* /*receiver*/) override {}

 private:
  Env& env_;
  Time began_;
};

template <class Request>
double seconds_to_time_out(const Address& peer) {
  Simulator simulator{1};
  SlowLink link(simulator.env());
  Rpc rpc(Scheduler::current(), link, 1);
  const Time began = simulator.now();
  EXPECT_EQ(error_code_of([&] { simulator.run(rpc.call(peer, Request{}, 2s)); }),
            ErrorCode::kTimeout);
  return to_seconds(simulator.now() - began);
}

TEST(Rpc, OnlyACallThatCarriesDataWaitsWhileDataMovesToItsPeer) {
  EXPECT_NEAR(seconds_to_time_out<Upload>("busy"), 62, 0.1);
  EXPECT_NEAR(seconds_to_time_out<Upload>("idle"), 2, 0.1);
  EXPECT_NEAR(seconds_to_time_out<Echo>("busy"), 2, 0.1);
}

}  // namespace
}  // namespace chunkwise
