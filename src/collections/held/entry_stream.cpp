#include "collections/held/entry_stream.h"

#include "base/optimisation.h"
#include "base/probe.h"
#include "collections/held/held_loop.h"
#include "collections/loop_runner.h"
#include "frontend/demands/set_algebra.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/later_uses.h"

namespace chunkwise {
namespace {

constexpr uint64_t kFirstPageRows = 256;

class EntryStream : public RecordStream {
 public:
  EntryStream(const StreamContext& context, const StandInView& view, HeldRemote::Ptr remote)
      : view_(view),
        source_{view.owner, view.part, std::move(remote)},
        runner_(context, &source_) {}

  py::object next(const Asker& asker) override {
    if (!real_ && !ended_) {
      require_unchanged();
      if (runner_.take_asker(asker) && reader_ && runner_.may_try_again()) {
        source_.rows.keys = std::exchange(reader_, nullptr)->remaining();
      }
      if (!reader_) return after_pass(asker);
      return read();
    }
    auto item = py::reinterpret_steal<py::object>(real_ ? PyIter_Next(real_.ptr()) : nullptr);
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    return item;
  }

 private:
  StandIn& owner() const { return NativeType<StandIn>::of(view_.owner.ptr()); }

  // CPython's iterator would see the change.
  void require_unchanged() const {
    if (owner().remote() != source_.remote || owner().is_written()) {
      give_up_holding(owner().name(), "it is changed or used whole during a loop over it");
    }
  }

  bool runs_unsorted(const Asker& asker) {
    if (HeldRemote::of(view_.owner) != source_.remote ||
        may_end_early(asker.nest(current_run().source)))
      return false;
    if (is_any_set(view_.owner)) return runner_.run_unsorted(asker, SourceOrder::kUnknown);
    return !is_held_list(view_.owner) && !source_.remote->in_any_order().held->in_order &&
           CW_OPTIMISE("unsorted_dicts") && runner_.run_unsorted(asker, SourceOrder::kByPositions);
  }

  py::object after_pass(const Asker& asker) {
    const bool first = !source_.rows.held;
    if (first && !view_.any_order && runs_unsorted(asker)) {
      CW_PROBE("driver.read_unsorted");
      note_collection(owner().name(), "is read where it lies, and not put in order");
      return end();
    }
    if (first && HeldRemote::of(view_.owner) != source_.remote)
      return read_real(asker, "a loop over it");
    if (first && is_any_set(view_.owner) && !view_.any_order &&
        !source_.remote->order_fits_in_driver() && !source_.remote->is_ordered_by_value()) {
      return read_real(asker, "the order of a loop over it");
    }
    if (first) {
      source_.rows = view_.any_order ? source_.remote->in_any_order() : source_.remote->in_order();
    }
    source_.is_whole = first;
    if (source_.rows.keys.empty()) return end();
    const auto result = runner_.run(asker, source_.rows.keys);
    if (const auto* outcome = std::get_if<PassOutcome>(&result)) {
      if (!outcome->stop) return end();
      CW_PROBE("driver.stop_entry");
      const Key& stop = *outcome->stop;
      source_.rows.keys = source_.rows.keys.intersect(KeyInterval{stop.successor()});
      EntryReader reader(source_.rows.held, KeySet({stop, stop.successor()}), 1);
      CW_CHECK(reader.advance());
      return item_of(reader.entry());
    }
    const std::string& reason = std::get<std::string>(result);
    if (first && (owner().is_filled() || source_.remote->fits_in_driver())) {
      return read_real(asker, "a loop that cannot be split: " + reason);
    }
    require_unchanged();
    runner_.report_sequential(reason);
    reader_ = std::make_unique<EntryReader>(source_.rows.held, source_.rows.keys, kFirstPageRows);
    return read();
  }

  py::object read_real(const Asker& asker, const std::string& why) {
    real_ = py::iter(real_object(NativeType<StandInView>::make(view_), why));
    source_ = {};
    runner_.go_without_pass(asker);
    return next(asker);
  }

  py::object read() {
    if (!reader_->advance()) return end();
    runner_.count_read_in_order();
    return item_of(reader_->entry());
  }

  py::object end() {
    ended_ = true;
    reader_.reset();
    source_ = {};
    return {};
  }

  py::object item_of(const Entry& entry) {
    if (entry.key && view_.part == EntryPart::kKeys) return entry.key;
    source_.remote->kin().lend_in_passing(outlet_, entry.value);
    return view_.part == EntryPart::kItems ? py::make_tuple(entry.key, entry.value) : entry.value;
  }

  const StandInView view_;
  HeldSource source_;
  LoopRunner runner_;
  std::unique_ptr<EntryReader> reader_;  // Set while the entries are read in order.
  py::object real_;                      // An iterator, once the collection has been filled.
  bool ended_ = false;
  const Kinship::Outlet outlet_ = Kinship::new_outlet();
};

}  // namespace

std::unique_ptr<RecordStream> open_entry_stream(const StreamContext& context,
                                                const StandInView& view) {
  HeldRemote::Ptr remote = HeldRemote::of(view.owner);
  return remote ? std::make_unique<EntryStream>(context, view, std::move(remote)) : nullptr;
}

}  // namespace chunkwise
