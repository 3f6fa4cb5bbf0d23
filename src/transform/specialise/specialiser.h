// One attempt at specialising a loop; internal to this folder. It runs the body on what is known,
// and writes new code for the rest. Its methods are spread over files, by the headings below.
//
// An attempt is optimistic. When it finds that it cannot go on as it began, it adds the instruction
// at fault to those that are kept as they are, and its work is thrown away for another attempt.
#pragma once

#include <map>
#include <set>

#include "analysis/edit.h"
#include "analysis/infer/inference.h"
#include "analysis/liveness.h"
#include "transform/specialise/known.h"
#include "transform/specialise/tree_reader.h"

namespace chunkwise::analysis {

// What all the attempts on one loop share.
struct Subject {
  explicit Subject(const Loop& loop);

  const Liveness& liveness_of(FunctionIndex function);

  const Loop& loop;
  const Inference inference;
  IndexSet changing;                  // Variables.
  std::set<const Instruction*> kept;  // Loops, calls, and the makers of containers.
  std::set<const Instruction*> no_trees;
  std::map<FunctionIndex, Liveness> liveness;
};

struct AnotherAttempt {};

// What the new code for `site` takes to be true of a value. An inference of all the new code
// decides.
struct Assumption {
  using Test = std::function<bool(const Loop&, const Inference&, const Abstract&)>;

  // Until then a kMove with this name reads the value, and has the assumption's number as its
  // index.
  static constexpr const char* kMark = "assumed";

  const Instruction* site = nullptr;
  Test holds;
};

class Specialiser {
 public:
  explicit Specialiser(Subject& subject);

  // Throws AnotherAttempt.
  void run();

  Loop result;
  IndexSet fixed;  // The variables that were taken not to change.
  bool gained = false;
  // The makers of containers that were put off, and never looked into.
  std::set<const Instruction*> idle_makers;
  std::vector<Assumption> assumptions;

 private:
  using Form = Known::Form;
  using Path = std::function<Fact()>;

  // A list, dict, object or iterator that the record has made. It is in no memory until something
  // needs the whole of it; from then on it is in `reg`, and nothing more is known.
  struct Local {
    struct Entry {
      Fact key = nullptr;
      Fact value = nullptr;
      Fact present = nullptr;  // Null for always. An object has no others.

      bool operator==(const Entry&) const = default;
    };

    const Instruction* maker = nullptr;
    Kind kind = Kind::kList;  // kIterator, or kRange for a range or a view.
    std::vector<Entry> entries;
    Register reg = kNoRegister;
    std::vector<uint32_t> sources;  // The locals that an iterator or a view goes through.
    bool is_taken = false;          // Another iterator draws on this one.
    // A set, or a dict of whose keys some may be equal. It can only be merged into another.
    bool has_open_keys = false;

    bool is_certain() const;
  };

  // What holds at one point of the new code.
  struct State {
    Facts registers;  // Of each function that is being inlined; null if unset or dead.
    std::map<uint32_t, Local> locals;
    // Those that have been read but not yet walked. A walk may raise, so it cannot be left out.
    std::vector<const Tree*> unwalked;
  };

  // Where a path ends, more code may yet be put in `patch`.
  struct Arrival {
    State state;
    Block* patch = nullptr;
  };
  using Join = std::vector<Arrival>;

  struct Label {
    const Instruction* construct = nullptr;
    std::function<void()> leave;
    std::function<void()> next_turn;
  };

  struct Frame {
    FunctionIndex function = 0;
    size_t first = 0;  // Of its registers in the state.
    std::vector<Label> labels;
    std::function<void(Fact)> on_return;
    const Instruction* current = nullptr;
  };

  // specialiser.cpp: statements.
  void run_block(const Block& block);
  void run_statement(const Instruction& statement);
  Fact read(Register r);
  void assign(Register r, Fact value);
  const Liveness& liveness() { return subject_.liveness_of(frames_.back().function); }
  const IndexSet& live_after(const Instruction& statement);
  const Label& label_named(uint32_t label) const;
  void labelled(Label label, const Block& block);
  void run_if(const Instruction& branch);
  void run_labelled_block(const Instruction& block);
  void run_for_each(const Instruction& loop);
  void unroll(const Instruction& loop, Fact iterator);
  void keep_loop(const Instruction& loop, std::vector<Register> arguments);
  void run_try(const Instruction& attempt);
  Fact inline_call(FunctionIndex function, const Facts& arguments);
  // Runs `body`, which makes copies of the code of `site`.
  void expand(const Instruction& site, const std::function<void()>& body);
  [[noreturn]] void keep_as_it_is(const Instruction* site);
  void note_gain();

  // joins.cpp: where paths meet.
  void arrive(Join& join);
  // Null for `live` keeps all registers.
  void meet(Join& join, const IndexSet* live);
  Fact merge(Join& join, const Facts& values);
  Fact merge_tuples(Join& join, const Facts& values);
  Fact merge_own_locals(Join& join, const Facts& values);
  static bool align_keys(std::vector<Local>& versions);
  void merge_local(Join& join, uint32_t id);
  void at_end_of(Arrival& arrival, const std::function<void()>& write);
  void drop_dead(State& state, const IndexSet& live) const;
  // Each with the number of registers and entries that hold it.
  static std::map<uint32_t, size_t> locals_in_use(const State& state);
  void branch(Fact test, const std::function<void()>& then, const std::function<void()>& otherwise,
              const IndexSet* live);
  Fact choose(Fact test, const Path& then, const Path& otherwise);
  // `body` is given the way to its end.
  void block(const IndexSet* live, const std::function<void(const std::function<void()>&)>& body);
  void splice_patches(Block& block);

