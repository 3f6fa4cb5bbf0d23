#include "log/log_store.h"

#include "io/reread.h"

namespace chunkwise::raft {

namespace {

constexpr const char* kName = "commit-log";
constexpr const char* kAsideName = "commit-log-damaged";
constexpr size_t kLargeStateBytes = 1 << 20;

std::optional<Mark> load_mark(Env& env) {
  const std::optional<Bytes> bytes = env.marks().get(kName);
  return bytes ? read_mark(*bytes) : std::nullopt;
}

Task<Bytes> read_up_to_failure(Env& env) {
  Bytes bytes;
  for (const uint64_t step : {1U << 20, 4U << 10}) {
    for (uint64_t size = step; size == step;) {
      auto piece = co_await attempt(env.disk().read(kName, bytes.size(), step));
      size = piece && *piece ? (*piece)->size() : 0;
      if (size > 0) bytes += **piece;
    }
  }
  co_return bytes;
}

// An operator may have put the newer file back under a member that was started without it.
Task<> stop_at_a_longer_log(Env& env, const Mark& own, uint64_t file_size) {
  if (file_size > 0 && co_await has_size(env, file_size)) co_return;
  auto bytes = co_await attempt(env.disk().read(kName));
  if (!bytes || !*bytes) co_return;
  const FileContents file = read_file(**bytes);
  const bool is_own = file.state.incarnation == own.state.incarnation;
  if (is_own || file.log.position() <= own.last) co_return;
  env.halt("a longer commit-log has been put in this node's folder while it ran; start it again");
}

}  // namespace

Task<Reading> read_own_file(Env& env) {
  auto whole = co_await reread(env, [&] { return env.disk().read(kName); });
  if (whole) co_return Reading{whole.take()};
  Reading reading{co_await read_up_to_failure(env)};
  const std::optional<Mark> mark = load_mark(env);
  if (!mark || !is_ordinary(read_file(*reading.bytes), *mark)) {
    reading.trouble = whole.error().what();
  }
  co_return reading;
}

Task<Start> load(Env& env, Reading reading) {
  std::optional<FileContents> file;
  if (reading.bytes) file = read_file(*reading.bytes);
  if (!reading.trouble.empty()) {
    file->damaged = true;
    co_await attempt(env.disk().rename(kName, kAsideName));
  } else if (file && file->damaged && !reading.bytes->empty()) {
    co_await attempt(env.disk().replace(kAsideName, std::move(*reading.bytes)));
  }
  std::optional<Mark> mark = load_mark(env);
  const Identity identity{env.cluster_id(), env.address(), {env.random().nonzero()}};
  Start start = recover(identity, std::move(file), mark);
  if (mark) {
    mark->runs = start.run;
    env.marks().set(kName, encode_mark(*mark));
  }
  co_return start;
}

Task<> remove_files(Env& env, bool own_too) {
  if (own_too) co_await env.disk().remove(kName);
  co_await env.disk().remove(kAsideName);
}

Task<> store(Env& env, Write write, Mark mark, uint64_t& file_size) {
  if (mark.state.standing != Standing::kSound) co_await stop_at_a_longer_log(env, mark, file_size);
  const bool replaces = write.snapshot.has_value();
  const bool is_large = replaces && write.snapshot->state.size() > kLargeStateBytes;
  auto encode_frame = [write = std::move(write)]() mutable {
    return encode_write(std::move(write));
  };
  Bytes frame;
  if (is_large) {
    frame = co_await env.offload(std::move(encode_frame), Haste::kWrite);
  } else {
    frame = encode_frame();
  }
  file_size = (replaces ? 0 : file_size) + frame.size();
  if (replaces) {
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
