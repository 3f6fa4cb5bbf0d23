// What a file's headings, or its JSON members, are called in the table. Failures throw
// kInvalidInput. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace chunkwise {

// The same for two spellings of one name, such as "AccountID" and "account_id".
std::string fold_name(std::string_view heading);
bool is_column_name(const std::string& name);

// Finds a name in any spelling, quickly enough to try on every row.
class NameSet {
 public:
  NameSet(std::initializer_list<std::string_view> names = {});
  void add(std::string_view name);
  bool contains(std::string_view text) const;

 private:
  absl::flat_hash_set<std::string> folded_;
  std::bitset<1 << 15> starts_;  // By their first three letters.
  size_t longest_ = 0;
};

// Headings become the names that the table, the user or an earlier file has for them, and otherwise
// clean ones: "Amount (USD)" becomes "amount_usd".
class ColumnNames {
 public:
  // Whether the headings at two places occur in one record.
  using Together = std::function<bool(size_t, size_t)>;

  void add_known(std::string name) { known_.push_back(std::move(name)); }
  void rename(const std::string& heading, const std::string& name);
  // The one that is renamed so, or else the name itself.
  std::string heading_of(const std::string& name) const;
  // Once all files have been named.
  void require_all_renamed() const;
  bool has_ignored(const std::string& word) const { return ignoring_.contains(word); }
  bool is_known(std::string_view heading) const;
  bool has_named_a_file() const { return !spellings_.empty(); }
  // With `keep_case`, a heading that is a good name stays as it is.
  std::string resolve(std::string_view heading, bool keep_case) const;

  // A name for each of one file's headings, or none if it is `ignored`. They become known.
  std::vector<std::string> name_all(std::vector<std::string> headings,
                                    const std::vector<std::string>& ignored, bool keep_case,
                                    const Together& together);
  // The same for JSON, where case counts: `t` in one file is not taken for `T` in another.
  std::vector<std::string> name_members(const std::vector<std::string>& members,
                                        const std::vector<std::string>& ignored,
                                        const Together& together);
  // Whether two like members of one file are two columns, as `t` and `T`. `key` is folded.
  bool are_two_members(const std::string& one, const std::string& other,
                       const std::vector<std::string>& key) const;

 private:
  std::vector<bool> find_ignored(const std::vector<std::string>& headings,
                                 const std::vector<std::string>& ignored);
  void check_same_meaning(const std::string& name, const std::string& heading);

  std::vector<std::string> known_;
  std::map<std::string, std::string> renamed_;         // By heading.
  std::set<std::string> unmet_;                        // Those headings that no file has had yet.
  std::vector<std::string> members_;                   // Known only since some JSON spells them so.
  std::set<std::string> ignoring_;                     // The words that have left out a heading.
  std::map<std::string, bool> was_ignored_;            // By heading.
  std::multimap<std::string, std::string> spellings_;  // Headings, by their names.
};

}  // namespace chunkwise
