#include "program/ir.h"

#include "base/codec.h"

namespace chunkwise {

void Instruction::save(Encoder& encoder) const {
  encoder(op, result, arguments, index, name, keywords, constant, blocks, line);
}

void Instruction::load(Decoder& decoder) {
  const Decoder::Nesting nesting(decoder);
  decoder(op, result, arguments, index, name, keywords, constant, blocks, line);
}

}  // namespace chunkwise
