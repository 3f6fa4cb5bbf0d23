#include "log/trust.h"

#include <fmt/ranges.h>

#include "base/protocol.h"
#include "log/last_resort.h"

namespace chunkwise::raft {
namespace {

struct Plan {
  std::vector<Address> nodes;  // In the order in which they are trusted.
  TrustDisk call;
  // Null if these nodes must first show what they have.
  const Account* source = nullptr;
};

void require_answers(const Survey& survey, const std::vector<Address>& gone) {
  std::set<Address> silent = survey.awaited();
  std::erase_if(silent, [&](const Address& node) { return std::ranges::count(gone, node) > 0; });
  if (silent.empty()) return;
  throw Error(ErrorCode::kInvalidInput,
              "no answer came from {}, which may have the only copy of acknowledged writes. Start "
              "each, or restore the network. Only if its disk is gone for good, start an empty "
              "node at its address, or add --gone {}",
              fmt::join(silent, ", "), fmt::join(silent, ","));
}

void require_majority(const Survey& survey, const Account& source) {
  if (survey.most_voters(source, [](const Account& /*voter*/) { return true; })) return;
  std::vector<Address> absent;
  for (const LogSeatStatus& seat : source.status.seats) {
    if (seat.voter && survey.find(seat.address) == nullptr) absent.push_back(seat.address);
  }
  throw Error(ErrorCode::kInvalidInput,
              "most of the commit log's voters must answer. Start empty nodes at {}",
              fmt::join(absent, ", "));
}

// Members that are not told which log to wait for could elect a former one.
void require_no_rival(const Survey& survey, const Plan& plan) {
  if (protocol_in_force() >= kProtocolOf07) return;
  const auto is_trusted = [&](const Account& node) {
    return std::ranges::count(plan.nodes, node.address()) > 0;
  };
  for (const Account& rival : survey.accounts()) {
    const auto would_vote = [&](const Account& node) {
      return &node == &rival || (is_trusted(node) && !rival.has_less_than(node));
    };
    if (is_trusted(rival) || rival.seat() == nullptr || !rival.seat()->voter ||
        rival.end().epoch < rival.testimony.committed || !survey.most_voters(rival, would_vote)) {
      continue;
    }
    throw Error(ErrorCode::kInvalidInput,
                "{} is a former member of the commit log, and could be elected with its old copy. "
                "Stop it until the log serves, and add it to --gone",
                rival.address());
  }
}

// A learner's extra entries were never committed, if most of several voters still have logs.
const Account* choose_source(const Survey& survey) {
  const Account* const voter = survey.best_member(/*must_vote=*/true);
  const Account* const best = survey.best_member(/*must_vote=*/false);
  if (voter == nullptr) return best;
  const bool is_alone = std::ranges::count(best->status.seats, true, &LogSeatStatus::voter) == 1;
  const auto has_log = [](const Account& each) { return each.seat() != nullptr; };
  return voter->has_less_than(*best) && (is_alone || !survey.most_voters(*best, has_log)) ? best
                                                                                          : voter;
}

Plan make_plan(const Survey& survey, const std::vector<Address>& gone) {
  require_answers(survey, gone);
  const Account* const source = choose_source(survey);
  const auto is_seated = [&](const Account& node) {
    return std::ranges::count(source->testimony.seats, node.address()) > 0;
  };
  if (source != nullptr) require_majority(survey, *source);
  Plan plan;
  for (const Account& each : survey.accounts()) {
    if (each.cannot_read_its_file() &&
        (source == nullptr || is_seated(each) || survey.committed() > source->end().epoch)) {
      plan.nodes.push_back(each.address());
    }
  }
  if (!plan.nodes.empty()) return plan;
  if (source == nullptr) throw Error(ErrorCode::kInvalidInput, "{}", kNoMemberHasALog);
  plan.nodes = {source->address()};
  if (!source->seat()->voter) {
    for (const Account& each : survey.accounts()) {
      plan.call.take_over_in_term = std::max(plan.call.take_over_in_term, each.status.term + 1);
    }
  } else if (source->testimony.behind_mark) {
    return plan;
  } else {
    plan.call.best = source->end();
    for (const Account& each : survey.accounts()) {
      if (&each != source && is_seated(each)) plan.nodes.push_back(each.address());
    }
    require_no_rival(survey, plan);
  }
  plan.source = source;
  return plan;
}

std::string why_it_waits(const LogSurvey& log) {
  if (!log.silent.empty())
    return fmt::format("no answer came from {}", fmt::join(log.silent, ", "));
  for (const LogStatus& member : log.members) {
    if (!member.waiting.empty()) return member.waiting;
  }
  return "its leader does not answer";
}

}  // namespace

Task<TrustedLog> trust_disks(Env& env, const LogSettings& settings,
                             std::function<Task<Survey>()> take_survey, std::vector<Address> gone,
                             Time deadline) {
  const Duration timeout = 2 * settings.election_timeout;
  TrustedLog trusted;
  for (;; co_await env.sleep(2 * settings.heartbeat())) {
    const Survey survey = co_await take_survey();
    trusted.log = survey.summary();
    const Account* const leader = survey.leader();
    if (leader != nullptr && co_await attempt(env.rpc().call(leader->address(), Read{}, timeout)))
      co_return trusted;
    if (env.now() >= deadline) {
      throw Error(ErrorCode::kUnavailable, "the commit log does not serve yet: {}",
                  why_it_waits(trusted.log));
    }
    if (leader != nullptr || !trusted.source.empty()) continue;
    const Plan plan = make_plan(survey, gone);
    size_t done = 0;
    // The best log comes first, and without it no other is trusted.
    while (done < plan.nodes.size() &&
           co_await attempt(env.rpc().call(plan.nodes[done], plan.call, timeout))) {
      ++done;
    }
    if (done < plan.nodes.size() || plan.source == nullptr) continue;
    trusted.source = plan.source->address();
    trusted.kept = plan.source->end().epoch;
    trusted.committed = std::max(trusted.committed, survey.committed());
  }
}

}  // namespace chunkwise::raft
