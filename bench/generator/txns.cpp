#include "generator/txns.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numbers>
#include <numeric>
#include <random>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr int64_t kStart = 1'767'225'600;
constexpr int64_t kSpan = int64_t{365} * 86'400;
constexpr uint64_t kRecordsPerAccount = 200;
constexpr double kHotShare = 0.02;
constexpr uint64_t kAccountStep = 7'919;
constexpr double kOverwriteShare = 0.05;
constexpr uint64_t kStretchRecords = 1024;
constexpr size_t kRawBytes = 518;
constexpr size_t kRawRandomWords = 8;

// clang-format off
enum TxnColumn : uint8_t {
  kAccount, kTs, kTxnId, kCounterparty, kMerchant, kMcc, kAmountCents, kAmountUsd, kCurrency,
  kCountry, kChannel, kDevice, kLat, kLon, kDeclined, kFraud, kMemo, kRaw, kColumnCount
};
// clang-format on

struct Market {
  std::string_view country;
  std::string_view currency;
  double rate;
  double latitude;
  double longitude;
  uint64_t weight;  // In percent.
};

constexpr std::array<Market, 7> kMarkets = {{{"US", "USD", 1.0, 39.8, -98.6, 55},
                                             {"GB", "GBP", 1.271, 52.4, -1.5, 12},
                                             {"DE", "EUR", 1.083, 51.2, 10.4, 10},
                                             {"FR", "EUR", 1.083, 46.6, 2.2, 8},
                                             {"BR", "BRL", 0.1741, -14.2, -51.9, 6},
                                             {"IN", "INR", 0.01187, 20.6, 79.0, 6},
                                             {"NG", "NGN", 0.00064, 9.1, 8.7, 3}}};
constexpr std::array<std::string_view, 10> kChannels = {"pos", "pos", "pos", "pos", "pos",
                                                        "web", "web", "web", "app", "atm"};
constexpr std::array<std::string_view, 7> kMemos = {
    "", "groceries", "rent", "refund", "Café São João", "gift card", "送金"};

uint32_t market_at(uint64_t percent) {
  uint32_t market = 0;
  while (percent >= kMarkets[market].weight) {
    percent -= kMarkets[market++].weight;
  }
  return market;
}

// SplitMix64: cheap to seed, so each record and each stretch gets a stream of its own.
class Draws {
 public:
  enum Purpose : uint8_t { kCounts, kKeys, kFields, kTraffic };

  Draws(uint64_t seed, Purpose purpose, uint64_t number) : state_(seed) {
    state_ = next() + purpose;
    state_ = next() ^ number;
    state_ = next();
  }

  uint64_t next() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  uint64_t below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(next()) * bound) >> 64);
  }
  double normal() {
    const double radius = std::sqrt(-2 * std::log(1 - fraction()));
    return radius * std::cos(2 * std::numbers::pi * fraction());
  }
  // Takes as many draws as `normal`, so that what follows is the same whether it is wanted or not.
  double normal_if(bool wanted) {
    if (wanted) return normal();
    next();
    next();
    return 0;
  }

 private:
  uint64_t state_;
};

uint64_t hot_account_of(uint64_t accounts) {
  return accounts / 3;
}

std::vector<double> account_shares(uint64_t accounts, double hot_share) {
  std::vector<double> shares(accounts);
  const auto share_below = [&](uint64_t rank) {
    return std::sqrt(static_cast<double>(rank) / static_cast<double>(accounts));
  };
  for (uint64_t rank = 0; rank < accounts; ++rank) {
    shares[rank * kAccountStep % accounts] +=
        (1 - hot_share) * (share_below(rank + 1) - share_below(rank));
  }
  shares[hot_account_of(accounts)] += hot_share;
  return shares;
}

}  // namespace

// Fills the buffers of the wanted columns directly, as this is the generator's whole cost.
class Txns::Builder {
 public:
  Builder(const Txns& table, std::span<const ColumnIndex> columns, uint64_t records)
      : accounts_(table.accounts()),
        log_merchants_(std::log(std::clamp<uint64_t>(table.records_ / 500, 50, 1'000'000))),
        batch_(RecordBatch::with_columns(schema(), columns)) {
    for (ColumnData& column : batch_.columns) {
      wanted_[column.index] = &column;
      column.values.resize(records * value_width(column.type));
      if (column.nullable) column.nulls.resize(records);
      if (is_text(column.type)) column.offsets = {0};
      if (column.index == kRaw) column.text.reserve(records * kRawBytes);
    }
    for (const Market& market : kMarkets) {
      add_entry(kCurrency, market.currency);
      add_entry(kCountry, market.country);
    }
    std::ranges::for_each(kChannels, [&](auto channel) { add_entry(kChannel, channel); });
    std::ranges::for_each(kMemos, [&](auto memo) { add_entry(kMemo, memo); });
  }

