# The program builds without Python's packages. `make python` leaves the package in build/python.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python to build the package for")
find_package(Python QUIET COMPONENTS Interpreter Development.Module)
find_package(pybind11 QUIET CONFIG)
if(NOT Python_FOUND OR NOT pybind11_FOUND OR TIDELOCK_SANITIZE)
  add_custom_target(python)
  return()
endif()

set(package ${CMAKE_CURRENT_BINARY_DIR}/tidelock)
file(GLOB native_sources CONFIGURE_DEPENDS native/*.cpp)
pybind11_add_module(_native MODULE EXCLUDE_FROM_ALL NO_EXTRAS ${native_sources})
target_link_libraries(_native PRIVATE tidelock_linux)
set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package} CXX_VISIBILITY_PRESET default)

# build_plugin() links it into each plugin of stages in Python.
add_library(python_stage STATIC EXCLUDE_FROM_ALL tidelock/python_stage.cpp)
target_include_directories(python_stage PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(python_stage PRIVATE Python::Module)
set_target_properties(python_stage PROPERTIES ARCHIVE_OUTPUT_DIRECTORY ${package} CXX_VISIBILITY_PRESET hidden)

file(GLOB modules CONFIGURE_DEPENDS tidelock/*.py tidelock/*.hpp)
if(TIDELOCK_RADIO)
  set(radio ${PROJECT_SOURCE_DIR}/radio)
  list(APPEND modules ${radio}/python/radio.py ${radio}/python/visibilities.py)
  target_sources(_native PRIVATE ${radio}/python/decoder.cpp)
  target_compile_definitions(_native PRIVATE TIDELOCK_RADIO)
  target_link_libraries(_native PRIVATE tidelock_radio)
endif()
add_custom_target(python COMMAND ${CMAKE_COMMAND} -E copy_if_different ${modules} ${package} DEPENDS _native python_stage tidelock)

# Debian's Python looks here under both /usr and /usr/local.
set(destination lib/python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}/dist-packages/tidelock)
install(TARGETS _native python_stage DESTINATION ${destination} OPTIONAL)
install(DIRECTORY ${package}/ DESTINATION ${destination} OPTIONAL FILES_MATCHING PATTERN *.py PATTERN *.hpp
        PATTERN __pycache__ EXCLUDE)
