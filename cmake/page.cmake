# Turns the files of web/ into page_files(), as src/watch/page.hpp declares it.
set(page_type.html text/html)
set(page_type.css text/css)
set(page_type.js text/javascript)

file(GLOB page_sources CONFIGURE_DEPENDS web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_sources})
foreach(source ${page_sources})
  cmake_path(GET source FILENAME name)
  cmake_path(GET source EXTENSION extension)
  file(READ ${source} text)
  string(APPEND page_entries "{\"/${name}\", \"${page_type${extension}}; charset=utf-8\", R\"page(${text})page\"},\n")
endforeach()

file(CONFIGURE OUTPUT page.cpp @ONLY CONTENT [[
#include "watch/page.hpp"
static constexpr tidelock::PageFile kFiles[] = {@page_entries@};
std::span<const tidelock::PageFile> tidelock::page_files() { return kFiles; }
]])
target_sources(tidelock_protocols PRIVATE ${CMAKE_BINARY_DIR}/page.cpp)
