// Computes what jobs of the mix must return, for a table too large to loop over in CPython. Of the
// product it uses only the column buffers that the generator fills. It reads
//
//   {"records", "seed", "hot_account", "batch_records",
//    "writers": [{"one_account", "snapshots"}], "jobs": [{"job", "params", "snapshot"}]}
//
// on standard input, and writes the list of results.

#include <iostream>
#include <list>

#include "answers/jobs.h"

namespace chunkwise::answers {
namespace {

constexpr size_t kPagesAtOnce = 128;

struct Check {
  std::unique_ptr<Job> job;
  uint32_t snapshot = 0;
};

// All the jobs share each page, since making it is most of the work.
void run_pass(const Snapshots& snapshots, const std::vector<Check*>& checks) {
  for (size_t first = 0; first < snapshots.pages(); first += kPagesAtOnce) {
    std::vector<std::vector<Txn>> pages(std::min(kPagesAtOnce, snapshots.pages() - first));
    in_parallel(pages.size(), [&](size_t page) { pages[page] = snapshots.page(first + page); });
    in_parallel(checks.size(), [&](size_t number) {
      const Check& check = *checks[number];
      for (const std::vector<Txn>& page : pages) {
        for (const Txn& txn : page) {
          if (txn.since <= check.snapshot && check.snapshot < txn.until) check.job->add(txn);
        }
      }
    });
  }
}

Json answer(const Json& request) {
  const Txns table(request.at("records"), request.at("seed"), request.at("hot_account"));
  std::vector<Writer> writers;
  for (const Json& writer : request.at("writers")) {
    writers.push_back(
        {{request.at("writers").size(), request.at("batch_records"), writer.at("one_account")},
         writer.at("snapshots")});
  }
  const Snapshots snapshots(table, request.at("records"), writers);

  std::list<Check> checks;
  std::vector<Check*> reading;
  for (const Json& job : request.at("jobs")) {
    reading.push_back(&checks.emplace_back(
        make_job(job.at("job"), job.at("params"), table.accounts()), job.at("snapshot")));
  }
  while (!reading.empty()) {
    run_pass(snapshots, reading);
    std::erase_if(reading, [](const Check* check) { return !check->job->end_pass(); });
  }
  Json results = Json::array();
  for (const Check& check : checks) {
    results.push_back(check.job->result());
  }
  return results;
}

}  // namespace
}  // namespace chunkwise::answers

int main() {
  try {
    std::cout << chunkwise::answers::answer(nlohmann::json::parse(std::cin)) << '\n';
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "exact_answers: " << error.what() << '\n';
    return 1;
  }
}
