#include "answers/jobs.h"

#include <cmath>
#include <deque>
#include <numeric>
#include <set>
#include <unordered_map>
#include <unordered_set>

namespace chunkwise::answers {
namespace {

constexpr size_t kListedAccounts = 100;

// Keeps its keys in the order in which they came, as Python's does.
template <class Value>
struct Dict {
  Value& operator[](uint32_t key) {
    const auto [place, added] = places.try_emplace(key, items.size());
    if (added) items.emplace_back(key, Value{});
    return items[place->second].second;
  }

  std::vector<std::pair<uint32_t, Value>> items;
  std::unordered_map<uint32_t, size_t> places;
};

template <class Value>
Json largest(const std::vector<std::pair<uint32_t, Value>>& items, size_t k) {
  std::vector<size_t> places(items.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places, {}, [&](size_t at) { return std::pair(-items[at].second, at); });
  Json chosen = Json::array();
  for (size_t rank = 0; rank < std::min(k, items.size()); ++rank) {
    chosen.push_back(items[places[rank]]);
  }
  return chosen;
}

// Gives each job's members their parameters.
struct Parameters : Job {
  Parameters(Json given, uint64_t account_count)
      : params(std::move(given)), accounts(account_count) {}

  uint32_t text(const char* name) const { return short_text(params.at(name).get<std::string>()); }

  const Json params;
  const uint64_t accounts;
};

struct AmountHistogram : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (t.ts >= since && t.amount_usd > 0) {
      ++bins[std::min<size_t>(static_cast<size_t>(t.amount_usd / width), 199)];
    }
  }
  Json result() override { return bins; }

  double width = params.at("width");
  int64_t since = params.at("since");
  std::array<int64_t, 200> bins{};
};

struct SpendByCategory : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (t.channel == channel && !t.declined && t.ts >= since) spend[t.mcc] += t.amount_usd;
  }
  Json result() override { return spend.items; }

  uint32_t channel = text("channel");
  int64_t since = params.at("since");
  Dict<double> spend;
};

struct MostDeclinedMerchants : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (t.declined && t.amount_usd >= floor) ++declines[t.merchant];
  }
  Json result() override { return largest(declines.items, params.at("k")); }

  double floor = params.at("floor");
  Dict<int64_t> declines;
};

struct Riskiest : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    double z = weights[0] + weights[1] * std::log1p(std::abs(t.amount_usd));
    if (t.channel == web) z += weights[2];
    if (!t.has_device) z += weights[3];
    if (t.ts % 86'400 < int64_t{5} * 3'600) z += weights[4];
    const std::pair entry(1 / (1 + std::exp(-z)), t.txn_id);
    if (top.size() == k && entry <= *top.begin()) return;
    top.insert(entry);
    if (top.size() > k) top.erase(top.begin());
  }
  Json result() override { return std::vector(top.rbegin(), top.rend()); }

  std::array<double, 5> weights = params.at("weights");
  size_t k = params.at("k");
  uint32_t web = short_text("web");
  std::set<std::pair<double, int64_t>> top;
};

// In the next three, an account's records are neighbours, so only the current one needs state.
struct Velocity : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (std::exchange(account, t.account) != t.account) times.clear();
    times.push_back(t.ts);
    while (times.front() < t.ts - window) {
      times.pop_front();
    }
    if (times.size() > limit) ++breaches[t.account];
  }
  Json result() override { return largest(breaches.items, params.at("k")); }

  int64_t window = params.at("window");
  size_t limit = params.at("limit");
  int64_t account = -1;
  std::deque<int64_t> times;
  Dict<int64_t> breaches;
};

struct UnusualAmounts : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (std::exchange(account, t.account) != t.account) {
      usual = t.amount_usd;
      return;
    }
    if (usual > 0 && t.amount_usd > factor * usual) ++alerts[t.country];
    usual = alpha * t.amount_usd + (1 - alpha) * usual;
  }
  Json result() override {
    Json items = Json::array();
    for (const auto& [country, count] : alerts.items) {
      items.push_back(Json::array({text_of(country), count}));
    }
    return items;
  }

  double alpha = params.at("alpha");
  double factor = params.at("factor");
  int64_t account = -1;
  double usual = 0;
  Dict<int64_t> alerts;
};

struct LongestDeclineRun : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (std::exchange(account, t.account) != t.account) run = 0;
    run = t.declined && t.amount_usd >= floor ? run + 1 : 0;
    longest = std::max(longest, run);
  }
  Json result() override { return longest; }

  double floor = params.at("floor");
  int64_t account = -1;
  int64_t run = 0;
  int64_t longest = 0;
};

