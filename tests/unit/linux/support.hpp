// What the tests of the Linux layer share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "core/buffer.hpp"
#include "linux/os/event_loop.hpp"

namespace tidelock {

// The limit only turns a hang into a failure.
[[nodiscard]] inline bool run_until(EventLoop& loop, const std::function<bool()>& holds) {
  const Time deadline = loop.now() + 60s;
  while (!holds() && loop.now() < deadline) {
    loop.after(1ms, [&loop] { loop.stop(); });
    loop.run();
  }
  return holds();
}

// Makes a call that takes a callback, and waits for what the callback gets.
template <class Result, class Call>
Result await(EventLoop& loop, Call call) {
  std::optional<Result> result;
  call([&](auto... parts) { result.emplace(std::move(parts)...); });
  EXPECT_FALSE(result) << "the callback ran inside the call";
  TL_ASSERT(run_until(loop, [&] { return result.has_value(); }));
  return std::move(*result);
}

template <class Error, class Call>
std::string error_of(Call call) {
  try {
    call();
  } catch (const Error& error) {
    return error.what();
  }
  return "nothing was thrown";
}

inline Buffer patterned(std::size_t size, std::size_t seed = 0) {
  return Buffer::build(size, [&](std::span<std::byte> to) {
    for (std::size_t i = 0; i < size; ++i) to[i] = static_cast<std::byte>((i + seed) % 251);
  });
}

inline std::string content_of(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  return content.str();
}

struct ScratchFolder {
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "tidelock-XXXXXX";
    path = mkdtemp(name.data());
  }
  ~ScratchFolder() { std::filesystem::remove_all(path); }
  ScratchFolder(const ScratchFolder&) = delete;

  void put(const std::string& name, std::string_view content) const {
    create_directories((path / name).parent_path());
    std::ofstream(path / name) << content;
  }

  std::filesystem::path path;
};

}  // namespace tidelock
