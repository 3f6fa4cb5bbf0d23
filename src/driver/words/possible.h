// What an expression of a job may evaluate to, and Python's operations on such sets of values.
//
// They show what a parameter's word is compared with, by whatever way it gets there. Every set only
// grows, so going over the job again and again comes to an end.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "frontend/source/syntax.h"

namespace chunkwise::words {

using Kinds = uint32_t;
constexpr Kinds kText = 1U << 0;
constexpr Kinds kInt = 1U << 1;
constexpr Kinds kFloat = 1U << 2;
constexpr Kinds kDecimal = 1U << 3;
constexpr Kinds kBool = 1U << 4;
constexpr Kinds kTime = 1U << 5;
constexpr Kinds kOther = 1U << 6;     // Equals no word, as a date or bytes.
constexpr Kinds kWord = 1U << 7;      // The parameter, or a number that is computed from it.
constexpr Kinds kSpelling = 1U << 8;  // Text that is made of the parameter.
constexpr Kinds kUnsure = 1U << 9;    // Made from the other kinds by code that is not followed.
constexpr Kinds kNumber = kInt | kFloat | kDecimal | kBool;

struct Box;

struct Possible {
  Kinds kinds = 0;
  std::set<std::string> constants;  // As `'text`, `#12` and `None`.
  std::set<Box*> boxes;

  static Possible of(Box& box) { return {.boxes = {&box}}; }
  static Possible text(const std::string& text) { return {.constants = {"'" + text}}; }
  static Possible place(size_t index) { return {.constants = {"#" + std::to_string(index)}}; }
  static Possible literal(py::handle value);  // Nothing for a collection.

  bool has(Kinds any) const { return (kinds & any) != 0; }
  bool empty() const { return kinds == 0 && constants.empty() && boxes.empty(); }
  Kinds all_kinds() const;          // With those of the constants.
  bool add(const Possible& other);  // Whether it grew.
};

Possible operator|(Possible left, const Possible& right);

// All the collections, objects or functions that one expression makes. A class is one with its
// instances.
struct Box {
  std::map<std::string, Possible> entries;  // By a constant key or place, or an attribute's name.
  Possible items;                           // Under any other key.
  Possible keys;
  bool is_dict = false;
  bool is_set = false;
  bool is_counter = false;
  bool has_factory = false;          // So reading a key adds it.
  const Node* definition = nullptr;  // Of a function or class of the job.
  std::vector<std::string> fields;   // What a class without `__init__` takes.
  std::string library;               // The last name of a function or module of the library.
  Possible self;                     // What that is bound to.
  Possible result;                   // Of calling it.
};

bool is_class(const Box& box);
bool is_function(const Box& box);  // Of the job.

// One place where the word is compared with something, or computed with.
struct Meeting {
  Kinds kinds = 0;
  bool is_equality = false;  // Which fails in silence between text and numbers.
  bool is_shared = false;    // Other values come there too, so it may be meant for them.
};

struct Hints {
  std::vector<Meeting> meetings;
  bool is_searched = false;  // It is gone through, or something is looked for in it.
  bool is_spelt = false;     // Text that is made of it is matched with other text.
};

class Heap {
 public:
  // `spellings` are the constants that the word may stand for.
  explicit Heap(Possible spellings) : spellings_(std::move(spellings)) {}

  void grow(Possible& set, const Possible& more) { has_grown |= set.add(more); }

  // The same box for the same arguments.
  Box& box(const Node& maker, const std::string& role) { return boxes_[{&maker, role}]; }
  Box& dict(const Node& maker, const std::string& role);
  Possible list(const Node& maker, const std::string& role, const Possible& items);
  Possible set(const Node& maker, const std::string& role, const Possible& members);
  Possible tuple(const Node& maker, const std::string& role, const std::vector<Possible>& parts);

  Possible items(const Possible& iterable);
  static Possible values(const Possible& collection);
  static Possible entry(const Possible& collection, const Possible& key);
  Possible subscript(const Possible& collection, const Possible& key);
  void store(const Possible& collection, const Possible& key, const Possible& value);
  void append(const Possible& collection, const Possible& value);
  void update(Box& dict, const Possible& dicts_or_pairs);
  // Whatever unknown code might make of it.
  static Possible anything_in(const Possible& value);

  Possible compute(const Node& maker, std::string_view op, const Possible& a, const Possible& b);
  void compare(const Possible& a, const Possible& b, bool is_equality, int depth = 0);
  void search(const Possible& collection, const Possible& wanted);
  void match_members();  // Of each set, and the keys of each dict, with one another.
  void use_as(Kinds kinds, const Possible& value);

  Kinds columns = 0;  // Of all the job's tables.
  Hints hints;
  bool has_grown = false;

 private:
  void meet(const Possible& word, const Possible& other, bool is_equality);
  Possible combine(const Node& maker, std::string_view op, const Possible& a, const Possible& b);

  Possible spellings_;
  std::map<std::pair<const Node*, std::string>, Box> boxes_;
};

}  // namespace chunkwise::words
