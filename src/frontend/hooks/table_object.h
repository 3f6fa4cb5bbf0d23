// The Python objects through which a job reads the table; internal to the front end.
#pragma once

#include <memory>
#include <unordered_set>

#include "base/job.h"
#include "frontend/assumptions.h"
#include "frontend/hooks/hooks.h"
#include "frontend/native_type.h"
#include "frontend/source/effects.h"
#include "frontend/source/rare_features.h"

namespace chunkwise {

class DroppedCaches;
class Spreader;
class StandIn;
struct SummaryRequest;

// The call of a model whose result may be left in the cluster.
struct HoldingCall {
  // For a call from the running frame. With None for a name, nothing may be left there.
  static HoldingCall of(py::handle model, py::handle name);

  py::object code;         // The model's.
  py::object caller;       // The job's frame.
  std::string name;        // Of the result, for messages.
  bool is_ranked = false;  // A guess: only an end or a few ranks of it will be wanted.
};

// The turns of a while loop so far. Its pointers are only compared.
struct WalkCount {
  const PyObject* site = nullptr;
  const PyObject* items = nullptr;
  uint64_t turns = 0;
  uint64_t next_look = 0;
};

// The arguments of the job's function that nothing else held when it was called.
struct SoleArguments {
  static SoleArguments of(py::handle function, const py::dict& parameters, const JobSource& source);

  // Whether the variable `name` of the function `owner` is the parameter that was given `value`.
  bool has(const Node& owner, const std::string& name, py::handle value) const;

  const Node* function = nullptr;
  std::map<std::string, const PyObject*> by_name;  // The caller keeps them alive.
};

// What lasts for one run of a job.
struct TableRun {
  JobTable::Open open;
  const Schema& schema;
  const JobSource& source;
  const Names& banned;                      // Models that proved unfaithful in an earlier run.
  std::optional<RareFeature> rare_feature;  // If set, there are no passes and no models.

  std::unordered_set<std::unique_ptr<RecordStream>*> streams;  // Of the living iterators.
  py::object offered;                                          // Between <offer> and <take>.
  py::dict identified;  // The records that id() was given, kept so that no other gets their ids.
  bool may_hold_copies = false;      // Of immutable values, made by a pass.
  bool has_shared_texts = false;     // Equal strs that CPython might keep apart are one object.
  uint64_t early_keys_approved = 0;  // How often a sort's keys proved safe to take early.

  std::unordered_set<StandIn*> stand_ins;  // The living ones.
  // What passes are to find out about lists that get summaries. If null, only their sums.
  const SummaryRequest* summary_request = nullptr;
  std::shared_ptr<Spreader> spreader;
  std::unordered_set<const Node*> unspread;    // The loops that it could not split.
  std::unordered_set<const Node*> never_solo;  // Those that it could not run natively either.
  AssumptionLedger assumptions;
  std::shared_ptr<DroppedCaches> dropped_caches;
  WalkCount walk;
  SoleArguments arguments;
  HoldingCall holding;
  bool holds_any_size = false;
  bool has_spared_list = false;  // See kSparedLists.
  bool may_see_closing = false;  // A generator of the job's may run code when it is freed.
  std::vector<CollectionNote> notes;
  std::optional<std::optional<Question>> doubtful_question;  // Once looked for; see questions.h.
};

TableRun& current_run();
TableRun* running();  // Null between runs.

// An iterator that takes its items from `stream`.
py::object iterator_over(std::unique_ptr<RecordStream> stream);

// The name under which the models of all three kinds of comprehension are banned.
inline constexpr const char* kComprehensions = "<comprehensions>";

// The name under which all passes are banned, once `is` has met two equal values, or id()
// anything but a record.
inline constexpr const char* kCopies = "<copies>";

// The name under which stretches of the table are banned.
inline constexpr const char* kStretches = "<stretches>";

// The name under which it is banned to keep of a generator's state only what one reader needs.
inline constexpr const char* kSoleReaders = "<sole readers>";

// Once this is banned, the job is given lists in place of its tables.
inline constexpr const char* kTableObjects = "<table objects>";

inline constexpr Py_ssize_t kGlimpseRecords = 1000;

// The table, a stretch of it (positions.h) or a second table.
struct Table {
  static constexpr const char* kName = "chunkwise.Table";
  static std::vector<PyType_Slot> slots();

  // All the items, which from then on are the truth.
  static py::object as_list(py::handle table);
  // What the job's function is given for it.
  static py::object as_argument(py::handle table);

  std::function<py::object()> iterate;  // Empty for the table itself.
  py::object length;
  py::object items;
  py::object head;              // The first items, if they are at hand.
  bool is_handed_over = false;  // The job's own code has been given `items`, and may change them.
  uint64_t loops = 0;           // How many have begun over it, if it is of a second table.
  uint64_t loops_to_build = 0;  // Set once it has been measured for that.
};

// A TypeError that names the table's class is not what the job would raise on a list.
void refuse_if_table_is_blamed(const py::error_already_set& error);

struct TableIterator {
  static constexpr const char* kName = "chunkwise.table_iterator";
  static std::vector<PyType_Slot> slots();

  TableIterator() = default;
  TableIterator(TableIterator&&) = default;
  ~TableIterator();

  std::unique_ptr<RecordStream> stream;
  std::function<void()> check;  // As in Stage.
};

// Stands between one run of a for statement and its iterator, to say who is asking.
struct LoopLink {
  using ItemReview = void (*)(py::handle item);

  static constexpr const char* kName = "chunkwise.loop";
  static std::vector<PyType_Slot> slots();
  static inline LoopLink* innermost = nullptr;  // Of those that are waiting for an item.

  py::object iterator;
  size_t site = 0;
  uint64_t serial = 0;
  ItemReview review = nullptr;  // If set, it is told of each item that the loop is given,
  bool is_excused = false;      // unless they are known to be harmless.
  LoopLink* outer = nullptr;
  // If set, the serial of the only loop for which this one's generator has all of its state.
  uint64_t sole_reader = 0;
};

// A generator that stands for another kind of iterator, and notices when that could be told.
struct Stage {
  static constexpr const char* kName = "chunkwise.iterator";
  static std::vector<PyType_Slot> slots();

  py::object generator;
  std::string model;
  // It takes records earlier or later than what it stands for would. Only the lowering can show
  // that this is harmless, so it gives items only to loops, and only once they are `approved`.
  bool out_of_step = false;
  // If set, it is called before and after each item, and gives a model up if what is being read has
  // changed.
  std::function<void()> check;
  bool drops_result = false;  // What it reads may end with a value, which the real one passes on.
  uint64_t asker = 0;         // Of one that is out of step: the run of loops that takes its items.
  py::object sources;  // The iterators that it reads, for as long as the real one would hold them.
  bool reads_iterator = false;    // Which, unlike a table, others may go on with.
  bool hides_resumption = false;  // That iterator may answer them without asking the table.
  AssumptionLedger::Entry
      is_ahead;  // Among the run's, while it is ahead of its reader for that reason.
  bool approved = false;
  bool failed = false;  // Unlike the real iterator, it cannot go on after an exception.
};

// For Stage::check. `source` is the table, a stretch, or a held collection or a view of one.
std::function<void()> check_of_source(py::handle source, std::string model);

[[noreturn]] void give_up_model(std::string name);

// Whether the job could tell that the error came through a model. A generator turns StopIteration
// into RuntimeError, and a model's frame in the traceback keeps the job's generators open.
bool betrays_model(const py::error_already_set& error);

}  // namespace chunkwise
