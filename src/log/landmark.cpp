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
  if (stamp.epoch > stored_.stamp.epoch) {
    stored_.stamp = stamp;
    changed_.notify();
  }
  if (voters.empty() || stamp.epoch <= voters_known_at_) return;
  voters_known_at_ = stamp.epoch;
  if (voters == stored_.voters) return;
  stored_.voters = std::move(voters);
  write_at_once();
}

void Landmark::forget() {
  stored_ = {.cluster = stored_.cluster, .seeded = stored_.seeded, .trusted = true};
  voters_known_at_ = {};
  write_at_once();
}

void Landmark::end_trust() {
  if (std::exchange(stored_.trusted, false)) write_at_once();
}

void Landmark::set_seeded(bool seeded) {
  if (std::exchange(stored_.seeded, seeded) != seeded && stamp().epoch) write_at_once();
}

void Landmark::write_at_once() {
  changed_.notify();
  urgent_.notify();
}

Task<> Landmark::load_and_keep() {
  // One that cannot be read says nothing: a node must start on a bad disk too.
  Result<std::optional<Bytes>> bytes = co_await attempt(env_.disk().read(kLandmarkFile));
  auto stored = capture([&] { return read_landmark(bytes ? bytes->value_or("") : ""); });
  if (!stored) env_.halt(stored.error().what());
  if (stored->cluster == env_.cluster_id()) stored_ = stored.take();
  stored_.cluster = env_.cluster_id();
  voters_known_at_ = stored_.stamp.epoch;
  loaded_.advance(true);
  while (true) {
    co_await changed_.wait();
    if (!co_await attempt(env_.disk().replace(kLandmarkFile, encode_landmark(stored_)))) {
      changed_.notify();
    }
    co_await within(kBetweenWrites, urgent_.wait());
  }
}

}  // namespace chunkwise::raft
