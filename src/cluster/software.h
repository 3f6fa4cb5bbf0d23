// What a node runs, as every other node knows it from the layout. Plain values.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace chunkwise {

class Decoder;
class Encoder;

// A crew is the nodes that would give a job the same answers: they have one build, and the same
// of all the libraries that the job depends on. Only they run its pieces. 0 asks for nothing.
using Crew = uint64_t;

struct Software {
  std::string build;
  std::vector<Crew> crews;            // One for each kind of job. None if it has not said.
  std::vector<std::string> settings;  // Each NAME=VALUE that is not the default. Only for people.

  bool is_in(Crew crew) const {
    return crew == 0 || crews.empty() || std::ranges::count(crews, crew) > 0;
  }

  bool operator==(const Software&) const = default;
  // Out of line, so that tests/upgrade can give them a field more.
  void save(Encoder& archive) const;
  void load(Decoder& archive);
};

}  // namespace chunkwise
