#include "log/log_store.h"

#include <spdlog/spdlog.h>

#include "io/reread.h"

namespace chunkwise::raft {

namespace {

constexpr const char* kName = "commit-log";

// A file that cannot be read is a damaged one.
Task<std::optional<FileContents>> load_file(Env& env) {
  auto bytes = co_await reread(env, [&] { return env.disk().read(kName); });
  if (bytes) co_return *bytes ? std::optional(read_file(**bytes)) : std::nullopt;
  spdlog::warn("{} cannot read its commit log: {}", env.address(), bytes.error().what());
  co_return FileContents{.damaged = true};
}

}  // namespace

Task<Start> load(Env& env) {
  std::optional<FileContents> file = co_await load_file(env);
  const std::optional<Bytes> bytes = env.marks().get(kName);
  std::optional<Mark> mark = bytes ? read_mark(*bytes) : std::nullopt;
  const Identity identity{env.cluster_id(), env.address(), {env.random().nonzero()}};
  Start start = recover(identity, std::move(file), mark);
  if (mark) {
    mark->runs = start.run;
    env.marks().set(kName, encode_mark(*mark));
  }
  co_return start;
}

Task<> store(Env& env, Write write, Mark mark, uint64_t& file_size) {
  Bytes frame = encode_write(write);
  file_size = (write.snapshot ? 0 : file_size) + frame.size();
  if (write.snapshot) {
    co_await env.disk().replace(kName, std::move(frame));
  } else {
    // Operations on one file run in order, so the sync need not wait for a turn of this thread.
    const Future<> appended = env.disk().append(kName, std::move(frame));
    const Future<> synced = env.disk().sync(kName);
    co_await appended;
    co_await synced;
  }
  env.marks().set(kName, encode_mark(mark));
}

Task<bool> has_size(Env& env, uint64_t file_size) {
  auto end = co_await attempt(env.disk().read(kName, file_size - 1, 2));
  co_return end && *end && (*end)->size() == 1;
}

}  // namespace chunkwise::raft
