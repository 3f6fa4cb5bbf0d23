// Pages: how a holder reads its parts of one, and how the reader's node puts them together. Pure.
#pragma once

#include "io/task.h"
#include "jobs/calls.h"

namespace chunkwise::jobs {

struct PagePart {
  View view;
  KeySet keys;
  std::vector<SideViews> sides;
};

// About the most that reading and sending these parts takes, judging by their blocks' sizes.
uint64_t memory_to_read(const Round& round, std::span<const PagePart> parts);

// An encoded Page for each part. Those after the round's `page_records` are left unread.
std::vector<Result<Bytes>> read_page_parts(const Round& round, std::vector<PagePart> parts);

// The leading `tiles` that make one page of `keys`.
Page join_pages(const Round& round, const Schema& schema, const KeySet& keys,
                std::span<const catalog::Tile> tiles);

}  // namespace chunkwise::jobs
