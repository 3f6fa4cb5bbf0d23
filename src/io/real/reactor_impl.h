// The Asio side of Reactor. Private to src/io/real, and slow to compile.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include "io/real/reactor.h"

namespace chunkwise {

namespace asio = boost::asio;

struct Reactor::Impl {
  class Watched;

  void sleep_until(std::optional<Time> deadline);

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  asio::steady_timer alarm{context};
  std::optional<Time> alarm_at;
  std::map<int, std::weak_ptr<Watched>> watched;
};

}  // namespace chunkwise
