// The entries behind the stand-in of one of a recipe's collections. Each call is a *demand*, which
// either runs the recipe for just that, or has it built. For the driver's thread only.
#pragma once

#include "collections/lazy/recipe.h"
#include "frontend/remote/lazy_entries.h"

namespace chunkwise {

class Lookups;

class LazyRemote final : public LazyEntries, public std::enable_shared_from_this<LazyRemote> {
 public:
  using Ptr = std::shared_ptr<LazyRemote>;

  // One for each of its results.
  static std::vector<Ptr> make_all(const Recipe::Ptr& recipe);
  // That of a stand-in or of its view, without what the job has changed. Null if it has none.
  static Ptr of(py::handle object);

  const Recipe::Ptr& recipe() const { return recipe_; }
  const LazyResult& result() const { return recipe_->results().lazy[index_]; }
  // Whether a run gives what its stand-in has, and no second copy of a value that could change.
  bool stands_for(const StandIn& owner) const;
  bool is_or_became(const std::shared_ptr<Remote>& other) const override {
    return other && (other.get() == this || other == built_);
  }
  bool has_lookups() const;
  // A guess. Those of the recipe's other collections count too, if one exchange would build all.
  int count_later_uses(const Nest& reader = {}) const;
  // Chooses the way for one more sweep, and may build it in finding out.
  bool should_sweep(int later_uses);

  std::shared_ptr<Remote> sorted(const StandIn& owner, bool is_paired, bool is_reversed) override;
  HeldShape shape(Definitions& definitions) override;
  std::optional<ItemType> item_type() override {
    return ItemType{result().shape.value, recipe_->definitions().classes, result().is_mutable};
  }
  void build(StandIn& owner) override;
  std::optional<std::vector<py::object>> fetch(std::span<const py::object> keys) override;
  std::optional<uint64_t> size() override;
  std::unique_ptr<RecordStream> open(const StandInView& view) override;

  py::object fill(py::handle collection) override { return built()->fill(collection); }
  uint64_t fill_cost() const override { return UINT64_MAX; }
  uint64_t weight_of_entry() const override;
  uint64_t least_work_for_pass() const override;
  bool is_in_key_order() const override {
    return result().is_filter && recipe_->context().home == nullptr;
  }
  uint64_t rough_size() override;
  bool can_stream() const override;

 private:
  LazyRemote(Recipe::Ptr recipe, size_t index, std::shared_ptr<Lookups> lookups)
      : recipe_(std::move(recipe)), index_(index), lookups_(std::move(lookups)) {}

  const std::shared_ptr<Remote>& built() const;
  template <class... More>
  py::object sweep_with(const char* model, More... more);
  std::optional<std::vector<py::object>> fetch_items(std::span<const py::object> indexes);

  const Recipe::Ptr recipe_;
  const size_t index_;
  const std::shared_ptr<Lookups> lookups_;
  mutable std::shared_ptr<Remote> built_;
  std::optional<uint64_t> size_;
  bool has_chosen_sweep_ = false;  // For the model that it is running.
  bool has_lent_ = false;          // A value that could change.
};

}  // namespace chunkwise
