// Library objects that are spread over registers (machine/built_forms.h).
#pragma once

#include <llvm/IR/InstrTypes.h>

#include "codegen/emit/flow.h"
#include "machine/built_forms.h"

namespace chunkwise::codegen {

bool has_form(Ref value, BuiltForm form);
Ref spread_built(Flow& f, BuiltForm form, Refs parts);
// Gives up unless the kBuilt has that form.
Ref opened(Flow& f, Ref built, BuiltForm form);

// A datetime in a zone, which is a kBuilt or UTC. These give up on any other zone.
Ref at_instant(Flow& f, Wire utc, Ref zone);
Ref at_wall_time(Flow& f, Wire wall, Wire fold, Ref zone);
// Of a datetime in any zone.
Wire utc_of(Flow& f, Ref moment);
// `left - right` in microseconds, for two such datetimes. Null if they are not.
Wire zoned_difference(Flow& f, Ref left, Ref right);

// These are null for what is not done inline.
Wire emit_built_order(Flow& f, llvm::CmpInst::Predicate predicate, Ref left, Ref right,
                      Flow::Path otherwise);
Ref emit_ip_address(Flow& f, const Instruction& call, const Refs& arguments);
Ref emit_in_network(Flow& f, Ref address, Ref network, Flow::Path otherwise);

}  // namespace chunkwise::codegen
