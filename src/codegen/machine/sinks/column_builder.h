// Builds a ValueColumn from cells, without making Values of scalars, records and tuples.
#pragma once

#include <utility>
#include <vector>

#include "codegen/machine/machine.h"
#include "runtime/calls.h"

namespace chunkwise::codegen {

class ColumnBuilder {
 public:
  void push_back(const Machine& machine, Cell cell) {
    if (cell.tag == packed_) {
      flat_.words.push_back(cell.word);
    } else {
      push_other(machine, cell);
    }
  }

  // Pushes the first `count` of every `stride`th cell for as long as their words are enough, and
  // returns how many that was.
  size_t push_words(const Cell* cells, size_t stride, size_t count);

  // Likewise for as long as they are staged codes of one text field. Its `dictionary` is another
  // whenever `version` is.
  size_t push_codes(const Cell* cells, size_t stride, size_t count, Kind kind,
                    const ColumnView& dictionary, uint64_t version);

  // Tells a text from others without reading it, until forget_texts().
  struct TextName {
    uint64_t place = 0;
    uint64_t version = 0;

    bool operator==(const TextName&) const = default;
  };
  // `read` gives the text, unless it has lately been pushed.
  template <class Read>
  void push_text(Kind kind, TextName name, const Read& read) {
    if (flat_.kind != kind && !admit(kind)) {
      return values_.push_back(Value::of_text(kind, std::string(read())));
    }
    Recent& recent = recent_[name.place * kHashMultiplier >> (64 - kRecentBits)];
    if (recent.name != name) recent = {name, flat_.add_entry(read())};
    flat_.words.push_back(recent.entry);
  }
  void forget_texts();

  // Leaves the builder empty.
  ValueColumn take();

 private:
  static constexpr int kRecentBits = 7;

  struct Recent {
    TextName name;
    int64_t entry = 0;
  };

  void push_other(const Machine& machine, Cell cell);
  bool push_items(const Machine& machine, Cell cell);
  // Whether `flat_` can take a scalar of this kind. If not, all that there is has gone to
  // `values_`.
  bool admit(Kind kind);
  void box_all();
  bool is_empty() const {
    return flat_.size() == 0 && items_.empty() && values_.empty() && boxes_.empty();
  }

  // At most one of flat_, items_, values_ and boxes_ is in use.
  Scalars flat_;               // Its `nones` may stop short.
  Tag packed_ = Tag::kFailed;  // That of flat_, if a cell's word is all that it keeps.
  std::vector<Recent> recent_;
  TextName dictionary_;                  // The field and version that `entry_of_code_` is about.
  std::vector<uint32_t> entry_of_code_;  // Plus one; zero if it has none.
  size_t usual_size_ = 0;                // Of the last column that was taken.
  std::vector<ColumnBuilder> items_;
  Whole whole_;  // Of items_.
  std::vector<Value> values_;
  std::vector<EncodedValue> boxes_;  // If the first was a container.
};

// What a tuple, named tuple or record with this tag and number is.
Whole whole_of(const Program& program, Tag tag, int64_t number);

}  // namespace chunkwise::codegen
