#include "io/real/machine_id.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <fstream>

#include "base/checksum.h"
#include "io/real/stream.h"

namespace chunkwise {

std::optional<std::string> boot_id() {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string id;
  struct statfs system{};
  if (statfs(kPath, &system) == 0 && system.f_type == PROC_SUPER_MAGIC) std::ifstream(kPath) >> id;
  return id.empty() ? std::nullopt : std::optional(id);
}

int64_t seconds_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec;
}

std::string machine_id(const Address& own_address) {
  std::string host = HostAndPort::parse(own_address).host;
  std::string number = numeric_host(host);
  // Debian maps every machine's own name to this one.
  const bool is_own_name = number == "127.0.1.1" && number != host;
  if (number.starts_with("127.") && number != "127.0.0.1" && !is_own_name) return number;
  const std::optional<std::string> boot = boot_id();
  if (!boot) return is_own_name ? host : number;
  return fmt::format("{:016x}", checksum(*boot));
}

}  // namespace chunkwise
