#include "server/routes/client_numbers.h"

#include "cluster/state/state.h"
#include "jobs/sha256.h"

namespace chunkwise::routes {
namespace {

// With a plain checksum, a user could work out the number that gives another's id.
uint64_t own_id(const ApiCall& call, const auto& table, uint64_t number) {
  const std::string digest =
      Sha256().add(fmt::format("{}/{}/{}", call.user, table, number)).finish();
  return std::stoull(digest.substr(0, 16), nullptr, 16) | 1;
}

}  // namespace

std::optional<BatchId> clients_batch_id(const ApiCall& call) {
  const std::optional<uint64_t> first_tried_after = call.number("first_tried_after");
  if (!call.number("writer") && !call.number("sequence") && !first_tried_after) return std::nullopt;
  const uint64_t writer = call.required_number("writer", 1);
  BatchId id{.writer = {own_id(call, call.subject, writer)},
             .sequence = call.required_number("sequence", 1)};
  if (first_tried_after) id.first_tried_after = Epoch{*first_tried_after};
  return id;
}

std::optional<BatchId> id_if_reused(const ApiCall& call, BatchId id, const TableInfo& table,
                                    Epoch epoch) {
  const bool is_retry = call.text("id").empty() && id.first_tried_after.value_or(epoch) < epoch;
  // A draft has taken its batches before it counts as created.
  const bool is_of_draft = table.first_write && table.first_write <= epoch &&
                           id.first_tried_after.value_or(Epoch{}) < epoch;
  if (epoch >= table.created || is_of_draft || is_retry) return std::nullopt;
  id.writer = {own_id(call, fmt::format("#{}", table.id.value), call.required_number("writer", 1))};
  return id;
}

std::optional<BatchId> id_before_upgrade(const ApiCall& call, BatchId id) {
  if (call.request.header("chunkwise-attempt").ends_with(".0")) return std::nullopt;
  if (id.first_tried_after && call.context.joined) {
    static const Epoch since_start = call.context.store.view().epoch();  // A process has one node.
    if (*id.first_tried_after >= since_start) return std::nullopt;
  }
  id.writer = {call.required_number("writer", 1)};
  return id;
}

// By the table's name, so that the log refuses a load whose table has been made anew.
LoadId load_id(const ApiCall& call) {
  return {own_id(call, call.subject, call.required_number("load", 1))};
}

Task<LoadId> find_load(const ApiCall& call, TableId table) {
  const AskLoadProgress old{{call.required_number("load", 1)}, table};
  const LogReply reply =
      co_await call.context.store.log().query(encode(Question(old)), call.deadline());
  co_return decode<AskLoadProgress::Answer>(reply.bytes).committed ? old.load : load_id(call);
}

}  // namespace chunkwise::routes
