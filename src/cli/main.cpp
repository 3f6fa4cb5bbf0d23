// The `chunkwise` program: its commands and their options.

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/optimisation.h"
#include "cli/commands.h"
#include "cli/option_values.h"
#include "cli/streams.h"
#include "server/node.h"
#include "worker/zygote.h"

namespace chunkwise {
namespace {

constexpr int kFailed = 1;
constexpr int kMisused = 2;
constexpr uint32_t kMaxLocalNodes = 5000;

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    app_.set_version_flag("--version", "chunkwise " CHUNKWISE_VERSION);
    add_up_and_down();
    add_load();
    add_run_and_explain();
    add_job_commands();
    add_table_commands();
    add_erasing();
    add_tag_commands();
    add_user_commands();
    add_node();
    add_backup();
    add_streams();
    add_administration();
  }

  int run(int argc, char** argv) {
    const int status = run_command(argc, argv);
    if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
    std::fputs("chunkwise: the command ran, but its output could not be written\n", stderr);
    return status == 0 ? kFailed : status;
  }

 private:
  int run_command(int argc, char** argv) {
    try {
      check_optimisation_names(optimisations_switched_off());
      parse_strictly(app_, argc, argv);
      return exit_code_;
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : kMisused;
    } catch (const Error& error) {
      const bool clients_know_it = is_for_clients(error.code());
      fmt::print(stderr, "chunkwise: {}{}{}\n", clients_know_it ? name_of(error.code()) : "",
                 clients_know_it ? ": " : "", error.what());
    } catch (const std::exception& error) {
      fmt::print(stderr, "chunkwise: {}\n", error.what());
    }
    return kFailed;
  }

  CLI::App& add_command(const std::string& name, const std::string& help,
                        std::function<void()> action) {
    return *app_.add_subcommand(name, help)->callback(std::move(action));
  }

  CLI::App& add_client_command(const std::string& name, const std::string& help,
                               std::function<void()> action, CLI::App* parent = nullptr) {
    CLI::App& command = *(parent != nullptr ? *parent : app_).add_subcommand(name, help);
    command.callback(std::move(action));
    command.add_option("--dir", target_.folder, "A local cluster's folder");
    add_list(command, "--address", target_.addresses, "HOST:PORT of nodes of a remote cluster")
        ->delimiter(',');
    command.add_option("--credentials", target_.credentials, "A folder with its token and ca.pem");
    command.add_option("--token", target_.token, "Or a token; by default $CHUNKWISE_TOKEN");
    command.add_option("--ca", target_.authority, "And its ca.pem")->envname("CHUNKWISE_CA");
    return command;
  }

  // It takes one word each time that it is given, and leaves the rest to positional arguments.
  static CLI::Option* add_list(CLI::App& command, const std::string& name,
                               std::vector<std::string>& list, const std::string& help) {
    return command.add_option(name, list, help)->allow_extra_args(false);
  }

  void add_up_and_down() {
    CLI::App& up =
        add_command("up", "Start a local cluster, or those of its nodes that are not running",
                    [this] { start_local_cluster(up_); });
    up.add_option("--dir", up_.folder, "The cluster's folder")->required();
    up.add_option("--nodes", up_.nodes, "How many nodes; 3 for a new cluster")
        ->check(CLI::Range(1U, kMaxLocalNodes));
    add_list(up, "--set", up_.settings, "NAME=VALUE; kept for later starts");
    up.add_flag("--tls", up_.tls, "Use TLS, as a real deployment does");
    up.add_option("--timeout", up_.timeout_seconds, "Seconds to wait for it to serve")
        ->check(CLI::Range(0.0, 1e6));

    CLI::App& restart =
        add_command("restart", "Restart a local cluster one node at a time, while it serves",
                    [this] { restart_local_cluster(up_); });
    restart.add_option("--dir", up_.folder, "The cluster's folder")->required();
    add_list(restart, "--set", up_.settings, "NAME=VALUE; kept for later starts");

    CLI::App& down = add_command("down", "Stop a local cluster; its data stays", [this] {
      if (drained_.empty()) return stop_local_cluster(up_.folder);
      retire_local_node(up_.folder, drained_);
    });
    down.add_option("--node", drained_, "Stop only the drained node at this HOST:PORT, for good");
    down.add_option("--dir", up_.folder, "The cluster's folder")->required();
  }

