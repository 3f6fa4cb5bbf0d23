#include "transform/specialise/settings.h"

#include <algorithm>
#include <map>

#include "program/births.h"
#include "program/compare.h"
#include "program/operations.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/package_numbers.h"
#include "transform/specialise/specialise.h"

namespace chunkwise::analysis {
namespace {

constexpr size_t kMostSteps = 100;

// Code that needs nothing from outside. Its registers are its places, and the last is its result.
using Formula = Block;
using Fields = std::vector<std::optional<ColumnIndex>>;

Register add(Formula& formula, Instruction step) {
  step.result = formula.size();
  return formula.emplace_back(std::move(step)).result;
}

// One function, as the inference has found it.
class Code {
 public:
  Code(const Function& function, const Inference& inference)
      : function(function), inference_(inference), definitions_(sole_definitions(function)) {}

  const Instruction* source_of(Register r) const {
    const Instruction* const source = definitions_[r];
    return source != nullptr && source->op == Op::kMove ? source_of(source->arguments[0]) : source;
  }

  // The attribute's name, or the str that is the literal key. Otherwise unbound.
  Value name_used(const Instruction& step) const {
    if (step.op == Op::kGetAttribute || step.op == Op::kSetAttribute) return Value::str(step.name);
    return step.op == Op::kGetItem || step.op == Op::kSetItem ? name_in(step.arguments[1])
                                                              : Value();
  }

  // What a new object or dict has under that name.
  Register part_of(const Instruction& birth, const Value& name) const {
    Register part = kNoRegister;
    for (size_t i = 0; i < birth.keywords.size(); ++i) {
      if (birth.keywords[i] == name.text()) part = birth.arguments[i];
    }
    for (size_t i = 0; birth.op == Op::kMakeDict && i < birth.arguments.size(); i += 2) {
      if (!name_in(birth.arguments[i]).bound()) return kNoRegister;
      if (name_in(birth.arguments[i]) == name) part = birth.arguments[i + 1];
    }
    return part;
  }

  // The list or tuple that the register is a `list` of, or else the register itself.
  Register copied_into(Register r) const {
    const Instruction* const source = r == kNoRegister ? nullptr : source_of(r);
    if (source == nullptr || source->op != Op::kCallLibrary || source->name != Operation::kList ||
        source->arguments.size() != 1) {
      return r;
    }
    const Abstract& items = inference_.of(*source).arguments[0];
    const Kinds others = ~kinds_of(Kind::kList, Kind::kTuple);
    const bool suits =
        items.kinds == 0 && (inference_.heap.object_kinds(items.objects) & others) == 0;
    return suits ? source->arguments[0] : r;
  }

  // The current record's column that the register holds, if equal values of it are the same.
  std::optional<ColumnIndex> field_in(Register r) const {
    const Schema& schema = inference_.heap.program().schema;
    const Instruction* const source = source_of(r);
    if (source == nullptr || !inference_.of(*source).result.only(kScalars & ~(kFloat | kDecimal)))
      return std::nullopt;
    if (source->op == Op::kField) return source->index;
    const Instruction* const owner =
        source->op == Op::kGetAttribute ? source_of(source->arguments[0]) : nullptr;
    return owner != nullptr && owner->op == Op::kRecord ? schema.find(source->name) : std::nullopt;
  }

  // Those of a key, or of each item of a tuple.
  Fields fields_of_key(Register key) const {
    const Instruction* const source = source_of(key);
    if (source == nullptr || source->op != Op::kMakeTuple) return {field_in(key)};
    Fields fields;
    for (const Register item : source->arguments)
      fields.push_back(field_in(item));
    return fields;
  }

