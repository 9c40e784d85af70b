#include "linux/graph/needed_libraries.hpp"

#include <elf.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tidelock {
namespace {

constexpr std::array<std::string_view, 9> kLanguageLibraries = {"ld-linux",      "libc.so",     "libm.so",
                                                                "libmvec.so",    "libdl.so",    "librt.so",
                                                                "libpthread.so", "libgcc_s.so", "libstdc++.so"};

// Zeros, if it does not lie within the file.
template <class T>
T at(ByteView file, std::uint64_t offset) {
  T value{};
  if (offset <= file.size() && sizeof value <= file.size() - offset) std::memcpy(&value, &file[offset], sizeof value);
  return value;
}

std::string text_at(ByteView file, std::uint64_t offset) {
  constexpr std::size_t kLongestName = 4096;
  std::string text;
  while (text.size() < kLongestName && at<char>(file, offset) != 0) text += at<char>(file, offset++);
  return text;
}

}  // namespace

std::vector<std::string> needed_libraries(ByteView plugin) {
  constexpr std::uint64_t kMostEntries = 1024;
  const auto header = at<Elf64_Ehdr>(plugin, 0);
  const auto section = [&](std::uint64_t index) {
    return at<Elf64_Shdr>(plugin, header.e_shoff + index * sizeof(Elf64_Shdr));
  };
  std::uint64_t index = 0;
  while (index < header.e_shnum && section(index).sh_type != SHT_DYNAMIC) ++index;
  if (index == header.e_shnum) return {};
  const Elf64_Shdr dynamic = section(index);
  std::vector<std::string> names;
  for (std::uint64_t entry = 0; entry < std::min(kMostEntries, dynamic.sh_size / sizeof(Elf64_Dyn)); ++entry) {
    const auto need = at<Elf64_Dyn>(plugin, dynamic.sh_offset + entry * sizeof(Elf64_Dyn));
    if (need.d_tag != DT_NEEDED) continue;
    const std::string name = text_at(plugin, section(dynamic.sh_link).sh_offset + need.d_un.d_val);
    if (std::ranges::none_of(kLanguageLibraries, [&](std::string_view own) { return name.starts_with(own); }))
      names.push_back(name);
  }
  return names;
}

}  // namespace tidelock
