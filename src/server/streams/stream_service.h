// All that a node does for streams. For the node's thread only.
#pragma once

#include "ingest/store_node.h"
#include "io/real/real_env.h"
#include "server/streams/topic_survey.h"

namespace chunkwise {

class StreamService {
 public:
  // Of the partitions that this node reads.
  struct Totals {
    uint64_t records = 0;
    uint64_t lag = 0;
    uint64_t stopped = 0;
  };

  StreamService(RealEnv& env, StoreNode& store);
  ~StreamService();

  // Throws kInvalidInput if the brokers do not say, or are not of the source's cluster.
  Task<TopicSurvey> survey(KafkaSource source, ChooseOffsets choose);
  Totals totals() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace chunkwise
