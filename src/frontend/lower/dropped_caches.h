// The caches that pieces run without (lower_caches.cpp). The driver goes on using the real ones,
// which lack the pieces' entries. So each of its calls is checked, and if the job could tell, it
// starts again with all its caches kept. For the driver's thread only.
#pragma once

#include <map>

#include "analysis/infer/heap.h"
#include "cpython/objects.h"
#include "frontend/lower/footing.h"

namespace chunkwise {

// What pieces pass to a cached function, and get from it.
struct CacheUse {
  // By place in the cache's keys, where a value of another type could find their entries: the one
  // kind of number that they pass there, or none.
  std::map<size_t, analysis::Kinds> numbers;
  bool runs_function = false;          // And does not just take its one result.
  bool gives_library_objects = false;  // Such as a pattern, or one that can be changed.
};

class DroppedCaches {
 public:
  // Once for each process.
  static void install_watches();
  static DroppedCaches& of_this_run();

  // False if the job could already tell that pieces run without it.
  bool drop(const py::object& cache, const CacheUse& use);

  // For the watches. Each starts the job again if it must.
  void check_call(py::handle cache, py::handle arguments, py::handle keywords);
  void check_result(py::handle cache, py::handle result) const;  // Null if it has raised.
  void note_look_inside();  // At a cache's counts, or under a name that the source lacks.

 private:
  // What a cached function stood on when it was first called.
  struct Origin {
    // With a large footing, only so often that it takes a small share of the time.
    enum Effort : uint8_t { kAlways, kIfAffordable };
    bool still_holds(py::handle cache, Effort effort);

    Footing footing;
    Value decimal_context;
    bool holds = true;
    int64_t credit = 0;  // In the footing's steps.
    bool has_skipped = false;
  };

  struct Dropped {
    py::object cache;
    CacheUse use;
    bool owes_check = false;
  };

  Origin* origin_of(py::handle cache);  // Null if there are too many.

  std::map<PyObject*, Origin> origins_;  // These may have been freed.
  int64_t steps_ = 0;                    // Of their first footings.
  std::map<PyObject*, Dropped> dropped_;
  bool has_looked_inside_ = false;
};

// The one that it calls, whatever its `__wrapped__` says.
py::handle function_in_cache(py::handle cache);

// With their keys.
std::vector<std::pair<py::handle, py::handle>> results_in_cache(py::handle cache);

}  // namespace chunkwise
