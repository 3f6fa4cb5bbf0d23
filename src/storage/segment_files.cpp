#include "storage/segment_files.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/probe.h"
#include "io/reread.h"
#include "storage/folders.h"

namespace chunkwise {
namespace {

constexpr uint64_t kCopyPieceBytes = 256 << 10;
constexpr uint64_t kScrubPieceBytes = 1 << 20;
constexpr size_t kUnmappingsInOneTurn = 512;

std::string file_name(FileId id) {
  return fmt::format("{}/{:016x}", kSegmentsFolder, id);
}

FileId parse_file_name(std::string_view name) {
  FileId id = 0;
  std::from_chars(name.data() + kSegmentsFolder.size() + 1, name.data() + name.size(), id, 16);
  return file_name(id) == name ? id : 0;
}

}  // namespace

Task<SegmentFiles::Listing> SegmentFiles::list() const {
  Listing listing;
  for (const FileInfo& file : co_await env_.disk().list(std::string(kSegmentsFolder))) {
    listing.ids.insert(parse_file_name(file.name));
    listing.has_unfinished |= file.is_unfinished;
  }
  listing.ids.erase(0);
  co_return listing;
}

Task<std::set<FileId>> SegmentFiles::find_new() {
  const std::set<FileId> removed_before = std::exchange(removed_, {});
  std::set<FileId> found = (co_await list()).ids;
  std::erase_if(found, [&](FileId id) {
    return removed_before.contains(id) || removed_.contains(id) || files_.contains(id);
  });
  co_return found;
}

Task<> SegmentFiles::open(FileId id) {
  Result<ImagePtr> image = co_await reread(env_, [&] { return env_.disk().map(file_name(id)); });
  Result<SegmentPtr> segment = capture([&] {
    SegmentPtr opened = open_segment(image.take());
    if (opened->is_delta()) throw Error(ErrorCode::kCorrupt, "it is no segment");
    return opened;
  });
  if (segment || segment.error().code() == ErrorCode::kInvalidInput) {
    co_return adopt(id, segment.take());
  }
  spdlog::warn("{}: {}", file_name(id), segment.error().what());
}

Task<> SegmentFiles::sync_all(const std::set<FileId>& vital) {
  std::map<FileId, Future<>> syncs;
  for (const auto& [id, file] : files_) {
    if (file.segment) syncs.emplace(id, env_.disk().sync(file_name(id)));
  }
  // A disk that cannot sync is soon found to be failing, and until then can still be read.
  for (const auto& [id, each] : syncs) {
    Result<> synced = co_await attempt(each);
    if (vital.contains(id)) synced.take();
  }
}

Task<SegmentPtr> SegmentFiles::reopen(FileId id) {
  if (SegmentPtr segment = find(id)) {
    co_await scrub(id, segment);
    co_return segment;
  }
  co_await env_.disk().sync(file_name(id));
  co_return co_await check_written(id);
}

void SegmentFiles::adopt(FileId id, SegmentPtr segment) {
  File& file = files_[id];
  if (file.segment) return;
  if (has_many() && segment.use_count() == 1 && segment->image().use_count() == 1) {
    segment->image()->unmap();
  }
  ids_[segment.get()] = id;
  file.segment = std::move(segment);
}

bool SegmentFiles::has_many_mapped() const {
  const auto is_mapped = [](const auto& entry) { return entry.first->image()->is_mapped(); };
  return std::cmp_greater(std::ranges::count_if(ids_, is_mapped), kManyFiles);
}

// Whoever reads a segment holds a pointer of their own, and gets it on this thread.
bool SegmentFiles::unmap_idle(const absl::flat_hash_map<FileId, int>& resting) {
  size_t unmapped = 0;
  for (const auto& [id, file] : files_) {
    if (!file.segment || !file.segment->image()->is_mapped()) continue;
    const auto known = resting.find(id);
    if (file.segment.use_count() == 1 + (known == resting.end() ? 0 : known->second) &&
        file.segment->image().use_count() == 1) {
      std::atomic_thread_fence(std::memory_order_acquire);
      CW_PROBE("storage.segment_unmapped");
      file.segment->image()->unmap();
      if (++unmapped == kUnmappingsInOneTurn) return true;
    }
  }
  return false;
}

SegmentPtr SegmentFiles::find(FileId id) const {
  const auto found = files_.find(id);
  return found == files_.end() ? nullptr : found->second.segment;
}

bool SegmentFiles::is_being_written(FileId id) const {
  const auto found = files_.find(id);
  return found != files_.end() && found->second.writers.use_count() > 1;
}

Task<SegmentPtr> SegmentFiles::write(FileId id, Bytes bytes) {
  const File writing = files_[id];
  if (writing.segment) co_return writing.segment;
  co_await env_.disk().replace(file_name(id), std::move(bytes));
  co_return co_await check_written(id);
}

Task<SegmentPtr> SegmentFiles::write_in_pieces(FileId id, Pieces next) {
  const File writing = files_[id];
  // It may be what fills the disk, so it does not wait for the next save.
  Result<> written = co_await attempt([&]() -> Task<> {
    for (Bytes piece; !(piece = co_await next()).empty();) {
      co_await env_.disk().append(file_name(id), std::exchange(piece, {}));
    }
    co_await env_.disk().sync(file_name(id));
  });
  if (!written) std::ignore = env_.disk().remove(file_name(id));
  written.take();
  co_return co_await check_written(id);
}

Task<SegmentPtr> SegmentFiles::copy(FileId id, Source source) {
  uint64_t offset = 0;
  co_return co_await write_in_pieces(id, [&]() -> Task<Bytes> {
    if (offset % kCopyPieceBytes != 0) co_return Bytes();
    Bytes piece = co_await source(offset, kCopyPieceBytes);
    offset += piece.size();
    co_return piece;
  });
}

Task<SegmentPtr> SegmentFiles::check_written(FileId id) {
  ImagePtr image = co_await env_.disk().map(file_name(id)).take();
  SegmentPtr segment = co_await env_.offload([image = std::move(image)]() mutable {
    SegmentPtr opened = open_segment(std::move(image));
    opened->verify();
    return opened;
  });
  adopt(id, std::move(segment));
  co_return find(id);
}

Task<> SegmentFiles::scrub(FileId id, SegmentPtr segment) {
  co_await env_.offload([segment] { segment->verify(); });
  const std::string name = file_name(id);
  const uint64_t size = segment->image()->size();
  bool mended = false;
  for (uint64_t offset = 0; offset <= size; offset += kScrubPieceBytes) {
    auto stored =
        co_await reread(env_, [&] { return env_.disk().read(name, offset, kScrubPieceBytes); });
    std::optional<Bytes> due =
        co_await env_.offload([segment, offset, stored = std::move(stored)]() mutable {
          const std::string_view piece = segment->image()->read(offset, kScrubPieceBytes);
          return stored && *stored == piece ? std::nullopt : std::optional(Bytes(piece));
        });
    if (!due) continue;
    mended = true;
    co_await env_.disk().write(name, offset, std::move(*due));
  }
  if (!mended) co_return;
  co_await env_.disk().truncate(name, size);
  co_await env_.disk().sync(name);
  CW_PROBE("storage.segment_mended");
  spdlog::warn("{} was missing or changed, and has been written again", name);
}

Task<std::map<FileId, SegmentPtr>> SegmentFiles::find_vanished() {
  std::map<FileId, SegmentPtr> open;
  for (const auto& [id, file] : files_) {
    if (file.segment.use_count() > 1) open.emplace_hint(open.end(), id, file.segment);
  }
  if (open.empty()) co_return open;
  for (const FileInfo& file : co_await env_.disk().list(std::string(kSegmentsFolder))) {
    const auto found = open.find(parse_file_name(file.name));
    if (found != open.end() && found->second->image()->size() == file.size) {
      open.erase(found);
    }
  }
  co_return open;
}

FileId SegmentFiles::id_of(const SegmentPtr& segment) const {
  const auto found = ids_.find(segment.get());
  return found == ids_.end() ? 0 : found->second;
}

bool SegmentFiles::any_unused() const {
  return std::ranges::any_of(files_, [](const auto& entry) { return !entry.second.in_use(); });
}

void SegmentFiles::keep(const std::set<FileId>& ids) {
  saved_.insert(ids.begin(), ids.end());
}

Task<> SegmentFiles::keep_only(std::set<FileId> ids) {
  saved_ = std::move(ids);
  std::vector<SegmentPtr> to_unmap;
  size_t removed = 0;
  std::erase_if(files_, [&](const auto& entry) {
    const auto& [id, file] = entry;
    if (saved_.contains(id) || file.in_use()) return false;
    ids_.erase(file.segment.get());
    removed_.insert(id);  // If that fails, the file is found again.
    std::ignore = env_.disk().remove(file_name(id));
    if (++removed > kUnmappingsInOneTurn) to_unmap.push_back(file.segment);
    return true;
  });
  if (to_unmap.empty()) co_return;
  co_await env_.offload([to_unmap = std::move(to_unmap)]() mutable { to_unmap.clear(); },
                        Haste::kWrite);
}

}  // namespace chunkwise
