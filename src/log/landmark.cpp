#include "log/landmark.h"

#include "log/log_format.h"

namespace chunkwise::raft {

Landmark::Landmark(Env& env) : env_(env) {
  tasks_.spawn(load_and_keep());
}

void Landmark::note(Stamp stamp, std::vector<Address> voters) {
  if (voters.empty() || voters == voters_ || stamp.epoch <= stamp_.epoch) return;
  stamp_ = stamp;
  voters_ = std::move(voters);
  changed_.notify();
}

void Landmark::forget() {
  stamp_ = {};
  voters_.clear();
  changed_.notify();
}

Task<> Landmark::load_and_keep() {
  // One that cannot be read says nothing: a node must start on a bad disk too.
  Result<std::optional<Bytes>> bytes = co_await attempt(env_.disk().read(kLandmarkFile));
  auto stored = capture([&] { return read_landmark(bytes ? bytes->value_or("") : ""); });
  if (!stored) env_.halt(stored.error().what());
  if (stored->cluster == env_.cluster_id()) {
    stamp_ = stored->stamp;
    voters_ = stored->voters;
  }
  loaded_.advance(true);
  while (true) {
    co_await changed_.wait();
    Bytes contents = encode_landmark({env_.cluster_id(), stamp_, voters_});
    if (co_await attempt(env_.disk().replace(kLandmarkFile, std::move(contents)))) continue;
    co_await env_.sleep(1s);
    changed_.notify();
  }
}

}  // namespace chunkwise::raft
