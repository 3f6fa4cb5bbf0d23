#include "ingest/part_check.h"

#include "ingest/chunk_spreader.h"

namespace chunkwise {
namespace {

constexpr Duration kHolderTimeout = 5s;

using Verdict = PartCheck::Verdict;

class Tally {
 public:
  Tally(const ClusterView& view, PartsByHolders parts) : view_(view), doubtful_(std::move(parts)) {
    std::ranges::copy(view.layout().nodes() | std::views::keys, std::back_inserter(all_nodes_));
  }

  std::map<NodeId, FindParts> questions() const {
    std::map<NodeId, FindParts> questions;
    for (const auto& [holders, parts] : doubtful_) {
      for (const NodeId holder : holders) {
        std::ranges::copy(parts, std::back_inserter(questions[holder].parts));
      }
    }
    return questions;
  }

  bool is_safe() const { return doubtful_.empty(); }

  void record(NodeId holder, HeldChunks answer) {
    answers_[holder] = std::move(answer);
    for (auto& [holders, parts] : doubtful_) {
      if (std::ranges::count(holders, holder) == 0) continue;
      std::erase_if(parts, [&](ChunkId part) {
        return is_quorum(view_, having(holders, part), view_.layout().copies(), all_nodes_);
      });
    }
    std::erase_if(doubtful_, [](const auto& entry) { return entry.second.empty(); });
  }

  PartCheck result() const {
    PartCheck check;
    for (const auto& [holder, answer] : answers_) {
      check.witnesses[holder] = answer.incarnation;
    }
    for (const auto& [holders, parts] : doubtful_) {
      const auto is_lost = [&](ChunkId part) { return having(holders, part).empty(); };
      const auto has_answered = [&](NodeId holder) { return answers_.contains(holder); };
      if (std::ranges::all_of(holders, has_answered) && std::ranges::any_of(parts, is_lost)) {
        return {Verdict::kLost};
      }
      const std::vector<NodeId> sure = having(holders, parts.front());
      check.verdict = Verdict::kShort;
      check.lacking = holders;
      std::erase_if(check.lacking, [&](NodeId node) { return std::ranges::count(sure, node) > 0; });
    }
    return check;
  }

 private:
  std::vector<NodeId> having(std::vector<NodeId> holders, ChunkId part) const {
    std::erase_if(holders, [&](NodeId holder) {
      const auto answer = answers_.find(holder);
      return answer == answers_.end() || answer->second.missing.contains(part);
    });
    return holders;
  }

  const ClusterView& view_;
  PartsByHolders doubtful_;
  std::vector<NodeId> all_nodes_;
  std::map<NodeId, HeldChunks> answers_;
};

}  // namespace

Task<PartCheck> check_parts(Env& env, const ClusterView& view, PartsByHolders parts,
                            Time deadline) {
  Tally tally(view, std::move(parts));
  std::vector<NodeId> asked;
  Completions<HeldChunks> calls;
  for (auto& [holder, question] : tally.questions()) {
    const NodeInfo* node = view.layout().node(holder);
    if (node == nullptr) continue;
    asked.push_back(holder);
    calls.add(env.rpc().call(node->address, std::move(question), kHolderTimeout));
  }
  while (!tally.is_safe() && calls.pending() > 0) {
    auto done = co_await calls.next_until(deadline);
    if (!done) break;
    if (done->result) tally.record(asked[done->index], done->result.take());
  }
  co_return tally.result();
}

}  // namespace chunkwise
