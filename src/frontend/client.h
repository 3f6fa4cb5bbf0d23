// What is known of the running job's client. The guards set it (driver/guard/), and passes read it.
#pragma once

#include <pybind11/pybind11.h>

#include "runtime/link.h"

namespace chunkwise {

// The Python that the library has been made to resemble. Only follow_client() changes it.
inline ClientPython followed_client;

// What to do with a character that the client's Unicode may have, and the cluster's lacks.
enum class OnNewCharacter : uint8_t {
  kGoOn,
  kRefuse,  // For a job whose client is newer.
  kRaise,   // For a piece, which thereby leaves the record to the driver.
};

inline OnNewCharacter on_new_character = OnNewCharacter::kGoOn;

// The stream whose text goes to the analyst's terminal, and is no part of the answer. Null between
// jobs.
inline const PyObject* printed_output = nullptr;

}  // namespace chunkwise
