#include "server/jobs/job_shelves.h"

#include "server/http/client_pool.h"

namespace chunkwise {
namespace {

constexpr size_t kMostRequests = 10'000;
// So that stubs, and jobs with an abridged request, always find room.
constexpr uint64_t kSmallJobBytes = 4 * kSmallMessageBytes;

bool is_picked_up(const JobEntry& job) {
  return job.summary.ended() ? !job.is_unclaimed : job.is_spare;
}

}  // namespace

JobShelves::JobShelves(uint64_t result_bytes, uint64_t request_bytes)
    : own_{.recent = {.most_bytes = std::max(result_bytes / 4, kSmallJobBytes),
                      .is_for_recent = true},
           .results = {.most_bytes = result_bytes}},
      guests_(own_),
      requests_{.most_bytes = request_bytes, .most_jobs = kMostRequests} {}

std::optional<std::vector<JobPtr>> JobShelves::Shelf::choose_victims(const ShelfNeed& need,
                                                                     bool is_guest,
                                                                     Room borrowed) const {
  if (need.bytes > most_bytes) return std::nullopt;
  std::vector<JobPtr> victims;
  uint64_t total = bytes + need.bytes;
  const auto fits = [&] {
    return total <= most_bytes + borrowed.bytes &&
           items.size() - victims.size() < most_jobs + borrowed.jobs;
  };
  Weights left = fits() ? Weights() : weights;
  const auto take = [&](const Item& item) {
    victims.push_back(item.job);
    total -= item.bytes;
    const std::string& user = item.job->summary.user;
    left[user] -= weight_of(item.bytes);
    if (left[user] == 0) left.erase(user);
  };
  const auto goes_first = [&](const Item& item) {
    return !is_for_recent && is_picked_up(*item.job);
  };
  for (auto item = items.begin(); !is_for_recent && item != items.end() && !fits(); ++item) {
    if (goes_first(*item)) take(*item);
  }
  std::map<std::string, std::list<Item>::const_iterator> next_of_user;
  while (!fits()) {
    if (!is_for_recent && need.has_ended && !need.is_unclaimed) return std::nullopt;
    const uint64_t newcomer = weight_of(need.bytes);
    const auto [user, weight] = *std::ranges::max_element(left, {}, [&](const auto& each) {
      return std::pair(each.second + (each.first == need.user ? newcomer : 0),
                       each.first == need.user);
    });
    // A guest can go to another node, and the copies that are here have been promised.
    if (user == need.user && is_guest && !is_for_recent) return std::nullopt;
    const bool is_small = is_for_recent && need.bytes <= kSmallJobBytes;
    if (user != need.user && weight <= newcomer && !is_small) return std::nullopt;
    auto& next = next_of_user.try_emplace(user, items.begin()).first->second;
    next = std::find_if(next, items.end(), [&](const Item& item) {
      return item.job->summary.user == user && !goes_first(item);
    });
    take(*next++);
  }
  return victims;
}

std::optional<std::pair<JobShelves::Shelf*, std::vector<JobPtr>>> JobShelves::plan(
    const ShelfNeed& need, bool is_guest) {
  Side& side = is_guest ? guests_ : own_;
  if (need.has_ended && !need.is_unclaimed) {
    if (auto victims = side.recent.choose_victims(need, is_guest, {}))
      return std::pair(&side.recent, std::move(*victims));
  }
  Shelf& shelf = need.has_ended ? side.results : requests_;
  const bool borrows = &shelf == &guests_.results && need.is_unclaimed && need.may_borrow;
  auto victims = shelf.choose_victims(need, is_guest, borrows ? own_.results.free_room() : Room());
  if (!victims) return std::nullopt;
  return std::pair(&shelf, std::move(*victims));
}

std::optional<std::vector<JobPtr>> JobShelves::add(const JobPtr& job) {
  const ShelfNeed need = ShelfNeed::of(*job);
  auto planned = plan(need, job->is_guest);
  if (!planned) return std::nullopt;
  auto& [shelf, victims] = *planned;
  for (const JobPtr& victim : victims) {
    remove(*victim);
  }
  shelf->bytes += need.bytes;
  shelf->weights[need.user] += shelf->weight_of(need.bytes);
  places_[job.get()] = {shelf, shelf->items.insert(shelf->items.end(), {job, need.bytes})};
  if (shelf == &own_.results) call_in_loan(victims);
  return std::move(victims);
}

void JobShelves::call_in_loan(std::vector<JobPtr>& victims) {
  const Room free = own_.results.free_room();
  const Shelf& shelf = guests_.results;
  const auto rank = [&](const Item& item) {
    const JobEntry& job = *item.job;
    return std::tuple(is_picked_up(job), job.is_copy, shelf.weights.at(job.summary.user));
  };
  while (shelf.bytes > shelf.most_bytes + free.bytes ||
         shelf.items.size() > shelf.most_jobs + free.jobs) {
    const JobPtr job = std::ranges::max_element(shelf.items, {}, rank)->job;
    if (!is_picked_up(*job) && !job->is_copy) return;
    remove(*job);
    victims.push_back(job);
  }
}

void JobShelves::remove(const JobEntry& job) {
  const auto place = places_.extract(&job);
  if (!place) return;
  const auto& [shelf, item] = place.mapped();
  shelf->bytes -= item->bytes;
  uint64_t& weight = shelf->weights[job.summary.user];
  weight -= shelf->weight_of(item->bytes);
  if (weight == 0) shelf->weights.erase(job.summary.user);
  shelf->items.erase(item);
}

}  // namespace chunkwise
