if(TARGET cw_driver)
  add_executable(differential_runner runner.cpp memory_scratch.cpp memory_table.cpp random_link.cpp
                                     failing_allocations.cpp)
  target_link_options(differential_runner PRIVATE LINKER:--wrap=_Znwm LINKER:--wrap=_Znam)
  target_link_libraries(differential_runner PRIVATE cw_driver cw_rows)
endif()
