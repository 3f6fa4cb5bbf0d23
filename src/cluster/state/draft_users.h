// The users that a restore brings. They wait with its draft, and appear when that is published or
// never. Not thread-safe.
#pragma once

#include "cluster/state/commands.h"
#include "cluster/user_import.h"

namespace chunkwise {

class DraftUsers {
 public:
  // These two throw their refusal, and then change nothing.
  void stage(const StageUsers& stage, const Layout& layout);
  // Adds the draft's users and its tables' creators to the change that publishes it.
  LayoutChange publish(DraftId draft, LayoutChange change, const Layout& layout, Epoch epoch) const;
  // Forgets those of drafts that have no table left.
  void forget_ended(const Layout& layout);

  CW_FIELDS(drafts_)

 private:
  struct Staged {
    SavedUsers saved;
    std::map<TableId, std::string> creators;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(saved.users, creators);
      if (archive.format() > 5) archive(saved.removed);
    }
  };

  std::map<DraftId, Staged> drafts_;
};

}  // namespace chunkwise
