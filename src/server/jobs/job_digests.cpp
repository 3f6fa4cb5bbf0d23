#include "server/jobs/job_digests.h"

#include "base/codec.h"
#include "base/field_bytes.h"
#include "ingest/offload.h"
#include "jobs/saved_digest.h"

namespace chunkwise {

Task<> ResultDigest::add(ResultPart& part) {
  if (part.first) digest_ = std::make_shared<Sha256>();
  return hash(part.bytes);
}

Task<std::string> ResultDigest::finish(Bytes& last) {
  co_await hash(last);
  co_return digest_->finish();
}

Task<> ResultDigest::hash(Bytes& bytes) {
  const size_t size = bytes.size();
  auto work = [digest = digest_, own = std::move(bytes)]() mutable {
    digest->add(own);
    return std::move(own);
  };
  bytes = co_await offload_if_large(env_, size, std::move(work), Haste::kJob);
}

void SavedDigest::add(const ResultPart& part) {
  if (part.first) sum_ = {};
  jobs::add_to(sum_, part.digest);
  is_whole_ = part.entries == part.total_entries;
}

std::string SavedDigest::finish() const {
  return is_whole_
             ? Sha256().add({reinterpret_cast<const char*>(sum_.data()), sizeof sum_}).finish()
             : "";
}

Task<std::string> digest_attachment(Env& env, ImagePtr attachment) {
  if (!attachment) co_return "";
  co_return co_await env.offload(
      [attachment] { return Sha256().add(attachment->bytes()).finish(); });
}

}  // namespace chunkwise
