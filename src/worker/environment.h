// A conda or venv prefix that jobs may run in (docs/guide/environments.md). Plain values.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <vector>

namespace chunkwise::worker {

struct Environment {
  using Folders = std::vector<std::string>;

  std::string prefix;
  std::string version;  // Such as "3.13.5".
  std::string executable;
  std::string standard_library;
  Folders package_folders;
  std::set<std::string> modules;  // The top-level names in those.
  Folders zone_folders;
  // These two are empty if its Python is the one that is built into this program.
  std::string runner;
  std::string shared_libraries;

  std::vector<std::string> packages;  // Such as "scikit_learn 1.9.1".
  // A checksum of all that an answer depends on, wherever it is installed.
  std::string name;
};

// Asks the prefix's own interpreter for all but the last two, and waits for it. Throws
// kInvalidInput, saying why no job can run there.
Environment probe_environment(const std::string& prefix);

// False if that was built from other sources than this program. Otherwise the file is kept open for
// good, so that installing another release beside a running node does not change what it starts.
bool keep_runner(const Environment& environment);

// The node's variables that tell packages which code to run on its processor, as "NAME=value".
std::vector<std::string> kernel_choices();

// What a zygote has loaded.
struct Interpreter {
  std::shared_ptr<const Environment> environment;  // Null for the built-in Python alone.
  bool has_packages = false;

  auto operator<=>(const Interpreter&) const = default;
};

// How its zygote is started.
struct Launch {
  std::string program;
  std::vector<std::string> arguments;
  std::vector<std::string> variables;
  int runner = -1;  // If open, it is to be the new process's kRunnerDescriptor.
};

Launch launch_of(const Interpreter& interpreter);

}  // namespace chunkwise::worker
