// Makes dicts, sets and objects, and finds their keys. A tuple that is a key stays in registers.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// The address of a key's value in a table, or zero; and the same, adding the key if it is new.
Wire emit_lookup(Flow& f, Ref table, Ref key);
Wire emit_place(Flow& f, Ref table, Ref key);
void emit_add_member(Flow& f, Ref set, Ref member);
// One whose keys are these strs, which differ.
Ref emit_table(Flow& f, Tag tag, int64_t number = 0, std::span<const std::string> names = {},
               const Refs& values = {});
// A kMakeDict. Null unless its keys are literal strs that differ.
Ref emit_dict_of_names(Flow& f, const Refs& arguments);

}  // namespace chunkwise::codegen
