// From a replica's blocks to chunks for the planner. Pure functions.
#pragma once

#include "catalog/chunk.h"
#include "jobs/calls.h"

namespace chunkwise::jobs {

// Costs are in records. A row of a scratch table that holds a long list counts as many.
double scratch_cost_of(const Block& block);

// Steps of about one block each, or fewer and larger ones if there would be over `most_steps`. A
// cut inside one value of the leading key costs the job a repair round, so a step begins at a new
// value unless the current one is a large part of the view.
Outline outline_of(const View& view, std::span<const ColumnBounds> bounds, size_t most_steps);

double cost_of(const Outline& outline);
// About the cost of the view's outline, found from a few blocks.
double cost_of(const View& view, std::span<const ColumnBounds> bounds);

// Appends `whole`, with the outline's cost, and then its steps as blocks.
void add_outlined(std::vector<catalog::Chunk>& chunks, catalog::Chunk whole,
                  const Outline& outline);

}  // namespace chunkwise::jobs
