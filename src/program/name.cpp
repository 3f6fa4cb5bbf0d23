#include "program/name.h"

#include <algorithm>

#include "program/operations.h"

namespace chunkwise {

Name::Name(Operation operation) : id_(operation), row_(&row_of(operation)) {}

Name::Name(std::string_view text) : row_(text.empty() ? nullptr : find_row(text)) {
  if (row_ != nullptr) id_ = row_->id;
  if (row_ == nullptr) other_ = text;
}

const std::string& Name::text() const {
  return row_ != nullptr ? row_->text : other_;
}

bool Name::has(uint32_t flags) const {
  return row_ != nullptr && row_->call && row_->call->has(flags);
}

bool among(const Name& name, std::initializer_list<Operation> operations) {
  return std::ranges::find(operations, name.id()) != operations.end();
}

}  // namespace chunkwise
