# Turns the files of a folder into a function that lists them, as src/watch/page.hpp declares page_files().
function(embed_page target function_name folder)
  set(type.html text/html)
  set(type.css text/css)
  set(type.js text/javascript)

  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sources})
  foreach(source ${sources})
    cmake_path(GET source FILENAME name)
    cmake_path(GET source EXTENSION extension)
    file(READ ${source} text)
    string(APPEND entries "{\"/${name}\", \"${type${extension}}; charset=utf-8\", R\"page(${text})page\"},\n")
  endforeach()

  file(CONFIGURE OUTPUT ${function_name}.cpp @ONLY CONTENT [[
#include "watch/page.hpp"
namespace tidelock {
static constexpr PageFile kFiles[] = {@entries@};
std::span<const PageFile> @function_name@() { return kFiles; }
}
]])
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${function_name}.cpp)
endfunction()

embed_page(tidelock_protocols page_files web)
