// The installed packages of this process's environment, if its zygote is the one that has them.
#pragma once

#include <pybind11/pybind11.h>

#include <string>
#include <vector>

namespace chunkwise {

// Lets Python import from these folders, and imports the usual libraries that they hold. Call it
// once, after start_python() and before any guard is installed.
void load_packages(std::vector<std::string> folders);
bool has_packages();

// The top-level package or module that a file belongs to. Empty if it is in none of the folders.
std::string_view package_of_file(std::string_view path);
std::string package_of_frame(PyFrameObject* frame);
bool is_package_class(PyTypeObject* type);

}  // namespace chunkwise
