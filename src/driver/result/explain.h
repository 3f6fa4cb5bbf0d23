// The text of `explain`: the analyst's own lines, marked with how each loop was split.
#pragma once

#include <ctime>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/job.h"
#include "pass/stream_context.h"

namespace chunkwise {

class Explanation final : public PlanListener {
 public:
  // Notes which lines the pieces run, and the plan's remarks.
  void add(const LoweredLoop& loop, const Plan& plan) override;
  void withdraw(const LoweredLoop& loop, const Plan& plan) override;

  std::string render(const JobRequest& request, const JobOutcome& outcome) const;

 private:
  struct Line {
    bool per_chunk = false;
    std::vector<std::string> notes;

    void note(std::string text);
  };

  using File = std::map<uint32_t, Line>;

  static std::string render_file(const std::vector<std::string>& lines, const File& marks,
                                 const std::string& function);

  std::map<std::string, File> files_;
  std::clock_t began_ = std::clock();
};

}  // namespace chunkwise
