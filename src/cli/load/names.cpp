#include "cli/load/names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <clocale>
#include <cwctype>
#include <optional>
#include <span>
#include <utility>

#include "base/error.h"
#include "base/schema.h"
#include "base/text.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

// Its letters and digits, with `gap` in place of all that is between them.
std::string letters_of(std::string_view heading, std::string_view gap) {
  constexpr std::array<std::string_view, 5> kSigns = {"\u00A0", "\u202F", "€", "£", "¥"};
  std::string name;
  for (bool parted = false; !heading.empty();) {
    const char c = heading.front();
    const auto* sign =
        absl::ascii_isascii(c)
            ? kSigns.end()
            : std::ranges::find_if(kSigns, [&](auto each) { return heading.starts_with(each); });
    heading.remove_prefix(sign == kSigns.end() ? 1 : sign->size());
    if (sign != kSigns.end() || (absl::ascii_isascii(c) && !absl::ascii_isalnum(c))) {
      parted = !name.empty();
      continue;
    }
    if (std::exchange(parted, false)) name += gap;
    if (name.empty() && is_digit(c)) name += 'c';
    name += absl::ascii_tolower(c);
  }
  return name;
}

std::string clean_name(std::string_view heading) {
  const std::string name = letters_of(heading, "_");
  return !name.empty() && !is_column_name(name) ? name + '_' : name;
}

// What a clean name loses that may be all that tells two columns apart.
std::string signs_of(std::string_view heading) {
  std::string signs = heading.starts_with('_') ? "_" : "";
  for (const std::string_view sign : {"%", "$", "€", "£", "¥", "#", "+", "<", ">"}) {
    if (heading.find(sign) != heading.npos) signs += sign;
  }
  return signs;
}

// As "Q1.11" and "Q11.1" do, which have the same digits.
bool differ_in_numbers(std::string_view one, std::string_view other) {
  const auto numbers_in = [](std::string_view text) {
    std::vector<std::string_view> numbers;
    while (!text.empty()) {
      if (is_digit(text[0])) {
        numbers.push_back(take_digits(text));
      } else {
        text.remove_prefix(1);
      }
    }
    return numbers;
  };
  const auto ours = numbers_in(one);
  const auto theirs = numbers_in(other);
  return ours.size() == theirs.size() && ours != theirs;
}

// None unless it begins with three of the letters A to Z.
std::optional<size_t> start_of(std::string_view text) {
  if (text.size() < 3 || !std::ranges::all_of(text.substr(0, 3), absl::ascii_isalpha)) return {};
  return (text[0] % 32 * 32 + text[1] % 32) * 32 + text[2] % 32;
}

std::string unnamed(size_t place) {
  return fmt::format("column_{}", place + 1);
}

}  // namespace

std::string fold_name(std::string_view heading) {
  std::string name = letters_of(heading, "");
  if (std::ranges::all_of(name, absl::ascii_isascii) || !is_utf8(name)) return name;
  static const auto unicode = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (unicode == nullptr) throw Error(ErrorCode::kInternal, "the locale C.UTF-8 is missing");
  std::wstring folded;
  for (const wchar_t letter : boost::locale::conv::utf_to_utf<wchar_t>(name)) {
    const auto lower = static_cast<wchar_t>(towlower_l(towupper_l(letter, unicode), unicode));
    folded += lower == L'ß' ? L"ss" : std::wstring(1, lower);
  }
  return boost::locale::conv::utf_to_utf<char>(folded);
}

bool is_column_name(const std::string& name) {
  try {
    Schema::make({{name}}, {name});
    return true;
  } catch (const Error&) {
    return false;
  }
}

NameSet::NameSet(std::initializer_list<std::string_view> names) {
  std::ranges::for_each(names, std::bind_front(&NameSet::add, this));
}

void NameSet::add(std::string_view name) {
  const std::string folded = fold_name(name);
  if (folded.empty()) return;
  if (const auto start = start_of(folded)) starts_.set(*start);
  folded_.insert(folded);
  longest_ = std::max(longest_, name.size());
}

