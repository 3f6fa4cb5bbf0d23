// The streams that the log knows of, with their offsets. Not thread-safe.
#pragma once

#include <deque>

#include "base/error.h"
#include "cluster/layout.h"
#include "cluster/stream_info.h"

namespace chunkwise {

Error stream_exists_error(std::string_view table, std::string_view topic);

bool can_advance(const StreamInfo& stream, const AdvanceStream& advance);

class Streams {
 public:
  static constexpr size_t kMost = 256;

  // Throws its refusal.
  void add(const AddStream& add, const Layout& layout, Epoch epoch);
  void remove(const RemoveStream& remove, Epoch epoch);
  void note(const StreamEnd& end);
  bool can_advance(const AdvanceStream& advance) const;
  void advance(const AdvanceStream& advance);
  // A stream ends with its table, unless a draft takes that table's place.
  void follow(const LayoutChange& change, const Layout& before, Epoch epoch);

  const std::map<StreamId, StreamInfo>& all() const { return streams_; }
  const std::deque<StreamEnd>& ended() const { return ended_; }

  // The log's entries through this epoch may have properties that no stream has any longer.
  Epoch last_secret() const { return last_secret_; }
  // They have come into the log, whatever becomes of their command, or have left the state.
  void note_properties_of(const StreamInfo& stream, Epoch epoch);

  template <class Archive>
  void serialize(Archive& archive) {
    archive(streams_);
    if (archive.format() > 4) archive(ended_, last_secret_);
  }

 private:
  void change(const StreamInfo& settings, Epoch epoch);

  std::map<StreamId, StreamInfo> streams_;
  std::deque<StreamEnd> ended_;  // The last kMost, oldest first.
  Epoch last_secret_;
};

}  // namespace chunkwise
