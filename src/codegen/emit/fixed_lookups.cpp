#include "codegen/emit/fixed_lookups.h"

#include "codegen/emit/text_uses.h"
#include "codegen/emit/texts.h"
#include "machine/text_sets.h"
#include "machine/word_indexes.h"

namespace chunkwise::codegen {
namespace {

bool suits(Ref container, Ref key, Tags kinds) {
  const Tags words = key->tags() - Tag::kNone;
  return container->root()->invariant && !container->root()->spread && !key->invariant &&
         words.count() == 1 && words.within(kinds);
}

// In the prologue.
Wire tag_before_loop(Ref root) {
  return root->unchecked_tag != nullptr ? root->unchecked_tag : root->tag;
}

class Lookup {
 public:
  Lookup(Flow& f, Ref container, Ref key) : f_(f), is_none_(f.has_tag(key, Tag::kNone)) {
    const Ref root = container->root();
    index_ = f.hoist([&] {
      return f.call("word_index", {f.frame(), tag_before_loop(root), f.as_word(root),
                                   f.word((key->tags() - Tag::kNone).first())});
    });
    const auto compare = [&] {
      Wire slot = f.word(WordIndex::kAbsent);
      const Wire word = f.CreateFreeze(key->payload);
      for (const size_t choice : {0, 1}) {
        const Wire multiplier =
            member(offsetof(WordIndex, multipliers) + choice * sizeof(uint64_t));
        const Wire own =
            f.CreateLShr(f.CreateMul(word, multiplier), member(offsetof(WordIndex, shift)));
        slot =
            f.CreateSelect(f.CreateICmpEQ(gather(offsetof(WordIndex, keys), own), word), own, slot);
      }
      if (is_none_ == f.getFalse()) return f.integer(slot);
      return f.integer(f.CreateSelect(is_none_, member(offsetof(WordIndex, none)), slot));
    };
    const auto ask = [&] {
      return f.integer(f.call_checked(
          "find_word", {f.frame(), container->tag, container->payload, key->tag, key->payload}));
    };
    const Wire is_whole = f.CreateIsNotNull(member(offsetof(WordIndex, is_whole)));
    slot_ = f.choose(is_whole, compare, ask, Odds::kLikely)->payload;
  }

  // The first half is redundant, but cheap enough for the gate.
  Wire found() {
    const Wire may_have_none = is_slot(member(offsetof(WordIndex, none)));
    return f_.both(f_.either(f_.CreateNot(is_none_), may_have_none), is_slot(slot_));
  }

  Ref value(StaticType type) {
    const Wire slot = f_.CreateSelect(is_slot(slot_), slot_, f_.word(0));
    const Wire tag = gather(offsetof(WordIndex, tags), slot);
    return f_.from_cell(tag, gather(offsetof(WordIndex, words), slot), type);
  }

 private:
  Wire is_slot(Wire slot) { return f_.CreateICmpNE(slot, f_.word(WordIndex::kAbsent)); }
  Wire member(size_t offset) {
    return f_.hoist([&] { return f_.load_word(index_, offset); });
  }
  Wire gather(size_t offset, Wire slot) {
    const Wire array = f_.hoist([&] { return f_.load_pointer(index_, offset); });
    return f_.gather(f_.getInt64Ty(), array, slot, /*is_small=*/true);
  }

  Flow& f_;
  const Wire is_none_;
  Wire index_ = nullptr;
  Wire slot_ = nullptr;
};

Ref text_is_member(Flow& f, Ref container, Ref text) {
  const Ref root = container->root();
  const Wire set = f.hoist(
      [&] { return f.call("text_set", {f.frame(), tag_before_loop(root), f.as_word(root)}); });
  const auto flag = [&](size_t offset) {
    return f.hoist([&] { return f.CreateIsNotNull(f.load_word(set, offset)); });
  };
  const std::optional<TextRead> read = as_text_read(text->payload);
  const auto by_code = [&] {
    const Wire table = f.hoist([&] { return f.call("members", {f.frame(), read->column, set}); });
    const Wire byte = f.CreateLoad(f.getInt8Ty(), f.element(table, read->code, 1));
    f.reads.seeks |= !root->constant.bound();
    f.reads.entry_bytes[byte] = {table, column_of(*read)};
    return f.select(f.has_tag(text, Tag::kNone), f.boolean(flag(offsetof(TextSet, has_none))),
                    f.boolean(f.CreateIsNotNull(byte)));
  };
  // The str need not be interned for this.
  const auto by_bytes = [&](Ref one) {
    if (one->is(Tag::kNone)) return f.boolean(flag(offsetof(TextSet, has_none)));
    const OnlyReading reading(f);
    return f.boolean(f.call("has_text", {set, one->payload}));
  };
  const auto otherwise = [&] {
    const OnlyReading reading(f);
    return f.boolean(f.call_checked(
        "has_item", {f.frame(), container->tag, container->payload, text->tag, text->payload}));
  };
  const auto search = [&] { return read ? by_code() : f.split(text, {Tag::kNone}, by_bytes); };
  return f.choose(flag(offsetof(TextSet, is_whole)), search, otherwise, Odds::kLikely);
}

bool is_text_set(Ref container, Ref key) {
  return container->is(kDicts | kSets | kIndexables) && suits(container, key, Tag::kStr);
}

}  // namespace

bool is_searched_by_code(Ref container, Ref key) {
  return as_text_read(key->payload) && is_text_set(container, key);
}

Ref emit_fixed_membership(Flow& f, Ref container, Ref key) {
  if (is_text_set(container, key)) {
    return text_is_member(f, container, key);
  }
  if (!container->is(kDicts | kSets | kIndexables) ||
      !suits(container, key, Tag::kInt | Tag::kDate))
    return nullptr;
  return f.boolean(Lookup(f, container, key).found());
}

Ref emit_fixed_lookup(Flow& f, Ref dict, Ref key, Flow::Path missing) {
  if (!suits(dict, key, Tag::kInt | Tag::kDate)) return nullptr;
  Lookup lookup(f, dict, key);
  return f.choose(
      lookup.found(), [&] { return lookup.value(f.types.load(dict->type.node, kLoose)); }, missing);
}

}  // namespace chunkwise::codegen
