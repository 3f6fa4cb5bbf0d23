// What a call may return, and what it does with its arguments.
#pragma once

#include "driver/words/possible.h"

namespace chunkwise::words {

struct Arguments {
  std::vector<Possible> given;
  std::map<std::string, Possible> named;  // Under "" are those whose names are unknown.

  Possible operator[](size_t place) const {
    return place < given.size() ? given[place] : Possible();
  }
  Possible named_as(const std::string& name) const;
  Possible from(size_t place) const;  // All that are given from there on.
};

class Calls {
 public:
  explicit Calls(Heap& heap) : heap_(heap) {}

  // `scope` is null for a global. Those of a class are its attributes.
  Possible& variable(const Node* scope, const std::string& name);
  Box& defined_by(const Node& definition);
  Possible library(const Node& place, const std::string& name, const Possible& self = {});

  Possible attribute(const Node& place, const Possible& object, const std::string& name);
  Possible method(const Node& place, const Possible& object, const std::string& name);
  Possible call(const Node& place, const Possible& callee, const Arguments& arguments);

 private:
  void pass(const Node& function, const Arguments& arguments);
  Possible construct(const Node& place, Box& type, const Arguments& arguments);
  Possible call_unknown(const Node& place, const Possible& self, const Arguments& arguments);

  friend class LibraryCall;

  Heap& heap_;
  std::map<std::pair<const Node*, std::string>, Possible> variables_;
  int depth_ = 0;
};

bool is_decorated(const Node& function, std::string_view name);

}  // namespace chunkwise::words
