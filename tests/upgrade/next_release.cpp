// How the release after this one might differ. The linker takes these in place of the program's
// own.
//
// - It has a higher protocol and another stamp.
// - A node's Software has a field more in the new format. That changes a log command, the log's
//   saved state, and each message that has a layout or a change to one.
// - A job's orders have a field more, whichever protocol is in force.
#include "base/codec.h"
#include "base/protocol.h"
#include "cluster/software.h"
#include "worker/build_stamp.h"

namespace chunkwise {

const uint32_t kProtocol = 8;
const uint32_t kOldestProtocol = 7;
const char* const worker::kBuildStamp = "next";

namespace jobs {
struct SentOrder;
}

// `prefix` is that of --wrap, and `type` is as in the mangled names.
#define CW_CODEC(prefix, Type, type)                                                             \
  void save##prefix(const Type& value, Encoder& archive) asm("_" #prefix "__ZNK9chunkwise" #type \
                                                             "4saveERNS_7EncoderE");             \
  void load##prefix(                                                                             \
      Type& value, Decoder& archive) asm("_" #prefix "__ZN9chunkwise" #type "4loadERNS_7DecoderE")
CW_CODEC(_real, Software, 8Software);
CW_CODEC(_wrap, Software, 8Software);
CW_CODEC(_real, jobs::SentOrder, 4jobs9SentOrder);
CW_CODEC(_wrap, jobs::SentOrder, 4jobs9SentOrder);

namespace {

constexpr uint64_t kNewField = 0x6e657874'6e657874;

// A mistake stops the node, so that no retry can hide it.
void read_new_field(Decoder& archive) {
  uint64_t field = 0;
  CW_CHECK(archive.remaining() >= sizeof field);
  archive(field);
  CW_CHECK(field == kNewField);
}

}  // namespace

void save_wrap(const Software& value, Encoder& archive) {
  if (archive.format() >= format_of_protocol(kProtocol)) archive(kNewField);
  save_real(value, archive);
}

void load_wrap(Software& value, Decoder& archive) {
  if (archive.format() >= format_of_protocol(kProtocol)) read_new_field(archive);
  load_real(value, archive);
}

void save_wrap(const jobs::SentOrder& value, Encoder& archive) {
  archive(kNewField);
  save_real(value, archive);
}

void load_wrap(jobs::SentOrder& value, Decoder& archive) {
  read_new_field(archive);
  load_real(value, archive);
}

}  // namespace chunkwise
