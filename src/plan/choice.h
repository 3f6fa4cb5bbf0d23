// The cost model, and the choices that are made by it. Pure. A wrong choice costs only time.
//
// Costs are nanoseconds of the whole cluster's processors. Demands are served until they have cost
// what building would, so a job pays at most about twice the best.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace chunkwise {

// What is known of a recipe's work.
struct Estimate {
  uint64_t records = 0;  // That its loop reads.
  uint64_t nodes = 1;    // That have them.
  // That building writes, from what the first pieces saw. None until it has proved too large for
  // the driver.
  std::optional<uint64_t> rows;
  bool is_regrouped = false;    // Those rows go through an exchange.
  double steps_per_record = 0;  // Of its loop, in simple instructions.
};

inline constexpr double kNanosecondsPerStep = 0.25;

enum class Way : uint8_t { kRunDemand, kBuild, kBuildIfSmall };

struct Choice {
  Way way = Way::kBuild;
  double demand = 0;  // The prices of the first two ways.
  double building = 0;
};

struct Option {
  std::string_view what;  // Follows "is", as in "built".
  double price = 0;
};

// For `explain`, to follow a collection's name.
std::string compare(const Option& taken, const Option& rejected);

double cost_of_scan(const Estimate& recipe);
double cost_of_building(const Estimate& recipe);
double cost_of_sweep(const Estimate& recipe);
// Of a scan for some keys, after so many `earlier` ones. Each makes it likelier that more follow.
double cost_of_search(const Estimate& recipe, uint64_t earlier);
// Of bringing the driver the entries at so many leading `keys`, with these `items` in them.
double cost_of_seeking(const Estimate& recipe, uint64_t keys, uint64_t items);
// Bringing the driver this many items costs what building does.
uint64_t items_worth_building(const Estimate& recipe);

// With more, building costs less than a scan that every node is sent them for.
uint64_t most_keys_to_send(const Estimate& recipe);

// `cost` is that of the lookup, and `spent` that of the recipe's demands so far.
Choice choose_for_lookup(const Estimate& recipe, double cost, double spent);
Choice choose_for_sweep(const Estimate& recipe, int later_uses, double spent);

// Of state that is used at keys which seem local (pass/key_check.h), `uses` times in all. One way
// regroups a row for each use. The other checks the `keys` in a pass of its own, and then none
// move.
double cost_of_regrouping_uses(double uses);
double cost_of_checking_keys(uint64_t records, double uses, double keys);

// By what factor a log may pass `hold_above` before its round over so many `records` is given up.
// Replaying the rest costs less than another scan, and spares the steps of a regrouping. The driver
// has room for `most` entries.
double excess_worth_taking(uint64_t records, uint64_t hold_above, uint64_t most);

// Whether a list is worth leaving out of a pass that must run all the same.
bool is_worth_another_scan(const Estimate& list);
// Whether to scan the recipe's table just to learn which keys a pass over it will look up.
bool is_worth_finding_keys(const Estimate& recipe);

}  // namespace chunkwise
