#include "ingest/chunk_files.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/checksum.h"
#include "base/probe.h"
#include "cluster/feed.h"
#include "ingest/offload.h"
#include "io/reread.h"
#include "storage/folders.h"

namespace chunkwise {
namespace {

constexpr uint32_t kMark = 0x4349'5743;  // "CWIC".
// Version 1 is the same, but has no updates.
constexpr uint64_t kFirstFormat = uint64_t{1} << 32 | kMark;
constexpr uint64_t kFormat = uint64_t{2} << 32 | kMark;
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

struct Header {
  uint64_t format = kFormat;
  ChunkId id;
  Epoch expiry;
  uint64_t size = 0;
  uint64_t chunk_checksum = 0;
  uint64_t own_checksum = 0;

  uint64_t compute_checksum() const {
    return checksum(encode(Header{format, id, expiry, size, chunk_checksum}));
  }
  CW_FIELDS(format, id, expiry, size, chunk_checksum, own_checksum)
};

std::string file_name(uint64_t number) {
  return fmt::format("{}/{:010}", kIntakeFolder, number);
}

// Their sizes, by number.
Task<std::map<uint64_t, uint64_t>> list_files(Env& env) {
  std::map<uint64_t, uint64_t> sizes;
  for (const FileInfo& file : co_await env.disk().list(std::string(kIntakeFolder))) {
    uint64_t number = 0;
    std::from_chars(file.name.data() + kIntakeFolder.size() + 1,
                    file.name.data() + file.name.size(), number);
    if (file.name == file_name(number)) sizes[number] = file.size;
  }
  co_return sizes;
}

// The first place from `offset` on where a header may start, or the end.
Task<uint64_t> find_header(Env& env, std::string name, uint64_t offset, uint64_t size,
                           bool& readable) {
  constexpr uint64_t kStep = 32 << 10;
  const Bytes mark = encode(kMark);
  for (; offset < size; offset += kStep) {
    auto piece = co_await attempt(env.disk().read(name, offset, kStep + mark.size()));
    readable = readable && piece && *piece;
    const size_t at = piece && *piece ? (*piece)->find(mark) : Bytes::npos;
    if (at != Bytes::npos) co_return offset + at;
  }
  co_return size;
}

}  // namespace

Task<> ChunkFiles::open() {
  for (const auto& [number, size] : co_await list_files(env_)) {
    newest_file_ = number;
    if (co_await recover(number, size)) continue;
    // It is not removed, and each scrub tries it again.
    CW_PROBE("ingest.file_unreadable");
    spdlog::warn("not all of {} can be read, so its writes must be copied again",
                 file_name(number));
  }
  start_file();
  tasks_.spawn(write_forever());
}

Task<bool> ChunkFiles::recover(uint64_t file, uint64_t size) {
  const std::string name = file_name(file);
  last_found_ = std::max(last_found_, file);
  // A process that was killed may have left chunks that read back but are not yet durable.
  if (!co_await reread(env_, [&] { return env_.disk().sync(name); })) co_return false;
  bool readable = true;
  uint64_t in_order = 0;
  for (uint64_t offset = 0; offset + sizeof(Header) <= size;) {
    auto bytes =
        co_await reread(env_, [&] { return env_.disk().read(name, offset, sizeof(Header)); });
    const bool is_there = bytes && *bytes && (*bytes)->size() == sizeof(Header);
    readable = readable && is_there;
    const Header header = is_there ? decode<Header>(**bytes) : Header{};
    if (header.own_checksum != header.compute_checksum()) {
      offset = co_await find_header(env_, name, offset + 1, size, readable);
      continue;
    }
    if (header.format != kFormat && header.format != kFirstFormat) {
      env_.halt(fmt::format("{} was written by another version of Chunkwise", name));
    }
    offset += sizeof(Header);
    if (offset + header.size > size) break;
    // The later of two copies was made to replace the other.
    Place& known = places_[header.id];
    if (std::tie(known.file, known.offset) < std::tie(file, offset) ||
        (known.lost && known.file != file)) {
      known = {file, offset, header.size, header.chunk_checksum, header.expiry, false, env_.now()};
      if (header.expiry == kLastEpoch) found_parked_.push_back(header.id);
    }
    offset += header.size;
    in_order += sizeof(Header) + header.size;
  }
  if (readable) {
    files_.insert(file);
    found_[file] = in_order;
  }
  co_return readable;
}

void ChunkFiles::Group::add(Bytes bytes) {
  size += bytes.size();
  if (writes.empty() || writes.back().size() + bytes.size() > kLongMessageBytes) {
    writes.push_back(std::move(bytes));
  } else {
    writes.back() += bytes;
  }
}

Task<> ChunkFiles::append(const ChunkInfo& info, Bytes bytes) {
  if (next_.size > kMaxQueuedBytes) {
    throw Error(ErrorCode::kOverloaded, "the disk of {} is not keeping up", env_.address());
  }
  const Epoch expiry = info.kind == ChunkKind::kParked ? kLastEpoch : info.expiry;
  Header header{kFormat, info.id, expiry, bytes.size(), info.checksum};
  header.own_checksum = header.compute_checksum();
  next_.add(encode(header));
  next_.chunks.emplace_back(
      info.id, Place{0, next_.size, bytes.size(), info.checksum, expiry, true, env_.now()});
  next_.add(std::move(bytes));
  queued_.notify();
  return as_task(next_.synced.future());
}

Task<> ChunkFiles::write_forever() {
  while (true) {
    co_await queued_.wait();
    if (next_.chunks.empty()) continue;
    if (std::exchange(newest_is_closed_, false)) start_file();
    Group group = std::exchange(next_, {});
    writing_ = true;
    Result<> written = co_await attempt(write(group));
    writing_ = false;
    if (!written) {
      CW_PROBE("ingest.chunk_write_failed");
      failing_until_ = env_.now() + 2s;
    }
    // After a failure, nothing more in that file could be trusted.
    if (!written || newest_size_ >= file_bytes_) start_file();
    group.synced.resolve(std::move(written));
  }
}

Task<> ChunkFiles::write(Group& group) {
  const uint64_t start = newest_size_;
  files_.insert(newest_file_);
  std::vector<Future<>> steps;
  steps.reserve(group.writes.size() + 1);
  for (Bytes& bytes : group.writes) {
    const uint64_t size = std::exchange(newest_size_, newest_size_ + bytes.size());
    steps.push_back(env_.disk().extend(file_name(newest_file_), size, std::move(bytes)));
  }
  steps.push_back(env_.disk().sync(file_name(newest_file_)));
  for (const Future<>& step : steps) {
    Result<> done = co_await attempt(as_task(step));
    if (!done && done.error().code() == ErrorCode::kStale) {
      // It may be an older file that has come back since the start.
      if (start == 0 && &step == &steps.front()) files_.erase(newest_file_);
      throw Error(ErrorCode::kDiskFailure, "{}", done.error().what());
    }
    done.take();
  }
  for (auto& [id, place] : group.chunks) {
    place.file = newest_file_;
    place.offset += start;
    places_[id] = place;
  }
}

void ChunkFiles::start_file() {
  newest_file_ = std::max(newest_file_, last_found_) + 1;
  newest_size_ = 0;
}

Task<std::optional<Bytes>> ChunkFiles::read(ChunkId id) {
  Semaphore::Permit slot = co_await read_slots_.acquire();
  auto found = places_.find(id);
  if (found == places_.end()) co_return std::nullopt;
  const Place place = found->second;
  const auto reading = env_.disk().read(file_name(place.file), place.offset, place.size);
  // The disk goes on with it even if the reader gives up.
  tasks_.spawn(
      [reading, slot = std::move(slot)]() -> Task<> { co_await attempt(as_task(reading)); });
  std::optional<Bytes> bytes = co_await reading.take();
  bytes = co_await offload_if_large(env_, place.size, [place, read = std::move(bytes)]() mutable {
    return read && checksum(*read) == place.checksum ? std::move(read) : std::nullopt;
  });
  if (Place* same = find_in(id, place.file)) {
    same->checked = true;
    if (!bytes) lose(*same);
  }
  co_return bytes;
}

ChunkFiles::Place* ChunkFiles::find_in(ChunkId id, uint64_t file) {
  const auto found = places_.find(id);
  return found != places_.end() && found->second.file == file ? &found->second : nullptr;
}

void ChunkFiles::lose(Place& place) {
  if (std::exchange(place.lost, true)) return;
  CW_PROBE("ingest.corrupt_chunk");
  ++losses_;
  newest_is_closed_ |= place.file == newest_file_;
}

Task<bool> ChunkFiles::has(ChunkId id) {
  auto found = places_.find(id);
  if (found == places_.end()) co_return false;
  if (found->second.lost) co_return false;
  co_return found->second.checked || (co_await read(id)).has_value();
}

Task<> ChunkFiles::scrub(bool all) {
  const Time began = env_.now();
  const std::set<uint64_t> known = files_;
  auto listed = co_await attempt(list_files(env_));
  if (!listed && listed.error().code() != ErrorCode::kDiskFailure) co_return;
  std::map<uint64_t, uint64_t> sizes = listed ? listed.take() : std::map<uint64_t, uint64_t>();
  for (const auto& [file, size] : sizes) {
    const auto found = found_.find(file);
    const bool is_new = !known.contains(file) && !files_.contains(file);
    if (is_new || (found != found_.end() && found->second != size)) co_await recover(file, size);
  }
  std::vector<std::pair<ChunkId, Place>> doubtful;
  for (const auto& [id, place] : places_) {
    const bool fits = place.offset + place.size <= sizes[place.file];
    if (place.lost ? fits : place.stored < began && (all || !fits))
      doubtful.emplace_back(id, place);
  }
  for (const auto& [id, place] : doubtful) {
    auto bytes = co_await attempt(read(id));
    const bool is_back =
        place.lost && bytes && *bytes && co_await attempt(env_.disk().sync(file_name(place.file)));
    Place* same = find_in(id, place.file);
    if (same == nullptr) continue;
    if (is_back) same->lost = false;
    if (!bytes && bytes.error().code() == ErrorCode::kDiskFailure) lose(*same);
  }
}

uint64_t ChunkFiles::close_newest() {
  newest_is_closed_ = true;
  return std::max(newest_file_, last_found_);
}

Epoch ChunkFiles::first_expiry() const {
  Epoch first = kLastEpoch;
  for (const auto& [id, place] : places_) {
    first = std::min(first, place.expiry);
  }
  return first;
}

std::vector<ChunkId> ChunkFiles::parked_through(uint64_t number) const {
  std::vector<ChunkId> ids;
  for (const auto& [id, place] : places_) {
    if (place.expiry == kLastEpoch && place.file <= number) ids.push_back(id);
  }
  return ids;
}

Task<> ChunkFiles::release_whole_files() {
  std::map<uint64_t, uint64_t> sizes = co_await list_files(env_);
  std::erase_if(found_, [&](const auto& found) { return sizes[found.first] == found.second; });
}

Task<bool> ChunkFiles::has_files_through(uint64_t number) {
  const std::map<uint64_t, uint64_t> sizes = co_await list_files(env_);
  co_return !sizes.empty() && sizes.begin()->first <= number;
}

bool ChunkFiles::has_checked(ChunkId id) const {
  auto found = places_.find(id);
  return found != places_.end() && found->second.checked && !found->second.lost;
}

void ChunkFiles::note_commit(const ChunkRef& chunk) {
  commits_[chunk.id] = chunk.epoch;
}

std::map<ChunkId, Epoch> ChunkFiles::unclaimed(Time time) const {
  std::map<ChunkId, Epoch> found;
  for (const auto& [id, place] : places_) {
    if (place.stored < time && place.expiry != kLastEpoch && !commits_.contains(id)) {
      found.emplace_hint(found.end(), id, place.expiry);
    }
  }
  return found;
}

// Its file takes no more, or a trickle of writes would keep its bytes there until the file is full.
void ChunkFiles::release(ChunkId id) {
  const auto released = places_.extract(id);
  newest_is_closed_ |= released && released.mapped().file == newest_file_;
}

void ChunkFiles::park(ChunkId id) {
  if (auto found = places_.find(id); found != places_.end()) found->second.expiry = kLastEpoch;
}

std::set<ChunkId> ChunkFiles::past_use(Epoch trim) const {
  std::set<ChunkId> ids;
  for (const auto& [id, place] : places_) {
    if (place.expiry == kLastEpoch) continue;
    auto commit = commits_.find(id);
    if ((commit == commits_.end() ? place.expiry : commit->second) <= trim)
      ids.insert(ids.end(), id);
  }
  return ids;
}

Task<> ChunkFiles::drop(const std::set<ChunkId>& chunks, Epoch trim) {
  for (const ChunkId id : chunks) {
    auto found = places_.find(id);
    if (found != places_.end() && found->second.expiry != kLastEpoch) release(id);
  }
  // A commit that it has heard of since `chunks` were chosen is for the next call.
  std::erase_if(commits_, [&](const auto& entry) {
    const auto kept = places_.find(entry.first);
    return entry.second <= trim && (kept == places_.end() || kept->second.expiry == kLastEpoch);
  });
  std::set<uint64_t> unused = files_;
  for (const auto& [id, place] : places_) {
    unused.erase(place.file);
  }
  std::erase_if(unused, [&](uint64_t file) { return found_.contains(file); });
  if (writing_) unused.erase(newest_file_);
  if (unused.contains(newest_file_)) start_file();
  for (const uint64_t file : unused) {
    co_await env_.disk().remove(file_name(file));
    files_.erase(file);
  }
}

}  // namespace chunkwise
