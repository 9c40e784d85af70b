#include "linux/disk/archive_folder.hpp"

#include <gtest/gtest.h>

#include "archive/manifest.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

TEST(ArchiveFolder, WritesNothingOutsideItselfWhateverTheClusterCallsItsLogsAndItsCode) {
  const ScratchFolder root;
  create_directories(root.path / "archive" / archive::kUnfinishedPath);
  ArchiveFolder folder(root.path / "archive");
  folder.write("code/sound.so", Buffer(std::string("x")));
  for (const std::string& name : {std::string("code/../../planted.so"), (root.path / "planted.so").string()})
    EXPECT_THROW(folder.write(name, Buffer(std::string("x"))), BadInput);
  EXPECT_FALSE(exists(root.path / "planted.so"));
}

}  // namespace
}  // namespace tidelock
