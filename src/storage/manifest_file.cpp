#include "storage/manifest_file.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "io/reread.h"

namespace chunkwise {
namespace {

constexpr const char* kName = "manifest";
constexpr const char* kAsideName = "manifest-unread";
constexpr size_t kManyReplicas = 4096;

Task<Result<std::optional<Bytes>>> read_whole(Env& env, const char* name) {
  return reread(env, [&env, name] { return env.disk().read(name); });
}

}  // namespace

std::optional<Manifest> ManifestFile::parse(const std::optional<Bytes>& file) const {
  if (!file) return std::nullopt;
  auto manifest = capture([&] { return Manifest::from_file(*file); });
  if (!manifest && manifest.error().code() == ErrorCode::kCorrupt) {
    CW_PROBE("storage.manifest_damaged");
    spdlog::warn("{}, so this node's ranges must be copied again", manifest.error().what());
    return std::nullopt;
  }
  if (manifest->cluster != env_.cluster_id()) {
    throw Error(ErrorCode::kInvalidInput, "this folder holds the data of another cluster");
  }
  return manifest.take();
}

Task<ManifestFile::Loaded> ManifestFile::load() {
  auto aside = co_await read_whole(env_, kAsideName);
  auto file = co_await read_whole(env_, kName);
  aside_ = !aside ? Aside::kUnreadable : *aside ? Aside::kReleased : Aside::kNone;
  Loaded loaded;
  if (!file) {
    if (aside_ != Aside::kNone) {
      throw Error(ErrorCode::kDiskFailure,
                  "{}, and an earlier one is still kept as {}. Mend that, or start the node on an "
                  "empty folder",
                  file.error().what(), kAsideName);
    }
    CW_PROBE("storage.manifest_unreadable");
    spdlog::warn("{}, so this node's ranges must be copied again", file.error().what());
    co_await env_.disk().rename(kName, kAsideName);
    aside_ = Aside::kUnreadable;
  } else if (std::optional<Manifest> manifest = parse(*file)) {
    // The last process may have died between replacing the manifest and making that durable.
    co_await env_.disk().sync(kName);
    checksum_ = checksum(**file);
    loaded = {std::move(*manifest), true};
  }
  if (std::optional<Manifest> earlier = parse(aside ? *aside : std::nullopt)) {
    loaded.manifest.add(std::move(*earlier));
  }
  co_return loaded;
}

Task<std::optional<Manifest>> ManifestFile::read_aside() {
  if (aside_ != Aside::kUnreadable) co_return std::nullopt;
  co_return parse(co_await env_.disk().read(kAsideName));
}

Task<> ManifestFile::save(Manifest manifest) {
  const bool replaces_aside = aside_ == Aside::kReleased;
  const bool is_long = manifest.replicas.size() > kManyReplicas;
  auto make_file = [owned = std::move(manifest)]() mutable {
    return std::exchange(owned, {}).to_file();
  };
  Bytes file;
  if (is_long) {
    file = co_await env_.offload(std::move(make_file), Haste::kWrite);
  } else {
    file = make_file();
  }
  checksum_ = checksum(file);
  co_await env_.disk().replace(kName, std::move(file));
  if (replaces_aside) {
    aside_ = Aside::kNone;
    std::ignore = env_.disk().remove(kAsideName);
  }
}

Task<bool> ManifestFile::is_intact() {
  if (!checksum_) co_return true;
  auto file = co_await attempt(env_.disk().read(kName));
  co_return file && *file&& checksum(**file) == checksum_;
}

}  // namespace chunkwise
