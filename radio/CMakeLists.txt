# The correlator's stages are built in, beside the reference stages.
file(GLOB_RECURSE stage_sources CONFIGURE_DEPENDS stages/*.cpp)
target_sources(tidelock_stages PRIVATE ${stage_sources})
target_include_directories(tidelock_stages PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(tidelock_protocols PRIVATE TIDELOCK_RADIO)
embed_stages(radio radio/stages/radio.hpp)

file(GLOB library_sources CONFIGURE_DEPENDS correlator/*.cpp vdif/*.cpp packets/*.cpp)
add_library(tidelock_radio STATIC ${library_sources} ms/conversion.cpp)
target_link_libraries(tidelock_radio PUBLIC tidelock_protocols erfa)
# Their loops over every sample are written for the compiler to vectorise.
set_property(SOURCE vdif/vdif_decoder.cpp packets/vdif_packets.cpp PROPERTY COMPILE_OPTIONS -O3)
embed_page(tidelock_radio array_page_files web)

configure_file(stages/frames.hpp ${PROJECT_BINARY_DIR}/include/tidelock/radio/frames.hpp COPYONLY)
configure_file(packets/packet_format.hpp ${PROJECT_BINARY_DIR}/include/tidelock/radio/packet_format.hpp COPYONLY)
configure_file(correlator/events.hpp ${PROJECT_BINARY_DIR}/include/tidelock/radio/events.hpp COPYONLY)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DOCDIR}/radio PATTERN build EXCLUDE)
install(FILES stages/frames.hpp packets/packet_format.hpp correlator/events.hpp
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/tidelock/radio)

file(GLOB cli_sources CONFIGURE_DEPENDS cli/*.cpp)
target_sources(tidelock PRIVATE ${cli_sources})
target_link_libraries(tidelock PRIVATE tidelock_radio)

add_subdirectory(ms)
add_subdirectory(tests)
add_subdirectory(bench)
