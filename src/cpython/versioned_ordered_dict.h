// From Python 3.12 on, an OrderedDict's text shows a dict, where it showed a list of pairs.
#pragma once

namespace chunkwise {

// For OrderedDict, and the subclasses that are made after the first call.
void show_ordered_dicts_as_dicts(bool is_wanted);

}  // namespace chunkwise
