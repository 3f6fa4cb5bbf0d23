// The room for jobs that a node keeps and does not run. Each shelf has its bound, which falls on
// the user who has the most on it. A node's own jobs and its guests' lie apart, and so do results
// that nobody waited for, so that a stream of small jobs does not push them out.
//
// After a node's loss both instances of a result are guests, so guests may borrow the room that own
// results leave. Copies give it back. A result that was taken over cannot, as it may be the last,
// so until it goes the node may keep up to half as much again. For the node's thread only.
#pragma once

#include <list>

#include "server/jobs/job_entry.h"

namespace chunkwise {

// What decides where a job is kept.
struct ShelfNeed {
  std::string user;
  uint64_t bytes = 0;
  bool has_ended = false;
  bool is_unclaimed = false;
  bool may_borrow = true;  // For a guest.

  static ShelfNeed of(const JobEntry& job) {
    return {job.summary.user, job.size(), job.summary.ended(), job.is_unclaimed};
  }

  CW_FIELDS(user, bytes, has_ended, is_unclaimed, may_borrow)
};

class JobShelves {
 public:
  // `result_bytes` is for the node's own results, and as much again for its guests'.
  JobShelves(uint64_t result_bytes, uint64_t request_bytes);

  bool has_room_for_guest(const ShelfNeed& need) { return plan(need, true).has_value(); }
  // Gives the jobs that it took off to make room. None if there is no room.
  std::optional<std::vector<JobPtr>> add(const JobPtr& job);
  // It need not be there.
  void remove(const JobEntry& job);

 private:
  struct Item {
    JobPtr job;
    uint64_t bytes = 0;
  };
  using Weights = std::map<std::string, uint64_t>;  // By user.

  struct Room {
    uint64_t bytes = 0;
    size_t jobs = 0;
  };

  struct Shelf {
    uint64_t most_bytes = 0;
    size_t most_jobs = 1000;
    bool is_for_recent = false;  // Nobody is promised that its jobs stay.
    std::list<Item> items;       // Oldest first.
    uint64_t bytes = 0;
    Weights weights;

    uint64_t weight_of(uint64_t job_bytes) const { return job_bytes + most_bytes / most_jobs + 1; }
    Room free_room() const { return {most_bytes - bytes, most_jobs - items.size()}; }
    std::optional<std::vector<JobPtr>> choose_victims(const ShelfNeed& need, bool is_guest,
                                                      Room borrowed) const;
  };

  struct Side {
    Shelf recent;
    Shelf results;
  };

  std::optional<std::pair<Shelf*, std::vector<JobPtr>>> plan(const ShelfNeed& need, bool is_guest);
  // Takes copies off until own results have their room back.
  void call_in_loan(std::vector<JobPtr>& victims);

  Side own_;
  Side guests_;
  Shelf requests_;  // Of guests that have not ended.
  std::map<const JobEntry*, std::pair<Shelf*, std::list<Item>::iterator>> places_;
};

}  // namespace chunkwise
