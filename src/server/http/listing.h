// A JSON response with arrays that may be long, such as those of all tables or users. It is written
// a little at a time, between the node's other work. For the node's thread only.
#pragma once

#include <ranges>

#include "server/http/api_call.h"

namespace chunkwise {

template <class Map>
std::vector<typename Map::key_type> keys_of(const Map& map) {
  const auto keys = std::views::keys(map);
  return {keys.begin(), keys.end()};
}

class Listing {
 public:
  // `members` come before the arrays.
  explicit Listing(const ApiCall& call, const Json& members = Json::object());

  // Adds an array with `describe(key)` of each key, except where that is null. The cluster may
  // change between two calls of it.
  template <class Key, class Describe>
  Task<> add(std::string_view name, std::vector<Key> keys, Describe describe) {
    begin_array(name);
    for (const Key& key : keys) {
      if (add_element(describe(key))) co_await give_way();
    }
    text_ += ']';
  }

  HttpResponse finish();

 private:
  void begin_array(std::string_view name);
  // True once the step's text is full.
  bool add_element(const Json& element);
  Task<> give_way();

  const ApiCall& call_;
  Rope written_;
  Bytes text_;
  bool has_members_;
  bool has_elements_ = false;
};

}  // namespace chunkwise
