// The node's side of the zygotes, one for each interpreter: it has children forked, and says why
// one ended. A zygote starts with its first child, and again if it is lost. For the node's thread
// only.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <map>
#include <memory>

#include "io/env.h"
#include "worker/checkpoint.h"
#include "worker/environment.h"
#include "worker/messages.h"
#include "worker/pipe.h"
#include "worker/settings.h"

namespace chunkwise::worker {

class Nursery {
  struct Zygote;

 public:
  // A sandboxed process, which is killed when this is destroyed. It must not outlive the nursery.
  class Child {
   public:
    Child(Nursery& nursery, Interpreter interpreter, uint64_t id, Descriptor pipe,
          Descriptor errors);
    ~Child();

    // These two throw an error that says why the child ended: kUnreachable if something outside
    // killed it, so that its work can be tried again.
    Task<> send(Bytes message, std::vector<Descriptor> descriptors = {});
    Task<Bytes> receive();

    bool ended() const { return exit_status_.done(); }
    void kill(int signal = SIGKILL);
    void work_for(std::string user);
    const std::string& user() const { return user_; }

    const Interpreter& interpreter() const { return interpreter_; }

    // It has been sent nothing since it was forked or reset.
    bool is_pristine() const { return is_pristine_; }

    // A shared child has a checkpoint (checkpoint.h), and may serve another user after a reset.
    bool is_shared() const { return is_shared_; }
    bool may_serve(const std::string& user) const {
      return user == user_ || (is_shared_ && !in_background_);
    }
    // Waits until a new shared child is at its checkpoint. Nothing of a user's may be sent earlier.
    Task<> reach_checkpoint() { return reach_checkpoint(0); }
    // Takes an idle shared child back there. Otherwise it throws, and the child must be dropped.
    Task<> reset();

    // Leaving the background takes a privilege (RLIMIT_NICE) that the node may lack.
    bool stuck_in_background() const { return in_background_ && !belongs_in_background(); }
    void set_paused(bool is_paused);
    Duration processor_time() const;
    void measure();
    // As last measured: all of its memory, and how far it has grown since it was forked.
    uint64_t resident_bytes() const { return resident_bytes_ - uncopied_bytes_; }
    uint64_t private_bytes() const;
    // The size of its page file (page_file.h), or zero.
    uint64_t page_bytes() const { return page_bytes_; }

   private:
    friend class Nursery;

    template <class T>
    Task<T> explain_failure(Task<T> step);
    Task<> reach_checkpoint(uint64_t nonce);
    Error cause_of(int status) const;
    bool belongs_in_background() const;
    void settle_priority();

    Nursery& nursery_;
    Interpreter interpreter_;
    Zygote& zygote_;
    uint64_t id_;
    std::optional<Born> born_;
    Descriptor sizes_;
    bool is_pristine_ = true;
    bool is_shared_ = false;
    Descriptor handle_;                    // Of a shared one, for signals.
    std::optional<uint64_t> saved_bytes_;  // Once it has been at its checkpoint.
    uint64_t resident_bytes_ = 0;
    uint64_t uncopied_bytes_ = 0;  // The part of that which is surely still its zygote's.
    bool is_paused_ = false;
    bool is_killed_ = false;
    std::string user_;
    bool in_background_ = false;
    uint64_t page_bytes_ = 0;
    Pipe pipe_;
    Descriptor errors_;
    Promise<int> exit_status_;
  };

  Nursery(Env& env, const WorkerSettings& settings) : env_(env), settings_(settings) {}
  ~Nursery();

  // The child can be written to at once, before it exists. Throws as check_call does.
  std::unique_ptr<Child> fork(Role role, const Interpreter& interpreter, bool is_paged = false);
  // Children are forked shared, which costs more, for as long as users have been taking turns.
  void note_user(const std::string& user);
  bool shares_children() const;
  void set_background_user(std::string user);

  // Ends the zygotes that are not `current`, with their children, and those with packages that have
  // had no child for a while, or have none while memory is short.
  void retire_zygotes(const std::function<bool(const Interpreter&)>& is_current);
  void measure_all();
  // Shares `bytes` among the children, as their allowances (allowance.h) until the next call.
  void allow_growth(uint64_t bytes);
  // Of the zygotes and all their children, as last measured.
  uint64_t resident_bytes() const;
  // The part of that which is in children that have been destroyed, but have yet to end.
  uint64_t dying_bytes() const;
  // Some child is about to end, and to give its memory back.
  bool is_killing() const;

 private:
  struct Order {
    Bytes message;
    std::vector<Descriptor> descriptors;
  };

  struct Zygote {
    pid_t pid = 0;
    std::optional<Pipe> pipe;
    std::deque<Order> orders;  // A few at most for each child.
    Signal ordered;
    uint64_t bytes = 0;
    size_t children = 0;
    Time childless_since;
    std::map<uint64_t, uint64_t> dying;  // Those children's bytes.
    TaskGroup tasks;
  };

  uint64_t page_bytes() const;
  void start(Zygote& zygote, const Interpreter& interpreter);
  void stop(Zygote& zygote);
  Task<> send_orders(Zygote& zygote);
  Task<> receive_news(Zygote& zygote);
  Task<> supervise(Zygote& zygote, Task<> loop);

  Env& env_;
  const WorkerSettings& settings_;
  uint64_t last_child_ = 0;
  uint64_t looks_ = 0;
  std::string background_user_;
  bool can_share_ = supports_checkpoints();
  std::string last_user_;
  std::optional<Time> user_changed_;
  std::map<uint64_t, Child*> children_;
  std::map<Interpreter, Zygote> zygotes_;
};

}  // namespace chunkwise::worker
