#include "io/real/frames.h"

#include <span>

#include "base/checksum.h"
#include "base/error.h"
#include "io/network.h"

namespace chunkwise {
namespace {

constexpr size_t kFrameBytes = size_t{128} << 10;
// Each lane's largest message, and how much may wait in it.
constexpr std::array<size_t, kLanes> kLargestMessage = {kMaxOvertakingBytes, 2 << 20,
                                                        kMaxMessageBytes};
constexpr std::array<size_t, kLanes> kLaneCapacity = {16 << 20, 128 << 20, 2 * kMaxMessageBytes};
constexpr size_t kSizeOfReceipts = 1;

size_t lane_of(size_t message_size) {
  for (size_t lane = 0; lane < kLanes; ++lane) {
    if (message_size <= kLargestMessage[lane]) return lane;
  }
  throw Error(ErrorCode::kCorrupt, "a message claims to have {} bytes", message_size);
}

FrameHeader header_for(std::string_view payload, size_t message_size, ClusterId cluster) {
  return {static_cast<uint32_t>(payload.size()), static_cast<uint32_t>(message_size),
          checksum(payload, cluster.value ^ message_size)};
}

void append_frame(Bytes& out, std::string_view payload, size_t message_size, ClusterId cluster) {
  const FrameHeader header = header_for(payload, message_size, cluster);
  out.append(reinterpret_cast<const char*>(&header), sizeof header).append(payload);
}

bool is_receipt(const FrameHeader& header) {
  return header.size == 0 && header.message_size == kSizeOfReceipts;
}

std::string_view take_up_to(std::string_view& input, size_t size) {
  const std::string_view part = input.substr(0, size);
  input.remove_prefix(part.size());
  return part;
}

}  // namespace

bool FrameWriter::add(Bytes message) {
  const size_t index = lane_of(message.size());
  Lane& lane = lanes_[index];
  if (lane.bytes + message.size() > kLaneCapacity[index]) return false;
  lane.bytes += message.size();
  lane.messages.push_back(std::move(message));
  return true;
}

void FrameWriter::withdraw(std::string_view beginning) {
  for (Lane& lane : std::span(lanes_).subspan(1)) {
    if (lane.sent_of_first > 0 && lane.messages.front().starts_with(beginning)) {
      append_frame(withdrawals_, {}, lane.messages.front().size(), cluster_);
      lane.sent_of_first = 0;
    }
    std::erase_if(lane.messages, [&](const Bytes& message) {
      if (!message.starts_with(beginning)) return false;
      lane.bytes -= message.size();
      return true;
    });
  }
}

Bytes FrameWriter::take(size_t most) {
  const size_t frame_bytes = std::min(most, kFrameBytes);
  Bytes out = std::exchange(withdrawals_, {});
  if (std::exchange(owes_receipt_, false)) append_frame(out, {}, kSizeOfReceipts, cluster_);
  for (Lane& lane : lanes_) {
    const size_t turn_end = out.size() + frame_bytes;
    while (!lane.messages.empty() && out.size() < turn_end) {
      const std::string_view message = lane.messages.front();
      const std::string_view payload = message.substr(lane.sent_of_first, frame_bytes);
      append_frame(out, payload, message.size(), cluster_);
      lane.sent_of_first += payload.size();
      if (lane.sent_of_first < message.size()) continue;
      lane.bytes -= message.size();
      lane.sent_of_first = 0;
      lane.messages.pop_front();
    }
  }
  return out;
}

std::optional<Bytes> FrameReader::read(std::string_view& input) {
  while (!input.empty()) {
    if (header_bytes_read_ < sizeof header_) {
      const std::string_view part = take_up_to(input, sizeof header_ - header_bytes_read_);
      header_bytes_read_ +=
          part.copy(reinterpret_cast<char*>(&header_) + header_bytes_read_, part.size());
      if (header_bytes_read_ < sizeof header_) break;
      begin_frame();
    }
    Bytes& message = partial_[lane_of(header_.message_size)];
    const std::string_view part = take_up_to(input, header_.size - payload_bytes_read_);
    message += part;
    payload_bytes_read_ += part.size();
    if (payload_bytes_read_ < header_.size) break;

    const auto payload = std::string_view(message).substr(message.size() - header_.size);
    if (header_for(payload, header_.message_size, cluster_).checksum != header_.checksum) {
      throw Error(ErrorCode::kCorrupt, "a frame failed its checksum");
    }
    header_bytes_read_ = payload_bytes_read_ = 0;
    if (is_receipt(header_)) {
      has_receipt_ = true;
    } else if (message.size() == header_.message_size) {
      return std::exchange(message, {});
    } else if (header_.size == 0) {
      Bytes().swap(message);
    }
  }
  return std::nullopt;
}

void FrameReader::begin_frame() {
  // It is no part of its lane's message, and may come between two frames of that.
  if (is_receipt(header_)) return;
  Bytes& message = partial_[lane_of(header_.message_size)];
  if (header_.size > kFrameBytes || message.size() + header_.size > header_.message_size) {
    throw Error(ErrorCode::kCorrupt, "a frame does not fit its message");
  }
  message.reserve(header_.message_size);
}

}  // namespace chunkwise
