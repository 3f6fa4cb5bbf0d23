// How a function uses one of its own locals: whether a value may still be read, and how.
// These look at the source alone. What closures may do later is in Scope::escaping.
#pragma once

#include <functional>
#include <string_view>

#include "frontend/source/syntax.h"

namespace chunkwise {

// Whether `name` appears in `node` as a variable of the scope in which `node` is evaluated.
bool mentions(const Node& node, std::string_view name);

// How many places in `node` bind or delete that variable. If `node` opens a scope, it is that
// scope's own variable.
size_t count_bindings(const Node& node, std::string_view name);

// Whether `function` may read its local before it has assigned it.
bool read_before_assigned(const Node& function, std::string_view name);

// Whether one turn of the loop may read what the variable held before that turn.
bool read_across_turns(const Node& loop, std::string_view name);

// Whether the variable may be read once the loop has ended, in any way.
bool read_after(const Node& loop, std::string_view name);

// Calls `visit` on each appearance of the variable in `root` that may run once the loop has ended.
void for_each_use_after(const Node& root, const Node& loop, std::string_view name,
                        const std::function<void(const Node&)>& visit);

// Whether the generator that holds `loop` may yield again once the loop has ended.
bool may_yield_after(const Node& loop);

}  // namespace chunkwise
