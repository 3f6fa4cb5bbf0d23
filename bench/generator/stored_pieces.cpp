#include "generator/stored_pieces.h"

#include <fcntl.h>

#include <filesystem>
#include <future>
#include <set>

#include "io/posix.h"
#include "storage/scanner.h"
#include "storage/segment_writer.h"

namespace chunkwise {

namespace {

constexpr size_t kEncodingThreads = 8;

// The page cache has larger pages than the heap, which shows in a scan.
ImagePtr map_as_file(std::string_view bytes) {
  const std::filesystem::path folder = std::filesystem::temp_directory_path();
  Descriptor file(open(folder.c_str(), O_TMPFILE | O_RDWR, S_IRUSR));
  if (!file) posix::fail("create a file in", folder);
  posix::write_at(file, 0, bytes, folder);
  return map_image(std::move(file));
}

}  // namespace

std::vector<StoredPiece> store_pieces(const GeneratedTable& table, const Schema& schema,
                                      std::vector<ColumnIndex> wanted, uint64_t table_records,
                                      uint64_t piece_records) {
  std::set<ColumnIndex> distinct(wanted.begin(), wanted.end());
  distinct.insert(schema.key.begin(), schema.key.end());
  const std::vector<ColumnIndex> columns(distinct.begin(), distinct.end());
  const auto store = [&](uint64_t begin) {
    const RecordBatch records =
        table.page(begin, std::min(begin + piece_records, table_records), columns);
    const ColumnBatch batch = records.view(schema);
    SegmentWriter writer({.schema = schema});
    for (size_t row = 0; row < batch.size; ++row) {
      Key key;
      for (const ColumnIndex index : schema.key) {
        const Column& column = schema.columns[index];
        append_key_field(key.bytes, column, batch.columns[index].field(column.type, row));
      }
      writer.add(batch, row, key.bytes, Epoch{}, false, false);
    }
    const Layer layer{open_segment(map_as_file(writer.finish())), {}, {}, Epoch{1}};
    const View view{.schema = schema, .snapshot = Epoch{1}, .layers = {layer}};
    return StoredPiece{std::make_unique<Scanner>(view), batch.size};
  };
  std::vector<std::future<StoredPiece>> stored;
  for (uint64_t begin = 0; begin < table_records; begin += piece_records) {
    if (stored.size() >= kEncodingThreads) stored[stored.size() - kEncodingThreads].wait();
    stored.push_back(std::async(std::launch::async, store, begin));
  }
  std::vector<StoredPiece> pieces;
  for (auto& piece : stored)
    pieces.push_back(piece.get());
  return pieces;
}

}  // namespace chunkwise
