#include "cpython/dict_keys.h"

#define Py_BUILD_CORE
#undef _PyGC_FINALIZED  // In 3.12 the internal headers have a function of that name.
#include <internal/pycore_dict.h>

namespace chunkwise {

// CPython resets the field at each such change. It gives out versions from 2 upwards, for its
// caches, so these come from the upper half.
uint32_t version_of_keys(PyDictObject* dict) {
  constexpr uint32_t kOurs = uint32_t{1} << 31;
  static uint32_t given = 0;
  uint32_t& version = dict->ma_keys->dk_version;
  if (version == 0) version = kOurs | ++given;
  return version;
}

bool has_version_of_keys(PyDictObject* dict) {
  return dict->ma_keys->dk_version != 0;
}

void forget_version_of_keys(PyDictObject* dict) {
  if (dict->ma_used > 0) dict->ma_keys->dk_version = 0;  // Empty dicts share their keys.
}

}  // namespace chunkwise
