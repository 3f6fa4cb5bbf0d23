// How many pieces a holder's share of a round is worth. A plain value.
#pragma once

#include "jobs/settings.h"

namespace chunkwise::jobs {

struct PieceCount {
  bool may_cut = true;
  bool is_busy = false;        // Other rounds keep every worker busy.
  bool is_late_round = false;  // As in Round.
  double slots = 1;
  // As Programs predicts them.
  double seconds_per_record = 0;
  double cautious_seconds_per_record = 0;
  double repeated_seconds = 0;
  double loading_seconds = 0;
  double bytes_per_record = 0;
  JobSettings settings;

  size_t operator()(double cost) const;
};

}  // namespace chunkwise::jobs
