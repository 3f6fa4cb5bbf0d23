// Asks whichever node has a job: the one that answered last, or else the best that can be found.
// "No such job" is final advice, so it needs the word of every node that may have the job. For the
// node's thread only.
#pragma once

#include "server/http/api_call.h"

namespace chunkwise::routes {

class JobAsker {
 public:
  JobAsker(const ApiCall& call, JobName name)
      : call_(call), name_(std::move(name)), node_(node_of(name_.job)) {
    call.require_joined();
  }

  const JobName& name() const { return name_; }
  void turn_to(NodeId node) { node_ = node; }

  template <class Call>
  Task<typename Call::Reply> ask(Call request, bool may_move = true) {
    request.name.admin = name_.admin = name_.admin && call_.is_admin();
    auto reply = co_await attempt(ask_once(request, /*is_patient=*/!may_move));
    if (!reply.ok() && may_move) {
      const bool is_found = co_await search();
      // A node that was only paused may have the only copy.
      if (is_found || !is_for_clients(reply.error().code()))
        reply = co_await attempt(ask_once(request, /*is_patient=*/!is_found));
    }
    if (reply.ok()) co_return reply.take();
    throw for_client(reply.error());
  }

  // For a request that has waited, before it sends what it was given. Throws kDenied if its token
  // has been revoked since, or it asked as an administrator and is none now.
  Task<> check_asker() const;

 private:
  static constexpr Duration kPatience = 10s;

  template <class Call>
  Task<typename Call::Reply> ask_once(Call request, bool is_patient) {
    StoreNode& store = call_.context.store;
    const NodeInfo* const node = store.view().layout().node(node_);
    if (node == nullptr) throw no_such_job_error(name_.job);
    co_return co_await (is_patient ? call_.context.env.rpc().call(node->address, request, kPatience)
                                   : store.health().call({node->address}, request, kPatience));
  }

  // Turns to the best node that has the job, if any answers. Throws if all say that they have none.
  Task<bool> search();
  Error for_client(const Error& error) const;

  const ApiCall& call_;
  JobName name_;
  NodeId node_;
  NodeId silent_;  // At the last search, if that found nothing.
};

}  // namespace chunkwise::routes
