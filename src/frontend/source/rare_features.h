// Features with which a job could tell a pass, a model or a stand-in from the real thing. A job
// that uses one runs as plain Python. Syntax is looked for in the source; all else is noticed as it
// is used (driver/guard/tripwires.h), and the job starts again.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "frontend/source/source.h"

namespace chunkwise {

struct RareFeature {
  std::string reason;
  // Each record must then be one object, however often it is read, and the source has no hooks.
  bool sees_identity = false;
  bool copies_records = false;  // A record may not serve as its own copy.
};

// `banned` is what earlier runs of the job gave up.
std::optional<RareFeature> find_rare_feature(const JobSource& source, const Names& banned);

// The running job has used `name` at `line`. Unless this run allows for that, throws
// ModelUnfaithful.
void note_rare_feature(std::string_view name, uint32_t line, bool sees_identity);

// What to ban so that the job starts again as plain Python, for this reason.
std::string as_plain_python(std::string_view reason);

// The running job changes a record. Throws ModelUnfaithful if that may be meant for a copy.
void note_change_to_record();

// Workers have a standard library of their own, so a job that has patched one of the classes that
// they use may run no pass. The first call, before any job, notes what those hold.
bool library_is_patched();
// Makes a change that is no such patch.
void change_library_as_workers_do(const std::function<void()>& change);

// Set while the splitter itself looks into the job's objects.
inline bool splitter_is_looking = false;

// Whether `test` holds for the object, or for a container inside it. Classes and modules are not
// entered.
bool holds_any(py::handle object, const std::function<bool(PyObject*)>& test);

// Whether the job's code runs when `object`, or one that it holds, is freed.
bool holds_finaliser(py::handle object);

// Whether it is a dict, set or deque with a live iterator, which emptying and refilling would
// upset. This searches the whole heap.
bool is_being_iterated(py::handle object);
// The same of a deque or an OrderedDict inside it, whose iterators notice any refill.
bool holds_iterated_queue(py::handle object);

}  // namespace chunkwise
