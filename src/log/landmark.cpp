#include "log/landmark.h"

#include "log/log_format.h"

namespace chunkwise::raft {

namespace {

constexpr Duration kBetweenWrites = 1s;

}  // namespace

Landmark::Landmark(Env& env) : env_(env) {
  tasks_.spawn(load_and_keep());
}

void Landmark::note(Stamp stamp, std::vector<Address> voters) {
  if (stamp.epoch > stamp_.epoch) {
    stamp_ = stamp;
    changed_.notify();
  }
  if (voters.empty() || stamp.epoch <= voters_known_at_) return;
  voters_known_at_ = stamp.epoch;
  if (voters == voters_) return;
  voters_ = std::move(voters);
  changed_.notify();
  urgent_.notify();
}

void Landmark::forget() {
  stamp_ = {};
  voters_.clear();
  voters_known_at_ = {};
  changed_.notify();
  urgent_.notify();
}

Task<> Landmark::load_and_keep() {
  // One that cannot be read says nothing: a node must start on a bad disk too.
  Result<std::optional<Bytes>> bytes = co_await attempt(env_.disk().read(kLandmarkFile));
  auto stored = capture([&] { return read_landmark(bytes ? bytes->value_or("") : ""); });
  if (!stored) env_.halt(stored.error().what());
  if (stored->cluster == env_.cluster_id()) {
    stamp_ = stored->stamp;
    voters_ = stored->voters;
    voters_known_at_ = stamp_.epoch;
  }
  loaded_.advance(true);
  while (true) {
    co_await changed_.wait();
    Bytes contents = encode_landmark({env_.cluster_id(), stamp_, voters_});
    if (!co_await attempt(env_.disk().replace(kLandmarkFile, std::move(contents)))) {
      changed_.notify();
    }
    co_await within(kBetweenWrites, urgent_.wait());
  }
}

}  // namespace chunkwise::raft
