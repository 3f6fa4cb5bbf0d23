#include "cluster/software.h"

#include "base/codec.h"

namespace chunkwise {

void Software::save(Encoder& archive) const {
  archive(build, crews, settings);
}

void Software::load(Decoder& archive) {
  archive(build, crews, settings);
}

}  // namespace chunkwise
