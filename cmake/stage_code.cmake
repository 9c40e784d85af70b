# Each family of built-in stages is linked twice from the same objects: into the program, and as a plugin whose bytes
# the program holds, so that runs and archives can carry it. See src/linux/graph/stage_code.hpp.
function(embed_stages family header)
  set(folder ${CMAKE_BINARY_DIR}/stage_code)
  file(CONFIGURE OUTPUT ${folder}/${family}.cpp @ONLY CONTENT [[
#include "@header@"
TIDELOCK_PLUGIN(tidelock::@family@::stages())
]])
  # It shows nothing else, so none of its functions can be mixed up with those of the program that loads it.
  file(CONFIGURE OUTPUT ${folder}/exports CONTENT "{ global: tidelock_plugin_*; local: *; };\n")
  add_library(${family}_code MODULE ${folder}/${family}.cpp)
  target_link_libraries(${family}_code PRIVATE tidelock_stages)
  target_link_options(${family}_code PRIVATE -s LINKER:--version-script=${folder}/exports,--build-id=none)
  set_target_properties(${family}_code PROPERTIES PREFIX "" OUTPUT_NAME ${family} LIBRARY_OUTPUT_DIRECTORY ${folder})

  set_property(SOURCE ${PROJECT_SOURCE_DIR}/src/linux/graph/stage_code.cpp TARGET_DIRECTORY tidelock_linux
               APPEND PROPERTY COMPILE_DEFINITIONS TIDELOCK_CODE_${family}="${folder}/${family}.so")
  set_property(SOURCE ${PROJECT_SOURCE_DIR}/src/linux/graph/stage_code.cpp TARGET_DIRECTORY tidelock_linux
               APPEND PROPERTY OBJECT_DEPENDS ${folder}/${family}.so)
endfunction()

embed_stages(reference reference/reference.hpp)
