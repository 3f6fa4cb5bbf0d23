#include "log/recovery.h"

#include <algorithm>

#include "base/error.h"
#include "base/probe.h"

namespace chunkwise::raft {

namespace {

// Neither a reboot nor a rollback may hide that a member had already lost everything.
Standing after_losing(Standing before) {
  return before == Standing::kBlank ? Standing::kBlank : Standing::kDoubtful;
}

// The mark keeps the promises that the disk has lost.
void inherit(const Mark& mark, HardState& state) {
  state.standing = after_losing(mark.state.standing);
  state.floor = std::max({state.floor, mark.state.floor, mark.last});
  if (mark.state.term > state.term || (mark.state.term == state.term && state.vote.empty())) {
    state.term = mark.state.term;
    state.vote = mark.state.vote;
  }
}

void require_cluster(const FileContents& file, ClusterId cluster) {
  if (!file.state.cluster || file.state.cluster == cluster) return;
  throw Error(ErrorCode::kInvalidInput,
              "this folder holds the commit log of cluster {:x}, and the node was started in "
              "cluster {:x}; give it its own folder, or an empty one",
              file.state.cluster, cluster);
}

}  // namespace

bool is_ordinary(const FileContents& file, const Mark& mark) {
  return file.state.incarnation == mark.state.incarnation && file.serial >= mark.serial;
}

Start recover(const Identity& identity, std::optional<FileContents> file,
              std::optional<Mark> mark) {
  if (file) require_cluster(*file, identity.cluster);
  if (mark &&
      (mark->state.cluster != identity.cluster || mark->state.address != identity.address)) {
    mark.reset();
  }
  Start start{.has_history = file || mark};
  start.run = std::max(file ? file->serial.run : 0, mark ? mark->runs : 0) + 1;
  if (file) {
    start.state = file->state;
    start.log = std::move(file->log);
  }
  if (file && mark && is_ordinary(*file, *mark)) return start;

  if (mark) {
    CW_PROBE("log.disk_behind_mark");
    inherit(*mark, start.state);
  } else if (file && !file->damaged && file->state.address == identity.address) {
    CW_PROBE("log.disk_without_mark");
    start.state.standing = after_losing(start.state.standing);
  } else {
    if (file) CW_PROBE("log.damaged_disk_without_mark");
    start.state.standing = Standing::kBlank;
  }
  start.state.cluster = identity.cluster;
  start.state.address = identity.address;
  start.state.incarnation = identity.fresh;
  return start;
}

}  // namespace chunkwise::raft
