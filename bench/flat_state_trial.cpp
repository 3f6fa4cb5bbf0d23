#include <bits/stdc++.h>
#include <malloc.h>
#include <sys/socket.h>
#include <unistd.h>
using namespace std;
using u64 = uint64_t;
using i64 = int64_t;
using u32 = uint32_t;
constexpr size_t N = 2000000;
constexpr u64 M = 0x9e3779b97f4a7c15;
template <class T, class S = i64>
vector<T> col(string n) {
  vector<S> v(N);
  ifstream("columns/" + n + ".bin").read((char*)v.data(), N * 8);
  return {v.begin(), v.end()};
}
struct Text {
  u64 a, b;
  bool operator==(const Text&) const = default;
};
u64 H(Text t) {
  u64 h = (t.a * M >> 32 ^ t.a * M) + t.b;
  h *= M;
  return (h ^ h >> 32) * M;
}
vector<Text> texts(string n) {
  vector<Text> v;
  ifstream f("columns/" + n + ".txt");
  for (string s; getline(f, s);) {
    Text t{};
    memcpy(&t, s.data(), min<size_t>(16, s.size()));
    v.push_back(t);
  }
  return v;
}
auto ts = col<i64>("ts");
auto usd = col<double, double>("amount_usd"), risk = col<double, double>("risk_score");
auto lat = col<u32>("latency_ms"), card = col<u32>("card"), mer = col<u32>("merchant");
auto ch = col<uint8_t>("channel"), kind = col<uint8_t>("kind"), status = col<uint8_t>("status"),
     co = col<uint8_t>("country"), home = col<uint8_t>("home_country");
auto cards = texts("card"), mers = texts("merchant"), cos_ = texts("country"),
     homes = texts("home_country");
