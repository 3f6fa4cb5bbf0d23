// Which files the paths of a load mean, by the rules of docs/guide/loading.md: a file is loaded
// once, or passed over by a rule, or stops the load. Failures throw kInvalidInput.
//
// The client reads Parquet without this program, so python/chunkwise/file_list.py has the same
// rules. tests/system/test_file_lists.py runs both on the same trees.
#pragma once

#include <filesystem>
#include <vector>

namespace chunkwise {

// Puts the files of each folder, and of each pattern that names no file itself, in its place.
std::vector<std::filesystem::path> list_files(const std::vector<std::filesystem::path>& paths);

// The paths in a file, each ended by a NUL.
std::vector<std::filesystem::path> read_paths(const std::filesystem::path& list);

// It differs once a file has been written to or replaced.
std::string stamp_of(const std::filesystem::path& file);

}  // namespace chunkwise
