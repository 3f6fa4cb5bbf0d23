// A node as a holder of replicas: it runs its share of a round on its own workers, and refuses the
// keys that it cannot serve whole at the snapshot. For the node's thread only.
#pragma once

#include "jobs/borrower.h"
#include "jobs/context.h"
#include "jobs/kept_results.h"
#include "jobs/page_memory.h"
#include "jobs/piece_count.h"
#include "jobs/pieces.h"
#include "jobs/scheduling/piece_queue.h"

namespace chunkwise::jobs {

class HolderRole {
 public:
  explicit HolderRole(Context& context);

  Task<Answer> run(Order order);
  void recall(uint64_t ticket);
  void borrow_through(std::function<Task<Answer>(Order)> scan) { borrower_.scan = std::move(scan); }
  bool is_flooded_for(const std::string& user) const { return queue_.is_flooded_for(user); }

 private:
  struct Work;

  Task<> read_pages(const Order& order, std::vector<LocalPart> parts, Answer& answer);
  Task<> run_pieces(const Order& order, std::vector<LocalPart> parts, const bool& recalled,
                    CellLoad::Booking& booking, Answer& answer);
  Task<std::shared_ptr<const RoundCode>> load_code(const Round& round);
  void take_better_code(Work& work);
  PieceCount piece_count(const Work& work) const;
  Error cut_smaller_if_it_helps(const Work& work, const PlannedPiece& planned, Error error);
  JobMemory memory_of(const Work& work) const;
  void update_claim(Work& work) const;
  void update_demand(Work& work, Duration next_piece) const;
  Task<> run_lanes(Work& work);
  Task<> run_lane(Work& work);
  Task<> merge_so_far(Work& work);
  void skip_rest_if_void(Work& work, const Bytes& body) const;
  void answer_early_if_long(Work& work) const;
  Task<> copy_if_worthwhile(Work& work, catalog::CopiedRuns& runs, uint64_t bytes, Duration took,
                            double cost);
  Task<PartialResult> run_piece(Work& work, PlannedPiece& planned);
  Refusal refuse(const Round& round, const KeyInterval& keys, const Error& error);
  Task<std::vector<Outline>> describe(DescribeRanges request);

  Context& context_;
  PieceQueue queue_;
  KeptResults kept_;
  std::shared_ptr<void> listening_;
  PageMemory page_memory_{context_.env};
  Borrower borrower_{context_};
  uint64_t rounds_ = 0;
  std::multimap<uint64_t, bool> recalled_;  // By the ticket of each order that is here.
  Service service_;
};

}  // namespace chunkwise::jobs
