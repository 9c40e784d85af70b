// The options that say how to reach etcd.
#pragma once

#include <fmt/format.h>

#include "cli/command_line.hpp"
#include "linux/etcd/etcd_access.hpp"

namespace tidelock::cli {

struct EtcdFileOption {
  const char* flag;
  std::string EtcdAccess::*file;
  const char* help;
};

inline constexpr std::array kEtcdFileOptions{
    EtcdFileOption{"--etcd-ca", &EtcdAccess::ca_file, "The authority that signed etcd's certificates"},
    EtcdFileOption{"--etcd-cert", &EtcdAccess::cert_file, "A certificate to show etcd"},
    EtcdFileOption{"--etcd-cert-key", &EtcdAccess::cert_key_file, "Its private key"},
    EtcdFileOption{"--etcd-login", &EtcdAccess::login_file, "A file that holds USER:PASSWORD for etcd"}};

// Returns --etcd itself.
inline CLI::Option* add_etcd_options(CLI::App& app, EtcdAccess& access) {
  auto* urls = app.add_option("--etcd", access.urls, "The cluster's etcd members")->type_name("URL[,URL]");
  for (const EtcdFileOption& option : kEtcdFileOptions) {
    app.add_option(option.flag, access.*option.file, option.help)->type_name("FILE")->group("For a secured etcd");
  }
  return urls->delimiter(',')->allow_extra_args(false);
}

// The same again, for a child process.
inline std::vector<std::string> etcd_arguments(const EtcdAccess& access) {
  std::vector<std::string> words{"--etcd", fmt::format("{}", fmt::join(access.urls, ","))};
  for (const EtcdFileOption& option : kEtcdFileOptions) {
    if (!(access.*option.file).empty()) words.insert(words.end(), {option.flag, access.*option.file});
  }
  return words;
}

}  // namespace tidelock::cli
