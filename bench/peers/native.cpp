// The jobs by hand, over plain arrays, for native.py. They use two facts about the data: ids are
// dense, so arrays replace dicts, and rows are sorted by account. Float sums are reordered, and so
// not exact. One call at a time.

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <functional>
#include <queue>
#include <tuple>
#include <utility>
#include <vector>

namespace {

struct PeerTable {
  int64_t rows, accounts, merchants;
  const int64_t *account, *ts, *txn_id, *counterparty, *merchant, *mcc;
  const double* amount;
  const uint8_t *country, *channel, *no_device, *declined;
};

PeerTable t;

constexpr int64_t kChunks = 256;
constexpr int64_t kListedAccounts = 100;

int64_t cut(int64_t chunk) {
  return t.rows * chunk / kChunks;
}

int64_t account_cut(int64_t chunk) {
  if (chunk == kChunks) return t.rows;
  return std::lower_bound(t.account, t.account + t.rows, t.account[cut(chunk)]) - t.account;
}

// A filter without branches: it marks the rows of a block that pass, and then visits them.
template <class Pass, class Visit>
inline void where(int64_t begin, int64_t end, Pass pass, Visit visit) {
  constexpr int64_t kBlock = 512;
  for (; begin < end; begin += kBlock) {
    alignas(64) std::array<uint8_t, kBlock> marks = {};
    const int64_t count = std::min(kBlock, end - begin);
    for (int64_t i = 0; i < count; ++i)
      marks[i] = pass(begin + i);
    for (int64_t word = 0; word < count; word += 64) {
      uint64_t bits = 0;
      for (int byte = 0; byte < 8; ++byte) {
        uint64_t eight;
        std::memcpy(&eight, &marks[word + 8 * byte], 8);
        bits |= eight * 0x0102040810204080ULL >> 56 << 8 * byte;
      }
      for (; bits != 0; bits &= bits - 1)
        visit(begin + word + std::countr_zero(bits));
    }
  }
}

template <class Before>
int64_t top(const std::vector<int64_t>& keys, int64_t k, Before before, int64_t* out) {
  return std::partial_sort_copy(keys.begin(), keys.end(), out, out + k, before) - out;
}

template <class T>
std::vector<int64_t> nonzero(const std::vector<T>& values) {
  std::vector<int64_t> keys;
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i] != 0) keys.push_back(static_cast<int64_t>(i));
  }
  return keys;
}

}  // namespace

