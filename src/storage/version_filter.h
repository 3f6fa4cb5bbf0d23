// Passes on to a merge's output the versions that a tag, or some snapshot at or above the horizon,
// can see. They come by key, and newest first. Not thread-safe.
#pragma once

#include "storage/merge_input.h"
#include "storage/version_merge.h"

namespace chunkwise {

class VersionFilter {
 public:
  VersionFilter(const MergeRules& rules, SegmentWriter& writer)
      : rules_(rules), writer_(writer), oldest_snapshot_(rules.oldest_snapshot()) {}

  // Takes note of the next version. False if nobody can see it.
  bool admit(std::string_view key, Epoch epoch) {
    if (newer_ && key == key_) {
      if (*newer_ <= std::max(rules_.horizon, epoch) && !has_tag_in(rules_.tags, epoch, *newer_)) {
        return false;
      }
    } else {
      key_ = key;
      owed_delete_.reset();
    }
    newer_ = epoch;
    return true;
  }

  void offer(const MergeInput& version) {
    if (!admit(version.key, version.epoch)) return;
    bool is_delete = version.is_delete;
    bool may_expire = false;
    bool is_key_expiry = false;  // Then it takes a backup's record of that key too.
    for (const Expiry& expiry : rules_.expiries) {
      if (!expiry.matches(version.batch.columns[expiry.column], version.row)) continue;
      may_expire = true;
      is_key_expiry |= std::ranges::count(rules_.schema.key, expiry.column) > 0;
      is_delete |= version.epoch <= expiry.last_write() && expiry.epoch <= rules_.horizon &&
                   !has_tag_in(rules_.tags, version.epoch, expiry.epoch);
    }
    const bool is_remembered = (version.is_delete || (is_delete && !is_key_expiry)) &&
                               !rules_.unfilled.empty() &&
                               rules_.unfilled.contains(Key{Bytes(version.key)});
    if (is_delete && !is_remembered && rules_.bottom && version.epoch <= rules_.horizon) {
      owed_delete_ = version.epoch;
      return;
    }
    if (owed_delete_) add(version, *std::exchange(owed_delete_, {}), /*is_delete=*/true);
    // Settled versions get epoch 0, which takes no space, unless an expiry could then mistake them.
    const bool is_settled = rules_.bottom && !is_remembered && version.epoch <= oldest_snapshot_;
    add(version, is_settled && !may_expire ? Epoch{} : version.epoch, is_delete);
  }

 private:
  void add(const MergeInput& version, Epoch epoch, bool is_delete) {
    writer_.add(version.batch, version.row, version.key, epoch, is_delete, version.is_large);
  }

  const MergeRules& rules_;
  SegmentWriter& writer_;
  const Epoch oldest_snapshot_;
  Bytes key_;
  std::optional<Epoch> newer_;
  std::optional<Epoch> owed_delete_;  // It is needed only if a tag keeps a record under it.
};

}  // namespace chunkwise