  void add_load() {
    CLI::App& load = add_client_command("load", "Load CSV, TSV or JSON Lines, all or nothing",
                                        [this] { load_files(target_, load_); });
    load.add_option("table", load_.table, "It is created if need be")->required();
    load.add_option("files", load_.files)->required();
    add_list(load, "--key", load_.key, "A new table's key columns")->delimiter(',');
    load.add_option("--line-column", load_.line_column,
                    "Add a column with each record's line number; it can be the key");
    load.add_flag("--dry-run", load_.dry_run,
                  "Show how the files would be read, and write nothing");
    add_reading_options(load);

    CLI::App& update = add_client_command(
        "update", "Set the columns that files have, in records that exist", [this] {
          load_.is_update = true;
          load_files(target_, load_);
        });
    update.add_option("table", load_.table)->required();
    update.add_option("files", load_.files, "With the key, and the columns to set")->required();
    add_reading_options(update);
  }

  void add_reading_options(CLI::App& load) {
    load.add_flag("--listed", load_.is_listed, "The file has the paths")->group("");
    load.add_option("--table-id", load_.table_id, "Refuse any other table")->group("");
    add_list(load, "--type", load_.types, "COLUMN=TYPE, for a new table, or to confirm a column's")
        ->delimiter(',');
    add_list(load, "--ignore", load_.ignored, "Columns to leave out")->delimiter(',');
    load.add_option(
            "--repeats", load_.repeats,
            "Of records with one key keep the last, or refuse them as a load does unless told")
        ->check(CLI::IsMember({"last", "refuse"}));
    const auto take_names = [this](const std::vector<std::string>& words) {
      for (const std::string& word : words) {
        const size_t equals = word.rfind('=');
        if (equals == std::string::npos) throw CLI::ValidationError("--rename takes HEADING=NAME");
        load_.renamed[word.substr(0, equals)] = word.substr(equals + 1);
      }
    };
    load.add_option_function<std::vector<std::string>>("--rename", take_names,
                                                       "HEADING=NAME, for a column")
        ->allow_extra_args(false);
    add_list(load, "--columns", load_.columns, "The columns of files without a header")
        ->delimiter(',');
    load.add_option("--header-line", load_.header_line, "The header's line; found unless given");
    load.add_option("--quotes", load_.quotes, "Whether quotes enclose fields, or are plain text")
        ->check(CLI::IsMember({"standard", "none"}));
    load.add_option("--escapes", load_.escapes,
                    "Where backslashes escape: in quoted fields (Spark), or in all (MySQL)")
        ->check(CLI::IsMember({"none", "quoted", "all"}));
    load.add_option("--delimiter", load_.delimiter, "One character, or tab; found unless given");
    load.add_option("--encoding", load_.encoding, "Such as windows-1252, if not UTF-8 or UTF-16");
    load.add_option("--decimal", load_.decimal_mark,
                    "The decimal mark, if the file does not show it")
        ->check(CLI::IsMember({"point", "comma"}));
    load.add_option("--dates", load_.dates, "Day or month first, if the file does not show it")
        ->check(CLI::IsMember({"dmy", "mdy"}));
    const auto take_totals = [this](const std::vector<std::string>& words) {
      for (const std::string& word : words) {
        if (word == "skip" || word == "load") {
          load_.totals = word;
        } else if (uint64_t line = 0; absl::SimpleAtoi(word, &line) && line > 0) {
          load_.totals_lines.insert(line);
        } else {
          throw CLI::ValidationError("--totals takes skip, load, or lines' numbers from 1");
        }
      }
    };
    load.add_option_function<std::vector<std::string>>(
            "--totals", take_totals, "Skip or load rows of totals, or leave out these lines")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->type_name("skip|load|LINES");
    load.add_option("--second-header", load_.second_header,
                    "Skip a row of units or repeated titles, or load rows that look like a header")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->check(CLI::IsMember({"skip", "skip-titles", "load"}));
  }

