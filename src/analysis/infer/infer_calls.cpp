// The types and effects of calls: the job's own functions, and the library's.
#include <fmt/format.h>

#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

// What the functions give that may leave their work to an object's operators.
constexpr Yield kOfNumbers[] = {Yield::kNumber, Yield::kAnyInt, Yield::kWideInt, Yield::kScalars,
                                Yield::kScalar};

// The kinds that adding up or averaging these numbers may give.
Kinds numeric_result(Kinds operands) {
  return kInts | (operands & kScalars & ~kNone);
}

// Whether the instruction neither hashes its operands nor asks if they are equal.
bool is_blind_to_identity(const Instruction& instruction) {
  const Op op = instruction.op;
  return op == Op::kIf || op == Op::kUnary || op == Op::kBinary || op == Op::kInPlace ||
         op == Op::kFormat || instruction.name == "builtins.bool";
}

// A closure, getter or bound method that the loop makes. Nothing tells one from the next.
bool is_nameless_callable(const Object& object, const Program& program) {
  if (object.kind == Kind::kFunction) return !program.functions[object.index].is_live;
  return object.kind == Kind::kBuilt &&
         (object.name.starts_with("operator.") || object.name.starts_with("."));
}

// Whether the instruction could tell a copy of an instance from the original. `is_operand` is false
// for one inside a container.
bool may_go_by_identity(const Instruction& instruction, const Class& type, bool is_operand) {
  const std::string& name = instruction.name;
  const bool orders = name.starts_with("heapq.") || name.starts_with("bisect.") ||
                      is_among(name, "< <= > >= sort builtins.sorted builtins.min builtins.max");
  if (is_blind_to_identity(instruction) || (orders && type.methods.contains("__lt__")))
    return false;
  if (!type.methods.contains("__eq__") &&
      (type.kind == ClassKind::kPlain || (type.kind == ClassKind::kDataclass && !type.equality))) {
    return true;
  }
  // A container tries identity before `__eq__`, and its copy hashes and compares the keys anew.
  return type.kind != ClassKind::kEnum &&
         (type.methods.contains("__eq__") || type.methods.contains("__hash__")) &&
         !(is_operand && is_among(name, "== != builtins.len builtins.str builtins.repr"));
}

// Whether the inference of a function that works on containers allows for this keyword. It looks
// for other arguments by their positions.
bool is_followed(std::string_view function, std::string_view keyword) {
  return is_among(keyword,
                  "key reverse default start strict r repeat fillvalue n method lo hi maxlen") ||
         is_among(
             function,
             "builtins.dict collections.Counter collections.OrderedDict collections.defaultdict "
             "collections.deque heapq.nlargest heapq.nsmallest re.finditer");
}

bool is_question(std::string_view method) {
  return is_among(method,
                  "__str__ __repr__ __format__ __bool__ __len__ __hash__ __eq__ __ne__ __lt__ "
                  "__le__ __gt__ __ge__");
}

}  // namespace

bool is_among(std::string_view word, std::string_view words) {
  for (size_t at = words.find(word); at != std::string_view::npos; at = words.find(word, at + 1)) {
    const size_t end = at + word.size();
    if ((at == 0 || words[at - 1] == ' ') && (end == words.size() || words[end] == ' '))
      return true;
  }
  return false;
}

std::optional<Yield> yield_of(Op op, std::string_view name) {
  const OperationTraits* const traits = find_operation(op, name);
  if (traits == nullptr || traits->has(kFollowed)) return std::nullopt;
  return traits->yields;
}

Abstract Inferrer::Call::at(size_t position, const std::string& keyword) const {
  if (position < positional.size()) return positional[position];
  const auto found = keywords.find(keyword);
  return found == keywords.end() ? Abstract{} : found->second;
}

const Value* Inferrer::Call::constant(size_t position) const {
  return position < constants.size() ? constants[position] : nullptr;
}

Abstract Inferrer::Call::all() const {
  Abstract result;
  for (const Abstract& argument : positional) {
    result.merge(argument);
  }
  for (const auto& [name, argument] : keywords) {
    result.merge(argument);
  }
  return result;
}

