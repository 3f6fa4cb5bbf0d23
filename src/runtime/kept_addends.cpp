#include "runtime/kept_addends.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/probe.h"
#include "base/vector_clones.h"

namespace chunkwise {
namespace {

using Tickets = std::vector<Shelf::Ticket>;

// What a link's name leads to.
struct Index {
  Tickets link;
  std::vector<Tickets> streamed;  // By sink.
  std::vector<Tickets> listed;

  CW_FIELDS(link, streamed, listed)
};

// A chunk of addends is this, their values, and then their rows unless there is only one.
struct Header {
  uint32_t count = 0;
  uint32_t groups = 0;
};

using ShortRow = uint16_t;

CW_VECTOR_CLONES void shorten(const uint32_t* rows, size_t count, ShortRow* out) {
  std::copy_n(rows, count, out);
}

CW_VECTOR_CLONES void lengthen(const ShortRow* rows, size_t count, uint32_t* out) {
  std::copy_n(rows, count, out);
}

bool replay_chunks(Chunks chunks, AddendStream& stream) {
  std::vector<uint32_t> rows;
  return chunks.take_each([&](std::string_view bytes) {
    const auto* header = reinterpret_cast<const Header*>(bytes.data());
    const std::span values(reinterpret_cast<const double*>(header + 1), header->count);
    rows.resize(values.size());  // Groups never get fewer, so while there is one these are zeros.
    if (header->groups > 1) {
      lengthen(reinterpret_cast<const ShortRow*>(values.data() + values.size()), rows.size(),
               rows.data());
    }
    stream.add({rows, values, header->groups});
  });
}

}  // namespace

class KeptAddends::Recorder final : public AddendStream {
 public:
  Recorder(Shelf& shelf, Recording& result)
      : result_(result),
        recording_{Chunks(shelf), Chunks(shelf)},
        rows_((shelf.chunk_bytes() - sizeof(Header)) / (sizeof(double) + sizeof(ShortRow))),
        chunk_(shelf.chunk_bytes() / sizeof(double)) {}

  void add(const FloatAddends& addends) override {
    sums_->add(addends);
    if (addends.groups > size_t{UINT16_MAX} + 1) recording_.streamed.abandon();
    for (size_t done = 0; done < addends.values.size() && recording_.streamed.complete();) {
      const size_t count = std::min(addends.values.size() - done, rows_.size() - header_.count);
      std::copy_n(&addends.values[done], count, values() + header_.count);
      // The rows of a chunk that begins with one group stay zeros.
      if (addends.groups > 1) shorten(&addends.rows[done], count, &rows_[header_.count]);
      header_ = {static_cast<uint32_t>(header_.count + count),
                 static_cast<uint32_t>(addends.groups)};
      done += count;
      if (header_.count == rows_.size()) flush();
    }
  }

  void finish(CallTable& table) override {
    flush();
    CallTable listed{.addend_rows = std::move(table.addend_rows),
                     .addends = std::move(table.addends)};
    if (recording_.streamed.complete()) recording_.listed.put_all(encode(listed));
    table.addend_rows = std::move(listed.addend_rows);
    table.addends = std::move(listed.addends);
    sums_->finish(table);
    result_ = std::move(recording_);
  }

 private:
  double* values() { return chunk_.data() + sizeof(Header) / sizeof(double); }

  void flush() {
    if (header_.count == 0) return;
    char* const start = reinterpret_cast<char*>(chunk_.data());
    char* const end = reinterpret_cast<char*>(values() + header_.count);
    const size_t row_bytes = header_.groups > 1 ? header_.count * sizeof(ShortRow) : 0;
    std::memcpy(start, &header_, sizeof header_);
    std::memcpy(end, rows_.data(), row_bytes);
    recording_.streamed.put({start, end + row_bytes});
    header_ = {};
  }

  const std::unique_ptr<AddendStream> sums_ = make_rough_sums();
  Recording& result_;
  Recording recording_;
  Header header_;
  std::vector<ShortRow> rows_;
  std::vector<double> chunk_;
};

uint64_t KeptAddends::name_of(const KeyInterval& interval) const {
  return checksum(encode(keys_.intersect(interval)), keeping_.name) | 1;
}

std::unique_ptr<AddendStream> KeptAddends::record(const Key& begin, SinkIndex sink) {
  if (keeping_.shelf == nullptr) return make_rough_sums();
  return std::make_unique<Recorder>(*keeping_.shelf, recordings_[{begin, sink}]);
}

void KeptAddends::keep(const Link& link) {
  if (keeping_.shelf == nullptr || !link.rough()) return;
  Index index;
  Chunks stored(*keeping_.shelf);
  std::vector<Chunks*> all = {&stored};
  for (SinkIndex sink = 0; sink < link.calls.size(); ++sink) {
    Recording none;
    Recording& recording =
        link.calls[sink].rough.empty() ? none : recordings_[{link.interval.begin, sink}];
    index.streamed.push_back(recording.streamed.tickets());
    index.listed.push_back(recording.listed.tickets());
    if (&recording == &none) continue;
    if (!recording.streamed.complete() || !recording.listed.complete()) return;
    all.insert(all.end(), {&recording.streamed, &recording.listed});
  }
  stored.put_all(encode(link));
  index.link = stored.tickets();
  if (stored.complete() && keeping_.shelf->put(encode(index), name_of(link.interval))) {
    std::ranges::for_each(all, &Chunks::leave);
  }
}

std::optional<Link> KeptAddends::replay(const Program& program, const KeyInterval& interval,
                                        const Seed& seed) {
  if (keeping_.shelf == nullptr || seed.starts.empty()) return std::nullopt;
  Shelf& shelf = *keeping_.shelf;
  const uint64_t name = name_of(interval);
  const std::optional<Shelf::Ticket> ticket = shelf.find(name);
  const auto index_bytes = ticket ? shelf.take(*ticket, name) : std::nullopt;
  if (!index_bytes) return std::nullopt;
  auto index = decode<Index>(*index_bytes);
  std::vector<Recording> recordings;
  for (size_t sink = 0; sink < index.streamed.size(); ++sink) {
    recordings.push_back({Chunks(shelf, std::move(index.streamed[sink])),
                          Chunks(shelf, std::move(index.listed[sink]))});
  }
  const std::optional<Bytes> link_bytes = Chunks(shelf, std::move(index.link)).take_all();
  if (!link_bytes) return std::nullopt;
  auto link = decode<Link>(*link_bytes);
  if (!follows(program, seed.carry, link)) return std::nullopt;

  for (SinkIndex sink = 0; sink < link.calls.size(); ++sink) {
    CallTable& table = link.calls[sink];
    if (table.rough.empty()) continue;
    const std::optional<Bytes> listed_bytes = recordings[sink].listed.take_all();
    if (!listed_bytes || seed.starts.at(sink).size() != table.size()) return std::nullopt;
    const std::unique_ptr<AddendStream> summariser = make_summariser(seed.starts[sink]);
    if (!replay_chunks(std::move(recordings[sink].streamed), *summariser)) return std::nullopt;
    auto listed = decode<CallTable>(*listed_bytes);
    table.addend_rows = std::move(listed.addend_rows);
    table.addends = std::move(listed.addends);
    table.rough.clear();
    summariser->finish(table);
  }
  CW_PROBE("a float sum's addends were kept for its second round");
  link.interval = interval;
  link.carry_in = seed.carry;
  if (link.end == LinkEnd::kCheckpoint) link.end = LinkEnd::kOpen;
  return link;
}

}  // namespace chunkwise
