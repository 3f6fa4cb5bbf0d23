// Does without the list of a group's items, by running the loops over it as the items come.
//
// Any number of loops may be *hoisted*: they start from values that follow from the label and the
// first item, and change only their own state. One more may be *suspended*: the code before it runs
// when the group opens, and the code after it when the group closes. The rest runs in its place,
// with the loops' results. A hoisted loop may run where the analyst's would not have, so whatever
// stops a piece must make the driver run the loop again without this.
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

// The loop is normalised, and has a `group`. False, with the loop
// spoiled, if some use of the list needs it whole.
bool stream_groups(Loop& loop);

// The same for each list that a group only appends to until it closes, such as a comprehension over
// its items. False if there is none.
bool stream_sifted_lists(Loop& loop);

}  // namespace chunkwise::analysis