  CLI::App& add_read_choice(CLI::App& command) {
    command.add_option("--snapshot", run_.read.snapshot,
                       "A number or a tag to read at, in place of the latest");
    CLI::Option* sample = command.add_option("--sample", run_.read.sample,
                                             "Read only this fraction of the leading key's values");
    const auto take_seed = [this](const std::string& word) {
      if (int64_t seed = 0; absl::SimpleAtoi(word, &seed)) {
        run_.read.seed = static_cast<uint64_t>(seed);
      } else if (!absl::SimpleAtoi(word, &run_.read.seed)) {
        throw CLI::ValidationError("--seed takes a decimal number of up to 64 bits");
      }
    };
    command.add_option_function<std::string>("--seed", take_seed, "For another such sample")
        ->type_name("N")
        ->needs(sample);
    return command;
  }

  CLI::App& add_job_command(const std::string& name, const std::string& help, bool explain) {
    CLI::App& command = add_client_command(name, help, [this, explain] {
      run_.explain = explain;
      if (!run_job(target_, run_)) exit_code_ = kFailed;
    });
    command.add_option("function", run_.function, "FILE.py:FUNCTION")->required();
    command.add_option("--table", run_.table, "The function's first argument")->required();
    add_list(command, "--param", run_.parameters, "NAME=VALUE: a Python literal, or else text");
    add_read_choice(command);
    command.add_option("--timeout", run_.timeout_seconds, "In seconds; 600 unless given");
    return command;
  }

  void add_run_and_explain() {
    CLI::App& run = add_job_command("run", "Run a Python function on a table", false);
    run.add_flag("--json", run_.as_json, "Print the result as JSON");
    run.add_flag("--receipt", run_.show_receipt, "Say on standard error how it was split");
    run.add_flag("--detach", run_.detach, "Print the job's id and return; see `result`");
    CLI::Option* save_as =
        run.add_option("--save-as", run_.save_as, "Make a new table of the result");
    add_list(run, "--columns", run_.columns, "That table's columns")
        ->delimiter(',')
        ->needs(save_as);
    add_list(run, "--key", run_.key, "And its key")->delimiter(',')->needs(save_as);
    run.add_option("--mode", run_.save_mode, "replace, append or update, if it may exist")
        ->needs(save_as);
    add_job_command("explain", "Show how a function would be split, and why", true);
  }

  CLI::App& add_listing(const std::string& name, const std::string& help,
                        void (*action)(const Target&, const ListOptions&)) {
    CLI::App& command = add_client_command(name, help, [=, this] { action(target_, list_); });
    command.add_option("--user", list_.user, "Only this user's; for administrators");
    command.add_option("--table", list_.table, "Only those on this table");
    command.add_option("--limit", list_.limit, "How many; 50 unless given");
    command.add_flag("--json", list_.as_json, "Print JSON");
    return command;
  }

  void add_job_commands() {
    add_listing("jobs", "List running and recent jobs", list_jobs);
    CLI::App& result =
        add_client_command("result", "Wait for a detached job, and print its result", [this] {
          if (!pick_up_job(target_, job_, run_.show_receipt)) exit_code_ = kFailed;
        });
    result.add_option("job", job_, "Its id")->required();
    result.add_flag("--receipt", run_.show_receipt, "Say on standard error how it was split");
    add_client_command("cancel", "Stop a job", [this] { cancel_job(target_, job_); })
        .add_option("job", job_, "Its id")
        ->required();
    add_listing("audit", "Show the record of who did what, newest first", print_audit)
        .add_option("--source", list_.source, "Print the source text that has this digest");
  }

  CLI::App& add_table_command(const std::string& name, const std::string& help,
                              std::function<void()> action) {
    CLI::App& command = add_client_command(name, help, std::move(action));
    command.add_option("table", table_.name)->required();
    return command;
  }

