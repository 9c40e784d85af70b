// The ways in which `tidelock receive` is run. Each returns the exit code, or throws BadInput or Failure.
#pragma once

#include <filesystem>

#include "cli/common/cluster_options.hpp"
#include "radio/cli/packet_flags.hpp"

namespace tidelock::cli {

struct ReceiveOptions {
  ClusterOptions cluster;
  std::string node;
  PacketFlags packets;
  bool json = false;
};

// For `tidelock receivers`. `memory` is the stream's folder there.
int receive_for_job(const PacketFlags& flags, const std::filesystem::path& memory);

}  // namespace tidelock::cli
