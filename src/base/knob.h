// A trial: numbers that are read again from a file while the node runs.
#pragma once
#include <chrono>
#include <fstream>
#include <map>
#include <string>
namespace chunkwise {
inline double knob(const char* name, double usual) {
  static thread_local std::map<std::string, double, std::less<>> values;
  static thread_local std::chrono::steady_clock::time_point read;
  if (const auto now = std::chrono::steady_clock::now(); now - read > std::chrono::milliseconds(300)) {
    read = now;
    values.clear();
    std::ifstream file("/tmp/chunkwise-knobs");
    std::string key;
    for (double value = 0; file >> key >> value;) values[key] = value;
  }
  const auto found = values.find(std::string_view(name));
  return found == values.end() ? usual : found->second;
}
}
