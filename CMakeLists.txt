cmake_minimum_required(VERSION 3.25)
project(tidelock VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(TIDELOCK_RADIO "Build the radio telescope in radio/ as well as the runtime" ON)
# Finds bad memory accesses and races. Off, since each such build and its tests take about 20 CPU minutes; how much
# slower the program runs was not measured. `make asan tsan fuzz` turn it on. See journal/testing/build-and-checks.md.
set(TIDELOCK_SANITIZE "" CACHE STRING "Sanitizers to build with, as -fsanitize= takes them")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -ffp-contract=off
                    -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
add_link_options(-Wl,--as-needed)
if(TIDELOCK_SANITIZE)
  add_compile_options(-O1 -fsanitize=${TIDELOCK_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  # UBSan's vptr check opens a pipe, so it raises false alarms in tests that use up all descriptors.
  add_compile_options(-fno-sanitize=vptr)
  # Under sanitizers, GCC 12 raises false alarms inside std::regex.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_link_options(-fsanitize=${TIDELOCK_SANITIZE})
endif()
if(TIDELOCK_SANITIZE MATCHES fuzzer)
  add_compile_options(-fsanitize-ignorelist=${CMAKE_SOURCE_DIR}/tests/fuzz/ignored.txt)
endif()

# Both only save time.
find_program(CCACHE ccache)
if(CCACHE)  # With paths relative to the checkout, all checkouts share one cache.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
  add_compile_options(-fmacro-prefix-map=../=)
endif()
find_program(MOLD mold)
if(MOLD AND NOT TIDELOCK_SANITIZE)
  add_link_options(-fuse-ld=mold)
endif()

find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)

# Stages see the public header and nothing else.
file(GLOB_RECURSE stage_sources CONFIGURE_DEPENDS stages/*.cpp)
add_library(tidelock_stages STATIC ${stage_sources})
target_include_directories(tidelock_stages PUBLIC include stages)
target_compile_options(tidelock_stages PRIVATE -O3)

# The protocols are handed time, network and disk, so they run unchanged on Linux and in the simulator.
file(GLOB_RECURSE protocol_sources CONFIGURE_DEPENDS src/core/*.cpp src/graph/*.cpp src/clock/*.cpp src/link/*.cpp
     src/log/*.cpp src/node/*.cpp src/checkpoint/*.cpp src/cluster/*.cpp src/coordinator/*.cpp src/agent/*.cpp
     src/client/*.cpp src/watch/*.cpp src/archive/*.cpp)
add_library(tidelock_protocols STATIC ${protocol_sources})
target_include_directories(tidelock_protocols PUBLIC include src)
target_compile_definitions(tidelock_protocols PUBLIC MSGPACK_NO_BOOST)
target_link_libraries(tidelock_protocols PUBLIC fmt::fmt spdlog::spdlog OpenSSL::Crypto isal zstd tidelock_stages)

include(cmake/page.cmake)

file(GLOB_RECURSE linux_sources CONFIGURE_DEPENDS src/linux/*.cpp)
add_library(tidelock_linux STATIC ${linux_sources})
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
target_link_libraries(tidelock_linux PUBLIC tidelock_protocols Threads::Threads PkgConfig::httplib)
target_compile_definitions(tidelock_linux INTERFACE TIDELOCK_VERSION="${PROJECT_VERSION}")
find_library(IPSEC_MB IPSec_MB)  # Only for x86. Without it OpenSSL encrypts, at a third of the speed.
if(IPSEC_MB)
  target_link_libraries(tidelock_linux PRIVATE ${IPSEC_MB})
  set_property(SOURCE src/linux/keys/gcm.cpp PROPERTY COMPILE_DEFINITIONS TIDELOCK_IPSEC_MB)
endif()
include(cmake/stage_code.cmake)

file(GLOB_RECURSE cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
add_executable(tidelock ${cli_sources})
target_link_libraries(tidelock PRIVATE tidelock_linux)

include(cmake/install.cmake)

enable_testing()
add_subdirectory(python)
add_subdirectory(sim)
add_subdirectory(tests)
add_subdirectory(model)
add_subdirectory(bench/array)
add_subdirectory(bench/clocks)
if(TIDELOCK_RADIO)
  add_subdirectory(radio)
endif()
if(TIDELOCK_SANITIZE)
  include(cmake/batches.cmake)
endif()
