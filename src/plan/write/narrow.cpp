#include "plan/write/narrow.h"

#include <algorithm>
#include <map>

#include "analysis/edit.h"
#include "plan/prove/evaluator.h"
#include "plan/write/writer.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

struct Test {
  ColumnIndex column = 0;
  std::string relation;
  const Term* value = nullptr;

  bool operator==(const Test&) const = default;
};

bool implies(const std::string& relation, const std::string& weaker) {
  return (weaker == Operation::kLessOrEqual &&
          (relation == Operation::kLess || relation == Operation::kEqual)) ||
         (weaker == Operation::kGreaterOrEqual &&
          (relation == Operation::kGreater || relation == Operation::kEqual));
}

void keep_common(std::optional<std::vector<Test>>& common, const std::vector<Test>& tests) {
  if (!common) common = tests;
  std::erase_if(*common, [&](const Test& test) { return std::ranges::count(tests, test) == 0; });
}

class BoundFinder {
 public:
  BoundFinder(const Loop& loop, const Inference& inference)
      : inference_(inference),
        terms_(loop, inference),
        definitions_(sole_definitions(loop.body())) {
    for_each_instruction(loop.body().body,
                         [&](const Instruction& step) { ++assignments_[step.result].unvisited; });
    visit(loop.body().body, {});
  }

  std::vector<Bound> bounds() {
    std::vector<Bound> result;
    for (const Test& test : needed_.value_or(std::vector<Test>{})) {
      const auto is_stronger = [&](const Test& other) {
        return other.column == test.column && other.value == test.value &&
               implies(other.relation, test.relation);
      };
      if (std::ranges::any_of(*needed_, is_stronger)) continue;
      // If such a term raises, so does the bound's own function, and nothing is narrowed.
      if (!std::ranges::all_of(risky_,
                               [&](const Term* term) { return test.value->contains(term); }))
        continue;
      Function function{.name = "bound"};
      Builder out(function, function.body, terms_.loop().line);
      const Register value = TermWriter(terms_, out, TermWriter::Place::kDriver).value(test.value);
      out.effect({.op = Op::kReturn, .arguments = {value}});
      result.push_back({test.column, test.relation, std::move(function)});
    }
    return result;
  }

 private:
  // Those of one register.
  struct Assignments {
    int unvisited = 0;
    std::optional<std::vector<Test>> passed;  // Before each that may give anything but None.
  };

  // Returns the tests that a record has passed if it gets to the block's end.
  std::vector<Test> visit(const Block& block, std::vector<Test> passed) {
    for (const Instruction& instruction : block) {
      note(instruction, passed);
      if (instruction.result != kNoRegister) note_assignment(instruction, passed);
      const std::vector<Test> before = passed;
      const bool is_branch = instruction.op == Op::kIf;
      for (size_t i = 0; i < instruction.blocks.size(); ++i) {
        std::vector<Test> inside = before;
        if (is_branch) add_test(instruction.arguments[0], i == 0, inside);
        inside = visit(instruction.blocks[i], std::move(inside));
        if (is_branch && !falls_through(instruction.blocks[1 - i])) passed = std::move(inside);
      }
    }
    return passed;
  }

  void note(const Instruction& instruction, const std::vector<Test>& passed) {
    const Behaviour& behaviour = inference_.of(instruction);
    const bool acts = instruction.op == Op::kStop || instruction.op == Op::kLoop ||
                      !inference_.writes_of(instruction).empty();
    if (!acts && !behaviour.may_raise) return;
    const bool is_open = !needed_ || !std::ranges::all_of(*needed_, [&](const Test& test) {
      return std::ranges::count(passed, test) != 0;
    });
    if (!acts && is_open && instruction.result != kNoRegister && passed.empty()) {
      const Term* term = terms_.input(instruction.result);
      if (term->invariant) return risky_.push_back(term);
    }
    keep_common(needed_, passed);
  }

  bool is_none(Register source) const {
    const Instruction* const step = definitions_[source];
    return step != nullptr && step->op == Op::kConstant && step->constant.kind() == Kind::kNone;
  }

