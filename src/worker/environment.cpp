#include "worker/environment.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <map>
#include <mutex>

#include "io/posix.h"
#include "worker/build_stamp.h"
#include "worker/messages.h"
#include "worker/pipe.h"

namespace chunkwise::worker {
namespace {

namespace fs = std::filesystem;

std::mutex runners_mutex;
std::map<std::string, Descriptor> runners;  // By their paths.

constexpr int kProbeMilliseconds = 20'000;
constexpr const char* kProbe = R"(
import os, site, sys, sysconfig
print(sys.version.split()[0] + sys.abiflags)
print(os.path.dirname(os.__file__))
print(*(folders := [*filter(os.path.isdir, site.getsitepackages())]), sep=":")
print(sysconfig.get_config_var("TZPATH"))
print(sys.base_prefix + "/lib", sysconfig.get_config_var("LIBDIR"), sep=":")
files = [name for folder in folders if os.access(folder, os.R_OK) for name in os.listdir(folder)]
names = {name.partition(".")[0] for name in files} - sys.stdlib_module_names - {"chunkwise"}
print(*filter(str.isidentifier, names), sep=":", end="")
)";

// Bits depend on how work is divided, and a sandboxed process cannot start a thread anyway.
constexpr std::array kOneThread{"OMP_NUM_THREADS=1",
                                "OMP_THREAD_LIMIT=1",
                                "OPENBLAS_NUM_THREADS=1",
                                "MKL_NUM_THREADS=1",
                                "BLIS_NUM_THREADS=1",
                                "NUMEXPR_NUM_THREADS=1",
                                "JE_ARROW_MALLOC_CONF=background_thread:false",
                                "ARROW_DEFAULT_MEMORY_POOL=system"};

// Each makes a numerical library choose other code than it would for the processor.
constexpr std::array kKernelVariables{"AOCL_ENABLE_INSTRUCTIONS",
                                      "ARROW_USER_SIMD_LEVEL",
                                      "ATEN_CPU_CAPABILITY",
                                      "BLIS_ARCH_TYPE",
                                      "BLIS_MODEL_TYPE",
                                      "DNNL_MAX_CPU_ISA",
                                      "FLEXIBLAS",
                                      "GOTO_BLOCK_FACTOR",
                                      "MKL_CBWR",
                                      "MKL_DEBUG_CPU_TYPE",
                                      "MKL_ENABLE_INSTRUCTIONS",
                                      "NPY_DISABLE_CPU_FEATURES",
                                      "NPY_ENABLE_CPU_FEATURES",
                                      "NUMBA_CPU_FEATURES",
                                      "NUMBA_CPU_NAME",
                                      "NUMBA_ENABLE_AVX",
                                      "ONEDNN_MAX_CPU_ISA",
                                      "OPENBLAS_BLOCK_FACTOR",
                                      "OPENBLAS_CORETYPE",
                                      "OPENBLAS_L2_SIZE",
                                      "TF_ENABLE_ONEDNN_OPTS"};

std::string output_of(std::vector<const char*> arguments, std::string variable = "") {
  std::array<int, 2> ends{};
  check_call(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  const Descriptor output(ends[0]);
  Descriptor input(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const absl::Cleanup release = [&] { posix_spawn_file_actions_destroy(&actions); };
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  arguments.push_back(nullptr);
  std::array<char*, 2> variables{variable.empty() ? nullptr : variable.data()};
  pid_t pid = 0;
  if (const int error = posix_spawn(&pid, arguments[0], &actions, nullptr,
                                    const_cast<char**>(arguments.data()), variables.data())) {
    throw Error(ErrorCode::kInvalidInput, "{} cannot be run: {}", arguments[0],
                std::generic_category().message(error));
  }
  input = {};
  std::string text;
  std::array<char, 4096> buffer{};
  for (pollfd source{output.get(), POLLIN}; poll(&source, 1, kProbeMilliseconds) != 0;) {
    const ssize_t count = read(output.get(), buffer.data(), buffer.size());
    if (count <= 0) break;
    text.append(buffer.data(), count);
  }
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  return text;
}

Environment::Folders folders_in(const std::string& list) {
  return absl::StrSplit(list, ':', absl::SkipEmpty());
}

fs::path folder_of_program() {
  return fs::read_symlink("/proc/self/exe").parent_path();
}

bool exists(const std::string& path) {
  return access(path.c_str(), R_OK) == 0;
}

// A tarball has the runner's other libraries in the second folder.
std::string library_path(const Environment& environment) {
  return fmt::format("LD_LIBRARY_PATH={}:{}", environment.shared_libraries,
                     (folder_of_program().parent_path() / "lib").string());
}

}  // namespace

Environment probe_environment(const std::string& prefix) {
  const std::string python = fs::absolute(fs::path(prefix) / "bin/python3").lexically_normal();
  const std::vector<std::string> lines =
      absl::StrSplit(output_of({python.c_str(), "-IB", "-c", kProbe}), '\n');
  if (lines.size() != 6) throw Error(ErrorCode::kInvalidInput, "{} does not work", python);
  Environment environment{prefix, lines[0], python, lines[1], folders_in(lines[2])};
  environment.modules = absl::StrSplit(lines[5], ':', absl::SkipEmpty());
  if (environment.standard_library == CHUNKWISE_PYTHON_STDLIB) return environment;

  environment.zone_folders = folders_in(lines[3]);
  const std::string minor = environment.version.substr(0, environment.version.rfind('.'));
  environment.runner = folder_of_program() / ("chunkwise-python" + minor);
  if (!exists(environment.runner) || std::isdigit(environment.version.back()) == 0) {
    throw Error(ErrorCode::kInvalidInput, "this build has no runner for Python {}",
                environment.version);
  }
  const std::string library = fmt::format("libpython{}.so.1.0", minor);
  for (const std::string& folder : folders_in(lines[4])) {
    environment.shared_libraries = folder;
    if (exists(fmt::format("{}/{}", folder, library))) return environment;
  }
  throw Error(ErrorCode::kInvalidInput, "it has no {}", library);
}

bool keep_runner(const Environment& environment) {
  const std::string& path = environment.runner;
  if (const std::lock_guard lock(runners_mutex); path.empty() || runners.contains(path))
    return true;
  Descriptor file = posix::open(path, O_PATH);
  if (output_of({path.c_str(), kStampArgument}, library_path(environment)) != kBuildStamp ||
      !posix::is_at(file, path)) {
    return false;
  }
  const std::lock_guard lock(runners_mutex);
  runners.try_emplace(path, std::move(file));
  return true;
}

std::vector<std::string> kernel_choices() {
  std::vector<std::string> choices;
  for (const char* name : kKernelVariables) {
    if (const char* value = std::getenv(name)) choices.push_back(fmt::format("{}={}", name, value));
  }
  return choices;
}

Launch launch_of(const Interpreter& interpreter) {
  Launch launch{"/proc/self/exe", {"chunkwise", std::string(kZygoteArgument)}};
  if (!interpreter.environment) return launch;
  const Environment& environment = *interpreter.environment;
  Environment::Folders readable = environment.zone_folders;
  if (!environment.runner.empty()) {
    const std::lock_guard lock(runners_mutex);
    launch.runner = runners.at(environment.runner).get();
    launch.program = fmt::format("/proc/self/fd/{}", kRunnerDescriptor);
    launch.variables.push_back(library_path(environment));
    readable.push_back(environment.standard_library);
    readable.push_back(environment.shared_libraries);
  }
  launch.arguments.push_back(environment.executable);
  launch.arguments.push_back(fmt::to_string(fmt::join(readable, ":")));
  if (interpreter.has_packages) {
    launch.arguments.push_back(fmt::to_string(fmt::join(environment.package_folders, ":")));
    launch.variables.insert(launch.variables.end(), kOneThread.begin(), kOneThread.end());
    std::ranges::copy(kernel_choices(), std::back_inserter(launch.variables));
  }
  return launch;
}

}  // namespace chunkwise::worker
