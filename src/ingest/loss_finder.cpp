#include "ingest/loss_finder.h"

#include <spdlog/spdlog.h>

#include "cluster/replicas/replica_calls.h"
#include "ingest/chunk_calls.h"

namespace chunkwise {
namespace {

constexpr Duration kPatience = FindLosses::kLongest / 4;

// One round of questions about some ranges.
class Search {
 public:
  // The `skipped` nodes count as silent.
  Search(Env& env, const ClusterState& state, std::set<NodeId> skipped)
      : env_(env), state_(state), skipped_(std::move(skipped)) {}

  Task<std::vector<RangeLoss>> run(std::vector<Range> ranges) {
    std::map<NodeId, AskShortfalls> questions;
    for (const Range& range : ranges) {
      for (const Holder& holder : range.holders) {
        questions[holder.node].ranges.push_back(range.id);
        questions[holder.node].layout_version = state_.layout().version();
      }
    }
    shortfalls_ = co_await ask(std::move(questions));
    find_awaited(ranges);
    std::map<NodeId, FindParts> for_chunks;
    for (const auto& [id, chunk] : awaited_) {
      for (const NodeId holder : chunk.info.holders) {
        for_chunks[holder].parts.push_back(id);
      }
    }
    held_ = co_await ask(std::move(for_chunks));

    std::vector<RangeLoss> losses;
    for (const Range& range : ranges) {
      if (RangeLoss loss = judge(range); !loss.keys.empty()) losses.push_back(std::move(loss));
    }
    co_return losses;
  }

  // Any node may have a replica from an earlier time, or on a disk from another address.
  Task<> ask_other_nodes(std::vector<RangeLoss>& losses) {
    std::map<NodeId, AskShortfalls> questions;
    for (const RangeLoss& loss : losses) {
      for (const auto& [id, node] : state_.layout().nodes()) {
        if (!silent_.contains(id)) questions[id].ranges.push_back(loss.range);
      }
    }
    for (auto& [id, question] : questions) {
      question.layout_version = state_.layout().version();
    }
    for (const auto& [node, answer] : co_await ask(std::move(questions))) {
      for (RangeLoss& loss : losses) {
        if (answer.ranges.contains(loss.range))
          note_unused(node, answer.ranges.at(loss.range), loss);
      }
    }
  }

  // Likewise a part of a load, or a chunk that replicas wait for.
  Task<> seek_parts(std::vector<RangeLoss>& losses) {
    std::map<RangeId, RangeLoss*> by_range;
    for (RangeLoss& loss : losses) {
      by_range[loss.range] = &loss;
    }
    std::vector<std::tuple<ChunkId, std::vector<NodeId>, RangeLoss*>> sought;
    FindParts question;
    for (const ChunkInfo& chunk : state_.chunks() | std::views::transform(&CommittedChunk::info)) {
      if (chunk.kind != ChunkKind::kLoadPart && !awaited_.contains(chunk.id)) continue;
      for (const auto& [table, bounds] : chunk.bounds) {
        for (const Range* range : state_.layout().ranges_in(table, bounds)) {
          if (!by_range.contains(range->id) || !touches(chunk, *range)) continue;
          sought.emplace_back(chunk.id, chunk.holders, by_range.at(range->id));
          question.parts.push_back(chunk.id);
        }
      }
    }
    if (sought.empty()) co_return;
    std::map<NodeId, FindParts> questions;
    for (const NodeId id : state_.layout().nodes() | std::views::keys) {
      if (!silent_.contains(id)) questions[id] = question;
    }
    held_ = co_await ask(std::move(questions));
    for (const auto& [id, holders, loss] : sought) {
      if (std::ranges::any_of(holders, std::bind_front(&Search::is_on, this, id))) continue;
      for (const NodeId node : held_ | std::views::keys) {
        if (is_on(id, node)) loss->parts_on.insert(node);
      }
    }
  }

  // Those that had a question, and gave no answer.
  const std::set<NodeId>& silent() const { return silent_; }

 private:
  static void note_unused(NodeId node, const Shortfall& shortfall, RangeLoss& loss) {
    for (const auto& [keys, epoch] : shortfall.unused) {
      if (!loss.keys.overlaps(keys)) continue;
      loss.older = std::max(loss.older, epoch);
      loss.remains_on.insert(node);
    }
  }

  bool is_on(ChunkId chunk, NodeId node) const {
    return held_.contains(node) && !held_.at(node).missing.contains(chunk);
  }

