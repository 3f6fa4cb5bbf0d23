// What the commands of `chunkwise` do. Each prints for people, and throws Error if it fails.
#pragma once

#include <filesystem>

#include "server/api/client.h"

namespace chunkwise {

// local_cluster.cpp
struct UpOptions {
  std::filesystem::path folder;
  uint32_t nodes = 0;  // 0: as many as it has, or a default.
  std::vector<std::string> settings;
  bool tls = false;
  double timeout_seconds = 60;
};

void start_local_cluster(const UpOptions& options);
void stop_local_cluster(const std::filesystem::path& folder);

// target.cpp
// A local cluster's folder, or addresses with a credential.
struct Target {
  std::filesystem::path folder;
  std::vector<Address> addresses;
  std::filesystem::path credentials;
  std::string token;
  std::filesystem::path authority;

  // Its first node is drawn at random, which spreads the work of many clients.
  std::unique_ptr<ApiClient> connect() const;
};

std::string table_path(const std::string& table, std::string_view action = "");

// admin.cpp
void print_status(const Target& target, bool as_json);
void print_settings();
void drain_node(const Target& target, const Address& node, bool cancel);
void trust_disks(const Target& target);
void make_credentials(const std::filesystem::path& folder, const std::vector<std::string>& hosts);

// load.cpp
struct LoadOptions {
  std::string table;
  std::vector<std::filesystem::path> files;
  std::vector<std::string> key;
  std::vector<std::string> types;  // COLUMN=TYPE.
};

void load_files(const Target& target, const LoadOptions& options);

// run.cpp
struct RunOptions {
  std::string function;  // FILE.py:FUNCTION.
  std::string table;
  std::vector<std::string> parameters;  // NAME=VALUE.
  std::optional<uint64_t> snapshot;
  std::optional<double> timeout_seconds;
  bool as_json = false;
  bool show_receipt = false;
  bool explain = false;
};

// False if the job raised an exception.
bool run_job(const Target& target, const RunOptions& options);

}  // namespace chunkwise
