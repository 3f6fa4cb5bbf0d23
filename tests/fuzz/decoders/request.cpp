// A client's records, packed or as JSON, up to the batch that would be written.

#include "fuzz/decoders/harness.h"
#include "fuzz/decoders/records.h"
#include "server/api/json_records.h"
#include "server/api/packed.h"

namespace chunkwise::fuzz {

std::vector<Bytes> seeds() {
  return {pack(schema(), records(3, 2)), records_to_json(schema(), records(2, 2))};
}

void decode_input(std::string_view input) {
  Operations operations =
      input.starts_with('C')
          ? unpack(schema(), input)
          : Operations{records_from_json(schema(), schema().all_columns(), input)};
  const auto batch = WriteBatch::make(schema(), std::move(operations.records), operations.deletes);
  records_to_json(schema(), batch.records());
}

}  // namespace chunkwise::fuzz