  // An answer counts only from the incarnation that was meant.
  template <class Question>
  Task<std::map<NodeId, typename Question::Reply>> ask(std::map<NodeId, Question> questions) {
    std::vector<NodeId> asked;
    Completions<typename Question::Reply> calls;
    for (auto& [id, question] : questions) {
      const NodeInfo* node = state_.layout().node(id);
      if (node == nullptr) continue;
      incarnations_.try_emplace(id, node->incarnation);
      silent_.insert(id);
      if (skipped_.contains(id)) continue;
      asked.push_back(id);
      calls.add(env_.rpc().call(node->address, std::move(question), kPatience));
    }
    std::map<NodeId, typename Question::Reply> answers;
    while (calls.pending() > 0) {
      auto [index, reply] = co_await calls.next();
      const NodeId id = asked[index];
      if (!reply || reply->incarnation != incarnations_.at(id)) continue;
      answers[id] = reply.take();
      silent_.erase(id);
    }
    co_return answers;
  }

  void find_awaited(std::span<const Range> ranges) {
    std::set<std::pair<RangeId, Epoch>> stops;
    for (const auto& [node, answer] : shortfalls_) {
      for (const auto& [range, shortfall] : answer.ranges) {
        for (const Shortfall::Stop& stop : shortfall.stops) {
          stops.emplace(range, stop.epoch);
        }
      }
    }
    for (const Range& range : ranges) {
      for (auto stop = stops.lower_bound({range.id, {}});
           stop != stops.end() && stop->first == range.id; ++stop) {
        for (const CommittedChunk& chunk :
             std::ranges::equal_range(state_.chunks(), stop->second, {}, &CommittedChunk::epoch)) {
          if (!touches(chunk.info, range)) continue;
          awaited_.emplace(chunk.info.id, chunk);
          awaited_by_[*stop].push_back(chunk.info.id);
        }
      }
    }
  }

  bool touches(const ChunkInfo& chunk, const Range& range) const {
    const auto bounds = chunk.bounds.find(range.table);
    return bounds != chunk.bounds.end() && bounds->second.overlaps(range.keys) &&
           KeySet(chunk.touched.renewed(state_.layout(), chunk.bounds, state_.changes())
                      .within(state_.layout(), range.table, bounds->second))
               .overlaps(range.keys);
  }

  RangeLoss judge(const Range& range) const {
    RangeLoss loss{range.id, range.version, KeySet(range.keys)};
    for (const Holder& holder : range.holders) {
      const auto answer = shortfalls_.find(holder.node);
      note_witness(holder.node, answer != shortfalls_.end(), loss);
      if (answer == shortfalls_.end()) continue;
      const auto found = answer->second.ranges.find(range.id);
      if (found == answer->second.ranges.end()) return {};
      const Shortfall& shortfall = found->second;
      std::vector<KeyInterval> lacking = shortfall.missing.intervals();
      loss.is_confirmed |= !lacking.empty();
      if (shortfall.has_remains) loss.remains_on.insert(holder.node);
      for (const Shortfall::Stop& stop : shortfall.stops) {
        if (!waits_in_vain(stop, loss)) continue;
        lacking.push_back(stop.keys);
        if (stop.has_records) loss.older = std::max(loss.older, stop.epoch.previous());
      }
      loss.keys = loss.keys.intersect(KeySet(std::move(lacking)));
    }
    return loss;
  }

  bool waits_in_vain(const Shortfall::Stop& stop, RangeLoss& loss) const {
    const auto awaited = awaited_by_.find({loss.range, stop.epoch});
    if (awaited == awaited_by_.end()) return false;
    bool in_vain = false;
    for (const ChunkId id : awaited->second) {
      const std::vector<NodeId>& holders = awaited_.at(id).info.holders;
      if (std::ranges::any_of(holders, std::bind_front(&Search::is_on, this, id))) continue;
      in_vain = true;
      for (const NodeId holder : holders) {
        note_witness(holder, held_.contains(holder), loss);
        loss.is_confirmed |= held_.contains(holder);
      }
    }
    return in_vain;
  }

  void note_witness(NodeId node, bool has_answered, RangeLoss& loss) const {
    if (!incarnations_.contains(node)) return;  // It has left the cluster.
    loss.witnesses[node] = incarnations_.at(node);
    if (!has_answered) loss.silent.insert(node);
  }

