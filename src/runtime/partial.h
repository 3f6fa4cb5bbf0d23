// Merging partial results on their way back to the driver. Pure, and safe on any bytes.
#pragma once

#include <span>
#include <string_view>

#include "base/round.h"

namespace chunkwise {

// Joins the bodies of neighbouring results, given in key order, into one. Given `withheld`, it may
// leave out what only the next round's seeds depend on, and add that there. Throws kCorrupt.
Bytes merge_partials(const PieceCode& code, std::span<const std::string_view> bodies,
                     std::vector<Withheld>* withheld = nullptr);

// The start of a round's arguments, which is all that a merge reads. Throws kCorrupt.
std::string_view arguments_for_merges(std::string_view arguments);

// The seeds of the pieces whose `details` were withheld, from the one for them all. None if that is
// not for a second round. Throws kCorrupt.
std::vector<PlacedSeed> divide_seed(const PieceCode& code, std::string_view details,
                                    std::string_view seed);

// Whether the driver will run the round again, or give it up, whatever the other results are.
// Throws kCorrupt.
bool voids_round(std::string_view body);

// Whether the loop ends inside this result, so that later keys need not be read.
bool ends_round(std::string_view body);

// The same result, compressed if it is large.
Bytes packed_body(Bytes body);

// The body of a result that says only that these keys were not read.
Bytes unread_body(const KeyInterval& keys);

}  // namespace chunkwise
