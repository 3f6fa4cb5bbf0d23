// A schema that is cheap to copy, since a table may have 100,000 replicas on a node. It is encoded
// as the schema itself. An immutable value.
#pragma once

#include <memory>

#include "base/schema.h"

namespace chunkwise {

class SharedSchema {
 public:
  // One with no columns.
  SharedSchema() = default;
  SharedSchema(Schema schema) : schema_(std::make_shared<const Schema>(std::move(schema))) {}

  const Schema& operator*() const {
    static const Schema none;
    return schema_ ? *schema_ : none;
  }
  const Schema* operator->() const { return &**this; }
  bool operator==(const SharedSchema& other) const {
    return schema_ == other.schema_ || **this == *other;
  }

  template <class Archive>
  void save(Archive& archive) const {
    archive(**this);
  }
  template <class Archive>
  void load(Archive& archive) {
    Schema schema;
    archive(schema);
    *this = std::move(schema);
  }

 private:
  std::shared_ptr<const Schema> schema_;
};

}  // namespace chunkwise
