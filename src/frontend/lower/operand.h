// What the lowering knows of a value, and of one call of a function. Much is known before the loop
// runs, and is turned into instructions only if something needs it in a register.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "frontend/lower/emitter.h"
#include "frontend/place.h"
#include "frontend/source/syntax.h"

namespace chunkwise {

struct Activation;

// The statement being lowered becomes a kStop. `what` completes "pieces cannot run ...".
struct Unsupported {
  std::string what;
  bool is_first_use = false;  // Once the driver has run it, it can be lowered.
};

enum class Form : uint8_t {
  kRegister,   // `reg`, which nothing assigns again. `object` is its class, if the job's and known.
  kConstant,   // `object`, which is immutable.
  kLive,       // `object`: a function, class or module.
  kInstance,   // `object`, found at `place` as `names[0]`. Its attributes are variables.
  kContainer,  // `object`, a small list, tuple or dict of code, named `names[0]`; never changed.
  kRecord,     // The current record.
  kTuple,      // `items`, and in `reg` too if that is set.
  kKeywords,   // A function's **keywords: `names` and `items`.
  kClosure,    // `node`, defined in `activation`, with `items` as the defaults of `names`.
  kGenerator,  // `activation`, not yet started.
  kStructTime,  // A time.struct_time, as the datetime items[0].
  // An exception of class `object`, whose parts `activation` has. It is made, in `reg`, only if its
  // handler `node` needs that.
  kError,
  kChoice,  // The one of items[1...] whose place among those is the int items[0].
  kBound,   // Function items[1], with items[0] as its first argument.
};

struct Operand {
  Form form = Form::kRegister;
  Register reg = kNoRegister;
  py::object object;
  std::optional<Place> place;  // kRegister: where it was loaded from, if anywhere.
  std::vector<Operand> items;
  std::vector<std::string> names;
  const Node* node = nullptr;
  Activation* activation = nullptr;
  std::vector<std::string> keys;  // kRegister: the texts that its dict was made with as keys.
  bool is_iterator = false;       // kRegister: iter() made it.
  bool is_length = false;         // kRegister: len() gave it.
  bool is_fresh = false;          // kLive: a getter that the loop makes anew each time.

  void add_keys(const std::vector<std::string>& more) {
    std::ranges::copy_if(more, std::back_inserter(keys), [&](const std::string& key) {
      return std::ranges::count(keys, key) == 0;
    });
  }

  static Operand in(Register reg, py::object type = {}) {
    return {.reg = reg, .object = std::move(type)};
  }
  static Operand constant(py::object object) {
    return {.form = Form::kConstant, .object = std::move(object)};
  }
  static Operand none() { return constant(py::none()); }
  static Operand live(py::object object) {
    return {.form = Form::kLive, .object = std::move(object)};
  }
  static Operand tuple(std::vector<Operand> items) {
    return {.form = Form::kTuple, .items = std::move(items)};
  }
};

// The job's class that the operand is known to be an instance of; else null.
inline py::object class_of(const Operand& operand) {
  if (operand.form == Form::kInstance) return py::type::of(operand.object);
  return operand.form == Form::kRegister || operand.form == Form::kError ? operand.object
                                                                         : py::object();
}

// Whether it is a generator, or may be one.
inline bool is_generator(const Operand& operand) {
  return operand.form == Form::kGenerator ||
         (operand.form == Form::kChoice && std::ranges::any_of(operand.items, is_generator));
}

struct Arguments {
  std::vector<Operand> positional;
  std::vector<std::string> names;
  std::vector<Operand> values;  // Of `names`.

  void prepend(Operand first) { positional.insert(positional.begin(), std::move(first)); }
};

// Where one local of an activation is kept.
struct Local {
  // It has one assignment, which comes before every use, so uses take the assigned operand itself.
  bool single = false;
  std::optional<Operand> operand;

  std::optional<Place> place;    // Its value outlives the record.
  Register reg = kNoRegister;    // Neither single nor placed.
  Register bound = kNoRegister;  // With `reg`, if it may be read before it is assigned.
};

// Tells apart the copies that inlining makes of one piece of source.
using CallPath = std::vector<const void*>;

// A frame of the nest, or one inlined call.
struct Activation {
  struct Loop {
    Jump leave;
    Jump again;
  };

  const Node* function = nullptr;  // Null if it only holds the captures of an IR function.
  CallPath path;
  std::map<std::string, Local, std::less<>> locals;

  // One of these three says where its free variables are.
  py::object frame;
  py::object callable;
  Activation* parent = nullptr;
  py::object globals;
  py::object builtins;
  // For the scope around a text that is evaluated, in place of all those.
  std::function<Operand(const std::string&)> look_up;

  // For a frame: its loop, and whether that may get more items after the table's last.
  const Node* loop = nullptr;
  bool more_may_follow = false;

  std::vector<Loop> loops;
  std::vector<Register> handling;  // The exceptions of the enclosing except clauses.
  std::function<void(const Operand&)> on_return;
  std::function<void(const Operand&)> on_yield;
  py::object self;                 // Its first argument, if that is a kInstance.
  std::optional<Jump> on_decline;  // For an operator's method that returns NotImplemented.

  // For a generator: where it was made, and whether a loop has taken it.
  const Emitter* emitter = nullptr;
  uint32_t loop_depth = 0;
  bool consumed = false;

  // For an exception's parts, while its constructors run: how many calls were being inlined when
  // they began, and the emitter's choice_depth.
  std::optional<std::pair<size_t, uint32_t>> making;
};

}  // namespace chunkwise
