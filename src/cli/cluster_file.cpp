#include "cli/cluster_file.h"

#include "io/real/credentials.h"
#include "io/real/real_disk.h"
#include "server/api/json.h"

namespace chunkwise {
namespace {

constexpr const char* kName = "cluster.json";
constexpr int kVersion = 1;

}  // namespace

std::optional<ClusterFile> ClusterFile::read(const std::filesystem::path& folder) {
  const std::optional<Bytes> text = posix::read_file(folder / kName);
  if (!text) return std::nullopt;
  try {
    const Json json = Json::parse(*text);
    if (json.at("version") != kVersion || json.at("nodes").empty()) {
      throw std::invalid_argument("it has another version, or no nodes");
    }
    ClusterFile file{canonical(folder), json.at("founded"), json.at("settings")};
    for (const Json& node : json.at("nodes")) {
      const std::filesystem::path dir = node.at("dir").get<std::string>();
      file.nodes.push_back({node.at("pid"), file.folder / dir.filename(), node.at("address")});
    }
    return file;
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidInput, "cannot read {}: {}", (folder / kName).string(),
                error.what());
  }
}

ClusterFile ClusterFile::require(const std::filesystem::path& folder) {
  if (std::optional<ClusterFile> file = read(folder)) return *file;
  throw Error(ErrorCode::kInvalidInput,
              "{0} holds no cluster; start one with `chunkwise up --dir {0}`", folder.string());
}

void ClusterFile::write() const {
  const ClusterId cluster = Credentials(folder).cluster_id();
  Json json = {{"version", kVersion}, {"founded", founded}, {"settings", settings}};
  for (const LocalNode& node : nodes) {
    json["nodes"].push_back({{"pid", node.pid},
                             {"dir", node.dir.string()},
                             {"address", node.address},
                             {"marks", RealMarks::folder_of(cluster, node.address).string()}});
  }
  posix::replace_file(folder / kName, json.dump(2) + '\n');
}

void ClusterFile::add_node(Address address) {
  for (size_t number = nodes.size() + 1;; ++number) {
    const std::filesystem::path dir = folder / fmt::format("node{}", number);
    if (exists(dir) || std::ranges::count(nodes, dir, &LocalNode::dir) > 0) continue;
    return nodes.push_back({0, dir, std::move(address)});
  }
}

std::vector<Address> ClusterFile::addresses() const {
  std::vector<Address> all;
  all.reserve(nodes.size());
  for (const LocalNode& node : nodes) {
    all.push_back(node.address);
  }
  return all;
}

std::vector<Address> ClusterFile::seeds() const {
  constexpr size_t kSeeds = 5;
  std::vector<Address> seeds = addresses();
  seeds.resize(nodes.size() == 1 ? 0 : std::min(nodes.size(), kSeeds));
  return seeds;
}

}  // namespace chunkwise
