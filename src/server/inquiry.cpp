#include "server/inquiry.h"

#include <fmt/ranges.h>

#include "server/audit/audit_line.h"

namespace chunkwise {
namespace {

constexpr size_t kHeadsTried = 2;
constexpr Duration kBetweenRolls = 2s;

struct AskNode {
  static constexpr std::string_view kMethod = "server.ask_node";
  static constexpr bool kCancellable = true;
  using Reply = Findings;

  Inquiry inquiry;

  CW_FIELDS(inquiry)
};

struct AskCell {
  static constexpr std::string_view kMethod = "server.ask_cell";
  static constexpr bool kCancellable = true;
  using Reply = Findings;

  CellId cell;
  Inquiry inquiry;

  CW_FIELDS(cell, inquiry)
};

// Only the audit record is read from disk.
Duration patience_for(const Inquiry& inquiry) {
  return inquiry.topic == Topic::kAudit ? 10s : 1s;
}

Task<Findings> merge_all(std::vector<Task<Findings>> parts, Inquiry inquiry) {
  Findings all;
  for (Findings& part : co_await when_all(std::move(parts))) {
    all.merge(std::move(part), inquiry);
  }
  co_return all;
}

}  // namespace

void Findings::merge(Findings other, const Inquiry& inquiry) {
  std::ranges::move(other.found, std::back_inserter(found));
  std::ranges::sort(found, std::greater());
  // Several nodes keep each event, and may list one job's result.
  if (inquiry.topic == Topic::kJobs || inquiry.topic == Topic::kRemains)
    found.erase(std::ranges::unique(found).begin(), found.end());
  if (inquiry.topic == Topic::kAudit) {
    found.erase(std::ranges::unique(found, AuditLine::is_same_event, &Finding::json).begin(),
                found.end());
  }
  size_t count = 0;
  for (uint64_t bytes = 0;
       count < std::min(found.size(), inquiry.limit) && bytes < inquiry.most_bytes; ++count) {
    bytes += found[count].json.size();
  }
  found.resize(count);
  silent.insert(silent.end(), other.silent.begin(), other.silent.end());
}

uint64_t Findings::bytes() const {
  uint64_t bytes = 0;
  for (const Finding& finding : found) {
    bytes += finding.json.size();
  }
  return bytes;
}

HttpResponse Findings::to_response(std::string_view name, const Json& more) && {
  Rope text(fmt::format("{{\"{}\":[", name));
  for (Finding& finding : found) {
    if (&finding != &found.front()) text.append(",");
    text.append(std::move(finding.json));
  }
  text.append(fmt::format("],\"silent\":[{}]", fmt::join(silent, ",")));
  for (const auto& [member, value] : more.items()) {
    text.append(fmt::format(",\"{}\":{}", member, to_text(value)));
  }
  text.append("}\n");
  return json_text_response(std::move(text));
}

Inquirer::Inquirer(Env& env, ClusterView& view, Answerer answer)
    : env_(env), view_(view), answer_(std::move(answer)), service_(env.rpc()) {
  service_.serve<AskCell>([this](AskCell ask) { return ask_cell(ask.cell, ask.inquiry); });
  service_.serve<AskNode>([this](AskNode ask) -> Task<Findings> {
    Findings findings;
    findings.merge({co_await answer_(ask.inquiry)}, ask.inquiry);
    co_return findings;
  });
}

Task<Findings> Inquirer::ask_all(Inquiry inquiry) {
  std::vector<Task<Findings>> cells;
  for (const auto& [cell, nodes] : view_.layout().cells()) {
    cells.push_back(cell == view_.cell() ? ask_cell(cell, inquiry) : ask_head(cell, inquiry));
  }
  return merge_all(std::move(cells), std::move(inquiry));
}

Task<std::set<NodeId>> Inquirer::find_down_nodes() {
  if (view_.knows_health()) {
    last_asked_.reset();
  } else if (!last_asked_ || env_.now() - *last_asked_ > kBetweenRolls) {
    const Findings findings = co_await ask_all({Topic::kPresence});
    silent_ = {findings.silent.begin(), findings.silent.end()};
    last_asked_ = env_.now();
  }
  co_return down_nodes();
}

const std::set<NodeId>& Inquirer::down_nodes() const {
  return view_.knows_health() || !last_asked_ ? view_.suspects() : silent_;
}

// The same head each time, so that a page that asks again and again opens no more connections.
Task<Findings> Inquirer::ask_head(CellId cell, Inquiry inquiry) {
  const std::vector<NodeId> nodes = nodes_of(cell);
  size_t tried = 0;
  for (size_t i = 0; i < nodes.size() && tried < kHeadsTried; ++i) {
    const NodeInfo* head = view_.layout().node(nodes[(view_.self().value + i) % nodes.size()]);
    if (head == nullptr || view_.is_suspect(head->id)) continue;
    ++tried;
    auto reply = co_await attempt(
        env_.rpc().call(head->address, AskCell{cell, inquiry}, patience_for(inquiry) + 500ms));
    if (reply.ok()) co_return reply.take();
  }
  // Its other nodes may be up.
  co_return co_await ask_cell(cell, std::move(inquiry));
}

Task<Findings> Inquirer::ask_cell(CellId cell, Inquiry inquiry) {
  std::vector<Task<Findings>> nodes;
  for (const NodeId node : nodes_of(cell)) {
    nodes.push_back(ask_node(node, inquiry));
  }
  return merge_all(std::move(nodes), std::move(inquiry));
}

Task<Findings> Inquirer::ask_node(NodeId node, Inquiry inquiry) {
  const NodeInfo* info = view_.layout().node(node);
  if (info != nullptr && !(view_.is_suspect(node) && view_.knows_health())) {
    auto reply =
        co_await attempt(env_.rpc().call(info->address, AskNode{inquiry}, patience_for(inquiry)));
    if (reply.ok()) co_return reply.take();
  }
  co_return Findings{.silent = {node}};
}

std::vector<NodeId> Inquirer::nodes_of(CellId cell) const {
  const auto found = view_.layout().cells().find(cell);
  return found == view_.layout().cells().end() ? std::vector<NodeId>() : found->second;
}

}  // namespace chunkwise