Inferrer::Call Inferrer::Call::without_first() const {
  Call rest = *this;
  if (!positional.empty()) rest.positional.erase(rest.positional.begin());
  if (!constants.empty()) rest.constants.erase(rest.constants.begin());
  return rest;
}

Abstract Inferrer::call_value(const Abstract& callee, const Call& call) {
  if ((callee.kinds & ~kNone) != 0) refuse("it calls a value that is not known to be pure");
  Abstract result;
  for (const uint32_t id : callee.objects) {
    const Object& object = heap_[id];
    if (object.kind == Kind::kLibrary) {
      result.merge(call_library(object.name, call));
    } else if (object.kind == Kind::kFunction && call.keywords.empty()) {
      std::vector<Abstract> arguments;
      for (uint32_t i = 0; i < loop_.program.functions[object.index].captures; ++i) {
        const Value position = Value::integer(i);
        arguments.push_back(heap_.item(object, &position));
      }
      arguments.insert(arguments.end(), call.positional.begin(), call.positional.end());
      result.merge(call_function(object.index, arguments));
    } else if (object.kind == Kind::kBuilt && object.name.starts_with("operator.")) {
      Abstract part = heap_.everything_in(call.all());
      result_.reads_whole_records |= (part.kinds & kRecord) != 0;
      part.kinds |= kScalars;
      result.merge(part);
      result.merge(holding(Kind::kTuple, part, 2));
      if ((heap_.object_kinds(part.objects) & kinds_of(Kind::kDefaultDict)) != 0) {
        refuse("it looks into a defaultdict through operator.itemgetter");
      }
    } else if (object.name.starts_with(".")) {
      Call bound = call;
      bound.positional.insert(bound.positional.begin(), object.factory);
      bound.constants.clear();
      result.merge(call_method(object.name.substr(1), bound));
    } else if (object.name == "class" && object.at_entry) {
      result.merge(instantiate(object.index, call));
    } else {
      refuse("it calls a class or object that could not be followed");
    }
  }
  now_->may_raise = true;
  return result;
}

// The front end spells out the making of other objects.
Abstract Inferrer::instantiate(uint32_t class_index, const Call& call) {
  const Class& type = loop_.program.classes[class_index];
  if (type.kind == ClassKind::kException && type.methods.empty() && call.all().objects.empty())
    return {kForeign};
  if (type.kind != ClassKind::kEnum || type.methods.contains("_missing_")) {
    return refuse(fmt::format("it makes a `{}` in a way that could not be followed", type.name)),
           Abstract{};
  }
  const auto [members, is_new] = constants_.try_emplace(instruction_);
  for (const auto& [name, member] : type.constants) {
    if (is_new && member.kind() == Kind::kObject) members->second.merge(heap_.describe(member));
  }
  return members->second;
}

Abstract Inferrer::call_function(FunctionIndex index, std::span<const Abstract> arguments) {
  const Function& function = loop_.program.functions[index];
  if (arguments.size() != function.captures + function.parameters) {
    return refuse(fmt::format("it calls `{}` with other arguments than it names", function.name)),
           Abstract{};
  }
  Frame& frame = frames_[index];
  heap_.mark(frame.called);
  frame.parameters.resize(arguments.size());
  for (size_t i = 0; i < arguments.size(); ++i) {
    heap_.grow(frame.parameters[i], arguments[i]);
  }
  now_->runs_job_code = true;
  now_->mutated.merge(frame.summary.mutated);
  now_->loads.merge(frame.summary.loads);
  now_->stores.merge(frame.summary.stores);
  if (!frame.summary.unsafe.empty()) refuse(frame.summary.unsafe);
  return frame.result;
}

Abstract Inferrer::apply_key(const Abstract& function, const Abstract& item) {
  Abstract key = call_value(function, {.positional = {item}});
  if (function.objects.empty() || (function.kinds & kNone) != 0) key.merge(item);
  run_special_methods(key);
  const auto is_new_with_nan = [&](uint32_t id) {
    return !heap_[id].at_entry && heap_.may_hold_nan({0, {id}});
  };
  if (std::ranges::count_if(key.objects, is_new_with_nan) > 1) meetings_.insert(instruction_);
  return key;
}

