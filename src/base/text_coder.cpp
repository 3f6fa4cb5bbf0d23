#include "base/text_coder.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace chunkwise::packed {
namespace {

// Texts are remembered for as long as they recur this often, and the table of them is small.
constexpr size_t kRowsPerKnown = 8;
constexpr size_t kMostKnown = 2048;
constexpr size_t kMostKnownOfAllHands = 512 << 10;
constexpr size_t kMostLongBytes = 256 << 10;
// A short text may as well be sent again, unless one row in this many repeats one.
constexpr size_t kShortBytes = 40;
constexpr size_t kRowsPerRepeat = 8;
constexpr uint8_t kColumnsBetweenTrials = 7;

}  // namespace

void Deal::set(std::span<const uint32_t> own_hands, size_t count) {
  hands = own_hands;
  order_.clear();
  sizes.assign(count, 0);
  for (uint32_t* const own = sizes.data(); const uint32_t hand : own_hands) {
    ++own[hand];
  }
}

std::span<const uint32_t> Deal::order() {
  if (!order_.empty()) return order_;
  ends_.resize(sizes.size());
  std::exclusive_scan(sizes.begin(), sizes.end(), ends_.begin(), uint32_t{0});
  uint32_t* __restrict const out = renew(order_, hands.size());
  uint32_t* __restrict const ends = ends_.data();
  for (uint32_t row = 0; const uint32_t hand : hands) {
    out[ends[hand]++] = row++;
  }
  return order_;
}

void TextCoder::open(const ColumnView& column, size_t rows) {
  from_ = static_cast<const uint32_t*>(column.values);
  refer_to_entries(column, spare_);
  remembers_ = remembers_ && (spare_.size() <= rows / kRowsPerKnown || !sent_.empty());
  if (remembers_ = remembers_ && open_known(); remembers_) return;
  are_short_ = std::ranges::all_of(spare_, [](TextRef text) { return text.size() <= kShortBytes; });
  untried_ = are_short_ && untried_ > 0 ? untried_ - 1 : 0;
  if (untried_ > 0) return std::swap(texts_, spare_);
  dictionary_.build(spare_);
  std::swap(texts_, dictionary_.entries);
  std::swap(numbers_, dictionary_.codes);
  marks_.assign(texts_.size(), ever_listed_ = 0);
}

bool TextCoder::open_known() {
  const size_t known = texts_.size();
  texts_.insert(texts_.end(), spare_.begin(), spare_.end());
  dictionary_.build(texts_);
  std::swap(texts_, dictionary_.entries);
  if (texts_.size() > std::min(kMostKnown, kMostKnownOfAllHands / hands_)) return false;
  for (TextRef& text : std::span(texts_).subspan(known)) {
    if (text.is_inline()) continue;
    if ((long_bytes_ += text.size()) > kMostLongBytes) return false;
    text.low = reinterpret_cast<uintptr_t>(long_texts_.emplace_back(text.text()).data());
  }
  numbers_.assign(dictionary_.codes.begin() + ptrdiff_t(known), dictionary_.codes.end());
  sent_.resize(texts_.size() * hands_);
  sent_counts_.resize(hands_);
  return true;
}

void TextCoder::code_known(const uint32_t* from, Deal& deal, uint64_t* __restrict codes) {
  std::vector<uint32_t> hands;
  std::vector<uint32_t> numbers;
  uint16_t* const sent = sent_.data();
  const uint32_t* const all = numbers_.data();
  for (size_t row = 0, width = hands_; const uint32_t hand : deal.hands) {
    uint16_t& code = sent[all[from[row]] * width + hand];
    if (code == 0) [[unlikely]] {
      code = ++sent_counts_[hand];
      hands.push_back(hand);
      numbers.push_back(all[from[row]]);
    }
    codes[row++] = code - 1;
  }
  Deal fresh;
  fresh.set(hands, hands_);
  std::ranges::transform(fresh.order(), renew(listed_, hands.size()),
                         [&](uint32_t index) { return numbers[index]; });
  std::inclusive_scan(fresh.sizes.begin(), fresh.sizes.end(), std::back_inserter(ends_));
}