extern "C" {

void bind_table(const PeerTable* table) {
  t = *table;
}

void amount_histogram(double width, int64_t since, int64_t* bins) {
#pragma omp parallel for schedule(dynamic) reduction(+ : bins[ : 200])
  for (int64_t c = 0; c < kChunks; ++c) {
    where(
        cut(c), cut(c + 1), [=](int64_t i) { return (t.ts[i] >= since) & (t.amount[i] > 0); },
        [&](int64_t i) { ++bins[std::min<int64_t>(t.amount[i] / width, 199)]; });
  }
}

void spend_by_category(int64_t channel, int64_t since, double* spend, int64_t* first) {
  const auto pass = [=, code = static_cast<uint8_t>(channel)](int64_t i) {
    return (t.channel[i] == code) & (t.declined[i] == 0) & (t.ts[i] >= since);
  };
#pragma omp parallel for schedule(dynamic) reduction(+ : spend[ : 300]) \
    reduction(min : first[ : 300])
  for (int64_t c = 0; c < kChunks; ++c) {
    where(cut(c), cut(c + 1), pass, [&](int64_t i) {
      const int64_t category = t.mcc[i] - 5000;
      spend[category] += t.amount[i];
      first[category] = std::min(first[category], i);
    });
  }
}

int64_t most_declined_merchants(double floor, int64_t k, int64_t* keys, int64_t* counts) {
  struct Tally {
    uint32_t count = 0;
    uint32_t first = UINT32_MAX;
  };
  std::vector<const Tally*> of_threads;
  std::vector<uint32_t> count(t.merchants);
  std::vector<uint32_t> first(t.merchants, UINT32_MAX);
#pragma omp parallel
  {
    std::vector<Tally> mine(t.merchants);
#pragma omp critical
    of_threads.push_back(mine.data());
#pragma omp for schedule(dynamic)
    for (int64_t c = 0; c < kChunks; ++c) {
      where(
          cut(c), cut(c + 1), [=](int64_t i) { return t.declined[i] & (t.amount[i] >= floor); },
          [&](int64_t i) {
            Tally& tally = mine[t.merchant[i]];
            ++tally.count;
            tally.first = std::min<int64_t>(tally.first, i);
          });
    }
#pragma omp for
    for (int64_t m = 0; m < t.merchants; ++m) {
      for (const Tally* tallies : of_threads) {
        count[m] += tallies[m].count;
        first[m] = std::min(first[m], tallies[m].first);
      }
    }
  }
  const auto before = [&](int64_t a, int64_t b) {
    return count[a] != count[b] ? count[a] > count[b] : first[a] < first[b];
  };
  k = top(nonzero(count), k, before, keys);
  for (int64_t j = 0; j < k; ++j)
    counts[j] = count[keys[j]];
  return k;
}

// Calls libm's log1p and exp for every row.
int64_t riskiest(const double* weights, int64_t k, double* scores, int64_t* ids) {
  using Scored = std::pair<double, int64_t>;
  constexpr int64_t kBlock = 256;
  const std::array<double, 2> web = {0, weights[2]};
  const std::array<double, 2> bare = {0, weights[3]};
  const std::array<double, 2> night = {0, weights[4]};
  std::vector<Scored> all;
#pragma omp parallel
  {
    std::priority_queue<Scored, std::vector<Scored>, std::greater<>> heap;
#pragma omp for schedule(dynamic) nowait
    for (int64_t c = 0; c < kChunks; ++c) {
      for (int64_t i = cut(c), end = cut(c + 1); i < end; i += kBlock) {
        std::array<double, kBlock> z;
        const int64_t count = std::min(kBlock, end - i);
        for (int64_t j = 0; j < count; ++j)
          z[j] = std::log1p(std::abs(t.amount[i + j]));
        for (int64_t j = 0; j < count; ++j) {
          z[j] = weights[0] + weights[1] * z[j] + web[t.channel[i + j] == 1] +
                 bare[t.no_device[i + j]] + night[t.ts[i + j] % 86400 < 18000];
        }
        for (int64_t j = 0; j < count; ++j) {
          const Scored entry{1 / (1 + std::exp(-z[j])), t.txn_id[i + j]};
          if (std::ssize(heap) < k) {
            heap.push(entry);
          } else if (entry > heap.top()) {
            heap.pop();
            heap.push(entry);
          }
        }
      }
    }
#pragma omp critical
    for (; !heap.empty(); heap.pop())
      all.push_back(heap.top());
  }
  std::ranges::sort(all, std::greater<>());
  k = std::min(k, std::ssize(all));
  for (int64_t j = 0; j < k; ++j)
    std::tie(scores[j], ids[j]) = all[j];
  return k;
}

int64_t velocity(int64_t window, int64_t limit, int64_t k, int64_t* keys, int64_t* counts) {
  std::vector<uint32_t> count(t.accounts);
  const auto pass = [=](int64_t i) {
    return (t.account[i - limit] == t.account[i]) & (t.ts[i - limit] >= t.ts[i] - window);
  };
#pragma omp parallel for schedule(dynamic)
  for (int64_t c = 0; c < kChunks; ++c) {
    where(account_cut(c) + limit, account_cut(c + 1), pass,
          [&](int64_t i) { ++count[t.account[i]]; });
  }
  const auto before = [&](int64_t a, int64_t b) {
    return count[a] != count[b] ? count[a] > count[b] : a < b;
  };
  k = top(nonzero(count), k, before, keys);
  for (int64_t j = 0; j < k; ++j)
    counts[j] = count[keys[j]];
  return k;
}

void unusual_amounts(double alpha, double factor, int64_t* alerts, int64_t* first) {
#pragma omp parallel for schedule(dynamic) reduction(+ : alerts[ : 7]) reduction(min : first[ : 7])
  for (int64_t c = 0; c < kChunks; ++c) {
    int64_t previous = -1;
    double usual = 0;
    for (int64_t i = account_cut(c), end = account_cut(c + 1); i < end; ++i) {
      const double amount = t.amount[i];
      if (t.account[i] != previous) {
        previous = t.account[i];
        usual = amount;
        continue;
      }
      if (usual > 0 && amount > factor * usual) {
        ++alerts[t.country[i]];
        first[t.country[i]] = std::min(first[t.country[i]], i);
      }
      usual = alpha * amount + (1 - alpha) * usual;
    }
  }
}

int64_t outliers(int64_t country, double sigmas, double* mean) {
  const auto code = static_cast<uint8_t>(country);
  int64_t count = 0;
  double total = 0;
  double squares = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : count, total, squares)
  for (int64_t c = 0; c < kChunks; ++c) {
    where(
        cut(c), cut(c + 1), [=](int64_t i) { return t.country[i] == code; },
        [&](int64_t i) {
          const double amount = t.amount[i];
          ++count;
          total += amount;
          squares += amount * amount;
        });
  }
  *mean = total / count;
  const double limit = *mean + sigmas * std::sqrt(squares / count - *mean * *mean);
  int64_t above = 0;
#pragma omp parallel for reduction(+ : above)
  for (int64_t i = 0; i < t.rows; ++i)
    above += (t.country[i] == code) & (t.amount[i] > limit);
  return above;
}

int64_t longest_decline_run(double floor) {
  int64_t longest = 0;
#pragma omp parallel for schedule(dynamic) reduction(max : longest)
  for (int64_t c = 0; c < kChunks; ++c) {
    int64_t run = 0;
    int64_t last = -2;
    where(
        account_cut(c), account_cut(c + 1),
        [=](int64_t i) { return t.declined[i] & (t.amount[i] >= floor); },
        [&](int64_t i) {
          run = last == i - 1 && t.account[last] == t.account[i] ? run + 1 : 1;
          last = i;
          longest = std::max(longest, run);
        });
  }
  return longest;
}

