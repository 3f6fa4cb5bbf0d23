// Python's objects for what a page of a scratch table holds, made straight from its columns. For
// the driver's thread only.
#pragma once

#include <map>
#include <memory>

#include "cpython/convert.h"
#include "program/packing.h"

namespace chunkwise {

class PageObjects {
 public:
  // With `shares_texts`, equal strs are often one object.
  PageObjects(const Schema& schema, Definitions definitions, bool shares_texts);

  void turn_to(RecordBatch page);
  const ColumnBatch& view() const { return view_; }

  // What to_python() makes of unpack()'s value. The packing must outlive this.
  py::object make(const Packing& packing, size_t row);

 private:
  class RecordRows;

  py::object make_text(std::string_view text);
  py::object make_record(const Packing& packing, size_t row);

  const Schema& schema_;
  Definitions definitions_;
  std::vector<py::object> recent_texts_;  // By their hashes.
  std::shared_ptr<const RecordBatch> page_;
  ColumnBatch view_;
  std::map<const Packing*, std::shared_ptr<RecordRows>> records_;
};

}  // namespace chunkwise