  void add_table_commands() {
    add_client_command("tables", "List the tables that you may read", [this] {
      list_tables(target_, as_json_);
    }).add_flag("--json", as_json_, "Print JSON");
    add_table_command("describe", "Show a table's columns, key and retention", [this] {
      describe_table(target_, table_.name, as_json_);
    }).add_flag("--json", as_json_, "Print JSON");
    add_read_choice(add_table_command("count", "Print the number of a table's records",
                                      [this] { count_records(target_, table_.name, run_.read); }));
    add_read_choice(
        add_table_command("head", "Print a table's first records, as JSON Lines",
                          [this] { print_head(target_, table_.name, run_.read, head_records_); }))
        .add_option("-n", head_records_, "How many; 5 unless given");
    add_table_command("drop", "Remove a table and all its records, for good",
                      [this] { drop_table(target_, table_.name); });
    CLI::App& column = add_table_command("add-column", "Add a column that allows None",
                                         [this] { add_column(target_, table_); });
    column.add_option("column", table_.column)->required();
    column.add_option("type", table_.type, "Such as int or str")->required();
    CLI::App& retention = add_table_command("retention", "Drop a table's records as they age",
                                            [this] { set_retention(target_, table_); });
    retention.add_option("--keep", table_.keep, "Such as 90d or 12h; or forever")->required();
    retention.add_option("--column", table_.column, "The column with a record's time");
    retention.add_option("--unit", table_.unit, "For an int column: s, ms, us or ns since 1970");
    retention.add_option("--oldest-year", table_.oldest_year,
                         "If the times go back before 1980, or an int's over 9 years");
    CLI::App& give_up =
        add_table_command("give-up-ranges", "List or empty a table's ranges that have no copy left",
                          [this] { give_up_ranges(target_, table_); });
    CLI::Option* accept =
        give_up.add_flag("--accept-loss", table_.accept_loss, "Empty them. This cannot be undone");
    add_gone(give_up)->needs(accept);
    give_up
        .add_flag("--discard-older", table_.discard_older,
                  "Also where that discards records which are left")
        ->needs(accept);
    CLI::App& put_back =
        add_table_command("refill", "Put records back into given-up keys that nobody has changed",
                          [this] { refill(target_, table_); });
    put_back.add_option("--from", table_.source, "The table that has them")->required();
    put_back.add_option("--timeout", table_.timeout_seconds, "Seconds for it; 600 unless given")
        ->check(CLI::Range(0.0, 1e6));
  }

  CLI::Option* add_gone(CLI::App& command) {
    return command
        .add_option("--gone", table_.gone, "HOST:PORT of nodes whose disks will never return")
        ->delimiter(',')
        ->allow_extra_args(false);
  }

  void add_erasing() {
    CLI::App& erase =
        add_table_command("delete", "Delete all records whose keys begin with some values",
                          [this] { delete_prefix(target_, table_); });
    add_list(erase, "--prefix", table_.prefix,
             "The value of the first key column; repeat it for the next")
        ->required()
        ->check(may_be_empty());
    add_table_command("purge", "Remove deleted and replaced records from every node's files",
                      [this] { purge_table(target_, table_); })
        .add_option("--timeout", table_.timeout_seconds, "Seconds to wait for it; 600 unless given")
        ->check(CLI::Range(0.0, 1e6));
  }

  void add_tag_commands() {
    CLI::App& tag = add_client_command("tag", "Keep the present snapshot, under a name",
                                       [this] { add_tag(target_, tag_, table_.keep); });
    tag.add_option("name", tag_)->required();
    tag.add_option("--keep", table_.keep, "Such as 90d or 12h; forever unless given");
    add_client_command("tags", "List the tags, with the bytes that each keeps", [this] {
      list_tags(target_, as_json_);
    }).add_flag("--json", as_json_, "Print JSON");
    add_client_command("untag", "Remove a tag, so that its snapshot expires",
                       [this] { remove_tag(target_, tag_); })
        .add_option("name", tag_)
        ->required();
  }

  CLI::App& add_user_command(CLI::App* parent, const std::string& name, const std::string& help,
                             void (*action)(const Target&, const UserOptions&)) {
    CLI::App& command =
        add_client_command(name, help, [=, this] { action(target_, user_); }, parent);
    command.add_option("user", user_.name)->required();
    return command;
  }

