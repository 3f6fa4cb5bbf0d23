// A dict's iterator goes on if keys are removed and as many added. Which entries it then gives
// depends on the dict's gaps and spare room, which no pass, copy or stand-in keeps. So every
// iterator of a dict notices a change of keys, whoever made it: a piece leaves its record to the
// driver, and the driver starts the job again as plain Python.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// Once, before any job or piece.
void watch_dict_iterators();

// The dicts that `values` holds were laid out by the client, so plain Python would not help. If
// there are any, every such change is refused. Each call replaces the last.
void note_sent_dicts(pybind11::handle values);

}  // namespace chunkwise
