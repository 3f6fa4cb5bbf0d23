// Listing a table's ranges that have no copy left, giving them up, and refilling them.

#include <fmt/ranges.h>

#include "ingest/loss_finder.h"
#include "ingest/salvage.h"
#include "jobs/refill.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

// The view then has all that they name, unless that has changed again.
Task<std::vector<RangeLoss>> find_losses(const ApiCall& call, TableId table) {
  StoreNode& store = call.context.store;
  co_await store.client().refresh(call.deadline());
  auto losses = co_await call.context.env.rpc().call(store.log().leader(), FindLosses{table},
                                                     FindLosses::kLongest);
  co_await store.client().refresh(call.deadline());
  co_return losses;
}

std::vector<Address> addresses_of(const Layout& layout, const std::set<NodeId>& nodes) {
  std::vector<Address> addresses;
  for (const NodeId id : nodes) {
    if (const NodeInfo* node = layout.node(id)) addresses.push_back(node->address);
  }
  return addresses;
}

// Those that have files of the lost keys, and a build that cannot say what is left in them.
std::vector<Address> unread_remains(const Layout& layout, const RangeLoss& loss) {
  std::set<NodeId> nodes = loss.remains_on;
  std::erase_if(nodes, [&](NodeId id) {
    return layout.node(id) == nullptr || layout.node(id)->protocol >= kProtocolOf07;
  });
  return addresses_of(layout, nodes);
}

Json describe_keys(const Layout& layout, TableId table, const KeySet& keys) {
  Json json = Json::array();
  for (const KeyInterval& interval : keys.intervals()) {
    json.push_back(layout.describe(table, interval));
  }
  return json;
}

Json describe_losses(const Layout& layout, TableId table, std::span<const RangeLoss> losses) {
  Json json = Json::array();
  if (layout.table(table) == nullptr) return json;
  for (const RangeLoss& loss : losses) {
    const std::vector<Address> silent = addresses_of(layout, loss.silent);
    std::vector<std::string> notes;
    if (!silent.empty()) {
      notes.push_back(fmt::format(
          "A copy may be on a node that does not answer. Bring it back or, if its disk is gone for "
          "good, add --gone {}",
          fmt::join(silent, ",")));
    }
    if (loss.older) {
      notes.push_back(
          fmt::format("Its records as of snapshot {} are whole, and only later writes are lost. If "
                      "a folder was moved, start it at its old address. To "
                      "empty it all the same, add --discard-older",
                      loss.older));
    }
    if (!loss.parts_on.empty()) {
      notes.push_back(
          fmt::format("Writes to it that its own nodes lack are on {}. If a folder was moved "
                      "there, start it at "
                      "its old address. To empty it all the same, add --discard-older",
                      fmt::join(addresses_of(layout, loss.parts_on), " and ")));
    }
    if (!loss.remains_on.empty()) {
      notes.push_back(
          fmt::format("Damaged, unreadable or outdated files of it may be on {}. Giving it up "
                      "keeps only their newest records that can be read",
                      fmt::join(addresses_of(layout, loss.remains_on), " and ")));
    }
    if (const std::vector<Address> unread = unread_remains(layout, loss); !unread.empty()) {
      notes.push_back(
          fmt::format("Those on {} cannot be read by release 0.6. Upgrade those nodes or, to go on "
                      "without them, "
                      "add --discard-older",
                      fmt::join(unread, " and ")));
    }
    json.push_back({{"range", loss.range.value},
                    {"keys", describe_keys(layout, table, loss.keys)},
                    {"silent", silent},
                    {"notes", notes}});
  }
  return json;
}

std::set<NodeId> nodes_at(const Layout& layout, const std::vector<std::string>& addresses) {
  std::set<NodeId> nodes;
  for (const Address& address : addresses) {
    const NodeInfo* node = layout.node_at(address);
    if (node == nullptr) {
      throw Error(ErrorCode::kInvalidInput,
                  "the cluster has no node at {}; `chunkwise status` lists them", address);
    }
    nodes.insert(node->id);
  }
  return nodes;
}

// The given-up keys whose deletes are no longer known.
Json describe_forgotten(const Layout& layout, const std::string& name) {
  const TableInfo* const table = layout.table_named(name);
  if (table == nullptr) return Json::array();
  KeySet keys;
  for (const Emptying& emptying : layout.emptyings()) {
    if (emptying.table != table->id) continue;
    std::vector<KeyInterval> all = keys.intervals();
    std::ranges::copy(emptying.keys.intervals(), std::back_inserter(all));
    keys = KeySet(std::move(all));
    if (emptying.unfilled.empty()) continue;
    for (const KeyInterval& interval : emptying.keys.intervals()) {
      keys = keys.subtract(interval);
    }
  }
  return describe_keys(layout, table->id, keys);
}