int64_t reach(const int64_t* seeds, int64_t seed_count, int64_t hops, double floor, int64_t* sizes,
              int64_t* out) {
  std::vector<int64_t> frontier(seeds, seeds + seed_count);
  std::vector<int64_t> all = frontier;
  std::vector<uint8_t> seen(t.accounts);
  std::vector<uint8_t> active(t.accounts);
  for (const int64_t account : frontier)
    seen[account] = 1;
  for (int64_t hop = 0; hop < hops; ++hop) {
    std::vector<int64_t> found;
    for (const int64_t account : frontier)
      active[account] = 1;
#pragma omp parallel
    {
      std::vector<int64_t> payees;
      const uint8_t* is_active = active.data();
      const int64_t* account = t.account;
#pragma omp for schedule(dynamic) nowait
      for (int64_t c = 0; c < kChunks; ++c) {
        for (int64_t i = cut(c), end = cut(c + 1); i < end; ++i) {
          if (is_active[account[i]] && t.amount[i] >= floor) payees.push_back(t.counterparty[i]);
        }
      }
#pragma omp critical
      for (const int64_t payee : payees) {
        if (!std::exchange(seen[payee], 1)) found.push_back(payee);
      }
    }
    for (const int64_t account : frontier)
      active[account] = 0;
    sizes[hop] = std::ssize(found);
    all.insert(all.end(), found.begin(), found.end());
    frontier = std::move(found);
  }
  return top(all, kListedAccounts, std::less<>(), out);
}

int64_t follow_the_money(int64_t source, double floor, int64_t depth, int64_t* sizes,
                         int64_t* out) {
  struct PayeeSpan {
    int chunk, begin, end;
  };
  std::vector<std::vector<int>> payees(kChunks);
  std::vector<PayeeSpan> spans(t.accounts);
#pragma omp parallel for schedule(dynamic)
  for (int c = 0; c < kChunks; ++c) {
    std::vector<int> mine;
    where(
        account_cut(c), account_cut(c + 1),
        [=](int64_t i) { return (t.amount[i] >= floor) & (t.declined[i] == 0); },
        [&](int64_t i) {
          PayeeSpan& span = spans[t.account[i]];
          if (span.end == 0) span = {c, static_cast<int>(mine.size())};
          mine.push_back(static_cast<int>(t.counterparty[i]));
          span.end = static_cast<int>(mine.size());
        });
    payees[c] = std::move(mine);
  }
  std::vector<int64_t> queue = {source};
  std::vector<uint8_t> seen(t.accounts);
  seen[source] = 1;
  sizes[0] = 1;
  for (int64_t level = 1, next = 0; level <= depth; ++level) {
    for (const int64_t end = std::ssize(queue); next < end; ++next) {
      const PayeeSpan& span = spans[queue[next]];
      for (int j = span.begin; j < span.end; ++j) {
        const int payee = payees[span.chunk][j];
        if (std::exchange(seen[payee], 1)) continue;
        queue.push_back(payee);
        ++sizes[level];
      }
    }
  }
  return std::copy_n(queue.begin(), std::min(kListedAccounts, std::ssize(queue)), out) - out;
}

// Filters the edges only once.
int64_t account_rank(int64_t rounds, double floor, int64_t k, int64_t* keys, double* ranks) {
  std::vector<std::vector<std::pair<int, int>>> edges(kChunks);
  std::vector<int> degree(t.accounts);
  std::vector<double> rank(t.accounts, 1);
  std::vector<double> inflow(t.accounts);
#pragma omp parallel for schedule(dynamic)
  for (int64_t c = 0; c < kChunks; ++c) {
    std::vector<std::pair<int, int>> mine;
    where(
        account_cut(c), account_cut(c + 1), [=](int64_t i) { return t.amount[i] >= floor; },
        [&](int64_t i) {
          ++degree[t.account[i]];
          mine.emplace_back(t.account[i], t.counterparty[i]);
        });
    edges[c] = std::move(mine);
  }
  for (int64_t round = 0; round < rounds; ++round) {
#pragma omp parallel for schedule(dynamic)
    for (int64_t c = 0; c < kChunks; ++c) {
      for (const auto& [from, to] : edges[c]) {
#pragma omp atomic
        inflow[to] += rank[from] / degree[from];
      }
    }
#pragma omp parallel for
    for (int64_t a = 0; a < t.accounts; ++a)
      rank[a] = 0.15 + 0.85 * std::exchange(inflow[a], 0);
  }
  const auto before = [&](int64_t a, int64_t b) {
    return rank[a] != rank[b] ? rank[a] > rank[b] : a < b;
  };
  k = top(nonzero(degree), k, before, keys);
  for (int64_t j = 0; j < k; ++j)
    ranks[j] = rank[keys[j]];
  return k;
}

}  // extern "C"
