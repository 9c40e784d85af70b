// The URL of an etcd that listens on a Unix socket: unix:///PATH.
#pragma once

#include <fmt/format.h>
#include <httplib.h>

#include <filesystem>
#include <optional>

namespace tidelock {

// Commas and spaces separate URLs, so they are escaped.
inline std::string unix_url(const std::filesystem::path& socket) {
  std::string url = "unix://";
  for (const unsigned char c : (weakly_canonical(absolute(socket).parent_path()) / socket.filename()).string()) {
    url += c <= ' ' || c > '~' || c == ',' || c == '%' ? fmt::format("%{:02X}", c) : std::string(1, char(c));
  }
  return url;
}

inline std::optional<std::filesystem::path> socket_in(const std::string& url) {
  if (!url.starts_with("unix:///")) return std::nullopt;
  return httplib::detail::decode_url(url.substr(url.find("//") + 2), false);
}

}  // namespace tidelock