  void add_user_commands() {
    CLI::App* user =
        app_.add_subcommand("user", "Add, list and remove users")->require_subcommand(1);
    const auto add_days = [this](CLI::App& command) -> CLI::App& {
      command.add_option("--days", user_.days, "Until the token expires: 90, or 0 for never");
      return command;
    };
    add_days(add_user_command(user, "add", "Add a user, and print their token", add_user))
        .add_flag("--admin", user_.admin, "With every right, as the cluster's own token has");
    add_client_command(
        "list", "List users, with their rights and their tokens' ids",
        [this] { list_users(target_, as_json_); }, user)
        .add_flag("--json", as_json_, "Print JSON");
    add_user_command(user, "remove", "Remove a user, their jobs and the tokens that they made",
                     remove_user)
        .add_flag("--keep-made", user_.keeps_made, "The tokens that they made for others stay");
    add_user_command(user, "bind", "Say which account of the sign-on issuer a user is", bind_user)
        .add_option("subject", user_.subject, "The `sub` of its tokens")
        ->required();

    CLI::App* token =
        app_.add_subcommand("token", "Add, list and revoke tokens")->require_subcommand(1);
    add_days(add_user_command(token, "add", "Print another token for a user", add_token))
        .add_option("--label", user_.label, "What it is for")
        ->check(may_be_empty());
    CLI::App& list = add_client_command(
        "list", "List tokens' ids and labels",
        [this] { list_tokens(target_, user_.name, as_json_); }, token);
    list.add_option("user", user_.name, "Only this user's");
    list.add_flag("--json", as_json_, "Print JSON");
    CLI::App& revoke =
        add_user_command(token, "revoke", "End a token, and those made with it", revoke_token);
    revoke.add_option("id", user_.token_id, "As `token list` shows it, or all")->required();
    revoke.add_flag("--keep-made", user_.keeps_made, "Those made with it stay");

    CLI::App* group = app_.add_subcommand("group", "Put users in groups, or take them out")
                          ->require_subcommand(1);
    for (const bool member : {true, false}) {
      CLI::App& command = add_client_command(
          member ? "add" : "remove",
          member ? "Put a user in a group" : "Take a user out of a group",
          [=, this] { set_group(target_, user_, member); }, group);
      command.add_option("group", user_.group)->required();
      command.add_option("user", user_.name)->required();
    }

    CLI::App& rights =
        add_user_command(nullptr, "grant", "Set the right of a user or a group:NAME", grant);
    rights.add_option("right", user_.right, "none, read, write or admin")->required();
    rights.add_option("table", user_.table, "Or '*' for every table")->required();
  }

  CLI::App& add_node_command(const std::string& name, const std::string& help,
                             std::function<void()> action) {
    CLI::App& node = add_command(name, help, std::move(action));
    node.add_option("--config", config_,
                    "A file of NAME = VALUE lines: these options, and settings");
    node.add_option("--dir", node_.folder, "The node's data folder");
    node.add_option("--credentials", node_.credentials, "The folder that `init` made");
    node.add_option("--address", node_.address,
                    "HOST:PORT, where others reach it; it must not change");
    node.add_option("--listen", node_.listen, "HOST:PORT to listen on, if that differs");
    add_list(node, "--seed", node_.seeds, "HOST:PORT of a few nodes; none for a cluster of one")
        ->delimiter(',');
    node.add_flag("--found", node_.found, "Create the cluster, once for these credentials");
    add_list(node, "--set", node_.settings, "NAME=VALUE");
    return node;
  }

  void add_node() {
    add_node_command("machine", "Run a machine's nodes of a real deployment, one for every 8 cores",
                     [this] { run_machine(complete_options({node_, machine_nodes_}, config_)); })
        .add_option("--nodes", machine_nodes_,
                    "How many; they take the ports from the address's on")
        ->check(CLI::Range(1U, kMaxMachineNodes));
    CLI::App& node = add_node_command("node", "Run one node of a real deployment", [this] {
      run_node(complete_options({node_}, config_).first);
    });
    node.add_option("--socket", node_.socket, "A listening descriptor to use")->group("");

    CLI::App& init = add_command("init", "Make a deployment's secret, token and certificates",
                                 [this] { make_credentials(node_.credentials, hosts_); });
    init.add_option("--dir", node_.credentials, "Where to put them")->required();
    add_list(init, "--host", hosts_, "The nodes' names or IP addresses")->delimiter(',');

    add_command("rotate-secret", "Take one of two steps to a new secret, while the nodes serve",
                [this] { rotate_secret(node_.credentials); })
        .add_option("--dir", node_.credentials, "The folder that has the old one")
        ->required();
    add_command("replace-secret", "Make a new secret and token for the same cluster",
                [this] { replace_secret(node_.credentials); })
        .add_option("--dir", node_.credentials, "The folder that has the old ones")
        ->required();
  }