struct Outliers : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (t.country != country) return;
    if (cut) {
      above += t.amount_usd > *cut ? 1 : 0;
      return;
    }
    ++n;
    total += t.amount_usd;
    squares += t.amount_usd * t.amount_usd;
  }
  bool end_pass() override {
    if (cut) return false;
    const double mean = total / n;
    cut = mean + params.at("sigmas").get<double>() * std::sqrt(squares / n - mean * mean);
    return true;
  }
  Json result() override { return {total / n, above}; }

  uint32_t country = text("country");
  double n = 0;
  double total = 0;
  double squares = 0;
  std::optional<double> cut;
  int64_t above = 0;
};

struct Reach : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (t.amount_usd >= floor && frontier.contains(t.account) && !seen.contains(t.counterparty)) {
      found.insert(t.counterparty);
    }
  }
  bool end_pass() override {
    seen.insert(found.begin(), found.end());
    sizes.push_back(found.size());
    frontier = std::exchange(found, {});
    return sizes.size() < params.at("hops");
  }
  Json result() override {
    std::vector<uint32_t> least(seen.begin(), seen.end());
    least.resize(std::min(least.size(), kListedAccounts));
    return Json::array({sizes, least});
  }

  double floor = params.at("floor");
  std::set<uint32_t> seen = params.at("seeds");
  std::unordered_set<uint32_t> frontier = params.at("seeds");
  std::unordered_set<uint32_t> found;
  std::vector<size_t> sizes;
};

// It takes a pass for each step of the search, and so keeps the payees of few accounts.
struct FollowTheMoney : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (t.amount_usd < floor || t.declined) return;
    if (const auto payees = paid.find(t.account); payees != paid.end()) {
      payees->second.push_back(t.counterparty);
    }
  }
  bool end_pass() override {
    const size_t known = reached.size();
    for (size_t next = known - paid.size(); next < known; ++next) {
      for (const uint32_t payee : paid[reached[next]]) {
        if (seen.insert(payee).second) reached.push_back(payee);
      }
    }
    paid.clear();
    for (size_t next = known; next < reached.size(); ++next) {
      paid[reached[next]] = {};
    }
    if (paid.empty()) return false;
    by_distance.emplace_back(by_distance.size(), paid.size());
    return by_distance.size() <= params.at("depth");
  }
  Json result() override {
    reached.resize(std::min(reached.size(), kListedAccounts));
    return Json::array({by_distance, reached});
  }

  double floor = params.at("floor");
  uint32_t source = params.at("source");
  std::vector<uint32_t> reached{source};
  std::set<uint32_t> seen{source};
  std::unordered_map<uint32_t, std::vector<uint32_t>> paid{{source, {}}};
  std::vector<std::pair<size_t, size_t>> by_distance{{0, 1}};
};

struct AccountRank : Parameters {
  using Parameters::Parameters;
  void add(const Txn& t) override {
    if (t.amount_usd < floor) return;
    if (passes == 0) {
      ++degree[t.account];
    } else {
      inflow[t.counterparty] += rank[t.account] / degree[t.account];
    }
  }
  bool end_pass() override {
    for (size_t account = 0; passes > 0 && account < accounts; ++account) {
      rank[account] = 0.15 + 0.85 * std::exchange(inflow[account], 0);
    }
    return passes++ < params.at("rounds");
  }
  Json result() override {
    std::vector<std::pair<uint32_t, double>> items;
    for (uint32_t account = 0; account < accounts; ++account) {
      if (degree[account] > 0) items.emplace_back(account, rank[account]);
    }
    return largest(items, params.at("k"));
  }

  double floor = params.at("floor");
  size_t passes = 0;
  std::vector<double> degree = std::vector<double>(accounts);
  std::vector<double> rank = std::vector<double>(accounts, 1.0);
  std::vector<double> inflow = std::vector<double>(accounts);
};

template <class Kind>
std::unique_ptr<Job> make(const Json& params, uint64_t accounts) {
  return std::make_unique<Kind>(params, accounts);
}

}  // namespace

std::unique_ptr<Job> make_job(const std::string& name, const Json& params, uint64_t accounts) {
  static const std::map<std::string, decltype(&make<Reach>)> kMakers = {
      {"amount_histogram", make<AmountHistogram>},
      {"spend_by_category", make<SpendByCategory>},
      {"most_declined_merchants", make<MostDeclinedMerchants>},
      {"riskiest", make<Riskiest>},
      {"velocity", make<Velocity>},
      {"unusual_amounts", make<UnusualAmounts>},
      {"outliers", make<Outliers>},
      {"longest_decline_run", make<LongestDeclineRun>},
      {"reach", make<Reach>},
      {"follow_the_money", make<FollowTheMoney>},
      {"account_rank", make<AccountRank>}};
  if (!kMakers.contains(name)) throw std::invalid_argument("the mix has no job called " + name);
  return kMakers.at(name)(params, accounts);
}

}  // namespace chunkwise::answers
