// What any node asks of the node that drives a job. Plain values.
#pragma once

#include "io/rpc.h"
#include "jobs/job_progress.h"

namespace chunkwise {

// Another user's job is answered for as if there were none.
struct JobName {
  JobId job;
  std::string asker;
  bool admin = false;

  CW_FIELDS(job, asker, admin)
};

struct JobDetails {
  std::string json;
  bool ended = false;
  JobProgress progress;

  CW_FIELDS(json, ended, progress)
};

struct DescribeJob {
  static constexpr std::string_view kMethod = "server.describe_job";
  using Reply = JobDetails;

  JobName name;

  CW_FIELDS(name)
};

inline constexpr size_t kReplyPartBytes = 2 << 20;

struct ReplyPart {
  Bytes bytes;  // Empty while the job runs.
  bool last = false;
  uint64_t size = 0;  // Of the whole reply.
  JobProgress progress;

  CW_FIELDS(bytes, last, size, progress)
};

// Waits a moment for the job to end.
struct ReadReply {
  static constexpr std::string_view kMethod = "server.read_job_reply";
  static constexpr bool kCancellable = true;
  using Reply = ReplyPart;

  JobName name;
  uint64_t offset = 0;
  uint64_t size = 0;  // As the earlier parts gave it, so that the next is of the same reply.

  CW_FIELDS(name, offset, size)
};

// What one node has of a job.
struct JobPlace {
  enum class Worth : uint8_t {
    kNone,       // It runs, or has failed, as another run of it need not.
    kStub,       // It has answered, but the answer is not here.
    kAnswer,     // A value, or its own exception.
    kCancelled,  // Its user has been told so. A save that was made never ends like that.
  };

  NodeId node;
  Worth worth = Worth::kNone;
  bool has_ended = false;
  uint64_t takeovers = 0;
  bool is_primary = false;
  bool can_be_followed = false;  // A client that has lost it should wait for this one's reply.
  Epoch snapshot;
  TableId table;

  // Whether the other node should let its own go. It never holds both ways.
  bool outranks(const JobPlace& other) const;

  CW_FIELDS(node, worth, has_ended, takeovers, is_primary, can_be_followed, snapshot, table)
};

// All attempts of one submission have the same.
using CallId = Id<struct CallTag>;

// A client that loses a reply submits again, and never learns of the first job. So this attempt of
// the call has `job`, and the jobs of its earlier ones are to end.
struct Succession {
  static constexpr std::string_view kMethod = "server.job_succession";
  using Reply = Empty;

  CallId call;
  uint64_t attempt = 0;
  JobId job;

  CW_FIELDS(call, attempt, job)
};

struct LocateJob {
  static constexpr std::string_view kMethod = "server.locate_job";
  using Reply = JobPlace;

  JobName name;

  CW_FIELDS(name)
};

// For the job's backup node.
struct TakeOverJob {
  static constexpr std::string_view kMethod = "server.take_over_job";
  using Reply = bool;  // False if another attempt has superseded it.

  JobName name;
  Succession succession;  // If a client is about to follow it.

  CW_FIELDS(name, succession)
};

// Throws kOutcomeUnknown if the job may go on.
struct CancelJob {
  static constexpr std::string_view kMethod = "server.cancel_job";
  using Reply = std::string;  // Its state.

  JobName name;
  bool is_replaced = false;   // By a later attempt.
  bool is_passed_on = false;  // By its backup node.

  CW_FIELDS(name, is_replaced, is_passed_on)
};

}  // namespace chunkwise
