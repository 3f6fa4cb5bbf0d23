#include "generator/txns.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr int64_t kStart = 1'767'225'600;
constexpr int64_t kSpan = int64_t{365} * 86'400;
constexpr uint64_t kRecordsPerAccount = 200;
constexpr double kHotShare = 0.02;
constexpr uint64_t kAccountStep = 7'919;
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

std::vector<double> account_shares(uint64_t accounts, double hot_share) {
  std::vector<double> shares(accounts);
  const auto share_below = [&](uint64_t rank) {
    return std::sqrt(static_cast<double>(rank) / static_cast<double>(accounts));
  };
  for (uint64_t rank = 0; rank < accounts; ++rank) {
    shares[rank * kAccountStep % accounts] +=
        (1 - hot_share) * (share_below(rank + 1) - share_below(rank));
  }
  shares[GeneratedTable::hot_account_of(accounts)] += hot_share;
  return shares;
}

void add_money(PageBuilder& page, uint32_t market, Draws& draws) {
  const double rate = kMarkets[market].rate;
  int64_t cents = static_cast<int64_t>(std::exp(7.8 + 1.3 * draws.normal()) / rate) + 1;
  if (draws.chance(0.02)) cents = -cents;
  page.set(kAmountCents, cents);
  page.set(kAmountUsd, static_cast<double>(cents) / 100 * rate);
  page.set(kCurrency, market);
  page.set(kCountry, market);
}

void add_raw(PageBuilder& page, const Market& market, Draws& draws) {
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
  page.set_text(kRaw, {raw.data(), raw.size()});
}

}  // namespace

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
    : GeneratedTable(schema(), records, seed, {kStart, kSpan}),
      log_merchants_(std::log(std::clamp<uint64_t>(records / 500, 50, 1'000'000))),
      first_records_{0} {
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

void Txns::add_entries(PageBuilder& page) const {
  for (const Market& market : kMarkets) {
    page.add_entry(kCurrency, market.currency);
    page.add_entry(kCountry, market.country);
  }
  page.add_entries(kChannel, kChannels);
  page.add_entries(kMemo, kMemos);
}

void Txns::add_fields(PageBuilder& page, const RecordKey& key, Draws draws) const {
  const auto account = static_cast<uint64_t>(key.account);
  const uint64_t regular = (account * 31 + draws.below(8) * 104'729 + 1) % accounts();
  page.set(kCounterparty, draws.chance(0.98) ? regular : draws.below(accounts()));
  const auto merchant = static_cast<int64_t>(std::exp(log_merchants_ * draws.fraction())) - 1;
  page.set(kMerchant, merchant);
  page.set(kMcc, 5'000 + merchant * 17 % 300);
  const uint32_t market = market_at(draws.chance(0.97) ? account * 37 % 100 : draws.below(100));
  add_money(page, market, draws);
  page.set(kChannel, static_cast<uint32_t>(draws.below(kChannels.size())));
  page.set(kDevice, account * 3 + draws.below(3));
  page.set_none(kDevice, !draws.chance(0.9));
  page.set(kLat, kMarkets[market].latitude + 2 * draws.normal_if(page.wants(kLat)));
  page.set(kLon, kMarkets[market].longitude + 2 * draws.normal_if(page.wants(kLon)));
  page.set(kDeclined, draws.chance(0.06));
  page.set(kFraud, draws.chance(0.004));
  page.set_none(kFraud, !draws.chance(0.7));
  page.set(kMemo, static_cast<uint32_t>(draws.below(kMemos.size())));
  if (page.wants(kRaw)) add_raw(page, kMarkets[market], draws);
}

}  // namespace chunkwise
