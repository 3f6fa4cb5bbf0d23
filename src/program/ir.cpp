#include "program/ir.h"

#include "base/codec.h"

namespace chunkwise {

void Instruction::save(Encoder& encoder) const {
  encoder(op, result, arguments, index, name.text(), keywords, constant, blocks, line);
}

void Instruction::load(Decoder& decoder) {
  const Decoder::Nesting nesting(decoder);
  std::string text;
  decoder(op, result, arguments, index, text, keywords, constant, blocks, line);
  name = text;
}

}  // namespace chunkwise
