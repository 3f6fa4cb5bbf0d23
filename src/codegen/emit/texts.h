// Text fields. A field stays a dictionary code for as long as it can, and only uses that keep its
// text intern it.
#pragma once

#include <optional>

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

struct TextRead {
  Wire column;
  Wire code;
};

// The field's atom. Until expand_text_reads() it is a placeholder, which costs nothing if unused.
Wire emit_text_read(Flow& f, ColumnIndex column, Wire code);
std::optional<TextRead> as_text_read(Wire word);
size_t column_of(const TextRead& read);
// Whether it is not empty. The filter can tell by its code, and the body by its length.
Wire emit_field_truth(Flow& f, Ref field);
// Also settles which strs are interned.
void expand_text_reads(Flow& f);

}  // namespace chunkwise::codegen
