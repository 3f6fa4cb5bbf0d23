#include "server/logging.h"

#include <spdlog/formatter.h>
#include <spdlog/spdlog.h>

#include "server/jobs/job_report.h"

namespace chunkwise {
namespace {

class JsonFormatter final : public spdlog::formatter {
 public:
  explicit JsonFormatter(std::string node) : node_(std::move(node)) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& out) override {
    const std::string line =
        to_text({{"time", to_text(absl::FromChrono(message.time))},
                 {"level", fmt::to_string(spdlog::level::to_string_view(message.level))},
                 {"node", node_},
                 {"message", fmt::to_string(message.payload)}});
    fmt::format_to(std::back_inserter(out), "{}\n", line);
  }

  std::unique_ptr<spdlog::formatter> clone() const override {
    return std::make_unique<JsonFormatter>(node_);
  }

 private:
  std::string node_;
};

}  // namespace

void check_logging(const std::string& format, const std::string& level) {
  if (format != "json" && format != "text") {
    throw Error(ErrorCode::kInvalidInput, "log_format is json or text, not '{}'", format);
  }
  if (spdlog::level::from_str(level) == spdlog::level::off) {
    throw Error(ErrorCode::kInvalidInput, "log_level is debug, info, warning or error, not '{}'",
                level);
  }
}

void set_up_logging(const std::string& format, const std::string& level, const std::string& node) {
  spdlog::set_level(spdlog::level::from_str(level));
  if (format == "json") spdlog::set_formatter(std::make_unique<JsonFormatter>(node));
}

}  // namespace chunkwise
