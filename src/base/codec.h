// Structs to bytes and back, through cereal. The reader trusts nothing: bytes that run short, or
// that claim more elements than they hold, throw kCorrupt. Numbers are little-endian.
#pragma once

#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/deque.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <string_view>
#include <type_traits>

#include "base/error.h"
#include "base/fields.h"

namespace chunkwise {

class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  // Thrown when `out` would have to grow past `most`.
  struct TooLong {};

  explicit Encoder(Bytes& out, size_t most = SIZE_MAX)
      : OutputArchive(this), out_(out), most_(most) {}

  uint32_t format() const { return format_; }
  void set_format(uint32_t format) { format_ = format; }
  void write(const void* data, size_t size) {
    if (size > out_.capacity() - out_.size()) [[unlikely]]
      grow(size);
    out_.append(static_cast<const char*>(data), size);
  }

 private:
  // It leaves room after a long field, or the next short one would move it all again.
  [[gnu::noinline]] void grow(size_t more) {
    constexpr size_t kMostRoom = 4096;
    const size_t needed = out_.size() + more;
    if (needed > most_) throw TooLong();
    out_.reserve(needed + std::min(needed, kMostRoom));
  }

  Bytes& out_;
  size_t most_;
  uint32_t format_ = kFieldsFormat;
};

class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Decoder(std::string_view in) : InputArchive(this), in_(in) {}

  uint32_t format() const { return format_; }
  void set_format(uint32_t format) { format_ = format; }
  void require(size_t size) const {
    if (size > in_.size()) throw Error(ErrorCode::kCorrupt, "a message ends too early");
  }
  void read(void* data, size_t size) {
    require(size);
    in_.remove_prefix(in_.copy(static_cast<char*>(data), size));
  }
  size_t remaining() const { return in_.size(); }

  // Held while reading one level of a recursive type, so that input cannot overflow the stack.
  class Nesting {
   public:
    explicit Nesting(Decoder& decoder) : depth_(decoder.depth_) {
      if (++depth_ > kMaxDepth) throw Error(ErrorCode::kCorrupt, "a message nests too deeply");
    }
    Nesting(const Nesting&) = delete;
    ~Nesting() { --depth_; }

   private:
    int& depth_;
  };

 private:
  static constexpr int kMaxDepth = 200;
  std::string_view in_;
  int depth_ = 0;
  uint32_t format_ = kFieldsFormat;
};

template <class T>
  requires std::is_arithmetic_v<T>
void save(Encoder& encoder, const T& number) {
  encoder.write(&number, sizeof number);
}

template <class T>
  requires std::is_arithmetic_v<T>
void load(Decoder& decoder, T& number) {
  std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> raw{};
  decoder.read(&raw, sizeof raw);
  number = static_cast<T>(raw);
}

template <class T>
void save(Encoder& encoder, const cereal::SizeTag<T>& tag) {
  CW_CHECK(tag.size <= UINT32_MAX);
  encoder(static_cast<uint32_t>(tag.size));
}

template <class T>
void load(Decoder& decoder, cereal::SizeTag<T>& tag) {
  uint32_t size = 0;
  decoder(size);
  decoder.require(size);
  tag.size = size;
}

template <class T>
void save(Encoder& encoder, const cereal::BinaryData<T>& data) {
  encoder.write(data.data, data.size);
}

template <class T>
void load(Decoder& decoder, cereal::BinaryData<T>& data) {
  decoder.read(data.data, data.size);
}

template <class Archive, class T>
  requires std::is_same_v<Archive, Encoder> || std::is_same_v<Archive, Decoder>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}

template <class T>
Bytes encode(const T& value, uint32_t format = kFieldsFormat) {
  Bytes out;
  Encoder encoder(out);
  encoder.set_format(format);
  encoder(value);
  return out;
}

// None, and soon, if it takes much more than `most` bytes.
template <class T>
std::optional<Bytes> encode_if_short(const T& value, size_t most, uint32_t format = kFieldsFormat) {
  Bytes out;
  try {
    Encoder encoder(out, most);
    encoder.set_format(format);
    encoder(value);
  } catch (const Encoder::TooLong&) {
    return std::nullopt;
  }
  return out;
}

template <class T>
T decode(std::string_view bytes, uint32_t format = kFieldsFormat) {
  T value{};
  Decoder decoder(bytes);
  decoder.set_format(format);
  try {
    decoder(value);
  } catch (const cereal::Exception& error) {
    throw Error(ErrorCode::kCorrupt, "a message does not decode: {}", error.what());
  }
  if (decoder.remaining() != 0) throw Error(ErrorCode::kCorrupt, "a message has trailing bytes");
  return value;
}

}  // namespace chunkwise

CEREAL_SETUP_ARCHIVE_TRAITS(chunkwise::Decoder, chunkwise::Encoder)
