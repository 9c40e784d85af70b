# A program of its own, since every node process would otherwise load casacore and all the libraries that it needs.
find_library(CASACORE_MS casa_ms)
find_library(CFITSIO cfitsio)
find_package(PNG)
if(NOT CASACORE_MS OR NOT CFITSIO OR NOT PNG_FOUND)
  message(WARNING "Without casacore, CFITSIO and libpng there will be no `tidelock ms` and no `tidelock picture`")
  return()
endif()

add_library(tidelock_casacore STATIC measurement_set.cpp)
set_target_properties(tidelock_casacore PROPERTIES CXX_STANDARD 17)
target_include_directories(tidelock_casacore PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(tidelock_casacore PRIVATE ${CASACORE_MS} casa_measures casa_tables casa_casa)

add_executable(tidelock-ms commands.cpp exporter.cpp order_history.cpp picture.cpp stand_in.cpp ../cli/logged_corrections.cpp
               ${PROJECT_SOURCE_DIR}/src/cli/main.cpp ${PROJECT_SOURCE_DIR}/src/cli/help.cpp
               ${PROJECT_SOURCE_DIR}/src/cli/archive/archive_options.cpp ${PROJECT_SOURCE_DIR}/src/cli/common/span_options.cpp)
target_link_libraries(tidelock-ms PRIVATE tidelock_radio tidelock_linux tidelock_casacore ${CFITSIO} PNG::PNG)
install(TARGETS tidelock-ms)
