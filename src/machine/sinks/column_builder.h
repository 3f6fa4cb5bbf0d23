// Builds a ValueColumn from cells, seldom making Values.
#pragma once

#include <utility>
#include <vector>

#include "machine/machine.h"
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

  // Tells a text from others without reading it, until forget_texts().
  struct TextName {
    uint64_t place = 0;
    uint64_t version = 0;

    bool operator==(const TextName&) const = default;
  };
  // `read` gives the text, unless it has lately been pushed.
  template <class Read>
  void push_text(Kind kind, TextName name, const Read& read) {
    if (form_ != Form::kFlat) return push_value(Value::of_text(kind, std::string(read())));
    if (recent_.empty()) recent_.resize(size_t{1} << kRecentBits);
    const int64_t entry = entry_of(name, read);
    kind == flat_.kind ? flat_.words.push_back(entry) : push_flat(kind, entry);
  }
  // As push_words, for texts of the kind that was last pushed. `is_alike` says whether a cell is
  // one, with its word for a place, and `read` takes that word.
  template <class IsAlike, class Read>
  size_t push_texts(Kind kind, uint64_t version, const Cell* cells, size_t stride, size_t count,
                    const IsAlike& is_alike, const Read& read) {
    if (form_ != Form::kFlat || flat_.kind != kind || recent_.empty()) return 0;
    size_t alike = 0;
    while (alike < count && is_alike(cells[alike * stride]))
      ++alike;
    flat_.words.resize(flat_.size() + alike);
    int64_t* const entries = flat_.words.data() + flat_.size() - alike;
    for (size_t i = 0; i < alike; ++i) {
      const auto word = static_cast<uint64_t>(cells[i * stride].word);
      entries[i] = entry_of({word, version}, [&] { return read(word); });
    }
    return alike;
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

  // Which of the members below has the rows.
  enum class Form : uint8_t { kFlat, kItems, kValues, kBoxes };

  template <class Read>
  int64_t entry_of(TextName name, const Read& read) {
    Recent& recent = recent_[name.place * kHashMultiplier >> (64 - kRecentBits)];
    if (recent.name != name) [[unlikely]]
      recent = {name, flat_.add_entry(read())};
    return recent.entry;
  }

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
