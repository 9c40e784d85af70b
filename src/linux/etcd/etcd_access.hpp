#pragma once

#include <string>
#include <vector>

namespace tidelock {

// Where an etcd is, and what it takes to be let in. Secrets are named by file, so none shows in a command line.
struct EtcdAccess {
  EtcdAccess() = default;
  EtcdAccess(std::vector<std::string> urls) : urls(std::move(urls)) {}
  EtcdAccess(std::initializer_list<std::string> urls) : urls(urls) {}

  std::vector<std::string> urls;  // Each is http://HOST:PORT, https://HOST:PORT or unix:///PATH.
  std::string ca_file;            // Who vouches for the members. The system's authorities, if empty.
  std::string cert_file;          // This client's certificate,
  std::string cert_key_file;      // and its private key.
  std::string login_file;         // Holds USER:PASSWORD.
  // It counts only while this is locked. In a copy that is made of links, the socket is still the original's.
  std::string locked_folder;
};

}  // namespace tidelock
