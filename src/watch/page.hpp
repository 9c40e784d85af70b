// The files of web/, which cmake/page.cmake builds into the program.
#pragma once

#include <span>
#include <string_view>

namespace tidelock {

struct PageFile {
  std::string_view path;
  std::string_view type;
  std::string_view text;
};

std::span<const PageFile> page_files();

}  // namespace tidelock
