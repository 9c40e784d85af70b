# These join the runtime's tests, where those are built.
if(TARGET fuzzers)
  add_subdirectory(fuzz)
elseif(TARGET tidelock_tests)
  file(GLOB_RECURSE unit_sources CONFIGURE_DEPENDS *_test.cpp)
  target_sources(tidelock_tests PRIVATE ${unit_sources})
  target_link_libraries(tidelock_tests PRIVATE tidelock_radio)
  add_script_tests(radio/)
endif()
