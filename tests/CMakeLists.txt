find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB_RECURSE unit_sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(tidelock_tests EXCLUDE_FROM_ALL ${unit_sources})
target_link_libraries(tidelock_tests PRIVATE tidelock_protocols $<TARGET_NAME_IF_EXISTS:tidelock_linux>
                      $<TARGET_NAME_IF_EXISTS:tidelock_simulator> GTest::gmock GTest::gtest_main)
gtest_discover_tests(tidelock_tests DISCOVERY_MODE PRE_TEST)
