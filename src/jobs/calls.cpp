#include "jobs/calls.h"

namespace chunkwise::jobs {

Share Share::narrow(std::vector<KeyInterval> part) const {
  Share share{.keys = keys.intersect(KeySet(part))};
  for (const KeyInterval& run : part) {
    share.seeds.insert(seeds.lower_bound(run.begin),
                       run.end ? seeds.lower_bound(*run.end) : seeds.end());
  }
  share.runs = std::move(part);
  return share;
}

void SentOrder::save(Encoder& encoder) const {
  encoder(*order.round, source, order.share, order.layout, order.silent, order.waited_nanoseconds,
          order.ticket, order.predicted_seconds, order.concentration, nanoseconds_left,
          program_name, packed_program, name, loads, packed_share, ended);
}

void SentOrder::load(Decoder& decoder) {
  Round round;
  decoder(round, source, order.share, order.layout, order.silent, order.waited_nanoseconds,
          order.ticket, order.predicted_seconds, order.concentration, nanoseconds_left,
          program_name, packed_program, name, loads, packed_share, ended);
  order.round = std::make_shared<const Round>(std::move(round));
}

bool is_transient(ErrorCode code) {
  return code >= ErrorCode::kTimeout || code == ErrorCode::kUnavailable;
}

}  // namespace chunkwise::jobs