bool Inferrer::can_see(const Abstract& callable, uint32_t object) const {
  Abstract visible = callable;
  for (const uint32_t id : heap_.reach(callable)) {
    if (heap_[id].kind != Kind::kFunction) continue;
    for (const VariableIndex variable : frames_[heap_[id].index].summary.loads) {
      visible.merge(result_.variables[variable]);
    }
  }
  return heap_.reach(visible).contains(object);
}

bool Inferrer::has_lasting_effect(FunctionIndex function, const Abstract& reached) {
  const Behaviour& summary = frames_[function].summary;
  return !summary.stores.empty() || std::ranges::any_of(summary.mutated, [&](uint32_t id) {
    return heap_[id].at_entry || reached.objects.contains(id);
  });
}

// Python calls these by itself, so an operation on an object may run any of them.
Abstract Inferrer::run_special_methods(const Abstract& operands) {
  const Abstract everything = operands.objects.empty() ? operands : heap_.everything_in(operands);
  if (!is_blind_to_identity(*instruction_))
    heap_.mark(result_.compared, everything.kinds & (kForeign | kBuilt));
  Abstract result;
  for (const uint32_t id : everything.objects) {
    const auto holds_it = [&](uint32_t other) {
      return heap_.contents(heap_[other]).objects.contains(id);
    };
    // No comparison looks at a defaultdict's factory.
    if (is_nameless_callable(heap_[id], loop_.program) && !is_blind_to_identity(*instruction_) &&
        (operands.objects.contains(id) || std::ranges::any_of(everything.objects, holds_it))) {
      refuse("it compares or hashes a function that is made in the loop; make it before the loop");
    }
    if (heap_[id].kind != Kind::kObject) continue;
    const Class& type = loop_.program.classes[heap_[id].index];
    if (may_go_by_identity(*instruction_, type, operands.objects.contains(id))) {
      refuse(fmt::format("it compares or hashes `{}` objects by their identity", type.name));
    }
    const Op op = instruction_->op;
    for (const auto& [name, method] : type.methods) {
      if (!name.starts_with("__") || is_among(name, "__init__ __post_init__ __call__")) continue;
      // The front end inlines these, but for where `in` or the library goes through the object.
      const bool may_walk =
          op == Op::kCallMethod || instruction_->name.ends_with("in") ||
          instruction_->name == "%" ||
          (op == Op::kCallLibrary && !is_among(instruction_->name, "builtins.bool builtins.len"));
      if (!may_walk && is_among(name, "__getitem__ __setitem__ __contains__ __iter__")) continue;
      const Function& function = loop_.program.functions[method];
      std::vector<Abstract> arguments(function.captures + function.parameters, operands);
      for (size_t i = 0; i < arguments.size(); ++i) {
        if (i == 0 || !operands.objects.contains(id)) arguments[i] = {0, {id}};
      }
      result.merge(call_function(method, arguments));
      // A piece may ask such a question more or less often than CPython, or ask it of a copy.
      if (is_question(name) && has_lasting_effect(method, everything)) {
        refuse(fmt::format("`{}.{}` changes something", type.name, name));
      }
    }
  }
  return result;
}

// The value is turned into text.
void Inferrer::render(const Abstract& value) {
  const Abstract everything = heap_.everything_in(value);
  const Program& program = loop_.program;
  bool exact = (everything.kinds & kUnprintable) == 0;
  if ((everything.kinds & kRecord) != 0) {
    result_.reads_whole_records = true;
    exact &= program.record_columns.size() == program.record_schema().columns.size();
  }
  for (const uint32_t id : everything.objects) {
    const Object& object = heap_[id];
    exact &= object.is(kSequences | kDicts | kinds_of(Kind::kObject)) &&
             object.kind != Kind::kDefaultDict;
    if (object.kind != Kind::kObject) continue;
    const Class& type = program.classes[object.index];
    exact &= type.kind == ClassKind::kNamedTuple || type.kind == ClassKind::kEnum ||
             type.methods.contains("__repr__") || type.methods.contains("__str__");
  }
  if ((heap_.object_kinds(everything.objects) & kSets) != 0) refuse(kUnknownSetOrder);
  if (!exact) refuse("it turns a record or object into text; name the fields instead");
  run_special_methods(value);
}