  // False unless the register gets an equal value wherever that code runs, for all records that
  // agree in the `fields`.
  bool write(Register r, const Fields& fields, Formula& formula) const {
    const Instruction* const source = r == kNoRegister ? nullptr : source_of(r);
    if (const auto field = source != nullptr ? field_in(r) : std::nullopt;
        field && std::ranges::count(fields, field) > 0) {
      return add(formula, {.op = Op::kField, .index = *field}), true;
    }
    if (source == nullptr || formula.size() > kMostSteps || !is_steady(*source)) return false;
    Instruction copy = *source;
    for (Register& argument : copy.arguments) {
      if (!write(argument, fields, formula)) return false;
      argument = formula.back().result;
    }
    add(formula, std::move(copy));
    return true;
  }

  const Function& function;

 private:
  Value name_in(Register r) const {
    const Instruction* const source = source_of(r);
    const bool is_name =
        source != nullptr && source->op == Op::kConstant && source->constant.kind() == Kind::kStr;
    return is_name ? source->constant : Value();
  }

  bool is_steady(const Instruction& step) const {
    constexpr std::array kOps = {Op::kConstant,    Op::kLoad,      Op::kUnary,
                                 Op::kBinary,      Op::kGetItem,   Op::kGetAttribute,
                                 Op::kCallLibrary, Op::kMakeTuple, Op::kMakeList};
    const Behaviour& behaviour = inference_.of(step);
    const Abstract all = inference_.heap.everything_in(behaviour.result);
    return std::ranges::count(kOps, step.op) > 0 && behaviour.reached && behaviour.unsafe.empty() &&
           !behaviour.has_effect() && !behaviour.runs_job_code &&
           !behaviour.loads.intersects(inference_.written) &&
           inference_.is_frozen(behaviour.result) && !inference_.makes_telling_value(step) &&
           (step.op <= Op::kLoad || step.op == Op::kGetItem || step.op == Op::kGetAttribute ||
            ((all.kinds & ~(kScalars - kBuilt)) == 0 &&
             (inference_.heap.object_kinds(all.objects) & ~kSequences) == 0));
  }

  const Inference& inference_;
  const std::vector<const Instruction*> definitions_;
};

class Finder {
 public:
  explicit Finder(Loop& loop) : loop_(loop), inference_(loop) {
    for (const Function& function : loop.program.functions) {
      if (!function.body.empty() && inference_.behaviours.contains(function.body.data()))
        codes_.emplace_back(function, inference_);
    }
  }

  bool run() {
    std::map<const Instruction*, Formula> formulas;
    for_each_instruction(loop_.body().body, [&](const Instruction& get) {
      if (!reads_setting(get)) return;
      Formula formula;
      if (write_as_born(get, formula) || write_in_copy(get, formula = {}))
        formulas[&get] = std::move(formula);
    });
    rewrite(loop_.body(), loop_.body().body, [&](const Instruction& get, Builder& out) {
      const auto found = formulas.find(&get);
      if (found == formulas.end()) return false;
      std::vector<Register> results;
      for (Instruction& step : found->second) {
        // In a copy's path, a key is the body's own register.
        for (Register& argument : step.arguments)
          argument = step.op == Op::kMove ? argument : results[argument];
        results.push_back(out.value(std::move(step)));
      }
      out.move(get.result, results.back());
      return true;
    });
    return !formulas.empty();
  }

 private:
  bool reads_setting(const Instruction& get) const {
    if (get.op != Op::kGetAttribute && get.op != Op::kGetItem) return false;
    const Behaviour& behaviour = inference_.of(get);
    return get.result != kNoRegister && behaviour.reached && behaviour.unsafe.empty() &&
           !inference_.is_frozen(behaviour.arguments[0]) &&
           inference_.is_frozen(behaviour.result) && !inference_.makes_telling_value(get) &&
           is_never_set(get);
  }

