// Reads the current record's fields from the batch's columns.
#include "codegen/emit/emitters.h"
#include "codegen/emit/texts.h"
#include "codegen/emit/unsupported.h"

namespace chunkwise::codegen {
namespace {

Wire load_element(Flow& f, ColumnIndex column, size_t array_offset, llvm::Type* type) {
  Wire& array = f.reads.arrays.try_emplace({column, array_offset}, RowReads::Array{nullptr, type})
                    .first->second.start;
  if (array == nullptr) {
    array = f.hoist([&] {
      return f.load_pointer(f.load_pointer(f.frame(), offsetof(Frame, columns)),
                            column * sizeof(ColumnView) + array_offset);
    });
  }
  llvm::LoadInst* load = f.CreateLoad(type, f.CreateGEP(type, array, f.reads.row));
  load->setMetadata(llvm::LLVMContext::MD_invariant_load, llvm::MDNode::get(f.getContext(), {}));
  f.reads.columns[load] = array;
  return load;
}

}  // namespace

void emit_prefetches(Flow& f, Wire row) {
  constexpr int64_t kRowsAhead = 256;
  for (const auto& [source, array] : f.reads.arrays) {
    const Wire address =
        f.CreateGEP(array.element, array.start, f.CreateAdd(row, f.word(kRowsAhead)));
    f.CreateIntrinsic(llvm::Intrinsic::prefetch, f.getPtrTy(),
                      {address, f.getInt32(0), f.getInt32(3), f.getInt32(1)});
  }
}

Ref emit_field(Flow& f, ColumnIndex index) {
  if (f.reads.row == nullptr) throw Unsupported("a record is read outside the loop");
  const Column& column = f.program.schema.columns[index];
  const Tag tag = tag_of(column.type);
  Wire is_none = nullptr;
  if (column.nullable) {
    is_none = f.CreateIsNotNull(load_element(f, index, offsetof(ColumnView, nulls), f.getInt8Ty()));
  }
  Wire payload = nullptr;
  if (is_text(column.type)) {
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
