#include "generator/payments.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/decimal_word.h"
#include "generator/payment_texts.h"

namespace chunkwise {
namespace {

constexpr int64_t kSecond = 1'000'000;
constexpr int64_t kDay = 86'400 * kSecond;
constexpr int64_t kStart = 1'782'864'000 * kSecond;
constexpr int64_t kSpan = 184 * kDay;
constexpr uint64_t kDistinctSizes = 65'521;
constexpr uint64_t kNeighbours = 200;

// clang-format off
enum PaymentColumn : uint8_t {
  kAccount, kTs, kTxnId, kKind, kChannel, kStatus, kDeclineReason, kAmount, kCurrency, kAmountUsd,
  kFee, kCard, kMerchant, kMcc, kCounterparty, kCountry, kHomeCountry, kDevice, kIp, kLat, kLon,
  kRiskScore, kIsFraud, kLatencyMs, kDescriptor, kMemo
};
enum PaymentKind : uint8_t { kPurchase, kTransfer, kWithdrawal, kDeposit, kRefund };
enum PaymentChannel : uint8_t { kPos, kWeb, kApp, kAtm, kP2p };
enum PaymentStatus : uint8_t { kApproved, kDeclined, kReversed };

constexpr auto kKinds = std::to_array<std::string_view>({
    "purchase", "transfer", "withdrawal", "deposit", "refund"});
constexpr auto kChannels = std::to_array<std::string_view>({"pos", "web", "app", "atm", "p2p"});
constexpr auto kStatuses = std::to_array<std::string_view>({"approved", "declined", "reversed"});
constexpr auto kReasons = std::to_array<std::string_view>({
    "insufficient_funds", "do_not_honor", "expired_card", "wrong_pin", "suspected_fraud",
    "limit_exceeded"});
constexpr auto kCategories = std::to_array<int64_t>({
    4111, 4121, 4511, 4814, 4829, 4900, 5311, 5411, 5499, 5541, 5651, 5732, 5812, 5814, 5912, 5944,
    5967, 5999, 6051, 7011, 7832, 7995});
// clang-format on

// In percent.
constexpr std::array kKindShares = {72, 15, 5, 5, 3};
constexpr std::array kShopChannelShares = {50, 32, 18};
constexpr std::array kReasonShares = {40, 25, 8, 10, 10, 7};
constexpr std::array kCountryShares = {45, 11, 8, 7, 4, 6, 2, 6, 4, 3, 1, 3};

struct Country {
  std::string_view code;
  std::string_view currency;
  double dollars;  // For one unit.
  double latitude;
  double longitude;
  std::array<std::string_view, 2> cities;
};

constexpr std::array<Country, kCountryShares.size()> kCountries = {
    {{"US", "USD", 1.0, 39.8, -98.6, {"NEW YORK", "AUSTIN"}},
     {"GB", "GBP", 1.271, 52.4, -1.5, {"LONDON", "LEEDS"}},
     {"DE", "EUR", 1.083, 51.2, 10.4, {"BERLIN", "MÜNCHEN"}},
     {"FR", "EUR", 1.083, 46.6, 2.2, {"PARIS", "LYON"}},
     {"ES", "EUR", 1.083, 40.4, -3.7, {"MADRID", "SEVILLA"}},
     {"BR", "BRL", 0.1741, -14.2, -51.9, {"RIO", "RECIFE"}},
     {"NG", "NGN", 0.00064, 9.1, 8.7, {"LAGOS", "ABUJA"}},
     {"IN", "INR", 0.01187, 20.6, 79.0, {"MUMBAI", "DELHI"}},
     {"CA", "CAD", 0.73, 56.1, -106.3, {"TORONTO", "CALGARY"}},
     {"MX", "MXN", 0.054, 23.6, -102.6, {"PUEBLA", "MERIDA"}},
     {"RO", "RON", 0.218, 45.9, 25.0, {"CLUJ", "IASI"}},
     {"JP", "JPY", 0.0066, 36.2, 138.3, {"TOKYO", "OSAKA"}}}};

uint32_t pick(std::span<const int> shares, Draws& draws) {
  uint32_t choice = 0;
  for (auto left = static_cast<int>(draws.below(100)); left >= shares[choice]; ++choice) {
    left -= shares[choice];
  }
  return choice;
}

// The first of 50,000 comes up about once in twenty.
uint64_t zipf_rank(uint64_t count, Draws& draws) {
  const double rank = 1.5 * std::pow(1 + static_cast<double>(count) / 1.5, draws.fraction()) - 1.5;
  return std::min(static_cast<uint64_t>(rank), count - 1);
}

// Rises with `time`, and crowds times together in the afternoon.
int64_t busier_by_day(int64_t time) {
  const double turn = 2 * std::numbers::pi;
  const double phase = turn * (static_cast<double>(time % kDay) / kDay - 0.6);
  return time - static_cast<int64_t>(0.6 * kDay / turn * (std::sin(phase) + std::sin(0.6 * turn)));
}

}  // namespace

// One record. What it draws does not depend on which columns are wanted.
class Payments::Payment {
 public:
  Payment(const Payments& table, PageBuilder& page, const RecordKey& key, Draws draws)
      : table_(table),
        page_(page),
        account_(static_cast<uint64_t>(key.account)),
        in_burst_(key.in_burst),
        draws_(draws) {}

