// A simulated commit log whose state is a list of the commands applied, with an oracle that fails
// the test if two members ever apply different things at one epoch.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "io/sim/simulator.h"
#include "log/client.h"
#include "log/member.h"

namespace chunkwise {

class History {
 public:
  void note(Stamp stamp, uint64_t state) {
    const auto& first = epochs_.try_emplace(stamp.epoch, stamp.hash, state).first->second;
    if (first != std::pair(stamp.hash, state)) forked_ = true;
  }
  bool forked() const { return forked_; }

 private:
  std::map<Epoch, std::pair<uint64_t, uint64_t>> epochs_;
  bool forked_ = false;
};

class Ledger : public StateMachine {
 public:
  explicit Ledger(History& history) : history_(history) {}

  std::vector<Bytes> apply(Stamp stamp, std::span<const Bytes> commands) override {
    CW_CHECK(stamp.epoch == epoch_.next());
    epoch_ = stamp.epoch;
    std::vector<Bytes> replies;
    for (const Bytes& command : commands) {
      state_.first.insert(command);
      state_.second = checksum(command, state_.second);
      replies.push_back("did " + command);
    }
    history_.note(stamp, state_.second);
    return replies;
  }

  Bytes query(std::string_view question) const override {
    if (question == "refuse") throw Error(ErrorCode::kDenied, "no such question");
    return question == "all" ? encode(state_.first)
                             : encode(state_.first.contains(Bytes(question)));
  }

  Bytes save() const override { return encode(state_); }

  void restore(Stamp stamp, std::string_view saved) override {
    epoch_ = stamp.epoch;
    state_ = decode<decltype(state_)>(saved);
    history_.note(stamp, state_.second);
  }

 private:
  History& history_;
  Epoch epoch_;
  std::pair<std::set<Bytes>, uint64_t> state_;  // The commands, and a digest of their order.
};

struct LogNode {
  LogNode(Env& env, History& history, const std::vector<Address>& seeds, LogSettings settings)
      : ledger(history), client(env, seeds, settings), member(env, ledger, seeds, settings) {
    member.refer_to(client);
  }

  Ledger ledger;
  LogClient client;
  LogMember member;
};

class LogCluster {
 public:
  // The first `voters` of the nodes form the log. `hosts` has a letter for each, if they share any.
  // Hosts in capitals are names of one machine.
  LogCluster(uint64_t seed, size_t voters, size_t spares = 0, LogSettings settings = {},
             std::string_view hosts = {})
      : simulator(seed) {
    spdlog::set_level(std::getenv("CHUNKWISE_VERBOSE") ? spdlog::level::info : spdlog::level::off);
    for (size_t i = 0; i < voters + spares; ++i) {
      addresses.push_back(hosts.empty() ? fmt::format("n{}", i)
                                        : fmt::format("{}:{}", hosts[i], i));
    }
    seeds.assign(addresses.size(), addresses.size() > 1 ? addresses : std::vector<Address>());
    past.resize(addresses.size());
    for (size_t i = 0; i < addresses.size(); ++i) {
      settings.machine = std::isupper(addresses[i].front()) != 0 ? "one" : "";
      simulator.add_node(addresses[i], [this, i, settings](Env& env) {
        return std::make_shared<LogNode>(env, history, seeds[i], settings);
      });
    }
    client = std::make_unique<LogClient>(simulator.env(), addresses, settings);
    CW_CHECK(simulator.run_on(node(0), member(0).bootstrap({"genesis"})));
    set_voters({addresses.begin(), addresses.begin() + static_cast<ptrdiff_t>(voters)});
  }

  SimNode& node(size_t index) { return simulator.node(addresses[index]); }
  LogMember& member(size_t index) { return node(index).program<LogNode>().member; }
  bool is_sound(size_t index) {
    return node(index).running() && member(index).status().standing == Standing::kSound;
  }

  // The running leader of the highest term.
  std::optional<size_t> leader() {
    std::optional<size_t> best;
    for (size_t i = 0; i < addresses.size(); ++i) {
      if (!node(i).running() || !member(i).is_leader()) continue;
      if (!best || member(i).status().term > member(*best).status().term) best = i;
    }
    return best;
  }

  size_t wait_for_leader() {
    CW_CHECK(simulator.run_until([&] { return leader().has_value(); }, 30s));
    return *leader();
  }

  Task<> record_past() {
    while (true) {
      for (size_t i = 0; i < addresses.size(); ++i) {
        if (!is_sound(i)) continue;
        DiskCopy disk = node(i).copy_disk();
        if (past[i].empty() || past[i].back() != disk) past[i].push_back(std::move(disk));
      }
      co_await simulator.env().sleep(1ms);
    }
  }

  void set_voters(const std::vector<Address>& voters) {
    TaskGroup recorder;
    recorder.spawn(record_past());
    for (int attempts = 0; attempts < 5; ++attempts) {
      const size_t index = wait_for_leader();
      SimNode& machine = node(index);
      auto change = attempt(member(index).set_voters(voters, machine.env().now() + 30s));
      if (simulator.run_on(machine, std::move(change))) return;
    }
    FAIL() << "the voters did not change";
  }

  Time after(Duration timeout) { return simulator.env().now() + timeout; }

  LogReply write(Bytes command, Duration timeout = 10s) {
    return simulator.run(client->propose(std::move(command), after(timeout)));
  }

  std::set<Bytes> contents(Duration timeout = 10s) {
    return decode<std::set<Bytes>>(simulator.run(client->query("all", after(timeout))).bytes);
  }

  TrustedLog trust_disks(std::vector<Address> gone = {}) {
    gone.push_back(simulator.env().address());  // Unlike a node, it answers no calls.
    return simulator.run(client->trust_disks(std::move(gone), after(30s)));
  }

  void replace_disk(size_t index, const DiskCopy& disk, bool keep_mark) {
    keep_mark ? node(index).crash() : node(index).reboot();
    node(index).restore_disk(disk);
    node(index).start();
  }

  History history;
  std::vector<Address> addresses;
  std::vector<std::vector<Address>> seeds;  // Each node's, from its next start.
  std::vector<std::vector<DiskCopy>> past;  // Each node's disks while set_voters ran.
  Simulator simulator;
  std::unique_ptr<LogClient> client;
};

// What `work` throws.
template <class Work>
Error failure_of(Work work) {
  const auto result = capture(work);
  return result ? Error(ErrorCode::kInternal, "it succeeded") : result.error();
}

}  // namespace chunkwise