  // expressions.cpp
  Fact evaluate(const Instruction& instruction, std::span<const Fact> arguments);
  Fact apply(const Instruction& instruction, const Facts& arguments);
  Fact apply(Op op, std::string name, const Facts& arguments);
  Fact emit(Instruction instruction, const Facts& arguments);
  Fact call_known(const Instruction& call, const Facts& arguments);
  Fact call_function(FunctionIndex function, const Facts& arguments);
  Register reg(Fact value);
  Register fixed_reg(Fact value, bool is_only_read = false);
  Register parameter(std::string name, Value value);
  Fact unknown(Register r, Kinds kinds = kAnyKind);
  Fact truth_value(bool truth) { return folder_.literal(Value::boolean(truth)); }
  void stop();

  // locals.cpp
  const Local* local_of(Fact value) const;
  Fact add_local(Local local);
  Local& change(Fact local);
  Register allocate(Fact value);
  void note_read(Fact value);
  Fact make_local(const Instruction& maker, const Facts& arguments);
  Fact look_into_local(const Instruction& instruction, std::span<const Fact> arguments);
  std::optional<size_t> find_entry(const Local& local, Fact key) const;
  Fact update_local(const Instruction& instruction, const Facts& arguments);
  Fact use_entry(const Instruction& instruction, const Facts& arguments);
  Fact pick_entry(const Instruction& instruction, const Facts& arguments);
  // Notes that all of it has been read.
  void use_up(Fact iterable);

  // merges.cpp
  void assume(Fact value, Assumption::Test holds);
  void require_plain_count(Fact count);
  std::optional<Local> merged_items(const Instruction& call, const Facts& arguments);
  bool take_as_pairs(Local& items);
  Fact merge_into(const Instruction& call, const Facts& arguments);

  // iterators.cpp: going through containers whose items are known.
  std::optional<Local> walk_of(Fact iterable, std::string_view view = "keys");
  Fact make_iterator(const Instruction& call, const Facts& arguments);
  Register items_to_loop_over(Fact iterable);
  Fact copy_into_list(const Instruction& call, const Facts& arguments);
  Fact copy_into_dict(const Instruction& call, const Facts& arguments);

  // reductions.cpp: the built-in functions that use such containers up.
  Fact consume(const Instruction& call, const Facts& arguments);
  Fact reduce(const Instruction& call, const Facts& arguments, const Local& walk);
  Fact first_that(std::span<const Local::Entry> entries, const std::function<Fact(Fact)>& test,
                  const std::function<Fact(size_t)>& found, const Path& otherwise);
  Fact best_of(const Instruction& call, const Facts& items, Fact key);
  Fact join_texts(const Instruction& call, const Facts& arguments);
  Fact bisect(const Instruction& call, const Facts& arguments);
  Fact distance(const Instruction& call, const Facts& arguments);

  // trees.cpp
  TreeSources tree_sources();
  bool run_loop_as_tree(const Instruction& loop);
  Fact call_as_tree(FunctionIndex function, const Facts& arguments);
  Facts adopt(ReadTree read, const Instruction& site);
  Fact search_as_tree(Fact item, const Facts& edges, bool after_equals);
  Fact at_each_leaf(const Instruction& instruction, std::span<const Fact> arguments);
  Fact add_tree(Fact left, Fact right);
  Register walk(Fact value);
  void walk_numbers_read_in(const Instruction& statement);
  Register walk_forest(Fact start, const Facts& choices);
  void branch_through(const Tree& tree, Tree::Node node,
                      const std::function<void(size_t)>& at_leaf);
  // Walks the state's trees, but for those in `spared`.
  void walk_rest(std::span<const Tree* const> spared = {});

  Subject& subject_;
  const Program& program_;
  Folder folder_;
  Block body_;
  Builder out_;
  std::optional<State> state_;  // None where control does not reach.
  std::deque<Frame> frames_;
  std::deque<Block> patches_;
  std::deque<Tree> trees_;

  std::map<const Value*, VariableIndex> parameters_;  // By the address of the part.
  std::vector<std::pair<size_t, Register>> pinned_;   // Registers that a handler reads, and where.
  std::set<const Instruction*> read_makers_;
  uint32_t next_local_ = 0;
  // Those made before the innermost loop or kTry that is kept cannot be followed if they change.
  uint32_t first_unlocked_ = 0;
  int try_depth_ = 0;

  const Instruction* expanding_ = nullptr;  // The outermost.
  size_t size_ = 0;                         // Of what expansions have written.
  size_t branches_ = 0;                     // That trees have become.
  size_t insights_ = 0;                     // Counts what has been seen through.
};

}  // namespace chunkwise::analysis
