if(TIDELOCK_SANITIZE MATCHES fuzzer)
  add_subdirectory(fuzz)
  return()
endif()

# The program builds without the tests' packages.
find_package(GTest QUIET)
if(NOT TARGET GTest::gmock)
  return()
endif()
include(GoogleTest)

file(GLOB_RECURSE unit_sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(tidelock_tests EXCLUDE_FROM_ALL ${unit_sources})
target_link_libraries(tidelock_tests PRIVATE tidelock_linux tidelock_simulator GTest::gmock GTest::gtest_main)
target_include_directories(tidelock_tests PRIVATE .)
gtest_discover_tests(tidelock_tests DISCOVERY_MODE PRE_TEST)

# Each script in system/ tests the whole program, and finds the build in $TIDELOCK_BUILD. run.py says how it is judged.
# Most run a whole cluster, so CTest sets two of its jobs aside for each. One that keeps fewer or more cores busy says
# so, in a line such as "# Cores: 1". See journal/testing/scheduling-the-tests.md.
function(set_up_script_test name script)
  file(STRINGS ${script} stated REGEX "^# Cores: ")
  set(cores 2)
  if(stated MATCHES "^# Cores: ([1-9][0-9]*)$")
    set(cores ${CMAKE_MATCH_1})
  elseif(stated)
    message(FATAL_ERROR "${script} should have at most one line like \"# Cores: 2\", not: ${stated}")
  endif()
  set_tests_properties(${name} PROPERTIES
                       LABELS script PROCESSORS ${cores} SKIP_RETURN_CODE 77
                       ENVIRONMENT "TIDELOCK_BUILD=${CMAKE_BINARY_DIR};XDG_CONFIG_HOME=${CMAKE_BINARY_DIR}/config")
endfunction()

function(add_script_test name script)
  add_test(NAME ${name} COMMAND /usr/bin/python3 ${PROJECT_SOURCE_DIR}/tests/run.py ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${ARGN})
  set_up_script_test(${name} ${script})
endfunction()

function(add_script_tests prefix)
  file(GLOB_RECURSE scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} system/*.py)
  foreach(script ${scripts})
    file(STRINGS ${script} needs_radio REGEX "RECEIVE|\"(receive|correlator|operate|vdif)\"")
    if(needs_radio AND NOT TIDELOCK_RADIO)
      continue()
    endif()
    add_script_test(${prefix}${script} ${script})
    file(STRINGS ${script} stated REGEX "^# Cases: ")
    string(REPLACE "# Cases: " "" stated "${stated}")
    string(REPLACE ", " ";" cases "${stated}")
    foreach(case ${cases})
      add_script_test(${prefix}${script}:${case} ${script} ${case})
    endforeach()
  endforeach()
endfunction()
add_script_tests("")
