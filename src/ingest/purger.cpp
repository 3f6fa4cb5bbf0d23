#include "ingest/purger.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "cluster/trim_plan.h"

namespace chunkwise {
namespace {

constexpr Duration kRecheck = 200ms;
// A chunk that has not committed by then is given up, and its writer stores it again.
constexpr Duration kPatienceForCommit = 3s;
constexpr Duration kLookForArrivals = 500ms;
constexpr Duration kQueryTimeout = 5s;
constexpr std::string_view kNewLog = "its commit log to be written anew";

}  // namespace

Purger::Purger(Env& env, Neighbours neighbours) : env_(env), node_(neighbours) {
  tasks_.spawn(purge_forever());
}

std::string Purger::awaited(Epoch epoch, TableId table) const {
  const Epoch done = table ? node_.store.last_purge(table) : node_.store.last_purge();
  epoch = std::min(epoch, node_.view.layout().last_purge());
  if (done >= epoch) {
    // It may have become a member of the log since.
    if (!node_.member.compact_through(compacted_)) return std::string(kNewLog);
    return node_.holder.has_late_chunk(epoch) ? "a write that has come late" : "";
  }
  const auto obstacle = obstacles_.find(table);
  return obstacle == obstacles_.end() ? std::string(awaited_) : obstacle->second;
}

Task<> Purger::purge_forever() {
  // If it becomes a member of the log, it must not keep what it purged before it was restarted.
  if (node_.store.last_purge() && std::ranges::count(node_.member.voters(), env_.address()) == 0)
    node_.member.compact_through(node_.view.epoch());
  while (true) {
    const Epoch epoch = node_.view.layout().last_purge();
    if (!epoch) {
      co_await node_.store.purge_due().wait();
    } else if (node_.store.last_purge() >= epoch) {
      co_await within(kLookForArrivals, node_.store.purge_due().wait());
    } else if (!co_await attempt(purge(epoch))) {
      awaited_ = "its disk, which is failing";
      co_await env_.sleep(1s);
    }
  }
}

Task<> Purger::purge(Epoch epoch) {
  if (node_.store.has_arrivals()) node_.host.check_files_soon();
  node_.store.begin_purge();
  // Until then, chunks may still be copied into new files.
  co_await wait_for("every holder to save the earlier writes",
                    [&]() -> Task<bool> { co_return node_.view.trim() >= epoch; });
  co_await wait_for("news from the commit log",
                    [&]() -> Task<bool> { co_return (co_await attempt(find_obstacles())).ok(); });
  const auto is_due = [&](const TableInfo& table) {
    const Epoch most = put_off_.contains(table.id) ? put_off_.at(table.id) : kLastEpoch;
    return node_.store.last_purge(table.id) < std::min(most, table.last_purge.epoch);
  };
  const auto is_rest_put_off = [&] {
    return !obstacles_.empty() &&
           std::ranges::none_of(node_.view.layout().tables() | std::views::values, is_due);
  };
  if (is_rest_put_off()) co_return co_await env_.sleep(1s);
  node_.holder.take_oldest_late_chunk();
  co_await node_.files.scrub(/*all=*/false);  // It finds the files that have come back.
  co_await env_.sleep(1ms);                   // So that their chunks count as earlier.
  const Time trimmed = env_.now();
  co_await clear_intake(trimmed);
  // The log has the least and the greatest key of each chunk, until it is trimmed.
  co_await outlast_mixed_chunks();
  const Epoch last_entry = node_.view.epoch();
  if (!node_.member.voters().empty())
    co_await within(kPatienceForCommit, node_.member.reach(last_entry));
  co_await wait_for(kNewLog,
                    [&]() -> Task<bool> { co_return node_.member.compact_through(last_entry); });
  compacted_ = last_entry;
  co_await node_.member.remove_unused_files();
  co_await wait_for(node_.store.has_earlier_manifests()
                        ? "the ranges that it lacks to be copied or given up, as it keeps "
                          "manifest-unread until then"
                        : "its unused files to be removed",
                    [&]() -> Task<bool> {
                      co_await tidy_store();
                      co_return !node_.store.has_earlier_manifests();
                    });
  const auto is_in_log = [this](FileId id) { return node_.holder.is_in_log(ChunkId{id}); };
  // Last, as a copy from a peer may undo it at any time.
  co_await wait_for("its segments to be written anew, or its outdated copies to be replaced",
                    [&]() -> Task<bool> {
                      if (node_.store.has_arrivals()) co_return true;  // It must begin again.
                      co_await tidy_store();
                      // A file that has just been found again may be one.
                      if (has_old_parts(trimmed)) co_return false;
                      if (!co_await node_.store.finish_purge(epoch, put_off_, is_in_log))
                        co_return false;
                      // The next round does not wait for the tables that are left.
                      co_return node_.store.last_purge() >= epoch || is_rest_put_off() ||
                          node_.view.layout().last_purge() > epoch ||
                          node_.holder.has_late_chunk(epoch);
                    });
  node_.store.undo_purge(node_.holder.take_oldest_late_chunk());
  CW_PROBE("ingest.purged");
  co_await node_.store.save();
}

Task<> Purger::find_obstacles() {
  const LogReply reply =
      co_await node_.log.query(encode(Question(AskUnpurgedLoads{})), env_.now() + kQueryTimeout);
  co_await node_.view.reach(reply.stamp.epoch);
  obstacles_.clear();
  put_off_ = decode<AskUnpurgedLoads::Answer>(reply.bytes);
  for (const TableId table : put_off_ | std::views::keys) {
    obstacles_[table] = "a load, save or delete that began before the purge to end or to time out";
  }
  const Layout& layout = node_.view.layout();
  for (const Range* range : parked_before_purge(layout)) {
    put_off_[range->table] = {};
    obstacles_[range->table] = fmt::format("{} to have its copies again", layout.describe(*range));
  }
}

Task<> Purger::clear_intake(Time trimmed) {
  const uint64_t last_file = node_.files.close_newest();
  const absl::Cleanup done = [this] { awaits_trim_ = false; };
  co_await wait_for("its intake files to be past use", [&]() -> Task<bool> {
    if (has_old_parts(trimmed)) co_return false;
    co_await node_.holder.move_parked(last_file);
    awaits_trim_ = co_await node_.files.has_files_through(last_file);
    co_return !awaits_trim_;
  });
}

// One that came after the purge may have an erased key among its bounds, from a repeated write.
Task<> Purger::outlast_mixed_chunks() {
  Epoch last;
  for (const CommittedChunk& chunk : node_.state.chunks()) {
    if (!chunk.skipped.empty()) last = chunk.epoch;
  }
  co_await wait_for("a write that has come late to be saved", [&]() -> Task<bool> {
    awaits_trim_ = node_.view.trim() < last;
    co_return !awaits_trim_;
  });
}

bool Purger::has_old_parts(Time trimmed) {
  if (env_.now() - trimmed >= kPatienceForCommit) node_.holder.give_up_waiting_for(trimmed);
  return node_.holder.has_doubtful_parts(trimmed);
}

Task<> Purger::tidy_store() {
  if (node_.store.has_remnants()) node_.host.check_files_soon();
  const bool has_unused_manifest =
      !node_.store.has_remnants() && node_.store.has_earlier_manifests();
  if (node_.store.has_unused_files() || has_unused_manifest) co_await node_.store.save();
}

Task<> Purger::wait_for(std::string_view what, std::function<Task<bool>()> is_done) {
  awaited_ = what;
  while (!co_await is_done()) {
    node_.host.sync_soon();
    co_await env_.sleep(kRecheck);
  }
}

}  // namespace chunkwise