  CLI::App& add_backup_command(CLI::App* parent, const std::string& name, const std::string& help,
                               std::function<void()> action) {
    CLI::App& command = add_client_command(name, help, std::move(action), parent);
    command.add_option("place", backup_.place, "A folder, or s3://BUCKET/PATH")->required();
    command.add_option("--key-file", backup_.key_file, "The key that the place is encrypted with");
    if (parent != nullptr) return command;
    command.add_flag("--through-client", backup_.through_client,
                     "For a place that the nodes cannot reach");
    return command;
  }

  void add_backup() {
    CLI::App& saving =
        add_backup_command(nullptr, "backup", "Save every table and user, as of one snapshot",
                           [this] { back_up(target_, backup_); });
    add_list(saving, "--table", backup_.tables, "Only this table");
    saving.add_option("--tag", backup_.tag, "At this tag's snapshot, and not the newest");
    saving.add_flag("--full", backup_.full, "Share no file with earlier backups");
    CLI::App& restoring =
        add_backup_command(nullptr, "restore", "Create the tables and users of a backup",
                           [this] { restore(target_, backup_); });
    add_list(restoring, "--table", backup_.tables, "Only this table, and no users");
    restoring.add_flag("--users", backup_.with_users, "The users too, even with only some tables");
    restoring.add_option("--as", backup_.new_name, "Another name for that table");
    add_list(restoring, "--owner", backup_.owners,
             "TABLE=USER, whose share of the disks it counts toward; TABLE= for nobody's");
    restoring.add_option("--backup", backup_.numbers, "Its number; the newest unless given")
        ->expected(1)
        ->allow_extra_args(false);

    CLI::App* backups =
        app_.add_subcommand("backups", "List and remove backups")->require_subcommand(1);
    add_backup_command(backups, "list", "List the backups in a place", [this] {
      list_backups(backup_, as_json_);
    }).add_flag("--json", as_json_, "Print JSON");
    CLI::App& removing =
        add_backup_command(backups, "remove", "Remove backups, and the files that no other needs",
                           [this] { remove_backups(backup_); });
    CLI::Option* numbers = removing.add_option("backups", backup_.numbers, "Their numbers");
    removing.add_option("--keep", backup_.keep, "Or all but the newest so many of each table")
        ->check(CLI::Range(int64_t{1}, INT64_MAX))
        ->excludes(numbers);
  }

  void add_streams() {
    CLI::App* streams =
        app_.add_subcommand("stream", "Take records from Kafka")->require_subcommand(1);
    const auto add_action = [&](const std::string& action, const std::string& help) {
      CLI::App* command = &add_client_command(
          action, help, [=, this] { change_stream(target_, action, stream_); }, streams);
      command->add_option("table", stream_.table)->required();
      command->add_option("--topic", stream_.topic, "The topic's name")->required(action == "add");
      return command;
    };
    CLI::App* add = add_action("add", "Put a topic's JSON records in a table, each exactly once");
    add->add_option("--from", stream_.from,
                    "earliest (unless given), latest or PARTITION:OFFSET,...");
    for (CLI::App* command :
         {add, add_action("change", "Change a stream's settings, and keep its offsets")}) {
      command->add_option("--brokers", stream_.brokers, "HOST:PORT,...")->required(command == add);
      command->add_option("--properties", stream_.properties_file,
                          "A file of librdkafka's NAME=VALUE, for TLS and SASL");
      command
          ->add_option("--rejects", stream_.rejects,
                       "A table for bad records, which otherwise stop their partition")
          ->check(may_be_empty());
      add_list(*command, "--ignore", stream_.ignored, "Members of the records to leave out")
          ->delimiter(',')
          ->check(may_be_empty());
    }
    add_action("remove", "End a stream; its records stay");
    CLI::App* skip =
        add_action("skip", "Pass over the bad or missing records that have stopped a partition");
    skip->add_option("--partition", stream_.partition)->required();
    skip->add_option("--offset", stream_.offset, "At which it has stopped")->required();
    add_client_command(
        "list", "List the streams, with their offsets and lag",
        [this] { list_streams(target_, as_json_); }, streams)
        .add_flag("--json", as_json_, "Print JSON");
  }

