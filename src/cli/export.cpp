#include <unistd.h>

#include <cstring>

#include "cli/commands.h"

namespace chunkwise {

void export_table(std::vector<std::string> arguments) {
  // The client as the tarball, the .deb and a checkout lay it out. -P leaves out the current
  // folder.
  const auto root = std::filesystem::canonical("/proc/self/exe").parent_path().parent_path();
  constexpr const char* kScript =
      "import runpy, sys; root = sys.argv.pop(1); "
      "sys.path += [root + end for end in ('/python', '/lib/python3/dist-packages', "
      "'/../python')]; "
      "runpy.run_module('chunkwise.export', run_name='__main__')";
  arguments.insert(arguments.begin(), {"python3", "-P", "-c", kScript, root.string()});
  std::vector<char*> words;
  words.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    words.push_back(argument.data());
  }
  words.push_back(nullptr);
  execvp(words.front(), words.data());
  throw Error(ErrorCode::kInvalidInput, "export needs python3 on PATH: {}", std::strerror(errno));
}

}  // namespace chunkwise
