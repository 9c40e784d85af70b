file(GLOB_RECURSE simulator_sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM simulator_sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
add_library(tidelock_simulator STATIC EXCLUDE_FROM_ALL ${simulator_sources})
target_include_directories(tidelock_simulator PUBLIC .)
target_link_libraries(tidelock_simulator PUBLIC tidelock_protocols)

add_executable(tidelock_sim main.cpp)
target_link_libraries(tidelock_sim PRIVATE tidelock_simulator)

add_test(NAME simulator_keeps_the_promises_for_2000_seeds COMMAND tidelock_sim --seeds 2000 --jobs 2)
add_test(NAME simulator_keeps_them_whatever_operators_do COMMAND tidelock_sim --operators --seeds 500 --jobs 2)
set_tests_properties(simulator_keeps_the_promises_for_2000_seeds simulator_keeps_them_whatever_operators_do
                     PROPERTIES LABELS script PROCESSORS 2)

add_test(NAME simulator_keeps_them_through_changes_of_shift
         COMMAND tidelock_sim --operators --shifts --seed 1001 --seeds 500 --jobs 2)
set_tests_properties(simulator_keeps_them_through_changes_of_shift PROPERTIES LABELS script PROCESSORS 2)
add_test(NAME simulator_keeps_them_on_crowded_machines COMMAND tidelock_sim --crowded --seed 2001 --seeds 100 --jobs 2)
set_tests_properties(simulator_keeps_them_on_crowded_machines PROPERTIES LABELS script PROCESSORS 2)
add_test(NAME simulator_keeps_them_through_audits_and_pins COMMAND tidelock_sim --analysts --seeds 150 --jobs 2)
set_tests_properties(simulator_keeps_them_through_audits_and_pins PROPERTIES LABELS script PROCESSORS 2)
add_test(NAME simulator_keeps_them_when_racks_are_lost COMMAND tidelock_sim --racks --seeds 300 --jobs 2)
set_tests_properties(simulator_keeps_them_when_racks_are_lost PROPERTIES LABELS script PROCESSORS 2)
add_test(NAME simulator_keeps_them_with_sources_and_senders COMMAND tidelock_sim --sources --seeds 300 --jobs 2)
set_tests_properties(simulator_keeps_them_with_sources_and_senders PROPERTIES LABELS script PROCESSORS 2)
add_test(NAME simulator_keeps_them_with_guests COMMAND tidelock_sim --guests --seeds 100 --jobs 2)
set_tests_properties(simulator_keeps_them_with_guests PROPERTIES LABELS script PROCESSORS 2)
add_test(NAME simulator_takes_no_sound_node_back COMMAND tidelock_sim --confined --seeds 100 --jobs 2)
set_tests_properties(simulator_takes_no_sound_node_back PROPERTIES LABELS script PROCESSORS 2)
