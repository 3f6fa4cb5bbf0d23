#include "plan/choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace chunkwise {
namespace {

// journal/lazy-collections.md has the measurements.
constexpr double kScannedRecord = 3;
constexpr double kSearchedRow = 20;
constexpr double kWrittenRow = 80;
constexpr double kRegroupedRow = 250;
constexpr double kCheckedUse = 125;  // Of a key, to find it and then to keep its state in place.
constexpr double kReadRow = 10;
constexpr double kSentKey = 300;    // To one node.
constexpr double kVisit = 200'000;  // Of one node, in a round or an exchange.
constexpr double kVisitsToGather = 2;
constexpr double kVisitsToRegroup = 5;
constexpr double kRowsOfOneNode = 100'000;  // A smaller scratch table is not spread.

// The driver's own time.
constexpr double kTrip = 500'000;
constexpr double kSoughtKey = 1'000;
constexpr double kListedKey = 4'000;  // For a scan, with its entry.
constexpr double kFetchedItem = 200;
constexpr double kReplayedEntry = 1'000;  // And then read by the job's own code.
// While the driver works alone, its job could have had one node in this many.
constexpr double kJobsInFlight = 8;

double alone(const Estimate& recipe, double nanoseconds) {
  return nanoseconds * std::max(1.0, double(recipe.nodes) / kJobsInFlight);
}

// Until pieces have counted them, most records are taken to make a row.
double rows_of(const Estimate& recipe) {
  return double(recipe.rows.value_or(recipe.records / 2));
}

double cost_of_regrouping(const Estimate& recipe) {
  return recipe.is_regrouped
             ? rows_of(recipe) * kRegroupedRow + double(recipe.nodes) * kVisitsToRegroup * kVisit
             : 0;
}

double cost_of_keeping(const Estimate& recipe) {
  return rows_of(recipe) * kWrittenRow + double(recipe.nodes) * kVisitsToGather * kVisit;
}

double cost_of_reading(const Estimate& recipe) {
  const double nodes = std::min(double(recipe.nodes), 1 + rows_of(recipe) / kRowsOfOneNode);
  return rows_of(recipe) * kReadRow + nodes * kVisit;
}

}  // namespace

double cost_of_scan(const Estimate& recipe) {
  return double(recipe.records) * (kScannedRecord + recipe.steps_per_record * kNanosecondsPerStep) +
         double(recipe.nodes) * kVisit;
}

double cost_of_sweep(const Estimate& recipe) {
  return cost_of_scan(recipe) + cost_of_regrouping(recipe);
}

double cost_of_building(const Estimate& recipe) {
  return cost_of_sweep(recipe) + cost_of_keeping(recipe);
}

double cost_of_search(const Estimate& recipe, uint64_t earlier) {
  return (cost_of_scan(recipe) + rows_of(recipe) * kSearchedRow) * std::exp2(earlier);
}

double cost_of_seeking(const Estimate& recipe, uint64_t keys, uint64_t items) {
  return alone(recipe, kTrip + double(keys) * kSoughtKey + double(items) * kFetchedItem);
}

uint64_t items_worth_building(const Estimate& recipe) {
  return static_cast<uint64_t>(cost_of_building(recipe) / alone(recipe, kFetchedItem));
}

uint64_t most_keys_to_send(const Estimate& recipe) {
  constexpr double kMostKeys = 200'000;
  const double one = alone(recipe, kListedKey) + double(recipe.nodes) * kSentKey;
  return static_cast<uint64_t>(std::min(kMostKeys, cost_of_building(recipe) / 4 / one));
}

Choice choose_for_lookup(const Estimate& recipe, double cost, double spent) {
  const double building = cost_of_building(recipe);
  return {spent + cost < building ? Way::kRunDemand : Way::kBuild, spent + cost, building};
}

Choice choose_for_sweep(const Estimate& recipe, int later_uses, double spent) {
  const double readers = 1 + later_uses;
  const double sweeps = std::max(later_uses > 0 ? spent : 0, readers * cost_of_sweep(recipe));
  const double built = cost_of_building(recipe) + readers * cost_of_reading(recipe);
  if (later_uses > 0 && !recipe.rows) return {Way::kBuildIfSmall};
  return {sweeps < built ? Way::kRunDemand : Way::kBuild, sweeps, built};
}

double cost_of_regrouping_uses(double uses) {
  return uses * kRegroupedRow;
}

double cost_of_checking_keys(uint64_t records, double uses, double keys) {
  return double(records) * kScannedRecord + uses * kCheckedUse + keys * kRegroupedRow;
}

std::string compare(const Option& taken, const Option& rejected) {
  const auto time = [](double nanoseconds) {
    return nanoseconds >= 1e9 ? fmt::format("{:.1f} s", nanoseconds / 1e9)
                              : fmt::format("{:.0f} ms", std::ceil(nanoseconds / 1e6));
  };
  return fmt::format("is {}, at an estimated {} of all processors; {}, it would take {}",
                     taken.what, time(taken.price), rejected.what, time(rejected.price));
}

double excess_worth_taking(uint64_t records, uint64_t hold_above, uint64_t most) {
  // What is left to the driver must not grow with the table.
  constexpr double kMostExcess = 8;
  const double entries = std::min(double(records) * kScannedRecord / kReplayedEntry, double(most));
  return std::clamp(entries / std::max(1.0, double(hold_above)), 1.0, kMostExcess);
}

bool is_worth_another_scan(const Estimate& list) {
  constexpr double kLikelyReaders = 4;
  return kLikelyReaders * cost_of_scan(list) < cost_of_keeping(list);
}

bool is_worth_finding_keys(const Estimate& recipe) {
  // It takes two scans, and there are usually too many keys.
  constexpr double kScansAtRisk = 16;
  return recipe.rows && kScansAtRisk * cost_of_scan(recipe) < cost_of_building(recipe);
}

}  // namespace chunkwise
