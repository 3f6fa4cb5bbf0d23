#include "machine/text/clues.h"

#include <algorithm>

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostStrings = 21;  // Each then has two places of a word, and a gap.
constexpr uint32_t kMostRepeats = 6;

// Roughly, that it is at a given place of some text.
double chance_of(const Clue& clue) {
  constexpr double kUsualCharacters = 50;
  double total = 0;
  for (const std::vector<AsciiSet>& string : clue.strings) {
    double chance = 1;
    for (const AsciiSet& set : string)
      chance *= std::min(1.0, static_cast<double>(set.count()) / kUsualCharacters);
    total += chance;
  }
  return total;
}

Clue joined(const Clue& first, const Clue& second) {
  Clue both{{}, true};
  for (const std::vector<AsciiSet>& start : first.strings) {
    for (const std::vector<AsciiSet>& end : second.strings)
      std::ranges::copy(end, std::back_inserter(both.strings.emplace_back(start)));
  }
  return both;
}

}  // namespace

Clue Clue::of_sequence(const std::vector<Clue>& parts) {
  constexpr size_t kMostLength = 32;
  Clue best;
  Clue run = of_nothing();
  bool is_broken = false;
  const auto offer = [&](const Clue& clue) {
    if (chance_of(clue) < chance_of(best)) best.strings = clue.strings;
    is_broken = true;
  };
  const auto is_long = [](const std::vector<AsciiSet>& each) { return each.size() >= kMostLength; };
  for (const Clue& part : parts) {
    if (part.is_whole && run.strings.size() * part.strings.size() <= kMostStrings &&
        std::ranges::none_of(run.strings, is_long)) {
      run = joined(run, part);
      continue;
    }
    offer(run);
    offer(part);
    run = part.is_whole ? part : of_nothing();
  }
  if (!is_broken) return run;
  offer(run);
  return best;
}

Clue Clue::of_choice(const std::vector<Clue>& parts) {
  Clue any{{}, true};
  for (const Clue& part : parts) {
    std::ranges::copy(part.strings, std::back_inserter(any.strings));
    any.is_whole &= part.is_whole;
    if (any.strings.size() > kMostStrings) return {};
  }
  return any;
}

void add_repeats(std::vector<Clue>& sequence, const Clue& part, uint32_t least, uint32_t most) {
  if (least == 0 && most == 1)
    return sequence.push_back(Clue::of_choice({part, Clue::of_nothing()}));
  const uint32_t sure = std::min(least, kMostRepeats);
  sequence.insert(sequence.end(), sure, part);
  if (sure == most) return;
  // The first turns touch what comes before, and the last what comes after. They may be the same.
  sequence.emplace_back();
  sequence.insert(sequence.end(), sure, part);
}

ClueFinder::ClueFinder(const Clue& clue) {
  uint64_t place = 1;
  for (const std::vector<AsciiSet>& string : clue.strings) {
    const size_t length = std::min(string.size(), 64 / clue.strings.size() - 1);
    if (length == 0) texts_to_skip_ = UINT64_MAX;
    firsts_ |= place;
    for (size_t i = 0; i < length; ++i, place <<= 1) {
      for (size_t character = 0; character < places_.size(); ++character)
        places_[character] |= string[i][character] ? place : 0;
    }
    lasts_ |= place >> 1;
    place <<= 1;  // So that one addition shifts the state and sets the firsts.
  }
}

bool ClueFinder::rules_out(std::string_view text) {
  constexpr int kMostDoubts = 32;
  constexpr uint64_t kPause = 4096;
  if (texts_to_skip_ > 0) return --texts_to_skip_, false;
  uint64_t state = 0;
  uint64_t seen = 0;
  for (const char character : text) {
    state = (2 * state + firsts_) & places_[character & 0x7f];
    seen |= state;
  }
  const bool lacks = (seen & lasts_) == 0;
  doubts_ = std::max(0, doubts_ + (lacks ? -1 : 2));
  if (doubts_ > kMostDoubts) {
    doubts_ = 0;
    texts_to_skip_ = kPause;
  }
  return lacks;
}

}  // namespace chunkwise::codegen
