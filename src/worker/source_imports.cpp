#include "worker/source_imports.h"

#include <absl/strings/str_split.h>

namespace chunkwise::worker {
namespace {

// Of each source, as this runs on the node's thread.
constexpr size_t kMostBytesRead = 1 << 18;

// `text` starts with the string's quotes.
size_t length_of_string(std::string_view text) {
  const std::string_view quotes = text.substr(0, text.starts_with(std::string(3, text[0])) ? 3 : 1);
  size_t end = quotes.size();
  while (end < text.size() && !text.substr(end).starts_with(quotes)) {
    end += text[end] == '\\' ? 2 : 1;
  }
  return end + quotes.size();
}

// Without its strings and comments, and with continued lines joined.
std::string bare_code(std::string_view text) {
  std::string code;
  while (!text.empty()) {
    size_t length = 1;
    if (text[0] == '"' || text[0] == '\'') {
      length = length_of_string(text);
    } else if (text[0] == '#') {
      length = text.find_first_of("\r\n");
    } else if (text[0] == '\\') {
      length = text.starts_with("\\\r\n") ? 3 : 2;
      code += ' ';
    } else {
      code += text[0];
    }
    text.remove_prefix(std::min(length, text.size()));
  }
  return code;
}

std::vector<std::string> parts_of(const std::string& text, const char* separators) {
  return absl::StrSplit(text, absl::ByAnyChar(separators));
}

std::string first_name(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return std::string(text.substr(0, text.find_first_of(" \t.")));
}

}  // namespace

std::set<std::string> certain_imports(std::span<const SourceUnit> sources) {
  std::set<std::string> modules;
  for (const SourceUnit& unit : sources) {
    for (const std::string& line :
         parts_of(bare_code(std::string_view(unit.text).substr(0, kMostBytesRead)), "\r\n")) {
      if (!line.starts_with("import") && !line.starts_with("from")) continue;
      for (std::string statement : parts_of(line, ";")) {
        const std::string keyword = first_name(statement);
        statement.erase(0, statement.find(keyword) + keyword.size());
        if (keyword == "from") modules.insert(first_name(statement));
        if (keyword != "import") continue;
        for (const std::string& each : parts_of(statement, ",")) {
          modules.insert(first_name(each));
        }
      }
    }
  }
  for (const SourceUnit& unit : sources) {
    modules.erase(first_name(unit.module));
  }
  return modules;
}

}  // namespace chunkwise::worker