  // Whether what `get` finds in an object is there from that object's birth, or from loop entry.
  bool is_never_set(const Instruction& get) const {
    const Behaviour& behaviour = inference_.of(get);
    const Abstract& owner = behaviour.arguments[0];
    const Value name = body_.name_used(get);
    bool holds = !owner.objects.empty() && !behaviour.has_effect() && !behaviour.runs_job_code &&
                 (get.op == Op::kGetItem || is_plain_attribute(loop_.program, get.name));
    for (const Code& code : codes_) {
      for_each_instruction(code.function.body, [&](const Instruction& step) {
        const Behaviour& other = inference_.of(step);
        // A function's own steps are looked at too.
        if (step.op == Op::kCallFunction || !owner.objects.intersects(other.mutated | other.filled))
          return;
        const Value set = code.name_used(step);
        holds &= (step.op == Op::kSetAttribute || step.op == Op::kSetItem) && name.bound() &&
                 set.bound() && set != name && !other.runs_job_code;
      });
    }
    return holds;
  }

  // Whether a list or a tuple in its place, with the same items, would do for all that read the
  // register.
  bool only_items_are_seen(Register r) const {
    bool holds = true;
    for_each_instruction(loop_.body().body, [&](const Instruction& use) {
      if (std::ranges::count(use.arguments, r) == 0) return;
      holds =
          holds &&
          (use.op == Op::kMove
               ? use.result == kNoRegister || (use.result > r && only_items_are_seen(use.result))
               : use.op == Op::kForEach ||
                     (use.op == Op::kGetItem && inference_.of(use).arguments[1].only(kWhole)) ||
                     (use.op == Op::kCompare && use.name.has(kSearches)) ||
                     (use.op == Op::kCallLibrary &&
                      among(use.name, {Operation::kBisectBisect, Operation::kBisectBisectLeft,
                                       Operation::kBisectBisectRight, Operation::kLen,
                                       Operation::kEnumerate, Operation::kZip})));
    });
    return holds;
  }

  bool may_be_copied(const Instruction& get) const {
    const Abstract& value = inference_.of(get).result;
    const Heap& heap = inference_.heap;
    const auto has_identity = [&](const Abstract& each) {
      return (heap.object_kinds(heap.reach(each)) & ~kinds_of(Kind::kTuple)) != 0 ||
             (heap.everything_in(each).kinds & (kForeign | kBuilt)) != 0;
    };
    return !has_identity(value) ||
           (value.kinds == 0 && heap.object_kinds(value.objects) == kinds_of(Kind::kList) &&
            !has_identity(heap.item(value, nullptr)) && only_items_are_seen(get.result));
  }

  // Whether a record can come to none of the `objects` of an earlier one but through `dict`.
  bool is_only_way(uint32_t dict, const IndexSet& objects) const {
    Abstract reached;
    for (const auto& [step, behaviour] : inference_.behaviours) {
      if (step->op == Op::kLoad) reached.merge(behaviour.result);
    }
    for (IndexSet done = {dict}; !(reached.objects - done).empty();) {
      for (const uint32_t id : reached.objects - done) {
        done.insert(id);
        reached.merge(inference_.heap.contents(inference_.heap[id]));
        reached.merge(inference_.heap[id].factory);
      }
    }
    return !reached.objects.intersects(objects);
  }

  // The fields of the one key at which each record uses the dict. Empty if there is none.
  Fields fields_of_keys(uint32_t dict) const {
    std::optional<Fields> agreed;
    for (const Code& code : codes_) {
      for_each_instruction(code.function.body, [&](const Instruction& step) {
        // A dict's own attributes are its methods.
        const std::vector<Abstract>& arguments = inference_.of(step).arguments;
        if (step.op == Op::kMove ||
            (step.op == Op::kGetAttribute && !arguments[0].objects.contains(dict))) {
          return;
        }
        for (size_t i = 0; i < arguments.size(); ++i) {
          if (!inference_.heap.reach(arguments[i]).contains(dict)) continue;
          const Use use{&step, i};
          const bool is_keyed = use.tests_membership() || use.is(Op::kGetItem) ||
                                use.is(Op::kSetItem) ||
                                use.calls({Operation::kGet, Operation::kSetDefault});
          const Fields own = is_keyed ? code.fields_of_key(use.key()) : Fields();
          agreed = agreed.value_or(own) == own ? own : Fields();
        }
      });
    }
    return agreed.value_or(Fields());
  }