Abstract Inferrer::library_result(Yield yields, const Call& call) {
  // A match or a parsed URL counts as bytes too if it was made from them, as its parts then do.
  const Kinds bytes = heap_.everything_in(call.all()).kinds & kBytes;
  switch (yields) {
    case Yield::kBool:
      return {kBool};
    case Yield::kInt:
      return {kInt};
    case Yield::kAnyInt:
    case Yield::kWideInt:
      return {kInts};
    case Yield::kFloat:
      return {kFloat};
    case Yield::kStr:
      return {kStr | (call.all().kinds & kBytes)};
    case Yield::kText:
      return {kStr | bytes};
    case Yield::kBytes:
      return {kBytes};
    case Yield::kDecimal:
      return {kDecimal};
    case Yield::kNumber:
      return {numeric_result(heap_.everything_in(call.all()).kinds) | kFloat};
    case Yield::kOwnKind:
      return {(call.at(0).kinds & ~kNone) | ((call.at(0).kinds & kBool) != 0 ? kInt : 0)};
    case Yield::kBuilt:
    case Yield::kZone:
      return {kBuilt};
    case Yield::kDate:
      return {kinds_of(Kind::kDate)};
    case Yield::kMoment:
      return {kMoments | kBuilt};
    case Yield::kTimedelta:
      return {kTimedelta};
    case Yield::kForeign:
      return {kForeign | bytes};
    case Yield::kHash:
      return {kForeign | kUnprintable};
    case Yield::kMatch:
      return {kForeign | kNone | bytes};
    case Yield::kStrings:
      return holding(Kind::kList, {kStr | bytes |
                                   (call.at(0).only(kStr | kNone) && call.positional.size() == 1 &&
                                            call.keywords.empty()
                                        ? 0
                                        : kNone)});
    case Yield::kScalars:
      return holding(Kind::kTuple, {kScalars});
    case Yield::kGroup:
    case Yield::kGroups: {
      // For a group that took no part, findall gives empty text.
      Abstract group{(yields == Yield::kGroup ? kNone : 0) | kStr | (call.all().kinds & kBytes)};
      group.merge(holding(Kind::kTuple, group));
      return yields == Yield::kGroup ? group : holding(Kind::kList, group);
    }
    case Yield::kJson: {
      Abstract any{kScalars};
      for (const Kind kind : {Kind::kList, Kind::kDict}) {
        any.merge(holding(kind, {}));
      }
      for (const uint32_t id : any.objects) {
        heap_.put(id, nullptr, any);
        heap_.add_key(id, {kStr | bytes});
      }
      return any;
    }
    default:
      return {kScalars};
  }
}

// A function of numbers returns whatever an object's operators do. One that `picks`, as a median
// does, may also return an item as it is.
Abstract Inferrer::passed_through(const Call& call, bool picks) {
  Abstract operands = picks ? heap_.iterated(call.at(0, "data")) : Abstract{};
  operands.merge(call.at(SIZE_MAX, "start"));
  for (const uint32_t id : call.all().objects) {
    if (heap_[id].kind == Kind::kObject) operands.objects.insert(id);
  }
  Abstract members;
  for (const uint32_t id : operands.objects) {
    const Class* type =
        heap_[id].kind == Kind::kObject ? &loop_.program.classes[heap_[id].index] : nullptr;
    if (type == nullptr || !type->methods.empty() ||
        (type->kind != ClassKind::kEnum && !call.at(0).objects.contains(id))) {
      refuse("it gives lists or objects to a function of numbers");
    } else if (type->kind == ClassKind::kEnum) {
      members.objects.insert(id);
    }
  }
  if (!picks) return {};
  members.kinds = heap_.operand_kinds(members);
  return members;
}