i64 day(int m, int d) {
  return chrono::sys_days(chrono::year(2026) / m / d).time_since_epoch().count() * 86400000000LL;
}
int fd[2];
void hop(void* p, size_t n) {
  for (char* c = (char*)p; n;) {
    size_t k = min<size_t>(n, 65536);
    if (write(fd[0], c, k) != (ssize_t)k || recv(fd[1], c, k, MSG_WAITALL) != (ssize_t)k) abort();
    c += k;
    n -= k;
  }
}
template <class K, class V>
struct Flat {
  vector<u32> slots;
  vector<K> keys;
  vector<V> vals;
  int shift;
  Flat() { reset(6); }
  void reset(int bits) {
    slots.assign(1 << bits, 0);
    shift = 64 - bits;
    keys.clear();
    vals.clear();
  }
  void clear() { reset(64 - shift); }
  size_t at(K k) {
    size_t s = H(k) << 8 >> shift;
    while (slots[s] && !(keys[slots[s] - 1] == k))
      s = (s + 1) & (slots.size() - 1);
    return s;
  }
  pair<u32, bool> add(K k) {
    size_t s = at(k);
    if (slots[s]) return {slots[s] - 1, false};
    keys.push_back(k);
    vals.emplace_back();
    slots[s] = keys.size();
    if (keys.size() * 2 > slots.size()) {
      shift -= 2;
      slots.assign(slots.size() * 4, 0);
      for (u32 i = 0; i < keys.size(); i++)
        slots[at(keys[i])] = i + 1;
    }
    return {keys.size() - 1, true};
  }
};
template <class R>
struct Deal {
  vector<R> b[64];
  void clear() {
    for (auto& v : b)
      v.clear();
  }
  void add(const R& r) {
    auto& v = b[H(r.key) >> 58];
    v.push_back(r);
    __builtin_prefetch(&v.back() + 8, 1);
  }
};
char buf[200];
string scaler() {
  struct R {
    double l, r;
    u32 lat, ch;
  };
  struct S {
    i64 n;
    double mean, m2;
    void push(double x) {
      n++;
      double d = x - mean;
      mean += d / n;
      m2 += d * (x - mean);
    }
  };
  static vector<R> p(8192);
  Flat<Text, S> t;
  i64 a = day(7, 9), z = day(11, 6);
  for (size_t i = 0; i < N;) {
    size_t n = 0;
    for (size_t e = min(N, i + 8192); i < e; i++)
      if (a <= ts[i] && ts[i] < z) p[n++] = {log1p(usd[i]), risk[i], lat[i], ch[i]};
    hop(p.data(), n * sizeof(R));
    auto s = [&](u64 c, u64 k) -> S& {
      u32 g = t.add({c, k}).first;
      return t.vals[g];
    };
    for (auto& r : span(p.data(), n)) {
      s(r.ch, 0).push(r.l);
      s(r.ch, 1).push(r.lat);
      if (r.r >= 0) s(r.ch, 2).push(r.r);
    }
  }
  auto& s = t.vals[0];
  sprintf(buf, "%zu %ld %.17g %.17g", t.keys.size(), s.n, s.mean, sqrt(s.m2 / s.n));
  return buf;
}
struct RR {
  Text key;
  i64 ts;
  double usd;
  u32 pos;
  bool dec, abroad;
};
struct P {
  i64 first, last, n, dec, abroad;
  double usd;
};
struct Top {
  double r;
  Text k;
  double usd;
  bool operator<(const Top& o) const { return r != o.r ? r > o.r : memcmp(&k, &o.k, 16) < 0; }
};
string best(vector<Top>& v, size_t k) {
  partial_sort(v.begin(), v.begin() + k, v.end());
  sprintf(buf, "%.15s %.17g %.17g", (char*)&v[0].k, v[0].r, v[0].usd);
  return buf;
}
RR rr(size_t i) {
  return {cards[card[i]], ts[i], usd[i], (u32)i, status[i] == 1, !(cos_[co[i]] == homes[home[i]])};
}
void step(Flat<Text, P>& t, const RR& r) {
  auto [g, f] = t.add(r.key);
  P& p = t.vals[g];
  if (f) p.first = p.last = r.ts;
  p.first = min(p.first, r.ts);
  p.last = max(p.last, r.ts);
  p.n++;
  p.usd += r.usd;
  p.dec += r.dec;
  p.abroad += r.abroad;
}
void out(Flat<Text, P>& t, vector<Top>& v) {
  for (size_t g = 0; g < t.keys.size(); g++)
    if (P& p = t.vals[g]; p.n >= 6)
      v.push_back({double(2 * p.dec + p.abroad) / p.n, t.keys[g], p.usd});
}
template <bool fresh>
string reissue() {
  static Deal<RR> kept;
  Deal<RR> own;
  auto& d = fresh ? own : kept;
  d.clear();
  if (fresh)
    for (auto& v : d.b)
      v.reserve(N / 64);
  i64 a = day(8, 16);
  for (size_t i = 0; i < N; i++)
    if (ts[i] >= a) d.add(rr(i));
  Flat<Text, P> t;
  vector<Top> v;
  for (auto& b : d.b) {
    hop(b.data(), b.size() * sizeof(RR));
    t.clear();
    for (auto& r : b)
      step(t, r);
    out(t, v);
  }
  return best(v, 141);
}
string reissue_local() {
  Flat<Text, P> t;
  vector<Top> v;
  i64 a = day(8, 16);
  for (size_t i = 0; i < N; i++)
    if (ts[i] >= a) step(t, rr(i));
  out(t, v);
  return best(v, 141);
}
// Today's layout: cells, entries of 40 bytes, a table for each object, attributes at their usual
// place.
struct Cell {
  u64 tag;
  i64 w;
};
struct Entry {
  Cell k, v;
  u64 h;
};
struct Table {
  i64 size, number, version;
  bool marked;
  Entry* data;
  vector<Entry> e;
  vector<u32> s;
  size_t first;
  Cell factory;
  void* sealed;
  bool o;
  u64 fs;
};
[[gnu::noinline]] Cell* place(Table& t, Cell k) {
  u64 h = k.w * M;
  auto first = [&](u64 h) { return h >> (countl_zero(t.s.size()) + 1); };
  if (t.s.empty()) {
    for (auto& e : t.e)
      if (e.h == h && e.k.tag == k.tag) return &e.v;
  } else
    for (size_t s = first(h); t.s[s]; s = (s + 1) & (t.s.size() - 1))
      if (auto& e = t.e[t.s[s] - 1]; e.h == h && e.k.tag == k.tag) return &e.v;
  auto link = [&](size_t i) {
    size_t s = first(t.e[i].h);
    while (t.s[s])
      s = (s + 1) & (t.s.size() - 1);
    t.s[s] = i + 1;
  };
  if (t.e.size() >= max<size_t>(6, t.s.size() / 2)) {
    t.s.assign(bit_ceil(t.e.size() * 4), 0);
    for (size_t i = 0; i < t.e.size(); i++)
      link(i);
  }
  t.e.push_back({k, {}, h});
  t.data = t.e.data();
  if (!t.s.empty()) link(t.e.size() - 1);
  t.size++;
  return &t.e.back().v;
}
string reissue_cells() {
  Table t{};
  deque<Table> pool;
  i64 a = day(8, 16);
  for (size_t i = 0; i < N; i++)
    if (ts[i] >= a) {
      RR r = rr(i);
      Cell* c = place(t, {6, (i64)&cards[card[i]]});
      if (!c->tag) {
        auto& o = pool.emplace_back();
        for (int k = 0; k < 6; k++)
          *place(o, {6, k}) = {k == 5 ? 5u : 3u, k < 2 ? r.ts : 0};
        *c = {9, (i64)&o};
      }
      Table& o = *(Table*)c->w;
      auto at = [&](int k, u64 tag) -> i64& {
        Entry& e = o.data[k];
        if (o.size <= k || e.k.tag != 6 || e.k.w != k || e.v.tag != tag) abort();
        return e.v.w;
      };
      at(0, 3) = min(at(0, 3), r.ts);
      at(1, 3) = max(at(1, 3), r.ts);
      at(2, 3)++;
      at(3, 3) += r.dec;
      at(4, 3) += r.abroad;
      at(5, 5) = bit_cast<i64>(bit_cast<double>(at(5, 5)) + r.usd);
    }
  vector<Top> v;
  for (auto& e : t.e) {
    Entry* p = ((Table*)e.v.w)->data;
    if (p[2].v.w >= 6)
      v.push_back(
          {double(2 * p[3].v.w + p[4].v.w) / p[2].v.w, *(Text*)e.k.w, bit_cast<double>(p[5].v.w)});
  }
  return best(v, 141);
}
string underwriting() {
  struct R {
    Text key, card;
    double usd;
    u32 pos;
    bool dec, night;
  };
  struct F {
    i64 n, dec, night, cards;
    double big;
  };
  static Deal<R> d;
  d.clear();
  i64 a = day(8, 19);
  for (size_t i = 0; i < N; i++)
    if (kind[i] == 0 && ts[i] >= a)
      d.add({mers[mer[i]], cards[card[i]], usd[i], (u32)i, status[i] == 1,
             ts[i] / 3600000000 % 24 < 6});
  static Flat<Text, F> t;
  static Flat<Text, char> names, pairs;
  vector<Top> v;
  for (auto& b : d.b) {
    hop(b.data(), b.size() * sizeof(R));
    t.clear();
    names.clear();
    pairs.clear();
    for (auto& r : b) {
      u32 g = t.add(r.key).first;
      F& f = t.vals[g];
      f.n++;
      f.dec += r.dec;
      f.night += r.night;
      f.big = max(f.big, r.usd);
      f.cards += pairs.add({g, names.add(r.card).first}).second;
    }
    for (size_t g = 0; g < t.keys.size(); g++)
      if (F& f = t.vals[g]; f.n >= 24)
        v.push_back({double(f.dec) / f.n, t.keys[g], double(f.n) / f.cards});
  }
  return best(v, 500);
}
int main() {
  socketpair(AF_UNIX, SOCK_STREAM, 0, fd);
  mallopt(M_MMAP_THRESHOLD, 256 << 10);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  vector<pair<const char*, string (*)()>> fs = {{"scaler", scaler},
                                                {"reissue kept", reissue<false>},
                                                {"reissue fresh", reissue<true>},
                                                {"reissue local flat", reissue_local},
                                                {"reissue local cells", reissue_cells},
                                                {"underwriting", underwriting}};
  vector<vector<double>> t(fs.size());
  vector<string> r(fs.size());
  for (int k = 0; k < 6; k++)
    for (size_t i = 0; i < fs.size(); i++) {
      auto a = clock();
      r[i] = fs[i].second();
      if (k) t[i].push_back((clock() - a) * 1e3 / N);
    }
  for (size_t i = 0; i < fs.size(); i++) {
    ranges::sort(t[i]);
    printf("%-20s %.1f %.1f %.1f  %s\n", fs[i].first, t[i][0], t[i][2], t[i][4], r[i].c_str());
  }
}
