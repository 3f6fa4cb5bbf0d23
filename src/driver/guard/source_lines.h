// What `traceback`, `logging` and `warnings` show of a job: its lines as the analyst wrote them,
// with marks under the right columns, and none of the splitter's frames.
#pragma once

#include <vector>

#include "base/job.h"
#include "cpython/objects.h"
#include "frontend/scoped.h"

namespace chunkwise {

void install_source_lines();

// The library shows this job's lines for as long as this lasts.
class SourceLines {
 public:
  explicit SourceLines(const JobRequest& request) : request_(request) {}

  // The code of the request's next unit.
  void add_code(py::object code) { code_.push_back(std::move(code)); }

 private:
  friend void install_source_lines();

  py::object line(py::handle filename, py::handle number) const;  // Null unless it is the job's.
  py::tuple written_position(py::handle code, const py::tuple& position) const;

  static inline const SourceLines* current_ = nullptr;

  const JobRequest& request_;
  std::vector<py::object> code_;
  Scoped<const SourceLines*> shown_{current_, this};
};

}  // namespace chunkwise
