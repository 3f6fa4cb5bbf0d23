// Stands where the cluster would, and cuts, merges and pages at random.
#pragma once

#include <functional>
#include <set>

#include "codegen/compile.h"
#include "driver/piece_worker.h"
#include "memory_scratch.h"

namespace chunkwise {

struct CutOptions {
  size_t piece_records = 1;  // On average.
  bool native = true;
  bool shelf = true;               // A small one, so that it is often full.
  uint64_t scale = 1;              // The table says that it has this many times its records.
  bool fails_allocations = false;  // Each piece is run with each of them failing in turn.
};

class RandomLink : public TableLink {
 public:
  RandomLink(MemoryTable& table, PieceWorker& worker, CutOptions options)
      : table_(table), worker_(worker), options_(options) {}

  const Schema& schema() const override { return table_.schema(); }
  RoundResult run_round(const RoundRequest& request) override;
  Page read_page(const PageRequest& request) override;
  uint64_t rough_size() const override { return table_.size() * options_.scale; }
  Bytes machine_code(const Bytes& program) override { return compiled(program).object; }
  MemoryScratch* scratch() override { return &scratch_; }

  // The text of each distinct program that ran.
  const std::vector<std::string>& programs() const { return programs_; }
  static void forget_machine_code() { machine_code_.clear(); }

 private:
  static inline std::map<Bytes, CompiledProgram> machine_code_;

  bool one_in(size_t odds) { return table_.random() % odds == 0; }
  Page first_records(const PageRequest& request, size_t most);
  RoundRequest with_seeds_divided(RoundRequest request);
  std::set<Key> choose_cuts(const RoundRequest& request, const MemoryScratch::Opened& opened);
  void merge_at_random(const PieceCode& code, const RoundRequest& request,
                       std::vector<PartialResult>& partials);
  PartialResult run_piece(const std::function<PartialResult()>& run) const;
  const CompiledProgram& compiled(const Bytes& program);

  MemoryTable& table_;
  MemoryScratch scratch_{table_};
  PieceWorker& worker_;
  CutOptions options_;
  std::vector<std::string> programs_;
  std::vector<Withheld> withheld_;
  Bytes last_code_;
  std::set<Key> first_cuts_;  // A relay meets half of them again, as the ends of ranges.
  std::vector<char> shelf_memory_ = std::vector<char>(64 << 10);
  Shelf shelf_{shelf_memory_, {.chunk_bytes = 512}};
};

}  // namespace chunkwise