Abstract Inferrer::call_library(const std::string& name, const Call& call) {
  for (const auto model : {&Inferrer::construct, &Inferrer::reduce, &Inferrer::transform,
                           &Inferrer::use_sorted_list}) {
    const std::optional<Abstract> result = (this->*model)(name, call);
    if (!result) continue;
    for (const auto& [keyword, value] : call.keywords) {
      if (!is_followed(name, keyword))
        refuse(fmt::format("it passes `{}` to `{}` by keyword", keyword, name));
    }
    return *result;
  }
  if (const auto yields = yield_of(Op::kCallLibrary, name)) {
    // These go by identity in Python, and by what they are made of in a piece.
    if (is_among(name, "string.Template struct.Struct") && (result_.compared & kBuilt) != 0)
      refuse(fmt::format("it may compare a `{}` that it makes; make it before the loop", name));
    const Abstract arguments = call.all();
    if (is_among(name, "builtins.abs builtins.round") && arguments.only(kNumbers | kNone) &&
        !call.positional.empty()) {
      cannot_raise(name == "builtins.abs" && call.positional.size() == 1 &&
                   arguments.only(kNumbers));
      if (name == "builtins.round" && call.positional.size() + call.keywords.size() == 1) {
        return {kInts};
      }
      const Kinds operand = call.at(0).kinds;
      const bool whole = (operand & kWhole) != 0 || (call.at(1, "ndigits").kinds & kNone) != 0;
      return {(operand & (kFloat | kHuge)) | (whole ? kInt : 0)};
    }
    Abstract result;
    for (const uint32_t id : arguments.objects) {
      if (name == "json.dumps" && heap_[id].name == "builtins.str") continue;
      if (name.starts_with("hmac.") && heap_[id].name.starts_with("hashlib.")) continue;
      const bool is_zone =
          heap_[id].name.starts_with("datetime.") || heap_[id].name == "datetime.UTC";
      if (heap_[id].is(kinds_of(kIterator, kRange))) {
        render(in_order({0, {id}}));
      } else if (!is_zone && !heap_[id].name.starts_with("decimal.")) {
        render({0, {id}});
      }
    }
    if (*yields == Yield::kStr || *yields == Yield::kText) render({arguments.kinds});
    result = library_result(*yields, call);
    // These may return what they are given: a default, a start, or a lone item.
    if (is_among(name,
                 "unicodedata.name unicodedata.digit unicodedata.decimal unicodedata.numeric"))
      result.merge(call.at(1));
    if (name == "math.prod") result.kinds |= call.at(SIZE_MAX, "start").kinds;
    if (name == "statistics.median") result.kinds |= heap_.iterated(call.at(0, "data")).kinds;
    if (name == "html.unescape") result.merge(call.at(0, "s"));
    // These take whatever is false for empty bytes, and may return it as it is.
    if (name.starts_with("urllib.parse.url") && name != "urllib.parse.urlencode") {
      const Abstract given = name == "urllib.parse.urljoin" || *yields != Yield::kText
                                 ? arguments
                                 : heap_.iterated(arguments);
      if (!given.only(kStr)) result.kinds |= kBytes;
      if (!given.only(kStr) && *yields == Yield::kText) result.merge(given);
    }
    if (name.starts_with("calendar.") && *yields == Yield::kInt)
      result.kinds |= heap_.everything_in(arguments).kinds & (kFloat | kDecimal | kBuilt | kHuge);
    if (std::ranges::count(kOfNumbers, *yields) > 0) {
      result.merge(passed_through(call, *yields == Yield::kNumber));
    }
    return result;
  }
  for (const std::string_view type :
       {"builtins.str.", "builtins.bytes.", "builtins.list.", "builtins.dict.", "builtins.set."}) {
    if (name.starts_with(type)) return call_method(name.substr(type.size()), call);
  }
  const std::string_view shown = name.starts_with("builtins.") ? name.c_str() + 9 : name.c_str();
  return refuse(fmt::format("it calls `{}`, which is not known to be pure", shown)), Abstract{};
}

