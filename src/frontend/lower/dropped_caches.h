// The caches that pieces run without (lower_caches.cpp). The driver goes on using the real ones,
// which lack the pieces' entries. So each of its calls is checked, and if the job could tell, it
// starts again with all its caches kept. For the driver's thread only.
#pragma once

#include <map>
#include <optional>

#include "analysis/infer/heap.h"
#include "cpython/objects.h"

namespace chunkwise {

// What pieces pass to a cached function, and get from it.
struct CacheUse {
  // By place in the cache's keys, where a value of another type could find their entries: the one
  // kind of number that they pass there, or none.
  std::map<size_t, analysis::Kinds> numbers;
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
  void check_call(py::handle cache, py::handle arguments, py::handle keywords) const;
  void check_result(py::handle cache, py::handle result) const;  // Null if it has raised.
  // The job has reached what a cached function stands on, in a way that its source does not show.
  void note_unspelt_use();

  bool has(py::handle cache) const { return dropped_.contains(cache.ptr()); }

 private:
  struct Dropped {
    py::object cache;
    CacheUse use;
    Value decimal_context;
  };

  std::map<PyObject*, Dropped> dropped_;
  bool has_unspelt_use_ = false;
};

// With their keys.
std::vector<std::pair<py::handle, py::handle>> results_in_cache(py::handle cache);

}  // namespace chunkwise
