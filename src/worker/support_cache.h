// The compiled code of the module that clients send with each job (driver/support.h), for the
// drivers of all users. For the node's thread only.
//
// Code is kept under its whole text, and comes from a driver that has been sent nothing but that
// text. So whoever sends the same text gets what their own driver would have made of it.
#pragma once

#include <list>

#include "worker/nursery.h"

namespace chunkwise::worker {

class SupportCache {
 public:
  // For a driver that is about to be sent the job. Empty if it must compile the text itself.
  Task<Bytes> code_for(Nursery::Child& driver, const std::string& text);

 private:
  struct Entry {
    std::string text;
    Bytes code;
  };

  std::list<Entry> entries_;  // The most recently used first.
};

}  // namespace chunkwise::worker