std::optional<Abstract> Inferrer::construct(const std::string& name, const Call& call) {
  static const std::map<std::string, Kind> kKinds = {
      {"builtins.list", Kind::kList},
      {"builtins.tuple", Kind::kTuple},
      {"builtins.set", Kind::kSet},
      {"builtins.frozenset", Kind::kFrozenSet},
      {"builtins.dict", Kind::kDict},
      {"builtins.dict.fromkeys", Kind::kDict},
      {"builtins.slice", Kind::kBuilt},
      {"collections.deque", Kind::kDeque},
      {"collections.OrderedDict.fromkeys", Kind::kOrderedDict},
      {"collections.Counter", Kind::kCounter},
      {"collections.OrderedDict", Kind::kOrderedDict},
      {"collections.defaultdict", Kind::kDefaultDict}};
  if (name == "copy.copy" || name == "copy.deepcopy") {
    // A deep copy shares nothing, but holds the same kinds of things along the same paths.
    Abstract result{call.at(0).kinds};
    const auto clone = [&](const Abstract& value) {
      Abstract copy{value.kinds};
      for (const uint32_t id : value.objects) {
        const Object& object = heap_[id];
        const bool shared = !object.is(kSequences | kSets | kDicts | kinds_of(Kind::kObject));
        copy.objects.insert(shared || !object.at_entry ? id
                                                       : fresh(object.kind, id + 8, object.index));
      }
      return copy;
    };
    if (name == "copy.copy") {
      for (const uint32_t id : call.at(0).objects) {
        result.merge(copy_of(id));
      }
      return result;
    }
    for (const uint32_t id : heap_.reach(call.at(0))) {
      const uint32_t copy = *clone({0, {id}}).objects.begin();
      heap_.mark(heap_[copy].scrambled);
      heap_.mark(heap_[copy].layout_lost);
      if (copy == id) continue;
      const Object original = heap_[id];
      for (const Object::Part& part : original.parts) {
        heap_.put(copy, original.shifts ? nullptr : &part.key, clone(part.value), part.from_birth);
      }
      heap_.put(copy, nullptr, clone(original.rest));
      heap_.add_key(copy, original.keys);
      heap_.grow(heap_[copy].factory, original.factory);
      heap_[copy].length = original.length;
    }
    return clone(call.at(0));
  }
  const auto found = kKinds.find(name);
  if (found == kKinds.end()) return std::nullopt;
  const Kind kind = found->second;
  const Abstract result = holding(kind, {});
  const uint32_t id = *result.objects.begin();
  cannot_raise(call.positional.empty() && call.keywords.empty());
  if (!now_->may_raise) heap_[id].length = 0;
  heap_[id].born_in_order = kind == Kind::kSet && !now_->may_raise;

  if (name.ends_with(".fromkeys")) {
    run_special_methods(in_order(call.at(0)));
    heap_.add_key(id, in_order(call.at(0)));
    heap_.put(id, nullptr, call.positional.size() > 1 ? call.at(1) : Abstract{kNone});
    if (!heap_.mutable_reach(call.at(1)).empty()) refuse("its keys share one list or dict");
  } else if (kind == Kind::kDefaultDict) {
    heap_.grow(heap_[id].factory, call.at(0));
    update_dict(id, call.without_first());
  } else if (heap_[id].is(kDicts)) {
    update_dict(id, call);
  } else if (heap_[id].is(kSets)) {
    run_special_methods(heap_.iterated(call.at(0)));
    heap_.put(id, nullptr, heap_.iterated(call.at(0)));
    heap_[id].derived = true;
    take_layout(id, call.at(0));
    for (const uint32_t source : call.at(0).objects) {
      if (!heap_[source].is(kSets)) in_order({0, {source}});
    }
  } else if (kind != Kind::kBuilt) {
    heap_.put(id, nullptr, in_order(call.at(0, "iterable")));
    heap_[id].bounded = kind == Kind::kDeque && !call.at(1, "maxlen").empty();
  }
  return result;
}

