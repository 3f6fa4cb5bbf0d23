// What the commands of `chunkwise` do. Each prints for people, and throws Error if it fails.
#pragma once

#include <filesystem>

#include "cli/load/options.h"
#include "server/api/client.h"
#include "server/node.h"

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
// One node at a time, each when the others can do without it.
void restart_local_cluster(const UpOptions& options);
void stop_local_cluster(const std::filesystem::path& folder);
// Stops a drained node, and takes it out of cluster.json.
void retire_local_node(const std::filesystem::path& folder, const Address& address);

// target.cpp
// A local cluster's folder, or addresses with a credential.
struct Target {
  std::filesystem::path folder;
  std::vector<Address> addresses;
  std::filesystem::path credentials;
  std::string token;
  std::filesystem::path authority;
  std::shared_ptr<KnownCluster> cluster = std::make_shared<KnownCluster>();

  // Its first node is drawn at random, which spreads the work of many clients.
  std::unique_ptr<ApiClient> connect() const;
};

std::string table_path(const std::string& table, std::string_view action = "");
// The same for the very table that is described, and no later one of its name.
std::string path_of(const Json& table, std::string_view action = "");

// admin.cpp
void print_status(const Target& target, bool as_json);
void print_settings();
void drain_node(const Target& target, const Address& node, bool cancel);
// For the nodes at `address`, or else those of `domain`. With no time, it ends it.
void set_maintenance(const Target& target, const Address& address, const std::string& domain,
                     Duration time);
// Throws kUnavailable, with the reason, if stopping those is still unsafe after `patience`.
void wait_until_stoppable(const Target& target, const Address& address, const std::string& domain,
                          Duration patience);
void finish_upgrade(const Target& target);
void trust_disks(const Target& target, const std::vector<Address>& gone);
void make_credentials(const std::filesystem::path& folder, const std::vector<std::string>& hosts);
void rotate_secret(const std::filesystem::path& folder);
void replace_secret(const std::filesystem::path& folder);

// machine.cpp
inline constexpr uint32_t kMaxMachineNodes = 64;

struct MachineOptions {
  NodeOptions first;   // The others have the next ports, and folders inside its own.
  uint32_t nodes = 0;  // 0: as many as it has had, or one for every 8 cores.
};

// The settings that give each of so many nodes its part of the cores and the memory.
std::vector<std::string> share_of_machine(size_t nodes);
// Returns once a signal has stopped the nodes.
void run_machine(const MachineOptions& options);

// config_file.cpp
// Fills in what the command line left out from `file`, if that is not empty.
MachineOptions complete_options(MachineOptions machine, const std::filesystem::path& file);

// users.cpp
struct UserOptions {
  std::string name;
  bool admin = false;
  std::string label;
  std::optional<uint64_t> days;
  std::string token_id;
  bool keeps_made = false;
  std::string subject;
  std::string group;
  std::string right;
  std::string table;
};

void list_users(const Target& target, bool as_json);
void list_tokens(const Target& target, const std::string& only_user, bool as_json);
void add_user(const Target& target, const UserOptions& options);
void remove_user(const Target& target, const UserOptions& options);
void bind_user(const Target& target, const UserOptions& options);
void add_token(const Target& target, const UserOptions& options);
void revoke_token(const Target& target, const UserOptions& options);
void set_group(const Target& target, const UserOptions& options, bool member);
void grant(const Target& target, const UserOptions& options);

// tables.cpp
// Which of a table's records a command reads.
struct ReadChoice {
  std::string snapshot;  // A number or a tag, if any.
  std::optional<double> sample;
  uint64_t seed = 0;

  // For a query. Each parameter ends in '&'.
  std::string parameters() const;
};

struct TableOptions {
  std::string name;
  std::string column;
  std::string type;
  std::string keep;
  std::string unit;
  uint32_t oldest_year = 0;
  bool accept_loss = false;
  bool discard_older = false;
  std::vector<Address> gone;
  std::string source;
  std::vector<std::string> prefix;
  double timeout_seconds = 600;
};

void list_tables(const Target& target, bool as_json);
void describe_table(const Target& target, const std::string& name, bool as_json);
void drop_table(const Target& target, const std::string& name);
void add_column(const Target& target, const TableOptions& options);
void set_retention(const Target& target, const TableOptions& options);
void give_up_ranges(const Target& target, const TableOptions& options);
void refill(const Target& target, const TableOptions& options);
void count_records(const Target& target, const std::string& name, const ReadChoice& read);
void print_head(const Target& target, const std::string& name, const ReadChoice& read,
                uint64_t records);
void delete_prefix(const Target& target, const TableOptions& options);
void purge_table(const Target& target, const TableOptions& options);
void add_tag(const Target& target, const std::string& name, const std::string& keep);
void list_tags(const Target& target, bool as_json);
void remove_tag(const Target& target, const std::string& name);

// jobs.cpp
struct ListOptions {
  std::string user;
  std::string table;
  std::string source;
  uint64_t limit = 50;
  bool as_json = false;
};

void list_jobs(const Target& target, const ListOptions& options);
void cancel_job(const Target& target, const std::string& id);
void print_audit(const Target& target, const ListOptions& options);

// backup/
struct BackupOptions {
  std::string place;
  std::vector<std::string> tables;  // All, if none is named.
  std::vector<uint64_t> numbers;    // Of backups.
  std::vector<std::string> owners;  // TABLE=USER.
  std::optional<uint64_t> keep;
  std::optional<std::string> tag;
  std::optional<std::string> new_name;  // Of the one table that is restored.
  std::optional<std::string> key_file;
  bool full = false;
  bool through_client = false;
  bool with_users = false;  // Even if only some tables are restored.
};

void back_up(const Target& target, const BackupOptions& options);
void restore(const Target& target, const BackupOptions& options);
void list_backups(const BackupOptions& options, bool as_json);
void remove_backups(const BackupOptions& options);

// load/loader.cpp
void load_files(const Target& target, const LoadOptions& options);

// run.cpp
struct RunOptions {
  std::string function;  // FILE.py:FUNCTION.
  std::string table;
  std::vector<std::string> parameters;  // NAME=VALUE.
  ReadChoice read;
  std::optional<double> timeout_seconds;
  bool as_json = false;
  bool show_receipt = false;
  bool explain = false;
  bool detach = false;
  std::string save_as;
  std::string save_mode = "create";
  std::vector<std::string> columns;  // Of that table,
  std::vector<std::string> key;      // and its key.
};

// These return false if the job raised an exception.
bool run_job(const Target& target, const RunOptions& options);
bool pick_up_job(const Target& target, const std::string& id, bool show_receipt);

}  // namespace chunkwise
