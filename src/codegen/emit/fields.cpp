// Reads the current record's fields from the batch's columns.
#include "codegen/emit/emitters.h"
#include "codegen/emit/texts.h"
#include "codegen/emit/unsupported.h"

namespace chunkwise::codegen {
namespace {

// In place of a member of ColumnView: the words that the engine keeps for a column of Decimals.
constexpr size_t kDecimalWords = sizeof(ColumnView);

Wire load_array(Flow& f, ColumnIndex column, size_t member) {
  if (member == kDecimalWords) {
    return f.load_pointer(f.load_pointer(f.frame(), offsetof(Frame, decimals)),
                          column * sizeof(int64_t*));
  }
  return f.load_pointer(f.load_pointer(f.frame(), offsetof(Frame, columns)),
                        column * sizeof(ColumnView) + member);
}

Wire load_element(Flow& f, ColumnIndex column, size_t member, llvm::Type* type) {
  Wire& array = f.reads.arrays[{column, member}];
  if (array == nullptr) array = f.hoist([&] { return load_array(f, column, member); });
  llvm::LoadInst* load = f.CreateLoad(type, f.CreateGEP(type, array, f.reads.row));
  load->setMetadata(llvm::LLVMContext::MD_invariant_load, llvm::MDNode::get(f.getContext(), {}));
  f.reads.columns[load] = array;
  if (column == f.program.schema.key.front()) f.reads.leading_keys.insert(load);
  return load;
}

}  // namespace

Ref emit_field(Flow& f, ColumnIndex index) {
  if (f.reads.row == nullptr) throw Unsupported("a record is read outside the loop");
  const Column& column = f.program.schema.columns[index];
  const Tag tag = tag_of(column.type);
  Wire is_none = nullptr;
  if (column.nullable) {
    is_none = f.CreateIsNotNull(load_element(f, index, offsetof(ColumnView, nulls), f.getInt8Ty()));
  }
  Wire payload = nullptr;
  if (tag == Tag::kDecimal) {
    payload = load_element(f, index, kDecimalWords, f.getInt64Ty());
  } else if (is_text(column.type)) {
    Wire code = f.CreateZExt(load_element(f, index, offsetof(ColumnView, values), f.getInt32Ty()),
                             f.getInt64Ty());
    if (is_none != nullptr) code = f.CreateSelect(is_none, f.word(0), code);
    payload = emit_text_read(f, index, code);
  } else if (tag == Tag::kBool) {
    payload =
        f.CreateIsNotNull(load_element(f, index, offsetof(ColumnView, values), f.getInt8Ty()));
  } else {
    llvm::Type* type = tag == Tag::kFloat ? f.getDoubleTy() : f.getInt64Ty();
    payload = load_element(f, index, offsetof(ColumnView, values), type);
  }
  if (is_none == nullptr) return f.make({tag}, payload);
  return f.make({tag | Tag::kNone}, f.CreateSelect(is_none, f.word(Tag::kNone), f.word(tag)),
                payload);
}

}  // namespace chunkwise::codegen