  void add_administration() {
    add_client_command("status", "Show the nodes, the tables and the commit log", [this] {
      print_status(target_, as_json_);
    }).add_flag("--json", as_json_, "Print JSON");
    CLI::App& drain = add_client_command("drain", "Move everything off a node, and remove it",
                                         [this] { drain_node(target_, drained_, cancel_); });
    drain.add_option("node", drained_, "Its HOST:PORT")->required();
    drain.add_flag("--cancel", cancel_, "Let it take data again");
    CLI::App& maintenance = add_client_command(
        "maintenance", "Take nodes out for a time, without their data being copied again",
        [this] { set_maintenance(target_, drained_, domain_, from_seconds(60 * minutes_)); });
    const auto add_which_nodes = [this](CLI::App& command) {
      CLI::App& nodes = *command.add_option_group("Which nodes")->require_option(1);
      nodes.add_option("node", drained_, "Its HOST:PORT, or HOST for all of a machine's");
      nodes.add_option("--domain", domain_, "All the nodes of this failure domain");
    };
    add_which_nodes(maintenance);
    CLI::App& time = *maintenance.add_option_group("For how long")->require_option(1);
    time.add_option("--minutes", minutes_, "From now")->check(CLI::Range(0.01, 7.0 * 24 * 60));
    time.add_flag("--end", cancel_, "Take them back now");
    CLI::App& can_stop = add_client_command(
        "can-stop", "Succeed if the cluster can do without a node, a machine or a zone",
        [this] { wait_until_stoppable(target_, drained_, domain_, from_seconds(wait_seconds_)); });
    add_which_nodes(can_stop);
    can_stop.add_option("--wait", wait_seconds_, "Seconds to wait for that")
        ->check(CLI::Range(0.0, 1e6));
    add_client_command("finish-upgrade",
                       "Turn a new release's formats on; there is then no way back",
                       [this] { finish_upgrade(target_); });
    CLI::App& trust = add_client_command(
        "trust-disks", "Let a waiting commit log go on with the disks that are left",
        [this] { trust_disks(target_, table_.gone); });
    trust.add_flag("--accept-loss", accept_loss_, "Acknowledged writes may be lost")->required();
    add_gone(trust);
    add_command("settings", "List the settings and their defaults", print_settings);
  }

  CLI::App app_{"Chunkwise keeps tables, and runs plain Python on them in parallel.", "chunkwise"};
  Target target_;
  UpOptions up_;
  LoadOptions load_;
  RunOptions run_;
  ListOptions list_;
  TableOptions table_;
  UserOptions user_;
  std::string job_;
  std::string tag_;
  uint64_t head_records_ = 5;
  NodeOptions node_;
  uint32_t machine_nodes_ = 0;
  std::filesystem::path config_;
  std::vector<std::string> hosts_;
  BackupOptions backup_;
  StreamOptions stream_;
  Address drained_;
  double wait_seconds_ = 0;
  std::string domain_;
  double minutes_ = 0;
  bool cancel_ = false;
  bool accept_loss_ = false;
  bool as_json_ = false;
  int exit_code_ = 0;
};

// A socket or file would take a closed one's number, and get the output. Writing to these fails.
void occupy_closed_outputs() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(number, F_GETFD) == -1) open("/dev/null", O_RDONLY);
  }
}

void allow_many_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace
}  // namespace chunkwise

int main(int argc, char** argv) {
  chunkwise::run_zygote_if_asked(argc, argv);
  // A closed pipe, or a file past its size limit, is an error like any other.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  chunkwise::occupy_closed_outputs();
  chunkwise::allow_many_descriptors();
  return chunkwise::CommandLine().run(argc, argv);
}
