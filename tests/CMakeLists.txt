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
gtest_discover_tests(tidelock_tests DISCOVERY_MODE PRE_TEST)

# Each *_test.py is a program that tests the command line. It finds the build in $TIDELOCK_BUILD.
# Most run a whole cluster, so CTest sets two of its jobs aside for each. One that keeps fewer or more cores busy says
# so, in a line such as "# Cores: 1". See journal/scheduling-the-tests.md.
function(set_up_script_test name script)
  file(STRINGS ${script} stated REGEX "^# Cores: ")
  set(cores 2)
  if(stated MATCHES "^# Cores: ([1-9][0-9]*)$")
    set(cores ${CMAKE_MATCH_1})
  elseif(stated)
    message(FATAL_ERROR "${script} should have at most one line like \"# Cores: 2\", not: ${stated}")
  endif()
  set_tests_properties(${name} PROPERTIES
                       LABELS script PROCESSORS ${cores}
                       ENVIRONMENT "TIDELOCK_BUILD=${CMAKE_BINARY_DIR};XDG_CONFIG_HOME=${CMAKE_BINARY_DIR}/config")
endfunction()

function(add_script_tests prefix)
  file(GLOB_RECURSE scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
  foreach(script ${scripts})
    add_test(NAME ${prefix}${script} COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/${script})
    set_up_script_test(${prefix}${script} ${script})
  endforeach()
endfunction()
add_script_tests("")

# Each bugs/NNN_*.py reproduces one bug, fixed or open. bugs/run.py says how they are judged.
function(add_reproduction name script)
  add_test(NAME ${name} COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/bugs/run.py ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${ARGN})
  set_up_script_test(${name} ${script})
  set_tests_properties(${name} PROPERTIES SKIP_RETURN_CODE 77)
endfunction()

file(GLOB reproductions CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} bugs/[0-9]*.py)
foreach(script ${reproductions})
  file(STRINGS ${script} needs_radio REGEX "array_lab|\"(receive|correlator|operate|vdif)\"")
  if(needs_radio AND NOT TIDELOCK_RADIO)
    continue()
  endif()
  add_reproduction(${script} ${script})
  file(STRINGS ${script} stated REGEX "^# Cases: ")
  string(REPLACE "# Cases: " "" stated "${stated}")
  string(REPLACE ", " ";" cases "${stated}")
  foreach(case ${cases})
    add_reproduction(${script}:${case} ${script} ${case})
  endforeach()
endforeach()
