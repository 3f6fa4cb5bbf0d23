#include "driver/driver.h"
#include "worker/children.h"
#include "worker/messages.h"
#include "worker/rehearsal.h"

namespace chunkwise::worker {
namespace {

class NodeLink final : public TableLink {
 public:
  NodeLink(Pipe& node, Schema schema) : node_(node), schema_(std::move(schema)) {}

  const Schema& schema() const override { return schema_; }
  RoundResult run_round(const RoundRequest& request) override { return ask<RoundResult>(request); }
  Page read_page(const PageRequest& request) override { return ask<Page>(request); }

 private:
  template <class Reply>
  Reply ask(const FromDriver& request) {
    node_.send_now(encode(request));
    auto reply = decode<ToDriver>(node_.receive_now());
    if (const auto* failure = std::get_if<JobFailure>(&reply)) {
      throw Error(failure->code, "{}", failure->message);
    }
    return std::get<Reply>(std::move(reply));
  }

  Pipe& node_;
  Schema schema_;
};

}  // namespace

void serve_as_driver(Pipe& node) {
  if (node.is_quiet()) rehearse();
  auto start = decode<StartJob>(node.receive_now());
  NodeLink link(node, std::move(start.schema));
  const Bytes outcome = encode(FromDriver(run_job(start.request, link)));
  try {
    node.send_now(outcome);
  } catch (const Error& error) {
    node.send_now(
        encode(FromDriver(JobOutcome{.failure = JobFailure{error.code(), error.what()}})));
  }
}

}  // namespace chunkwise::worker