bool NameSet::contains(std::string_view text) const {
  if (text.empty() || is_digit(text[0]) || text.size() > 2 * longest_) return false;
  const auto start = start_of(text);
  return (!start || starts_.test(*start)) && folded_.contains(fold_name(text));
}

void ColumnNames::rename(const std::string& heading, const std::string& name) {
  if (!is_column_name(name)) {
    throw Error(ErrorCode::kInvalidInput, "--rename gives '{}', which no column may be called",
                name);
  }
  renamed_[heading] = name;
  unmet_.insert(heading);
  add_known(name);
}

std::string ColumnNames::heading_of(const std::string& name) const {
  const auto found =
      std::ranges::find(renamed_, name, [](const auto& each) { return each.second; });
  return found == renamed_.end() ? name : found->first;
}

void ColumnNames::require_all_renamed() const {
  if (unmet_.empty()) return;
  throw Error(ErrorCode::kInvalidInput, "--rename names \"{}\"; spell it as the files do",
              *unmet_.begin());
}

bool ColumnNames::is_known(std::string_view heading) const {
  return renamed_.contains(std::string(heading)) ||
         std::ranges::count(known_, fold_name(heading), fold_name) > 0;
}

std::string ColumnNames::resolve(std::string_view heading, bool keep_case) const {
  if (std::ranges::count(known_, heading) > 0) return std::string(heading);
  const std::string clean = clean_name(heading);
  if (std::ranges::count(known_, clean) > 0) return clean;
  const std::string folded = fold_name(heading);
  const std::string* alike = nullptr;
  for (const std::string& name : known_) {
    if (fold_name(name) != folded || (alike != nullptr && *alike == name)) continue;
    if (differ_in_numbers(name, heading)) continue;
    if (alike != nullptr) {
      throw Error(ErrorCode::kInvalidInput,
                  "\"{}\" may be the column '{}' or '{}'; spell it as one of them", heading, *alike,
                  name);
    }
    alike = &name;
  }
  if (alike != nullptr) return *alike;
  return keep_case && is_column_name(std::string(heading)) ? std::string(heading) : clean;
}

std::vector<std::string> ColumnNames::name_all(std::vector<std::string> headings,
                                               const std::vector<std::string>& ignored,
                                               bool keep_case, const Together& together) {
  const std::vector<bool> left_out = find_ignored(headings, ignored);
  for (std::string& heading : headings) {
    unmet_.erase(heading);
    if (renamed_.contains(heading)) heading = renamed_.at(heading);
  }
  std::vector<std::string> folded(headings.size());
  std::ranges::transform(headings, folded.begin(), fold_name);
  std::vector<std::string> names(headings.size());
  for (size_t i = 0; i < headings.size(); ++i) {
    if (left_out[i]) continue;
    std::string name = resolve(headings[i], keep_case);
    if (name.empty()) name = unnamed(i);
    for (size_t other = 0; other < headings.size(); ++other) {
      if (other == i || left_out[other] || folded[other] != folded[i]) continue;
      if (differ_in_numbers(headings[other], headings[i])) continue;
      if (!together(i, other)) {
        if (other < i && std::ranges::count(known_, name) == 0) name = names[other];
      } else if (headings[other] == name && keep_case && is_column_name(headings[i])) {
        name = headings[i];
      }
    }
    for (size_t other = 0; other < i; ++other) {
      if (names[other] != name || !together(i, other)) continue;
      throw Error(ErrorCode::kInvalidInput,
                  "two columns would be called '{}', \"{}\" and \"{}\"; rename one, or leave it "
                  "out with --ignore",
                  name, headings[other], headings[i]);
    }
    check_same_meaning(name, headings[i]);
    names[i] = std::move(name);
  }
  for (const std::string& name : names) {
    if (!name.empty() && std::ranges::count(known_, name) == 0) add_known(name);
  }
  return names;
}

