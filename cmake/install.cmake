include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# Fusing a multiplication with an addition changes the last bit, so a rebuilt stage would not repeat an observation.
add_library(stage INTERFACE)
target_compile_features(stage INTERFACE cxx_std_20)
target_compile_options(stage INTERFACE -ffp-contract=off)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/tidelock)
write_basic_package_version_file(tidelock-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS tidelock stage EXPORT tidelock-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/tidelock TYPE INCLUDE)
install(EXPORT tidelock-targets NAMESPACE tidelock:: DESTINATION ${package_folder})
install(FILES cmake/tidelock-config.cmake ${CMAKE_BINARY_DIR}/tidelock-config-version.cmake DESTINATION ${package_folder})
