// Remote entries that lie in the cluster, where passes can read them and they can be rearranged.
// The driver implements it. For the driver's thread only.
#pragma once

#include <functional>
#include <map>

#include "cpython/convert.h"
#include "frontend/remote/remote.h"
#include "plan/plan.h"

namespace chunkwise {

// Counts of members, by a bit for each of some sets that they are in.
using Census = std::map<uint32_t, int64_t>;

class HeldEntries : public Remote {
 public:
  using Ptr = std::shared_ptr<HeldEntries>;

  // Those of a stand-in or of its view, with all that the job has changed. Null if the changes
  // cannot be written to the cluster, or are so many that filling is cheaper.
  static Ptr of(py::handle object);

  // As a pass that looks into it sees it.
  virtual HeldShape shape(Definitions& definitions) = 0;

  virtual const RecordClass& records() const = 0;

  // Of a dict's or a set's keys, and of a dict's values or a list's items.
  virtual Type key_type() const = 0;
  virtual Type value_type() const = 0;

  // The same entries for a container of the same sort: a Counter's for a dict, say.
  virtual Ptr copy(py::handle empty) = 0;
  // The same for a set, or for a dict whose values do not matter.
  virtual Ptr copy_keys(py::handle empty) = 0;
  // The keys as a set. `build` makes the real one, which alone knows its order, from `operands`.
  // If it `only_adds`, that set never has a member that it will lose, unless an operand has had
  // one.
  virtual Ptr as_set(std::function<py::object()> build, std::vector<py::handle> operands,
                     bool only_adds) = 0;

  // These are for keys. Entries with the same table have the same keys.
  virtual uint64_t table_number() const = 0;
  virtual bool can_join(const HeldEntries& other) const = 0;
  // Its keys, by those of the `others` that have them. It can join them all.
  virtual Census count_among(std::span<const Ptr> others) = 0;

  // These are for lists. With `paired` the items are (sort key, item). Null unless the sort keys
  // are totally ordered.
  virtual Ptr slice(uint64_t begin, uint64_t end) = 0;
  virtual Ptr sorted(bool paired, bool reverse) = 0;
  virtual Ptr reversed() = 0;
  // The tuples that zip() gives. Null unless all items are immutable.
  virtual Ptr zipped(std::span<const Ptr> others) = 0;
  // Item `index` of each. Null unless all are immutable tuples of that `width`.
  virtual Ptr column(size_t index, size_t width) = 0;
  // None unless all items lie in one typed column, and none of them can be None.
  virtual std::optional<ColumnType> column_type() const = 0;
  virtual void read_column(const std::function<void(const ColumnView&, size_t rows)>& take) = 0;
  // A list that lies beside this one. There is at least one, and each fits a word.
  virtual Ptr list_of_ints(py::handle ints) = 0;

  // An operator has made this set for real, so the job probably needs what it makes of it, too.
  bool is_needed_result = false;

 protected:
  // Whether the values that it gave the driver are as they were.
  virtual bool is_intact() = 0;
  // Forgets them, unless one has a holder besides the stand-in.
  virtual bool take_back() = 0;
  // Null if it cannot take them. It gives the driver no second copy of a value that it has `given`.
  virtual Ptr amended(const Overlay& overlay, const std::string& name) = 0;
};

// What a loop reads in place of the table's records.
struct EntrySource {
  py::object owner;  // The stand-in.
  EntryPart part = EntryPart::kKeys;
  std::function<HeldShape(Definitions&)> shape;  // Of the rows that it reads.
  // The loop is to gather the entries again, each as its turn leaves it.
  bool write_back = false;
};

}  // namespace chunkwise
