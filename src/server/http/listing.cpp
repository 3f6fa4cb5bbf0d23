#include "server/http/listing.h"

namespace chunkwise {
namespace {

constexpr size_t kStepBytes = 32 << 10;

}  // namespace

Listing::Listing(const ApiCall& call, const Json& members)
    : call_(call), text_(to_text(members)), has_members_(!members.empty()) {
  text_.pop_back();
}

void Listing::begin_array(std::string_view name) {
  text_ += fmt::format("{}\"{}\":[", std::exchange(has_members_, true) ? "," : "", name);
  has_elements_ = false;
}

bool Listing::add_element(const Json& element) {
  if (element.is_null()) return false;
  if (std::exchange(has_elements_, true)) text_ += ',';
  text_ += to_text(element);
  return text_.size() >= kStepBytes;
}

Task<> Listing::give_way() {
  written_.append(std::exchange(text_, {}));
  co_await call_.client.reserve(written_.size(), call_.deadline());
  co_await call_.context.env.yield();
}

HttpResponse Listing::finish() {
  written_.append(text_ + "}\n");
  return json_text_response(std::move(written_));
}

}  // namespace chunkwise
