// Chooses the columns for a log's rows.
#pragma once

#include <map>

#include "plan/route/logs.h"
#include "plan/route/routes.h"

namespace chunkwise::analysis {

class Layouts {
 public:
  Layouts(const Basis& basis, const Log& log, const Misfit& seen);

  // Whether rows can stand for the calls at all.
  bool is_possible() const;

  // How many values the arguments may take together, by what has been seen, if those are few.
  size_t count_values(SinkIndex sink, std::span<const uint32_t> arguments) const;

  // For the ways whose rows are keyed by position.
  LogRoute by_position(LogRoute::Way way) const;
  // `items` are the appended arguments, by the log's sinks.
  LogRoute as_list(const std::vector<uint32_t>& items) const;
  // `route` has its keys and cells. With `joined`, the rows are grouped as that side is.
  // Its records leave out their `unread` columns.
  LogRoute by_key(LogRoute route, std::optional<Grouping> joined,
                  const IndexSet& unread = {}) const;
  LogRoute as_entries() const;
  // For one sink whose calls are a key, each with a group of its own, and a value. None unless the
  // key is the source's whole key, and the value is immutable.
  std::optional<LogRoute> as_own_entries() const;

 private:
  // The field of the source's record that an argument is in every call, or that its items are.
  struct Origin {
    std::optional<ColumnIndex> field;
    std::vector<Origin> items;
    bool is_record = false;  // The whole of it.

    bool operator==(const Origin&) const = default;
  };
  using FieldPackings = std::map<ColumnIndex, Packing>;

  struct Call {
    SinkIndex sink = 0;
    std::vector<Argument> arguments;
    std::optional<uint32_t> position;
    std::optional<uint32_t> key;
    std::optional<VariableIndex> base;
    std::vector<uint32_t> unused;
    std::vector<uint32_t> values;  // As in a CallSighting; empty if there is none.
    std::vector<Origin> origins;   // It may stop short.
    IndexSet unread;               // Columns of its records.
  };

  std::vector<Origin> origins_of(SinkIndex sink) const;
  Packing pack_once(Schema& schema, const Type& type, const Origin& origin, const IndexSet& unread,
                    const FieldPackings& earlier, FieldPackings& own,
                    std::vector<ColumnIndex>& spare) const;
  std::optional<Call> base_of(VariableIndex variable) const;
  void expect_no_none_keys(std::vector<Call>& calls) const;
  void add_calls(LogRoute& route, const std::vector<Call>& calls) const;
  void add_output(LogRoute& route, const Call& call, Output output) const;

  const Basis& basis_;
  const Loop& loop_;
  const Log& log_;
  std::vector<Call> calls_;
  bool shows_sets_ = false;  // The job may see the order of a set in the log.
};

// Orders the rows of a route by key as those of its first side are: by hash, or by value.
void take_order_of_side(LogRoute& route, const Basis& basis);

}  // namespace chunkwise::analysis