  void add() {
    kind_ = pick(kKindShares, draws_);
    const bool at_shop = kind_ == kPurchase || kind_ == kRefund;
    channel_ = kind_ == kTransfer ? kP2p : kAtm;
    if (at_shop) channel_ = pick(kShopChannelShares, draws_);
    page_.set(kKind, kind_);
    page_.set(kChannel, channel_);
    add_place();
    add_outcome(add_amount(at_shop));
    add_card_and_device();
    page_.set_none(kMerchant, !at_shop);
    page_.set_none(kMcc, !at_shop);
    page_.set_none(kCounterparty, kind_ != kTransfer);
    Draws text(draws_.next(), Draws::kText, 0);
    const bool has_memo = draws_.chance(kind_ == kTransfer ? 0.8 : 0.05);
    page_.set_none(kMemo, !has_memo);
    if (has_memo && page_.wants(kMemo)) page_.set_text(kMemo, make_memo(text));
    if (at_shop) {
      add_merchant();
    } else if (kind_ == kTransfer) {
      add_counterparty();
    } else {
      format(kDescriptor, "ATM {} {}", 10'000 + draws_.below(20'000), city_);
    }
  }

 private:
  // Draws that are the same for every record of an account, a merchant or a device.
  enum Owner : uint8_t { kOfAccount, kOfFavourite, kOfCard, kOfMerchant, kOfDevice };
  Draws of(Owner owner, uint64_t number) const {
    return {table_.seed(), Draws::kOwner, number * 8 + owner};
  }

  bool in_person() const { return channel_ == kPos || channel_ == kAtm; }

  template <class... Arguments>
  void format(PaymentColumn column, fmt::format_string<const Arguments&...> pattern,
              const Arguments&... arguments) {
    if (page_.wants(column)) page_.set_text(column, fmt::format(pattern, arguments...));
  }

  void set_decimal(PaymentColumn column, int64_t coefficient, int exponent) {
    if (!page_.wants(column)) return;
    std::array<char, kMaxPlainDecimalBytes> text{};
    const char* end = write_plain_decimal(decimal_word(coefficient, exponent), text.data());
    page_.set_text(column, {text.data(), end});
  }

  void add_place() {
    Draws account = of(kOfAccount, account_);
    const uint32_t home = pick(kCountryShares, account);
    country_ = draws_.chance(0.9) ? home : pick(kCountryShares, draws_);
    abroad_ = country_ != home;
    page_.set(kHomeCountry, home);
    page_.set(kCountry, country_);
    page_.set(kCurrency, country_);
    const Country& country = kCountries[country_];
    page_.set_none(kLat, !in_person());
    page_.set_none(kLon, !in_person());
    if (!in_person()) return;
    city_ = account.one_of(country.cities);
    for (const auto& [column, centre] :
         {std::pair(kLat, country.latitude), {kLon, country.longitude}}) {
      const double home_degrees = centre + 6 * account.fraction() - 3;
      const double degrees = home_degrees + 0.3 * draws_.normal_if(page_.wants(column));
      page_.set(column, std::round(degrees * 1e5) / 1e5);
    }
  }