  // Those in which all records that come to one of the objects agree.
  Fields fields_leading_to(const IndexSet& objects) const {
    for (uint32_t id = 0; id < inference_.heap.size(); ++id) {
      if (inference_.heap[id].is(kDicts) && inference_.heap.reach({0, {id}}).intersects(objects) &&
          !objects.contains(id) && is_only_way(id, objects)) {
        return fields_of_keys(id);
      }
    }
    return {};
  }

  // If the loop makes all its owners, and gives each the same.
  bool write_as_born(const Instruction& get, Formula& formula) const {
    const Abstract& owner = inference_.of(get).arguments[0];
    const Value name = body_.name_used(get);
    const Op maker = get.op == Op::kGetItem ? Op::kMakeDict : Op::kMakeObject;
    const Fields fields = fields_leading_to(owner.objects);
    IndexSet born;
    bool is_copy = false;
    bool agree = name.bound() && owner.kinds == 0;
    for (const Code& code : codes_) {
      for_each_instruction(code.function.body, [&](const Instruction& birth) {
        const IndexSet& made = inference_.of(birth).result.objects;
        if (!agree || birth.op != maker || !made.intersects(owner.objects)) return;
        Formula own;
        const Register part = code.part_of(birth, name);
        const Register original = code.copied_into(part);
        is_copy |= original != part;
        agree = code.write(original, fields, own) && (born.empty() || same_code(formula, own));
        formula = std::move(own);
        born.merge(made);
      });
    }
    return agree && (owner.objects - born).empty() &&
           ((formula.back().op == Op::kLoad && !is_copy) || may_be_copied(get));
  }

  // If each step of the way from a variable is as it was at loop entry.
  bool write_in_copy(const Instruction& get, Formula& formula) {
    std::vector<const Instruction*> way = {&get};
    while (way.back() != nullptr && way.back()->op != Op::kLoad) {
      const Instruction& step = *way.back();
      if ((step.op != Op::kGetItem && step.op != Op::kGetAttribute) || !is_never_set(step) ||
          !has_lasting_key(step)) {
        return false;
      }
      way.push_back(body_.source_of(step.arguments[0]));
    }
    if (way.back() == nullptr || !may_be_copied(get)) return false;
    const VariableIndex variable = way.back()->index;
    const Value value = loop_.facts[variable].value;
    if (inference_.rebound.contains(variable) || !value.bound() || holds_nan(value)) return false;
    const auto [copy, is_new] = copies_.try_emplace(variable);
    if (is_new) copy->second = loop_.add_variable(loop_.name_of(variable) + " at first", value);
    Register part = add(formula, {.op = Op::kLoad, .index = copy->second});
    for (way.pop_back(); !way.empty(); way.pop_back()) {
      Instruction step = *way.back();
      step.arguments[0] = part;
      if (step.op == Op::kGetItem)
        step.arguments[1] = add(formula, {.op = Op::kMove, .arguments = {step.arguments[1]}});
      part = add(formula, std::move(step));
    }
    return true;
  }

  // Whether its register still holds it wherever the result is read, and a copy knows it.
  bool has_lasting_key(const Instruction& step) const {
    return step.op != Op::kGetItem ||
           (sole_[step.arguments[1]] != nullptr &&
            inference_.heap.everything_in(inference_.of(step).arguments[1])
                .only(kScalars - kBuilt));
  }

  Loop& loop_;
  const Inference inference_;
  const Code body_{loop_.body(), inference_};
  const std::vector<const Instruction*> sole_ = sole_definitions(loop_.body());
  std::vector<Code> codes_;  // Of the functions that are called.
  std::map<VariableIndex, VariableIndex> copies_;
};

}  // namespace

std::optional<Loop> with_settings_apart(const Loop& original) {
  if (meets_package_values(original)) return std::nullopt;
  Loop loop = original;
  promote_own_variables(loop);
  for (Function& function : loop.program.functions)
    complete_births(loop.program, function);
  return Finder(loop).run() ? std::optional(std::move(loop)) : std::nullopt;
}

}  // namespace chunkwise::analysis