// Functions whose result is one value, or one sorted list.
std::optional<Abstract> Inferrer::reduce(const std::string& name, const Call& call) {
  const Abstract first = call.at(0);
  const Abstract key = call.at(SIZE_MAX, "key");
  // The items of an iterable whose order cannot show if they are totally ordered.
  const auto unordered = [&](const Abstract& iterable, bool blind) {
    Abstract items = heap_.iterated(iterable);
    blind &= (heap_.object_kinds(heap_.reach(items)) & ~kinds_of(Kind::kTuple)) == 0;
    for (const uint32_t id : iterable.objects) {
      if (!blind || !heap_[id].is(kSets)) in_order({0, {id}});
    }
    return items;
  };

  if (name == "builtins.len") {
    for (const uint32_t id : first.objects) {
      if (heap_[id].kind == Kind::kObject) run_special_methods({0, {id}});
    }
    cannot_raise(call.positional.size() == 1 && (first.kinds & ~(kStr | kBytes)) == 0 &&
                 (heap_.object_kinds(first.objects) & ~(kSequences | kSets | kDicts)) == 0);
    return Abstract{kInt};
  }
  if (name == "builtins.bool") return unary("bool", first);
  if (name == "builtins.type" && call.positional.size() == 1) {
    const Abstract type = holding(Kind::kBuilt, {});
    heap_[*type.objects.begin()].name = "class";

    return type;
  }
  if (name == "builtins.hash") {
    // Other hashes depend on an address.
    const Abstract hashed = heap_.everything_in(first);
    const bool is_stable = (hashed.kinds & ~(kWhole | kStr | kBytes)) == 0 &&
                           (heap_.object_kinds(hashed.objects) & ~kinds_of(Kind::kTuple)) == 0;
    return is_stable ? std::optional(Abstract{kInt}) : std::nullopt;
  }
  if (name == "builtins.isinstance") return Abstract{kBool};
  if (name == "builtins.any" || name == "builtins.all") {
    return unary("bool", unordered(first, true)), cannot_raise(false), Abstract{kBool};
  }
  if (name == "builtins.min" || name == "builtins.max") {
    Abstract items;
    if (call.positional.size() == 1) items = unordered(first, key.empty());
    for (size_t i = 0; call.positional.size() > 1 && i < call.positional.size(); ++i) {
      items.merge(call.positional[i]);
    }
    apply_key(key, items);
    cannot_raise(call.positional.size() > 1 && call.keywords.empty() && items.only(kNumbers));
    items.merge(call.at(SIZE_MAX, "default"));
    return items;
  }
  if (name == "builtins.sum") {
    Abstract items = unordered(first, heap_.iterated(first).only(kWhole));
    items.merge(call.at(1, "start"));
    if (!items.objects.empty()) refuse("it adds up lists or objects with sum()");
    return Abstract{numeric_result(items.kinds) | call.at(1, "start").kinds};
  }
  if (name == "builtins.sorted" || name == "heapq.nlargest" || name == "heapq.nsmallest") {
    const bool sorts = name == "builtins.sorted";
    const Abstract function = sorts ? key : call.at(2, "key");
    const Abstract items = unordered(sorts ? first : call.at(1, "iterable"), function.empty());
    apply_key(function, items);
    // Whether CPython copies the items before it takes their keys depends on their number.
    for (const uint32_t id : sorts ? IndexSet() : heap_.reach(call.at(1, "iterable"))) {
      if (heap_[id].kind == Kind::kList && now_->mutated.contains(id))
        refuse(fmt::format("the key of `{}` may change the list that it is given", name));
    }
    return holding(Kind::kList, items);
  }
  if (is_among(name, "statistics.mode statistics.multimode")) run_special_methods(in_order(first));
  if (is_among(name, "statistics.median_low statistics.median_high statistics.mode")) {
    return in_order(first);
  }
  if (name == "statistics.multimode") return holding(Kind::kList, in_order(first));
  if (name == "statistics.quantiles") {
    return holding(Kind::kList, {numeric_result(in_order(first).kinds) | kFloat});
  }
  if (name == "builtins.next") {
    Abstract item = in_order(first);
    item.merge(call.at(1));
    return item;
  }
  if (name == "builtins.getattr" && first.only(kRecord) &&
      loop_.program.record_columns.size() == loop_.program.record_schema().columns.size()) {
    result_.reads_whole_records = true;
    Abstract value = call.at(2);
    for (const Column& column : loop_.program.record_schema().columns) {
      value.kinds |= kinds_of_column(column);
    }
    return value;
  }
  return std::nullopt;
}

