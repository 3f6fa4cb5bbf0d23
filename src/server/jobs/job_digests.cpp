#include "server/jobs/job_digests.h"

#include "base/codec.h"
#include "base/field_bytes.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

// The columns go by their names, as a table that exists may have them in any order.
void add_records(std::array<uint64_t, 4>& sum, const Schema& schema, const RecordBatch& records) {
  records.validate(schema);
  const ColumnBatch rows = records.view(schema);
  std::map<Bytes, ColumnIndex> columns;
  for (const ColumnData& data : records.columns) {
    columns[encode(schema.columns[data.index].name) + encode(data.type)] = data.index;
  }
  Sha256 digest;
  Bytes record;
  for (size_t row = 0; row < rows.size; ++row) {
    record.clear();
    for (const auto& [label, index] : columns) {
      const auto bytes = bytes_of_field(rows.columns[index], schema.columns[index].type, row);
      if (!bytes) continue;
      const auto size = static_cast<uint32_t>(bytes->size());
      record.append(label).append(reinterpret_cast<const char*>(&size), sizeof size).append(*bytes);
    }
    std::ranges::transform(sum, digest.add(record).finish_as_words(), sum.begin(), std::plus());
  }
}

}  // namespace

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

Task<> SavedDigest::add(ResultPart part) {
  if (part.first) sum_ = {};
  is_whole_ = false;
  const bool is_last = part.entries == part.total_entries;
  const uint64_t bytes = part.records.byte_size();
  auto work = [sum = sum_, part = std::move(part)]() mutable {
    add_records(sum, part.schema, part.records);
    return sum;
  };
  sum_ = co_await offload_if_large(env_, bytes, std::move(work), Haste::kJob);
  is_whole_ = is_last;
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
