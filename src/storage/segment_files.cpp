#include "storage/segment_files.h"

#include <spdlog/spdlog.h>

#include <charconv>

namespace chunkwise {
namespace {

constexpr std::string_view kFolder = "segments";
constexpr uint64_t kCopyPieceBytes = 256 << 10;

std::string file_name(FileId id) {
  return fmt::format("{}/{:016x}", kFolder, id);
}

FileId parse_file_name(std::string_view name) {
  FileId id = 0;
  std::from_chars(name.data() + kFolder.size() + 1, name.data() + name.size(), id, 16);
  return file_name(id) == name ? id : 0;
}

}  // namespace

Task<> SegmentFiles::list(std::set<FileId> saved) {
  for (const FileInfo& file : co_await env_.disk().list(std::string(kFolder))) {
    if (const FileId id = parse_file_name(file.name)) files_.try_emplace(id);
  }
  keep_only(std::move(saved));
}

Task<> SegmentFiles::open(FileId id) {
  const auto found = files_.find(id);
  if (found == files_.end()) co_return;
  const ImagePtr image = co_await env_.disk().map(file_name(id));
  try {
    SegmentPtr segment = open_segment(image);
    if (!segment->is_delta()) found->second.segment = std::move(segment);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kCorrupt) throw;
    spdlog::warn("{}: {}", file_name(id), error.what());
  }
}

SegmentPtr SegmentFiles::find(FileId id) const {
  const auto found = files_.find(id);
  return found == files_.end() ? nullptr : found->second.segment;
}

Task<SegmentPtr> SegmentFiles::write(FileId id, Bytes bytes) {
  const File writing = files_[id];
  if (writing.segment) co_return writing.segment;
  co_await env_.disk().replace(file_name(id), std::move(bytes));
  co_return co_await check_written(id);
}

Task<SegmentPtr> SegmentFiles::copy(FileId id, Source source) {
  uint64_t offset = 0;
  co_return co_await append(id, [&]() -> Task<Part> {
    Bytes piece = co_await source(std::exchange(offset, offset + kCopyPieceBytes), kCopyPieceBytes);
    const bool is_last = piece.size() != kCopyPieceBytes;
    co_return Part{std::move(piece), is_last};
  });
}

Task<SegmentPtr> SegmentFiles::write(FileId id, uint64_t expected_bytes, Parts next) {
  std::optional<Part> first = co_await next();
  // Written so, it may use more of a full disk.
  if (first->is_last) co_return co_await write(id, std::move(first->bytes));
  const DiskSpace space = co_await env_.disk().space();
  if (space.total_bytes > 0 && space.free_bytes < expected_bytes) {
    throw Error(ErrorCode::kDiskFailure, "the disk has no room for a segment of {} MiB",
                expected_bytes >> 20);
  }
  co_return co_await append(id, [&]() -> Task<Part> {
    if (first) co_return *std::exchange(first, std::nullopt);
    co_return co_await next();
  });
}

Task<SegmentPtr> SegmentFiles::append(FileId id, Parts next) {
  const File writing = files_[id];
  for (bool is_last = false; !is_last;) {
    auto appended = co_await attempt([&]() -> Task<> {
      Part part = co_await next();
      is_last = part.is_last;
      co_await env_.disk().append(file_name(id), std::move(part.bytes));
    });
    if (!appended) std::ignore = env_.disk().remove(file_name(id));
    appended.take();
  }
  co_await env_.disk().sync(file_name(id));
  co_return co_await check_written(id);
}

Task<SegmentPtr> SegmentFiles::check_written(FileId id) {
  const ImagePtr image = co_await env_.disk().map(file_name(id));
  SegmentPtr segment = co_await env_.offload([image] {
    SegmentPtr opened = open_segment(image);
    opened->verify();
    return opened;
  });
  File& file = files_.at(id);
  if (!file.segment) file.segment = std::move(segment);
  co_return file.segment;
}

FileId SegmentFiles::id_of(const SegmentPtr& segment) const {
  for (const auto& [id, file] : files_) {
    if (file.segment == segment) return id;
  }
  return 0;
}

bool SegmentFiles::any_unused() const {
  return std::ranges::any_of(files_, [](const auto& entry) { return !entry.second.in_use(); });
}

void SegmentFiles::keep(const std::set<FileId>& ids) {
  saved_.insert(ids.begin(), ids.end());
}

void SegmentFiles::keep_only(std::set<FileId> ids) {
  saved_ = std::move(ids);
  std::erase_if(files_, [&](const auto& entry) {
    const auto& [id, file] = entry;
    if (saved_.contains(id) || file.in_use()) return false;
    // If this fails, the next start finds the file again.
    std::ignore = env_.disk().remove(file_name(id));
    return true;
  });
}

}  // namespace chunkwise
