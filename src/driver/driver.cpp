#include "driver/driver.h"

#include <ranges>
#include <set>

#include "base/codec.h"
#include "base/probe.h"
#include "collections/held/held_remote.h"
#include "collections/held/item_pass.h"
#include "collections/plan_cache.h"
#include "driver/guard/guards.h"
#include "driver/guard/large_frames.h"
#include "driver/guard/new_characters.h"
#include "driver/job_world.h"
#include "driver/reached_record.h"
#include "driver/resident_support.h"
#include "driver/result/explain.h"
#include "driver/result/results.h"
#include "driver/result/send_result.h"
#include "driver/result/versions.h"
#include "driver/second_tables.h"
#include "driver/support.h"
#include "driver/table_stream.h"
#include "frontend/demands/set_algebra.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/whole_records.h"
#include "frontend/memory_alarm.h"
#include "frontend/remote/holders.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "pass/consumer.h"
#include "pass/held_collection.h"

namespace chunkwise {
namespace {

// A link whose errors end the job, even where they are met inside the job's own try statement.
class InterruptingLink : public TableLink {
 public:
  explicit InterruptingLink(TableLink& link) : link_(link) {}

  const Schema& schema() const override { return link_.schema(); }

  RoundResult run_round(const RoundRequest& request) override { return link_.run_round(request); }

  uint64_t rough_size() const override { return link_.rough_size(); }
  Bytes machine_code(const Bytes& program) override { return link_.machine_code(program); }
  ScratchSpace* scratch() override { return link_.scratch(); }

  Page read_page(const PageRequest& request) override {
    try {
      return link_.read_page(request);
    } catch (const Error&) {
      note_interruption(std::current_exception());
      throw;
    }
  }

 private:
  TableLink& link_;
};

PyFrameObject* innermost_frame(const py::error_already_set& error) {
  auto* level = reinterpret_cast<PyTracebackObject*>(error.trace().ptr());
  while (level != nullptr && level->tb_next != nullptr) {
    level = level->tb_next;
  }
  return level != nullptr ? level->tb_frame : nullptr;
}

// A parameter may name a column, for getattr.
void add_named_columns(py::handle value, const Schema& schema, std::set<ColumnIndex>& columns) {
  if (PyUnicode_Check(value.ptr())) {
    if (const auto column = schema.find(text_of(value))) columns.insert(*column);
  } else if ((PyList_Check(value.ptr()) || PyTuple_Check(value.ptr()) ||
              PyDict_Check(value.ptr())) &&
             py::len(value) <= schema.columns.size()) {
    for (py::handle item : value) {
      if (PyUnicode_Check(item.ptr())) add_named_columns(item, schema, columns);
    }
  }
}

// What the runs that were given up have taught.
struct Lessons {
  Setbacks setbacks;
  Names banned_models;
  std::vector<CollectionNote> notes;  // On why the job was started again.

  CW_FIELDS(setbacks, banned_models, notes)
};

class Job {
 public:
  Job(const JobRequest& request, TableLink& table, const SendPart& send, const Restarts& restarts,
      JobOutcome& outcome)
      : request_(request), table_(table), send_(send), restarts_(restarts), outcome_(outcome) {}

  // Each restart gives up something that caused it, so there are few.
  void run() {
    const Scoped wishing(wish_for_pages, restarts_.wish_for_pages);
    if (!restarts_.lessons.empty()) lessons_ = decode<Lessons>(restarts_.lessons);
    compile();
    for (;;) {
      try {
        return run_once();
      } catch (const StartOver&) {
        CW_PROBE("driver.start_over");
      } catch (const ModelUnfaithful& unfaithful) {
        CW_CHECK(lessons_.banned_models.insert(unfaithful.model).second);
        if (unfaithful.note) lessons_.notes.push_back(*unfaithful.note);
      }
      if (std::exchange(sending_, false)) send_({.first = true});
      if (restarts_.has_left_trace && restarts_.has_left_trace()) {
        throw StartElsewhere{encode(lessons_)};
      }
    }
  }

