// Tells whether a dict has lost or gained a key, at the cost of one load.
#pragma once

#include <Python.h>

#include <cstdint>

namespace chunkwise {

// Never 0. It stays the same until a key is added or removed.
uint32_t version_of_keys(PyDictObject* dict);

// False if nobody has asked for the version since then.
bool has_version_of_keys(PyDictObject* dict);

void forget_version_of_keys(PyDictObject* dict);

}  // namespace chunkwise