// Functions that make iterators, and the operators as functions.
std::optional<Abstract> Inferrer::transform(const std::string& name, const Call& call) {
  static const std::map<std::string, std::string> kOperators = {
      {"add", "+"}, {"sub", "-"}, {"mul", "*"}, {"truediv", "/"}, {"floordiv", "//"}, {"mod", "%"},
      {"lt", "<"},  {"le", "<="}, {"gt", ">"},  {"ge", ">="},     {"eq", "=="},       {"ne", "!="}};
  if (name.starts_with("operator.") && call.positional.size() == 2) {
    if (const auto found = kOperators.find(name.substr(9)); found != kOperators.end()) {
      const std::string& symbol = found->second;
      return is_among(symbol, "+ - * / // %") ? binary(symbol, call, false)
                                              : compare(symbol, call.at(0), call.at(1));
    }
  }
  if (name == "operator.itemgetter") {
    const Abstract getter = holding(Kind::kBuilt, {});
    heap_[*getter.objects.begin()].name = name;
    return getter;
  }
  const auto iterator = [&](const Abstract& items) { return holding(kIterator, items); };
  const auto columns = [&](size_t from) {
    std::vector<Abstract> items;
    for (size_t i = from; i < call.positional.size(); ++i) {
      items.push_back(in_order(call.positional[i]));
    }
    return items;
  };
  if (name == "builtins.range") {
    const Abstract range = holding(kRange, {kInt | (call.all().kinds & kHuge)});
    cannot_raise(call.keywords.empty() && !call.positional.empty() && call.positional.size() < 3 &&
                 call.all().only(kWhole));
    return range;
  }
  if (is_among(name, "builtins.iter builtins.reversed itertools.islice") &&
      (name != "builtins.iter" || call.positional.size() == 1)) {
    return iterator(in_order(call.at(0)));
  }
  if (name == "builtins.enumerate") return iterator(tuple_of({{{kInt}, in_order(call.at(0))}}));
  if (name == "builtins.zip") return iterator(tuple_of(columns(0)));
  if (name == "builtins.map") return iterator(call_value(call.at(0), {.positional = columns(1)}));
  if (is_among(name, "builtins.filter itertools.takewhile itertools.dropwhile")) {
    return apply_key(call.at(0), in_order(call.at(1))), iterator(in_order(call.at(1)));
  }
  if (name == "re.finditer" && call.all().objects.empty()) return iterator({kForeign});
  if (name == "heapq.merge") {
    const Abstract items = in_order(Call{.positional = call.positional}.all());
    return apply_key(call.at(SIZE_MAX, "key"), items), iterator(items);
  }
  if (name == "itertools.zip_longest") {
    std::vector<Abstract> items = columns(0);
    for (Abstract& item : items) {
      item.merge(call.keywords.empty() ? Abstract{kNone} : call.at(SIZE_MAX, "fillvalue"));
    }
    return iterator(tuple_of(items));
  }
  if (name == "itertools.chain") return iterator(in_order(call.all()));
  if (is_among(name,
               "itertools.pairwise itertools.combinations itertools.permutations "
               "itertools.combinations_with_replacement")) {
    return iterator(holding(Kind::kTuple, in_order(call.at(0))));
  }
  if (name == "itertools.product") return iterator(holding(Kind::kTuple, in_order(call.all())));
  return std::nullopt;
}

std::optional<Abstract> Inferrer::use_sorted_list(const std::string& name, const Call& call) {
  const bool adds = is_among(name,
                             "heapq.heappush heapq.heappushpop heapq.heapreplace bisect.insort "
                             "bisect.insort_left bisect.insort_right");
  const bool takes = is_among(name, "heapq.heappop heapq.heappushpop heapq.heapreplace");
  const bool searches = is_among(name, "bisect.bisect bisect.bisect_left bisect.bisect_right");
  if (!adds && !takes && !searches && name != "heapq.heapify") return std::nullopt;
  for (const uint32_t id : call.at(0).objects) {
    if (!searches) mutate(id, true, takes);
    if (adds) heap_.put(id, nullptr, call.at(1));
  }
  const Abstract items = heap_.item(call.at(0), nullptr);
  apply_key(call.at(SIZE_MAX, "key"), items);
  if (call.positional.empty() || (adds && call.positional.size() < 2)) {
    refuse(fmt::format("it passes a list to `{}` by keyword", name));
  }
  return takes ? items : Abstract{searches ? kInt : kNone};
}

}  // namespace chunkwise::analysis
