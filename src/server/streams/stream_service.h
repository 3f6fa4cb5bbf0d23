// All that a node does for streams. For the node's thread only.
#pragma once

#include "ingest/store_node.h"
#include "io/real/real_env.h"
#include "server/streams/topic_survey.h"

namespace chunkwise {

class StreamService {
 public:
  struct Totals {
    // Of the partitions that this node reads.
    uint64_t records = 0;
    uint64_t lag = 0;
    // Of all partitions, on the log's leader, so that it holds while they pass from node to node.
    uint64_t stopped = 0;
  };

  StreamService(RealEnv& env, StoreNode& store);
  ~StreamService();

  // Throws kInvalidInput if the brokers do not say, or are not of the source's cluster.
  Task<TopicSurvey> survey(KafkaSource source, ChooseOffsets choose);
  // See old_rejects.h.
  Task<bool> would_keep(StreamInfo stream, RecordBatch rejects);
  // How many streams this node could read at once from a Kafka cluster of that size.
  uint64_t most_readers(int32_t brokers) const;
  Totals totals() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace chunkwise