 private:
  void compile() {
    if (request_.sources.empty()) throw Error(ErrorCode::kInvalidInput, "the job has no source");
    try {
      source_.compile(request_.sources);
    } catch (const NotPython& bad) {
      throw explain_syntax_error(bad.error, bad.unit, request_.python_minor);
    }
  }

  void run_once() {
    outcome_ = {.python_version = outcome_.python_version};
    explanation_ = {};
    take_interruption();  // An earlier run's objects may have been finalised after it ended.
    JobWorld world(request_);
    std::exception_ptr failure;
    try {
      run_in(world);
    } catch (...) {
      failure = std::current_exception();
    }
    if (const std::exception_ptr reason = take_interruption()) failure = reason;
    outcome_.printed = world.printed();
    if (failure) std::rethrow_exception(failure);
    check_memory_alarm();
    world.check_builtins();
    if (!request_.explain) return;
    outcome_.value = explanation_.render(request_, outcome_);
    outcome_.exception.reset();
  }

  void run_in(JobWorld& world) {
    std::optional<RecordClass> records;
    std::optional<StreamContext> context;
    SecondTables second_tables;
    ReachedRecord::forget();
    const JobTable table([&] { return open_stream(*context); }, table_.schema(), source_,
                         lessons_.banned_models);
    current_run().notes = lessons_.notes;
    try {
      const auto [function, parameters] = world.rebuild(source_);
      records.emplace(make_record_class(table_, eager_columns(parameters)));
      context.emplace(table_, source_, *records, lessons_.setbacks, outcome_.passes,
                      request_.explain ? &explanation_ : nullptr);
      current_run().arguments = SoleArguments::of(function, parameters, source_);
      current_run().spreader = make_spreader(*context);
      for (const SecondTable& second : request_.tables) {
        parameters[second.parameter.c_str()] =
            second_tables.open(second, request_.sources.back().module, *context);
      }
      check_parameters(function, parameters, source_);
      outcome_.value =
          send_value(function(Table::as_argument(table.object()), **parameters), table, *records);
    } catch (const py::error_already_set& error) {
      if (job_interrupted()) return;
      if (error.matches(PyExc_MemoryError)) throw out_of_memory(innermost_frame(error));
      if (const std::optional<Error> refusal = as_newer_feature(error)) throw Error(*refusal);
      doubt_failed_comparison(error);
      refuse_if_table_is_blamed(error);
      const std::optional<ReachedRecord::Place> reached = ReachedRecord::find();
      outcome_.exception = describe_exception(error, request_, table_.schema());
      if (reached) {
        const TableId second = outcome_.exception->second_table =
            second_tables.id_of(reached->table);
        if (second || reached->table == &table_) outcome_.exception->key = reached->key();
      }
    }
    current_run().assumptions.settle();
    outcome_.collections = std::move(current_run().notes);
  }

  // Returns the bytes that come after any parts.
  Bytes send_value(py::object value, const JobTable& table, const RecordClass& records) {
    const ResultFormat format = request_.result_format;
    const SetOrder order = request_.save_as                  ? SetOrder::kAny
                           : format == ResultFormat::kPickle ? SetOrder::kAsTheyCame
                                                             : SetOrder::kOwn;
    // A lazy result would need the table after the job has ended.
    // A buffer is an iterator too, but one that stands at its end.
    const bool is_iterator =
        PyIter_Check(value.ptr()) != 0 && !py::isinstance(value, library_object("io.IOBase"));
    if (is_iterator || Py_TYPE(value.ptr()) == Py_TYPE(table.object().ptr())) {
      const py::object gather = Models::get().helper("to_list");
      const Scoped held(current_run().holding, is_iterator
                                                   ? HoldingCall::of(gather, py::str("the result"))
                                                   : HoldingCall());
      value = gather(value);
    }
    std::optional<ResultEntries> entries = ResultEntries::of(value, order);
    const bool stays_held =
        entries && entries->held && (request_.save_as || can_stream(*entries, format));
    if (!stays_held) {
      if (entries && entries->held && is_any_set(value)) {
        if (restarts_.wish_for_pages) restarts_.wish_for_pages(true);
        StandIn::of(value)->fill("its order in the job's result", kSortInstead);
      }
      value = real_object(value, "the job's result");
      fill_all_within(value, "the job's result");
      entries = ResultEntries::of(value);
    }
    current_run().assumptions.settle();
    if (request_.explain) return {};
    const MemoryUse use("its result is being sent");
    if (!request_.save_as) {
      sending_ = true;
      return stays_held ? stream_entries(*entries, format, send_)
                        : send_encoded(value, format, records, send_);
    }
    if (!entries) {
      throw Error(ErrorCode::kInvalidInput,
                  "the result is of type {}, and only a dict, list or set can be saved as a table",
                  Py_TYPE(value.ptr())->tp_name);
    }
    save_entries(*entries, *request_.save_as, send_);
    return encode_result(py::int_(entries->size), format);
  }

