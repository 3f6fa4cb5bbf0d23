#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>

#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "server/settings.h"

namespace chunkwise {
namespace {

void apply(const CLI::ConfigItem& item, NodeOptions& options) {
  const std::string name = item.fullname();
  const std::string value = absl::StrJoin(item.inputs, ",");
  if ((name == "dir" || name == "credentials") && item.inputs.size() > 1) {
    throw Error(ErrorCode::kInvalidInput, "put {} in quotes, as it has a space or a comma", name);
  }
  if (name == "dir") {
    options.folder = value;
  } else if (name == "credentials") {
    options.credentials = value;
  } else if (name == "address") {
    options.address = value;
  } else if (name == "listen") {
    options.listen = value;
  } else if (name == "seed") {
    options.seeds = absl::StrSplit(value, ',', absl::SkipWhitespace());
  } else if (name == "found") {
    throw Error(ErrorCode::kInvalidInput,
                "found cannot be kept in a file, as a cluster is created only once; "
                "give --found once, on the command line");
  } else {
    options.settings.push_back(name + '=' + value);
    ServerSettings::from(options.settings);
  }
}

template <class Value>
void prefer(Value& given, const Value& from_file) {
  if (given.empty()) given = from_file;
}

}  // namespace

NodeOptions complete_options(NodeOptions given, const std::filesystem::path& file) {
  NodeOptions saved;
  try {
    for (const auto& item :
         file.empty() ? std::vector<CLI::ConfigItem>() : CLI::ConfigTOML().from_file(file)) {
      apply(item, saved);
    }
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidInput, "{}: {}", file.string(), error.what());
  }
  prefer(given.folder, saved.folder);
  prefer(given.credentials, saved.credentials);
  prefer(given.address, saved.address);
  prefer(given.listen, saved.listen);
  prefer(given.seeds, saved.seeds);
  given.settings.insert(given.settings.begin(), saved.settings.begin(), saved.settings.end());
  if (given.folder.empty() || given.credentials.empty() || given.address.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "a node needs dir, credentials and address, as options or in its --config file");
  }
  // `up` takes the seeds of every start from cluster.json, and lists a node before it starts it.
  given.later_seeds = [folder = given.credentials, self = given.address, seeds = given.seeds] {
    const std::optional<ClusterFile> local = ClusterFile::read(folder);
    const bool is_listed = local && std::ranges::count(local->addresses(), self) > 0;
    return is_listed && local->nodes.size() > 1 ? local->seeds() : seeds;
  };
  return given;
}

}  // namespace chunkwise
