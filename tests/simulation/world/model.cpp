#include "simulation/world/model.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace chunkwise::simulation {
namespace {

using Value = std::optional<int64_t>;

std::string show(const Value& value) {
  return value ? std::to_string(*value) : "nothing";
}

class Checker {
 public:
  Checker(const std::deque<Batch>& batches, const std::vector<Cutoff>& cutoffs)
      : cutoffs_(cutoffs) {
    for (const Batch& batch : batches) {
      for (const auto& [key, value] : batch.operations) {
        KeyHistory& history = keys_[key];
        if (batch.acknowledged) history.acknowledged[batch.acknowledged].push_back(value);
        if (!batch.acknowledged && !batch.refused) history.unknown.emplace_back(&batch, value);
      }
    }
  }

  void check(const Reading& reading) {
    auto row = reading.rows.begin();
    for (auto key = keys_.lower_bound(reading.begin);
         key != keys_.end() && key->first < reading.end; ++key) {
      if (reading.is_sampled && !reading.is_sampled(key->first)) continue;
      const bool present = row != reading.rows.end() && row->first == key->first;
      check_key(reading, key->first, key->second, present ? Value((row++)->second) : Value());
    }
    if (row == reading.rows.end()) return;
    throw Violation("{} at snapshot {} gave key {} twice, out of order or unasked", reading.source,
                    reading.snapshot, row->first);
  }

 private:
  struct KeyHistory {
    // Clients cannot know the order of batches within an epoch. The first reading settles it.
    std::map<Epoch, std::vector<Value>> acknowledged;
    std::vector<std::pair<const Batch*, Value>> unknown;
  };
  // What readings have shown of a batch whose outcome is unknown.
  struct Sightings {
    Epoch last_absent;
    Epoch first_present{UINT64_MAX};
  };

  void check_key(const Reading& reading, int64_t key, KeyHistory& history, const Value& found) {
    const auto later = history.acknowledged.upper_bound(reading.snapshot);
    const Epoch written = later == history.acknowledged.begin() ? Epoch{} : std::prev(later)->first;
    for (const auto& [batch, value] : history.unknown) {
      if (found == value) {
        if (value) note_sighting(reading, batch, true);
        return;
      }
      // To explain a gap, it must have replaced the acknowledged value and expired after that.
      const Epoch earliest = std::max(Epoch{batch->floor.value + 1}, written);
      if (!found && has_expired(value, earliest, reading.snapshot)) return;
    }
    if (history.acknowledged.empty() && history.unknown.size() == 1 && !found) {
      note_sighting(reading, history.unknown[0].first, false);
    }
    std::vector<Value> nothing{std::nullopt};
    std::vector<Value>& allowed =
        later == history.acknowledged.begin() ? nothing : std::prev(later)->second;
    const auto expired = [&](const Value& value) {
      return has_expired(value, written, reading.snapshot);
    };
    if (!found && std::ranges::any_of(allowed, expired)) return;
    if (std::ranges::count(allowed, found) == 0 || expired(found)) {
      throw Violation("{} at snapshot {} gave {} for key {}, which holds {}", reading.source,
                      reading.snapshot, show(found), key, show(allowed.back()));
    }
    allowed = {found};
  }

  bool has_expired(const Value& value, Epoch written, Epoch snapshot) const {
    return value && std::ranges::any_of(cutoffs_, [&](const Cutoff& cutoff) {
             return written <= cutoff.checked && cutoff.epoch <= snapshot && *value < cutoff.before;
           });
  }

  void note_sighting(const Reading& reading, const Batch* batch, bool present) {
    Sightings& seen = sightings_[batch];
    if (present) seen.first_present = std::min(seen.first_present, reading.snapshot);
    if (!present) seen.last_absent = std::max(seen.last_absent, reading.snapshot);
    if (seen.last_absent < seen.first_present) return;
    throw Violation("an unacknowledged batch shows at snapshot {}, and not wholly at {} ({})",
                    seen.first_present, seen.last_absent, reading.source);
  }

  const std::vector<Cutoff>& cutoffs_;
  std::map<int64_t, KeyHistory> keys_;
  std::map<const Batch*, Sightings> sightings_;
};

}  // namespace

void Model::acknowledge(Batch& batch, Epoch epoch, Epoch floor) {
  if (epoch <= floor) {
    throw Violation("a batch sent after epoch {} was acknowledged in epoch {}", floor, epoch);
  }
  if (batch.acknowledged && batch.acknowledged != epoch) {
    throw Violation("a batch was acknowledged in epochs {} and {}", batch.acknowledged, epoch);
  }
  spdlog::debug("acknowledged in epoch {}: key {}", epoch, batch.operations.begin()->first);
  batch.acknowledged = epoch;
  newest_ = std::max(newest_, epoch);
}

void Model::note_snapshot(Epoch snapshot, Epoch floor) {
  if (snapshot < floor) {
    throw Violation("a job sent after epoch {} was given the stale snapshot {}", floor, snapshot);
  }
  newest_ = std::max(newest_, snapshot);
}

void Model::check() const {
  Checker checker(batches_, cutoffs_);
  for (const Reading& reading : readings_) {
    checker.check(reading);
  }
}

}  // namespace chunkwise::simulation
