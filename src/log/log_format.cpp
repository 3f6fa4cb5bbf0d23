#include "log/log_format.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/probe.h"

namespace chunkwise::raft {

namespace {

constexpr std::string_view kMagic = "CWLG";

struct Header {
  uint32_t version = kFormatVersion;
  uint64_t size = 0;
  uint64_t payload_checksum = 0;
  CW_FIELDS(version, size, payload_checksum)
};

constexpr size_t kCheckedBytes = 24;
constexpr size_t kHeaderBytes = kCheckedBytes + sizeof(uint64_t);

Bytes frame(std::string_view payload, uint32_t version = kFormatVersion) {
  Bytes bytes(kMagic);
  bytes += encode(Header{version, payload.size(), checksum(payload)});
  bytes += encode(checksum(bytes));
  bytes += payload;
  return bytes;
}

std::optional<Header> header_of(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes || !bytes.starts_with(kMagic)) return std::nullopt;
  const std::string_view checked = bytes.substr(0, kCheckedBytes);
  if (!bytes.substr(kCheckedBytes).starts_with(encode(checksum(checked)))) return std::nullopt;
  return decode<Header>(checked.substr(kMagic.size()));
}

// Removes one frame from the front of `bytes`, if a good one is there.
std::optional<std::string_view> take_frame(std::string_view& bytes,
                                           uint32_t newest = kFormatVersion) {
  const std::optional<Header> header = header_of(bytes);
  if (!header) return std::nullopt;
  if (header->version == 0 || header->version > newest) {
    throw Error(ErrorCode::kInvalidInput,
                "the commit log has format version {} and this build reads version {}; run the "
                "build that wrote it",
                header->version, newest);
  }
  const std::string_view payload = bytes.substr(kHeaderBytes, header->size);
  if (payload.size() != header->size || checksum(payload) != header->payload_checksum) {
    return std::nullopt;
  }
  bytes.remove_prefix(kHeaderBytes + payload.size());
  return payload;
}

// `rest` starts with a bad frame. If another was begun after it, it had been synced.
bool has_later_frame(std::string_view rest) {
  if (const std::optional<Header> header = header_of(rest)) {
    return rest.size() - kHeaderBytes > header->size;
  }
  for (size_t at = rest.find(kMagic, 1); at != Bytes::npos; at = rest.find(kMagic, at + 1)) {
    if (header_of(rest.substr(at))) return true;
  }
  return false;
}

// False if `write` is not the one that follows `contents`.
bool replay(Write write, FileContents& contents) {
  if (write.snapshot) {
    if (write.serial <= contents.serial) return false;
    contents.log = EntryLog(std::move(*write.snapshot));
  } else if (write.serial != Serial{contents.serial.run, contents.serial.count + 1}) {
    return false;
  }
  if (!write.entries.empty()) {
    contents.log.truncate_after({write.entries.front().stamp.epoch.value - 1});
  }
  for (Entry& entry : write.entries) {
    contents.log.append(std::move(entry));
  }
  contents.serial = write.serial;
  contents.state = std::move(write.state);
  return true;
}

}  // namespace

Bytes encode_write(Write write) {
  // A snapshot can be a large part of the node's memory, so there are never three copies here.
  const Bytes payload = encode(std::exchange(write, {}));
  return frame(payload);
}

FileContents read_file(std::string_view bytes) {
  FileContents contents;
  while (const std::optional<std::string_view> payload = take_frame(bytes)) {
    if (!replay(decode<Write>(*payload), contents)) {
      contents.damaged = true;
      return contents;
    }
  }
  contents.damaged = contents.serial == Serial{} || has_later_frame(bytes);
  if (!contents.damaged && !bytes.empty()) CW_PROBE("log.torn_tail");
  return contents;
}

Bytes encode_mark(const Mark& mark) {
  return frame(encode(mark));
}

std::optional<Mark> read_mark(std::string_view bytes) {
  const std::optional<std::string_view> payload = take_frame(bytes);
  if (!payload) return std::nullopt;
  return decode<Mark>(*payload);
}

Bytes encode_landmark(const StoredLandmark& landmark) {
  return frame(encode(landmark), kLandmarkVersion);
}

StoredLandmark read_landmark(std::string_view bytes) {
  const std::optional<Header> header = header_of(bytes);
  const std::optional<std::string_view> payload = take_frame(bytes, kLandmarkVersion);
  if (!payload) return {};
  if (header->version > 1) return decode<StoredLandmark>(*payload);
  StoredLandmark landmark;
  Decoder decoder(*payload);
  decoder(landmark.cluster, landmark.stamp, landmark.voters);
  return landmark;
}

}  // namespace chunkwise::raft
