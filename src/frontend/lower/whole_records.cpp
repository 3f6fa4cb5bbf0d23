#include "frontend/lower/whole_records.h"

#include <algorithm>

#include "analysis/edit.h"
#include "base/codec.h"
#include "base/probe.h"
#include "base/text.h"
#include "program/operations.h"
#include "transform/specialise/specialise.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

using analysis::Abstract;
using analysis::Builder;

// What an instruction does with a mapping that is one of its arguments.
enum class Need : uint8_t { kNothing, kEntry, kKeys, kAll };

Need need_of_library(const Instruction& call, size_t position) {
  if (position >= call.arguments.size() - call.keywords.size()) return Need::kNothing;
  if (call.name == Operation::kZip) return Need::kKeys;
  if (position != 0) return Need::kNothing;
  if (call.name == Operation::kGetattr)
    return call.arguments.size() == 2 || call.arguments.size() == 3 ? Need::kEntry : Need::kNothing;
  if (among(call.name, {Operation::kDict, Operation::kStr, Operation::kRepr}) ||
      call.name == "collections.OrderedDict") {
    return Need::kAll;
  }
  return among(call.name, {Operation::kList, Operation::kTuple, Operation::kSorted, Operation::kLen,
                           Operation::kEnumerate, Operation::kIter, Operation::kReversed})
             ? Need::kKeys
             : Need::kNothing;
}

Need need_of_method(const Instruction& call, size_t position) {
  const size_t count = call.arguments.size() - call.keywords.size();
  if (position == 1 && count == 2)
    return among(call.name, {Operation::kUpdate, Operation::kFormatMap}) ? Need::kAll
                                                                         : Need::kNothing;
  if (position != 0 || !call.keywords.empty()) return Need::kNothing;
  if (call.name == Operation::kGet && (count == 2 || count == 3)) return Need::kEntry;
  if (call.name == Operation::kKeys) return Need::kKeys;
  return among(call.name, {Operation::kItems, Operation::kValues, Operation::kCopy})
             ? Need::kAll
             : Need::kNothing;
}

Need need_of(const Instruction& step, size_t position) {
  switch (step.op) {
    case Op::kGetItem:
      return position == 0 ? Need::kEntry : Need::kNothing;
    case Op::kForEach:
      return Need::kKeys;
    case Op::kCompare:
      return position == 1 && step.name.has(kSearches) ? Need::kKeys : Need::kNothing;
    case Op::kInPlace:
    case Op::kBinary:
      return step.name == Operation::kBitOr && (step.op == Op::kBinary || position == 1)
                 ? Need::kAll
                 : Need::kNothing;
    case Op::kFormat:
      return position == 0 ? Need::kAll : Need::kNothing;
    case Op::kCallLibrary:
      return need_of_library(step, position);
    case Op::kCallMethod:
      return need_of_method(step, position);
    default:
      return Need::kNothing;
  }
}

bool holds_record(const Value& value) {
  return value.kind() == Kind::kRecord || std::ranges::any_of(value.items(), holds_record);
}

bool holds_record_type(const std::optional<HeldShape>& held) {
  const auto is_record = [](const Shape& shape) { return shape.kind == Kind::kRecord; };
  return held && (has_shape(held->key, is_record) || has_shape(held->value, is_record));
}

bool may_have_records(const LoweredLoop& lowered) {
  bool found =
      holds_record_type(lowered.source) ||
      std::ranges::count(lowered.program.classes, ClassKind::kSecondRecord, &Class::kind) > 0;
  for_each_instruction(lowered.program.functions[lowered.program.body].body,
                       [&](const Instruction& step) { found |= step.op == Op::kRecord; });
  return found || std::ranges::any_of(lowered.facts, [](const VariableFacts& facts) {
           return holds_record_type(facts.held) || holds_record(facts.value);
         });
}

// Rewrites one function.
class Speller {
 public:
  Speller(Program& program, FunctionIndex index, const analysis::Survey& survey)
      : program_(program),
        function_(program.functions[index]),
        heap_(survey.inference.heap),
        types_(survey.registers_of(index)) {
    const auto definitions = analysis::sole_definitions(function_);
    for (Register r = 0; r < definitions.size(); ++r) {
      const Instruction* source = definitions[r];
      while (source != nullptr && source->op == Op::kMove && source->arguments[0] != r) {
        source = definitions[source->arguments[0]];
      }
      constants_.push_back(source != nullptr ? source->constant : Value());
      if (source != nullptr && source->op == Op::kRecord) current_.insert(r);
    }
  }

  bool reads_by_name = false;  // A kept record, by a name that is not a constant.

  // As spell_out_records.
  bool run() {
    analysis::rewrite(function_, function_.body, [&](Instruction& step, Builder& out) {
      const std::vector<Register> arguments = step.arguments;
      // `getattr` may have been given a name that the source does not spell out.
      if (step.op == Op::kGetAttribute && (types_[arguments[0]].kinds & analysis::kRecord) != 0) {
        const std::optional<ColumnIndex> column = program_.schema.find(step.name);
        has_columns_ &= !column || std::ranges::count(program_.record_columns, *column) > 0;
      }
      for (size_t i = 0; i < arguments.size(); ++i) {
        const Need need = need_of(step, i);
        const std::optional<Record> record =
            need != Need::kNothing ? record_in(arguments[i]) : std::nullopt;
        if (!record || !acts_as_dict(step, *record, types_[arguments[0]]) ||
            (step.op == Op::kBinary && i == 0 && may_be_asked_first(arguments[1]))) {
          continue;
        }
        CW_PROBE("frontend.whole_records");
        if ((types_[record->reg].kinds & analysis::kNone) != 0)
          out.branch(out.compare(record->reg, "is", out.constant(Value::none())),
                     [&] { out.stop(); });
        if (need == Need::kEntry) return read_entry(step, *record, out), true;
        step.arguments[i] = as_dict(*record, need, out);
      }
      return false;
    });
    return has_columns_;
  }

