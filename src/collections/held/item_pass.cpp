#include "collections/held/item_pass.h"

#include "base/probe.h"
#include "collections/held/arrange.h"
#include "collections/held/held_loop.h"
#include "collections/held/solo.h"
#include "collections/loop_runner.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

class ItemPasses final : public Spreader {
 public:
  explicit ItemPasses(const StreamContext& context) : context_(context) {}

  uint64_t least_work() const override { return Holding::threshold; }

  std::optional<uint64_t> run(const Asker& asker, const py::list& items, py::handle container,
                              const std::string& name) override {
    const HeldRemote::Ptr list = upload(items, name);
    if (!list) return std::nullopt;
    DriversItems own{container};
    return pass(asker, list, own, name);
  }

  bool drain(const Asker& asker, py::handle queue, const IsWorth& is_worth,
             const std::string& name) override {
    py::list items = py::reinterpret_borrow<py::object>(queue);
    HeldRemote::Ptr level = upload(items, name);
    if (!level) return false;
    queue.attr("clear")();
    const py::object extend = queue.attr("extend");
    while (true) {
      DriversItems own{.container = queue, .is_queue = true};
      const std::optional<uint64_t> done = pass(asker, level, own, name);
      const bool is_left = done != level->size();
      if (is_left) {
        if (items.empty()) level->fill(items);
        extend(items[py::slice(done.value_or(0), items.size(), 1)]);
      }
      level = own.held_appends;
      items = py::list();
      if (is_left || !level || !level->kin().empty() || !is_worth(*level->size())) {
        extend(level ? level->fill(items) : own.appends);
        return done.has_value();
      }
    }
  }

  bool run_alone(const Nest& nest, const RestOfLoop& rest, uint64_t turns) override {
    return run_solo(context_, nest, rest, turns);
  }

 private:
  HeldRemote::Ptr upload(const py::list& items, const std::string& name) const {
    HeldCollection::Ptr held = uploaded_list(items, context_.table, context_.records);
    return held ? HeldRemote::make(context_, std::move(held), name) : nullptr;
  }

  std::optional<uint64_t> pass(const Asker& asker, const HeldRemote::Ptr& list, DriversItems& own,
                               const std::string& name) const {
    HeldSource source{.owner = StandIn::make(py::list(), list, name),
                      .remote = list,
                      .rows = list->in_order(),
                      .own = &own};
    try {
      const auto result = LoopRunner(context_, &source).run(asker, source.rows.keys);
      const auto* outcome = std::get_if<PassOutcome>(&result);
      if (outcome == nullptr) throw LeftToDriver{std::get<std::string>(result)};
      CW_PROBE("driver.items_spread");
      if (!outcome->stop) return list->size();
      uint64_t done = 0;
      for (EntryReader before(source.rows.held, KeySet({{}, *outcome->stop}), UINT64_MAX);
           before.advance();) {
        ++done;
      }
      return done;
    } catch (const LeftToDriver& left) {
      note_collection(name, "is gone through by the driver: " + left.reason);
      LoopRunner(context_).go_without_pass(asker);
      return std::nullopt;
    }
  }

  const StreamContext& context_;
};

}  // namespace

std::unique_ptr<Spreader> make_spreader(const StreamContext& context) {
  return std::make_unique<ItemPasses>(context);
}

}  // namespace chunkwise
