// The streams that the log knows of, with their offsets. Not thread-safe.
#pragma once

#include "base/error.h"
#include "cluster/layout.h"
#include "cluster/stream_info.h"

namespace chunkwise {

Error stream_exists_error(std::string_view table, std::string_view topic);

class Streams {
 public:
  static constexpr size_t kMost = 256;

  // Throws its refusal.
  void add(const StreamInfo& stream, const Layout& layout);
  void remove(StreamId id) { streams_.erase(id); }
  bool can_advance(const AdvanceStream& advance) const;
  void advance(const AdvanceStream& advance);
  // A stream ends with its table, unless a draft takes that table's place.
  void follow(const LayoutChange& change, const Layout& before);

  const std::map<StreamId, StreamInfo>& all() const { return streams_; }

  CW_FIELDS(streams_)

 private:
  std::map<StreamId, StreamInfo> streams_;
};

}  // namespace chunkwise
