// The library's common functions and methods, each known by its last name.
#pragma once

#include <optional>

#include "driver/words/calls.h"

namespace chunkwise::words {

class LibraryCall {
 public:
  using Result = std::optional<Possible>;

  LibraryCall(Calls& calls, const Node& place, Box& function, const Arguments& arguments);

  // None if it is not known.
  Result result();

 private:
  Result of_collection();
  Result of_dict();
  Result making_collection();
  Result making_dict();
  Result making_function();
  Result choosing();
  Result comparing();
  Result making_text();
  Result making_scalar();

  bool is(std::initializer_list<std::string_view> names) const;
  Possible list(const Possible& items) { return heap_.list(place_, name_, items); }
  Possible pairs(const Possible& first, const Possible& second);
  Possible items(size_t place) { return heap_.items(arguments_[place]); }
  Possible apply(const Possible& function, std::vector<Possible> given);
  Possible sort(const Possible& items);
  Possible get(const Possible& object, const Possible& names);
  void count_in(Box& counter);
  void add_keywords(const Possible& object);

  Calls& calls_;
  Heap& heap_;
  const Node& place_;
  Box& function_;
  const std::string& name_;
  const Arguments& arguments_;
  Possible self_;  // Empty for a module's function.
};

}  // namespace chunkwise::words
