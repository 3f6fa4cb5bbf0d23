#include "driver/result/send_result.h"

#include "base/probe.h"
#include "driver/result/results.h"

namespace chunkwise {
namespace {

constexpr size_t kPartBytes = 1 << 20;

// A stream of pickle's opcodes: first the container, then each run of entries as the opcodes that
// would have filled a container of its own.
class PickleStream {
 public:
  explicit PickleStream(py::handle like) : is_set_(PyAnySet_Check(like.ptr())), like_(like) {}

  Bytes begin() {
    if (!is_set_) return without_stop(pickler_.dump(like_));
    return without_stop(pickler_.dump(py::type::of(like_))) + kEmptyList;
  }

  Bytes add(py::handle entries) {
    const Bytes bytes = without_stop(pickler_.dump(entries));
    // The protocol's two bytes, the empty container's one, and its place in the memo.
    constexpr size_t kMemoAt = 3;
    return bytes.substr(kMemoAt + (bytes.at(kMemoAt) == kShortPut ? 2 : 5));
  }

  Bytes end() const { return is_set_ ? Bytes{kOneTuple, kReduce, kStop} : Bytes{kStop}; }

 private:
  static constexpr char kEmptyList = ']';
  static constexpr char kShortPut = 'q';
  static constexpr char kOneTuple = '\x85';
  static constexpr char kReduce = 'R';
  static constexpr char kStop = '.';

  static Bytes without_stop(Bytes bytes) {
    bytes.pop_back();
    return bytes;
  }

  bool is_set_;
  py::handle like_;
  PartPickler pickler_;
};

// JSON and repr: entries between two brackets.
class TextStream {
 public:
  TextStream(py::handle like, ResultFormat format)
      : format_(format), brackets_(PyDict_Check(like.ptr()) ? "{}" : "[]") {}

  Bytes begin() const { return brackets_.substr(0, 1); }

  Bytes add(py::handle entries) {
    const Bytes text = encode_result(entries, format_);
    return std::exchange(separator_, ", ") + text.substr(1, text.size() - 2);
  }

  Bytes end() const { return brackets_.substr(1); }

 private:
  ResultFormat format_;
  Bytes brackets_;
  Bytes separator_;
};

template <class Stream>
Bytes send_stream(const ResultEntries& entries, Stream stream, const SendPart& send) {
  ResultPart part{.first = true, .total_entries = entries.size, .bytes = stream.begin()};
  entries.read([&](py::handle some) {
    part.bytes += stream.add(some);
    part.entries += py::len(some);
    if (part.bytes.size() < kPartBytes) return;
    send(part);
    part.first = false;
    part.bytes.clear();
  });
  send(part);
  return stream.end();
}

}  // namespace

bool can_stream(const ResultEntries& entries, ResultFormat format) {
  PyObject* const like = entries.like.ptr();
  return entries.held &&
         (format != ResultFormat::kRepr || PyDict_CheckExact(like) || PyList_CheckExact(like));
}

Bytes stream_entries(const ResultEntries& entries, ResultFormat format, const SendPart& send) {
  CW_PROBE("driver.result_streamed");
  if (format == ResultFormat::kPickle)
    return send_stream(entries, PickleStream(entries.like), send);
  return send_stream(entries, TextStream(entries.like, format), send);
}

Bytes send_encoded(py::handle value, ResultFormat format, const SendPart& send) {
  Bytes bytes = encode_result(value, format);
  if (bytes.size() <= kPartBytes) return bytes;
  const std::optional<ResultEntries> entries = ResultEntries::of(value);
  const uint64_t total = entries ? entries->size : 1;
  for (size_t sent = 0; sent < bytes.size(); sent += kPartBytes) {
    const size_t through = std::min(sent + kPartBytes, bytes.size());
    const double share = static_cast<double>(through) / static_cast<double>(bytes.size());
    send({sent == 0, static_cast<uint64_t>(share * static_cast<double>(total)), total,
          bytes.substr(sent, kPartBytes)});
  }
  return {};
}

}  // namespace chunkwise
