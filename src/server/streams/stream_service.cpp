#include "server/streams/stream_service.h"

#include <absl/cleanup/cleanup.h>

#include "server/streams/old_rejects.h"
#include "server/streams/secret_sweeper.h"
#include "server/streams/stream_assigner.h"
#include "server/streams/stream_reader.h"

namespace chunkwise {
namespace {

// A new leader does not know who read for the last one.
constexpr Duration kOrderLife = 4s;
constexpr FetchRoom kSurveyRoom{.queue_bytes = 16 << 20, .partitions = 256};
constexpr int kNiceness = 3;  // After the node's own thread, and before jobs.

}  // namespace

struct StreamService::Parts {
  Parts(RealEnv& env, StoreNode& store)
      : env(env),
        threads(env.reactor(), 4 * Streams::kMost, kNiceness),
        host{env, store, threads},
        assigner(env, store),
        service(env.rpc()) {
    service.serve<ReadStreams>([this](const ReadStreams& order) { return follow(order); });
    tasks.spawn(stop_when_forgotten());
    tasks.spawn(sweep_secrets_forever(env, store));
  }

  ReadStreams::Reply follow(const ReadStreams& order) {
    ordered.notify();
    std::erase_if(readers, [&](const auto& each) {
      return !order.shares.contains(each.first) || !each.second.fits(order.shares.at(each.first));
    });
    host.readers = order.shares.size();
    ReadStreams::Reply reports;
    for (const auto& [id, share] : order.shares) {
      reports[id] = readers.try_emplace(id, host, id, share).first->second.report();
    }
    return reports;
  }

  Task<> stop_when_forgotten() {
    while (true) {
      co_await ordered.wait();
      while (co_await within(kOrderLife, ordered.wait())) {
      }
      readers.clear();
    }
  }

  RealEnv& env;
  BlockingPool threads;
  StreamReader::Host host;
  StreamAssigner assigner;
  std::map<StreamId, StreamReader> readers;
  Signal ordered;
  Service service;
  TaskGroup tasks;
};

StreamService::StreamService(RealEnv& env, StoreNode& store)
    : parts_(std::make_unique<Parts>(env, store)) {}

StreamService::~StreamService() = default;

Task<TopicSurvey> StreamService::survey(KafkaSource source, ChooseOffsets choose) {
  auto found = co_await attempt(
      parts_->threads.run([source = std::move(source), choose = std::move(choose)] {
        return KafkaClient(std::make_shared<TopicWatch>(source), kSurveyRoom).survey(choose);
      }));
  if (!found) throw Error(ErrorCode::kInvalidInput, "{}", found.error().what());
  co_return found.take();
}

Task<bool> StreamService::would_keep(StreamInfo stream, RecordBatch rejects) {
  if (rejects.size == 0) co_return true;
  std::stop_source request;
  const absl::Cleanup end = [&] { request.request_stop(); };
  co_return co_await parts_->threads.run(
      [stream = std::move(stream), rejects = std::move(rejects), stop = request.get_token()] {
        return would_keep_rejects(stream, rejects, kSurveyRoom, stop);
      });
}

uint64_t StreamService::most_readers(int32_t brokers) const {
  return parts_->env.memory().reservable() / StreamReader::memory_for(brokers);
}

StreamService::Totals StreamService::totals() const {
  Totals totals{.records = parts_->host.records, .stopped = parts_->assigner.count_stopped()};
  for (const auto& [id, reader] : parts_->readers) {
    totals.lag += reader.lag();
  }
  return totals;
}

}  // namespace chunkwise
