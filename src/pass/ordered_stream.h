// The calls that a program makes, in key order and a page at a time. Holders filter, project and
// compute; the driver has only a few pages at once.
// Each page is a round, so a lost one is asked for again, and no node keeps anything in between.
#pragma once

#include <deque>

#include "pass/rounds.h"

namespace chunkwise {

class OrderedStream {
 public:
  // Copies what it needs of `rounds`, whose program has no carry and calls no sink with a fold.
  // Their table must outlive this. Runs the first round.
  OrderedStream(const Rounds& rounds, std::function<PassReceipt&()> receipt);

  const Program& program() const { return program_; }

  // None at the end, which also follows a link that stops. Throws as Rounds does.
  std::optional<Link> next();
  // Whether next() is known to give no further call.
  bool is_spent() const;

  size_t links_given() const { return given_.size(); }
  // Goes back to where it was after that many. The links may then be cut otherwise.
  void rewind(size_t links);

  // Of all the pages so far, given or not.
  uint64_t records_read() const { return records_read_; }
  uint64_t calls_made() const { return calls_made_; }

 private:
  struct Asked {
    std::vector<KeyInterval> intervals;
    RoundRequest request;
  };

  Asked plan_page() const;
  void turn_page();
  std::vector<Link> run(const RoundRequest& request);

  const Program program_;
  TableLink& table_;
  std::function<PassReceipt&()> receipt_;
  RoundRequest whole_;
  std::deque<Link> ahead_;  // Read or not.
  std::vector<KeyInterval> given_;
  uint64_t page_calls_;
  size_t page_pieces_ = 1;
  uint64_t records_read_ = 0;
  uint64_t calls_made_ = 0;
};

}  // namespace chunkwise