  void add(const RecordKey& key, Draws draws) {
    const auto account = static_cast<uint64_t>(key.account);
    set(kAccount, key.account);
    set(kTs, key.ts);
    set(kTxnId, key.txn_id);
    const uint64_t regular = (account * 31 + draws.below(8) * 104'729 + 1) % accounts_;
    set(kCounterparty, draws.chance(0.98) ? regular : draws.below(accounts_));
    const auto merchant = static_cast<int64_t>(std::exp(log_merchants_ * draws.fraction())) - 1;
    set(kMerchant, merchant);
    set(kMcc, 5'000 + merchant * 17 % 300);
    const uint32_t market = market_at(draws.chance(0.97) ? account * 37 % 100 : draws.below(100));
    add_money(market, draws);
    set(kChannel, static_cast<uint32_t>(draws.below(kChannels.size())));
    set(kDevice, account * 3 + draws.below(3));
    set_none(kDevice, !draws.chance(0.9));
    set(kLat, kMarkets[market].latitude + 2 * draws.normal_if(wanted_[kLat] != nullptr));
    set(kLon, kMarkets[market].longitude + 2 * draws.normal_if(wanted_[kLon] != nullptr));
    set(kDeclined, draws.chance(0.06));
    set(kFraud, draws.chance(0.004));
    set_none(kFraud, !draws.chance(0.7));
    set(kMemo, static_cast<uint32_t>(draws.below(kMemos.size())));
    if (wanted_[kRaw] != nullptr) add_raw(kMarkets[market], draws);
    ++batch_.size;
  }

  RecordBatch finish() { return std::move(batch_); }

 private:
  void add_money(uint32_t market, Draws& draws) {
    const double rate = kMarkets[market].rate;
    int64_t cents = static_cast<int64_t>(std::exp(7.8 + 1.3 * draws.normal()) / rate) + 1;
    if (draws.chance(0.02)) cents = -cents;
    set(kAmountCents, cents);
    set(kAmountUsd, static_cast<double>(cents) / 100 * rate);
    set(kCurrency, market);
    set(kCountry, market);
  }

  void add_raw(const Market& market, Draws& draws) {
    std::array<char, kRawBytes> raw{};
    raw.fill('0');
    char* out = raw.data();
    for (size_t word = 0; word < kRawRandomWords; ++word) {
      uint64_t bits = draws.next();
      for (size_t digit = 0; digit < 16; ++digit, bits >>= 4) {
        *out++ = "0123456789abcdef"[bits & 15];
      }
    }
    fmt::format_to(out, "|{}|{}|", market.country, market.currency);
    set(kRaw, static_cast<uint32_t>(batch_.size));
    add_entry(kRaw, {raw.data(), raw.size()});
  }

  template <class T>
  void set(TxnColumn index, T value) {
    if (ColumnData* column = wanted_[index]) {
      std::memcpy(&column->values[batch_.size * sizeof value], &value, sizeof value);
    }
  }
  void set_none(TxnColumn index, bool none) {
    if (ColumnData* column = wanted_[index]) column->nulls[batch_.size] = static_cast<char>(none);
  }
  void add_entry(TxnColumn index, std::string_view entry) {
    if (ColumnData* column = wanted_[index]) {
      column->text += entry;
      column->offsets.push_back(static_cast<uint32_t>(column->text.size()));
    }
  }

  uint64_t accounts_;
  double log_merchants_;
  RecordBatch batch_;
  std::array<ColumnData*, kColumnCount> wanted_{};
};

const Schema& Txns::schema() {
  using enum ColumnType;
  static const Schema kSchema = Schema::make({{"account", kInt},
                                              {"ts", kInt},
                                              {"txn_id", kInt},
                                              {"counterparty", kInt},
                                              {"merchant", kInt},
                                              {"mcc", kInt},
                                              {"amount_cents", kInt},
                                              {"amount_usd", kFloat},
                                              {"currency", kStr},
                                              {"country", kStr},
                                              {"channel", kStr},
                                              {"device", kInt, true},
                                              {"lat", kFloat},
                                              {"lon", kFloat},
                                              {"declined", kBool},
                                              {"fraud", kBool, true},
                                              {"memo", kStr},
                                              {"raw", kStr}},
                                             {"account", "ts", "txn_id"});
  return kSchema;
}

Txns::Txns(uint64_t records, uint64_t seed, bool hot_account)
    : records_(records), seed_(seed), id_step_(records * 618 / 1000 + 1), first_records_{0} {
  CW_CHECK(records > 0);
  while (std::gcd(id_step_, records) != 1) {
    ++id_step_;
  }
  // Each account takes its share of the records that are left, which is one multinomial draw.
  std::mt19937_64 engine(Draws(seed, Draws::kCounts, 0).next());
  double share_left = 1;
  const uint64_t accounts = std::max<uint64_t>(10, records / kRecordsPerAccount);
  for (const double share : account_shares(accounts, hot_account ? kHotShare : 0)) {
    const uint64_t taken = first_records_.back();
    std::binomial_distribution count(records - taken, share < share_left ? share / share_left : 1);
    first_records_.push_back(taken + count(engine));
    share_left -= share;
  }
  first_records_.back() = records;
}

Txns::Stretch Txns::stretch_of(uint64_t record) const {
  const auto next_account = std::ranges::upper_bound(first_records_, record);
  const uint64_t account_first = *(next_account - 1);
  const uint64_t count = *next_account - account_first;
  const uint64_t begin = (record - account_first) / kStretchRecords * kStretchRecords;
  const uint64_t end = std::min(begin + kStretchRecords, count);
  // Each stretch has its part of the year, so that a large account's need not be sorted together.
  const uint64_t earliest = begin * kSpan / count;
  const uint64_t latest = end * kSpan / count;

  Stretch stretch{account_first + begin};
  stretch.keys.reserve(end - begin);
  Draws draws(seed_, Draws::kKeys, stretch.first);
  auto id = static_cast<uint64_t>(static_cast<__uint128_t>(stretch.first) * id_step_ % records_);
  for (uint64_t i = begin; i < end; ++i, id = (id + id_step_) % records_) {
    stretch.keys.push_back(
        {next_account - first_records_.begin() - 1,
         kStart + static_cast<int64_t>(earliest + draws.below(latest - earliest)),
         static_cast<int64_t>(id)});
  }
  std::ranges::sort(stretch.keys);
  return stretch;
}

RecordBatch Txns::page(uint64_t begin, uint64_t end, std::span<const ColumnIndex> columns,
                       uint64_t stride) const {
  CW_CHECK(begin <= end && end <= records_ && stride > 0);
  Builder builder(*this, columns, (end - begin + stride - 1) / stride);
  Stretch stretch;
  for (uint64_t record = begin; record < end; record += stride) {
    if (record >= stretch.first + stretch.keys.size()) stretch = stretch_of(record);
    builder.add(stretch.keys[record - stretch.first], Draws(seed_, Draws::kFields, record));
  }
  return builder.finish();
}

RecordBatch Txns::batch(const Traffic& traffic, uint64_t writer, uint64_t number,
                        std::span<const ColumnIndex> columns) const {
  CW_CHECK(writer < traffic.writers && traffic.writers <= records_);
  Builder builder(*this, columns, traffic.batch_records);
  const uint64_t first = (number * traffic.writers + writer) * traffic.batch_records;
  for (uint64_t fresh = first; fresh < first + traffic.batch_records; ++fresh) {
    Draws draws(seed_, Draws::kTraffic, fresh);
    RecordKey key;
    if (draws.chance(kOverwriteShare)) {
      const uint64_t record = draws.below(records_ / traffic.writers) * traffic.writers + writer;
      const Stretch stretch = stretch_of(record);
      key = stretch.keys[record - stretch.first];
    } else {
      // The account of a random record, so busy accounts stay busy. Time goes on as in the table.
      const auto next_account = std::ranges::upper_bound(first_records_, draws.below(records_));
      key = {next_account - first_records_.begin() - 1,
             kStart + kSpan + static_cast<int64_t>(fresh * kSpan / records_),
             static_cast<int64_t>(records_ + fresh)};
      if (traffic.one_account) key.account = static_cast<int64_t>(hot_account_of(accounts()));
    }
    builder.add(key, draws);
  }
  return builder.finish();
}

}  // namespace chunkwise
