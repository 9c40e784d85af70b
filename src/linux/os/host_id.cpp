#include "linux/os/host_id.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <filesystem>
#include <fstream>

#include "core/checksum.hpp"

namespace tidelock {
namespace {

// Interfaces that are added later come later in the list.
std::string first_address() {
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) < 0) return {};
  std::string address;
  for (const ifaddrs* each = all; each != nullptr && address.empty(); each = each->ifa_next) {
    if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == AF_INET && (each->ifa_flags & IFF_LOOPBACK) == 0)
      address = std::to_string(reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr.s_addr);
  }
  freeifaddrs(all);
  return address;
}

// Virtual machines that were cloned from a running one share their boot, so the name and an address count too.
std::string name_of_host() {
  if (const char* given = std::getenv("TIDELOCK_HOST")) return given;  // NOLINT(*mt-unsafe)
  std::string boot;
  std::string name;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::ifstream("/proc/sys/kernel/hostname") >> name;
  std::error_code ignored;
  return boot + " " + name + " " + std::filesystem::read_symlink("/proc/self/ns/net", ignored).string() + " " +
         first_address();
}

}  // namespace

HostId this_host() { return std::stoull(sha256(Buffer(name_of_host()).view()).substr(0, 16), nullptr, 16) | 1; }

}  // namespace tidelock
