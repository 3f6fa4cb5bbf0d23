// Builds a ValueColumn from cells, seldom making Values.
#pragma once

#include <utility>
#include <vector>

#include "machine/machine.h"
#include "runtime/calls.h"

namespace chunkwise::codegen {

// The next portion of calls is about as large as the last, unless that had this many.
inline constexpr size_t kMostReservedCalls = 1 << 15;

void append_words(std::span<const Cell> cells, std::vector<uint64_t>& words);

class ColumnBuilder {
 public:
  void push_back(const Machine& machine, Cell cell) {
    if (cell.tag == packed_) {
      flat_.words.push_back(cell.word);
    } else {
      push_other(machine, cell);
    }
  }

  // These two return how many of the first cells they have pushed. This one takes those for which
  // their words are enough.
  size_t push_words(std::span<const Cell> cells);
  // At least the first, and only those with kFieldTag and its column. `version` is that of the
  // column's dictionary.
  size_t push_fields(Kind kind, const ColumnView& column, uint64_t version,
                     std::span<const Cell> cells);
  // The addresses of atoms no longer tell their texts.
  void forget_texts();

  // Leaves the builder empty.
  ValueColumn take();

 private:
  static constexpr int kRecentBits = 7;

  struct Recent {
    int64_t atom = 0;
    int64_t entry = 0;
  };

  // Which of the members below has the rows.
  enum class Form : uint8_t { kFlat, kItems, kValues, kBoxes };

  // The entries of one field's dictionary that it has taken.
  struct Field {
    ColumnIndex column = 0;
    uint64_t version = 0;
    uint64_t known_from = 0;      // Lower marks are of an earlier dictionary.
    std::vector<uint64_t> marks;  // By code: how many entries it had ever had, with that one.
  };

  void push_other(const Machine& machine, Cell cell);
  void push_flat(Kind kind, int64_t word);
  bool push_items(const Machine& machine, Cell cell);
  bool has_names(const Table& table);
  void push_value(const Value& value);
  // What has been pushed becomes Values, or boxes.
  void give_up_columns(bool as_boxes);

  Form form_ = Form::kFlat;
  int depth_ = 0;              // Within another builder's items.
  Scalars flat_;               // Its `nones` may stop short.
  Tag packed_ = Tag::kFailed;  // That of flat_, if a cell's word is all that it keeps.
  std::vector<Recent> recent_;
  std::vector<Field> fields_;
  uint64_t entries_taken_ = 0;  // From flat_, with earlier columns.
  std::vector<ColumnBuilder> items_;
  Whole whole_;                      // Of items_.
  Cell model_;                       // Their tag, and their number.
  std::vector<int64_t> name_words_;  // The atoms of the whole's names, or zeros.
  std::vector<Value> values_;
  EncodedValues boxes_;
};

// What a tuple, named tuple or record with this tag and number is.
Whole whole_of(const Program& program, Tag tag, int64_t number);

}  // namespace chunkwise::codegen
