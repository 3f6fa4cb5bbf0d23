#include "generator/payment_texts.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>

namespace chunkwise {
namespace {

using Word = std::string_view;

// clang-format off
constexpr auto kPrefixes = std::to_array<Word>({
    "", "", "", "", "SQ *", "SQ *", "PAYPAL *", "TST* ", "SP "});
constexpr auto kFirstNames = std::to_array<Word>({
    "BLUE", "GOLDEN", "NOVA", "URBAN", "ROYAL", "GREEN", "METRO", "SUNNY", "NORTH", "LUCKY", "RAPID",
    "SILVER", "OLD", "GRAND", "PRIME", "SÃO", "ALPINE", "CORAL", "MAPLE", "DELTA"});
constexpr auto kSecondNames = std::to_array<Word>({
    "", "", "", " HARBOR", " STREET", " VALLEY", " STAR", " BRIDGE", " PARK", " COAST", " OAK",
    " & SONS", " PEAK", " RIVER"});
constexpr auto kTrades = std::to_array<Word>({
    "CAFÉ", "GAMES", "MARKET", "FUEL", "PHARMACY", "TAXI", "AIRLINES", "HOTEL", "PIZZA", "BOOKS",
    "ELECTRONICS", "GROCERY", "FASHION", "CASINO", "CRYPTO", "GIFT CARDS", "TELECOM", "JEWELERS",
    "CINEMA", "BAKERY", "GRILL", "DIGITAL", "TRAVEL", "SUPPLY CO"});
constexpr auto kPhrases = std::to_array<Word>({
    "rent", "rent for", "groceries", "dinner", "lunch", "salary", "refund", "loan", "loan repayment",
    "school fees", "birthday gift", "utilities", "payment", "payment for", "thanks!", "tickets",
    "car repair", "savings", "deposit", "family support", "split bill", "order", "consulting",
    "trip", "insurance", "gym", "Café", "aluguel", "Miete", "送金"});
constexpr auto kAlarms = std::to_array<Word>({
    "crypto", "bitcoin", "urgent", "gift card", "casino", "prize", "lottery", "investment",
    "customs fee", "wire asap", "btc", "do not tell"});
constexpr auto kWords = std::to_array<Word>({
    "for", "the", "and", "to", "my", "your", "last", "this", "week", "month", "please", "thanks",
    "part", "final", "half", "share", "back", "again", "today", "late", "mum", "team", "house",
    "January", "February", "March", "April", "May", "June", "July", "August", "September",
    "October", "November", "December"});
constexpr auto kEmoji = std::to_array<Word>({"🎉", "🍕", "❤️", "🙏", "💸"});
// clang-format on

std::string contact(Draws& draws) {
  const uint64_t number = draws.below(100'000);
  switch (draws.below(4)) {
    case 0:
      return fmt::format("user{}@example.com", number);
    case 1:
      return fmt::format("+1-{}-555-{:04}", 200 + number % 700, number % 10'000);
    case 2:
      return fmt::format("https://pay.example.org/{:x}", number);
    default:
      return std::string(draws.one_of(kEmoji));
  }
}

}  // namespace

std::string shop_descriptor(Draws shop, std::string_view city, Draws& draws) {
  std::string text(shop.one_of(kPrefixes));
  text += shop.one_of(kFirstNames);
  text += shop.one_of(kSecondNames);
  text += ' ';
  text += shop.one_of(kTrades);
  if (!city.empty()) text += fmt::format(" {:04} {}", shop.below(2'000), city);
  if (draws.chance(0.3)) text += fmt::format(" REF{:05}", draws.below(100'000));
  return text;
}

std::string make_memo(Draws& draws) {
  std::string text(draws.chance(0.04) ? draws.one_of(kAlarms) : draws.one_of(kPhrases));
  if (draws.chance(0.12)) text = fmt::format("invoice INV-{}", draws.below(100'000));
  for (int words = 0; words < 5 && draws.chance(0.55); ++words) {
    text += ' ';
    text += draws.chance(0.01) ? draws.one_of(kAlarms) : draws.one_of(kWords);
  }
  const uint64_t style = draws.below(10);
  if (style == 0) absl::AsciiStrToUpper(&text);
  if (style < 5) text[0] = absl::ascii_toupper(text[0]);
  if (draws.chance(0.04)) text += ' ' + contact(draws);
  return text;
}

}  // namespace chunkwise