  std::vector<ColumnIndex> eager_columns(const py::dict& parameters) const {
    if (lessons_.banned_models.contains(kNamedColumns)) return table_.schema().all_columns();
    const std::vector<ColumnIndex> named =
        source_.columns_named(table_.schema(), request_.function);
    std::set<ColumnIndex> columns(named.begin(), named.end());
    for (auto parameter : parameters) {
      add_named_columns(parameter.second, table_.schema(), columns);
    }
    return {columns.begin(), columns.end()};
  }

  const JobRequest& request_;
  InterruptingLink table_;
  const SendPart& send_;
  const Restarts& restarts_;
  JobOutcome& outcome_;
  bool sending_ = false;  // A run that is given up may have sent parts.
  JobSource source_;
  Explanation explanation_;
  Lessons lessons_;
};

}  // namespace

void prepare_driver() {
  static bool prepared = false;
  if (std::exchange(prepared, true)) return;
  Models::get();
  install_guards();
  watch_for_new_characters();
  resident_support();
  // A collection in a forked child would copy every page that these objects are on.
  py::module_::import("gc").attr("freeze")();
}

void hold_above(uint64_t entries, uint64_t memory_bytes, uint64_t page_bytes) {
  Holding::driver_memory = std::max(memory_bytes, page_bytes);
  HeldRemote::always_sent_bytes = page_bytes > 0 ? memory_bytes : 0;
  constexpr uint64_t kBytesOfEntry = 2048;
  Holding::threshold = entries;
  Holding::most_taken = memory_bytes / kBytesOfEntry;
  arm_memory_alarm(memory_bytes);
  refuse_frames_over(Holding::driver_memory);
}

JobOutcome run_job(const JobRequest& request, TableLink& table, SendPart send,
                   const Restarts& restarts) {
  JobOutcome outcome{.python_version = python_version()};
  Bytes kept;
  if (!send) {
    send = [&](const ResultPart& part) { (part.first ? kept.erase() : kept) += part.bytes; };
  }
  const auto fail = [&](const Error& error) {
    outcome.value.clear();
    outcome.exception.reset();
    outcome.failure = {error.code(), error.what()};
  };
  try {
    prepare_driver();
    release_plans();
    std::optional<JobRequest> extended;
    if (!request.tables.empty()) extended = with_second_tables(request);
    Job(extended ? *extended : request, table, send, restarts, outcome).run();
    if (!outcome.exception) outcome.value.insert(0, kept);
  } catch (const Error& error) {
    fail(error);
  } catch (const std::bad_alloc&) {
    fail(out_of_memory(nullptr));
  } catch (const std::exception& error) {
    fail(Error(ErrorCode::kInternal, "the driver failed: {}", error.what()));
  }
  // A pass that an error cut short has no mode yet.
  std::erase_if(outcome.passes, [](const PassReceipt& pass) { return pass.mode.empty(); });
  return outcome;
}

}  // namespace chunkwise
