llvm_map_components_to_libnames(llvm_libraries X86CodeGen RuntimeDyld ExecutionEngine ScalarOpts
                                InstCombine Passes)
chunkwise_library(codegen cw_machine ${llvm_libraries} TEST_LIBRARIES cw_frontend)
target_include_directories(cw_codegen SYSTEM PRIVATE ${LLVM_INCLUDE_DIRS})
