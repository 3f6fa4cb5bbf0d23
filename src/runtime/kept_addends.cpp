#include "runtime/kept_addends.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/probe.h"
#include "runtime/addend_packing.h"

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

// So that a parcel stays in the nearest cache.
constexpr size_t kMostInParcel = 1024;

bool replay_chunks(Chunks chunks, AddendStream& stream) {
  AddendUnpacker unpacker;
  return chunks.take_each([&](std::string_view bytes) {
    while (!bytes.empty())
      stream.add(unpacker.unpack(bytes));
  });
}

}  // namespace

class KeptAddends::Recorder final : public AddendStream {
 public:
  Recorder(Shelf& shelf, Recording& result)
      : result_(result),
        recording_{Chunks(shelf), Chunks(shelf)},
        chunk_(shelf.chunk_bytes() / sizeof(double)) {}

  void add(const FloatAddends& addends) override {
    sums_->add(addends);
    if (addends.groups > kMostPackedGroups) recording_.streamed.abandon();
    for (size_t done = 0; done < addends.values.size() && recording_.streamed.complete();) {
      const size_t wanted = std::min(addends.values.size() - done, kMostInParcel);
      if (room() < wanted / 2 + 1) flush();
      const size_t count = std::min(wanted, room());
      used_ += packer_.pack(
          {addends.rows.subspan(done, count), addends.values.subspan(done, count), addends.groups},
          start() + used_);
      done += count;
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
  char* start() { return reinterpret_cast<char*>(chunk_.data()); }
  size_t room() const { return AddendPacker::room_for(chunk_.size() * sizeof(double) - used_); }

  void flush() {
    if (used_ > 0) recording_.streamed.put({start(), std::exchange(used_, 0)});
  }

  const std::unique_ptr<AddendStream> sums_ = make_rough_sums();
  Recording& result_;
  Recording recording_;
  AddendPacker packer_;
  std::vector<double> chunk_;
  size_t used_ = 0;  // Bytes of it.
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
