#include "linux/graph/plugin.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "core/checksum.hpp"
#include "linux/os/fd.hpp"

namespace tidelock {
namespace {

// The descriptor is never closed: the loader knows a library by its path, and would take a later plugin that got the
// same number for this one.
std::string path_in_memory(ByteView code) {
  const int file = or_fail(memfd_create("tidelock-plugin", MFD_CLOEXEC), "hold a plugin in memory");
  write_fully(file, code);
  return fmt::format("/proc/self/fd/{}", file);
}

}  // namespace

std::vector<StageType> stages_in(const Plugin& plugin) {
  if (sha256(plugin.code.view()) != plugin.sha256) {
    throw BadInput(fmt::format("{} does not have its recorded hash {}; use the original", plugin.name, plugin.sha256));
  }
  const std::string path = path_in_memory(plugin.code.view());
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (!library) {
    std::string reason = dlerror();
    if (reason.starts_with(path)) reason.replace(0, path.size(), plugin.name);
    throw BadInput(fmt::format("{}; build it with tidelock_add_plugin()", reason));
  }
  const auto* abi = static_cast<const std::uint64_t*>(dlsym(library, "tidelock_plugin_abi"));
  auto* list_stages = reinterpret_cast<void (*)(std::vector<StageType>&)>(dlsym(library, "tidelock_plugin_stages"));
  if (!abi || !list_stages)
    throw BadInput(fmt::format("{} exports no stages; list them in TIDELOCK_PLUGIN()", plugin.name));
  if (*abi != kPluginAbi) {
    throw BadInput(fmt::format("{} was built for another stage.hpp or C++ library ({:x}, not {:x}); rebuild it",
                               plugin.name, *abi, kPluginAbi));
  }
  std::vector<StageType> types;
  list_stages(types);
  return types;
}

}  // namespace tidelock
