# find_package(tidelock) gives the program as tidelock::tidelock, the stage header as tidelock::stage, and this:
#
#   tidelock_add_plugin(NAME SOURCE...)   builds NAME.so, for a graph file's `plugins`
include(${CMAKE_CURRENT_LIST_DIR}/tidelock-targets.cmake)

function(tidelock_add_plugin name)
  add_library(${name} MODULE ${ARGN})
  target_link_libraries(${name} PRIVATE tidelock::stage)
  set_target_properties(${name} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden)
  # An unoptimised stage would hold back the whole graph, so that is not the default.
  target_compile_options(${name} PRIVATE $<$<CONFIG:>:-O3>)
  target_link_options(${name} PRIVATE LINKER:--no-undefined)
endfunction()
