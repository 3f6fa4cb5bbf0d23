#include "worker/environments.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "codegen/compile.h"
#include "worker/library_files.h"
#include "worker/source_imports.h"

namespace chunkwise::worker {
namespace {

constexpr int kLooksBetweenProbes = 10;

// NumPy and OpenBLAS choose their code by these, and its last bits differ.
std::string kind_of_processor() {
  std::string kind =
      fmt::format("{} {}{}{}", __builtin_cpu_is("amd") ? "AMD" : "Intel", host_cpu_level(),
                  __builtin_cpu_supports("avx512vbmi2") ? " VBMI2" : "",
                  __builtin_cpu_supports("avx512bf16") ? " BF16" : "");
  for (const std::string& choice : kernel_choices()) {
    kind += ' ' + choice;
  }
  return kind;
}

std::vector<std::string> differences(const Environment& environment, const JobNeeds& needs) {
  if (environment.version != needs.python) return {"Python " + environment.version};
  std::vector<std::string> found;
  for (const std::string& package : needs.packages) {
    if (std::ranges::count(environment.packages, package) > 0) continue;
    const std::string name = package.substr(0, package.find(' '));
    const auto other = std::ranges::find_if(environment.packages, [&](const std::string& each) {
      return each.starts_with(name + ' ');
    });
    found.push_back(other == environment.packages.end() ? "no " + name : *other);
  }
  return found;
}

Environment apart_from(const std::filesystem::path& data, Environment environment) {
  Environment::Folders readable = environment.package_folders;
  readable.insert(readable.end(), environment.zone_folders.begin(), environment.zone_folders.end());
  readable.insert(readable.end(), {environment.standard_library, environment.shared_libraries});
  std::error_code ignored;
  for (auto above = canonical(data, ignored); above.has_relative_path();
       above = above.parent_path()) {
    for (const std::string& folder : readable) {
      if (!equivalent(above, folder, ignored)) continue;
      throw Error(ErrorCode::kInvalidInput, "its jobs could read the node's data in {}", folder);
    }
  }
  return environment;
}

}  // namespace

// Reads the disk, so it is used away from the node's thread, once that serves.
class Environments::Watch {
 public:
  Watch(std::string prefix, std::filesystem::path data)
      : prefix_(std::move(prefix)), data_(std::move(data)) {}

  Offer look() {
    if (files_ ? files_->look() == edition_ : looks_++ % kLooksBetweenProbes != 0) return offer_;
    files_.reset();
    Result<Environment> probed =
        capture([&] { return apart_from(data_, probe_environment(prefix_)); });
    if (!probed.ok() || !keep_runner(*probed)) {
      const std::string trouble =
          fmt::format("{} cannot be used, as {}", prefix_,
                      probed.ok() ? fmt::format("the runner {} is from another build; run `./dev "
                                                "build`, or install one whole package",
                                                probed->runner)
                                  : probed.error().what());
      if (trouble != offer_.trouble) spdlog::warn("the Python environment {}", trouble);
      return offer_ = {nullptr, trouble, probed.ok() ? probed->version : ""};
    }
    // The built-in library is watched anyway.
    LibraryFiles files(probed->runner.empty() ? "" : probed->standard_library, probed->zone_folders,
                       probed->package_folders);
    edition_ = files.look();
    probed->packages = files.packages();
    probed->name = fmt::format("{:016x}", checksum(fmt::format("{} {} {}", edition_.modules,
                                                               edition_.zones, edition_.packages)));
    files_ = std::move(files);
    return offer_ = {std::make_shared<const Environment>(*probed), "", probed->version};
  }

 private:
  std::string prefix_;
  std::filesystem::path data_;
  std::optional<LibraryFiles> files_;
  LibraryFiles::Edition edition_;
  Offer offer_;
  int looks_ = 0;
};

Environments::Environments(const std::string& prefixes, const std::filesystem::path& data) {
  for (const auto prefix : absl::StrSplit(prefixes, ',', absl::SkipEmpty())) {
    offers_.push_back(
        watches_.emplace_back(std::make_shared<Watch>(std::string(prefix), data))->look());
  }
}

std::string Environments::versions() const {
  std::vector<std::string_view> versions;
  for (const auto& [environment, trouble, version] : offers_) {
    if (!version.empty()) versions.push_back(version);
  }
  return fmt::to_string(fmt::join(versions, ","));
}

std::vector<Interpreter> Environments::interpreters() const {
  std::vector<Interpreter> all(1);
  for (const Offer& offer : offers_) {
    if (offer.environment) all.insert(all.end(), {{offer.environment}, {offer.environment, true}});
  }
  return all;
}

Interpreter Environments::offering(const std::set<std::string>& modules) const {
  Interpreter best;
  ptrdiff_t most = 0;
  for (const Offer& offer : offers_) {
    const ptrdiff_t count = std::ranges::count_if(modules, [&](const std::string& module) {
      return offer.environment && offer.environment->modules.contains(module);
    });
    if (count > most) best = {offer.environment, true};
    most = std::max(most, count);
  }
  return best;
}

Interpreter Environments::match(const JobRequest& request, const JobNeeds& needs) const {
  if (needs.python.empty()) {
    // Only a job that comes from no Python has no versions to keep to.
    const bool is_free = request.python_minor == 0 && !offers_.empty();
    return is_free ? offering(certain_imports(request.sources)) : Interpreter();
  }
  std::vector<std::string> reasons;
  for (const auto& [environment, trouble, version] : offers_) {
    if (!environment) {
      reasons.push_back(trouble);
    } else if (const auto found = differences(*environment, needs); !found.empty()) {
      reasons.push_back(fmt::format("{} has {}", environment->prefix, fmt::join(found, ", ")));
    } else if (needs.packages.empty() && environment->runner.empty()) {
      return {};
    } else {
      return {environment, !needs.packages.empty()};
    }
  }
  throw Error(ErrorCode::kRefused,
              "the job needs Python {}{}{}, and the cluster has no such environment{}{}. Ask its "
              "operator to install one on every node, and to add it to python_environments",
              needs.python, needs.packages.empty() ? "" : " with ", fmt::join(needs.packages, ", "),
              reasons.empty() ? "" : ": ", fmt::join(reasons, "; "));
}

std::string Environments::describe(const Interpreter& interpreter) {
  if (!interpreter.environment) return "";
  return fmt::format("{}{} (Python {}{})", kIntroduction, interpreter.environment->name,
                     interpreter.environment->version,
                     interpreter.has_packages ? " and packages, on " + kind_of_processor() : "");
}

Interpreter Environments::described_in(std::string_view text) const {
  for (const auto& [environment, trouble, version] : offers_) {
    if (!environment || text.find(environment->name) == text.npos) continue;
    const Interpreter bare{environment};
    return {environment, text.find(describe(bare)) == text.npos};
  }
  return {};
}

bool Environments::is_current(const Interpreter& interpreter) const {
  return !interpreter.environment ||
         std::ranges::count(offers_, interpreter.environment, &Offer::environment) > 0;
}

Task<bool> Environments::refresh(Env& env) {
  bool has_changed = false;
  for (size_t i = 0; i < watches_.size(); ++i) {
    auto offer = co_await attempt(env.offload([watch = watches_[i]] { return watch->look(); }));
    if (!offer.ok()) continue;
    has_changed |= offer->environment != offers_[i].environment;
    offers_[i] = offer.take();
  }
  co_return has_changed;
}

}  // namespace chunkwise::worker
