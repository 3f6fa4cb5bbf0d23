#include "driver/result/send_result.h"

#include "base/hash_tables.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "collections/held/held_remote.h"
#include "driver/result/json_form.h"
#include "driver/result/pickle_opcodes.h"
#include "driver/result/plain_result.h"
#include "driver/result/results.h"
#include "driver/result/value_pickler.h"

namespace chunkwise {
namespace {

constexpr size_t kPartBytes = 1 << 20;
constexpr SizeCap kRowsAtOnce{65'536};
constexpr SizeCap kFirstRecords{8192};
constexpr SizeCap kEntriesAtOnce{512};

// A stream of pickle's opcodes: first the container, then each run of entries as the opcodes that
// would have filled a container of its own.
class PickleStream {
 public:
  explicit PickleStream(py::handle like) : is_set_(PyAnySet_Check(like.ptr())), like_(like) {}

  Bytes begin() {
    if (!is_set_) return pickler_.dump(like_);
    return pickler_.dump(py::type::of(like_)) + pickle::kEmptyList;
  }

  Bytes add(py::handle entries) {
    const Bytes bytes = pickler_.dump(entries);
    // The protocol's two bytes, the empty container's one, and its place in the memo.
    constexpr size_t kMemoAt = 3;
    return bytes.substr(kMemoAt + (bytes.at(kMemoAt) == pickle::kShortPut ? 2 : 5));
  }

  Bytes end() const {
    return is_set_ ? Bytes{pickle::kOneTuple, pickle::kReduce, pickle::kStop}
                   : Bytes{pickle::kStop};
  }

  PartPickler& pickler() { return pickler_; }

 private:
  bool is_set_;
  py::handle like_;
  PartPickler pickler_;
};

// Finds two keys with one name, in whichever parts of a dict they lie.
class JsonNames {
 public:
  explicit JsonNames(const Type& keys) {
    using enum Kind;
    const auto is_some = [](const Shape& shape) { return shape.kind != kNone; };
    const auto may_print_alike = [](const Shape& shape) {
      return std::ranges::count(std::array{kNone, kBool, kInt, kStr, kBytes, kTimestamp, kTuple},
                                shape.kind) == 0;
    };
    only_null_ =
        std::ranges::count_if(keys.shapes, is_some) == 1 && !has_shape(keys, may_print_alike);
  }

  void add(py::handle keys) {
    for (const py::handle key : keys) {
      const bool is_null =
          key.is_none() ||
          (PyUnicode_Check(key.ptr()) && PyUnicode_CompareWithASCIIString(key.ptr(), "null") == 0);
      if (only_null_ && !is_null) continue;
      if (!hashes_.insert(py::hash(json_name_of(key))).second) throw same_names_error();
    }
  }

 private:
  bool only_null_;  // No other name can repeat.
  FlatSet<Py_hash_t> hashes_;
};

// JSON and repr: entries between two brackets.
class TextStream {
 public:
  TextStream(const ResultEntries& all, ResultFormat format)
      : format_(format), brackets_(PyDict_Check(all.like.ptr()) ? "{}" : "[]") {
    if (format == ResultFormat::kJson && PyDict_Check(all.like.ptr()))
      names_.emplace(all.held->key_type());
  }

  Bytes begin() const { return brackets_.substr(0, 1); }

  Bytes add(py::handle entries) {
    const Bytes text = encode_result(entries, format_);
    if (names_) names_->add(entries);
    return std::exchange(separator_, ", ") + text.substr(1, text.size() - 2);
  }

  Bytes end() const { return brackets_.substr(1); }

 private:
  ResultFormat format_;
  Bytes brackets_;
  Bytes separator_;
  std::optional<JsonNames> names_;
};

void send_if_full(ResultPart& part, const SendPart& send) {
  if (part.bytes.size() < kPartBytes) return;
  send(part);
  part.first = false;
  part.bytes.clear();
}

template <class Stream>
Bytes send_stream(const ResultEntries& entries, Stream stream, const SendPart& send) {
  ResultPart part{.first = true, .total_entries = entries.size, .bytes = stream.begin()};
  entries.read([&](py::handle some) {
    part.bytes += stream.add(some);
    part.entries += py::len(some);
    send_if_full(part, send);
  });
  send(part);
  return stream.end();
}

// The job's classes that the rows hold, and null for the others. None unless a ValuePickler writes
// all that they hold.
std::optional<std::vector<py::object>> classes_in(const HeldCollection& held) {
  std::vector<py::object> classes(held.classes.size());
  for (const std::optional<Packing>& packing : {held.format.key, held.format.value}) {
    const Type type = packing ? type_of(*packing, held.format.schema) : Type();
    if (!ValuePickler::writes(type, held.classes)) return std::nullopt;
    has_shape(type, [&](const Shape& shape) {
      if (shape.kind == Kind::kObject) classes[shape.number] = held.classes[shape.number];
      return false;
    });
  }
  return classes;
}

bool holds_records(const HeldCollection& held) {
  return std::ranges::any_of(std::array{held.format.key, held.format.value}, [&](auto& packing) {
    return packing && has_shape(type_of(*packing, held.format.schema),
                                [](const Shape& shape) { return shape.kind == Kind::kRecord; });
  });
}

// The same stream as send_stream makes of a PickleStream. None if it takes CPython's pickler.
std::optional<Bytes> send_rows(const ResultEntries& entries, const SendPart& send) {
  const bool is_dict = PyDict_Check(entries.like.ptr());
  const bool is_set = PyAnySet_Check(entries.like.ptr());
  const auto rows = entries.held->as_they_came();
  const auto classes = classes_in(*rows.held);
  if (!classes || !CW_OPTIMISE("pickled_rows")) return std::nullopt;

  PickleStream stream(entries.like);
  ResultPart part{.first = true, .total_entries = entries.size, .bytes = stream.begin()};
  ValuePickler pickler(part.bytes, stream.pickler(), *classes, *rows.held->records);
  EntryReader reader(rows.held, rows.keys, kFirstRecords);
  const size_t width = is_dict ? 2 : 1;
  // Each fetch of the records' other columns takes a round, and the client waits for the first.
  const size_t growth = holds_records(*rows.held) ? 2 : 1;
  size_t most = width * (growth > 1 ? kFirstRecords : kEntriesAtOnce);
  std::vector<Value> values;
  for (bool more = reader.advance(); more; values.clear()) {
    for (; more && values.size() < most; more = reader.advance()) {
      if (is_dict || is_set) values.push_back(reader.key());
      if (!is_set) values.push_back(reader.value());
    }
    pickler.prepare(values);
    most = std::min(most * growth, width * kRowsAtOnce);
    for (std::span<const Value> rest = values; !rest.empty();) {
      const size_t count = std::min(rest.size(), width * kEntriesAtOnce);
      part.bytes += pickle::kMark;
      std::ranges::for_each(rest.first(count), [&](const Value& value) { pickler.write(value); });
      part.bytes += is_dict ? pickle::kSetItems : pickle::kAppends;
      part.entries += count / width;
      rest = rest.subspan(count);
      send_if_full(part, send);
    }
  }
  send(part);
  return stream.end();
}

// Whether Python gives a set of these one order, whatever the process.
bool has_fixed_order(const Type& members) {
  return !has_shape(members, [](const Shape& shape) {
    return shape.kind == Kind::kStr || shape.kind == Kind::kBytes || shape.kind == Kind::kDate ||
           shape.kind == Kind::kDatetime || shape.kind == Kind::kTimestamp;
  });
}

// A client that adds a set's members as they came gets the same table. Text has no such help. An
// order that Python fixes is worth a try even if the set may not fit.
bool is_built_for_its_order(const ResultEntries& entries, ResultFormat format) {
  const HeldRemote& held = *entries.held;
  if (!PyAnySet_Check(entries.like.ptr()) || entries.size < 2) return false;
  if (!held.fits_with_operands() &&
      (held.can_list_in_order() || !has_fixed_order(held.key_type()))) {
    return false;
  }
  const auto is_text = [](const Shape& shape) { return shape.kind == Kind::kStr; };
  return format != ResultFormat::kPickle ||
         (held.is_built() && (hashes_texts_alike() || !has_shape(held.key_type(), is_text)));
}

}  // namespace

bool can_stream(const ResultEntries& entries, ResultFormat format) {
  PyObject* const like = entries.like.ptr();
  if (!entries.held || is_built_for_its_order(entries, format)) return false;
  return (format != ResultFormat::kRepr || PyDict_CheckExact(like) || PyList_CheckExact(like));
}

Bytes stream_entries(const ResultEntries& entries, ResultFormat format, const SendPart& send) {
  CW_PROBE("driver.result_streamed");
  if (format != ResultFormat::kPickle) {
    return send_stream(entries, TextStream(entries, format), send);
  }
  if (std::optional<Bytes> end = send_rows(entries, send)) return std::move(*end);
  return send_stream(entries, PickleStream(entries.like), send);
}

Bytes send_encoded(py::handle value, ResultFormat format, const RecordClass& records,
                   const SendPart& send) {
  std::optional<Bytes> plain;
  if (format == ResultFormat::kPickle) plain = pickle_plain(value, records);
  Bytes bytes = plain ? std::move(*plain) : encode_result(value, format);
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