  Env& env_;
  const ClusterState& state_;
  std::set<NodeId> skipped_;
  std::set<NodeId> silent_;
  Witnesses incarnations_;
  std::map<NodeId, AskShortfalls::Reply> shortfalls_;
  // The chunks that stopped replicas may be waiting for.
  std::map<ChunkId, CommittedChunk> awaited_;
  std::map<std::pair<RangeId, Epoch>, std::vector<ChunkId>> awaited_by_;
  std::map<NodeId, HeldChunks> held_;
};

}  // namespace

GiveUpRanges plan_giving_up(const ClusterView& view, TableId table,
                            std::span<const RangeLoss> losses, const std::set<NodeId>& gone) {
  GiveUpRanges command{table};
  for (const RangeLoss& loss : losses) {
    CW_CHECK(std::ranges::includes(gone, loss.silent));
    command.losses.push_back({loss.range, loss.version, loss.keys});
    command.witnesses.insert(loss.witnesses.begin(), loss.witnesses.end());
    // One that has answered is not gone, whatever the operator believes, and may have other keys.
    command.gone.insert(loss.silent.begin(), loss.silent.end());
  }
  std::ranges::set_union(view.suspects(), view.failing_disks(), std::back_inserter(command.avoid));
  return command;
}

LossFinder::LossFinder(Env& env, const LogMember& member, const ClusterState& state,
                       const ClusterView& view, Overseer& overseer, const ClusterSettings& settings)
    : env_(env),
      member_(member),
      state_(state),
      view_(view),
      overseer_(overseer),
      settings_(settings),
      service_(env.rpc()) {
  service_.serve<FindLosses>([this](FindLosses find) { return on_find(find.table); });
  tasks_.spawn(watch_forever());
}

Task<std::vector<RangeLoss>> LossFinder::on_find(TableId table) {
  if (!member_.is_leader()) {
    throw Error(ErrorCode::kUnreachable, "{} does not lead the log", env_.address());
  }
  std::vector<Range> ranges;
  for (const Range* range : state_.layout().ranges_in(table)) {
    ranges.push_back(*range);
  }
  Search search(env_, state_, {});
  std::vector<RangeLoss> losses = co_await search.run(std::move(ranges));
  co_await search.ask_other_nodes(losses);
  co_await search.seek_parts(losses);
  co_return losses;
}

Task<> LossFinder::watch_forever() {
  while (true) {
    co_await env_.sleep(settings_.heartbeat_interval / 2);
    // So a new leader starts from the last one's word.
    if (!member_.is_leader()) {
      overseer_.inherit(view_);
      continue;
    }
    Search search(env_, state_, view_.suspects());
    Witnesses checked = overseer_.ready_for_check();
    LostRanges lost;
    for (const RangeLoss& loss : co_await search.run(doubtful_ranges())) {
      const auto known = overseer_.lost().find(loss.range);
      const bool was_lost = known != overseer_.lost().end() && known->second == loss.version;
      if (!was_lost && !loss.is_confirmed) continue;
      lost[loss.range] = loss.version;
      if (const Range* range = state_.layout().range(loss.range); range != nullptr && !was_lost) {
        spdlog::warn("{} has no copy in reach", state_.layout().describe(*range));
      }
    }
    std::erase_if(checked, [&](const auto& node) { return search.silent().contains(node.first); });
    overseer_.set_lost(std::move(lost), checked);
  }
}

std::vector<Range> LossFinder::doubtful_ranges() const {
  const Layout& layout = state_.layout();
  const Census& census = overseer_.census();
  const auto is_held = [&](const Range& range) {
    return std::ranges::any_of(range.holders, [&](const Holder& holder) {
      return !view_.is_suspect(holder.node) &&
             census.is_presumed_to_hold(*layout.node(holder.node), range);
    });
  };
  std::set<RangeId> seen;
  std::vector<Range> doubtful;
  const auto consider = [&](RangeId id) {
    const Range* range = layout.range(id);
    if (range == nullptr || !layout.table(range->table)->first_write || is_held(*range)) return;
    if (seen.insert(id).second) doubtful.push_back(*range);
  };
  std::ranges::for_each(overseer_.lost() | std::views::keys, consider);
  for (const auto& [id, node] : layout.nodes()) {
    if (const NodeReport* report = census.report(node)) {
      std::ranges::for_each(report->behind | std::views::keys, consider);
    }
  }
  return doubtful;
}

}  // namespace chunkwise