std::vector<std::string> ColumnNames::name_members(const std::vector<std::string>& members,
                                                   const std::vector<std::string>& ignored,
                                                   const Together& together) {
  const size_t known_before = known_.size();
  std::vector<std::string> names = name_all(members, ignored, true, together);
  for (size_t i = 0; i < members.size(); ++i) {
    if (names[i] == members[i] || !is_column_name(members[i])) continue;
    if (std::ranges::count(members_, names[i]) == 0) continue;
    throw Error(ErrorCode::kInvalidInput,
                "the member \"{1}\" may be the \"{0}\" of an earlier file, or another; say --type "
                "{0}=TYPE to make them one column, and also --type {1}=TYPE to make two",
                names[i], members[i]);
  }
  for (const std::string& name : std::span(known_).subspan(known_before)) {
    if (std::ranges::count(members, name) > 0) members_.push_back(name);
  }
  return names;
}

bool ColumnNames::are_two_members(const std::string& one, const std::string& other,
                                  const std::vector<std::string>& key) const {
  if (!is_column_name(one) || !is_column_name(other)) return false;
  // A column that is known takes "userId" beside "user_id", and no record can lack its key.
  return !is_known(one) ||
         (one.size() == other.size() && std::ranges::count(key, fold_name(one)) == 0);
}

// A word leaves out the heading that it spells exactly, or else the only one that is like it.
std::vector<bool> ColumnNames::find_ignored(const std::vector<std::string>& headings,
                                            const std::vector<std::string>& ignored) {
  std::vector<bool> found(headings.size());
  for (const std::string& word : ignored) {
    const bool exact = std::ranges::count(headings, trim(word)) > 0;
    const std::string* first = nullptr;
    for (size_t i = 0; i < headings.size(); ++i) {
      const std::string folded = fold_name(headings[i]);
      const bool alike = (folded.empty() ? fold_name(unnamed(i)) : folded) == fold_name(word) &&
                         among(signs_of(word), {"", signs_of(headings[i])});
      if (exact ? headings[i] != trim(word) : !alike) continue;
      if (first != nullptr && *first != headings[i]) {
        throw Error(ErrorCode::kInvalidInput,
                    "--ignore {} may mean \"{}\" or \"{}\"; spell it as the file does", word,
                    *first, headings[i]);
      }
      first = &headings[i];
      found[i] = true;
      ignoring_.insert(word);
    }
  }
  for (size_t i = 0; i < headings.size(); ++i) {
    if (fold_name(headings[i]).empty()) continue;
    if (was_ignored_.emplace(headings[i], found[i]).first->second == found[i]) continue;
    throw Error(ErrorCode::kInvalidInput,
                "--ignore would leave \"{}\" out of only some files; load them one at a time",
                headings[i]);
  }
  return found;
}

// "Amount ($)" may be "amount", but it is not "Amount (€)", and "Fee %" is not "Fee".
void ColumnNames::check_same_meaning(const std::string& name, const std::string& heading) {
  for (const auto& [column, spelling] : spellings_) {
    if (spelling != heading || column == name || fold_name(heading).empty()) continue;
    throw Error(ErrorCode::kInvalidInput,
                "\"{}\" would be the column '{}' here, but '{}' in an earlier file; name this file "
                "first",
                heading, name, column);
  }
  const std::string signs = signs_of(heading);
  for (auto [each, end] = spellings_.equal_range(name); each != end; ++each) {
    if (each->second == heading) return;
    const std::string others = signs_of(each->second);
    if (signs == others || ((signs.empty() || others.empty()) && signs + others != "%")) continue;
    throw Error(ErrorCode::kInvalidInput,
                "\"{}\" and \"{}\" would both be the column '{}'; rename one, or leave it out "
                "with --ignore",
                each->second, heading, name);
  }
  spellings_.emplace(name, heading);
}

}  // namespace chunkwise
