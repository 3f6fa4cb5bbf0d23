#include "pass/scratch_link.h"

#include "base/error.h"

namespace chunkwise {

class ScratchLink::Lease {
 public:
  Lease(ScratchSpace& space, ScratchId table) : space_(space), table_(table) {}
  Lease(const Lease&) = delete;
  ~Lease() { space_.drop(table_); }

 private:
  ScratchSpace& space_;
  ScratchId table_;
};

ScratchLink::Ptr ScratchLink::gather(TableLink& job, const GatherRequest& request) {
  Ptr link(new ScratchLink(job, request.schema));
  link->table_ = job.scratch()->gather(request);
  link->source_.table = link->table_.id;
  link->leases_.push_back(std::make_shared<Lease>(*job.scratch(), link->table_.id));
  return link;
}

ScratchLink::Ptr ScratchLink::of(TableLink& job) {
  return Ptr(new ScratchLink(job, job.schema()));
}

ScratchLink::Ptr ScratchLink::join(const ScratchLink& side,
                                   std::vector<ColumnIndex> columns) const {
  CW_CHECK(side.source_.table && side.source_.sides.empty());
  auto link = std::make_shared<ScratchLink>(*this);
  link->schema_ = joined_schema(schema_, side.schema_, columns);
  link->source_.sides.push_back({side.source_.table, std::move(columns)});
  link->leases_.push_back(side.leases_.front());
  return link;
}

RoundResult ScratchLink::run_round(const RoundRequest& request) {
  RoundRequest aimed = request;
  aimed.source = source_;
  return job_.run_round(aimed);
}

Page ScratchLink::read_page(const PageRequest& request) {
  PageRequest aimed = request;
  aimed.source = source_;
  return job_.read_page(aimed);
}

}  // namespace chunkwise
