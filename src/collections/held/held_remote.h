// The entries behind the stand-in of a held dict, set or list. For the driver's thread only.
#pragma once

#include "collections/held/kinship.h"
#include "frontend/remote/held_entries.h"
#include "pass/entry_reader.h"
#include "pass/stream_context.h"

namespace chunkwise {

// Some rows of a held collection's table.
struct HeldRows {
  HeldCollection::Ptr held;
  KeySet keys = KeySet::all();
};

class HeldRemote final : public HeldEntries {
 public:
  using Ptr = std::shared_ptr<HeldRemote>;

  // Once a join has run out of memory, anything smaller is sent whole.
  static inline uint64_t always_sent_bytes = 0;

  // `kin` is that of the elements that it shares with other collections.
  static Ptr make(const StreamContext& context, HeldCollection::Ptr held, const std::string& name,
                  const Kinship& kin = {});
  // As HeldEntries::of.
  static Ptr of(py::handle object);

  // For a pass that looks into it, or changes it.
  HeldCollection::Ptr whole();
  // For a loop over it. A set that is in order is a list.
  HeldRows in_order();
  // CPython makes the same collection from these, unless it is a set that `is_built`.
  HeldRows as_they_came();
  HeldRows in_any_order() const { return rows_; }

  Kinship& kin() { return kin_; }
  Kinship::Outlet outlet() const { return outlet_; }
  bool fits_in_driver() const;
  bool order_fits_in_driver() const;  // Of a set.
  // Whether the cluster alone can put a set in its order. It does so, if it can.
  bool is_ordered_by_value();
  // Whether `in_order` can do without the real set.
  bool can_list_in_order() const { return rows_give_order() && order_fits_in_driver(); }
  bool is_built() const { return static_cast<bool>(build_); }
  bool fits_with_operands() const { return bytes_with_operands() < Holding::driver_memory / 2; }
  // Whether it costs less to send it to every piece than to join it.
  bool is_tiny() const;
  // Roughly its entries, and the items inside them.
  uint64_t weight() const;
  // For a loop over a source of this weight.
  Sending sending(uint64_t source_weight) const;
  // For one that a pass has made from `before`.
  void succeed(const HeldRemote& before, const std::string& name);

  std::optional<std::vector<py::object>> fetch(std::span<const py::object> keys) override;
  py::object fill(py::handle collection) override;
  uint64_t fill_cost() const override;
  uint64_t weight_of_entry() const override { return size_ == 0 ? 1 : weight() / size_; }
  std::optional<uint64_t> size() override { return size_; }
  bool can_stream() const override { return true; }
  std::unique_ptr<RecordStream> open(const StandInView& view) override;

  HeldShape shape(Definitions& definitions) override;
  const RecordClass& records() const override { return context_.records; }
  std::optional<ItemType> item_type() override;
  Type key_type() const override;
  Type value_type() const override;
  HeldEntries::Ptr copy(py::handle empty) override;
  HeldEntries::Ptr copy_keys(py::handle empty) override;
  HeldEntries::Ptr as_set(std::function<py::object()> build, std::vector<py::handle> operands,
                          bool only_adds) override;
  uint64_t table_number() const override { return rows_.held->table->table().id.value; }
  bool can_join(const HeldEntries& other) const override;
  Census count_among(std::span<const HeldEntries::Ptr> others) override;
  HeldEntries::Ptr slice(uint64_t begin, uint64_t end) override;
  HeldEntries::Ptr sorted(bool paired, bool reverse) override;
  HeldEntries::Ptr reversed() override;
  HeldEntries::Ptr zipped(std::span<const HeldEntries::Ptr> others) override;
  HeldEntries::Ptr column(size_t index, size_t width) override;
  std::optional<ColumnType> column_type() const override;
  void read_column(const std::function<void(const ColumnView&, size_t rows)>& take) override;
  HeldEntries::Ptr list_of_ints(py::handle ints) override;

 private:
  HeldRemote(const StreamContext& context, HeldCollection::Ptr held);

  bool is_intact() override { return kin_.is_intact(outlet_); }
  bool take_back() override { return kin_.take_back(outlet_); }

  HeldEntries::Ptr amended(const Overlay& overlay, const std::string& name) override;

  // One with the same elements.
  Ptr relative(HeldCollection::Ptr held) const;
  bool is_list() const { return !rows_.held->format.key; }
  uint64_t bytes() const;
  uint64_t bytes_in_driver() const;
  uint64_t bytes_with_operands() const { return bytes_in_driver() + operands_bytes_; }
  bool rows_give_order() const;
  void rank();
  void rank_from_zero();
  std::optional<std::vector<std::optional<Key>>> row_keys(std::span<const py::object> keys);
  std::vector<py::object> fetch_head(std::span<const py::object> indexes, uint64_t end);
  py::object lent(py::object value);

  const StreamContext& context_;
  HeldRows rows_;
  uint64_t size_;
  // Set for a list whose positions have no gaps: that of its first item.
  std::optional<int64_t> first_rank_;
  std::shared_ptr<HeldCollection::Ptr> ordered_ = std::make_shared<HeldCollection::Ptr>();
  std::function<py::object()> build_;  // Of a set that no pass made.
  bool is_built_by_adding_ = false;
  uint64_t operands_bytes_ = 0;  // What that takes in the driver, besides the set.

  Kinship kin_;
  Kinship::Outlet outlet_ = Kinship::new_outlet();
};

}  // namespace chunkwise
