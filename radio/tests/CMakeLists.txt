# These join the runtime's tests, where those are built.
if(TARGET fuzzers)
  add_subdirectory(fuzz)
elseif(TARGET tidelock_tests)
  add_unit_tests()
  target_link_libraries(tidelock_tests PRIVATE tidelock_radio)
  add_script_tests(radio/)
endif()
