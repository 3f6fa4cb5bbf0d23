#include "log/opening.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "log/ballot.h"
#include "log/requests.h"

namespace chunkwise::raft {
namespace {

// Whether the log has a leader, or would elect one if this member answered with an empty disk.
Task<bool> goes_on_without_it(LogClient* client) {
  if (client == nullptr) co_return false;
  co_return could_elect((co_await client->survey()).members);
}

}  // namespace

Task<Opened> open_own_log(Env& env, const LogSettings& settings, LogClient* const& client,
                          std::string& trouble) {
  Reading reading = co_await read_own_file(env);
  if (reading.trouble.empty()) co_return Opened{co_await load(env, std::move(reading))};
  CW_PROBE("log.file_unreadable");
  trouble = fmt::format(
      "{} cannot read its commit log, and keeps it as it is: {}. Mend that, and it goes on. Only "
      "if the file is beyond repair does `chunkwise trust-disks --accept-loss` go on without it",
      env.address(), reading.trouble);
  spdlog::warn(trouble);
  bool is_trusted = false;
  const auto status = [&] { return LogStatus{.address = env.address(), .waiting = trouble}; };
  Service meanwhile(env.rpc());
  meanwhile.serve<Locate>([&](Locate /*call*/) { return Locate::Reply{status()}; });
  meanwhile.serve<TrustDisk>([&](TrustDisk /*call*/) {
    is_trusted = true;
    return status();
  });
  while (!reading.trouble.empty() && !is_trusted && !co_await goes_on_without_it(client)) {
    co_await env.sleep(settings.election_timeout);
    reading = co_await read_own_file(env);
  }
  trouble.clear();
  // An operator who gave up a file that has then been read has given up nothing.
  is_trusted = is_trusted && !reading.trouble.empty();
  Start start = co_await load(env, std::move(reading));
  co_return Opened{std::move(start), is_trusted};
}

}  // namespace chunkwise::raft