// Those of one more hand.
template <class Rows>
void TextCoder::code_apart(const uint32_t* from, const Rows& rows, uint64_t* __restrict codes) {
  const uint32_t begin = ends_.empty() ? 0 : ends_.back();
  uint32_t* __restrict const listed = listed_.data() + begin;
  uint32_t* __restrict const marks = marks_.data();
  const uint32_t* const numbers = numbers_.data();
  const uint32_t before = ever_listed_;
  uint32_t count = 0;
  for (const uint32_t row : rows) {
    const uint32_t number = listed[count] = numbers[from[row]];
    // An earlier hand's mark gives more than any count, so a new text needs no branch.
    const uint32_t code = std::min(marks[number] - before - 1, count);
    marks[number] = before + code + 1;
    count += code == count ? 1 : 0;
    codes[row] = code;
  }
  ever_listed_ += count;
  ends_.push_back(begin + count);
}

void TextCoder::code(size_t first, Deal& deal, uint64_t* __restrict codes) {
  const uint32_t* const from = from_ + first;
  const size_t rows = deal.hands.size();
  ends_.clear();
  coding_ = remembers_ ? Coding::kGoesOn : Coding::kRestarts;
  if (remembers_) return code_known(from, deal, codes);
  uint32_t* const listed = renew(listed_, rows);
  const std::span<const uint32_t> order = deal.order();
  const bool is_tried = untried_ == 0;
  for (size_t hand = 0, begin = 0; is_tried && hand < hands_; begin += deal.sizes[hand++]) {
    code_apart(from, order.subspan(begin, deal.sizes[hand]), codes);
  }
  if (is_tried && (!are_short_ || (rows - ends_.back()) * kRowsPerRepeat > rows)) return;
  if (is_tried) {
    // From now on a code is its text's number.
    std::ranges::transform(numbers_, renew(spare_, numbers_.size()),
                           [&](uint32_t number) { return texts_[number]; });
    std::swap(texts_, spare_);
    untried_ = kColumnsBetweenTrials + 1;
  }
  coding_ = Coding::kInTurn;
  std::ranges::transform(order, listed, [from](uint32_t row) { return from[row]; });
  ends_.resize(hands_);
  std::inclusive_scan(deal.sizes.begin(), deal.sizes.end(), ends_.begin());
  std::fill_n(codes, rows, 0);
}

void TextCoder::code_in_order(size_t first, size_t count, uint64_t* __restrict codes) {
  ends_.clear();
  renew(listed_, count);
  code_apart(from_ + first, std::views::iota(uint32_t{0}, static_cast<uint32_t>(count)), codes);
}

std::span<const TextRef> TextCoder::new_entries(size_t hand) {
  const uint32_t begin = hand == 0 ? 0 : ends_[hand - 1];
  const auto numbers = std::span(listed_).subspan(begin, ends_[hand] - begin);
  std::ranges::transform(numbers, renew(spare_, numbers.size()),
                         [texts = texts_.data()](uint32_t number) { return texts[number]; });
  return spare_;
}

Coding TextCoder::coding(size_t hand) const {
  const uint32_t added = ends_[hand] - (hand == 0 ? 0 : ends_[hand - 1]);
  return coding_ == Coding::kGoesOn && sent_counts_[hand] == added ? Coding::kRestarts : coding_;
}

void TextCoder::forget(size_t hand) {
  if (!remembers_ || sent_.empty() || std::exchange(sent_counts_[hand], 0) == 0) return;
  for (size_t place = hand; place < sent_.size(); place += hands_) {
    sent_[place] = 0;
  }
}

}  // namespace chunkwise::packed
