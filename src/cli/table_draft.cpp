#include "cli/table_draft.h"

#include "cli/interruption.h"

namespace chunkwise {

// If this fails too, the cluster drops the tables by itself after a while.
TableDraft::~TableDraft() {
  if (!needs_discarding_) return;
  capture([&] { client_.send("DELETE", fmt::format("/v1/drafts/{}", number_), "", kJsonType); });
}

Json TableDraft::add(const Json& table) {
  needs_discarding_ = true;
  return client_.change(
      "POST", fmt::format("/v1/tables?draft={}", number_),
      {{"name", table.at("name")}, {"columns", table.at("columns")}, {"key", table.at("key")}});
}

Json TableDraft::publish() {
  Interruption::check();
  Json ack = client_.change("POST", fmt::format("/v1/drafts/{}/publish", number_));
  needs_discarding_ = false;
  return ack;
}

}  // namespace chunkwise
