// Writes Values as the opcodes of a pickle, with no Python object on the way. No two of their parts
// are one object, so only classes and short texts go in the memo. For the driver's thread only.
#pragma once

#include <span>

#include "base/hash_tables.h"
#include "cpython/records.h"
#include "driver/result/results.h"
#include "program/type.h"

namespace chunkwise {

// The first of a result's texts up to this length are written once: they most often come again.
inline constexpr int kLongestSharedText = 32;

class ValuePickler {
 public:
  // The first places of the memo. The job's classes follow them.
  enum Constant : uint32_t {
    kDecimal,
    kDatetime,
    kUtc,
    kDate,
    kTimedelta,
    kCounter,
    kOrderedDict,
    kDeque,
    kRecord,
    kRecordState,
    kClasses
  };

  // Whether it can write every value of `type`, whose objects are of these `classes`.
  static bool writes(const Type& type, std::span<const py::object> classes);

  // Appends opcodes that leave the stack as it was. `pickler` must write nothing afterwards, and
  // `classes` must outlive this.
  ValuePickler(Bytes& out, PartPickler& pickler, std::span<const py::object> classes,
               const RecordClass& records);

  // Fetches what the records inside these values lack. They are the next to be written, in order.
  void prepare(std::span<const Value> values);
  void write(const Value& value);
  void write_str(std::string_view text);

  // A record is these two around its columns' names and values. `type` is null for the job's table.
  void begin_record();
  void end_record(py::handle type);

  // Puts what was last written in the memo, and returns its place.
  uint32_t remember();
  void recall(uint32_t place);

 private:
  template <class Number>
  void put(char opcode, Number number);
  void write_int(int64_t number);
  void write_big_int(const Value& value);
  void write_text(std::string_view text);
  void write_decimal(std::string_view text);
  void write_time(Kind kind, int64_t number);
  void write_items(std::span<const Value> items, char closing);
  void write_object(const Value& object);
  void write_record(const Value& record);

  Bytes& out_;
  const RecordClass& records_;
  std::span<const py::object> classes_;
  std::vector<bool> is_named_tuple_;  // By class.
  bool are_records_dicts_ = has_record_class();
  uint32_t next_place_ = 0;
  FlatMap<std::string, uint32_t, ViewHash> texts_;
  std::vector<uint32_t> column_names_;  // Their places.
  std::shared_ptr<const RecordClass::Fetched> fetched_;
  size_t next_record_ = 0;
};

}  // namespace chunkwise
