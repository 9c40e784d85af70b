# Under a sanitizer, most of a file's time goes on templates that its neighbours use too, so several are compiled as one.
# The ordinary build compiles each by itself. See journal/testing/a-shorter-ci.md.
function(compile_in_batches target)
  set(tool /usr/bin/python3 ${PROJECT_SOURCE_DIR}/tools/batches.py)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "^/")
  execute_process(COMMAND ${tool} group ${sources} OUTPUT_VARIABLE lines COMMAND_ERROR_IS_FATAL ANY)
  string(REGEX MATCHALL "[^\n]+" lines "${lines}")
  set(number 0)
  foreach(line ${lines})
    string(REPLACE "|" ";" batch "${line}")
    math(EXPR number "${number} + 1")
    set_source_files_properties(${batch} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${number})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP
                        CXX_COMPILER_LAUNCHER "${tool};compile;${CMAKE_CXX_COMPILER_LAUNCHER}")
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endfunction()

foreach(target tidelock tidelock_protocols tidelock_linux tidelock_radio tidelock_simulator tidelock_tests)
  if(TARGET ${target})
    compile_in_batches(${target})
  endif()
endforeach()
