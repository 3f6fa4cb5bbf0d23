// What an instruction is called: an operator, a method, an attribute or a library function, as
// Python spells it. It is looked up in the table of operations once, when it is made.
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace chunkwise {

enum class Operation : uint16_t;
enum OperationFlag : uint32_t;
struct OperationRow;

// NOLINTBEGIN(google-explicit-constructor): it stands wherever its text does.
class Name {
 public:
  Name() = default;
  Name(Operation operation);
  Name(std::string_view text);
  Name(const std::string& text) : Name(std::string_view(text)) {}
  Name(const char* text) : Name(std::string_view(text)) {}

  const std::string& text() const;
  operator const std::string&() const { return text(); }
  operator std::string_view() const { return text(); }
  bool empty() const { return row_ == nullptr && other_.empty(); }

  Operation id() const { return id_; }
  // Null if the table does not list it.
  const OperationRow* row() const { return row_; }
  // Whether it has any of these, as an operator, a method or a function.
  bool has(uint32_t flags) const;

  bool operator==(const Name& other) const { return row_ == other.row_ && other_ == other.other_; }
  template <std::convertible_to<std::string_view> Text>
  bool operator==(const Text& other) const {
    return text() == std::string_view(other);
  }
  auto operator<=>(const Name& other) const { return text() <=> other.text(); }

 private:
  Operation id_{};
  const OperationRow* row_ = nullptr;
  std::string other_;  // The text, where there is no row.
};
// NOLINTEND(google-explicit-constructor)

inline bool operator==(const Name& name, Operation operation) {
  return name.id() == operation;
}

bool among(const Name& name, std::initializer_list<Operation> operations);

}  // namespace chunkwise