uint64_t as_note(const SalvageCounts& counts) {
  const auto capped = [](uint64_t count) { return std::min<uint64_t>(count, UINT32_MAX); };
  return capped(counts.outdated + counts.updates) << 32 | capped(counts.records);
}

Json describe_note(uint64_t note) {
  return {{"records", note & UINT32_MAX}, {"left_out", note >> 32}};
}

}  // namespace

Task<HttpResponse> list_lost_ranges(ApiCall& call) {
  const TableId table = (co_await call.find_table()).id;
  const std::vector<RangeLoss> losses = co_await find_losses(call, table);
  co_return json_response(
      {{"lost", describe_losses(call.context.store.view().layout(), table, losses)}});
}

Task<HttpResponse> give_up_ranges(ApiCall& call) {
  const JsonObject body = call.json_body({"accept_loss", "gone", "discard_older"});
  if (!body.flag("accept_loss", false)) {
    throw Error(ErrorCode::kInvalidInput,
                "giving up ranges loses their records for good, so 'accept_loss' must be true");
  }
  const bool discard_older = body.flag("discard_older", false);
  const std::vector<Address> addresses = body.texts("gone").value_or(std::vector<Address>());
  ClusterView& view = call.context.store.view();
  std::vector<RangeLoss> left;
  // The note is for a retry, which may reach a node of 0.6 for as long as those can run.
  const bool notes_counts = protocol_in_force() >= kProtocolOf07;
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        const TableId table = (co_await call.table_for(change)).id;
        change.note = notes_counts ? 0 : table.value;
        const std::set<NodeId> gone = nodes_at(view.layout(), addresses);
        std::vector<RangeLoss> losses;
        left.clear();
        for (RangeLoss& loss : co_await find_losses(call, table)) {
          const bool is_accepted = std::ranges::includes(gone, loss.silent) &&
                                   (discard_older || (!loss.older && loss.parts_on.empty() &&
                                                      unread_remains(view.layout(), loss).empty()));
          (is_accepted ? losses : left).push_back(std::move(loss));
        }
        std::optional<Command> command;
        if (!losses.empty()) {
          auto [give_up, kept] = co_await call.context.store.salvage().complete(
              plan_giving_up(view, table, losses, gone), {gone, discard_older}, call.deadline());
          if (notes_counts) change.note = as_note(kept);
          left.insert(left.end(), losses.begin() + std::ssize(give_up.losses), losses.end());
          command = std::move(give_up);
        }
        co_return co_await call.make_change(change, std::move(command));
      });
  if (view.epoch() < outcome.epoch) {
    throw Error(ErrorCode::kOutcomeUnknown, "{} has not yet heard which keys were emptied",
                call.context.env.address());
  }
  // From the layout, so that a retry gets the first answer.
  const TableInfo* const named = view.layout().table_named(call.subject);
  const TableId table = named != nullptr ? named->id : TableId();
  std::vector<KeyInterval> emptied;
  Epoch snapshot = outcome.epoch;
  Json kept;
  for (const Emptying& emptying : view.layout().emptyings()) {
    if (emptying.epoch != outcome.epoch || emptying.table != table) continue;
    std::ranges::copy(emptying.keys.intervals(), std::back_inserter(emptied));
    snapshot = std::max(snapshot, emptying.first_snapshot());
    if (emptying.keeps_some) kept = Json::object();
  }
  if (notes_counts && !emptied.empty()) kept = describe_note(outcome.note);
  co_await until(call.deadline(), view.reach(snapshot));
  co_return json_response(
      {{"snapshot", snapshot.value},
       {"emptied", describe_keys(view.layout(), table, KeySet(std::move(emptied)))},
       {"kept", kept},
       {"lost", describe_losses(view.layout(), table, left)}});
}

Task<HttpResponse> refill(ApiCall& call) {
  const std::string from = call.json_body({"from"}).text("from");
  ApiContext& context = call.context;
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        const TableInfo table = co_await call.table_for(change);
        ReadPoint target = co_await call.open_table();
        if (target.table.id != table.id) throw table_dropped_error();
        target.deadline = call.deadline();
        co_await context.store.client().reach(target.snapshot.epoch, target.deadline);
        ReadPoint source = target;
        source.table = co_await context.store.client().find_table(from, target.deadline);
        co_await context.access.require(call.user, Right::kRead, source.table, target.deadline);
        require_table_at(source.table, source.snapshot.epoch);
        context.missed_purges.require_done(source.table);
        call.audited_tables = {{"from", from}};
        jobs::Refill refill(context.env, context.store, context.jobs, context.janitor,
                            std::move(target), std::move(source));
        co_return co_await refill.run(change);
      });
  co_return co_await call.acknowledge(
      as_task([&]() -> Task<Epoch> { co_return outcome.epoch; }),
      {{"records", outcome.note},
       {"passed_over", describe_forgotten(context.store.view().layout(), call.subject)}});
}

}  // namespace chunkwise::routes