 private:
  struct Record {
    Register reg = kNoRegister;
    std::vector<Value> names;
    bool is_second = false;
  };

  // None unless the register holds nothing but records of one table, or None.
  std::optional<Record> record_in(Register r) const {
    const Abstract& type = types_[r];
    Record record{.reg = r, .is_second = !type.objects.empty()};
    if ((type.kinds & ~analysis::kNone) != (record.is_second ? 0 : analysis::kRecord)) return {};
    if (!record.is_second) {
      for (const Column& column : program_.schema.columns) {
        record.names.push_back(Value::str(column.name));
      }
      return record;
    }
    const uint32_t index = heap_[*type.objects.begin()].index;
    const auto is_of_table = [&](uint32_t id) {
      return heap_[id].kind == Kind::kObject && heap_[id].index == index &&
             program_.classes[index].kind == ClassKind::kSecondRecord;
    };
    if (!std::ranges::all_of(type.objects, is_of_table)) return {};
    std::ranges::transform(program_.classes[index].fields, std::back_inserter(record.names),
                           Value::str);
    return record;
  }

  // A column hides a method of its name. A set makes room for all the keys of a plain dict at once.
  bool acts_as_dict(const Instruction& step, const Record& record, const Abstract& first) const {
    return step.op != Op::kCallMethod ||
           (std::ranges::count(record.names, Value::str(step.name)) == 0 &&
            (heap_.object_kinds(first.objects) & analysis::kSets) == 0);
  }

  // The right operand is, if its class derives from the left one's: from dict, but not a record's.
  bool may_be_asked_first(Register right) const {
    return !record_in(right) &&
           (heap_.object_kinds(types_[right].objects) & ~analysis::kinds_of(Kind::kDict)) != 0;
  }

  Register read_column(const Record& record, ColumnIndex column, Builder& out) {
    if (current_.contains(record.reg)) return out.value({.op = Op::kField, .index = column});
    has_columns_ &= record.is_second || std::ranges::count(program_.record_columns, column) > 0;
    return out.value({.op = Op::kGetAttribute,
                      .arguments = {record.reg},
                      .name = std::string(record.names[column].text())});
  }

  Register read_by_name(const Record& record, Register name, Builder& out) {
    const auto known = std::ranges::find(record.names, constants_[name]);
    if (known != record.names.end()) return read_column(record, known - record.names.begin(), out);
    if (current_.contains(record.reg))
      return out.value({.op = Op::kFieldByName, .arguments = {name}});
    reads_by_name |= !record.is_second;
    std::vector<Value> kept;
    for (const ColumnIndex column : program_.record_columns) {
      kept.push_back(Value::str(program_.schema.columns[column].name));
    }
    return out.value({.op = Op::kFieldByName,
                      .arguments = {name, record.reg},
                      .constant = Value::tuple(record.is_second ? record.names : kept)});
  }

  void read_entry(const Instruction& lookup, const Record& record, Builder& out) {
    const Register name = lookup.arguments[1];
    const auto read = [&] { out.move(lookup.result, read_by_name(record, name, out)); };
    if (lookup.op == Op::kCallLibrary || std::ranges::count(record.names, constants_[name]) > 0 ||
        (lookup.op == Op::kGetItem && !constants_[name].bound())) {
      return read();
    }
    // At any other key it does what an empty dict would.
    out.branch(
        out.compare(name, "in", out.constant(Value::of_items(Kind::kFrozenSet, record.names))),
        read, [&] {
          Instruction missing = lookup;
          missing.arguments[0] = out.value({.op = Op::kMakeDict});
          out.keep(std::move(missing));
        });
  }

  Register as_dict(const Record& record, Need need, Builder& out) {
    Instruction dict{.op = Op::kMakeDict};
    const Register unread = out.constant(Value::none());
    for (ColumnIndex column = 0; column < record.names.size(); ++column) {
      dict.arguments.push_back(out.constant(record.names[column]));
      dict.arguments.push_back(need == Need::kAll ? read_column(record, column, out) : unread);
    }
    return out.value(std::move(dict));
  }

  const Program& program_;
  Function& function_;
  const analysis::Heap& heap_;
  // These three go by the registers that the function had at first.
  const std::vector<Abstract> types_;
  std::vector<Value> constants_;
  analysis::IndexSet current_;
  bool has_columns_ = true;
};

}  // namespace

SpeltOut spell_out_records(LoweredLoop& lowered,
                           const std::function<const analysis::Survey&()>& get_survey) {
  if (!may_have_records(lowered)) return SpeltOut::kUnchanged;
  const analysis::Survey& survey = get_survey();
  const Bytes before = encode(lowered.program);
  bool reads_by_name = false;
  for (FunctionIndex index = 0; index < lowered.program.functions.size(); ++index) {
    Speller speller(lowered.program, index, survey);
    if (!speller.run()) return SpeltOut::kImpossible;
    reads_by_name |= speller.reads_by_name;
  }
  if (reads_by_name && analysis::columns_named(analysis::Loop(lowered)).size() !=
                           lowered.program.record_columns.size()) {
    return SpeltOut::kImpossible;
  }
  return encode(lowered.program) == before ? SpeltOut::kUnchanged : SpeltOut::kChanged;
}

}  // namespace chunkwise