  // A register that is true, or is not None, has been assigned something else than None.
  void note_assignment(const Instruction& step, const std::vector<Test>& passed) {
    Assignments& known = assignments_[step.result];
    --known.unvisited;
    if (step.op == Op::kConstant && step.constant.kind() == Kind::kNone) return;
    std::vector<Test> implied = passed;
    if (step.op == Op::kCallMethod && step.name == Operation::kGet && step.arguments.size() == 2 &&
        inference_.of(step).reached && is_only(inference_.of(step).arguments[0], kDicts)) {
      const Term* const dict = terms_.input(step.arguments[0]);
      const Term* const key = terms_.input(step.arguments[1]);
      if (dict->invariant && key->is(Op::kField)) implied.push_back({key->code.index, "in", dict});
    }
    keep_common(known.passed, implied);
  }

  bool is_only(const Abstract& type, Kinds containers) const {
    return type.kinds == 0 && (inference_.heap.object_kinds(type.objects) & ~containers) == 0;
  }

  void add_implied(Register condition, bool truth, std::vector<Test>& passed) {
    const Instruction* const test = definitions_[condition];
    if (test != nullptr && test->op == Op::kCompare && is_none(test->arguments[1]) &&
        (test->name == Operation::kIs || test->name == Operation::kIsNot)) {
      truth = truth == (test->name == Operation::kIsNot);
      condition = test->arguments[0];
    }
    const Assignments& known = assignments_[condition];
    if (!truth || known.unvisited > 0 || !known.passed) return;
    for (const Test& implied : *known.passed) {
      if (std::ranges::count(passed, implied) == 0) passed.push_back(implied);
    }
  }

  void add_test(Register condition, bool truth, std::vector<Test>& passed) {
    add_implied(condition, truth, passed);
    static const std::map<std::string, std::string> kMirrored = {
        {"<", ">"}, {"<=", ">="}, {">", "<"}, {">=", "<="}, {"==", "=="}, {"!=", "!="}};
    static const std::map<std::string, std::string> kNegated = {
        {"<", ">="}, {"<=", ">"}, {">", "<="}, {">=", "<"}, {"!=", "=="}, {"not in", "in"}};
    const Instruction* test = definitions_[condition];
    if (test == nullptr || test->op != Op::kCompare || inference_.of(*test).runs_job_code) return;
    const bool swapped =
        terms_.input(test->arguments[0])->invariant && kMirrored.contains(test->name);
    const Term* field = terms_.input(test->arguments[swapped ? 1 : 0]);
    const Term* value = terms_.input(test->arguments[swapped ? 0 : 1]);
    if (!field->is(Op::kField) || !value->invariant) return;
    std::string relation = swapped ? kMirrored.at(test->name) : test->name.text();
    const std::vector<Abstract>& types = inference_.of(*test).arguments;
    if (!truth) {
      // With a NaN, `not a < b` is not `a >= b`.
      const bool has_nan = ((types[0].kinds | types[1].kinds) & (kFloat | kDecimal)) != 0;
      if (!kNegated.contains(relation) ||
          (has_nan && relation != Operation::kNotEqual && relation != Operation::kNotIn))
        return;
      relation = kNegated.at(relation);
    }
    if (relation == Operation::kIn
            ? is_only(types[1], kSequences | kSets | kDicts)
            : kMirrored.contains(relation) && relation != Operation::kNotEqual) {
      passed.push_back({field->code.index, relation, value});
      // Effects on different paths may have only a weaker test in common.
      for (const char* weaker : {"<=", ">="}) {
        if (implies(relation, weaker)) passed.push_back({field->code.index, weaker, value});
      }
    }
  }

  const Inference& inference_;
  Terms terms_;
  std::vector<const Instruction*> definitions_;
  std::map<Register, Assignments> assignments_;
  std::optional<std::vector<Test>> needed_;  // By every effect so far.
  TermList risky_;                           // Invariants that every record evaluates.
};

}  // namespace

std::vector<Bound> find_bounds(const Loop& loop, const Inference& inference) {
  return BoundFinder(loop, inference).bounds();
}

}  // namespace chunkwise::analysis