  double add_amount(bool at_shop) {
    const double dollars = kCountries[country_].dollars;
    const double units = std::exp((at_shop ? 3.4 : 4.9) + 1.3 * draws_.normal()) / dollars;
    auto cents = static_cast<int64_t>(units * 100) + 1;
    if (draws_.chance(at_shop ? 0.05 : 0.4)) cents = (cents / 1'000 + 1) * 1'000;
    if (!at_shop && draws_.chance(0.01)) {
      cents = static_cast<int64_t>((9'000 + 999 * draws_.fraction()) / dollars) * 100;
    }
    const double usd = std::max(std::round(static_cast<double>(cents) * dollars), 1.0) / 100;
    set_decimal(kAmount, cents, -2);
    page_.set(kAmountUsd, usd);
    return usd;
  }

  void add_outcome(double usd) {
    uint32_t status = draws_.chance(0.01) ? kReversed : kApproved;
    if (draws_.chance(in_burst_ ? 0.21 : 0.05)) status = kDeclined;
    page_.set(kStatus, status);
    page_.set(kDeclineReason, pick(kReasonShares, draws_));
    page_.set_none(kDeclineReason, status != kDeclined);
    const bool has_fee = status == kApproved && (kind_ == kPurchase || kind_ == kWithdrawal);
    page_.set_none(kFee, !has_fee);
    if (has_fee) set_decimal(kFee, 500 + static_cast<int64_t>(usd * (abroad_ ? 290 : 140)), -4);
    const double odds = -3.3 + (abroad_ ? 1.2 : 0) + (in_burst_ ? 1 : 0) + (usd > 500 ? 0.7 : 0);
    const double risk = 1 / (1 + std::exp(-odds - 1.2 * draws_.normal()));
    page_.set(kRiskScore, risk);
    page_.set_none(kRiskScore, draws_.chance(0.04));
    page_.set(kIsFraud, draws_.chance(0.001 + 0.2 * risk * risk));
    const double latency = std::exp(4.8 + 0.6 * draws_.normal_if(page_.wants(kLatencyMs)));
    page_.set(kLatencyMs, static_cast<int64_t>(latency));
  }

  void add_card_and_device() {
    const uint64_t cards = account_ == hot_account_of(table_.accounts_) ? 500 : 1 + account_ % 3;
    format(kCard, "card_{:010x}", of(kOfCard, account_ * 512 + draws_.below(cards)).next() >> 24);
    page_.set_none(kDevice, in_person());
    page_.set_none(kIp, in_person());
    if (in_person()) return;
    const uint64_t device = draws_.chance(0.03)
                                ? table_.accounts_ * 2 + draws_.below(table_.accounts_ / 10)
                                : account_ * 2 + draws_.below(2);
    format(kDevice, "dev-{:08x}", static_cast<uint32_t>(device * 0x9e3779b1));
    const uint64_t network = of(kOfDevice, device).next();
    format(kIp, "{}.{}.{}.{}", 11 + network % 110, network >> 8 & 255, network >> 16 & 255,
           1 + (network >> 24 & 127) + draws_.below(4));
  }

  void add_merchant() {
    Draws favourite = of(kOfFavourite, account_ * 8 + draws_.below(8));
    const uint64_t rank = zipf_rank(table_.merchants_, draws_.chance(0.6) ? favourite : draws_);
    format(kMerchant, "M{:08}", rank * 7'368'787 % 100'000'000);
    Draws shop = of(kOfMerchant, rank);
    page_.set(kMcc, shop.one_of(kCategories));
    if (page_.wants(kDescriptor)) page_.set_text(kDescriptor, shop_descriptor(shop, city_, draws_));
  }

  void add_counterparty() {
    const uint64_t accounts = table_.accounts_;
    Draws favourite = of(kOfFavourite, account_ * 8 + draws_.below(4));
    Draws& chooser = draws_.chance(0.6) ? favourite : draws_;
    const double sort = chooser.fraction();
    uint64_t other = hot_account_of(accounts);
    if (sort < 0.7) {
      other = account_ / kNeighbours * kNeighbours + chooser.below(kNeighbours);
    } else if (sort < 0.97) {
      other = zipf_rank(accounts, chooser) * 7'919 + 11;
    }
    page_.set(kCounterparty, other % accounts);
    format(kDescriptor, "TRANSFER TO {}", other % accounts);
  }

  const Payments& table_;
  PageBuilder& page_;
  uint64_t account_;
  bool in_burst_;
  Draws draws_;
  uint32_t kind_ = 0;
  uint32_t channel_ = 0;
  uint32_t country_ = 0;
  bool abroad_ = false;
  std::string_view city_;  // Empty unless it was paid in person.
};

const Schema& Payments::schema() {
  using enum ColumnType;
  // clang-format off
  static const Schema kSchema = Schema::make(
      {{"account", kInt}, {"ts", kTimestamp}, {"txn_id", kInt}, {"kind", kStr}, {"channel", kStr},
       {"status", kStr}, {"decline_reason", kStr, true}, {"amount", kDecimal}, {"currency", kStr},
       {"amount_usd", kFloat}, {"fee", kDecimal, true}, {"card", kStr}, {"merchant", kStr, true},
       {"mcc", kInt, true}, {"counterparty", kInt, true}, {"country", kStr}, {"home_country", kStr},
       {"device", kStr, true}, {"ip", kStr, true}, {"lat", kFloat, true}, {"lon", kFloat, true},
       {"risk_score", kFloat, true}, {"is_fraud", kBool}, {"latency_ms", kInt},
       {"descriptor", kStr}, {"memo", kStr, true}},
      {"account", "ts", "txn_id"});
  // clang-format on
  return kSchema;
}

Payments::Payments(uint64_t records, uint64_t seed, bool hot_account)
    : GeneratedTable(schema(), records, seed, {kStart, kSpan}),
      accounts_(std::max<uint64_t>(records / 40, 50)),
      merchants_(std::max<uint64_t>(records / 400, 50)),
      hot_records_(hot_account ? records / 20 : 0),
      weights_below_{0} {
  Draws draws(seed, Draws::kCounts, 0);
  while (weights_below_.size() <= std::min(kDistinctSizes, accounts_)) {
    const double weight = 1'000 * std::exp(1.1 * draws.normal());
    weights_below_.push_back(weights_below_.back() + 1 + static_cast<uint64_t>(weight));
  }
}

uint64_t Payments::weight_below(uint64_t account) const {
  return account / kDistinctSizes * weights_below_.back() +
         weights_below_[account % kDistinctSizes];
}

uint64_t Payments::first_record(uint64_t account) const {
  const __uint128_t ordinary = records() - hot_records_;
  return static_cast<uint64_t>(ordinary * weight_below(account) / weight_below(accounts_)) +
         (account > hot_account_of(accounts_) ? hot_records_ : 0);
}

void Payments::shape_times(std::span<RecordKey> keys, int64_t end, Draws& draws) const {
  const int64_t last = busier_by_day(end) - 1;
  for (size_t i = 0; i < keys.size(); ++i) {
    RecordKey& key = keys[i];
    key.ts = std::min(busier_by_day(key.ts), last);
    if (i == 0 || !draws.chance(keys[i - 1].in_burst ? 0.55 : 0.065)) continue;
    const double gap = draws.fraction();
    const int64_t soon = keys[i - 1].ts + static_cast<int64_t>(600 * kSecond * gap * gap);
    key.in_burst = true;
    if (soon <= last) key.ts = soon;
  }
}

void Payments::add_entries(PageBuilder& page) const {
  page.add_entries(kKind, kKinds);
  page.add_entries(kChannel, kChannels);
  page.add_entries(kStatus, kStatuses);
  page.add_entries(kDeclineReason, kReasons);
  for (const Country& country : kCountries) {
    page.add_entry(kCountry, country.code);
    page.add_entry(kHomeCountry, country.code);
    page.add_entry(kCurrency, country.currency);
  }
  // A None points at the first entry, so there must be one.
  for (const PaymentColumn column : {kFee, kMerchant, kDevice, kIp, kMemo}) {
    page.add_entry(column, column == kFee ? "0" : "");
  }
}

void Payments::add_fields(PageBuilder& page, const RecordKey& key, Draws draws) const {
  Payment(*this, page, key, draws).add();
}

}  // namespace chunkwise
